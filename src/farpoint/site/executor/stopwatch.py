"""Takes a sum's steps in short turns, and times them. Another thread may read it during a turn."""

import time
from collections.abc import Callable, Iterator

_TURN_S = 0.005


class Stopwatch:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._elapsed_s = self._worked_s = self._processor_s = 0.0
        self._started_at: float | None = None
        self._turn_began_at: float | None = None

    def start(self) -> None:
        self._started_at = self._now()

    def stop(self) -> None:
        self._elapsed_s, self._started_at = self.elapsed_s(), None

    def take_turn(self, steps: Iterator[object]) -> bool:
        """Whether the steps are finished."""
        now, processor_s = self._now, time.thread_time()
        began_at = self._turn_began_at = now()
        try:
            return all(now() - began_at < _TURN_S for _ in steps)
        finally:
            self._turn_began_at = None
            self._worked_s += now() - began_at
            self._processor_s += time.thread_time() - processor_s

    def elapsed_s(self) -> float:
        """Between each `start` and `stop`, with other sessions' turns."""
        return self._elapsed_s + self._since(self._started_at)

    def worked_s(self) -> float:
        """In its own turns."""
        return self._worked_s + self._since(self._turn_began_at)

    def processor_s(self) -> float:
        """Without what other processes took from its turns. A turn under way counts whole."""
        return self._processor_s + self._since(self._turn_began_at)

    def _since(self, moment: float | None) -> float:
        return 0.0 if moment is None else self._now() - moment
