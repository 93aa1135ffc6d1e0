"""Checksums that skip zeros, so that a sparse file costs only its real bytes.

A file is cut into chunks. The checksum covers the position and content of each chunk that is not
all zeros, so it is the same whether zeros are holes or were written out by a backup tool.
"""

import errno
import os
from collections.abc import Iterator

import xxhash

CHUNK_BYTES = 1 << 20
_ZEROS = bytes(CHUNK_BYTES)

Chunk = bytes | bytearray


class Checksum:
    def __init__(self) -> None:
        self._hash = xxhash.xxh3_128()

    def add(self, offset: int, chunk: Chunk) -> bool:
        """Take in the chunk at `offset`, and say whether it holds anything but zeros."""
        if _ZEROS.startswith(chunk):
            return False
        self._hash.update(offset.to_bytes(8, "little"))
        self._hash.update(chunk)
        return True

    def text(self) -> str:
        return self._hash.hexdigest()


def read_chunks(descriptor: int) -> Iterator[tuple[int, bytes]]:
    """The offset and content of every chunk that is not wholly a hole."""
    offset = 0
    while True:
        try:
            offset = os.lseek(descriptor, offset, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:
                return
            raise
        offset -= offset % CHUNK_BYTES
        yield offset, os.pread(descriptor, CHUNK_BYTES, offset)
        offset += CHUNK_BYTES


def checksum_of(descriptor: int) -> str:
    checksum = Checksum()
    for offset, chunk in read_chunks(descriptor):
        checksum.add(offset, chunk)
    return checksum.text()
