"""Takes what one call of a plan issues, on its own thread, and tells how it was sent."""

import threading
from collections.abc import Callable
from typing import Any

from farpoint.client.plans.matching.matcher import Matcher
from farpoint.client.transport import issue
from farpoint.client.transport.courier import Courier, is_dry
from farpoint.client.transport.holding import Held, Hold, Segment, one_by_one, send_as_issued
from farpoint.client.transport.stream import Stream

_ANSWERS_MAX = 64


class Matchers(dict[Courier, Matcher]):
    """A plan's, for each session that it has used."""

    def __init__(self) -> None:
        self.last_answers: dict[int, str] = {}
        self.last_ids = range(0)
        """Those that the first session of `last_used` gave out during the last call."""
        self.last_used: tuple[Courier, ...] = ()

    def __missing__(self, courier: Courier) -> Matcher:
        for closed in [each for each in list(self) if each.is_stopped]:
            self.pop(closed, None)
        return self.setdefault(courier, Matcher(courier))


class CallHold(Hold):
    def __init__(self, matcher: Matcher, *, keeps_log: bool) -> None:
        super().__init__(matcher.calls_max, keeps_log=keeps_log)
        self.matcher = matcher
        self.is_eager, self._is_dry = False, is_dry()
        self.outcomes: set[bool | None] = set()
        self._streams: dict[Stream, None] = {}
        self._torn_segments = 0
        """Those on either side of a cut by time, which will not fall at that call again."""
        self._has_overrun = self._is_counted = self._is_end_queued = False

    def send(self, segment: Segment) -> None:
        if self._is_dry:
            for stream, parts in segment.items():
                send_as_issued(stream, [it for it in one_by_one(parts) if isinstance(it, int)])
        elif self._torn_segments:
            self._torn_segments -= 1
            self.outcomes.add(False)
            for stream, parts in segment.items():
                send_as_issued(stream, parts)
        else:
            self.outcomes.add(self.matcher.send(segment, is_eager=self.is_eager))
        self._streams.update(dict.fromkeys(segment))
        self.matcher.last_streams = list(self._streams)
        if self.is_over and not (self._has_overrun or self._is_counted):
            self._is_counted = True
            self.matcher.finished_in_time()

    @property
    def is_settled(self) -> bool:
        return self.has_ended or self.matcher.courier.is_stopped

    def end(self) -> None:
        """It may be repeated, as it is if Ctrl-C cuts it short."""
        if not self._is_end_queued:
            self.is_over = True
            # Twice, in case Ctrl-C kept its beginning from being queued.
            self.matcher.courier.submit((self, self))
            self._is_end_queued = True

    def expected_streams(self) -> list[Stream]:
        return self.matcher.last_streams

    def overran(self, calls: int) -> None:
        self.matcher.overran(calls, is_same_call=self._has_overrun)
        self._has_overrun, self._torn_segments = True, 2


class CallCapture(issue.Capture):
    def __init__(self, matchers: Matchers, *, keeps_log: bool = False) -> None:
        self.holds: list[CallHold] = []
        self._begun: dict[Courier, CallHold] = {}
        self.is_eager = False
        self._consultations = 0
        self._matchers, self._keeps_log = matchers, keeps_log

    def run(self, function: Callable[..., Any], args: Any, kwargs: Any) -> Any:
        thread, couriers = threading.get_ident(), self._matchers.last_used
        first_id = couriers[0].new_id() if couriers else 0
        try:
            for courier in couriers:
                if not courier.is_stopped:
                    self._begin(courier)
            issue.captures[thread] = self
            return function(*args, **kwargs)
        finally:
            # No call comes before this, so Ctrl-C cannot.
            if thread in issue.captures:
                del issue.captures[thread]
            for hold in self.holds:
                hold.end()
            used = self._matchers.last_used = tuple(self)
            is_same = used and used[:1] == couriers[:1]
            self._matchers.last_ids = range(first_id, used[0].new_id()) if is_same else range(0)

    def take(self, *issued: issue.Issued) -> None:
        courier = issued[0][0].courier
        hold = self[courier] = self._begun.get(courier) or self._begin(courier)
        courier.submit([Held(place.stream, item, note, hold) for place, item, note, _ in issued])

    def consult(self, function: Callable[..., Any], args: tuple[Any, ...]) -> Any:
        """After a new answer, such as another route for a mean, what is new will come again."""
        answer = function(*args)
        answers, turn = self._matchers.last_answers, self._consultations
        self._consultations += 1
        text = repr(answer) if type(answer) in (tuple, str, int, bool) else ""
        if turn < _ANSWERS_MAX and answers.setdefault(turn, text) != text:
            answers[turn], self.is_eager = text, True
            for hold in self.holds:
                hold.is_eager = True
        return answer

    def _begin(self, courier: Courier) -> CallHold:
        hold = CallHold(self._matchers[courier], keeps_log=self._keeps_log)
        hold.is_eager = self.is_eager
        self.holds.append(hold)
        courier.enqueue(hold)
        self._begun[courier] = hold
        return hold
