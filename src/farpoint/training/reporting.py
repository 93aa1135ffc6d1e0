"""Hands events to the researcher's `report`."""

from collections.abc import Callable

from farpoint.training.events import Event
from farpoint.training.roster import LOSSES


class Stopped(BaseException):
    """Carries what `report` raised past the loop's own handlers."""

    def __init__(self, step: int, reason: BaseException) -> None:
        self.step, self.reason = step, reason


class Reporter:
    def __init__(self) -> None:
        self.report: Callable[[Event], None] | None = None
        self.step: int | None = None
        """That of the event which is being reported."""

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
