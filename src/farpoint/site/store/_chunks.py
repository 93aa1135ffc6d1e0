"""Checksums that skip zeros, so that a sparse file costs only its real bytes.

A file is cut into segments, each with a checksum of its own, and those into chunks. A checksum
covers the position and content of each chunk that is not all zeros, so it is the same whether zeros
are holes or were written out by a backup tool.
"""

import contextlib
import errno
import fcntl
import mmap
import os
from collections.abc import Iterator

import xxhash

CHUNK_BYTES = 1 << 20
SEGMENT_BYTES = 128 * CHUNK_BYTES
_ZERO_BYTES = bytes(CHUNK_BYTES)
ZEROS = memoryview(_ZERO_BYTES)

Chunk = bytes | bytearray | memoryview
Checksums = dict[int, str]
"""By the number of the segment. One that is all zeros has none."""


class Checksummer:
    def __init__(self) -> None:
        self._hashes: dict[int, xxhash.xxh3_128] = {}

    def add(self, offset: int, chunk: Chunk) -> bool:
        """Take in the chunk at `offset`, and say whether it holds anything but zeros."""
        if _ZERO_BYTES.startswith(chunk):
            return False
        segment = self._hashes.setdefault(offset // SEGMENT_BYTES, xxhash.xxh3_128())
        segment.update(offset.to_bytes(8, "little"))
        segment.update(chunk)
        return True

    def checksums(self) -> Checksums:
        return {number: segment.hexdigest() for number, segment in self._hashes.items()}


def new_buffer() -> memoryview:
    """Room for a chunk. It starts on a page boundary, as I/O that bypasses the cache must."""
    return memoryview(mmap.mmap(-1, CHUNK_BYTES, mmap.MAP_PRIVATE))


def segments_in(size_bytes: int) -> range:
    """An empty file has one too, so that something checks that it exists."""
    return range(max(-(-size_bytes // SEGMENT_BYTES), 1))


def read_chunks(descriptor: int, segment: int) -> Iterator[tuple[int, memoryview]]:
    """The offset and content of each chunk that is not wholly a hole, valid until the next."""
    offset, end = segment * SEGMENT_BYTES, (segment + 1) * SEGMENT_BYTES
    buffer = new_buffer()
    while True:
        try:
            offset = os.lseek(descriptor, offset, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:
                return
            raise
        if offset >= end:
            return
        offset -= offset % CHUNK_BYTES
        yield offset, buffer[: os.preadv(descriptor, [buffer], offset)]
        offset += CHUNK_BYTES


def checksum_of(descriptor: int, segment: int) -> str | None:
    summer = Checksummer()
    for offset, chunk in read_chunks(descriptor, segment):
        summer.add(offset, chunk)
    return summer.checksums().get(segment)


def bypass_cache(descriptor: int) -> None:
    """Use the disk itself from now on, where the file system can."""
    with contextlib.suppress(OSError):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
