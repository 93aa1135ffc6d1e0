"""The pieces in which whole files are written and copied. Chunks of zeros stay holes."""

import contextlib
import errno
import fcntl
import mmap
import os
from collections.abc import Iterator

CHUNK_BYTES = 1 << 20
_ZERO_BYTES = bytes(CHUNK_BYTES)
ZEROS = memoryview(_ZERO_BYTES)

Chunk = bytes | bytearray | memoryview


def is_zero(chunk: Chunk) -> bool:
    return _ZERO_BYTES.startswith(chunk)


def new_buffer(size_bytes: int = CHUNK_BYTES) -> memoryview:
    """It starts on a page boundary, as I/O that bypasses the page cache must."""
    return memoryview(mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE))


def read_chunks(descriptor: int, start: int, end: int) -> Iterator[tuple[int, memoryview]]:
    """The offset and content of each chunk that is not all zeros, valid until the next."""
    offset, buffer = start, new_buffer()
    while True:
        try:
            offset = os.lseek(descriptor, offset, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:
                return
            raise
        offset -= offset % CHUNK_BYTES
        if offset >= end:
            return
        chunk = buffer[: min(os.preadv(descriptor, [buffer], offset), end - offset)]
        if not is_zero(chunk):
            yield offset, chunk
        offset += CHUNK_BYTES


def bypass_cache(descriptor: int) -> None:
    """Use the disk itself from now on, where the file system can."""
    with contextlib.suppress(OSError):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)


def raise_unless_damage(error: OSError) -> None:
    """Running out of descriptors, or a wrong permission, says nothing about the copy."""
    if error.errno not in (errno.ENOENT, errno.EIO, errno.EBADMSG, errno.EUCLEAN):
        raise error
