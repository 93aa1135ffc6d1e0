"""Hands events to the researcher's `report`, and keeps training from running far ahead of it."""

import math
from collections.abc import Callable

from farpoint.training.events import Event
from farpoint.training.roster import LOSSES

STEPS_AHEAD_MAX = 256
"""Steps issued whose losses have not come back."""
STEPS_AHEAD_MIN = 8


class Stopped(BaseException):
    """Carries what `report` raised past the loop's own handlers."""

    def __init__(self, step: int, reason: BaseException) -> None:
        self.step, self.reason = step, reason


class Reporter:
    def __init__(self) -> None:
        self.report: Callable[[Event], None] | None = None
        self.step: int | None = None
        """That of the event which is being reported."""
        self._look_every = 0

    def start(self, report: Callable[[Event], None] | None) -> None:
        self.report, self._look_every = report, 0

    def tell(self, event: Event) -> None:
        assert self.report
        self.step = event.step
        try:
            self.report(event)
        except LOSSES:
            raise
        except BaseException as reason:
            raise Stopped(event.step, reason) from None
        finally:
            self.step = None

    def note_look(self, step: int) -> None:
        """A report that looks at the model after 50 steps will probably do so after 100."""
        self._look_every = math.gcd(self._look_every, step)

    def steps_ahead(self, step: int, recent_steps: int) -> int:
        """How many steps may stay unreported, now that this one is issued.

        A report that stops training wastes them, so it gets only as many as were done lately.
        """
        if not self.report:
            return STEPS_AHEAD_MAX
        if self._look_every and step % self._look_every == 0:
            return 0
        return min(STEPS_AHEAD_MIN + recent_steps, STEPS_AHEAD_MAX)
