"""The site's memory quota, shared by its executors through a small mapped file.

There is no lock, which a paused executor could hold: each writes its own entry first and then
adds up all of them, so of two that race for the last room, at least one sees the other.
"""

import mmap
import os
from pathlib import Path

from farpoint.site.durable import opened

SLOTS = 4096
PLACES = 4
"""How many of one executor's waiting sessions the others can see."""
_NUMBERS_A_SLOT = 7 + 3 * PLACES


class Ledger:
    """Columns of 64-bit numbers, by executor slot. Only a slot's owner writes to it."""

    def __init__(self, limit_bytes: int, memory: memoryview | None = None) -> None:
        """Without `memory` it is private to this process, and has few slots."""
        numbers = (memory or memoryview(bytearray(8 * _NUMBERS_A_SLOT * 64))).cast("q")
        slots = len(numbers) // _NUMBERS_A_SLOT
        self.limit_bytes = limit_bytes
        self.reserved = numbers[:slots]
        """In bytes."""
        self.returnable = numbers[slots : 2 * slots]
        """The part of that which a session has taken for a step, and will give back after it."""
        self.worked_ms = numbers[2 * slots : 3 * slots]
        self.refused_ms = numbers[3 * slots : 4 * slots]
        self.tickets = numbers[4 * slots : (4 + PLACES) * slots]
        """When each waiting session began to wait, in microseconds."""
        self.shortfalls = numbers[(4 + PLACES) * slots : (4 + 2 * PLACES) * slots]
        """The bytes that each waiting session lacks, or 0 for an empty place."""
        self.confirmed_ms = numbers[(4 + 2 * PLACES) * slots : (4 + 3 * PLACES) * slots]
        """When its executor last said so."""
        self.backlog_ms = numbers[-3 * slots : -2 * slots]
        """When the oldest instruction that the session is working on was issued."""
        self.stops_small = numbers[-2 * slots : -slots]
        """Whether only small steps are in the way of the waiting session."""
        self.cached = numbers[-slots:]
        """Freed bytes that an executor keeps for its next step. They hold up no reservation."""

    @classmethod
    def open(cls, run_dir: Path, limit_bytes: int) -> "Ledger":
        size_bytes = 8 * _NUMBERS_A_SLOT * SLOTS
        with opened(run_dir / "memory", os.O_RDWR | os.O_CREAT) as descriptor:
            # Allocated now, since a full disk would otherwise kill the first writer with SIGBUS.
            os.posix_fallocate(descriptor, 0, size_bytes)
            return cls(limit_bytes, memoryview(mmap.mmap(descriptor, size_bytes)))

    @property
    def kept_bytes(self) -> int:
        """What will still be reserved when the steps under way are over."""
        return sum(self.reserved) - sum(self.returnable)

    def clear(self, slot: int) -> None:
        """For an executor that has exited."""
        self.reserved[slot] = self.returnable[slot] = self.cached[slot] = 0
        self.stops_small[slot] = 0
        for place in range(slot * PLACES, (slot + 1) * PLACES):
            self.shortfalls[place] = 0
