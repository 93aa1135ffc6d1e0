"""Reads past the page cache. Filling it costs several times the CPU of reading and checking."""

import contextlib
import functools
import mmap
import os
import queue

from farpoint.config import usable_memory_bytes
from farpoint.wire.limits import KIB, MIB

_READ_BYTES_MIN = 64 * KIB
"""The page cache lets smaller reads share their pages."""
_PIECE_BYTES = MIB
_BUFFERS = 16
_CACHES_A_MACHINE = 4
"""With the default settings, a site's cache is this part of its machine's memory."""


class Bypass:
    """Decides which reads of one opened field go past the page cache."""

    def __init__(self, field_bytes: int, cache_bytes: int) -> None:
        self._left_bytes: float = 0
        if 0 < _CACHES_A_MACHINE * cache_bytes <= field_bytes:
            # On a machine with memory to spare, a field that is read again is worth keeping.
            has_room = field_bytes <= usable_memory_bytes() // 2
            # The buffers now, since the process may not be allowed to grow during a kernel.
            with contextlib.suppress(OSError):
                _buffers()
                self._left_bytes = field_bytes if has_room else float("inf")

    def takes(self, size_bytes: int) -> bool:
        if size_bytes < _READ_BYTES_MIN or self._left_bytes <= 0:
            return False
        self._left_bytes -= size_bytes
        return True


def read(descriptor: int, offset: int, into: memoryview) -> int:
    """Like `preadv`, for a descriptor that needs whole pages. Gives the bytes read."""
    buffers, done_bytes = _buffers(), 0
    buffer = buffers.get()
    try:
        while done_bytes < len(into):
            before = (offset + done_bytes) % mmap.PAGESIZE
            end = before + min(len(into) - done_bytes, _PIECE_BYTES - before)
            pages = buffer[: end + -end % mmap.PAGESIZE]
            read_bytes = os.preadv(descriptor, [pages], offset + done_bytes - before)
            found = buffer[before : min(read_bytes, end)]
            # With Python's lock held: handing it over costs more than the copy.
            into[done_bytes : done_bytes + len(found)] = found
            done_bytes += len(found)
            if read_bytes < end:
                break
    finally:
        buffers.put(buffer)
    return done_bytes


@functools.cache
def _buffers() -> queue.SimpleQueue[memoryview]:
    """On huge pages, a request to the disk has one piece of memory and not hundreds."""
    mapping = mmap.mmap(-1, _BUFFERS * _PIECE_BYTES, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):
        mapping.madvise(mmap.MADV_HUGEPAGE)
    memory = memoryview(mapping)
    buffers: queue.SimpleQueue[memoryview] = queue.SimpleQueue()
    for start in range(0, len(memory), _PIECE_BYTES):
        buffers.put(memory[start : start + _PIECE_BYTES])
    return buffers
