"""Columns of numbers, by executor slot, in memory that a site's processes share.

There is no lock, which a paused process could hold. A race can only start a turn too many or too
few, and every executor states its own entry again at each tick.
"""

import mmap
import os

import numpy as np

from farpoint import linux
from farpoint.site.memory.ledger import SLOTS

IDLE, WAITING, RUNNING = range(3)
_COLUMNS = 8


def create() -> int:
    """A descriptor for `CoreTable.mapped`. No disk is behind it, so the door may write to it."""
    descriptor = linux.memfd_create("cores")
    os.ftruncate(descriptor, _size_bytes(SLOTS))
    return descriptor


def _size_bytes(slots: int) -> int:
    return 8 * (1 + _COLUMNS * slots) + slots


class CoreTable:
    def __init__(self, memory: mmap.mmap | bytearray, slots: int) -> None:
        self._in_use = memoryview(memory)[:8].cast("q")
        columns = np.frombuffer(memory, np.float64, _COLUMNS * slots, 8).reshape(_COLUMNS, slots)
        self._columns = columns
        # The door writes these.
        self.allowed_s = columns[0]
        """All the processor time that the executor has been owed so far."""
        self.saved_s_max = columns[1]
        """How much of that may be unused at a time."""
        self.other_steps_per_s = columns[2]
        """What its researchers do in other executors."""
        # The executor writes these, and whoever starts its turn.
        self.charged_s = columns[3]
        self.steps_per_s = columns[4]
        self.confirmed_at = columns[5]
        """When the state was last known to hold."""
        self.started_at = columns[6]
        self.address = columns[7]
        """Where to wake it."""
        self.state = memoryview(memory)[-slots:]
        self.states = np.frombuffer(self.state, np.uint8)

    @classmethod
    def mapped(cls, descriptor: int) -> "CoreTable":
        return cls(mmap.mmap(descriptor, _size_bytes(SLOTS)), SLOTS)

    @classmethod
    def private(cls, slots: int) -> "CoreTable":
        return cls(bytearray(_size_bytes(slots)), slots)

    @property
    def slots(self) -> int:
        """No later slot is in use."""
        return self._in_use[0]

    @slots.setter
    def slots(self, count: int) -> None:
        self._in_use[0] = count

    @property
    def executors(self) -> int:
        return int(np.count_nonzero(self.address))

    def clear(self, slot: int) -> None:
        self.state[slot] = IDLE
        self._columns[:, slot] = 0
