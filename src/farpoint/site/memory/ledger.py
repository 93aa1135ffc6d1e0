"""The site's memory quota, shared by its executors through a small mapped file.

There is no lock, which a paused executor could hold: each writes its own entry first and then
adds up all of them, so of two that race for the last room, at least one sees the other.
"""

import mmap
import os
from pathlib import Path

from farpoint.site.durable import opened

_SLOTS = 4096
_FILE_BYTES = 8 * _SLOTS


def open_entries(run_dir: Path) -> memoryview:
    """Bytes reserved, by executor slot."""
    with opened(run_dir / "memory", os.O_RDWR | os.O_CREAT) as descriptor:
        # Allocated now, since a full disk would otherwise kill the first writer with SIGBUS.
        os.posix_fallocate(descriptor, 0, _FILE_BYTES)
        return memoryview(mmap.mmap(descriptor, _FILE_BYTES)).cast("q")


class Ledger:
    def __init__(self, entries: memoryview, slot: int, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self._entries = entries
        self._slot = slot

    def change(self, delta_bytes: int) -> bool:
        """Reserve or give back memory. False if the site has too little."""
        self._entries[self._slot] += delta_bytes
        if delta_bytes > 0 and sum(self._entries) > self.limit_bytes:
            self._entries[self._slot] -= delta_bytes
            return False
        return True
