"""One of a store's folders, usually a disk of its own.

    format-2/lock                                   locked by byte range, one byte a lock
    format-2/incoming/<random>                      being written, and locked by its writer
    format-2/incoming/<random>.labels               what that save holds, for a withdrawal to find
    format-2/datasets/<key>/<segment>.data          one import's, append's or save's bytes
    format-2/datasets/<key>/<segment>.pending       marks a name's first segment until its commit
    format-2/datasets/<key>/<generation>.manifest   commits a revision
    format-2/datasets/<key>/<generation>.<signature>.deleted    commits a deletion

The key is a hash of the dataset's name, so a name never acts as a path. Other names, such as the
folders that file servers make, are not the store's and are passed over.
"""

import contextlib
import fcntl
import math
import os
import re
import secrets
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from farpoint.errors import SetupError
from farpoint.site.durable import inode_of, make_directory, opened, write_all
from farpoint.site.locks import byte_lock
from farpoint.site.store._chunks import Chunk, bypass_cache

FORMAT = "format-2"
_EARLIER_FORMAT = "format-1"
_INCOMING_LOCK = 0
_LABELS = ".labels"
_DATED = "5a7ed000"
"""Begins the name of a segment that goes on with a time, in 11 digits of milliseconds."""
MARK = re.compile(r"[0-9]{20}\.(manifest|([0-9a-f]{16}\.)?deleted)")
KEY = re.compile(r"[0-9a-f]{64}")
SEGMENT_FILE = re.compile(r"[0-9a-f]{32}\.(data|pending)")
_INCOMING_FILE = re.compile(r"[0-9a-f]{32}(\.labels)?")


class Incoming:
    """A file being written. Unless it was moved into place, closing it removes it."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
        fcntl.flock(self._descriptor, fcntl.LOCK_EX)

    def bypass_cache(self) -> None:
        """From now on, write only whole chunks from `new_buffer`."""
        bypass_cache(self._descriptor)

    def write(self, offset: int, content: Chunk) -> None:
        write_all(self._descriptor, offset, content)

    def read(self, offset: int, into: memoryview) -> None:
        """The caller checks what it gets."""
        os.preadv(self._descriptor, [into], offset)

    def finish(self, size_bytes: int) -> None:
        os.ftruncate(self._descriptor, size_bytes)
        os.fsync(self._descriptor)

    def move_to(self, target: Path) -> None:
        make_directory(target.parent, self._path.parents[1])
        os.replace(self._path, target)

    def close(self) -> None:
        try:
            self._path.unlink(missing_ok=True)
        finally:
            os.close(self._descriptor)


Scratch = Callable[[], contextlib.AbstractContextManager[Incoming]]
"""Gives a file that never moves into place."""


class Folder:
    """`admit` raises unless the site may use the folder. A disk can be swapped at any time."""

    def __init__(self, path: Path, admit: Callable[[Path], None]) -> None:
        formats = []
        # A disk that fails is reported to those who need it.
        with contextlib.suppress(OSError):
            formats = list(path.glob("format-*"))
        for other in formats:
            if other.name not in (FORMAT, _EARLIER_FORMAT):
                raise SetupError(
                    f"the store in {path} is in {other.name}, and this release reads {FORMAT}: "
                    "upgrade Farpoint"
                )
        self.root = path / FORMAT
        self.datasets = self.root / "datasets"
        self.earlier = path / _EARLIER_FORMAT
        self._admit = admit
        self._incoming = self.root / "incoming"
        self._lock_path = self.root / "lock"

    @contextlib.contextmanager
    def lock(self, number: int, held: set[tuple[int, int]] | None = None) -> Iterator[None]:
        """Exclude other threads and processes. A holder's death releases the lock.

        `held` gathers the files in which the caller has that lock, so it never waits for itself.
        """
        self._admit(self.root.parent)
        make_directory(self.root, self.root.parent)
        with opened(self._lock_path, os.O_RDWR | os.O_CREAT) as descriptor:
            if held is not None:
                if (inode := inode_of(descriptor)) in held:
                    raise SetupError(
                        f"the store {self.root.parent} shares its files with another, so it is no "
                        "copy: take it out of `stores`, or put an empty folder in its place"
                    )
                held.add(inode)
            with byte_lock(descriptor, number):
                yield

    def is_readable(self) -> bool:
        try:
            self._admit(self.root.parent)
            names_in(self.datasets)
        except OSError:
            return False
        return True

    def incoming(self, name: str | None = None) -> contextlib.closing[Incoming]:
        with self.lock(_INCOMING_LOCK):
            make_directory(self._incoming, self.root)
            return contextlib.closing(Incoming(self._incoming / (name or secrets.token_hex(16))))

    @contextlib.contextmanager
    def labelled(self, labels: bytes) -> Iterator[Incoming]:
        """A file that `cancel_incoming` can take away from its writer."""
        name = secrets.token_hex(16)
        with self.incoming(name + _LABELS) as about:
            about.write(0, labels)
            with self.incoming(name) as file:
                yield file

    def cancel_incoming(self, must_go: Callable[[bytes], bool]) -> None:
        """Empty the files for whose labels that is true. They can no longer be committed."""
        for about in self._incoming.glob("*" + _LABELS):
            path = about.with_suffix("")
            with contextlib.suppress(FileNotFoundError), opened(path, os.O_WRONLY) as descriptor:
                if must_go(about.read_bytes()):
                    # First, since it fails if the writer has moved the file into place.
                    path.unlink()
                    os.ftruncate(descriptor, 0)
                    os.fsync(descriptor)

    @contextlib.contextmanager
    def staged(self, content: bytes) -> Iterator[Incoming]:
        """A small file, synced and ready to be moved into place."""
        with self.incoming() as file:
            file.write(0, content)
            file.finish(len(content))
            yield file

    def has_incoming(self) -> bool:
        return any(map(_INCOMING_FILE.fullmatch, names_in(self._incoming)))

    def sweep_incoming(self) -> None:
        """Remove what dead writers left. An import may be running while the site starts."""
        with self.lock(_INCOMING_LOCK):
            for name in filter(_INCOMING_FILE.fullmatch, names_in(self._incoming)):
                path = self._incoming / name
                with contextlib.suppress(BlockingIOError, FileNotFoundError), opened(path) as left:
                    fcntl.flock(left, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    path.unlink()


def names_in(directory: Path) -> list[str]:
    try:
        return os.listdir(directory)
    except (FileNotFoundError, NotADirectoryError):
        return []


def manifest_name(generation: int) -> str:
    return f"{generation:020}.manifest"


def deletion_name(generation: int, signature: str = "") -> str:
    return f"{generation:020}.{signature}.deleted" if signature else f"{generation:020}.deleted"


def dated_segment() -> str:
    """For saves, which are too many for the catalogue to remember. A copy keeps a file's name."""
    return f"{_DATED}{time.time_ns() // 10**6 + 1:011x}{secrets.randbits(52):013x}"


def began_ns(segment: str) -> float:
    """Infinity if its name does not say."""
    digits = segment[len(_DATED) :][:11]
    return int(digits, 16) * 10**6 if segment.startswith(_DATED) else math.inf


def segment_name(segment: str) -> str:
    return f"{segment}.data"


def pending_name(segment: str) -> str:
    return f"{segment}.pending"
