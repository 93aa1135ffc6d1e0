"""Has the threads of a process run their planned calls one after another.

PyTorch lets go of the interpreter at every operation, so threads that issue side by side spend
their time handing it over, and they would cut each other's segments. Only speed depends on this:
nobody waits long for a call that is stuck, and a plan that mostly does something else stays out.
"""

import threading
import time
from collections.abc import Callable
from typing import Any

from farpoint.client.plans.matching.capture import CallHold, Matchers

_PATIENCE_S, _TURN_S = 0.2, 2.0
_CALL_S, _RESULT_S = 0.002, 0.0002
"""A call that takes longer than this, and this for each result, is waiting or computing locally."""
_SLOW_CALLS_MAX, _RETRY_CALLS = 8, 512
"""More than a plan's first calls, which are slow while other threads take snapshots."""


class _Queue:
    def __init__(self) -> None:
        self.last = threading.Lock()
        """The latest call holds it until it ends."""
        self.began_at = 0.0
        self.holds: list[CallHold] = []
        """Both are of the call whose turn it is."""

    def wait_for(self, earlier: threading.Lock) -> None:
        """Until that is free, or the call whose turn it is has stopped issuing or taken long."""
        seen = None
        while seen != (seen := (self.began_at, [hold.last_at for hold in self.holds])):
            if earlier.acquire(timeout=_PATIENCE_S) or time.monotonic() > self.began_at + _TURN_S:
                return


_queue = _Queue()


class TurnTaker:
    """One plan's."""

    def __init__(self) -> None:
        self._slow_calls = 0

    def run(self, call: Callable[[], Any], holds: list[CallHold], matchers: Matchers) -> Any:
        if self._slow_calls >= _SLOW_CALLS_MAX:
            self._slow_calls = (self._slow_calls + 1) % _RETRY_CALLS or _SLOW_CALLS_MAX - 1
            return call()
        own = threading.Lock()
        with own:
            earlier, _queue.last = _queue.last, own
            _queue.wait_for(earlier)
            began = _queue.began_at = time.monotonic()
            try:
                _queue.holds = holds
                result = call()
            finally:
                _queue.holds = []
        if ids := len(matchers.last_ids):
            is_slow = time.monotonic() - began > _CALL_S + _RESULT_S * ids
            self._slow_calls = self._slow_calls + 1 if is_slow else 0
        return result
