"""The researcher's Python between two steps: a report, or the script between two fits.

With a checkpoint, the journal keeps what each does with the run's tensors.
"""

from collections.abc import Callable

import msgspec

import farpoint as fp
from farpoint.training import loops, refusals
from farpoint.training.events import Event
from farpoint.training.journal import FitBegan, Journal, Stepped, Told
from farpoint.training.reporting import Reporter
from farpoint.training.resuming import Resumption
from farpoint.training.roster import LOSSES
from farpoint.training.timeline import Timeline


class Script:
    def __init__(self, timeline: Timeline, resumption: Resumption | None, is_saved: bool) -> None:
        self.reporter = Reporter()
        self.has_asked_step = False
        self.has_read_a_stop = False
        """Whether a steward's stop refused the last report a value of the run."""
        self._timeline, self._is_saved = timeline, is_saved
        self._made_at, self._has_fitted = loops.places() if resumption else {}, False
        self._aside: fp.Witness.Aside | None = None
        """That of the report which is running, or of the interval."""
        self._reported: Stepped | Told | None = None
        """The entry of the report that is running."""
        self._interval: fp.Witness.Interval | None = None
        self._account: fp.Witness.Account | None = None
        """Of the last interval, until the next fit is in the journal."""

    def begin_fit(
        self, steps: int, report: Callable[[Event], None] | None, resumption: Resumption | None
    ) -> None:
        self.reporter.report, self.has_read_a_stop = report, False
        if resumption and not self._has_fitted:
            is_next = self.has_asked_step and resumption.ends_a_fit_before(steps)
            if is_next and (path := loops.means_to_edit(self._timeline, self._made_at)):
                raise fp.SetupError(
                    f"this script begins at the step of {resumption.title}, and what it leaves out "
                    f"may edit {path}, so an edit could be lost. Begin it at its first epoch or "
                    "stage, or call `trainer.fit(trainer.step)` before it"
                )
        self._has_fitted = True

    def beginning_of(self, steps: int) -> FitBegan:
        account, self._account = self._account, None
        return FitBegan(steps, account)

    def journal_so_far(self) -> Journal:
        """With the turn that is under way, in which a private `evaluate` writes a checkpoint."""
        journal, aside = self._timeline.journal, self._aside
        if not (aside and aside.account.events):
            return journal
        entries = list(journal.entries)
        account = msgspec.structs.replace(aside.account, digest=aside.hash.intdigest())
        if self._reported:
            at = max(at for at, each in enumerate(entries) if each is self._reported)
            entries[at] = msgspec.structs.replace(self._reported, of_report=account)
        elif account.writes:
            entries.append(FitBegan(self._timeline.step, account))
        return Journal(entries, journal.looks)

    def edits_so_far(self, resumption: Resumption | None) -> int | None:
        """A digest of this turn's writes to the run's tensors. None if any will do."""
        aside = self._aside
        if resumption and not resumption.is_strict:
            return None
        if aside and aside.account.writes:
            return aside.hash.intdigest()
        return None if resumption and (resumption.is_known or not resumption.has_begun) else 0

    def begin_interval(self, resumption: Resumption | None) -> None:
        """Once a `fit` has ended, unless that had nothing to do."""
        if not self._is_saved or self._interval or self._timeline.is_torn:
            return
        self._aside = self._timeline.aside(0, resumption.next_interval() if resumption else None)
        refusal = (
            resumption.refusal_of("the script after step", self._timeline.step)
            if resumption
            else ""
        )
        self._interval = fp.Witness.Interval(self._aside, refusal)

    def end_interval(self, resumption: Resumption | None) -> None:
        if not (self._interval and self._aside):
            return
        self._interval.end()
        aside, self._interval, self._aside = self._aside, None, None
        if resumption and aside.is_dry:
            resumption.check_aside(aside, "the script after step", self._timeline.step)
        self._account = aside.account if aside.account.events else None

    def stop_repeating(self, resumption: Resumption) -> None:
        """A look has ended catching up."""
        if self._aside:
            resumption.end_inside(self._aside, self._timeline.step)

    def tell(self, event: Event, entry: Stepped | Told) -> None:
        self._timeline.federation.generators.put_away()
        if not self._is_saved:
            return self.reporter.tell(event)
        serial = len(self._timeline.journal.entries)
        self._tell_aside(event, entry, self._timeline.aside(serial, None))

    def tell_again(
        self, resumption: Resumption, event: Event, entry: Stepped | Told, serial: int
    ) -> None:
        if self.reporter.report:
            aside = self._timeline.aside(
                serial, entry.of_report or fp.Witness.Account(is_whole=True, folds_seeds=True)
            )
            with resumption.repeating(aside, event.step):
                self._tell_aside(event, entry, aside)

    def _tell_aside(self, event: Event, entry: Stepped | Told, aside: fp.Witness.Aside) -> None:
        outer = self._aside
        try:
            self._aside, self._reported = aside, entry
            with self._timeline.witness.watching(aside):
                self.reporter.tell(event)
        except LOSSES:
            aside.account.is_whole = False
            raise
        finally:
            self._aside, self._reported = outer, None
            failures = [x.failure.error() for x in aside.account.readings if x and x.failure]
            self.has_read_a_stop = any(map(refusals.is_stop, failures))
            if not aside.is_dry and (aside.account.events or not aside.account.is_whole):
                entry.of_report = aside.account
