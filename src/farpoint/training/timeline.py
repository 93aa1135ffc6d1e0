"""The step that a run is at, its losses so far, and the ways back to an earlier step.

Going back restores tensors at the sites, the optimizers and the schedules. The rest of Python goes
on from where it is, and the journal notes every call that it has seen.

A step, or a way back, that is cut short leaves the timeline torn: nothing is then built on it,
until a snapshot replaces it.
"""

import contextlib
import functools
import gc
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

from torch import Tensor

import farpoint as fp
from farpoint.training import kept, named
from farpoint.training.federation import Federation, parts_for, sites_not_finite_in
from farpoint.training.issued import Issued
from farpoint.training.journal import Adjusted, Compared, Entry, Journal, Probed, Regrouped, Stepped
from farpoint.training.kept_local import named_tensors
from farpoint.training.learner import LOSS, Recipe
from farpoint.training.member import Member
from farpoint.training.records import Records
from farpoint.training.roster import LOSSES, Roster
from farpoint.training.snapshots import Parts, RestorePoint, Rounds, States, Unconfirmed
from farpoint.training.stand_ins import cohort_of
from farpoint.training.state import Frozen, Moment, Snapshot, frozen, part_from_script
from farpoint.training.untouched import found_from, undoing

READ_BYTES_MAX = 256 << 20
"""Of the values that a run's steps read. Its checkpoint keeps them."""
_NEW_TRAINER = "make a new Trainer, which goes on from the last checkpoint"
_CUT_SHORT = fp.OperationFailed, f"a step was cut short, so the sites may disagree: {_NEW_TRAINER}"
_HOLLOW = (
    "this tensor has no value, since a step before the checkpoint made or changed it, or one that "
    "was dropped. Leave it alone while `trainer.is_catching_up`. Afterwards it has one, unless it "
    "may not leave its site, that site was lost, or the checkpoint is of an earlier release"
)


class Timeline:
    federation: Federation

    def __init__(
        self,
        recipe: Recipe,
        datasets: Mapping[str, Records],
        roster: Roster,
        steps_per_pass: int | None,
        *,
        is_saved: bool,
        outlives_sites: bool,
        keeps_one_copy: bool,
    ) -> None:
        self.recipe, self.datasets = recipe, dict(datasets)
        self.losses: dict[int, dict[str, float]] = {}
        self.unreported: deque[Issued] = deque()
        self.rounds, self.restore_point = Rounds(), RestorePoint()
        self.journal, self.witness = Journal(), fp.Witness(READ_BYTES_MAX * is_saved, _HOLLOW)
        self.sums = kept.Sums(self.witness)
        self.reported: dict[int, dict[str, Frozen]] = {}
        """The settings, as each report since the restore point left them."""
        self.members: dict[str, Member] = {}
        self.newcomers: set[str] = set()
        """The sites that have joined since the first step."""
        self.names: list[str] = []
        """The sites that it was last to go on with, even if that failed."""
        self.finite_step = self.steps_issued = 0
        self.extra_calls = 0
        """Those of `loss` for steps that were dropped, until an event has told of them."""
        self.steps_per_pass = steps_per_pass
        self._loss_calls = 0
        self._first: tuple[Callable[[], None], named.FirstWrites] | None = None
        """What undoes the first round's Python, until that round is confirmed."""
        self._roster, self._is_saved = roster, is_saved
        self._outlives_sites, self._keeps_one_copy = outlives_sites, keeps_one_copy
        self._tear: tuple[type[Exception], str] | None = None
        """The error that any use raises."""

    @property
    def step(self) -> int:
        return self.federation.step

    @property
    def is_torn(self) -> bool:
        return self._tear is not None

    def check_whole(self) -> None:
        if self._tear:
            kind, message = self._tear
            raise kind(message)

    def tear(self, error: Exception) -> None:
        """It is raised again at each use, so that the next `fit` can recover from a loss."""
        self._tear = type(error), str(error)

    def note(self, entry: Entry) -> None:
        if self._is_saved:
            self.journal.entries.append(entry)

    def known_tensors(self) -> list[Tensor]:
        return [each for member in self.members.values() for each in member.tensors()]

    def weights(self) -> dict[str, Tensor]:
        """The members' parameters and buffers, by site and name."""
        return {
            f"{site}/{name}": each
            for site, member in self.members.items()
            for name, each in named_tensors(member.learner.model)
            if fp.Witness.is_at_a_site(each)
        }

    def roots(self) -> dict[str, Any]:
        """What leads to the variables that steps use."""
        models = {f"model at {name}": each.learner.model for name, each in self.members.items()}
        # An optimizer that wraps another often skips `Optimizer.__init__`, which makes these.
        kinds = "_optimizer_step_pre_hooks", "_optimizer_step_post_hooks"
        hooks = {
            f"hooks at {name}": [getattr(own, kind, None) for kind in kinds]
            for name, member in self.members.items()
            for own in [member.learner.optimizer]
        }
        return {"loss": self.recipe.loss, "scheduler": self.recipe.scheduler, **models, **hooks}

    def named_tensors(self) -> dict[str, Tensor]:
        """Those at the sites that are no member's state."""
        known = set(map(id, self.known_tensors()))
        return {k: x for k, x in named.site_tensors(self.roots()).items() if id(x) not in known}

    def is_given(self, tensor: Tensor) -> bool:
        """Whether it is the script's. The run's own have no values while it catches up."""
        if not fp.Witness.is_at_a_site(tensor):
            return True
        own = self.witness.kept_of(tensor)
        is_of_steps = own is not None and (own.is_made or own.is_written)
        return not is_of_steps and id(tensor) not in map(id, self.known_tensors())

    @contextlib.contextmanager
    def keeping_tensors(self) -> Iterator[None]:
        """Undoes what calls of `loss` that are no step do to tensors at the sites."""
        copies = kept.Copies(self.witness, self.known_tensors())
        writes = named.FirstWrites(self.witness, self.named_tensors())
        try:
            yield
        finally:
            copies.restore(self.known_tensors())
            writes.undo()

    def begin_step(self) -> None:
        """A tensor that the first round makes has no earlier value, so its variable goes back."""
        if not self.step:
            tensors = {} if self.witness.is_dry else self.named_tensors()
            self._first = (
                undoing(found_from(self.roots())),
                named.FirstWrites(self.witness, tensors),
            )
        self.steps_issued += 1

    def forget_first_round(self) -> None:
        self._first = None

    def aside(self, serial: int, past: fp.Witness.Account | None) -> fp.Witness.Aside:
        return fp.Witness.Aside(self.witness, serial, past, self.known_tensors)

    def issue(self) -> Issued:
        self.check_whole()
        self.federation.check_optimizers()
        entry = Stepped(None, self.federation.settings_digest() if self._is_saved else 0)
        entry.outer_settings = self.federation.outer_settings_digest() if self._is_saved else None
        last = self.journal.entries[-1] if self._is_saved else None
        if last and (not isinstance(last, Stepped) or last.is_reported):
            entry.moments = self.federation.moments_digest()
            if given := kept.of_given(self.witness, self.weights()):
                self.note(Compared(given))
        calls = self.witness.calls
        with self.changing():
            try:
                self.begin_step()
                losses = self.federation.advance()
            finally:
                if self.witness.calls > calls:
                    self._loss_calls += self.witness.labels.count(LOSS)
                    entry.account = self.witness.account
                    self.note(entry)
        by_site = dict(zip(self.federation.names, losses, strict=True))
        return Issued(self.step, by_site, entry=entry)

    def sites_with_bad_gradients(self) -> list[str]:
        """Those whose next gradient is not finite. The run must go back afterwards."""
        with self.changing():
            self.steps_issued += 1
            try:
                gradients = self.federation.gradients(None)
            finally:
                self.note(Probed(self.witness.account))
            return sites_not_finite_in(gradients)

    def settings(self) -> dict[str, Frozen]:
        return {name: member.settings() for name, member in self.members.items()}

    def adjust(self, settings: Mapping[str, Frozen]) -> None:
        for name, own in settings.items():
            self.members[name].adjust(own)
        self.note_settings()

    def note_settings(self) -> None:
        plain = {k: x.outline for k, x in self.settings().items() if not (x.at_site or x.local)}
        self.note(Adjusted(plain))

    def snapshot(self) -> Snapshot:
        """A copy of each site's state, which stays at that site. Nothing waits."""
        return self._snapshot_of({name: frozen(x) for name, x in self.federation.states().items()})

    def confirm_now(self) -> Snapshot:
        self.check_whole()
        return self._confirm_now()

    def copy_confirmed(self, states: States) -> Snapshot:
        """Of states that every site has confirmed. It serves for every way back."""
        if self._keeps_one_copy:
            self.rounds.last, self.restore_point = None, RestorePoint()
        try:
            return self.rounds.copy(states, self._snapshot_of)
        finally:
            self.restore_point = RestorePoint(self.rounds.last)

    def mark_edits(self) -> None:
        """The script or a report may have changed the state, so nothing may go back past here."""
        self.check_whole()
        if self._outlives_sites:
            self.restore_point = RestorePoint(self._confirm_now())
        else:
            # The old one goes first, even if the sites then have no room for the new.
            self.restore_point.settle(waits=True)
            self.restore_point = RestorePoint()
            self.restore_point.move_to(self.restore_point.successor(self.snapshot()))

    def restart(self) -> None:
        """From the restore point."""
        if (start := self.restore_point.snapshot) is None:
            raise fp.QuotaExceeded(
                f"the sites had no room for a copy to go back to: {_NEW_TRAINER}"
            )
        self.go_on_from(start, self.names)
        self.unreported.clear()
        self.rounds.waiting.clear()
        if self._outlives_sites:
            with self.changing():
                self._confirm_now()

    def go_on_from(self, start: Snapshot | None, names: Iterable[str]) -> None:
        """With these sites. Without a snapshot, the run begins."""
        self.names = sorted(names)
        datasets = [self.datasets[name] for name in self.names]
        cohorts = {each.site.name: cohort_of(each) for each in datasets}
        entry = Regrouped(start.moment.position if start and start.moment else None, cohorts, {})
        if start and not start.step and self._first:
            entry.undoes_python = kept.has_failed(self.witness, self.named_tensors().values())
        self.note(entry)
        with self.changing():
            self.regroup(start, datasets, entry)
        entry.is_whole = True
        if self._keeps_one_copy:
            # The next step needs the room of what the old federation still holds in cycles.
            gc.collect()
            self._roster.settle()

    def regroup(self, start: Snapshot | None, datasets: list[Records], entry: Regrouped) -> None:
        """In a dry block the entry says what happened, and otherwise it is filled in."""
        stays = start and start.moment and start.moment.steps_issued == self.steps_issued
        outers = [each.outer[0] for each in self.members.values() if each.outer and stays]
        # With no step to drop, the script's edits hold. An outer optimizer is loaded all the same.
        groups = [(group, dict(group)) for each in outers for group in each.param_groups]
        try:
            self._regroup(start, datasets, entry)
        finally:
            for group, values in groups:
                group.update(values | {"params": group["params"]})

    def _regroup(self, start: Snapshot | None, datasets: list[Records], entry: Regrouped) -> None:
        names = [each.site.name for each in datasets]
        if hasattr(self, "federation"):
            self.federation.generators.put_away()
            self.federation.release()
        earlier = self.members
        self.members = {name: earlier[name] for name in names if name in earlier}
        if start:
            self._set_back(start)
        if entry.undoes_python and self._first:
            undo, writes = self._first
            undo()
            writes.undo_those_of_steps()
            self.extra_calls = 0
        holders = list(self.members.values())
        for site in (each.site for each in datasets if each.site.name not in self.members):
            self._admit(site, holders[0] if holders else None, start, entry)
        if not self.witness.is_dry or entry.is_whole:
            self.members = {name: self.members[name] for name in names}
            self.federation = Federation(
                self.recipe,
                *(list(self.members.values()), datasets, start),
                *(self.witness, self.steps_per_pass),
            )
            self.finite_step = min(self.finite_step, self.step)
            for later in [each for each in self.losses if each > self.step]:
                del self.losses[later]

    def dismiss_failures(self) -> None:
        """One cause fails many operations. The session must not raise the rest at a later fit."""
        arrivals = [loss for issued in self.unreported for loss in issued.arrivals.values()]
        for arrival in arrivals + [proof for each in self.rounds.waiting for proof in each.proofs]:
            arrival.exception()
        self.restore_point.settle(waits=True)
        self._roster.settle((fp.FarpointError,))

    @contextlib.contextmanager
    def changing(self) -> Iterator[None]:
        self._tear = _CUT_SHORT
        try:
            yield
        except (*LOSSES, fp.SetupError) as error:
            self.tear(error)
            raise
        self._tear = None

    def _set_back(self, start: Snapshot) -> None:
        moment = start.moment
        assert moment
        # A site that the snapshot lacks is a newcomer, even if it has taken steps since.
        self.members = {name: x for name, x in self.members.items() if name in start.parts}
        if moment.steps_issued == self.steps_issued:
            return
        for name, member in self.members.items():
            member.load(start.parts[name], self.witness, settings=not moment.has_settings)
        known = self.known_tensors()
        if moment.kept:
            moment.kept.restore(known)
        elif not self.witness.is_dry:
            for name, member in self.members.items():
                kept.load(self.witness, known, start.parts[name], member.site.device)
        self.extra_calls += self._loss_calls - moment.loss_calls
        moment.steps_issued, moment.loss_calls = self.steps_issued, self._loss_calls
        moment.has_settings = False

    def _admit(
        self, site: "fp.Site", like: Member | None, start: Snapshot | None, entry: Regrouped
    ) -> None:
        is_dry, past = self.witness.is_dry, entry.made.get(site.name)
        if is_dry and not past and not entry.is_whole:
            return
        make = functools.partial(Member.made, self.recipe, site, like)
        try:
            member = self.witness.call(make, past=past)
        finally:
            entry.made[site.name] = self.witness.account
        if start:
            parts = parts_for(site.name, start, list(entry.cohorts))
            if like:
                part_from_script(member.learner.optimizer, like.learner.optimizer)
            member.load(parts, self.witness, settings=True)
            member.load_flags(parts)
            self.newcomers |= {site.name} if like and start.step else set()
        self.members[site.name] = member
        if like and not is_dry:
            kept.copy_over(self.witness, self.known_tensors(), like.site.device, site.device)

    def _snapshot_of(self, parts: Parts) -> Snapshot:
        copies = None
        if not self.witness.is_dry:
            copies = kept.Copies(self.witness, self.known_tensors(), self.named_tensors)
        moment = Moment(len(self.journal.entries), self.steps_issued, self._loss_calls, copies)
        return Snapshot(self.step, parts, moment=moment)

    def _confirm_now(self) -> Snapshot:
        if self._keeps_one_copy:
            return self.copy_confirmed(self.rounds.confirmed_states(self.federation))
        self.rounds.waiting.append(Unconfirmed.of(self.snapshot()))
        self.rounds.confirm(ahead=0)
        snapshot = self.rounds.last
        assert snapshot
        self.rounds.restart(snapshot if self._outlives_sites else None)
        return snapshot
