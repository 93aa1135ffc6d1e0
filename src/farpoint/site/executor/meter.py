"""Measures what a session takes of its site, and how long it waits for what."""

from collections import defaultdict
from typing import Any, Literal

from farpoint.wire.activity import Activity

Cause = Literal["core", "transfer", "disk", "memory"]
_INSTRUCTIONS_A_STEP = 2000
_LENGTH_MEMORY = 0.95
"""What is left of the longest plan's length after a replay of another."""


class Meter:
    def __init__(self) -> None:
        self.cpu_s = 0.0
        """Since the last reading."""
        self.cause: Cause | None = None
        """What the session is waiting for."""
        self._since = 0.0
        self._waited_s: defaultdict[str, Any] = defaultdict(float)
        self._steps = self._replayed_steps = 0.0
        self._step_length = 1.0
        self._position = 0

    def wait_for(self, cause: Cause | None, now: float) -> None:
        """None ends the wait."""
        if self.cause:
            self.add_wait(self.cause, now - self._since)
        self.cause, self._since = cause, now

    def add_wait(self, cause: Cause, seconds: float) -> None:
        self._waited_s[f"{cause}_wait_s"] += seconds

    def count_replay(self, length: int) -> None:
        """A site is not told what a step is. A mean's plan, say, is only a small part of one."""
        self._step_length = max(length, self._step_length * _LENGTH_MEMORY, 1)
        self._replayed_steps += length / self._step_length

    def count_steps(self, position: int) -> float:
        """Those since the last count, given the instructions executed so far."""
        steps = self._replayed_steps + (position - self._position) / _INSTRUCTIONS_A_STEP
        self._replayed_steps, self._position = 0.0, position
        self._steps += steps
        return steps

    def take(self, now: float) -> Activity:
        """What has been added since the last reading."""
        self.wait_for(self.cause, now)
        added = Activity(steps=self._steps, cpu_s=self.cpu_s, **self._waited_s)
        self._steps = self.cpu_s = 0.0
        self._waited_s.clear()
        return added
