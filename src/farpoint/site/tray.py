"""Shared memory through which a parcel passes between a door and an executor, beside their pipe.

The pipe still orders everything: a message on it says where the parcel lies. A parcel that does not
fit goes through the pipe itself. The tray starts over whenever the reader has taken all of it, so
a steady flow keeps using the same few pages.
"""

import mmap

from farpoint.wire.limits import MIB

TRAY_BYTES = 4 * MIB
_COUNTER_BYTES = 64


class Tray:
    """One direction. One process puts, and the other takes."""

    def __init__(self, descriptor: int, number: int) -> None:
        self._memory = memoryview(mmap.mmap(descriptor, TRAY_BYTES, offset=number * TRAY_BYTES))
        self._taken = self._memory[:8].cast("q")
        self._put = 0
        self._end = _COUNTER_BYTES

    def put(self, data: memoryview) -> int | None:
        """Where it now lies, or None if there is no room."""
        start = _COUNTER_BYTES if self._taken[0] == self._put else self._end
        end = start + len(data)
        if end > TRAY_BYTES:
            return None
        self._memory[start:end] = data
        self._end = end
        self._put += 1
        return start

    def view(self, start: int, size_bytes: int) -> memoryview:
        return self._memory[start : start + size_bytes]

    def release(self) -> None:
        """The oldest parcel's view will not be read again."""
        self._taken[0] += 1
