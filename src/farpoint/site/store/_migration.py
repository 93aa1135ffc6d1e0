"""Moves a dataset from format 1 to format 2, without copying its data.

A format 1 data file is a segment that lacks its table of checksums. It is read once and checked
against its old checksums, gets the table at its end, and is linked into format 2 under a manifest
of the same generation. The old names go last, so after a crash the whole is simply done again.
Which of a dataset's marks is then the truth is decided as for any others.
"""

import logging
import os
import re
import shutil
from collections.abc import Sequence
from pathlib import Path

import msgspec
import xxhash

from farpoint.site.durable import make_directory, opened, sync_directory
from farpoint.site.store._blocks import Checksummer, Run, place_fields
from farpoint.site.store._chunks import raise_unless_damage, read_chunks, write_all
from farpoint.site.store._folder import (
    Folder,
    deletion_name,
    manifest_name,
    names_in,
    segment_name,
    touch_durably,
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

_MARK = re.compile(r"[0-9]{20}\.(head|deleted)")
_PART_BYTES = 128 * MIB
"""Format 1 has a checksum for each, over the offset and bytes of the chunks that are not zeros."""
_log = logging.getLogger(__name__)


class _Head(msgspec.Struct):
    generation: int
    description: Description
    checksums: dict[int, str]


def earlier_keys(folder: Folder) -> list[str]:
    return names_in(folder.earlier / "datasets")


def migrate(folders: Sequence[Folder], key: str) -> None:
    """Needs the dataset's manifest lock. It does nothing if no folder has it in format 1."""
    sources = [folder.earlier / "datasets" / key for folder in folders]
    names = [name for source in sources for name in names_in(source)]
    if mark := max(filter(_MARK.fullmatch, names), default=None):
        generation = int(mark[:20])
        if mark.endswith(".deleted"):
            for folder in folders:
                touch_durably(folder.datasets / key / deletion_name(generation))
        else:
            _move(folders, key, sources, mark)
    remove_earlier(folders, key)


def remove_earlier(folders: Sequence[Folder], key: str) -> None:
    for folder in folders:
        if (source := folder.earlier / "datasets" / key).exists():
            # Oldest first, and marks before data, so that what a crash leaves is still right.
            for name in sorted(names_in(source), key=lambda each: (each.endswith(".data"), each)):
                (source / name).unlink()
            source.rmdir()
            sync_directory(source.parent)


def remove_remains(folder: Folder) -> None:
    """Such as files that were being written, which may hold records."""
    shutil.rmtree(folder.earlier / "incoming", ignore_errors=True)
    if not earlier_keys(folder):
        shutil.rmtree(folder.earlier, ignore_errors=True)


def _move(folders: Sequence[Folder], key: str, sources: Sequence[Path], mark: str) -> None:
    generation, targets = int(mark[:20]), [folder.datasets / key for folder in folders]
    head = next(filter(None, (_read_head(source / mark) for source in sources)), None)
    if head is None:
        # An empty manifest is as damaged as the head was, and keeps the data for a restored one.
        content = b""
        names = {name for source in sources for name in names_in(source) if name.endswith(".data")}
    else:
        _log.info("migrating dataset %r to store format 2", head.description.name)
        names = {segment_name(head.description.version)}
        content = encode(_add_checksums(head, sources, targets))
    for source, target in zip(sources, targets, strict=True):
        make_directory(target)
        for name in names.intersection(names_in(source)):
            if content and (target / name).exists() and _lacks_table(target / name, source / name):
                (target / name).unlink()
            if not (target / name).exists():
                os.link(source / name, target / name)
        sync_directory(target)
    for folder, target in zip(folders, targets, strict=True):
        if content or not (target / manifest_name(generation)).exists():
            with folder.staged(content) as staged:
                staged.move_to(target / manifest_name(generation))
        sync_directory(target)


def _lacks_table(found: Path, migrated: Path) -> bool:
    return found.stat().st_size != migrated.stat().st_size


def _read_head(path: Path) -> _Head | None:
    try:
        body = checked_body(path.read_bytes())
    except OSError as error:
        raise_unless_damage(error)
        return None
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
    checksummer, spoiled, data_bytes = Checksummer(runs), [], runs[0].checksums_offset
    for part, checksum in sorted(head.checksums.items()):
        start, end = part * _PART_BYTES, min((part + 1) * _PART_BYTES, data_bytes)
        attempts = (_read_part(path, start, end, checksum) for path in paths)
        if (chunks := next(filter(None, attempts), None)) is None:
            _log.error("a part of dataset %r is damaged in every copy", head.description.name)
            spoiled.append((start, end))
        for offset, chunk in chunks or ():
            checksummer.add(offset, memoryview(chunk))
    return checksummer.table(spoiled)


def _read_part(path: Path, start: int, end: int, checksum: str) -> list[tuple[int, bytes]] | None:
    digest, chunks = xxhash.xxh3_128(), []
    try:
        with opened(path) as descriptor:
            for offset, chunk in read_chunks(descriptor, start, end):
                digest.update(offset.to_bytes(8, "little"))
                digest.update(chunk)
                chunks.append((offset, bytes(chunk)))
    except OSError as error:
        raise_unless_damage(error)
        return None
    return chunks if digest.hexdigest() == checksum else None
