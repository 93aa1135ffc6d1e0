"""Mends a dataset's copies from each other: single blocks, and whole segments."""

import functools
import logging
import os
from collections.abc import Callable, Iterator
from pathlib import Path

from farpoint.errors import FarpointError, ObjectLost
from farpoint.site.durable import opened, sync_directory, write_all
from farpoint.site.store._blocks import Run
from farpoint.site.store._chunks import CHUNK_BYTES, Chunk, is_zero
from farpoint.site.store._copies import Copies
from farpoint.site.store._folder import Folder
from farpoint.site.store._manifest import Manifest
from farpoint.site.store._segment import Segment
from farpoint.wire.limits import MIB

_SCRUB_BYTES = 32 * MIB
_log = logging.getLogger(__name__)


def segments_of(copies: Copies, manifest: Manifest) -> dict[str, Segment]:
    """Readers that mend the damage that they meet."""
    name, repair = manifest.description.name, functools.partial(_repair_block, copies)
    return {each: Segment(name, copies.paths_of(each), repair) for each in manifest.segments}


def _repair_block(
    copies: Copies, path: Path, run: Run, block: int, content: bytes, checksum: bytes
) -> None:
    """The reader has its bytes whatever happens here. A missing file waits for `restore`."""
    if not path.exists():
        return
    try:
        with copies.manifest_lock():
            # A block that is bad because it is being erased must not come back.
            if (manifest := copies.newest()) and manifest.uses(run, block):
                _log.warning("repairing %s", path)
                (offset, _), (checksum_offset, _) = run.regions_of(range(block, block + 1))
                with opened(path, os.O_WRONLY) as descriptor:
                    write_all(descriptor, offset, content)
                    write_all(descriptor, checksum_offset, checksum)
                    os.fsync(descriptor)
    except (OSError, FarpointError) as error:
        _log.error("could not repair %s: %s", path, str(error))


def restore(copies: Copies, manifest: Manifest) -> None:
    """Give each folder the segments that it lacks. It reads no data if none lacks any.

    A disk that cannot take its copy is logged, and does not keep the others from being read.
    """
    for segment, size_bytes in manifest.segments.items():
        paths = copies.paths_of(segment)
        if all(_size(path) == size_bytes for path in paths):
            continue
        with copies.data_lock():
            with copies.manifest_lock():
                current = copies.newest()
            if current is None or segment not in current.segments:
                return
            if not any(map(Path.exists, paths)):
                raise ObjectLost(
                    f"every copy of a part of dataset {manifest.description.name!r} is missing: "
                    "restore it from a backup, or import or save it again"
                )
            # Without checksums nothing can be checked. They come last in a file that is arriving.
            runs = {each.run for each in current.all_extents() if each.run.segment == segment}
            table = min((run.checksums_offset for run in runs), default=-1)
            if all((_size(path) or 0) <= table for path in paths):
                continue
            for folder, path in zip(copies.folders, paths, strict=True):
                if _size(path) != size_bytes:
                    _log.warning("repairing %s", path)
                    try:
                        _rebuild(copies, current, segment, folder, path)
                    except OSError as error:
                        _log.error("could not repair %s: %s", path, str(error))


def _size(path: Path) -> int | None:
    try:
        return path.stat().st_size
    except OSError:
        return None


def _rebuild(
    copies: Copies, manifest: Manifest, segment: str, folder: Folder, target: Path
) -> None:
    """A file of the wrong size is mended where it is: it may hold what no other copy gives."""
    size_bytes = manifest.segments[segment]
    if target.exists():
        with opened(target, os.O_WRONLY) as descriptor:
            try:
                if _fill(copies, manifest, segment, functools.partial(write_all, descriptor)):
                    os.ftruncate(descriptor, size_bytes)
                    os.fsync(descriptor)
            finally:
                with copies.manifest_lock():
                    _erase_again(copies)
        return
    with folder.incoming() as file:
        if not _fill(copies, manifest, segment, file.write):
            return
        file.finish(size_bytes)
        with copies.manifest_lock():
            # The steward may have put the file back meanwhile.
            if not target.exists():
                file.move_to(target)
            _erase_again(copies)
    sync_directory(target.parent)


def _fill(
    copies: Copies, manifest: Manifest, segment: str, write: Callable[[int, Chunk], None]
) -> bool:
    """Write each block that any copy has, with its checksum. False if all are lost."""
    source = segments_of(copies, manifest)[segment]
    wanted = found = 0
    for run, step in _steps(manifest):
        if run.segment == segment:
            wanted += len(step)
            for blocks, content, checksums in source.salvage(run, step):
                (offset, _), (table, _) = run.regions_of(blocks)
                for start in range(0, len(content), CHUNK_BYTES):
                    if not is_zero(chunk := content[start : start + CHUNK_BYTES]):
                        write(offset + start, chunk)
                write(table, checksums)
                found += len(blocks)
    if found < wanted:
        name = manifest.description.name
        _log.error("%d blocks of dataset %r are damaged in every copy", wanted - found, name)
    return found > 0 or not wanted


def _erase_again(copies: Copies) -> None:
    """An interrupted withdrawal may have been finished while the segment was being copied."""
    if manifest := copies.newest():
        copies.punch_holes(manifest)


def scrub(copies: Copies, manifest: Manifest, first_step: int) -> Iterator[int]:
    """Check every copy on its disk. It yields each step's number after it, holding no lock."""
    segments = segments_of(copies, manifest)
    done_bytes = 0
    for step, (run, blocks) in enumerate(_steps(manifest)):
        if step < first_step:
            continue
        try:
            segments[run.segment].scrub(run, blocks)
        except ObjectLost:
            with copies.manifest_lock():
                if copies.newest() != manifest:
                    return
            _log.error("a part of dataset %r is damaged in every copy", manifest.description.name)
        done_bytes += run.regions_of(blocks)[0][1]
        if done_bytes >= _SCRUB_BYTES // 2:
            done_bytes = 0
            yield step
    if done_bytes:
        yield step


def _steps(manifest: Manifest) -> Iterator[tuple[Run, range]]:
    for extent in manifest.all_extents():
        count = _SCRUB_BYTES // extent.run.block_bytes
        for first in range(0, len(extent.blocks), count):
            yield extent.run, extent.blocks[first : first + count]
