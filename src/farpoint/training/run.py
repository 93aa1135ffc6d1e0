"""The training loop: it issues steps, collects what the sites confirm, and outlives a site.

Without a report, steps are issued ahead of their losses. With one, each step waits for its report,
since that may read or change anything that the next step's Python touches.
"""

import contextlib
import dataclasses
import json
import math
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, TypeVar

import farpoint as fp
from farpoint.training import kept, not_finite
from farpoint.training.checkpoints import AtSites
from farpoint.training.events import Event, SiteLost, StepDone
from farpoint.training.federation import Federation
from farpoint.training.federation import not_finite as sites_not_finite
from farpoint.training.issued import Pace, fetch_losses
from farpoint.training.journal import Compared, Told
from farpoint.training.learner import Recipe
from farpoint.training.privacy import Spending
from farpoint.training.private_steps import check_budgets, take_turn
from farpoint.training.python_state import python_of
from farpoint.training.records import Records
from farpoint.training.recovery import Recovery
from farpoint.training.reporting import Stopped
from farpoint.training.resuming import Resumption
from farpoint.training.roster import LOSSES, Roster, log
from farpoint.training.saving import Saving
from farpoint.training.script import Script
from farpoint.training.snapshots import RestorePoint, Unconfirmed
from farpoint.training.state import Snapshot, refuse_to_save
from farpoint.training.timeline import Timeline

STEPS_AHEAD_MAX = 256
"""Steps issued whose losses have not come back."""
ROUNDS_AHEAD_MAX = 4
"""Snapshots taken and not yet confirmed, beyond `delay`. Each is a copy of a site's state."""
ONE_COPY_BYTES_MIN = 16 << 20
"""With a model this large, waiting for each round costs little, and saves all copies but one."""
MODEL_CHANGED = "the model has state in Python"
"""The name of a checkpoint's note."""

Watch = Callable[[Event], None]
T = TypeVar("T")


class Run:
    def __init__(
        self,
        session: "fp.Session",
        recipe: Recipe,
        datasets: Mapping[str, Records],
        start: Snapshot | None,
        saving: Saving | None,
        spending: Spending | None,
        *,
        outlives_sites: bool,
        is_strict: bool,
    ) -> None:
        self.roster = Roster(session, datasets)
        self.spending = spending
        self._session, self._recipe, self._saving = session, recipe, saving
        self._outlives_sites = outlives_sites
        model_bytes = sum(each.nbytes for each in recipe.model.parameters())
        self._keeps_one_copy = outlives_sites and model_bytes >= ONE_COPY_BYTES_MIN
        self._given_python = python_of(recipe.model) if saving else []
        self._pace = Pace()
        self._show: Watch = lambda _: None
        self._is_fitting, self._turn = False, object()
        self.timeline = Timeline(
            recipe,
            datasets,
            self.roster,
            spending.steps_per_pass if spending else None,
            is_saved=saving is not None,
            outlives_sites=outlives_sites,
            keeps_one_copy=self._keeps_one_copy,
        )
        self.resumption: Resumption | None = None
        """Until the script has caught up with the checkpoint."""
        self.recovery = Recovery(self.timeline, self.roster)
        if start and saving:
            saving.step, title = start.step, saving.keeper.title
            self.resumption = Resumption(session, self.timeline, start, title, is_strict)
        else:
            self.timeline.go_on_from(None, datasets)
        self.script = Script(self.timeline, self.resumption, saving is not None)
        self._reporter = self.script.reporter
        if self.resumption:
            return
        if saving and isinstance(saving.keeper, AtSites):
            self.save()
        elif outlives_sites or saving:
            # For a checkpoint, this finds state that cannot be saved before any training is done.
            snapshot = self.timeline.confirm_now()
            outlines = [part.outline for own in snapshot.parts.values() for part in own.values()]
            json.dumps(outlines if saving else [], default=refuse_to_save)

    @property
    def federation(self) -> Federation:
        return self.timeline.federation

    @property
    def step(self) -> int:
        return self.federation.step

    def fit(self, steps: int, report: Watch | None, show: Watch) -> None:
        if self._is_fitting:
            raise fp.OperationFailed("fit was called from its own report: raise to stop it first")
        if steps > self.step:
            self.script.end_interval(self.resumption)
            fp.Witness.Interval.end_any()
        try:
            with fp.Witness.pausing():
                self._fit(steps, report, show)
        finally:
            self.script.begin_interval(self.resumption)

    def catch_up_to(self, step: int) -> None:
        """For a look, which is no fit of the script's."""
        self._fit(step, None, lambda _: None)

    def _fit(self, steps: int, report: Watch | None, show: Watch) -> None:
        self._show, reason = show, None
        self.script.begin_fit(steps, report, self.resumption)
        with self._tidied():
            try:
                self._work_until(steps, is_new_fit=True)
            except Stopped as stopped:
                last, reason = stopped.step, stopped.reason
            # A checkpoint would give a steward's refusal to the report of every later script.
            if reason and not self.timeline.is_torn and not self.script.has_read_a_stop:
                self._reporter.report, self._show = None, lambda _: None
                self._work_until(last, is_new_fit=False)
        if reason:
            raise reason

    def to_look_at(self) -> Federation:
        """Inside a report, it is at the step that is being reported."""
        if self._is_fitting and self._reporter.step is None:
            raise fp.OperationFailed(
                "training is ahead of what `watch` is told, so it cannot look at the model: give "
                "that function as `report`"
            )
        if self.resumption:
            self.script.stop_repeating(self.resumption)
            self._wake()
        self._check_whole()
        return self.federation

    def looking(self, look: Callable[[], T]) -> T:
        """Between fits it outlives a site as a `fit` would. A report is called again instead.

        It is for an answer that names its sites. A model would not show that one is missing.
        """
        while True:
            try:
                return look()
            except LOSSES as loss:
                traceback.clear_frames(loss.__traceback__)
                may_go_on = self._outlives_sites and not (self._is_fitting or self.resumption)
                if not (may_go_on and self._leave_out_lost()):
                    raise

    def pay_for_evaluation(self, datasets: Sequence[Records]) -> float:
        """Gives its noise. The sites count the rest of a pass that it interrupts as another."""
        assert self.spending
        interrupts = any(
            each.selection.dataset == self.timeline.datasets[each.site.name].selection.dataset
            for each in datasets
        )
        spending = self.spending.with_evaluation(self.step if interrupts else None)
        check_budgets(datasets, spending.evaluation_noise**-2, "an evaluation")
        self._check_finite()
        self._spend(spending)
        take_turn(datasets, self._turn)
        if interrupts:
            self.federation.paid_until = 0
        return spending.evaluation_noise

    def save(self, spending: Spending | None = None) -> None:
        if self._saving:
            self._begin_saving(spending or self.spending)
            self._saving.finish()

    def _work_until(self, steps: int, *, is_new_fit: bool) -> None:
        if resumption := self.resumption:
            with contextlib.closing(resumption.events_until(steps, self._show_again)) as events:
                for event, entry, serial in events:
                    self.script.tell_again(resumption, event, entry, serial)
            if not resumption.is_over:
                return
            if self.resumption:
                self._outliving(self._wake)
        self._outliving(self._check_whole)
        if self._reporter.report and self.timeline.unreported:
            # Ctrl-C came while the last step was on its way.
            self._outliving(self._catch_up)
        if is_new_fit and self.step < steps:
            self.timeline.note(self.script.beginning_of(steps))
            self._outliving(self._mark_edits)
        self._outliving(lambda: self._reach(steps))

    def _show_again(self, event: Event) -> None:
        if not isinstance(event, StepDone):
            self.recovery.events.append(event)
        self._show(event)

    def _wake(self) -> None:
        if self.resumption:
            self.timeline.check_whole()
            start, self.resumption = self.resumption.last_snapshot(), None
            self.timeline.rounds.restart(start if self._outlives_sites else None)
            self.timeline.restore_point = RestorePoint(start)
            self.timeline.go_on_from(start, self.timeline.datasets)

    def _mark_edits(self) -> None:
        self.timeline.reported.clear()
        self.timeline.mark_edits()

    @contextlib.contextmanager
    def _tidied(self) -> Iterator[None]:
        try:
            self._is_fitting = True
            yield
        except Exception as error:
            self.federation.generators.put_away()
            self._salvage_checkpoint()
            if isinstance(error, fp.FarpointError):
                self.timeline.dismiss_failures()
            raise
        finally:
            self._is_fitting = False
            if self._saving:
                self._saving.give_up()
            self.federation.generators.put_away()
            self.roster.hang_up()

    def _salvage_checkpoint(self) -> None:
        """The one that is under way is from before whatever has just failed."""
        try:
            if self._saving:
                self._saving.finish()
        except (fp.FarpointError, OSError) as error:
            log.warning("the checkpoint that was under way is not written: %s", error)

    def _outliving(self, work: Callable[[], None]) -> None:
        """Do the work again whenever sites were lost on the way, and the others are set back."""
        while True:
            try:
                return work()
            except LOSSES as loss:
                # The interrupted step's frames hold its tensors, and perhaps a copy of the state.
                traceback.clear_frames(loss.__traceback__)
                if self._outlives_sites and self._leave_out_lost():
                    continue
                if isinstance(loss, fp.ObjectLost):
                    self.recovery.after_withdrawal(loss)
                raise

    def _reach(self, steps: int) -> None:
        self._tell_of_sites()
        self._take_back_returned()
        while self.step < steps:
            self._take_step()
        self._catch_up()
        if self._saving:
            self._saving.finish()
        if self._saving and self.step != self._saving.step:
            self.save()
        elif self._outlives_sites:
            self.federation.check_alike(self.timeline.newcomers)
            self.timeline.confirm_now()
        self.federation.generators.put_away()
        self.roster.hang_up()
        self.roster.synchronize(self.federation.names)
        self.timeline.restore_point.settle(waits=True)

    def _take_step(self) -> None:
        timeline = self.timeline
        if self.spending:
            is_unbroken = take_turn(timeline.datasets.values(), self._turn)
            if not is_unbroken or self.step >= self.federation.paid_until:
                self._pay_for_pass()
        timeline.unreported.append(timeline.issue())
        # Losses that travel together fail together, and a lost site must not take earlier ones.
        if self._outlives_sites or self.step % self._pace.steps_together == 0:
            fetch_losses(timeline.unreported)
        if saving := self._saving:
            saving.go_on()
        if self._reporter.report:
            # Before any snapshot, which then has the report's edits.
            self._catch_up()
        if saving and (self.step % saving.every == 0 or saving.is_owed):
            self._catch_up()
            self._begin_saving(self.spending)
        elif self._must_secure or (self._keeps_one_copy and self.federation.is_between_rounds):
            self._catch_up()
            self._mark_edits()
        else:
            if timeline.restore_point.is_old and not self.spending and not self._keeps_one_copy:
                self._renew_restore_point()
            if self._outlives_sites and self.federation.is_between_rounds:
                timeline.rounds.waiting.append(Unconfirmed.of(timeline.snapshot()))
            timeline.rounds.confirm(ahead=ROUNDS_AHEAD_MAX + self._recipe.settings.delay)
            self._report_losses(STEPS_AHEAD_MAX)
        timeline.restore_point.settle(waits=False)
        if timeline.restore_point.is_past_the_start:
            timeline.forget_first_round()
        self._take_back_returned()

    @property
    def _must_secure(self) -> bool:
        """Tensors that the first round has made have no earlier value to go back to."""
        if self.step != self._recipe.settings.average_every or self.spending:
            return False
        timeline = self.timeline
        losses = [loss for each in timeline.unreported for loss in each.losses.values()]
        return kept.has_made(timeline.witness, timeline.known_tensors() + losses)

    def _renew_restore_point(self) -> None:
        timeline = self.timeline
        successor = timeline.restore_point.successor(timeline.snapshot())
        if timeline.unreported:
            timeline.unreported[-1].finiteness = self.federation.finiteness()
            timeline.unreported[-1].restore_point = successor
        else:
            timeline.restore_point.move_to(successor)
            kept_step = (timeline.restore_point.snapshot or successor.snapshot).step
            timeline.reported = {k: v for k, v in timeline.reported.items() if k > kept_step}

    def _pay_for_pass(self) -> None:
        self._catch_up()
        assert self.spending
        spending = self.spending.with_pass(self.step)
        datasets = [self.timeline.datasets[name] for name in self.federation.names]
        check_budgets(datasets, spending.noise**-2, "the next pass")
        self._spend(spending)
        if not self._saving:
            self._mark_edits()
        passes = self.step // spending.steps_per_pass + 1
        self.federation.paid_until = passes * spending.steps_per_pass
        self.federation.set_noise(spending.privacy.clip, spending.noise)

    def _spend(self, spending: Spending) -> None:
        """The checkpoint says so first, so that no crash makes the run forget what it spent."""
        self.save(spending)
        self.spending = spending

    def _catch_up(self) -> None:
        """Report every step that is issued, and see that the state is finite."""
        if self.timeline.unreported and self.timeline.unreported[-1].step == self.step:
            last = self.timeline.unreported[-1]
            last.finiteness = last.finiteness or self.federation.finiteness()
        self._report_losses(ahead=0)
        self._check_finite()

    def _check_finite(self) -> None:
        timeline = self.timeline
        if timeline.finite_step < self.step and sites_not_finite(self.federation.finiteness()):
            not_finite.fail(timeline, self.step, timeline.reported)
        timeline.finite_step = self.step

    def _report_losses(self, ahead: int) -> None:
        """Report the losses that have arrived, and wait for all but the newest `ahead` steps'."""
        timeline, waiting = self.timeline, self.timeline.unreported
        while len(waiting) > ahead or (waiting and waiting[0].has_arrived):
            issued = waiting[0]
            if not ahead or not issued.arrivals:
                fetch_losses(waiting)
            losses = issued.loss_values()
            losses = {} if self.spending else losses
            if sites_not_finite(issued.finiteness):
                not_finite.fail(timeline, issued.step, timeline.reported)
            if issued.finiteness:
                timeline.finite_step = max(timeline.finite_step, issued.step)
            # Such a loss may be harmless, as when every label of a batch is ignored.
            if issued.step > timeline.finite_step and not all(map(math.isfinite, losses.values())):
                self._check_finite()
            timeline.losses[issued.step], issued.entry.losses = losses, list(losses.values())
            if issued.restore_point:
                timeline.restore_point.move_to(issued.restore_point)
            waiting.popleft()
            self._pace.note_step()
            self._show(event := StepDone(issued.step, losses))
            # A step that Ctrl-C left unreported in an earlier fit is behind training by now.
            if self._reporter.report and issued.step == self.step:
                issued.entry.is_reported = True
                self.script.tell(event, issued.entry)
                timeline.reported[issued.step] = timeline.settings()

    def _begin_saving(self, spending: Spending | None) -> None:
        assert self._saving
        self._saving.finish()
        timeline, members = self.timeline, self.federation.members
        self.federation.check_alike(timeline.newcomers)
        snapshot = timeline.confirm_now()
        timeline.restore_point = RestorePoint(snapshot)
        self.timeline.reported.clear()
        sites = {each.site.device: each.site.name for each in members}
        known = timeline.known_tensors()
        more, digests = kept.for_checkpoint(timeline.witness, known, sites)
        digests |= timeline.sums.now(known, timeline.named_tensors, digests)
        if digests:
            timeline.note(Compared(digests))
        notes: dict[str, Any] = {
            "terms": self._saving.terms(),
            "spending": spending and dataclasses.asdict(spending),
            MODEL_CHANGED: python_of(members[0].learner.model) != self._given_python,
        }
        parts = {site: own | more[site] for site, own in snapshot.parts.items()}
        saved = Snapshot(snapshot.step, parts, notes, self.script.journal_so_far().encoded())
        averaged_bytes = sum(each.nbytes for each in members[0].averaged)
        self._saving.begin(saved, averaged_bytes / self._recipe.settings.average_every)

    def _leave_out_lost(self) -> bool:
        return self.recovery.leave_out_lost(self._salvage_checkpoint)

    def _take_back_returned(self) -> None:
        if self.recovery.take_back_returned(self._catch_up):
            self._tell_of_sites()

    def _tell_of_sites(self) -> None:
        """A report that a further loss cuts short is given its event again."""
        if not self.recovery.untold:
            return
        self._report_losses(ahead=0)
        while self.recovery.untold:
            event, report = self.recovery.untold[0], self._reporter.report
            fields = list(dataclasses.astuple(event))
            entry = Told(isinstance(event, SiteLost), fields, report is not None)
            self.timeline.note(entry)
            try:
                self._show(event)
                if report:
                    self.script.tell(event, entry)
            except Stopped:
                self.recovery.untold.popleft()
                raise
            self.recovery.untold.popleft()
        if self._reporter.report:
            self._mark_edits()

    def _check_whole(self) -> None:
        timeline = self.timeline
        if timeline.is_torn and self.spending and timeline.restore_point.snapshot:
            # What a private run has learnt cannot be had again, so it only loses the pass.
            timeline.dismiss_failures()
            timeline.restart()
        timeline.check_whole()
        if self._keeps_one_copy and not timeline.rounds.last:
            # Ctrl-C came between the last copy and the next.
            timeline.confirm_now()
