"""Linux's locks on a file's bytes. They belong to an open file, and need no disk."""

import fcntl
import os
import struct

_FLOCK = struct.Struct("hhqqi4x")
"""Linux's struct flock: type, whence, start, length, pid."""


def set_lock(descriptor: int, kind: int, start: int, size: int = 1, *, waits: bool = False) -> None:
    """A `size` of 0 reaches to the end. It raises `BlockingIOError` unless it `waits`."""
    command = fcntl.F_OFD_SETLKW if waits else fcntl.F_OFD_SETLK
    fcntl.fcntl(descriptor, command, _FLOCK.pack(kind, os.SEEK_SET, start, size, 0))


def first_locked(descriptor: int, start: int, size: int = 1) -> int | None:
    """Where a lock begins that another open file has among these bytes."""
    asked = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, start, size, 0)
    kind, _, found, _, _ = _FLOCK.unpack(fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, asked))
    return None if kind == fcntl.F_UNLCK else int(found)
