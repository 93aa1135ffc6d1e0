"""The copies of one dataset, one in each folder, and the rules that keep them alike.

- The mark (head or deletion) with the highest generation in any folder is the truth. The
  generation is in the file's name, so even a damaged head keeps older versions from returning,
  and a deletion is an empty file, which fits on a full disk.
- A version's data is synced in every folder before its head appears in any.
- Nothing is answered from a mark, and nothing older is removed, until every folder has synced it.

The head lock guards the marks and is held briefly. The data lock, taken first, is held while
data is verified or replaced, so listing datasets never waits for a verification.
"""

import contextlib
import errno
import hashlib
import itertools
import logging
import os
import re
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from farpoint.errors import LeaseExpired, ObjectLost, OperationFailed
from farpoint.site.durable import make_directory, opened, sync_directory
from farpoint.site.store._chunks import (
    CHUNK_BYTES,
    SEGMENT_BYTES,
    Checksummer,
    Checksums,
    bypass_cache,
    checksum_of,
    read_chunks,
    segments_in,
)
from farpoint.site.store._folder import Folder, Incoming, names_in
from farpoint.site.store._head import Description, Head, decode, encode, place
from farpoint.site.store._watch import Condemned

_KEY = re.compile(r"[0-9a-f]{64}")
_MARK = re.compile(r"([0-9]{20})\.(head|deleted)")
_READERS_A_COPY = 4
_log = logging.getLogger(__name__)


class Copies:
    def __init__(self, folders: Sequence[Folder], key: str) -> None:
        self.key = key
        self._folders = folders
        self._directories = [folder.datasets / key for folder in folders]

    def head_lock(self) -> contextlib.AbstractContextManager[None]:
        return self._lock(1)

    def data_lock(self) -> contextlib.AbstractContextManager[None]:
        return self._lock(2)

    def owner_lock(self) -> contextlib.AbstractContextManager[None]:
        """For the key of an owner's name. It is taken between the data lock and the head lock."""
        return self._lock(3)

    @contextlib.contextmanager
    def _lock(self, kind: int) -> Iterator[None]:
        # In every folder, because any one of them may be swapped for an empty disk.
        with contextlib.ExitStack() as held:
            for folder in self._folders:
                held.enter_context(folder.lock(int(self.key[:15], 16) * 4 + kind))
            yield

    def newest(self) -> Head | None:
        """The current head, or None if there is no such dataset. Needs the head lock."""
        return self._head_of(self._newest_mark())

    def settle(self) -> Head | None:
        """Like `newest`, after bringing every folder's marks up to date."""
        mark = self._newest_mark()
        head = self._head_of(mark)
        if mark is None:
            self._remove_all_but(set())
        elif head is None:
            self._mark_deleted(mark)
        else:
            for folder, directory in zip(self._folders, self._directories, strict=True):
                if self._read_head(directory / mark) != head:
                    _log.warning("repairing %s", directory / mark)
                    with _staged(folder, encode(head)) as staged:
                        staged.move_to(directory / mark)
                    sync_directory(directory)
            self._remove_all_but({mark, _data_name(head.description)})
        return head

    def commit(
        self,
        description: Description,
        data: Sequence[Incoming],
        checksums: Checksums,
        still_wanted: Callable[[], bool],
    ) -> None:
        """Make synced data the current version. Needs both locks."""
        head = Head(self._next_generation(), description, checksums)
        mark, content = f"{head.generation:020}.head", encode(head)
        with contextlib.ExitStack() as stack:
            try:
                heads = [stack.enter_context(_staged(folder, content)) for folder in self._folders]
                self._move_all(data, _data_name(description))
                if not still_wanted():
                    raise LeaseExpired("the session ended before the save was committed")
                self._move_all(heads, mark)
            except BaseException:
                self._roll_back(mark, _data_name(description))
                raise
        # The save is durable. The next look at this dataset removes whatever this could not.
        with contextlib.suppress(OSError):
            self._remove_all_but({mark, _data_name(description)}, is_synced=True)

    def delete(self) -> None:
        """Needs both locks."""
        self._mark_deleted(f"{self._next_generation():020}.deleted")

    def data_paths(self, head: Head) -> list[Path]:
        return [directory / _data_name(head.description) for directory in self._directories]

    def verify_and_repair(self, head: Head, condemned: Condemned) -> None:
        """Read every copy of the data, and replace each bad one. Needs the data lock."""
        paths, (_, size_bytes) = self.data_paths(head), place(head.description.fields)
        suspects = set(filter(condemned.has, paths))
        damaged: set[Path] = set()

        def verify(segment: int, path: Path) -> None:
            # The cache reads ahead, but it may hold good pages over a disk that was found rotten.
            is_cached = path not in suspects
            if path not in damaged and not is_intact(path, head, size_bytes, segment, is_cached):
                damaged.add(path)
            elif path != paths[0]:
                # Sessions map the first copy, so only its pages are worth their room.
                with contextlib.suppress(OSError), opened(path) as copy:
                    start = segment * SEGMENT_BYTES
                    os.posix_fadvise(copy, start, SEGMENT_BYTES, os.POSIX_FADV_DONTNEED)

        jobs = list(itertools.product(segments_in(size_bytes), paths))
        if size_bytes <= CHUNK_BYTES:
            list(itertools.starmap(verify, jobs))
        else:
            with ThreadPoolExecutor(_READERS_A_COPY * len(paths)) as readers:
                list(readers.map(verify, *zip(*jobs, strict=True)))
        for path in damaged:
            condemned.add(path)
        for path in suspects - damaged:
            condemned.pardon(path)
        intact = [path not in damaged for path in paths]
        if not any(intact):
            raise ObjectLost(
                f"every copy of dataset {head.description.name!r} is damaged or missing: "
                "restore it from a backup, or import or save it again"
            )
        for folder, path, good in zip(self._folders, paths, intact, strict=True):
            if not good:
                _log.warning("repairing %s", path)
                path.unlink(missing_ok=True)  # The disk may not have room for both.
                _copy_data(paths[intact.index(True)], folder, path, head)
        # A writer that was killed between its renames and its syncs left them undone.
        self._sync()

    def _head_of(self, mark: str | None) -> Head | None:
        if mark is None or mark.endswith(".deleted"):
            return None
        for directory in self._directories:
            if head := self._read_head(directory / mark):
                return head
        raise ObjectLost(
            "every copy of the dataset's description is damaged: "
            "ask the steward to restore it from a backup or to delete it"
        )

    def _newest_mark(self) -> str | None:
        names = (name for directory in self._directories for name in names_in(directory))
        return max(filter(_MARK.fullmatch, names), default=None)

    def _next_generation(self) -> int:
        # The clock only breaks ties with a disk that was away and holds a mark unseen here.
        return max(int((self._newest_mark() or "0")[:20]) + 1, time.time_ns())

    def _read_head(self, path: Path) -> Head | None:
        try:
            head = decode(path.read_bytes())
        except OSError as error:
            _raise_unless_damage(error)
            return None
        return head if head and head.generation == int(path.stem) else None

    def _mark_deleted(self, mark: str) -> None:
        for directory in self._directories:
            if not (directory / mark).exists():
                make_directory(directory)
                (directory / mark).touch(0o600)
                sync_directory(directory)
        self._remove_all_but({mark})

    def _move_all(self, files: Sequence[Incoming], name: str) -> None:
        for file, directory in zip(files, self._directories, strict=True):
            file.move_to(directory / name)
        self._sync()

    def _roll_back(self, mark: str, data_name: str) -> None:
        """Take back a commit that nobody can have seen, because the locks are still held."""
        try:
            for directory in self._directories:
                if (directory / mark).exists():
                    (directory / mark).unlink()
                    sync_directory(directory)
        except OSError as error:
            raise OperationFailed(
                f"a disk failed while the save was being committed ({error.strerror}): "
                "the dataset is wholly the old version or wholly the new one"
            ) from error
        for directory in self._directories:
            with contextlib.suppress(OSError):
                (directory / data_name).unlink(missing_ok=True)
                directory.rmdir()

    def _remove_all_but(self, kept: set[str], is_synced: bool = False) -> None:
        stale = [
            directory / name
            for directory in self._directories
            for name in names_in(directory)
            if name not in kept and (_MARK.fullmatch(name) or name.endswith(".data"))
        ]
        if stale and kept and not is_synced:
            self._sync()
        for path in stale:
            path.unlink(missing_ok=True)

    def _sync(self) -> None:
        for directory in self._directories:
            sync_directory(directory)


def key_of(name: str) -> str:
    return hashlib.sha256(name.encode(errors="surrogatepass")).hexdigest()


def every_dataset(folders: Sequence[Folder]) -> list[Copies]:
    """Deleted ones too."""
    keys = {key for folder in folders for key in names_in(folder.datasets)}
    return [Copies(folders, key) for key in filter(_KEY.fullmatch, keys)]


def _data_name(description: Description) -> str:
    return f"{description.version}.data"


@contextlib.contextmanager
def _staged(folder: Folder, content: bytes) -> Iterator[Incoming]:
    with folder.incoming() as file:
        file.write(0, content)
        file.finish(len(content))
        yield file


def _raise_unless_damage(error: OSError) -> None:
    """Running out of descriptors, or a wrong permission, says nothing about the copy."""
    if error.errno not in (errno.ENOENT, errno.EIO, errno.EBADMSG, errno.EUCLEAN):
        raise error


def is_intact(path: Path, head: Head, size_bytes: int, segment: int, is_cached: bool) -> bool:
    """Whether one segment of a copy is, as the page cache has it or as the disk has."""
    try:
        with opened(path) as copy:
            if not is_cached:
                bypass_cache(copy)
            if os.fstat(copy).st_size != size_bytes:
                return False
            return checksum_of(copy, segment) == head.checksums.get(segment)
    except OSError as error:
        _raise_unless_damage(error)
        return False


def _copy_data(source: Path, folder: Folder, target: Path, head: Head) -> None:
    summer, (_, size_bytes) = Checksummer(), place(head.description.fields)
    with opened(source) as good, folder.incoming() as file:
        for segment in head.checksums:
            for offset, chunk in read_chunks(good, segment):
                if summer.add(offset, chunk):
                    file.write(offset, chunk)
        if summer.checksums() != head.checksums:
            raise ObjectLost(f"the last copy of {head.description.name!r} failed while being read")
        file.finish(size_bytes)
        file.move_to(target)
