"""The store's public operations, and who may do which."""

import bisect
import builtins
import contextlib
import functools
import logging
import secrets
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from farpoint.errors import AccessDenied, FarpointError, ObjectLost, OperationFailed, SetupError
from farpoint.site.catalogue import Catalogue
from farpoint.site.folders import Refused
from farpoint.site.store import _migration, _repair
from farpoint.site.store._blocks import place_fields
from farpoint.site.store._cache import Cache
from farpoint.site.store._changes import Changes
from farpoint.site.store._copies import Copies, Disks, key_of
from farpoint.site.store._entries import Entry, Step, as_at
from farpoint.site.store._erasure import require_erased
from farpoint.site.store._folder import Folder, Incoming, dated_segment
from farpoint.site.store._index import Index
from farpoint.site.store._manifest import (
    Description,
    Manifest,
    appended,
    check,
    contiguous,
    whole_runs,
    with_ids,
)
from farpoint.site.store._order import Timing, WriteOrder
from farpoint.site.store._quota import Quota
from farpoint.site.store._reading import Unlocked, listed, reading
from farpoint.site.store._unsigned import Log
from farpoint.site.store._writer import SegmentWriter, Writer
from farpoint.wire.descriptions import FieldDescription, checked
from farpoint.wire.layout import Layout

if TYPE_CHECKING:
    from farpoint.site.store._tensors import Values
    from farpoint.site.store.reader import Stored

_log = logging.getLogger(__name__)


class Store:
    """Safe for any number of threads and processes, whether or not the site is running."""

    def __init__(
        self,
        folders: Sequence[Path],
        run_dir: Path,
        catalogue: Catalogue,
        researcher_disk_bytes: int | None = None,
        cache_bytes: int = 0,
        *,
        log: Log = dict,
        is_serving: bool = False,
    ) -> None:
        """One that `is_serving` belongs to a running site, whose start has seen every folder."""
        self._is_serving = is_serving
        # Sorted, so that every process takes the folders' locks in one order.
        paths = sorted({folder.resolve() for folder in folders})
        if not paths or len(paths) != len(folders):
            raise SetupError("a store needs at least one folder, and each folder only once")
        admitted = [Folder(path, catalogue.admit) for path in paths]
        by_key = functools.cache(lambda: {key_of(name): each for name, each in log().items()})
        self._disks = Disks(admitted, catalogue, Changes(run_dir), by_key)
        self._index = Index(run_dir)
        self._quota = Quota(self._disks, self._index, researcher_disk_bytes)
        self._order = WriteOrder(run_dir)
        self._cache = Cache(run_dir, cache_bytes)

    @staticmethod
    def unavailable(name: str) -> AccessDenied:
        """The one refusal for a dataset that is absent and for one that is someone else's."""
        return AccessDenied(
            f"dataset {name!r:.300} does not exist or is not yours to use: "
            "check the name, or ask the site's steward for a grant"
        )

    @staticmethod
    def layouts(fields: Mapping[str, "Values"]) -> dict[str, Layout]:
        """The layouts in which these tensors would be stored."""
        from farpoint.site.store import _tensors

        return _tensors.layouts(fields)

    def save(
        self,
        name: str,
        fields: Mapping[str, "Values"],
        *,
        owner: str | None,
        provenance: bytes = b"",
        overwrite: bool = False,
        still_wanted: Callable[[], bool] = lambda: True,
        timing: Timing | None = None,
        on_start: Callable[[], None] = lambda: None,
    ) -> Description:
        """Return once every folder has the new version on disk.

        `on_start` is called before any value is written, and once `cancel_saves` would find it.
        A save or delete with a `timing` is refused if it might undo a later one.
        """
        from farpoint.site.store import _tensors

        with self.writer(
            name,
            self.layouts(fields),
            owner=owner,
            provenance=provenance,
            overwrite=overwrite,
            still_wanted=still_wanted,
            timing=timing,
        ) as writer:
            on_start()
            folder = self._disks.folders[0]
            scratch = (
                functools.partial(folder.labelled, provenance) if provenance else folder.incoming
            )
            for field, values in fields.items():
                for piece in _tensors.tensors_in(values, scratch):
                    writer.write(field, piece)
        return writer.description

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
        is_named: bool = False,
    ) -> Iterator[Writer]:
        """Stream a dataset in. Leaving the block cleanly commits it; an error leaves nothing."""
        new = _description(name, layouts, owner, provenance, descriptions, is_named)
        copies = self._copies(name)
        with _disk_errors("save", name):
            with copies.manifest_lock():
                _check_replaceable(copies, new, overwrite)
                self._order.check(name, timing, copies.entry)
            self._quota.check(new)
            with self._segment(new) as (writer, manifest, files):
                yield writer
                writer.finish()
                with copies.data_lock(), self._quota.admitting(new), copies.manifest_lock():
                    old = _check_replaceable(copies, new, overwrite)
                    self._order.check(name, timing, copies.entry)
                    self._order.note(name, timing)
                    self._index.add(new)
                    copies.commit(manifest, new.version, files, still_wanted)
                    if old:
                        self._index.remove(old)
        writer.record_ids = range(new.records.added)

    @contextlib.contextmanager
    def appender(
        self,
        name: str,
        layouts: Mapping[str, Layout],
        descriptions: Mapping[str, FieldDescription] | None = None,
        is_named: bool = False,
    ) -> Iterator[Writer]:
        """Like `writer`, for more records of an import. `descriptions` replace those it has."""
        part = _description(name, layouts, None, b"", descriptions, is_named)
        copies = self._copies(name)
        with _disk_errors("append to", name):
            before = self._current(copies, name)
            with self._segment(part) as (writer, manifest, files):
                appended(before, manifest)
                yield writer
                writer.finish()
                with copies.data_lock(), copies.manifest_lock():
                    old = copies.settle()
                    if old is None or old.description.version != before.description.version:
                        raise OperationFailed(f"{name!r} was replaced or deleted meanwhile")
                    if (
                        is_named
                        and old.description.records.added != before.description.records.added
                    ):
                        # The steward's map has the ids already.
                        raise OperationFailed(f"{name!r} was appended to meanwhile: append again")
                    new = copies.commit(appended(old, manifest), part.version, files, lambda: True)
        writer.description = new.description
        writer.record_ids = range(old.description.records.added, new.description.records.added)

    def withdraw(self, name: str, version: str, ids: Collection[int]) -> Description:
        """Take records out of that version of an import, and off every disk."""
        copies = self._copies(name)
        with _disk_errors("withdraw from", name), copies.data_lock(), copies.manifest_lock():
            manifest = copies.settle()
            if manifest is None or manifest.description.version != version:
                raise OperationFailed(f"{name!r} was replaced or deleted meanwhile")
            records = manifest.description.records
            if unknown := [each for each in ids if not 0 <= each < records.added]:
                raise SetupError(f"{name!r} has no record with id {unknown[0]}: check the ids")
            if len(new := set(ids).difference(records.withdrawn)) == records.count:
                raise SetupError(f"that is every record of {name!r}: delete the dataset instead")
            if new:
                manifest = copies.withdraw(manifest, sorted(new))
            require_erased(manifest, copies.paths_of)
        return manifest.description

    def cancel_saves(self, must_go: Callable[[bytes], bool]) -> None:
        """Erase the unfinished saves for whose provenance that is true. They then fail."""
        with _disk_errors("cancel", "unfinished saves"):
            for folder in self._disks.folders:
                folder.cancel_incoming(must_go)

    def erase(self, save: Description, fields: Collection[str]) -> None:
        """Take these fields of a save off every disk, unless the save has been replaced."""
        copies = self._copies(save.name)
        with _disk_errors("erase", save.name), copies.data_lock(), copies.manifest_lock():
            manifest = copies.settle()
            if manifest is None or (old := manifest.description).version != save.version:
                return
            if new := [field for field in fields if field not in old.erased]:
                spans = {field: [(0, old.fields[field].span_bytes)] for field in new}
                copies.erase(manifest, spans, replace(old, erased=(*old.erased, *new)))
                # Only the entry can show later that a backup is from before this.
                copies.settle()

    def open(self, name: str, revision: str | None = None) -> "Stored":
        """It reads no data, unless a folder lacks its copy. Check the grant before it."""
        from farpoint.site.store._moved import follow_moves
        from farpoint.site.store.reader import FieldReader, Stored

        copies = self._copies(name)
        with _disk_errors("open", name), contextlib.ExitStack() as stack:
            with self._reading(copies) as unlocked:
                manifest = unlocked.manifest if unlocked else copies.settle()
            if unlocked:
                copies = unlocked.copies
            elif manifest:
                _repair.restore(copies, manifest)
                stack.enter_context(copies.manifest_lock())
                manifest = copies.settle()
            if manifest is None:
                raise self.unavailable(name)
            found, segments = manifest.description, _repair.segments_of(copies, manifest)
            if found.owner is not None:
                # Pointers to a save outlive its replacement or deletion.
                for segment in segments.values():
                    segment.hold()
        found = found if revision is None else found.as_of(revision)
        erased = set(found.erased)
        readers = {
            field: FieldReader(layout, manifest.extents[field], segments, self._cache.limit_bytes)
            for field, layout in found.fields.items()
            if field not in erased
        }
        return follow_moves(Stored(found, readers, self._cache), lambda: self.open(name))

    def describe(self, name: str) -> Description:
        with _disk_errors("look up", name):
            return self._current(self._copies(name), name).description

    def entry(self, name: str) -> Entry | None:
        """What the catalogue has on a dataset. It is quick, and takes no lock."""
        return self._copies(name).entry()

    def as_at(self, entry: Entry, generation: int) -> Step:
        """The most that this import can have had at the time of another dataset's generation."""
        return as_at(self._disks.catalogue, entry, generation)

    def has_data(self, name: str) -> bool:
        """Whether any folder holds bytes of a dataset. One that is lost may have left none."""
        with _disk_errors("look up", name):
            return self._copies(name).has_data()

    def delete(self, name: str, *, owner: str | None, timing: Timing | None = None) -> None:
        copies = self._copies(name)
        with _disk_errors("delete", name), copies.data_lock(), copies.manifest_lock():
            try:
                exists, found_owner, old = _standing(copies)
                if not exists or found_owner != owner:
                    raise self.unavailable(name)
            except (ObjectLost, OSError):
                # Whose it was is lost too, so only the steward may clear it away.
                if owner is not None:
                    raise
                old = None
            self._order.check(name, timing, copies.entry)
            # Deleting is the cure for a full disk, so it cannot wait for room.
            try:
                self._order.note(name, timing)
            except OSError:
                copies.delete()
                self._order.note(name, timing)
            else:
                copies.delete()
            if old:
                self._index.remove(old)

    def note_start(self, at: float) -> None:
        """By the clock of the writes' timings. What earlier runs wrote had begun by then."""
        try:
            self._order.note_start(at)
        except OSError as error:
            raise SetupError(f"cannot use the state folder ({error.strerror}): mend it") from error

    def recover(self) -> Sequence[Description]:
        """`tidy` for a start, which believes the site's own changes beyond the catalogue."""
        with self._disks.changes.starting():
            found = self.tidy()
        self._is_serving = True
        # The next start tries again.
        with contextlib.suppress(OSError, OperationFailed):
            self._disks.catalogue.vouch_for_unsigned(self._disks.changes_to_come)
        return found

    def tidy(self) -> Sequence[Description]:
        """Sweep what crashes left, migrate format 1, and bring the folders into line.

        It gives what `list` would. Only a migration reads data.
        """
        for folder in self._disks.folders:
            try:
                folder.sweep_incoming()
            except OperationFailed as error:
                raise SetupError(f"cannot use the store {folder.root.parent}: {error}") from error
            except OSError as error:
                raise SetupError(
                    f"cannot use the store {folder.root.parent} ({error.strerror}): mend its disk "
                    "and permissions, or correct `stores`"
                ) from error
        # It refuses stores that are one folder under two names, even while they are empty.
        with self._copies("").manifest_lock():
            pass
        found = self._describe_all(self._disks.every_dataset(), is_thorough=True)
        for folder in self._disks.folders:
            _migration.remove_remains(folder)
        # Saves add their own entries meanwhile. Without the index, all is read.
        with contextlib.suppress(OSError):
            for description in found:
                if not description.is_lost:
                    self._index.add(description)
            self._index.mark_complete()
        return found

    def sweep(self) -> None:
        """Remove what dead writers left. While nothing is being written, it takes no lock."""
        for folder in self._disks.folders:
            # A disk that fails is reported to those who need it.
            with contextlib.suppress(OSError):
                if folder.has_incoming():
                    folder.sweep_incoming()

    def spread_catalogue(self) -> None:
        """Give a folder what it lacks of the catalogue, if it is new, old or did not answer."""
        self._disks.catalogue.spread()

    def fingerprints(self) -> dict[str, int]:
        """By each dataset's key, a number that changes with its files."""
        return {
            each.key: _fingerprint(each.sizes_and_times()) for each in self._disks.every_dataset()
        }

    def erase_again(self, key: str, purge: Callable[[Iterable[Description]], None]) -> int | None:
        """Erase what an older backup has brought back of a dataset.

        It gives the new fingerprint, or None if a disk failed.

        The catalogue does not say which fields a save has lost, so `purge` gets one that is older,
        or that was lost meanwhile.
        """
        copies = Copies(self._disks, key)
        before = copies.sizes_and_times()
        is_done = False
        with _logging_errors(copies):
            with _logging_errors(copies, (ObjectLost,)):
                _erase_again(copies, purge)
            is_done = True
        if not is_done:
            return None
        after = copies.sizes_and_times()
        # A file that has come or grown meanwhile has not been seen to.
        return _fingerprint(after if after.keys() <= before.keys() else before)

    def require_confirmed(self, name: str) -> None:
        """For an erasure, since labels are held against the catalogue alone."""
        copies = self._copies(name)
        with _disk_errors("look up", name), contextlib.suppress(ObjectLost), copies.manifest_lock():
            manifest, entry = copies.settle(), copies.entry()
            if (manifest and manifest.description.version) != (entry and entry.version):
                raise OperationFailed(
                    f"a disk is full or has failed, so saves may still hold records of "
                    f"{name!r}: free space or mend the disk, and run this again"
                )

    def unbelieved(self, name: str) -> Description | None:
        """As a lost dataset, one that may be the site's own and waits for the steward's claim."""
        with _disk_errors("look up", name):
            return self._copies(name).unbelieved()

    def waiting_versions(self, name: str) -> set[str]:
        """Those that a store has beyond the catalogue, and that the steward may yet claim."""
        with _disk_errors("look up", name):
            return self._copies(name).versions_ahead()

    def require_all_known(self) -> None:
        """For an erasure, which cannot look into a dataset that the site does not believe."""
        with _disk_errors("list", "the store"):
            for copies in self._disks.every_dataset():
                try:
                    copies.require_known()
                except ObjectLost as error:
                    raise ObjectLost(
                        "the records are out of use, but an unknown dataset may still hold them, "
                        f"so run this again after its cure: {error}"
                    ) from error

    def fill(self, key: str) -> bool:
        """Copy a dataset to the folders that lack some of it. False while one cannot be used."""
        copies = Copies(self._disks, key)
        if copies.is_uneven():
            if not all(map(Folder.is_readable, copies.folders)):
                return False
            with _logging_errors(copies):
                with copies.manifest_lock():
                    manifest = copies.settle()
                if manifest:
                    _repair.restore(copies, manifest)
        return True

    def restore(self) -> None:
        """Copy to each folder every segment that it lacks."""
        for copies, manifest in self._each_manifest(""):
            with _logging_errors(copies):
                _repair.restore(copies, manifest)

    def scrub(self, first_key: str = "", first_step: int = 0) -> Iterator[tuple[str, int]]:
        """Read the disks themselves, and repair what has rotted.

        Now and then it yields a dataset's key and the step that it has reached, holding no lock.
        """
        for copies, manifest in self._each_manifest(first_key):
            with _logging_errors(copies):
                # The steward may have restored it from a backup since the start.
                self._index.add(manifest.description)
                with copies.manifest_lock():
                    copies.punch_holes(copies.newest() or manifest)
                _repair.restore(copies, manifest)
                skipped = first_step if copies.key == first_key else 0
                for step in _repair.scrub(copies, manifest, skipped):
                    yield copies.key, step

    def list(self) -> list[Description]:
        """Every dataset, in name order. One that is lost says so, and fails when opened."""
        with _disk_errors("list", "the store"):
            return self._describe_all(self._disks.every_dataset())

    def list_for(self, owner: str, names: Iterable[str]) -> Sequence[Description]:
        """Like `list`, for an owner's saves and those of `names` that exist."""
        with _disk_errors("list", "the store"):
            named = {copies.key: copies for copies in map(self._copies, names)}
            disks = self._disks.readable() if self._is_serving else self._disks
            owned = {each.key: Copies(self._disks, each.key) for each in disks.perhaps_of(owner)}
            found = self._describe_all((owned | named).values())
            for key in owned.keys() - {key_of(each.name) for each in found}:
                with contextlib.suppress(OSError, OperationFailed):
                    if (waiting := owned[key].unbelieved()) and waiting.owner == owner:
                        bisect.insort(found, waiting, key=lambda each: each.name)
        return [each for each in found if each.owner == owner or key_of(each.name) in named]

    @contextlib.contextmanager
    def _segment(self, new: Description) -> Iterator[tuple[Writer, Manifest, Sequence[Incoming]]]:
        """A writer for a segment named after `new`, a manifest of that alone, and its files."""
        runs, size_bytes = place_fields(new.version, new.fields)
        with contextlib.ExitStack() as stack:
            for folder in self._disks.folders:
                folder.sweep_incoming()
            labels = new.provenance
            files = [
                stack.enter_context(folder.labelled(labels) if labels else folder.incoming())
                for folder in self._disks.folders
            ]
            segment = stack.enter_context(
                contextlib.closing(SegmentWriter(runs, size_bytes, files))
            )
            manifest = Manifest(0, new, whole_runs(new.fields, runs), {new.version: size_bytes})
            yield Writer(new, runs, segment), manifest, files

    def _each_manifest(self, first_key: str) -> Iterator[tuple[Copies, Manifest]]:
        for copies in self._disks.every_dataset():
            manifest = None
            if copies.key >= first_key:
                with _logging_errors(copies), copies.manifest_lock():
                    manifest = copies.settle()
            if manifest:
                yield copies, manifest

    def _describe_all(
        self, datasets: Iterable[Copies], is_thorough: bool = False
    ) -> builtins.list[Description]:
        """`is_thorough` also erases withdrawn bytes from a segment that was put back on its own."""
        found = []
        for copies in datasets:
            tolerated = (OSError, FarpointError) if is_thorough else ()
            turn = copies.manifest_lock() if is_thorough else self._reading(copies)
            with _logging_errors(copies, tolerated), turn as unlocked:
                if unlocked:
                    found += [unlocked.manifest.description] if unlocked.manifest else []
                elif description := listed(copies, is_thorough):
                    found.append(description)
                    if is_thorough and description.is_lost:
                        copies.note_lost()
        return sorted(found, key=lambda description: description.name)

    def _copies(self, name: str) -> Copies:
        return Copies(self._disks, key_of(name))

    def _reading(self, copies: Copies) -> contextlib.AbstractContextManager[Unlocked | None]:
        return reading(self._disks, copies.key, self._is_serving)

    def _current(self, copies: Copies, name: str) -> Manifest:
        with self._reading(copies) as unlocked:
            manifest = unlocked.manifest if unlocked else copies.settle()
        if manifest is None:
            raise self.unavailable(name)
        return manifest


def _erase_again(copies: Copies, purge: Callable[[Iterable[Description]], None]) -> None:
    if copies.may_hold_erased():
        with copies.manifest_lock():
            if manifest := copies.settle():
                copies.punch_holes(manifest)
            entry = copies.entry()
        if manifest and entry and (manifest.generation < entry.generation or entry.was_lost):
            purge([manifest.description])


def _fingerprint(files: Mapping[tuple[Path, int], int]) -> int:
    return hash(frozenset(files.items()))


def _description(
    name: str,
    layouts: Mapping[str, Layout],
    owner: str | None,
    provenance: bytes,
    descriptions: Mapping[str, FieldDescription] | None,
    is_named: bool,
) -> Description:
    fields = {key: contiguous(each.dtype, each.shape) for key, each in layouts.items()}
    described = checked(descriptions or {}, fields)
    version = secrets.token_hex(16) if owner is None else dated_segment()
    description = Description(name, version, owner, provenance, fields, described)
    check(description)
    return with_ids(description, is_named)


def _standing(copies: Copies) -> tuple[bool, str | None, Description | None]:
    """Whether the name is taken, by which owner, and with what. That last may be lost."""
    try:
        manifest = copies.settle()
    except ObjectLost:
        if not (entry := copies.entry()) or entry.version is None:
            raise
        return True, entry.owner, None
    if manifest is None:
        return False, None, None
    return True, manifest.description.owner, manifest.description


def _check_replaceable(copies: Copies, new: Description, overwrite: bool) -> Description | None:
    exists, owner, old = _standing(copies)
    if exists and owner != new.owner:
        raise AccessDenied(f"the name {new.name!r} is taken by someone else: choose another")
    if exists and not overwrite:
        raise OperationFailed(
            f"dataset {new.name!r} exists already: choose another name, or ask to overwrite it"
        )
    return old


@contextlib.contextmanager
def _logging_errors(
    copies: Copies, kinds: tuple[type[Exception], ...] = (OSError, FarpointError)
) -> Iterator[None]:
    """One dataset's trouble must not keep the store from seeing to the others."""
    try:
        yield
    except kinds as error:
        _log.error("dataset %s: %s", copies.key, str(error))


@contextlib.contextmanager
def _disk_errors(action: str, name: str) -> Iterator[None]:
    try:
        yield
    except Refused as error:
        raise OperationFailed(f"could not {action} {name!r}: {error.strerror}") from error
    except OSError as error:
        # The path goes to the site's log, and the cause to the researcher.
        _log.error("could not %s %r: %s", action, name, str(error))
        raise OperationFailed(
            f"could not {action} {name!r}: {error.strerror} on one of the site's store folders; "
            "the steward must free space or mend that disk"
        ) from error
