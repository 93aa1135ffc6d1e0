"""One copy of the catalogue: the file `catalogue/format-1.log` in one folder.

    bytes 0 to 4095   the watermark: a generation that this file is known to have had on disk
    then              a snapshot, and a record for each later commit
    then              zeros, allocated ahead so that a full disk still takes urgent changes

Every record has a checksum and names its parent, and reading ends at the first that does not fit.
That is right for a write that a crash cut short. The watermark is written after the sync, so a
file that ends before it has been damaged instead. Without a watermark, only a file that is
whole to its end tells its age.

So the file `catalogue/age` tells it too, and is synced before any change is acknowledged. Damage
takes runs of neighbouring blocks, so that file has its record twice, far apart.
"""

import contextlib
import errno
import os
import struct
import time
from collections.abc import Iterator
from pathlib import Path

import xxhash

from farpoint.errors import SetupError
from farpoint.site.catalogue.state import Age, Commit
from farpoint.site.durable import make_directory, opened, sync_directory, write_all
from farpoint.site.folders import CATALOGUE

FILE_NAME, AGE_NAME = "format-1.log", "age"
RESERVE_BYTES = 128 * 1024
COMMITS_BYTES_MIN = 256 * 1024
"""A file is compacted once its commits take more than this, and more than its snapshot."""
_START = 4096
_AGE_OFFSETS = (0, 64 * 1024)
_CHECKSUM_BYTES = 8
_FIELDS = struct.Struct("<IQQQ")
"""The size of the changes, then the commit's generation, id and parent."""
_HEADER_BYTES = _CHECKSUM_BYTES + _FIELDS.size


def encode(commit: Commit) -> bytes:
    checked = _FIELDS.pack(len(commit.changes), *commit[:3]) + commit.changes
    return xxhash.xxh3_64_digest(checked) + checked


class Mirror:
    """It remembers how far it has read. Its caller serialises the calls that read."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.directory = folder / CATALOGUE
        self.path = self.directory / FILE_NAME
        self._age_path = self.directory / AGE_NAME
        self.rewind()

    def rewind(self) -> None:
        self.id = 0
        """Of the last commit read."""
        self.lost_generation = 0
        """If the file is damaged, a generation that it once had."""
        self.doubt: OSError | None = None
        """Why the file does not tell its age. It may then be the newest, and is never extended."""
        self._header = b""
        self._is_name_synced = False
        self._header_at = self.end = self._snapshot_end = _START

    @property
    def is_long(self) -> bool:
        return self.end - self._snapshot_end > max(self._snapshot_end, COMMITS_BYTES_MIN)

    def read(self) -> list[Commit]:
        """The commits since the last call, or all from the snapshot on if the file was replaced."""
        try:
            # Noting the time of access is a write, and could wait for a busy disk's journal.
            with opened(self.path, os.O_RDONLY | os.O_NOATIME) as file:
                if self._header and os.pread(file, _HEADER_BYTES, self._header_at) == self._header:
                    return list(self._follow(file))
                self.rewind()
                mark = _commit_at(file, 0)
                commits = list(self._follow(file))
                if not mark and not (commits and _is_blank_from(file, self.end)):
                    self.doubt, self._header = OSError(errno.EBADMSG, "its start is damaged"), b""
        except OSError as error:
            self.rewind()
            if isinstance(error, FileNotFoundError | NotADirectoryError):
                self._refuse_other_formats()
            else:
                self.lost_generation, self.doubt = 1, OSError(error.errno, error.strerror)
            return []
        had_generation = mark[0].generation if mark else 1
        if (commits[-1].generation if commits else 0) < had_generation:
            self.lost_generation = had_generation
        return commits

    def noted_age(self) -> Age | None:
        """No change that this copy has acknowledged is later. None if that is not known."""
        with contextlib.suppress(OSError), opened(self._age_path) as file:
            notes = [each[0] for at in _AGE_OFFSETS if (each := _commit_at(file, at))]
            if notes:
                return Age(max(notes).generation, max(notes).changes[1:])
        return None

    def reserve(self, size_bytes: int) -> None:
        """Make sure that a record of this size can be appended and leave the reserve whole."""
        needed_bytes = self.end + size_bytes + RESERVE_BYTES
        with opened(self.path, os.O_WRONLY) as file:
            if os.fstat(file).st_size < needed_bytes:
                os.posix_fallocate(file, 0, needed_bytes + RESERVE_BYTES // 2)

    def write(self, offset: int, record: bytes) -> None:
        with opened(self.path, os.O_WRONLY) as file:
            write_all(file, offset, record)

    def sync(self, age: Age) -> None:
        with opened(self.path, os.O_WRONLY) as file:
            os.fsync(file)
            write_all(file, 0, _watermark(age.generation))
        self._note(age)
        # Whoever renamed this file into place may have died before syncing its name.
        if not self._is_name_synced:
            sync_directory(self.directory)
            self._is_name_synced = True

    def replace(self, snapshot: Commit, age: Age) -> None:
        """Start the file afresh, in one step."""
        draft, record = self.path.with_name("draft"), encode(snapshot)
        try:
            with opened(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as file:
                os.posix_fallocate(file, 0, _START + len(record) + 2 * RESERVE_BYTES)
                write_all(file, 0, _watermark(snapshot.generation).ljust(_START, b"\0") + record)
                os.fsync(file)
            os.replace(draft, self.path)
        except OSError:
            with contextlib.suppress(OSError):
                draft.unlink()
            raise
        self._note(age)
        sync_directory(self.directory)

    def set_aside(self) -> None:
        self.path.rename(self.directory / f"damaged-{time.time_ns()}")
        sync_directory(self.directory)

    def open_directory(self) -> int:
        """A descriptor to lock. It can be had on a disk that has become read-only."""
        make_directory(self.directory, self.folder)
        return os.open(self.directory, os.O_RDONLY | os.O_DIRECTORY)

    def _note(self, age: Age) -> None:
        # A record's content is never empty.
        record = encode(Commit(age.generation, 0, 0, b"e" + age.epoch))
        try:
            with opened(self._age_path, os.O_WRONLY | os.O_CREAT) as file:
                for offset in _AGE_OFFSETS:
                    write_all(file, offset, record)
                os.fsync(file)
        except OSError:
            # A full disk must still take urgent changes, and no age is safer than one too low.
            if self._age_path.exists():
                self._age_path.unlink()
                sync_directory(self.directory)

    def _follow(self, file: int) -> Iterator[Commit]:
        while (found := _commit_at(file, self.end)) and found[0].parent == self.id:
            commit, self._header, size_bytes = found
            self._header_at, self.end, self.id = self.end, self.end + size_bytes, commit.id
            if not commit.parent:
                self._snapshot_end = self.end
            yield commit

    def _refuse_other_formats(self) -> None:
        for other in self.directory.glob("format-*"):
            if other.name != FILE_NAME:
                raise SetupError(f"{other} is from a later release: upgrade Farpoint")


def _commit_at(file: int, offset: int) -> tuple[Commit, bytes, int] | None:
    """A sound record's commit, header and size."""
    header = os.pread(file, _HEADER_BYTES, offset)
    if len(header) < _HEADER_BYTES:
        return None
    size_bytes, generation, commit_id, parent = _FIELDS.unpack_from(header, _CHECKSUM_BYTES)
    if not size_bytes or offset + size_bytes > os.fstat(file).st_size:
        return None
    changes = os.pread(file, size_bytes, offset + _HEADER_BYTES)
    if xxhash.xxh3_64_digest(header[_CHECKSUM_BYTES:] + changes) != header[:_CHECKSUM_BYTES]:
        return None
    commit = Commit(generation, commit_id, parent, changes)
    return commit, header, _HEADER_BYTES + size_bytes


def _is_blank_from(file: int, offset: int) -> bool:
    rest = os.pread(file, max(os.fstat(file).st_size - offset, 0), offset)
    return len(rest) >= _HEADER_BYTES and not rest.strip(b"\0")


def _watermark(generation: int) -> bytes:
    return encode(Commit(generation, 0, 0, b"watermark"))
