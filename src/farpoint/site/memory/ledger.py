"""The site's memory quota, shared by its executors through a small mapped file.

There is no lock, which a paused executor could hold: each writes its own entry first and then
adds up all of them, so of two that race for the last room, at least one sees the other.
"""

import mmap
import os
from pathlib import Path

from farpoint.site.durable import opened

SLOTS = 4096
_NUMBERS_A_SLOT = 10


class Ledger:
    """Columns of 64-bit numbers, by executor slot. Only a slot's owner writes to it."""

    def __init__(self, limit_bytes: int, memory: memoryview | None = None) -> None:
        """Without `memory` it is private to this process, and has few slots."""
        numbers = (memory or memoryview(bytearray(8 * _NUMBERS_A_SLOT * 64))).cast("q")
        slots = len(numbers) // _NUMBERS_A_SLOT
        self.limit_bytes = limit_bytes
        columns = (numbers[at * slots : (at + 1) * slots] for at in range(_NUMBERS_A_SLOT))
        self.reserved = next(columns)
        """In bytes."""
        self.returnable = next(columns)
        """The part of that which a session has taken for a step, and will give back after it."""
        self.worked_ms = next(columns)
        self.backlog_ms = next(columns)
        """When the oldest instruction that the session was then working on was issued."""
        self.refused_ms = next(columns)
        self.tickets = next(columns)
        """When a waiting session began to wait, in microseconds."""
        self.shortfalls = next(columns)
        """The bytes that it lacks, or 0 if it does not wait."""
        self.confirmed_ms = next(columns)
        """When its executor last said so."""
        self.stops_small = next(columns)
        """Whether only small steps are in its way."""
        self.cached = next(columns)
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
        self.shortfalls[slot] = self.stops_small[slot] = 0
