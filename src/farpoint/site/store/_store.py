"""The store's public operations: who may do what, and mapping data into memory."""

import builtins
import contextlib
import dataclasses
import logging
import mmap
import os
import secrets
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from farpoint.errors import AccessDenied, ObjectLost, OperationFailed, SetupError
from farpoint.site.durable import opened
from farpoint.site.store._chunks import segments_in
from farpoint.site.store._copies import Copies, every_dataset, is_intact, key_of
from farpoint.site.store._folder import Folder
from farpoint.site.store._head import Description, Head, check, contiguous, place
from farpoint.site.store._index import Index
from farpoint.site.store._order import Timing, WriteOrder
from farpoint.site.store._quota import Quota
from farpoint.site.store._watch import Condemned, Watch
from farpoint.site.store._writer import Writer
from farpoint.wire.descriptions import FieldDescription, checked
from farpoint.wire.layout import Layout

if TYPE_CHECKING:
    import torch

_VERIFICATIONS_MAX = 3
_log = logging.getLogger(__name__)


@dataclasses.dataclass(frozen=True)
class Stored:
    """An open dataset. Its memory is read-only: a write to a field kills the process."""

    name: str
    version: str
    owner: str | None
    provenance: bytes
    fields: dict[str, "torch.Tensor"]
    watch: Watch | None
    """On the mapped file, if the fields have any bytes."""


class _Mapping(mmap.mmap):
    watch: Watch


class Store:
    """Safe for any number of threads and processes, whether or not the site is running."""

    def __init__(
        self, folders: Sequence[Path], run_dir: Path, researcher_disk_bytes: int | None = None
    ) -> None:
        # Sorted, so that every process takes the folders' locks in one order.
        paths = sorted({folder.resolve() for folder in folders})
        if not paths or len(paths) != len(folders):
            raise SetupError("a store needs at least one folder, and each folder only once")
        self._folders = [Folder(path) for path in paths]
        self._index = Index(run_dir)
        self._quota = Quota(self._folders, self._index, researcher_disk_bytes)
        self._verified = run_dir / "verified"
        self._condemned = Condemned(run_dir)
        self._order = WriteOrder(run_dir)
        self._mappings: weakref.WeakValueDictionary[Path, _Mapping] = weakref.WeakValueDictionary()

    @staticmethod
    def unavailable(name: str) -> AccessDenied:
        """The one refusal for a dataset that is absent and for one that is someone else's."""
        return AccessDenied(
            f"dataset {name!r:.300} does not exist or is not yours to use: "
            "check the name, or ask the site's steward for a grant"
        )

    def save(
        self,
        name: str,
        fields: Mapping[str, "torch.Tensor"],
        *,
        owner: str | None,
        provenance: bytes = b"",
        overwrite: bool = False,
        still_wanted: Callable[[], bool] = lambda: True,
        timing: Timing | None = None,
    ) -> None:
        """Return once every folder has the new version on disk.

        A save or delete with a `timing` is refused if it might undo a later one.
        """
        with self.writer(
            name,
            self.layouts(fields),
            owner=owner,
            provenance=provenance,
            overwrite=overwrite,
            still_wanted=still_wanted,
            timing=timing,
        ) as writer:
            for field, tensor in fields.items():
                writer.write(field, tensor)

    @staticmethod
    def layouts(fields: Mapping[str, "torch.Tensor"]) -> dict[str, Layout]:
        """The layouts in which these tensors would be stored."""
        from farpoint.site.store import _tensors

        return _tensors.layouts(fields)

    @contextlib.contextmanager
    def writer(
        self,
        name: str,
        layouts: Mapping[str, Layout],
        *,
        owner: str | None,
        provenance: bytes = b"",
        overwrite: bool = False,
        still_wanted: Callable[[], bool] = lambda: True,
        timing: Timing | None = None,
        descriptions: Mapping[str, FieldDescription] | None = None,
    ) -> Iterator[Writer]:
        """Stream a dataset in. Leaving the block cleanly commits it; an error leaves nothing."""
        fields = {key: contiguous(each.dtype, each.shape) for key, each in layouts.items()}
        described = checked(descriptions or {}, fields)
        description = Description(name, secrets.token_hex(16), owner, provenance, fields, described)
        check(description)
        copies = self._copies(name)
        with _disk_errors("save", name), contextlib.ExitStack() as stack:
            with copies.head_lock():
                self._check_replaceable(copies, description, overwrite)
                self._order.check(name, timing)
            self._quota.check(description)
            for folder in self._folders:
                folder.sweep_incoming()
            files = [stack.enter_context(folder.incoming()) for folder in self._folders]
            writer = stack.enter_context(contextlib.closing(Writer(fields, files)))
            yield writer
            checksums = writer.finish()
            with copies.data_lock(), self._quota.admitting(description), copies.head_lock():
                old = self._check_replaceable(copies, description, overwrite)
                self._order.check(name, timing)
                self._order.note(name, timing)
                self._index.add(description)
                copies.commit(description, files, checksums, still_wanted)
                if old:
                    self._index.remove(old.description)

    def open(self, name: str) -> Stored:
        """Map a dataset. The first call of a run reads every copy; check the grant before it."""
        from farpoint.site.store import _tensors

        copies = self._copies(name)
        with _disk_errors("open", name), copies.data_lock():
            head = self._current(copies, name)
            found = head.description
            offsets, size_bytes = place(found.fields)
            verified = self._verify_once(copies, head)
            path = copies.data_paths(head)[0]
            mapping = self._map(path, verified, size_bytes) if size_bytes else None
        fields = {
            key: _tensors.mapped(mapping, offsets[key], each) for key, each in found.fields.items()
        }
        watch = mapping.watch if mapping else None
        return Stored(name, found.version, found.owner, found.provenance, fields, watch)

    def describe(self, name: str) -> Description:
        with _disk_errors("look up", name):
            return self._current(self._copies(name), name).description

    def delete(self, name: str, *, owner: str | None, timing: Timing | None = None) -> None:
        copies = self._copies(name)
        with _disk_errors("delete", name), copies.data_lock(), copies.head_lock():
            try:
                head = copies.newest()
                if head is None or head.description.owner != owner:
                    raise self.unavailable(name)
            except ObjectLost:
                # Whose it was is lost too, so only the steward may clear it away.
                if owner is not None:
                    raise
                head = None
            self._order.check(name, timing)
            # Deleting is the cure for a full disk, so it cannot wait for room.
            try:
                self._order.note(name, timing)
            except OSError:
                copies.delete()
                self._order.note(name, timing)
            else:
                copies.delete()
            if head:
                self._index.remove(head.description)

    def recover(self) -> None:
        """Sweep what crashes left, and bring the folders' marks into line. Reads no data."""
        for folder in self._folders:
            try:
                folder.sweep_incoming()
            except OSError as error:
                raise SetupError(
                    f"cannot use the store {folder.root.parent} ({error.strerror}): mend its disk "
                    "and permissions, or correct `stores`"
                ) from error
        found = self.list()
        # No session has begun, so nothing else adds to the index. Without it, all is read.
        with contextlib.suppress(OSError):
            for description in found:
                self._index.add(description)
            self._index.mark_complete()

    def scrub(self, first_key: str = "", first_segment: int = 0) -> Iterator[tuple[str, int]]:
        """Read the disks themselves, and repair what has rotted.

        It yields a dataset's key and a segment's number after each, holding no lock.
        """
        for copies in sorted(every_dataset(self._folders), key=lambda each: each.key):
            try:
                if copies.key >= first_key:
                    yield from self._scrub(copies, first_segment if copies.key == first_key else 0)
            except (ObjectLost, OSError) as error:
                _log.error("could not scrub dataset %s: %s", copies.key, error)

    def list(self) -> list[Description]:
        """Every dataset, in name order. One that is lost is logged, and fails when opened."""
        with _disk_errors("list", "the store"):
            return self._describe_all(every_dataset(self._folders))

    def list_for(self, owner: str, names: Iterable[str]) -> Sequence[Description]:
        """Like `list`, for an owner's saves and those of `names` that exist."""
        with _disk_errors("list", "the store"):
            named = {copies.key: copies for copies in map(self._copies, names)}
            # A listing could miss both entries of a dataset that is being replaced.
            with self._copies(owner).owner_lock():
                owned = {each.key: each for each in self._index.candidates(self._folders, owner)}
            found = self._describe_all((owned | named).values())
        return [each for each in found if each.owner == owner or key_of(each.name) in named]

    def _describe_all(self, datasets: Iterable[Copies]) -> builtins.list[Description]:
        found = []
        for copies in datasets:
            try:
                with copies.head_lock():
                    head = copies.settle()
            except ObjectLost:
                _log.error("every copy of the head of dataset %s is damaged", copies.key)
                continue
            if head:
                found.append(head.description)
        return sorted(found, key=lambda description: description.name)

    def _copies(self, name: str) -> Copies:
        return Copies(self._folders, key_of(name))

    def _current(self, copies: Copies, name: str) -> Head:
        with copies.head_lock():
            head = copies.settle()
        if head is None:
            raise self.unavailable(name)
        return head

    def _check_replaceable(self, copies: Copies, new: Description, overwrite: bool) -> Head | None:
        head = copies.newest()
        if head and head.description.owner != new.owner:
            raise AccessDenied(f"the name {new.name!r} is taken by someone else: choose another")
        if head and not overwrite:
            raise OperationFailed(
                f"dataset {new.name!r} exists already: choose another name, or ask to overwrite it"
            )
        return head

    def _scrub(self, copies: Copies, first_segment: int) -> Iterator[tuple[str, int]]:
        with copies.head_lock():
            head = copies.settle()
            if head is None:
                return
            # The steward may have restored it from a backup since the start.
            self._index.add(head.description)
        paths, (_, size_bytes) = copies.data_paths(head), place(head.description.fields)
        for segment in segments_in(size_bytes)[first_segment:]:
            if bad := [p for p in paths if not is_intact(p, head, size_bytes, segment, False)]:
                for path in bad:
                    self._condemned.add(path)
                with copies.data_lock():
                    with copies.head_lock():
                        is_current = copies.newest() == head
                    if is_current:
                        self._verify_once(copies, head)
                return
            yield copies.key, segment

    def _verify_once(self, copies: Copies, head: Head) -> os.stat_result:
        """Verify unless this run has and no copy was touched since. Gives the first's status."""
        note, paths = self._verified / copies.key, copies.data_paths(head)
        before = _statuses(paths)
        if before[0] and not any(map(self._condemned.has, paths)):
            with contextlib.suppress(FileNotFoundError):
                if note.read_bytes() == _fingerprint(paths, before):
                    return before[0]
        for _ in range(_VERIFICATIONS_MAX):
            copies.verify_and_repair(head, self._condemned)
            after = _statuses(paths)
            # A copy that changed while it was read, or was repaired, is read again.
            if after[0] and _fingerprint(paths, after) == _fingerprint(paths, before):
                # A stopped site has no run folder. A missing note only costs a verification.
                with contextlib.suppress(OSError):
                    self._verified.mkdir(0o700, exist_ok=True)
                    note.write_bytes(_fingerprint(paths, after))
                return after[0]
            before = after
        raise OperationFailed(
            f"the files of {head.description.name!r} keep changing: the steward must stop "
            "whatever else writes to the store"
        )

    def _map(self, path: Path, verified: os.stat_result, size_bytes: int) -> _Mapping:
        """One mapping holds all the fields, because a process may have only so many mappings."""
        identity = self._condemned.note_of(path, verified)
        mapping = self._mappings.get(identity)
        if mapping is None:
            with opened(path) as descriptor:
                mapping = _Mapping(descriptor, size_bytes, access=mmap.ACCESS_READ)
                mapping.watch = Watch(descriptor, verified, identity)
            self._mappings[identity] = mapping
        return mapping


def _statuses(paths: Sequence[Path]) -> list[os.stat_result | None]:
    return [path.stat() if path.exists() else None for path in paths]


def _fingerprint(paths: Sequence[Path], statuses: Sequence[os.stat_result | None]) -> bytes:
    marks = [each and (each.st_ino, each.st_size, each.st_ctime_ns) for each in statuses]
    return repr((list(map(str, paths)), marks)).encode()


@contextlib.contextmanager
def _disk_errors(action: str, name: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        # The path goes to the site's log, and the cause to the researcher.
        _log.error("could not %s %r: %s", action, name, error)
        raise OperationFailed(
            f"could not {action} {name!r}: {error.strerror} on one of the site's store folders; "
            "the steward must free space or mend that disk"
        ) from error
