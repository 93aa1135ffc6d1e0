"""The store's public operations: who may do what, and mapping data into memory."""

import contextlib
import dataclasses
import logging
import mmap
import os
import secrets
import warnings
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

import torch

from farpoint.errors import AccessDenied, ObjectLost, OperationFailed, SetupError
from farpoint.site.durable import opened
from farpoint.site.store._copies import Copies, every_dataset, key_of
from farpoint.site.store._folder import Folder
from farpoint.site.store._head import Description, Head, check, place
from farpoint.site.store._order import WriteOrder
from farpoint.site.store._quota import Quota
from farpoint.site.store._writer import Writer
from farpoint.wire.layout import ITEM_BYTES, Layout
from farpoint.wire.tensors import DTYPES, dtype_name

# PyTorch has no read-only tensors. The mapping enforces what the warning asks for.
warnings.filterwarnings("ignore", "The given buffer is not writable", UserWarning)

_log = logging.getLogger(__name__)


@dataclasses.dataclass(frozen=True)
class Stored:
    """An open dataset. Its memory is read-only: a write to a field kills the process."""

    name: str
    version: str
    owner: str | None
    provenance: bytes
    fields: dict[str, torch.Tensor]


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
        self._quota = Quota(self._folders, researcher_disk_bytes)
        self._verified = run_dir / "verified"
        self._order = WriteOrder(run_dir)
        self._mappings: weakref.WeakValueDictionary[tuple[str, int], mmap.mmap] = (
            weakref.WeakValueDictionary()
        )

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
        fields: Mapping[str, torch.Tensor],
        *,
        owner: str | None,
        provenance: bytes = b"",
        overwrite: bool = False,
        still_wanted: Callable[[], bool] = lambda: True,
        received_at: float | None = None,
    ) -> None:
        """Return once every folder has the new version on disk.

        A save or delete with a `received_at` is refused if it would undo one received later.
        """
        with self.writer(
            name,
            self.layouts(fields),
            owner=owner,
            provenance=provenance,
            overwrite=overwrite,
            still_wanted=still_wanted,
            received_at=received_at,
        ) as writer:
            for field, tensor in fields.items():
                writer.write(field, tensor)

    @staticmethod
    def layouts(fields: Mapping[str, torch.Tensor]) -> dict[str, Layout]:
        """The layouts in which these tensors would be stored."""
        for field, tensor in fields.items():
            is_plain = isinstance(tensor, torch.Tensor) and tensor.layout == torch.strided
            if not (is_plain and tensor.is_cpu and dtype_name(tensor.dtype) in ITEM_BYTES):
                raise OperationFailed(
                    f"field {field!r} must be a dense CPU tensor of one of {', '.join(ITEM_BYTES)}"
                )
        return {
            field: Layout.contiguous(dtype_name(tensor.dtype), tuple(tensor.shape))
            for field, tensor in fields.items()
        }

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
        received_at: float | None = None,
    ) -> Iterator[Writer]:
        """Stream a dataset in. Leaving the block cleanly commits it; an error leaves nothing."""
        fields = {key: Layout.contiguous(each.dtype, each.shape) for key, each in layouts.items()}
        description = Description(name, secrets.token_hex(16), owner, provenance, fields)
        check(description)
        copies = self._copies(name)
        with _disk_errors("save", name), contextlib.ExitStack() as stack:
            with copies.head_lock():
                self._check_replaceable(copies, description, overwrite)
            self._quota.check(description)
            for folder in self._folders:
                folder.sweep_incoming()
            files = [stack.enter_context(folder.incoming()) for folder in self._folders]
            writer = Writer(fields, files)
            yield writer
            checksum = writer.finish()
            with copies.data_lock(), self._quota.admitting(description), copies.head_lock():
                self._check_replaceable(copies, description, overwrite)
                self._order.check(name, received_at)
                self._order.note(name, received_at)
                copies.commit(description, files, checksum, still_wanted)

    def open(self, name: str) -> Stored:
        """Map a dataset. The first call of a run reads every copy; check the grant before it."""
        copies = self._copies(name)
        with _disk_errors("open", name), copies.data_lock():
            head = self._current(copies, name)
            self._verify_once(copies, head)
            found = head.description
            fields = self._map(copies.data_paths(head)[0], found)
        return Stored(name, found.version, found.owner, found.provenance, fields)

    def describe(self, name: str) -> Description:
        with _disk_errors("look up", name):
            return self._current(self._copies(name), name).description

    def delete(self, name: str, *, owner: str | None, received_at: float | None = None) -> None:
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
            self._order.check(name, received_at)
            # Deleting is the cure for a full disk, so it cannot wait for room.
            with contextlib.suppress(OSError):
                self._order.note(name, received_at)
            copies.delete()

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
        self.list()

    def list(self) -> list[Description]:
        """Every dataset, in name order. One that is lost is logged, and fails when opened."""
        found = []
        with _disk_errors("list", "the store"):
            for copies in every_dataset(self._folders):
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

    def _check_replaceable(self, copies: Copies, new: Description, overwrite: bool) -> None:
        head = copies.newest()
        if head and head.description.owner != new.owner:
            raise AccessDenied(f"the name {new.name!r} is taken by someone else: choose another")
        if head and not overwrite:
            raise OperationFailed(
                f"dataset {new.name!r} exists already: choose another name, or ask to overwrite it"
            )

    def _verify_once(self, copies: Copies, head: Head) -> None:
        """Verify unless this run has, and no copy has been touched since."""
        note = self._verified / copies.key
        with contextlib.suppress(FileNotFoundError):
            if note.read_bytes() == _fingerprint(copies.data_paths(head)):
                return
        copies.verify_and_repair(head)
        # A stopped site has no run folder. A missing note only costs another verification.
        with contextlib.suppress(OSError):
            self._verified.mkdir(0o700, exist_ok=True)
            note.write_bytes(_fingerprint(copies.data_paths(head)))

    def _map(self, path: Path, description: Description) -> dict[str, torch.Tensor]:
        """One mapping holds all the fields, because a process may have only so many mappings."""
        offsets, size_bytes = place(description.fields)
        with opened(path) as descriptor:
            identity = (description.version, os.fstat(descriptor).st_ino)
            mapping = self._mappings.get(identity)
            if mapping is None and size_bytes:
                mapping = mmap.mmap(descriptor, size_bytes, access=mmap.ACCESS_READ)
                self._mappings[identity] = mapping
        return {
            field: _field(mapping, offsets[field], layout)
            for field, layout in description.fields.items()
        }


def _field(mapping: mmap.mmap | None, offset_bytes: int, layout: Layout) -> torch.Tensor:
    dtype = DTYPES[layout.dtype]
    if layout.elements == 0:
        return torch.empty(layout.shape, dtype=dtype, device="cpu")
    flat = torch.frombuffer(mapping, dtype=dtype, count=layout.elements, offset=offset_bytes)
    return flat.view(layout.shape)


def _fingerprint(paths: Sequence[Path]) -> bytes:
    stats = {path.as_posix(): path.stat() for path in paths}
    return repr([(path, s.st_ino, s.st_size, s.st_ctime_ns) for path, s in stats.items()]).encode()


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
