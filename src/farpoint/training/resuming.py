"""Goes on from a checkpoint by running the researcher's Python again, with nothing computed.

The script starts from its beginning, and each `fit` takes its part of the journal. Every step must
issue what it issued before. At the journal's end, Python's state has rebuilt itself, and the
checkpoint's tensors fill the hollow ones.
"""

import contextlib
import dataclasses
import itertools
from collections.abc import Callable, Generator, Iterator
from typing import Any

import torch
from torch import Tensor

import farpoint as fp
from farpoint.training import format_1_state, kept
from farpoint.training.events import Event, SiteLost, SiteReturned, StepDone
from farpoint.training.journal import (
    Adjusted,
    Compared,
    Entry,
    Failed,
    FitBegan,
    Journal,
    Look,
    Probed,
    Regrouped,
    Restored,
    Stepped,
    Told,
)
from farpoint.training.records import Records
from farpoint.training.reporting import Stopped
from farpoint.training.roster import LOSSES
from farpoint.training.stand_ins import StandIn
from farpoint.training.state import Frozen, Moment, Snapshot, decoded, encoded
from farpoint.training.timeline import Timeline

READ_ONLY = "tensors that are only read"
"""The name of a checkpoint's note with their digests, in format 2."""
_UNKNOWN = fp.Witness.Account(is_whole=True)


class Resumption:
    def __init__(
        self, session: "fp.Session", timeline: Timeline, start: Snapshot, title: str, strict: bool
    ) -> None:
        """Unless `strict`, the researcher vouches for whatever differs."""
        self.start, self.title = start, title
        self.has_begun = self.is_known = False
        """Whether the script has asked if it is catching up, and so may leave things out."""
        self._session, self._timeline, self.is_strict = session, timeline, strict
        self._is_verified, self._runs_blind = bool(start.journal), False
        self._position, self._has_passed_over = 0, False
        self._to_restore: Restored | None = None
        self._given: dict[str | None, dict[str, Any]] = {}
        """For format 1: the objects from before the first step, the shared and each model's."""
        self._snapshots: dict[int, Snapshot] = {}
        holders = sorted(start.parts.keys() & timeline.datasets.keys())
        if not holders:
            raise fp.SetupError(
                f"step {start.step} was taken at {list(start.parts)}: include one of those sites"
            )
        if start.journal:
            timeline.journal = Journal.decoded(start.journal)
        else:
            self._make_up_journal()
        # Now, so that a newcomer can go on even if all the others are lost while it catches up.
        newcomers = {
            name: _copied(start.parts[holders[0]], records.site.device)
            for name, records in timeline.datasets.items()
            if name not in holders
        }
        self.start = dataclasses.replace(start, parts=start.parts | newcomers)
        self._holders, self._newcomers = holders, list(newcomers)
        self._entries = list(timeline.journal.entries)
        self._wanted = {each.back_to for each in self._entries if isinstance(each, Regrouped)}
        with self._dry():
            self._take_next()

    @property
    def is_at_end(self) -> bool:
        left = range(self._position, len(self._entries))
        return all(isinstance(self._entries[at], FitBegan | Compared) for at in left)

    @property
    def is_over(self) -> bool:
        return self._position == len(self._entries)

    def ends_a_fit_before(self, steps: int) -> bool:
        """Whether the checkpoint is of the end of an earlier fit. Earlier formats may all be."""
        last = next((x for x in reversed(self._entries) if isinstance(x, FitBegan)), FitBegan())
        return last.steps <= self.start.step < steps

    def next_interval(self) -> fp.Witness.Account:
        """What the script did after the fit that has ended here."""
        left = (self._entries[at] for at in range(self._position, len(self._entries)))
        following = next(filter(_begins_work, left), None)
        return (isinstance(following, FitBegan) and following.before) or _UNKNOWN

    def events_until(
        self, steps: int, show: Callable[[Event], None]
    ) -> Generator[tuple[Event, Stepped | Told, int], None, None]:
        """Goes as far as a `fit` to that step went.

        It gives the events that were reported, each with its entry and the journal's length then.
        """
        if not self.has_begun and (self._to_restore or Restored in map(type, self._entries)):
            self._given = self._objects()
        self.has_begun = True
        while self._goes_on(steps):
            try:
                if isinstance(compared := self._entries[self._position], Compared):
                    # The sites compute these digests, so it is no part of a dry block.
                    if self._compare(compared.digests):
                        compared.digests = {}
                    self._position += 1
                elif event := self._until_reported(steps, show):
                    entry = self._entries[self._position - 1]
                    assert isinstance(entry, Stepped | Told)
                    yield event, entry, self._position
            finally:
                if self._position in self._wanted and not self._timeline.is_torn:
                    # As it was taken then, after the report.
                    with self._dry():
                        self._snapshots[self._position] = self._timeline.snapshot()

    @contextlib.contextmanager
    def repeating(self, aside: fp.Witness.Aside, step: int) -> Iterator[None]:
        """Around a report. One that a loss had cut short ends at the same place."""
        was_cut_short, has_answers = aside.past and not aside.past.is_whole, True
        try:
            yield
        except LOSSES:
            if not (was_cut_short and aside.is_dry):
                raise
        except Stopped as stopped:
            if not isinstance(stopped.reason, fp.Witness.CutShort):
                raise
            has_answers = bool(was_cut_short)
        finally:
            if not has_answers:
                self._refuse("the report of step", step)
            if aside.is_dry:
                self.check_aside(aside, "the report of step", step)

    def check_aside(self, aside: fp.Witness.Aside, what: str, step: int) -> None:
        lacks_writes = _lacks_writes(aside) and not self.is_known
        if self.is_strict and (aside.differs or lacks_writes):
            self._refuse(what, step)

    def end_inside(self, aside: fp.Witness.Aside, step: int) -> None:
        """The checkpoint has all the aside's writes, so none may be still to come."""
        if aside.differs or _lacks_writes(aside):
            self._refuse("the report of step", step)
        aside.is_dry = False

    def lack_of(self, look: Look, *, is_known: bool) -> Exception:
        reason = (
            "had no room for its result, or has lost it"
            if is_known
            else "is of a run that made no such call"
        )
        return fp.SetupError(
            f"{look.call.partition('(')[0]} was called at step {look.step}, and {self.title}, "
            f"which is of step {self.start.step}, {reason}. Fit to that step first, or leave the "
            "call out while `trainer.is_catching_up`"
        )

    def check_stateless(self, look: Look) -> None:
        if look.changed and self.is_strict:
            raise fp.SetupError(
                f"evaluate changed {look.changed} at step {look.step}, and an answer from "
                f"{self.title} would not call the metric. Use what evaluate gives instead, or "
                "leave the call out while `trainer.is_catching_up`, or give check_code=False if "
                "nothing depends on that value"
            )

    def refusal_of(self, what: str, step: int) -> str:
        return (
            f"{self.title} cannot repeat what {what} {step} does with the run's tensors at the "
            "sites: it did otherwise before, or it draws random numbers for them or saves them. "
            "Leave all of that out while `trainer.is_catching_up`"
        )

    def _refuse(self, what: str, step: int) -> None:
        with self._timeline.changing():
            raise fp.SetupError(self.refusal_of(what, step))

    def last_snapshot(self) -> Snapshot:
        """The checkpoint, to go on from now. Raises if the script gave other tensors to read."""
        timeline = self._timeline
        self._compare(self.start.notes.get(READ_ONLY, {}))
        self._copy_from_a_living_site()
        timeline.forget_first_round()
        if self._to_restore:
            with timeline.changing():
                lacking = self._restore(self._to_restore)
                if lacking and not self._runs_blind:
                    self._refuse_without(lacking[0])
            timeline.note(self._to_restore)
        if not self._is_verified:
            for name, member in timeline.members.items():
                if parts := self.start.parts.get(name):
                    member.load_settings(parts)
                    member.load_flags(parts)
            timeline.note_settings()
        timeline.finite_step, self._position = self.start.step, len(self._entries)
        moment = Moment(len(timeline.journal.entries), -1, 0, has_settings=True)
        return dataclasses.replace(self.start, moment=moment)

    def _copy_from_a_living_site(self) -> None:
        """For a newcomer whose source was lost before its copy arrived."""
        parts = self.start.parts
        for name in self._newcomers:
            for lost, holder in itertools.pairwise(self._holders):
                if not (_are_lost(parts[name]) and _are_lost(parts[lost])):
                    break
                with contextlib.suppress(*LOSSES):
                    parts[name] = _copied(parts[holder], self._session.sites[name].device)

    def _compare(self, digests: dict[str, str]) -> bool:
        timeline, known = self._timeline, self._timeline.known_tensors()
        differs = kept.differs(timeline.witness, known, digests)
        differs = differs or timeline.sums.differ(known, timeline.named_tensors, digests)
        if differs := differs or kept.given_differ(timeline.witness, timeline.weights(), digests):
            with timeline.changing():
                self._differs(
                    "the value of a tensor at a site that loss reads, or that the script put into "
                    "the model"
                )
        return differs

    def _objects(self) -> dict[str | None, dict[str, Any]]:
        recipe, members = self._timeline.recipe, self._timeline.members
        devices = {name: each.site.device for name, each in members.items()}
        roots: dict[str | None, Any] = {k: {"model": x.learner.model} for k, x in members.items()}
        roots[None] = {"loss": recipe.loss, "scheduler": recipe.scheduler, "model": recipe.model}
        return {name: format_1_state.objects_from(own, devices) for name, own in roots.items()}

    def _restore(self, entry: Restored) -> list[str]:
        """Gives what the checkpoint lacks. Its steps have rebuilt that, if they could be run."""
        witness, now = self._timeline.witness, self._objects()
        devices = {name: each.site.device for name, each in self._timeline.members.items()}

        def restore() -> list[str]:
            lacking = []
            for name, data in [(None, entry.shared), *entry.of_models.items()]:
                if name in now:
                    objects = now[name] | self._given.get(name, {})
                    lacking += format_1_state.restore(decoded(data), objects, devices, witness)
            return lacking

        return witness.call(restore, past=None)

    def _refuse_without(self, name: str) -> None:
        if self.is_strict:
            raise fp.SetupError(
                f"{self.title} is of an earlier release, and could not hold {name}, which its run "
                "had changed. If your code only stores that, give check_code=False"
            )

    def _make_up_journal(self) -> None:
        """For a checkpoint of an earlier release. Its steps are run only if they had state."""
        timeline, parts = self._timeline, self.start.parts
        shared = _state_in(next(iter(parts.values())), format_1_state.SHARED)
        of_models = {name: _state_in(own, format_1_state.OF_MODEL) for name, own in parts.items()}
        if shared or any(of_models.values()):
            self._runs_blind = True
            self._to_restore = Restored(
                encoded(shared), {name: encoded(own) for name, own in of_models.items()}
            )
        timeline.go_on_from(None, parts.keys() & timeline.datasets.keys())
        (first,) = timeline.journal.entries
        assert isinstance(first, Regrouped)
        timeline.note(Regrouped(None, first.cohorts, {}, is_whole=True))
        timeline.journal.entries += [Stepped(None) for _ in range(self.start.step)]
        self._position = 1

    @contextlib.contextmanager
    def _dry(self) -> Iterator[None]:
        timeline = self._timeline
        timeline.check_whole()
        with timeline.changing(), timeline.witness.dry():
            try:
                yield
            finally:
                if hasattr(timeline, "federation"):
                    timeline.federation.generators.put_away()

    def _goes_on(self, steps: int) -> bool:
        if self.is_over:
            return False
        following = self._entries[self._position]
        return self._timeline.step < steps or not _begins_work(following)

    def _until_reported(self, steps: int, show: Callable[[Event], None]) -> Event | None:
        with self._dry():
            while self._goes_on(steps) and not isinstance(self._entries[self._position], Compared):
                entry, event = self._take_next()
                if event:
                    show(event)
                if isinstance(entry, Failed) and self.is_strict:
                    break
                if isinstance(entry, Stepped | Told) and entry.is_reported:
                    return event
            else:
                return None
        raise fp.OperationFailed(entry.message)

    def _take_next(self) -> tuple[Entry, Event | None]:
        entry, timeline = self._entries[self._position], self._timeline
        event: Event | None = None
        if isinstance(entry, Stepped):
            event = self._step(entry)
        elif isinstance(entry, Regrouped):
            self._regroup(entry)
        elif isinstance(entry, Told):
            event = (SiteLost if entry.is_loss else SiteReturned)(*entry.fields)
        elif isinstance(entry, Probed):
            timeline.steps_issued += 1
            with contextlib.suppress(fp.Witness.CutShort):
                timeline.federation.gradients(entry.account)
        elif isinstance(entry, Restored):
            self._restore(entry)
        elif isinstance(entry, Adjusted):
            for name in entry.outlines.keys() & timeline.members.keys():
                timeline.members[name].adjust(Frozen(entry.outlines[name], [], []))
        self._position += 1
        if self._position in self._wanted:
            self._snapshots[self._position] = timeline.snapshot()
        return entry, event

    def _step(self, entry: Stepped) -> StepDone | None:
        timeline, federation = self._timeline, self._timeline.federation
        timeline.begin_step()
        settings, step = federation.settings_digest(), federation.step + 1
        if entry.account and settings != entry.settings:
            self._differs(f"the optimizer's settings, such as its learning rate, in step {step}")
        outer_settings = federation.outer_settings_digest()
        if entry.account and entry.outer_settings not in (None, outer_settings):
            self._differs(f"the outer optimizer's settings in step {step}")
        self._has_passed_over |= not entry.account
        if entry.moments is not None and not self._has_passed_over:
            moments, entry.moments = entry.moments, federation.moments_digest()
            if moments != entry.moments:
                self._differs(f"the optimizer's state, such as its counts, in step {step}")
        entry.settings, entry.outer_settings = settings, outer_settings
        if entry.account or self._runs_blind:
            self._run_python(entry, step)
        else:
            timeline.witness.calls += 1
        if not entry.account:
            federation.pass_over()
        if entry.losses is None:
            return None
        timeline.losses[step] = dict(zip(federation.names, entry.losses, strict=False))
        return StepDone(step, timeline.losses[step])

    def _run_python(self, entry: Stepped, step: int) -> None:
        past, witness = entry.account or _UNKNOWN, self._timeline.witness
        try:
            self._timeline.federation.advance(past)
        except fp.Witness.CutShort:
            if past.is_whole:
                if entry.account:
                    self._differs(f"the values that loss reads in step {step}, or lacks them")
                entry.account, self._runs_blind = None, False
                return
        except Exception:
            if past.is_whole:
                raise
        if entry.account and witness.account.digest != past.digest:
            self._differs(
                f"what loss, forward or the optimizer does in step {step}: in its operations, or "
                "in a number or a tensor that it gives them"
            )
        entry.account = witness.account

    def _regroup(self, entry: Regrouped) -> None:
        timeline, sites = self._timeline, self._session.sites
        if unknown := sorted(entry.cohorts.keys() - sites.keys()):
            self._differs(f"its sites: it has taken steps at {unknown}, which the profile lacks")
        is_private = timeline.recipe.settings.privacy is not None
        datasets: list[Records] = [
            StandIn(sites[name], cohort, is_private=is_private)
            for name, cohort in entry.cohorts.items()
            if name in sites
        ]
        start = None if entry.back_to is None else self._snapshots[entry.back_to]
        digests = {name: each.digest for name, each in entry.made.items()}
        try:
            timeline.regroup(start, datasets, entry)
        except fp.Witness.CutShort:
            if entry.is_whole:
                self.is_strict = True
                self._differs("the values that optimizer or scheduler reads when it is called")
        if any(entry.made[name].digest != digest for name, digest in digests.items()):
            self._differs("the operations that optimizer or scheduler issues when it is called")
        for tensor in timeline.known_tensors():
            timeline.witness.hollow_out(tensor)

    def _differs(self, what: str) -> None:
        self._is_verified = False
        if self.is_strict:
            raise fp.SetupError(
                f"{self.title} is of a run that differs in {what}. To resume it, run the same "
                "script from its start, with the same reports and edits between fits, and begin "
                "its loop at the first epoch. Use another checkpoint to start afresh, or give "
                "check_code=False to go on all the same"
            )


def _begins_work(entry: Entry) -> bool:
    return isinstance(entry, Stepped | FitBegan)


def _lacks_writes(aside: fp.Witness.Aside) -> bool:
    return bool(aside.past and aside.past.writes and not aside.account.events)


def _state_in(parts: dict[str, Frozen], name: str) -> list[Any]:
    return parts[name].thawed(torch.device("cpu")) if name in parts else []


def _are_lost(parts: dict[str, Frozen]) -> bool:
    try:
        probes = [fp.fetch(each[:1]) for part in parts.values() for each in part.at_site]
    except LOSSES:
        return True
    failures = [each.exception() for each in probes]
    return any(isinstance(each, LOSSES) for each in failures)


def _copied(parts: dict[str, Frozen], device: torch.device) -> dict[str, Frozen]:
    """For a newcomer, which has a new generator. Values that are in this process stay here."""

    def moved(segments: list[Tensor]) -> list[Tensor]:
        return [each if each.is_cpu else each.to(device) for each in segments]

    return {
        name: Frozen(part.outline, moved(part.at_site), moved(part.local))
        for name, part in parts.items()
        if name != "generator" and not kept.are_among([name])
    }
