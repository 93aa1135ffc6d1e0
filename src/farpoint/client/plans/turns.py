"""Has the threads of a process run their planned calls one after another.

PyTorch lets go of the interpreter at every operation, so threads that issue side by side spend
their time handing it over, and they would cut each other's segments. Only speed depends on this:
nobody waits long for a call that is stuck, and a plan that mostly does something else stays out.
"""

import threading
import time
from collections.abc import Callable
from typing import Any

from farpoint.client.plans.matching.capture import Matchers

_PATIENCE_S = 0.2
_CALL_S, _RESULT_S = 0.002, 0.0002
"""A call that takes longer than this, and this for each result, is waiting or computing locally."""
_SLOW_CALLS_MAX, _RETRY_CALLS = 2, 64


class _Queue:
    def __init__(self) -> None:
        self.last = threading.Lock()
        """The latest call holds it until it ends."""
        self.turns = 0


_queue = _Queue()


class TurnTaker:
    """One plan's."""

    def __init__(self) -> None:
        self._slow_calls = 0

    def run(self, call: Callable[[], Any], matchers: Matchers) -> Any:
        if self._slow_calls >= _SLOW_CALLS_MAX:
            self._slow_calls = (self._slow_calls + 1) % _RETRY_CALLS or _SLOW_CALLS_MAX - 1
            return call()
        own = threading.Lock()
        with own:
            earlier, _queue.last = _queue.last, own
            turns = -1
            while turns != _queue.turns:
                turns = _queue.turns
                if earlier.acquire(timeout=_PATIENCE_S):
                    break
            _queue.turns += 1
            began = time.monotonic()
            result = call()
        if ids := len(matchers.last_ids):
            is_slow = time.monotonic() - began > _CALL_S + _RESULT_S * ids
            self._slow_calls = self._slow_calls + 1 if is_slow else 0
        return result
