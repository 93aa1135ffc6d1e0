"""A rate that forgets."""

import math

_MEMORY_S = 5.0


class RecentRate:
    """An amount a second, in which an older amount weighs exponentially less."""

    __slots__ = ("_at", "_per_s")

    def __init__(self) -> None:
        self._per_s, self._at = 0.0, -math.inf

    def add(self, amount: float, now: float) -> None:
        self._per_s, self._at = self.per_s(now) + amount / _MEMORY_S, now

    def per_s(self, now: float) -> float:
        return self._per_s * math.exp((self._at - now) / _MEMORY_S)
