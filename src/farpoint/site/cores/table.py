"""Columns of numbers, by executor slot, in memory that a site's processes share.

There is no lock, which a paused process could hold. A race can only start a turn too many or too
few, and is soon mended. NumPy would take longer: an executor finds its code out of cache.
"""

import math
import mmap
import os

from farpoint import linux
from farpoint.site.memory.ledger import SLOTS

IDLE, WAITING, RUNNING = range(3)
OPENING_S = 0.02
"""Any executor may save this much, and a new one has it, so a light turn never waits."""
_AGEING_PER_S = 0.1
"""Of two that have saved about as much, the one whose last turn is longer ago goes first."""
_COLUMNS = 12
_HEADER_NUMBERS = 3


def create() -> int:
    """A descriptor for `CoreTable.mapped`. No disk is behind it, so the door may write to it."""
    descriptor = linux.memfd_create("cores")
    os.ftruncate(descriptor, _size_bytes(SLOTS))
    return descriptor


def _size_bytes(slots: int) -> int:
    return 8 * (_HEADER_NUMBERS + _COLUMNS * slots) + slots


class CoreTable:
    def __init__(self, memory: mmap.mmap | bytearray, slots: int) -> None:
        self.state = memoryview(memory)[-slots:]
        numbers = memoryview(memory)[:-slots].cast("d")
        self._header, cells = numbers[:_HEADER_NUMBERS], numbers[_HEADER_NUMBERS:]
        self._columns = [cells[at * slots : (at + 1) * slots] for at in range(_COLUMNS)]
        columns = iter(self._columns)
        # The door writes these.
        self.allowed_s = next(columns)
        """All the processor time that the executor has been owed so far."""
        self.saved_s_max = next(columns)
        """How much of that may be unused at a time."""
        self.other_steps_per_s = next(columns)
        """What its researchers do in other executors."""
        self.refunded_s_max = next(columns)
        # The executor writes these.
        self.used_s = next(columns)
        self.charged_s = next(columns)
        """What is left of that without spare time and refunds."""
        self.refunded_s = next(columns)
        self.steps_per_s = next(columns)
        self.address = next(columns)
        """Where to wake it."""
        # Anyone writes these, and the state.
        self.rank = next(columns)
        """In the queue, where the lowest is first. It is negative within the allowance."""
        self.started_at = next(columns)
        self.computed_at = next(columns)
        """When a running executor was last known to be using its core."""

    @classmethod
    def mapped(cls, descriptor: int) -> "CoreTable":
        return cls(mmap.mmap(descriptor, _size_bytes(SLOTS)), SLOTS)

    @classmethod
    def private(cls, slots: int) -> "CoreTable":
        return cls(bytearray(_size_bytes(slots)), slots)

    @property
    def slots(self) -> int:
        """No later slot is in use."""
        return int(self._header[0])

    @property
    def executors(self) -> int:
        return int(self._header[1])

    @property
    def handed_out_at(self) -> float:
        """When an executor last looked at the queue."""
        return self._header[2]

    @handed_out_at.setter
    def handed_out_at(self, now: float) -> None:
        self._header[2] = now

    def states(self) -> bytes:
        return self.state[: self.slots].tobytes()

    def balance_s(self, slot: int) -> float:
        return self.allowed_s[slot] - self.charged_s[slot]

    def pace(self, slot: int) -> float:
        return self.steps_per_s[slot] + self.other_steps_per_s[slot]

    def saved_part(self, slot: int) -> float:
        return self.balance_s(slot) / self.saved_s_max[slot]

    def update_rank(self, slot: int, now: float) -> None:
        saved, waited_s = self.saved_part(slot), now - self.started_at[slot]
        self.rank[slot] = -saved - _AGEING_PER_S * waited_s if saved > 0 else self.pace(slot)

    def start(self, slot: int, now: float) -> None:
        self.started_at[slot] = self.computed_at[slot] = now
        self.state[slot], self.rank[slot] = RUNNING, math.inf

    def stop(self, slot: int) -> None:
        self.state[slot], self.rank[slot] = IDLE, math.inf

    def open(self, slot: int) -> None:
        for column in self._columns:
            column[slot] = 0
        self.saved_s_max[slot] = OPENING_S
        self.stop(slot)
        self._header[0] = max(self.slots, slot + 1)
        self._header[1] += 1

    def close(self, slot: int) -> None:
        self.stop(slot)
        self._header[1] -= 1
