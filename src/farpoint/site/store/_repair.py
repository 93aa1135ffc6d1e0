"""Mends a dataset's copies from each other: single blocks, and whole segments."""

import functools
import logging
import os
from collections.abc import Iterator
from pathlib import Path

from farpoint.errors import FarpointError, ObjectLost
from farpoint.site.durable import opened, sync_directory
from farpoint.site.store._blocks import Run
from farpoint.site.store._chunks import read_chunks, write_all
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
            source = next((path for path in paths if _size(path) == size_bytes), None)
            for folder, path in zip(copies.folders, paths, strict=True):
                if source and _size(path) != size_bytes:
                    _copy(copies, source, folder, path, size_bytes)


def _size(path: Path) -> int | None:
    try:
        return path.stat().st_size
    except OSError:
        return None


def _copy(copies: Copies, source: Path, folder: Folder, target: Path, size_bytes: int) -> None:
    """The checksums are copied too, so damage in the source stays visible in the copy."""
    _log.warning("repairing %s", target)
    try:
        target.unlink(missing_ok=True)  # The disk may not have room for both.
        with opened(source) as good, folder.incoming() as file:
            for offset, chunk in read_chunks(good, 0, size_bytes):
                file.write(offset, chunk)
            file.finish(size_bytes)
            with copies.manifest_lock():
                file.move_to(target)
                if manifest := copies.newest():
                    copies.punch_holes(manifest)
        sync_directory(target.parent)
    except OSError as error:
        _log.error("could not repair %s: %s", target, str(error))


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
