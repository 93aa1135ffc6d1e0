"""Takes bytes out of a dataset, at a cost that does not depend on how much is left.

Blocks that hold any of them become holes. Whatever else those blocks held moves to a new segment.
"""

import contextlib
import errno
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from farpoint import linux
from farpoint.errors import ObjectLost
from farpoint.site.durable import opened
from farpoint.site.store._blocks import Run, place
from farpoint.site.store._chunks import CHUNK_BYTES, ZEROS, write_all
from farpoint.site.store._manifest import Extent, Manifest

Spans = Sequence[tuple[int, int]]
"""The start and end of stretches of bytes, in order."""


@dataclass
class Cut:
    """A manifest without some bytes, and the new segment that it needs."""

    manifest: Manifest
    runs: list[Run] = field(default_factory=list)
    contents: list[bytes] = field(default_factory=list)


def cut(
    old: Manifest, spans: Mapping[str, Spans], segment: str, read: Callable[[Extent], bytes]
) -> Cut:
    """`spans` are the bytes to take from each field."""
    holes = list(old.holes)
    pieces: dict[str, list[Extent | int]] = {}
    """A number stands for that one of the moved contents."""
    contents: list[bytes] = []
    sizes: list[tuple[int, int]] = []
    for name, extents in old.extents.items():
        kept, taken = _split(extents, spans.get(name, ()))
        erased: dict[Run, list[range]] = {}
        for each in taken:
            erased.setdefault(each.run, []).append(each.blocks)
            holes += [(each.run.segment, *region) for region in each.run.regions_of(each.blocks)]
        edges = {
            (run, block)
            for run, found in erased.items()
            for at in found
            for block in (at[0], at[-1])
        }
        pieces[name] = []
        for piece, must_move in _around(kept, edges):
            try:
                content = read(piece) if must_move else None
            except ObjectLost:
                # It was lost already, and must not keep the rest from being erased.
                content = None
            pieces[name].append(piece if content is None else len(contents))
            if content is not None:
                contents.append(content)
                sizes.append((len(content), piece.run.block_bytes))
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
    return Cut(replace(old, extents=extents_left, segments=segments, holes=holes), runs, contents)


def spans_of(rows: Iterable[int], record_bytes: int) -> Spans:
    spans: list[tuple[int, int]] = []
    for row in sorted(rows):
        start = row * record_bytes
        if spans and spans[-1][1] == start:
            start = spans.pop()[0]
        spans.append((start, (row + 1) * record_bytes))
    return spans


def _split(extents: Sequence[Extent], spans: Spans) -> tuple[list[Extent], list[Extent]]:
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


def _around(kept: Sequence[Extent], erased: set[tuple[Run, int]]) -> Iterator[tuple[Extent, bool]]:
    """The same bytes, each part with whether its block is erased. Only an end block can be."""
    for extent in kept:
        run, start, end, blocks = extent.run, extent.start, extent.end, extent.blocks
        low, high = start, end
        if (run, blocks[0]) in erased:
            low = min(end, (blocks[0] + 1) * run.block_bytes)
        if (run, blocks[-1]) in erased:
            high = max(low, blocks[-1] * run.block_bytes)
        for first, last, must_move in ((start, low, True), (low, high, False), (high, end, True)):
            if first < last:
                yield Extent(run, first, last), must_move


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
