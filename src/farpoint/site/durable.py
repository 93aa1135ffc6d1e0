"""File operations that survive a power cut."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def opened(path: Path, flags: int = os.O_RDONLY) -> Iterator[int]:
    """A descriptor for `path`. A file that this creates is private to its owner."""
    descriptor = os.open(path, flags, 0o600)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def inode_of(descriptor: int) -> tuple[int, int]:
    """The same for all the names of a file."""
    status = os.fstat(descriptor)
    return status.st_dev, status.st_ino


def write_all(descriptor: int, offset: int, content: bytes | bytearray | memoryview) -> None:
    view, done = memoryview(content), 0
    while done < len(view):
        done += os.pwrite(descriptor, view[done:], offset + done)


def sync_directory(path: Path) -> None:
    with opened(path) as descriptor:
        os.fsync(descriptor)


def make_directory(path: Path, inside: Path | None = None) -> None:
    """Create a private directory and its parents, each synced into the one above it.

    It never makes `inside`, one of those parents, whose disk may have gone.
    """
    if path != inside and not path.is_dir():
        make_directory(path.parent, inside)
        path.mkdir(0o700, exist_ok=True)
        sync_directory(path.parent)


def touch_durably(path: Path, inside: Path) -> None:
    """An empty file needs no free block."""
    if not path.exists():
        make_directory(path.parent, inside)
        path.touch(0o600)
        sync_directory(path.parent)
