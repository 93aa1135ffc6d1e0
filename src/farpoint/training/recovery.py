"""Takes a run past a lost site, a site that returns, and a withdrawal."""

from collections import deque
from collections.abc import Callable

from torch import Tensor

import farpoint as fp
from farpoint.training.events import SiteLost, SiteReturned
from farpoint.training.roster import LOSSES, Roster, log
from farpoint.training.side_by_side import at_each
from farpoint.training.snapshots import RestorePoint
from farpoint.training.timeline import Timeline
from farpoint.training.untouched import found_from


class Recovery:
    def __init__(self, timeline: Timeline, roster: Roster) -> None:
        self.events: list[SiteLost | SiteReturned] = []
        self.untold: deque[SiteLost | SiteReturned] = deque()
        self._timeline, self._roster = timeline, roster
        self._barred: set[str] = set()

    def leave_out_lost(self, salvage: Callable[[], None]) -> bool:
        """Go back to the last confirmed round. False if no site is lost, or none is left."""
        causes: dict[str, str] = {}
        timeline, names = self._timeline, self._timeline.names
        while lost := self._roster.lost_among(set(names) - causes.keys()):
            causes |= lost
            remaining = [name for name in names if name not in causes]
            self._timeline.federation.generators.put_away()
            salvage()
            self._roster.settle()
            try:
                timeline.rounds.confirm(ahead=0)
            except LOSSES:
                timeline.rounds.waiting.clear()
            start = timeline.rounds.last
            assert start
            if start.parts.keys().isdisjoint(remaining):
                timeline.names = names
                return False
            try:
                timeline.go_on_from(start, remaining)
            except LOSSES:
                continue
            timeline.restore_point = RestorePoint(start)
            timeline.reported.clear()
            earlier = [each for each in timeline.unreported if each.step <= start.step]
            timeline.unreported.clear()
            for each in earlier:
                each.finiteness, each.restore_point = [], None
                timeline.unreported.append(each)
            for name, cause in sorted(causes.items()):
                self._announce(SiteLost(name, start.step, cause, timeline.extra_calls))
                timeline.extra_calls = 0
            return True
        timeline.names = names
        return False

    def after_withdrawal(self, loss: Exception) -> None:
        """If the sites are there and records are not, get ready to go on with what is left."""
        names, datasets = self._timeline.names, self._timeline.datasets
        try:
            if self._roster.lost_among(names):
                return
            reopened = at_each(names, lambda name: datasets[name].reopened())
            if any(each.has_withdrawals for each in reopened.values()):
                self._timeline.dismiss_failures()
                datasets |= reopened
                self._timeline.restart()
                self._timeline.extra_calls = 0
                return
        except fp.FarpointError as error:
            loss.add_note(f"Getting ready to go on failed too: {error}")
            if self._timeline.is_torn:
                self._timeline.tear(loss)
            return
        for path, value, _ in found_from({"loss": self._timeline.recipe.loss}):
            if isinstance(value, Tensor) and not value.is_cpu and fp.Witness.is_missing(value):
                raise fp.ObjectLost(
                    f"{path} was at a site that was lost. Let loss move it there at each call, "
                    f"or run the script again ({loss})"
                ) from loss

    def take_back_returned(self, catch_up: Callable[[], None]) -> bool:
        """Gives whether any site has joined."""
        timeline, names = self._timeline, self._timeline.federation.names
        if len(names) == len(timeline.datasets) or not self._timeline.federation.is_between_rounds:
            return False
        absent = [x for x in timeline.datasets if x not in names and x not in self._barred]
        returned = self._roster.returned_among(absent) if absent else []
        returned = [name for name in returned if self._reopen(name)]
        if not returned:
            return False
        catch_up()
        start = timeline.confirm_now()
        timeline.restore_point = RestorePoint(start)
        timeline.reported.clear()
        try:
            timeline.go_on_from(start, [*names, *returned])
            states = timeline.rounds.confirmed_states(self._timeline.federation)
        except LOSSES:
            # It has gone again. If another site has, the next attempt raises that.
            self._timeline.federation.generators.put_away()
            self._roster.settle()
            timeline.go_on_from(start, names)
            return False
        del start
        for name in returned:
            self._announce(SiteReturned(name, timeline.step))
        # The next loss goes back to this, so the newcomers must have their parts in it.
        timeline.copy_confirmed(states)
        del states
        return True

    def _reopen(self, name: str) -> bool:
        """A site that has returned with other records stays out, and the others train on."""
        try:
            self._timeline.datasets[name] = self._timeline.datasets[name].reopened()
        except fp.SetupError as error:
            self._barred.add(name)
            log.warning("%s answers, but cannot take part: %s", name, error)
            return False
        except LOSSES:
            self._roster.call_again_later(name)
            return False
        return True

    def _announce(self, event: SiteLost | SiteReturned) -> None:
        """It is on record before any report can stop training."""
        self.events.append(event)
        self.untold.append(event)
        log.warning("%s", event)
