"""Takes bytes out of a dataset, at a cost that does not depend on how much is left.

Blocks that hold any of them become holes. Whatever else those blocks held moves to a new segment.

A block that cannot be read stays, with the withdrawn bytes *stranded* in it. Those are zeroed only
in a copy that is read and fails its checksum, where nothing more is lost by it. As soon as any copy
is sound, because a read error has passed or a backup is restored, the rest moves out after all.
So it does if a store comes back that had moved the rest elsewhere, which `_rivals` finds.
"""

import contextlib
import errno
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from farpoint import linux
from farpoint.errors import ObjectLost, OperationFailed
from farpoint.site.durable import opened, write_all
from farpoint.site.store._blocks import Run, bad_blocks, place
from farpoint.site.store._chunks import CHUNK_BYTES, ZEROS
from farpoint.site.store._manifest import Extent, Manifest

Spans = Sequence[tuple[int, int]]
"""The start and end of stretches of bytes, in order."""
PathsOf = Callable[[str], Sequence[Path]]
"""Gives a segment's copies."""
Borrow = Callable[[str, int, Extent], bytes | None]
"""Looks elsewhere for a piece that cannot be read, by its field and its place in what is left."""
_Block = tuple[Run, int]


@dataclass
class Cut:
    """A manifest without some bytes, and the new segment that it needs."""

    manifest: Manifest
    runs: list[Run] = field(default_factory=list)
    contents: list[bytes] = field(default_factory=list)


def cut(
    old: Manifest,
    spans: Mapping[str, Spans],
    segment: str,
    read: Callable[[Extent], bytes],
    borrow: Borrow,
    lost: Sequence[Run],
) -> Cut:
    """`spans` are the bytes to take from each field. Stranded ones are taken too.

    The `lost` runs are of one block each, and move as well if they can be borrowed.
    """
    parts = {name: split(extents, spans.get(name, ())) for name, extents in old.extents.items()}
    taken = [*old.stranded, *(each for _, found in parts.values() for each in found)]
    edges = {(each.run, block) for each in taken for block in (each.blocks[0], each.blocks[-1])}
    edges.update((run, 0) for run in lost)
    shared = _shared({name: kept for name, (kept, _) in parts.items()}, edges, read, borrow)
    pieces: dict[str, list[Extent | int]] = {}
    """A number stands for that one of the moved contents."""
    contents: list[bytes] = []
    sizes: list[tuple[int, int]] = []
    for name, (kept, _) in parts.items():
        pieces[name] = []
        for piece, must_move in _around(kept, edges):
            content = shared[piece.run, piece.blocks[0]] if must_move else None
            pieces[name].append(piece if content is None else len(contents))
            if content is not None:
                first = piece.start % piece.run.block_bytes
                contents.append(content[first : first + piece.end - piece.start])
                sizes.append((len(contents[-1]), piece.run.block_bytes))
    holes, stranded = list(old.holes), []
    for piece, is_stranded in _around(taken, {at for at, got in shared.items() if got is None}):
        if is_stranded:
            stranded.append(piece)
        else:
            holes += [(piece.run.segment, *region) for region in piece.run.regions_of(piece.blocks)]
    for run in lost:
        if shared.get((run, 0)) is not None:
            holes += [(run.segment, *region) for region in run.regions_of(range(1))]
    runs, size_bytes = place(segment, sizes)
    extents_left = {
        name: [Extent(runs[p], 0, runs[p].size_bytes) if isinstance(p, int) else p for p in found]
        for name, found in pieces.items()
    }
    used = {each.run.segment for found in extents_left.values() for each in found}
    segments = {
        key: size for key, size in {**old.segments, segment: size_bytes}.items() if key in used
    }
    holes = [hole for hole in holes if hole[0] in used]
    new = replace(old, extents=extents_left, segments=segments, holes=holes, stranded=stranded)
    return Cut(new, runs, contents)


def _shared(
    kept: Mapping[str, Sequence[Extent]],
    edges: set[_Block],
    read: Callable[[Extent], bytes],
    borrow: Borrow,
) -> dict[_Block, bytes | None]:
    """The blocks to move bytes out of. Each is read once, so that all of those move or none."""
    places: dict[_Block, list[tuple[str, int, Extent]]] = {}
    for name, extents in kept.items():
        position = 0
        for piece, must_move in _around(extents, edges):
            if must_move:
                places.setdefault((piece.run, piece.blocks[0]), []).append((name, position, piece))
            position += piece.end - piece.start
    shared: dict[_Block, bytes | None] = {}
    for block, pieces in places.items():
        try:
            shared[block] = read(_whole(*block))
        except ObjectLost:
            shared[block] = _borrowed(pieces, borrow)
    return shared


def _borrowed(pieces: Sequence[tuple[str, int, Extent]], borrow: Borrow) -> bytes | None:
    """Their block, with zeros for what was withdrawn."""
    block = b""
    for name, position, piece in pieces:
        if (content := borrow(name, position, piece)) is None:
            return None
        block = block.ljust(piece.start % piece.run.block_bytes, b"\0") + content
    return block


def can_rescue(manifest: Manifest, paths_of: PathsOf) -> bool:
    """Whether a copy of a block with stranded bytes is sound, so that a new cut would free it."""
    return any(is_sound(path, each) for path, each in _stranded_copies(manifest, paths_of))


def zero_stranded(manifest: Manifest, paths_of: PathsOf) -> bool:
    """Says whether no copy has stranded bytes left."""
    is_clean = True
    for path, each in _stranded_copies(manifest, paths_of):
        if is_sound(path, each) is False:
            punch_holes(path, [(each.run.offset + each.start, each.end - each.start)])
        else:
            is_clean = False
    return is_clean


def require_erased(manifest: Manifest, paths_of: PathsOf) -> None:
    if not zero_stranded(manifest, paths_of):
        raise OperationFailed(
            f"the records are out of use, but not yet erased from {manifest.description.name!r}: "
            "they share a block with others that a store's disk failed to read or to move. Run "
            "this again, and if that does not help, mend or replace the disk first"
        )


def _stranded_copies(manifest: Manifest, paths_of: PathsOf) -> Iterator[tuple[Path, Extent]]:
    for each in manifest.stranded:
        for path in paths_of(each.run.segment):
            try:
                is_there = path.stat().st_size > each.run.offset + each.start
            except OSError as error:
                is_there = error.errno != errno.ENOENT
            if is_there:
                yield path, each


def is_sound(path: Path, extent: Extent) -> bool | None:
    """Whether this copy of its block matches its checksum. None if the disk does not say, or if
    the file is short: it may be half restored."""
    regions = extent.run.regions_of(extent.blocks)
    content, checksum = (bytearray(size_bytes) for _, size_bytes in regions)
    try:
        with opened(path) as descriptor:
            for (offset, size_bytes), into in zip(regions, (content, checksum), strict=True):
                if os.preadv(descriptor, [into], offset) < size_bytes:
                    return None
    except OSError:
        return None
    return not bad_blocks(extent.run, extent.blocks, memoryview(content), checksum)


def _whole(run: Run, block: int) -> Extent:
    return Extent(run, *run.bytes_of(range(block, block + 1)))


def spans_of(rows: Iterable[int], record_bytes: int) -> Spans:
    spans: list[tuple[int, int]] = []
    for row in sorted(rows):
        start = row * record_bytes
        if spans and spans[-1][1] == start:
            start = spans.pop()[0]
        spans.append((start, (row + 1) * record_bytes))
    return spans


def split(extents: Sequence[Extent], spans: Spans) -> tuple[list[Extent], list[Extent]]:
    """The parts outside the spans, and those inside."""
    kept: list[Extent] = []
    taken: list[Extent] = []
    waiting, position = list(reversed(spans)), 0
    for extent in extents:
        start = extent.start
        while start < extent.end:
            while waiting and waiting[-1][1] <= position:
                waiting.pop()
            is_taken = bool(waiting) and waiting[-1][0] <= position
            size_bytes = extent.end - start
            if waiting:
                size_bytes = min(size_bytes, waiting[-1][is_taken] - position)
            (taken if is_taken else kept).append(Extent(extent.run, start, start + size_bytes))
            start, position = start + size_bytes, position + size_bytes
    return kept, taken


def _around(extents: Sequence[Extent], marked: set[_Block]) -> Iterator[tuple[Extent, bool]]:
    """The same bytes, each part with whether its block is marked. Only an end block can be."""
    for extent in extents:
        run, start, end, blocks = extent.run, extent.start, extent.end, extent.blocks
        low, high = start, end
        if (run, blocks[0]) in marked:
            low = min(end, (blocks[0] + 1) * run.block_bytes)
        if (run, blocks[-1]) in marked:
            high = max(low, blocks[-1] * run.block_bytes)
        for first, last, is_marked in ((start, low, True), (low, high, False), (high, end, True)):
            if first < last:
                yield Extent(run, first, last), is_marked


def punch_holes(path: Path, regions: Sequence[tuple[int, int]]) -> None:
    """Erase them for good, in one copy. Doing it again changes nothing."""
    with contextlib.suppress(FileNotFoundError), opened(path, os.O_WRONLY) as descriptor:
        for offset, size_bytes in regions:
            _punch(descriptor, offset, size_bytes)
        os.fsync(descriptor)


def _punch(descriptor: int, offset: int, size_bytes: int) -> None:
    try:
        linux.punch_hole(descriptor, offset, size_bytes)
    except OSError as error:
        # Splitting a file's extent can need a free block, where writing over it needs none.
        if error.errno not in (errno.EOPNOTSUPP, errno.ENOSYS, errno.ENOSPC):
            raise
        for start in range(0, size_bytes, CHUNK_BYTES):
            write_all(descriptor, offset + start, ZEROS[: size_bytes - start])
