"""The training loop: it issues steps, collects what the sites confirm, and outlives a site."""

import contextlib
import dataclasses
import math
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import farpoint as fp
from farpoint.training.checkpoints import AtSites
from farpoint.training.events import Event, SiteLost, SiteReturned, StepDone
from farpoint.training.federation import Federation, not_finite
from farpoint.training.issued import Issued, Pace, fetch_losses
from farpoint.training.learner import Recipe
from farpoint.training.privacy import Spending
from farpoint.training.private_steps import check_budgets
from farpoint.training.records import Records
from farpoint.training.reporting import Reporter, Stopped
from farpoint.training.roster import LOSSES, Roster, log
from farpoint.training.saving import Saving
from farpoint.training.side_by_side import at_each
from farpoint.training.snapshots import RestorePoint, Unconfirmed
from farpoint.training.state import Snapshot
from farpoint.training.timeline import Timeline

ROUNDS_AHEAD_MAX = 4
"""Snapshots taken and not yet confirmed, beyond `delay`. Each is a copy of a site's state."""
ONE_COPY_BYTES_MIN = 16 << 20
"""With a model this large, waiting for each round costs little, and saves all copies but one."""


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
    ) -> None:
        self.events: list[SiteLost | SiteReturned] = []
        self.roster = Roster(session, datasets)
        self.spending = spending
        self._session, self._recipe, self._saving = session, recipe, saving
        self._outlives_sites = outlives_sites
        model_bytes = sum(each.nbytes for each in recipe.model.parameters())
        self._keeps_one_copy = outlives_sites and model_bytes >= ONE_COPY_BYTES_MIN
        self._pace = Pace()
        self._reporter = Reporter()
        self._show: Callable[[Event], None] | None = None
        self._own_state = recipe.own_state
        self._target = 0
        """The step that the newest `fit` was to reach."""
        self.timeline = Timeline(
            recipe,
            datasets,
            start,
            self.roster,
            spending.steps_per_pass if spending else None,
            outlives_sites=outlives_sites,
            keeps_one_copy=self._keeps_one_copy,
        )
        if start:
            self._own_state.note_resumption(start.step, start.notes.get("target", start.step))
        if saving:
            saving.step = self.step
        if start is None and saving and isinstance(saving.keeper, AtSites):
            self._save()
        elif outlives_sites or saving:
            # For a checkpoint, this finds state that cannot be saved before any training is done.
            self.timeline.confirm_now()

    @property
    def federation(self) -> Federation:
        return self.timeline.federation

    @property
    def step(self) -> int:
        return self.federation.step

    def fit(
        self, steps: int, report: Callable[[Event], None] | None, show: Callable[[Event], None]
    ) -> None:
        if self._reporter.step is not None:
            raise fp.OperationFailed("fit was called from its own report: raise to stop it first")
        self._reporter.start(report)
        self._own_state.note_report(report)
        self._show, self._target, reason = show, steps, None
        with self._tidied():
            try:
                self._outliving(self._check_whole)
                self._outliving(self._take_in_edits_of_script)
                self._outliving(lambda: self._reach(steps))
            except Stopped as stopped:
                last, reason = stopped.step, stopped.reason
            if reason and self.timeline.is_torn:
                raise reason
            if reason:
                self._reporter.start(None)
                self._outliving(lambda: self.timeline.go_back_to(last))
                self._outliving(lambda: self._reach(last))
        if reason:
            raise reason

    def as_reported(self) -> Federation:
        """The federation to look at. Inside a report, it is at the step that is being reported."""
        self._check_whole()
        if self._reporter.step is None:
            self._take_in_edits_of_script()
        else:
            self._take_in_edits_of_report(self._reporter.step)
            self._reporter.note_look(self._reporter.step)
            self.timeline.go_back_to(self._reporter.step)
            # The steps that were taken again changed this, and not the report.
            self._own_state.shared.note_changes()
            self.federation.generators.put_away()
        return self.federation

    def pay_for_evaluation(self, datasets: Sequence[Records]) -> float:
        """Gives its noise. The sites count the rest of a pass that it interrupts as another."""
        assert self.spending
        interrupts = any(
            each.selection.dataset == self.timeline.datasets[each.site.name].selection.dataset
            for each in datasets
        )
        spending = self.spending.with_evaluation(self.step if interrupts else None)
        check_budgets(datasets, spending.evaluation_noise**-2, "an evaluation")
        self.timeline.check_finite()
        self._spend(spending)
        if interrupts:
            self.federation.paid_until = 0
        return spending.evaluation_noise

    @contextlib.contextmanager
    def _tidied(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self.federation.generators.put_away()
            self._salvage_checkpoint()
            if isinstance(error, fp.FarpointError):
                self.timeline.dismiss_failures()
            raise
        finally:
            if self._saving:
                self._saving.give_up()
            self.federation.generators.put_away()
            self.roster.hang_up()
            self.timeline.forget_steps_ahead()
            self._own_state.note_end_of_fit()

    def _salvage_checkpoint(self) -> None:
        """The one that is under way is from before whatever has just failed."""
        try:
            if self._saving:
                self._saving.finish()
        except (fp.FarpointError, OSError) as error:
            log.warning("the checkpoint that was under way is not written: %s", error)

    def _take_in_edits_of_script(self) -> None:
        if self._own_state.accept_edits(self._target):
            self._start_afresh_here()

    def _take_in_edits_of_report(self, step: int) -> None:
        """They hold from the next step on, however far the sites had run ahead."""
        own = self._own_state.shared
        if edits := own.note_changes():
            self._reporter.note_look(step)
            self.timeline.go_back_to(step)
            own.note_changes()
            own.write(edits.values())
            self._start_afresh_here()

    def _start_afresh_here(self) -> None:
        """The steps so far cannot be taken again, since what `loss` reads has changed."""
        self.timeline.check_whole()
        self.timeline.forget_steps_ahead()
        if self._outlives_sites:
            self.timeline.confirm_now()
        if not self.spending and not self._keeps_one_copy:
            self.timeline.restore_point.renew(self.federation)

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
                    self._recover_from_withdrawal(loss)
                raise

    def _reach(self, steps: int) -> None:
        self._take_back_returned()
        may_go_back = self._reporter.report and not self.spending
        # Of a large model, the only copy is of this step already.
        is_renewed = self.step > (self.timeline.restore_point.step if self._keeps_one_copy else 0)
        if may_go_back and is_renewed and self.step < steps - 1:
            # Between two fits, the researcher may have changed something that `loss` reads.
            self._catch_up()
            self.timeline.restore_point.renew(self.federation)
        while True:
            while self.step < steps:
                self._take_step()
            # A report that looks at the model takes training back to its step.
            self._catch_up()
            if self.step >= steps:
                break
        if self._saving:
            self._saving.finish()
        if self._saving and self.step != self._saving.step:
            self._save()
        elif self._outlives_sites:
            self.timeline.confirm_now()
        self.federation.generators.put_away()
        self.roster.hang_up()
        self._session.synchronize_at(self.federation.names)

    def _take_step(self) -> None:
        if self.spending and self.step >= self.federation.paid_until:
            self._pay_for_pass()
        self.timeline.unreported.append(issued := self.timeline.issue())
        # Losses that travel together fail together, and a lost site must not take earlier ones.
        if self._outlives_sites or self.step % self._pace.steps_together == 0:
            fetch_losses(self.timeline.unreported)
        if saving := self._saving:
            saving.go_on()
        if saving and (self.step % saving.every == 0 or saving.is_owed):
            self._catch_up()
            if self.step == issued.step:
                self._begin_saving(self.spending)
        elif self._keeps_one_copy and self.federation.is_between_rounds:
            self._catch_up()
            if self.step == issued.step:
                self.timeline.confirm_now()
        else:
            is_old = self.timeline.restore_point.is_old
            if is_old and not self.spending and not self._keeps_one_copy:
                issued.finiteness = self.federation.finiteness()
                issued.restore_point = self.timeline.restore_point.successor(self.federation)
            if self._outlives_sites and self.federation.is_between_rounds:
                self.timeline.rounds.waiting.append(Unconfirmed.of(self.federation.snapshot()))
            self.timeline.rounds.confirm(ahead=ROUNDS_AHEAD_MAX + self._recipe.settings.delay)
            is_in_step = self._reporter.report and self._own_state.must_await_report()
            ahead = self._reporter.steps_ahead(self.step, self._pace.recent_steps)
            self._report_losses(0 if is_in_step else ahead)
        self._take_back_returned()

    def _pay_for_pass(self) -> None:
        self._catch_up()
        assert self.spending
        spending = self.spending.with_pass(self.step)
        datasets = [self.timeline.datasets[name] for name in self.federation.names]
        check_budgets(datasets, spending.noise**-2, "the next pass")
        self._spend(spending)
        if not self._saving and not self._keeps_one_copy:
            self.timeline.restore_point.renew(self.federation)
        passes = self.step // spending.steps_per_pass + 1
        self.federation.paid_until = passes * spending.steps_per_pass
        self.federation.set_noise(spending.privacy.clip, spending.noise)

    def _spend(self, spending: Spending) -> None:
        """The checkpoint says so first, so that no crash makes the run forget what it spent."""
        if self._saving:
            self._save(spending)
        self.spending = spending

    def _catch_up(self) -> None:
        """Report every step that is issued, and see that the state is finite."""
        if self.timeline.unreported and self.timeline.unreported[-1].step == self.step:
            last = self.timeline.unreported[-1]
            last.finiteness = last.finiteness or self.federation.finiteness()
        self._report_losses(ahead=0)
        self.timeline.check_finite()

    def _report_losses(self, ahead: int) -> None:
        """Report the losses that have arrived, and wait for all but the newest `ahead` steps'."""
        waiting = self.timeline.unreported
        while len(waiting) > ahead or (waiting and waiting[0].has_arrived):
            issued = waiting[0]
            if not ahead or not issued.arrivals:
                fetch_losses(waiting)
            losses = issued.loss_values()
            losses = {} if self.spending else losses
            if not_finite(issued.finiteness):
                self.timeline.fail_not_finite(issued.step)
            if issued.finiteness:
                self.timeline.finite_step = max(self.timeline.finite_step, issued.step)
            # Such a loss may be harmless, as when every label of a batch is ignored.
            is_finite = all(map(math.isfinite, losses.values()))
            if issued.step > self.timeline.finite_step and not is_finite:
                self.timeline.check_finite()
            self.timeline.record(issued.step, losses)
            if issued.restore_point:
                self.timeline.restore_point.move_to(issued.restore_point)
            waiting.popleft()
            self._pace.note_step()
            self._tell(StepDone(issued.step, losses))

    def _save(self, spending: Spending | None = None) -> None:
        assert self._saving
        self._begin_saving(spending or self.spending)
        self._saving.finish()

    def _begin_saving(self, spending: Spending | None) -> None:
        assert self._saving
        self._saving.finish()
        snapshot = self.timeline.confirm_now()
        terms = self._saving.terms()
        notes: dict[str, Any] = {
            "terms": terms,
            "spending": spending and dataclasses.asdict(spending),
        }
        notes["target"] = self._target
        saved = self._own_state.for_checkpoint(snapshot)
        self.timeline.restore_point = RestorePoint(snapshot)
        averaged_bytes = sum(each.nbytes for each in self.federation.members[0].averaged)
        mean_bytes = averaged_bytes / self._recipe.settings.average_every
        self._saving.begin(dataclasses.replace(saved, notes=notes), mean_bytes)

    def _leave_out_lost(self) -> bool:
        """Go back to the last confirmed round. False if no site is lost, or none is left."""
        causes: dict[str, str] = {}
        names = self.federation.names
        while lost := self.roster.lost_among(set(names) - causes.keys()):
            causes |= lost
            remaining = [name for name in names if name not in causes]
            self.federation.generators.put_away()
            self._salvage_checkpoint()
            self.roster.settle()
            try:
                self.timeline.rounds.confirm(ahead=0)
            except LOSSES:
                self.timeline.rounds.waiting.clear()
            start = self.timeline.rounds.last
            assert start
            if start.parts.keys().isdisjoint(remaining):
                return False
            try:
                self.timeline.go_on_from(start, remaining)
            except LOSSES:
                continue
            self.timeline.restore_point = RestorePoint(start)
            kept = [
                Issued(x.step, {}, x.arrivals)
                for x in self.timeline.unreported
                if x.step <= start.step
            ]
            self.timeline.unreported.clear()
            self.timeline.unreported.extend(kept)
            self.timeline.forget_losses_after(start.step)
            events = [SiteLost(name, start.step, cause) for name, cause in sorted(causes.items())]
            self._announce(events)
            return True
        return False

    def _recover_from_withdrawal(self, loss: Exception) -> None:
        """If the sites are there and records are not, get ready to go on with what is left."""
        names, datasets = self.federation.names, self.timeline.datasets
        try:
            if self.roster.lost_among(names):
                return
            reopened = at_each(names, lambda name: datasets[name].reopened())
            if any(each.has_withdrawals for each in reopened.values()):
                self.timeline.dismiss_failures()
                datasets |= reopened
                self.timeline.restart()
        except fp.FarpointError as error:
            loss.add_note(f"Getting ready to go on failed too: {error}")
            if self.timeline.is_torn:
                self.timeline.tear(loss)

    def _take_back_returned(self) -> None:
        names = self.federation.names
        if len(names) == len(self.timeline.datasets) or not self.federation.is_between_rounds:
            return
        returned = self.roster.returned_among(
            [name for name in self.timeline.datasets if name not in names]
        )
        if not returned:
            return
        self._catch_up()
        if not self.federation.is_between_rounds:
            # A report took training back. The site is called again at the round's end.
            return
        start = self.timeline.confirm_now()
        self.timeline.restore_point, without = RestorePoint(start), self.federation
        try:
            for name in returned:
                self.timeline.datasets[name] = self.timeline.datasets[name].reopened()
            self.timeline.go_on_from(start, [*names, *returned])
            states = self.timeline.rounds.confirmed_states(self.federation)
        except LOSSES:
            # It has gone again. If another site has, the next attempt raises that.
            self.federation.generators.put_away()
            self.federation.release()
            self.timeline.federation = without
            self.roster.settle()
            self.timeline.go_on_from(start, names)
            return
        del start, without
        if self._keeps_one_copy:
            self.timeline.rounds.forget(self.timeline.restore_point)
        events = [SiteReturned(name, self.step) for name in returned]
        try:
            # The next loss goes back to this, so the newcomers must have their parts in it.
            self.timeline.rounds.copy(states, self.federation, self.timeline.restore_point)
        except LOSSES:
            self._announce(events)
            raise
        del states
        self._announce(events)

    def _announce(self, events: Sequence[SiteLost | SiteReturned]) -> None:
        """They are on record before any report can stop training."""
        for event in events:
            self.events.append(event)
            log.warning("%s", event)
        self._report_losses(ahead=0)
        for event in events:
            self._tell(event)

    def _tell(self, event: Event) -> None:
        if self._show:
            self._show(event)
        if self._reporter.report:
            self.federation.generators.put_away()
            self._own_state.shared.note_changes()
            try:
                self._reporter.tell(event)
            except Stopped:
                if not self.timeline.is_torn:
                    self._take_in_edits_of_report(event.step)
                raise
            # The report may have caught the failure of a look at the model.
            self.timeline.check_whole()
            self._take_in_edits_of_report(event.step)

    def _check_whole(self) -> None:
        if self.timeline.is_torn and self.spending:
            # What a private run has learnt cannot be had again, so it only loses the pass.
            self.timeline.dismiss_failures()
            self.timeline.restart()
        self.timeline.check_whole()
        if self._keeps_one_copy and not self.timeline.rounds.last:
            # Ctrl-C came between the last copy and the next.
            self.timeline.confirm_now()
