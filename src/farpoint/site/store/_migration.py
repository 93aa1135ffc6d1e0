"""Moves a dataset from format 1 to format 2, without copying its data.

A format 1 data file is a segment that lacks its table of checksums. It is read once and checked
against its old checksums, gets the table at its end, and is linked into format 2 under a manifest
of the same generation. The old names go last, so after a crash the whole is simply done again.
Which of a dataset's marks is then the truth is decided as for any others.

Only the old checksums can tell good bytes from bad. So while a file cannot be read, or has yet to
arrive from a backup, the dataset stays in format 1 and the next look at it tries again.
"""

import contextlib
import functools
import logging
import os
import re
import shutil
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from farpoint.errors import ObjectLost
from farpoint.site.durable import make_directory, opened, sync_directory, touch_durably, write_all
from farpoint.site.store._blocks import Checksummer, Run, place_fields
from farpoint.site.store._chunks import raise_unless_damage, read_chunks
from farpoint.site.store._entries import Entry
from farpoint.site.store._folder import (
    KEY,
    SEGMENT_FILE,
    Folder,
    deletion_name,
    manifest_name,
    names_in,
    segment_name,
)
from farpoint.site.store._manifest import (
    Description,
    Manifest,
    checked_body,
    encode,
    whole_runs,
    with_ids,
)
from farpoint.wire.limits import MIB

T = TypeVar("T")
_MARK = re.compile(r"[0-9]{20}\.(head|deleted)")
_PART_BYTES = 128 * MIB
"""Format 1 has a checksum for each, over the offset and bytes of the chunks that are not zeros."""
_log = logging.getLogger(__name__)


class _Head(msgspec.Struct):
    generation: int
    description: Description
    checksums: dict[int, str]


class Unreadable(ObjectLost):
    """A dataset cannot leave format 1 yet. `entry` stands for it, if its head could be read."""

    def __init__(self, generation: int, head: _Head | None) -> None:
        super().__init__(
            "a part of the dataset cannot be read in any store, so it is not yet upgraded: try "
            "again, or ask the steward to restore it from a backup"
        )
        self.generation, self.entry = generation, _entry_of(head) if head else None


def earlier_keys(folder: Folder) -> list[str]:
    return list(filter(KEY.fullmatch, names_in(folder.earlier / "datasets")))


def is_own(name: str) -> bool:
    return bool(_MARK.fullmatch(name) or SEGMENT_FILE.fullmatch(name))


def newest_generation(folders: Sequence[Folder], key: str) -> int:
    found = (generations_in(folder.earlier / "datasets" / key) for folder in folders)
    return max(set().union(*found), default=0)


def generations_in(directory: Path) -> set[int]:
    return {int(name[:20]) for name in names_in(directory) if _MARK.fullmatch(name)}


def entry_at(folders: Sequence[Folder], key: str, generation: int) -> Entry | None:
    heads = [folder.earlier / "datasets" / key / f"{generation:020}.head" for folder in folders]
    return _entry_of(head) if (head := _first(_read_head, heads)) else None


def migrate(
    folders: Sequence[Folder], key: str, entry: Entry | None, check: Callable[[int], None]
) -> None:
    """Needs the dataset's manifest lock. `check` raises unless it may believe that generation."""
    sources = [folder.earlier / "datasets" / key for folder in folders]
    if not (names := {name for source in sources for name in names_in(source)}):
        remove_earlier(folders, key)
        return
    mark = max(filter(_MARK.fullmatch, names), default="0")
    generation, current = int(mark[:20]), segment_name((entry and entry.version) or "")
    check(generation)
    head = _first(_read_head, [source / mark for source in sources if mark.endswith(".head")])
    if mark.endswith(".deleted") and (entry is None or entry.generation <= generation):
        for folder in folders:
            touch_durably(folder.datasets / key / deletion_name(generation), folder.root)
        remove_earlier(folders, key)
    elif head and (entry is None or entry.generation < generation or _is_of(entry, head)):
        _move(folders, key, sources, head)
        remove_earlier(folders, key)
    elif entry and entry.generation > generation:
        # The catalogue's own version stays until its head has come too.
        remove_earlier(folders, key, kept=current)
    elif generation:
        raise Unreadable(generation, None)


def remove_earlier(folders: Sequence[Folder], key: str, kept: str = "") -> None:
    for folder in folders:
        if (source := folder.earlier / "datasets" / key).exists():
            own = list(filter(is_own, names_in(source)))
            # Data before marks, and oldest first, so that a crash leaves nothing unexplained.
            for name in sorted(own, key=lambda each: (not each.endswith(".data"), each)):
                if name != kept:
                    (source / name).unlink()
            if not names_in(source):
                source.rmdir()
                sync_directory(source.parent)
            elif own:
                sync_directory(source)


def remove_remains(folder: Folder) -> None:
    """Such as files that were being written, which may hold records."""
    shutil.rmtree(folder.earlier / "incoming", ignore_errors=True)
    with contextlib.suppress(OSError):
        (folder.earlier / "datasets").rmdir()
        (folder.earlier / "lock").unlink(missing_ok=True)
        folder.earlier.rmdir()


def _entry_of(head: _Head) -> Entry:
    return Entry.of(Manifest(head.generation, with_ids(head.description), {}, {}))


def _is_of(entry: Entry, head: _Head) -> bool:
    return entry.version == head.description.version


def _move(folders: Sequence[Folder], key: str, sources: Sequence[Path], head: _Head) -> None:
    _log.info("migrating dataset %r to store format 2", head.description.name)
    targets = [folder.datasets / key for folder in folders]
    name = segment_name(head.description.version)
    content = encode(_add_checksums(head, sources, targets))
    for folder, source, target in zip(folders, sources, targets, strict=True):
        make_directory(target, folder.root)
        if (source / name).exists():
            if (target / name).exists() and _is_better(head, source / name, target / name):
                (target / name).unlink()
            if not (target / name).exists():
                os.link(source / name, target / name)
        sync_directory(target)
    for folder, target in zip(folders, targets, strict=True):
        with folder.staged(content) as staged:
            staged.move_to(target / manifest_name(head.generation))
        sync_directory(target)


def _is_better(head: _Head, restored: Path, migrated: Path) -> bool:
    """A file from a backup replaces one that was migrated earlier only if it is whole."""
    return not restored.samefile(migrated) and all(
        _read_part(head, part, restored) for part in head.checksums
    )


def _first(read: Callable[[Path], T | None], paths: Sequence[Path]) -> T | None:
    """What the first good copy gives. None only if every copy was read, and is wrong."""
    failure = None
    for path in filter(Path.exists, paths):
        try:
            if found := read(path):
                return found
        except OSError as error:
            raise_unless_damage(error)
            _log.error("could not read %s: %s", path, error.strerror)
            failure = error
    if failure:
        raise failure
    return None


def _read_head(path: Path) -> _Head | None:
    body = checked_body(path.read_bytes())
    head = None if body is None else msgspec.json.decode(body, type=_Head)
    return head if head and head.generation == int(path.stem) else None


def _add_checksums(head: _Head, sources: Sequence[Path], targets: Sequence[Path]) -> Manifest:
    description = with_ids(head.description)
    version, name = description.version, segment_name(description.version)
    runs, size_bytes = place_fields(version, description.fields)
    # After a crash, some copies may have only their new names.
    table = _table(head, runs, [directory / name for directory in (*sources, *targets)])
    for source in sources:
        if (source / name).exists():
            with opened(source / name, os.O_WRONLY) as descriptor:
                write_all(descriptor, runs[0].checksums_offset, table)
                os.ftruncate(descriptor, size_bytes)
                os.fsync(descriptor)
    extents = whole_runs(description.fields, runs)
    return Manifest(head.generation, description, extents, {version: size_bytes})


def _table(head: _Head, runs: Sequence[Run], paths: Sequence[Path]) -> memoryview:
    """Each part comes from any copy that has it whole. The scrub then repairs the others."""
    checksummer, spoiled = Checksummer(runs), []
    if not any(_has_data(path, runs) for path in paths):
        raise Unreadable(head.generation, head)
    for part in sorted(head.checksums):
        try:
            chunks = _first(functools.partial(_read_part, head, part), paths)
        except OSError as error:
            raise Unreadable(head.generation, head) from error
        if chunks is None:
            _log.error("a part of dataset %r is damaged in every copy", head.description.name)
            spoiled.append((part * _PART_BYTES, (part + 1) * _PART_BYTES))
        for offset, chunk in chunks or ():
            checksummer.add(offset, memoryview(chunk))
    return checksummer.table(spoiled)


def _has_data(path: Path, runs: Sequence[Run]) -> bool:
    return path.exists() and path.stat().st_size >= runs[0].checksums_offset


def _read_part(head: _Head, part: int, path: Path) -> list[tuple[int, bytes]] | None:
    runs, _ = place_fields(head.description.version, head.description.fields)
    start, end = part * _PART_BYTES, min((part + 1) * _PART_BYTES, runs[0].checksums_offset)
    digest, chunks = xxhash.xxh3_128(), []
    with opened(path) as descriptor:
        for offset, chunk in read_chunks(descriptor, start, end):
            digest.update(offset.to_bytes(8, "little"))
            digest.update(chunk)
            chunks.append((offset, bytes(chunk)))
    return chunks if digest.hexdigest() == head.checksums[part] else None
