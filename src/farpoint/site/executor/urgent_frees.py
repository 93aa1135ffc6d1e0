"""Frees that have gone round a stalled stream. Each applies once its object's last use has run."""

import math

from farpoint.wire import frames

_WAITING_MAX = 1 << 17
"""Any more are left to the stream, which has every free too."""

_decode: frames.Decoder[list[frames.UrgentFree]] = frames.Decoder(list[frames.UrgentFree])


class UrgentFrees:
    def __init__(self) -> None:
        self._last_uses: dict[int, int] = {}
        self._first_position: float = math.inf

    def add(self, encoded: memoryview, position: int) -> list[int]:
        """Gives the ids that a stream at this position can free at once, and keeps the others."""
        due = []
        for key, last_use in _decode(encoded):
            if last_use <= position:
                due.append(key)
            elif len(self._last_uses) < _WAITING_MAX:
                self._last_uses[key] = last_use
                self._first_position = min(self._first_position, last_use)
        return due

    def take_due(self, position: int) -> list[int]:
        if position < self._first_position:
            return []
        due = [key for key, last_use in self._last_uses.items() if last_use <= position]
        for key in due:
            del self._last_uses[key]
        self._first_position = min(self._last_uses.values(), default=math.inf)
        return due
