"""The step that a run is at, its losses so far, and the ways back to an earlier step.

A step, or a way back, that is cut short leaves the timeline torn: nothing is then built on it,
until a snapshot replaces it. Going back takes steps again, which is right only if they come out as
they did, so their losses are compared. So are those of the steps that the sites had run ahead.
"""

import contextlib
import dataclasses
import gc
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from typing import NoReturn

import farpoint as fp
from farpoint.training.federation import Federation, not_finite
from farpoint.training.issued import Issued, fetch_losses
from farpoint.training.learner import Recipe
from farpoint.training.records import Records
from farpoint.training.roster import LOSSES, Roster
from farpoint.training.snapshots import RestorePoint, Rounds, Unconfirmed
from farpoint.training.state import Snapshot

_NEW_TRAINER = "make a new Trainer, which goes on from the last checkpoint"
_CUT_SHORT = fp.OperationFailed, f"a step was cut short, so the sites may disagree: {_NEW_TRAINER}"


class Timeline:
    def __init__(
        self,
        recipe: Recipe,
        datasets: Mapping[str, Records],
        start: Snapshot | None,
        roster: Roster,
        steps_per_pass: int | None,
        *,
        outlives_sites: bool,
        keeps_one_copy: bool,
    ) -> None:
        self.datasets = dict(datasets)
        self.losses: dict[int, dict[str, float]] = {}
        self.unreported: deque[Issued] = deque()
        self.rounds = Rounds()
        self._recipe, self._own_state, self._roster = recipe, recipe.own_state, roster
        self._steps_per_pass = steps_per_pass
        self._outlives_sites, self._keeps_one_copy = outlives_sites, keeps_one_copy
        self._tear: tuple[type[Exception], str] | None = None
        """The error that any use raises."""
        self._ahead: dict[int, Issued] = {}
        """Steps that were issued, and dropped unreported by going back."""
        self.federation = self._federation_from(start, datasets)
        if start:
            start = dataclasses.replace(start, own=self._own_state.capture())
        self.restore_point = RestorePoint(start)
        self.finite_step = self.step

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

    def tear(self, loss: Exception) -> None:
        """The loss is raised again at each use, so that the next `fit` can recover from it."""
        self._tear = type(loss), str(loss)

    def issue(self) -> Issued:
        self.check_whole()
        self.federation.check_optimizers()
        with self._changing():
            return self._issue()

    def record(self, step: int, losses: dict[str, float]) -> None:
        earlier, ahead = self.losses.get(step), self._ahead.pop(step, None)
        if ahead and not any(each.exception() for each in ahead.arrivals.values()):
            earlier = ahead.loss_values()
        # As text, so that NaN equals itself.
        if earlier is not None and repr(earlier) != repr(losses):
            self._tear = (
                fp.OperationFailed,
                f"training went back, for a report or to trace a NaN, and step {step} came out "
                f"otherwise: its losses were {earlier}, and are now {losses}. Something that the "
                "steps depend on was changed, and not set back. Change such things, and call "
                f"evaluate, only between calls of fit. To go on, {_NEW_TRAINER}",
            )
            self.check_whole()
        self.losses[step] = losses

    def forget_steps_ahead(self) -> None:
        """For when the next steps may rightly differ from those that were dropped."""
        self._ahead.clear()

    def forget_losses_after(self, step: int) -> None:
        for later in [each for each in self.losses if each > step]:
            del self.losses[later]

    def confirm_now(self) -> Snapshot:
        self.check_whole()
        return self._confirm_now()

    def check_finite(self) -> None:
        if self.finite_step < self.step and not_finite(self.federation.finiteness()):
            self.fail_not_finite(self.step)
        self.finite_step = self.step

    def fail_not_finite(self, last: int) -> NoReturn:
        """Find the first step that left a value which is not finite, and go back to before it."""
        if not self._own_state.can_go_back:
            raise fp.OperationFailed(
                f"by step {last}, updates had made weights NaN or infinite. Lower the learning "
                "rate. No checkpoint was written from the bad values"
            )
        self._note_steps_ahead()
        with self._changing():
            self.dismiss_failures()
            self._restart()
            checks = {
                self._issue().step: self.federation.finiteness() for _ in range(self.step, last)
            }
            step = next((step for step, answers in checks.items() if not_finite(answers)), last)
            self.dismiss_failures()
            self._take_again_until(step - 1)
            sites = self.federation.sites_with_bad_gradients()
            self._take_again_until(step - 1)
        cause = (
            f"the gradient at {', '.join(sites)} holds NaN or infinity. Look for such values in "
            "the records there, for a division by zero in loss, or for too high a learning rate"
            if sites
            else "the update made weights NaN or infinite. Lower the learning rate"
        )
        raise fp.OperationFailed(
            f"training stopped in step {step}: {cause}. The model is that of step {self.step}, "
            "and no checkpoint was written from the bad values"
        )

    def go_back_to(self, step: int) -> None:
        """As nearly as can be: steps from before a site left or came back cannot be taken again."""
        self.check_whole()
        if self.step > max(step, self.restore_point.step) and self._own_state.can_go_back:
            self._note_steps_ahead()
            with self._changing():
                self._take_again_until(step)

    def restart(self) -> None:
        """From the restore point, for steps that may differ from those that were taken since."""
        self.forget_steps_ahead()
        with self._changing():
            self._restart()
            self.forget_losses_after(self.step)

    def go_on_from(self, start: Snapshot, names: Iterable[str]) -> None:
        """With these sites."""
        self.forget_steps_ahead()
        with self._changing():
            self._go_on_from(start, names)

    def dismiss_failures(self) -> None:
        """One cause fails many operations. The session must not raise the rest at a later fit."""
        arrivals = [loss for issued in self.unreported for loss in issued.arrivals.values()]
        for arrival in arrivals + [proof for each in self.rounds.waiting for proof in each.proofs]:
            arrival.exception()
        self._roster.settle((fp.FarpointError,))

    @contextlib.contextmanager
    def _changing(self) -> Iterator[None]:
        self._tear = _CUT_SHORT
        try:
            yield
        except LOSSES as loss:
            self.tear(loss)
            raise
        self._tear = None

    def _issue(self) -> Issued:
        losses = self.federation.advance()
        return Issued(self.step, dict(zip(self.federation.names, losses, strict=True)))

    def _note_steps_ahead(self) -> None:
        fetch_losses(self.unreported)
        self._ahead |= {x.step: Issued(x.step, {}, x.arrivals, x.position) for x in self.unreported}

    def _take_again_until(self, step: int) -> None:
        """From the restore point, without reports."""
        self._restart()
        self.forget_losses_after(step)
        steps = []
        while self.step < step:
            steps.append(self._issue())
            fetch_losses(steps)
        for issued in steps:
            self.record(issued.step, issued.loss_values())

    def _restart(self) -> None:
        self._go_on_from(self.restore_point.snapshot, self.federation.names)
        self.unreported.clear()
        self.rounds.waiting.clear()
        if self._outlives_sites:
            self._confirm_now()

    def _confirm_now(self) -> Snapshot:
        if self._keeps_one_copy:
            return self.rounds.replace(self.federation, self.restore_point)
        self.rounds.waiting.append(Unconfirmed.of(self.federation.snapshot()))
        self.rounds.confirm(ahead=0)
        snapshot = self.rounds.last
        assert snapshot
        self.rounds.restart(snapshot if self._outlives_sites else None)
        return snapshot

    def _go_on_from(self, start: Snapshot | None, names: Iterable[str]) -> None:
        self.federation.generators.put_away()
        self.federation.release()
        self._own_state.forget_models()
        self.federation = self._federation_from(start, names)
        if self._keeps_one_copy:
            # The next step needs the room of what the old one still holds in cycles.
            gc.collect()
            self._roster.settle()
        self.finite_step = min(self.finite_step, self.step)

    def _federation_from(self, start: Snapshot | None, names: Iterable[str]) -> Federation:
        datasets = [self.datasets[name] for name in sorted(names)]
        return Federation(self._recipe, datasets, start, self._steps_per_pass)
