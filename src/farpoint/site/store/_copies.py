"""The copies of one dataset, one in each folder, and the rules that keep them alike.

- The truth is the highest generation among the folders' marks (manifests and deletions) and the
  catalogue's entry. The generation is in a mark's name, so even a damaged manifest keeps older
  ones from returning, and a deletion is an empty file, which fits on a full disk.
- Segments are synced in every folder before their manifest appears in any, and the manifest in
  every folder before the catalogue names it. So a manifest that is newer than the entry is whole.
- A disk that failed in the middle of a change must not carry it out when it comes back. So the
  catalogue notes each commit first, and one whose mark no folder shows is abandoned. A deletion
  writes nothing first, and is dropped if it had not reached every folder. Any other mark that a
  folder brings back, after the site has run without it, replaces nothing until it is claimed.
- A withdrawal goes the other way: it counts once the entry has it, and the manifest follows. That
  finishes an interrupted one, and repeats it on folders that come back old.
- Files from before a restore undo nothing that came after it. Their withdrawals are added to the
  entry's. A manifest that lacks one of the entry's appends is never served.
- Nothing is answered from a mark, and nothing older is removed, until every folder has synced it
  or the catalogue has.
- Nothing is removed because something else is absent: a store that is being restored gets its
  files in any order. A segment that no manifest names goes only once the dataset is known to be
  whole without it, or deleted, and its own manifest cannot be still on its way. The catalogue
  remembers the segments of an older manifest that went before they came.
- A mark that is newer than the entry is believed only if `_changes` expects it, and the catalogue
  vouches for it. Each is signed, so that a start can tell another site's from ours.

The manifest lock guards the marks and every write to a segment that is in place. The data lock,
taken first, is held while a whole segment is copied, so listing datasets never waits for that.
"""

import contextlib
import dataclasses
import functools
import hashlib
import logging
import secrets
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from farpoint.errors import LeaseExpired, ObjectLost, OperationFailed
from farpoint.site.catalogue import Catalogue
from farpoint.site.durable import sync_directory
from farpoint.site.folders import change_name
from farpoint.site.store import _migration
from farpoint.site.store._changes import Changes
from farpoint.site.store._entries import (
    Attempt,
    Entry,
    all_entries,
    as_at,
    attempts_at,
    is_superseded,
    keys_with_attempts,
    make_room_for,
    read_entry,
    set_superseded,
    write_attempt,
    write_entry,
)
from farpoint.site.store._erasure import (
    Spans,
    can_rescue,
    cut,
    punch_holes,
    spans_of,
)
from farpoint.site.store._files import Files, generation_of
from farpoint.site.store._folder import (
    KEY,
    MARK,
    Folder,
    Incoming,
    began_ns,
    deletion_name,
    manifest_name,
    names_in,
    pending_name,
    segment_name,
)
from farpoint.site.store._manifest import BESIDE, GENERATION_GAP, Description, Manifest, encode
from farpoint.site.store._records import Records
from farpoint.site.store._rivals import Rivals
from farpoint.site.store._unsigned import LoggedWrite, is_attested
from farpoint.site.store._writer import SegmentWriter

_LOCK_DIGITS = 15
_ARRIVAL_S_MAX = 3600
"""How long a copied file waits for the one that says what it is."""
_NEW_NAMES = b"new names"
"""Stands for the changes of a site whose first start came before its earlier release's data."""
_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Disks:
    folders: Sequence[Folder]
    catalogue: Catalogue
    changes: Changes
    logged_writes: Callable[[], Mapping[str, LoggedWrite]] = dict
    """By the dataset's key."""

    def readable(self) -> "Disks":
        return dataclasses.replace(self, folders=list(filter(Folder.is_readable, self.folders)))

    def every_dataset(self) -> list["Copies"]:
        """Deleted ones too, in the order of their keys."""
        keys = self._keys_in_folders().union(
            all_entries(self.catalogue), keys_with_attempts(self.catalogue)
        )
        return [Copies(self, key) for key in sorted(keys)]

    def perhaps_of(self, owner: str) -> list["Copies"]:
        """Those that the catalogue gives to this owner, and those that it may not yet know."""
        entries = all_entries(self.catalogue)
        keys = {key for key, entry in entries.items() if entry.owner == owner}
        return [Copies(self, key) for key in keys | self._keys_in_folders().difference(entries)]

    def changes_to_come(self) -> list[bytes]:
        """Those that a first start must leave to a later look."""
        if not (datasets := self.every_dataset()):
            return [_NEW_NAMES]
        return [change for copies in datasets for change in copies.attested_changes()]

    def _keys_in_folders(self) -> set[str]:
        keys: set[str] = set()
        for folder in self.folders:
            keys.update(names_in(folder.datasets), _migration.earlier_keys(folder))
        return set(filter(KEY.fullmatch, keys))


class Copies(Files):
    def __init__(self, disks: Disks, key: str) -> None:
        super().__init__(disks.folders, key)
        self._catalogue = disks.catalogue
        self._changes = disks.changes
        self._logged_writes = disks.logged_writes

    def manifest_lock(self) -> contextlib.AbstractContextManager[None]:
        return self._lock(1)

    def data_lock(self) -> contextlib.AbstractContextManager[None]:
        return self._lock(2)

    def owner_lock(self) -> contextlib.AbstractContextManager[None]:
        """For the key of an owner's name. It is taken between the other two."""
        return self._lock(3)

    @contextlib.contextmanager
    def _lock(self, kind: int) -> Iterator[None]:
        # In every folder, because any one of them may be swapped for an empty disk.
        held: set[tuple[int, int]] = set()
        with contextlib.ExitStack() as stack:
            for folder in self.folders:
                stack.enter_context(folder.lock(int(self.key[:_LOCK_DIGITS], 16) * 4 + kind, held))
            yield

    def entry(self) -> Entry | None:
        return read_entry(self._catalogue, self.key)

    def may_hold_erased(self) -> bool:
        """Whether a backup could have brought back bytes that must go. It takes no lock."""
        if (entry := self.entry()) is None:
            return False
        if (manifest := self.newest()) is None or manifest.generation < entry.generation:
            return self.has_data()
        is_earlier = any(map(Path.exists, self._earlier))
        others = self._all_but(_files_of(manifest))
        return bool(manifest.holes or manifest.stranded or others or is_earlier or entry.was_lost)

    def newest(self) -> Manifest | None:
        """The newest manifest in the folders, unless a deletion is newer. It changes nothing."""
        self._require_own(mark := self._newest_mark())
        return self._manifest_of(mark)

    def confirmed(self) -> tuple[Manifest | None] | None:
        """What `settle` would give, if that is certain without a lock or the other folders.

        It is while the folders agree with the catalogue, and no commit is under way or in doubt.
        """
        entry, manifest = self.entry(), self.newest()
        if self._changes.are_expected(self.key) or self._generations_ahead():
            return None
        if not all(each.is_abandoned for each in attempts_at(self._catalogue, self.key)):
            return None
        if entry is None or entry.version is None:
            return (None,)
        is_same = manifest and Entry.of(manifest) == replace(entry, was_lost=False, was_found=False)
        return (manifest,) if is_same else None

    def attested_changes(self) -> list[bytes]:
        """Those of an earlier release of this site's that the catalogue has yet to hear of."""
        found = filter(self._is_attested, self._generations_ahead())
        return [change_name(self.key, each) for each in found]

    def require_known(self) -> None:
        """Raises for data that may be the site's own, under a name that no listing shows."""
        entry = self.entry()
        if (entry and entry.version) or not (self._generations_ahead() and self.has_data()):
            return
        with self.manifest_lock():
            try:
                self.settle()
            except ObjectLost:
                found = self._manifest_of(self._newest_mark())
                if not (found and found.signature) or self._catalogue.vouches_for(
                    change_name(self.key, found.generation), found.signature, bool
                ):
                    raise

    def unbelieved(self) -> Description | None:
        """What `require_known` raises for, as a lost dataset, if its files say what it is."""
        try:
            self.require_known()
        except ObjectLost:
            generation = max(self._generations_ahead(), default=0)
            if found := self._manifests_at(generation):
                return Entry.of(found[0]).as_lost()
            if entry := _migration.entry_at(self.folders, self.key, generation):
                return entry.as_lost()
        return None

    def versions_ahead(self) -> set[str]:
        found = (each for at in self._generations_ahead() for each in self._manifests_at(at))
        return {each.description.version for each in found}

    def note_lost(self) -> None:
        """Needs the manifest lock."""
        if (entry := self.entry()) and entry.owner is not None and not entry.was_lost:
            write_entry(self._catalogue, self.key, replace(entry, was_lost=True), urgent=True)

    def settle(self, sweeps: bool = False) -> Manifest | None:
        """The truth, once every folder and the catalogue have it. Needs the manifest lock.

        If it `sweeps`, no segment waits for a manifest to arrive.
        """
        sweeps = sweeps or self._changes.are_expected(self.key)
        attempts = attempts_at(self._catalogue, self.key)
        for each in attempts:
            if each.is_abandoned:
                self._remove_attempt(each.generation, each.segment)
        self._migrate()
        # Once, since a newer one may arrive at any moment.
        mark = self._newest_mark()
        if self._is_ahead(generation_of(mark)):
            self._require_own(mark)
            was_passed_over = self._was_passed_over(generation_of(mark), attempts)
            if not self._changes.are_expected(self.key):
                refusal = self._failed_write if was_passed_over else self._not_ours
                raise refusal(generation_of(mark))
            self._changes.begin(self.key)
            if mark and self._is_half_made_deletion(mark, was_passed_over):
                self._remove([each / mark for each in self._directories], is_durable=True)
                return self.settle(sweeps)
            if was_passed_over:
                raise self._failed_write(generation_of(mark))
            if not any(each.generation == generation_of(mark) for each in attempts):
                self._require_no_undoing(self._manifest_of(mark))
        manifest = self._settle(mark, sweeps)
        for each in attempts:
            if not each.is_abandoned and each.generation > generation_of(mark):
                abandoned = replace(each, is_abandoned=True)
                write_attempt(self._catalogue, self.key, abandoned, urgent=True)
        if self._changes.are_expected(self.key) and not self._generations_ahead():
            self._changes.end(self.key)
        return manifest

    def commit(
        self, manifest: Manifest, segment: str, data: Sequence[Incoming], wanted: Callable[[], bool]
    ) -> Manifest:
        """Make this manifest, with one new and synced segment, the truth. Needs its lock."""
        manifest = self._signed(manifest, self._next_generation())
        # Once it is published, the old version cannot stay.
        make_room_for(self._catalogue, Entry.of(manifest))
        attempt = Attempt(manifest.generation, segment)
        write_attempt(self._catalogue, self.key, attempt, urgent=False)
        self._publish(manifest, segment, data, wanted)
        self._confirm(Entry.of(manifest), "written")
        # It is durable. The next look at this dataset removes whatever this could not.
        with contextlib.suppress(OSError):
            self._tidy(manifest, sweeps=True, is_synced=True)
            self._changes.end(self.key)
        return manifest

    def delete(self) -> None:
        """Needs both locks. The files go first: on a full disk, that makes room for the entry."""
        generation = self._next_generation()
        self._changes.begin(self.key)
        self._mark_deleted(generation, sweeps=True)
        _migration.remove_earlier(self.folders, self.key)
        self._confirm(Entry(generation), "deleted")
        self._changes.end(self.key)

    def withdraw(self, manifest: Manifest, ids: Sequence[int]) -> Manifest:
        """Needs both locks."""
        old = manifest.description.records
        records = replace(old, withdrawals=(*old.withdrawals, tuple(ids)))
        generation = max(manifest.generation, known.generation if (known := self.entry()) else 0)
        entry = replace(Entry.of(manifest), generation=generation, records=records)
        write_entry(self._catalogue, self.key, entry, urgent=True, is_new=True)
        return self._withdraw(manifest, records)

    def erase(self, old: Manifest, spans: Mapping[str, Spans], new: Description) -> Manifest:
        """Take these bytes out of the fields, and off the disks. Needs the manifest lock."""
        segment = secrets.token_hex(16)
        rivals = self._rivals(old, new.records)
        result = cut(old, spans, segment, rivals.read, rivals.borrow, rivals.lost_runs())
        entry, generation = self.entry(), old.generation
        # An old copy that now lacks nothing must outrank the backups that it has caught up with.
        is_level = entry and entry.records == new.records and (spans or new.owner is None)
        is_whole = self._is_whole(old) and not result.manifest.stranded
        if entry and is_level and is_whole and not _lacks_an_append(entry, old):
            generation = max(generation, entry.generation)
        manifest = self._signed(replace(result.manifest, description=new), generation + 1)
        with contextlib.ExitStack() as stack:
            files = []
            if result.runs:
                files = [stack.enter_context(folder.incoming()) for folder in self.folders]
                writer = SegmentWriter(result.runs, manifest.segments[segment], files)
                stack.callback(writer.close)
                for run, content in zip(result.runs, result.contents, strict=True):
                    writer.write(run.offset, memoryview(content))
                writer.finish()
            self._publish(manifest, segment, files, lambda: True)
        if new.owner is None:
            # Readers of the other records may keep such a file open after it has lost its name.
            for dropped in old.segments.keys() - manifest.segments.keys():
                for path in self.paths_of(dropped):
                    punch_holes(path, [(0, old.segments[dropped])])
        self._tidy(manifest, sweeps=False, is_synced=True)
        return manifest

    def _rivals(self, manifest: Manifest, records: Records) -> Rivals:
        read = functools.partial(self._read, manifest)
        losers, unread = self._losers_to(manifest), self._unread_beside(manifest)
        return Rivals(manifest, records, losers, unread, read, self.paths_of)

    def _with_lost_withdrawals(self, entry: Entry, manifest: Manifest) -> Entry:
        """Those that a restore undid. The files that bring them may have replaced the site's."""
        ours, found = entry.records, manifest.description.records
        others = list(filter(self._is_own, self._losers_to(manifest)))
        if ours.joined(found).withdrawals != found.withdrawals or not self._is_ahead(
            manifest.generation
        ):
            others.append(manifest)
        records = ours.without(
            each
            for other in others
            for theirs in [other.description.records]
            for shared in [min(ours.ids_shared_with(theirs), manifest.ids_beyond_doubt(other))]
            for each in theirs.withdrawn
            if each < shared
        )
        if records != ours:
            if manifest.signature and not self._is_own(manifest):
                raise self._not_ours(manifest.generation)
            _log.warning("a store holds withdrawals from %r that a restore undid", entry.name)
            entry = replace(entry, records=records)
            write_entry(self._catalogue, self.key, entry, urgent=True, is_new=True)
        return entry

    def _merged(self, manifest: Manifest, records: Records) -> Manifest:
        """Take in the records that only a losing manifest can give, before its segments go."""
        found = manifest.description
        rivals = self._rivals(manifest, found.records)
        has_more = rivals.unread or any(
            each.segments.keys() - manifest.segments.keys() for each in rivals.losers
        )
        lost = rivals.lost_runs()
        if not (lost or (has_more and (manifest.stranded or found.records != records))):
            return manifest
        try:
            if (withdrawn := self._withdraw(manifest, records)) is not manifest:
                return withdrawn
            if cut(manifest, {}, found.version, rivals.read, rivals.borrow, lost).runs:
                return self.erase(manifest, {}, found)
        except (ObjectLost, OSError):
            # What is lost may have its only copy where a hole is due.
            if not lost:
                self.punch_holes(manifest)
            raise
        return manifest

    def _is_ahead(self, generation: int) -> bool:
        return generation > (entry.generation if (entry := self.entry()) else 0)

    def _generations_ahead(self) -> list[int]:
        earlier = _migration.newest_generation(self.folders, self.key)
        return list(filter(self._is_ahead, (generation_of(self._newest_mark()), earlier)))

    def _was_passed_over(self, generation: int, attempts: Sequence[Attempt]) -> bool:
        entry = self.entry()
        if any(each.generation == generation for each in attempts):
            return False
        # An erasure or a deletion removes what it replaces before the entry hears of it.
        found = self._manifests_at(generation)
        if (entry and any(_only_erases(entry, each) for each in found)) or not self.has_data():
            return False
        # The names that an upgrade brings are new to every catalogue.
        if not (entry and entry.version) and not any(each.signature for each in found):
            return False
        return self._catalogue.went_on_without(change_name(self.key, generation))

    def _is_attested(self, generation: int) -> bool:
        """A site whose log shows no dataset has nothing to tell by."""
        entry, logged = self.entry(), self._logged_writes()
        if not logged or (entry and any(_is_of(entry, m) for m in self._manifests_at(generation))):
            return True
        return is_attested(generation, self._marks(), logged.get(self.key))

    def _signed(self, manifest: Manifest, generation: int) -> Manifest:
        return replace(manifest, generation=generation, signature=self._catalogue.signature)

    def _is_own(self, manifest: Manifest) -> bool:
        change = change_name(self.key, manifest.generation)
        return self._catalogue.vouches_for(change, manifest.signature, attests=bool)

    def _require_no_undoing(self, manifest: Manifest | None) -> None:
        """For one that is ahead of the entry, and whose commit the catalogue never noted."""
        if manifest is None or (entry := self.entry()) is None:
            return
        files = f"format-*/datasets/{self.key}/{manifest.generation:020}.*"
        if _is_of(entry, manifest):
            if _lacks_an_append(entry, manifest):
                self._take_withdrawals_of(manifest, entry)
                raise ObjectLost(
                    f"a store holds other records than the site has appended to this dataset, as "
                    f"{files}. They are from before a restore, or their append failed. The steward "
                    "must copy that folder to a safe place, remove that file from every store, and "
                    "restart the site"
                )
        else:
            step = as_at(self._catalogue, entry, manifest.generation)
            is_claimed = self._catalogue.is_claimed(change_name(self.key, manifest.generation))
            if step.withdrawals < len(entry.records.withdrawals) and not is_claimed:
                raise ObjectLost(
                    f"a store holds an import of this name from before a restore, as {files}, and "
                    "it may have records that were withdrawn since. The steward must remove that "
                    "file to keep the dataset as it was, or name the store to `farpoint site "
                    "claim` to replace the dataset and then withdraw them again. Restart the site"
                )

    def _take_withdrawals_of(self, refused: Manifest, entry: Entry) -> None:
        """Before the steward removes it, since only it says where their neighbours have moved."""
        found = (each for each in self._losers_to(refused) if not _lacks_an_append(entry, each))
        if own := max(found, key=lambda each: each.generation, default=None):
            self._require_own(manifest_name(own.generation))
            self._merged(own, self._with_lost_withdrawals(entry, own).records)

    def _require_own(self, mark: str | None) -> None:
        if mark and self._is_ahead(generation := generation_of(mark)):
            manifest = self._manifest_of(mark)
            signature = manifest.signature if manifest else "".join(mark.split(".")[1:-1])
            self._require_vouched(generation, signature)

    def _require_vouched(self, generation: int, signature: str = "") -> None:
        vouches_for = functools.partial(self._catalogue.vouches_for, signature=signature)
        attests = functools.partial(self._is_attested, generation)
        change = change_name(self.key, generation)
        if not self._is_ahead(generation) or vouches_for(change, attests=attests):
            return
        # Such a site waits for that data until it has some of its own. A new name has no grants.
        is_own = any(each.is_signed for each in all_entries(self._catalogue).values())
        if self.entry() or is_own or not vouches_for(_NEW_NAMES, attests=bool):
            raise self._not_ours(generation)

    def _not_ours(self, generation: int) -> ObjectLost:
        return ObjectLost(
            "files of this dataset that the site did not write have appeared in a store, as "
            f"format-*/datasets/{self.key}/{generation:020}.*. If they are another site's, the "
            "steward must remove those or take that store out of `stores`. If they are from a "
            "backup of this site, name the store to `farpoint site claim`. Then restart the site"
        )

    def _failed_write(self, generation: int) -> ObjectLost:
        return ObjectLost(
            "a store that the site has run without holds a change to this dataset that failed, or "
            f"that the catalogue lacks, as format-*/datasets/{self.key}/{generation:020}.*. The "
            "steward must remove that file to keep the dataset as it was, or name the store to "
            "`farpoint site claim` to carry the change out. Then restart the site"
        )

    def _settle(self, mark: str | None, sweeps: bool) -> Manifest | None:
        entry, generation = self.entry(), generation_of(mark)
        if entry and entry.version is None and entry.generation >= generation:
            self._mark_deleted(entry.generation, sweeps)
            return None
        manifest = self._manifest_of(mark)
        if entry and entry.generation > generation and not _is_of(entry, manifest):
            # What the folders hold was replaced or deleted, and must not linger.
            self._remove(self._superseded(entry.generation, set()), is_durable=True)
            raise _old_disks(entry)
        if manifest is None:
            if generation:
                self._mark_deleted(generation, sweeps)
                self._catch_up(Entry(generation))
            else:
                self._remove_uncommitted()
            return None
        if entry and _is_of(entry, manifest) and not _lacks_an_append(entry, manifest):
            entry = self._with_lost_withdrawals(entry, manifest)
        known = entry if entry and _is_of(entry, manifest) else manifest.description
        manifest = self._merged(manifest, known.records)
        try:
            self._spread(manifest)
            self._tidy(manifest, sweeps)
        except OSError as error:
            if not (entry and entry.generation >= manifest.generation):
                raise
            # The catalogue keeps that folder from being believed, so reading can go on.
            _log.error("could not repair a copy of %r: %s", manifest.description.name, str(error))
        if entry and _is_of(entry, manifest):
            manifest = self._withdraw(manifest, entry.records)
            if _lacks_an_append(entry, manifest):
                raise _old_disks(entry)
        if can_rescue(manifest, self.paths_of):
            # On a full disk it stays readable as it is.
            with contextlib.suppress(OSError):
                manifest = self.erase(manifest, {}, manifest.description)
        if entry is None or entry.generation < manifest.generation:
            self._catch_up(replace(Entry.of(manifest), was_found=self._was_found(entry, manifest)))
        return manifest

    def _was_found(self, entry: Entry | None, manifest: Manifest) -> bool:
        if entry and _is_of(entry, manifest):
            return entry.was_found
        noted = (each.generation for each in attempts_at(self._catalogue, self.key))
        return manifest.description.owner is not None and manifest.generation not in noted

    def _withdraw(self, manifest: Manifest, records: Records) -> Manifest:
        """Carry out those of the catalogue's withdrawals that the manifest lacks."""
        old = manifest.description
        records = replace(old.records, withdrawals=records.joined(old.records).withdrawals)
        if records == old.records:
            return manifest
        rows = old.records.rows_of(sorted(set(records.withdrawn).difference(old.records.withdrawn)))
        spans = {
            field: spans_of(rows, layout.span_bytes // max(layout.shape[0], 1))
            for field, layout in old.fields.items()
        }
        return self.erase(manifest, spans, old.with_records(records))

    def _migrate(self) -> None:
        if not any(map(Path.exists, self._earlier)):
            return

        def begin(generation: int) -> None:
            self._require_vouched(generation)
            self._changes.begin(self.key)

        entry = self.entry()
        if entry and any(
            _migration.generations_in(each) and not any(each.glob("*.data"))
            for each in self._earlier
        ):
            self._remember([self._earlier_data])
        try:
            _migration.migrate(self.folders, self.key, entry, begin)
        except _migration.Unreadable as error:
            if error.generation > generation_of(self._newest_mark()):
                # So that its owner's listing shows it as lost meanwhile.
                if error.entry and entry is None:
                    self._catch_up(error.entry)
                raise ObjectLost(str(error)) from error

    def _confirm(self, entry: Entry, done: str) -> None:
        try:
            write_entry(self._catalogue, self.key, entry, urgent=entry.version is None, is_new=True)
        except OperationFailed as error:
            raise OperationFailed(f"the dataset is {done}, but not confirmed: {error}") from error

    def _catch_up(self, entry: Entry) -> None:
        """The folders hold the truth, so reading goes on even if the catalogue's disk is full."""
        try:
            write_entry(self._catalogue, self.key, entry, urgent=entry.version is None)
        except OperationFailed as error:
            _log.error("%s", str(error))

    def _publish(
        self, manifest: Manifest, segment: str, data: Sequence[Incoming], wanted: Callable[[], bool]
    ) -> None:
        mark, content = manifest_name(manifest.generation), encode(manifest)
        self._changes.begin(self.key)
        with contextlib.ExitStack() as stack:
            try:
                staged = [stack.enter_context(folder.staged(content)) for folder in self.folders]
                if data and self._newest_mark() is None:
                    self._touch_all(pending_name(segment))
                if data:
                    self._move_all(data, segment_name(segment))
                if not wanted():
                    raise LeaseExpired("the session ended before the save was committed")
                self._move_all(staged, mark)
            except BaseException:
                self._roll_back(mark, segment)
                raise

    def _next_generation(self) -> int:
        entry = self.entry()
        known: list[Attempt | Entry] = [
            *attempts_at(self._catalogue, self.key),
            *filter(None, [entry]),
        ]
        newest = max([generation_of(self._newest_mark()), *(each.generation for each in known)])
        # The clock only breaks ties with a disk that was away and holds a mark unseen here.
        return max(newest + GENERATION_GAP, time.time_ns())

    def _mark_deleted(self, generation: int, sweeps: bool) -> None:
        self._touch_all(mark := deletion_name(generation, self._catalogue.signature))
        if stale := self._stale(generation, {mark}, sweeps, lambda: True):
            self._sync()
            self._remove(stale, is_durable=True)

    def _tidy(self, manifest: Manifest, sweeps: bool, is_synced: bool = False) -> None:
        """An older manifest goes last, as the sign that there may be holes left to punch."""
        is_final = functools.partial(self._is_final, manifest)
        has_erased = manifest.description.records.withdrawals or manifest.description.erased
        is_spent = has_erased and is_superseded(self._catalogue, self._earlier_data)
        for directory in self._earlier:
            # From a backup in format 1 whose head came first, or never will.
            path = directory / segment_name(manifest.description.version)
            is_alone = list(filter(_migration.is_own, names_in(directory))) == [path.name]
            if is_alone and (sweeps or _has_waited(path) or is_spent) and is_final():
                path.unlink(missing_ok=True)
                sync_directory(directory)
                self._remember([self._earlier_data], False)
        if stale := self._stale(manifest.generation, _files_of(manifest), sweeps, is_final):
            if not is_synced:
                self._sync()
            self.punch_holes(manifest)
            self._remove(stale, is_durable=bool(manifest.holes or manifest.description.erased))

    def _stale(
        self, generation: int, kept: set[str], sweeps: bool, is_final: Callable[[], bool]
    ) -> list[Path]:
        """What the mark of that generation supersedes, with the older marks last."""
        if not (files := self._all_but(kept)):
            return []
        marks = [path for path in files if MARK.fullmatch(path.name)]
        others = [path for path in files if path not in marks] if is_final() else []
        unnamed = [
            path
            for path in others
            if sweeps or _has_waited(path, generation) or is_superseded(self._catalogue, path.name)
        ]
        # A newer mark may have arrived since this one was found.
        older = [path for path in marks if generation_of(path.name) <= generation]
        self._remember(self._may_return(generation, kept))
        return [*self._superseded(generation, kept), *unnamed, *older]

    def _may_return(self, generation: int, kept: set[str]) -> Iterator[str]:
        """The superseded segments of imports, and those of saves that have yet to arrive.

        Saves are replaced too often for the catalogue to remember all of theirs.
        """
        for path, old in self._older_manifests(generation, kept):
            for name in set(map(segment_name, old.segments)) - kept:
                if old.description.owner is None or not path.with_name(name).exists():
                    yield name

    @property
    def _earlier_data(self) -> str:
        """Stands for a data file of format 1 whose head has come and gone."""
        return f"format-1/{self.key}"

    def _remember(self, files: Iterable[str], is_superseded: bool = True) -> None:
        # Erasing cannot wait for room, and such a file also goes at a start or after an hour.
        with contextlib.suppress(OperationFailed):
            set_superseded(self._catalogue, files, is_superseded)

    def _is_final(self, manifest: Manifest) -> bool:
        """Whether nothing of the dataset can be still to come."""
        entry = self.entry()
        is_behind = entry is not None and entry.generation > manifest.generation
        is_newest = manifest.generation >= generation_of(self._newest_mark())
        return is_newest and not is_behind and self._is_whole(manifest)


def key_of(name: str) -> str:
    key = hashlib.sha256(name.encode(errors="surrogatepass")).hexdigest()
    if name.endswith(BESIDE):
        # It shares the locks of the name that it stands beside.
        return key_of(name.removesuffix(BESIDE))[:_LOCK_DIGITS] + key[_LOCK_DIGITS:]
    return key


def _files_of(manifest: Manifest) -> set[str]:
    return {manifest_name(manifest.generation), *map(segment_name, manifest.segments)}


def _has_waited(path: Path, generation: int = 0) -> bool:
    """One that was written before that generation, which is a time, waits for nothing."""
    if began_ns(path.stem) < generation:
        return True
    try:
        status = path.stat()
    except FileNotFoundError:
        return False
    return status.st_mtime_ns < generation or status.st_ctime < time.time() - _ARRIVAL_S_MAX


def _is_of(entry: Entry, manifest: Manifest | None) -> bool:
    return manifest is not None and manifest.description.version == entry.version


def _lacks_an_append(entry: Entry, manifest: Manifest) -> bool:
    """An earlier release's appends have no batch, and only their generations tell them apart."""
    shared = entry.records.ids_shared_with(manifest.description.records)
    return shared < entry.records.added or (
        entry.generation - manifest.generation > GENERATION_GAP // 2
    )


def _only_erases(entry: Entry, manifest: Manifest) -> bool:
    records = manifest.description.records
    return _is_of(entry, manifest) and records == entry.records.after(len(records.withdrawals))


def _old_disks(entry: Entry) -> ObjectLost:
    return ObjectLost(
        f"every store folder is older than the site's catalogue, and lacks the newest data of "
        f"{entry.name!r}: the steward must put back a current copy of any one store, or else "
        "the dataset must be deleted, or saved or imported again"
    )
