"""How a segment's file is laid out and checksummed.

A segment holds one run of bytes for each field, and then a table with a checksum for each block of
each run. A block is about a record. Its checksum also depends on the segment's id and on the
block's place, so that a misplaced write or a swapped file is damage too.
"""

import functools
import math
from array import array
from collections.abc import Mapping, Sequence

import msgspec
import xxhash

from farpoint.site.store._chunks import ZEROS, Chunk
from farpoint.wire.layout import Layout
from farpoint.wire.limits import KIB

ALIGNMENT_BYTES = 64
CHECKSUM_BYTES = 8
BLOCK_BYTES_MAX = 256 * KIB
_SHARED_BLOCK_BYTES_MAX = 8 * KIB
"""Smaller records share a block, since a disk reads no less."""
_PIECES_MAX = 64
_SPREAD = 0x9E3779B97F4A7C15
_WORD = (1 << 64) - 1


class Run(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Where one field's bytes, and their checksums, lie in a segment."""

    segment: str
    offset: int
    size_bytes: int
    block_bytes: int
    checksums_offset: int

    @property
    def blocks(self) -> int:
        return -(-self.size_bytes // self.block_bytes)

    def blocks_over(self, start: int, end: int) -> range:
        return range(start // self.block_bytes, -(-end // self.block_bytes))

    def bytes_of(self, blocks: range) -> tuple[int, int]:
        """Where they start and end in the run."""
        return blocks.start * self.block_bytes, min(blocks.stop * self.block_bytes, self.size_bytes)

    def regions_of(self, blocks: range) -> tuple[tuple[int, int], tuple[int, int]]:
        """The offset and size, in the file, of the blocks and of their checksums."""
        start, end = self.bytes_of(blocks)
        checksums = self.checksums_offset + blocks.start * CHECKSUM_BYTES
        return (self.offset + start, end - start), (checksums, len(blocks) * CHECKSUM_BYTES)


def block_bytes_for(layout: Layout) -> int:
    """Whole records, or equal pieces of one, so that a gather reads little in vain."""
    record_bytes = max(math.prod(layout.shape[1:]), 1) * layout.item_bytes
    if record_bytes <= BLOCK_BYTES_MAX:
        return record_bytes * max(_SHARED_BLOCK_BYTES_MAX // record_bytes, 1)
    fewest = -(-record_bytes // BLOCK_BYTES_MAX)
    pieces = next((n for n in range(fewest, _PIECES_MAX) if record_bytes % n == 0), None)
    return record_bytes // pieces if pieces else BLOCK_BYTES_MAX // 4


def place(segment: str, sizes: Sequence[tuple[int, int]]) -> tuple[list[Run], int]:
    """Runs with these sizes and block sizes, and the size of their file."""
    padded = [size + -size % ALIGNMENT_BYTES for size, _ in sizes]
    runs, offset, end = [], 0, sum(padded)
    for (size_bytes, block_bytes), room_bytes in zip(sizes, padded, strict=True):
        runs.append(Run(segment, offset, size_bytes, block_bytes, end))
        offset, end = offset + room_bytes, end + runs[-1].blocks * CHECKSUM_BYTES
    return runs, end


def place_fields(segment: str, fields: Mapping[str, Layout]) -> tuple[list[Run], int]:
    return place(segment, [(each.span_bytes, block_bytes_for(each)) for each in fields.values()])


def salt(segment: str, checksum_offset: int) -> int:
    return (int(segment[:16], 16) + checksum_offset) * _SPREAD & _WORD


def bad_blocks(run: Run, blocks: range, content: memoryview, checksums: Chunk) -> list[int]:
    """Those of `blocks` that do not match their checksums."""
    size_bytes, digest = run.block_bytes, xxhash.xxh3_64_intdigest
    mixed = salt(run.segment, run.checksums_offset + blocks.start * CHECKSUM_BYTES)
    bad, start = [], 0
    for block, checksum in zip(blocks, memoryview(checksums).cast("Q"), strict=True):
        if digest(content[start : start + size_bytes]) ^ mixed != checksum:
            bad.append(block)
        start, mixed = start + size_bytes, (mixed + CHECKSUM_BYTES * _SPREAD) & _WORD
    return bad


@functools.lru_cache(maxsize=16)
def _digest_of_zeros(size_bytes: int) -> int:
    return xxhash.xxh3_64_intdigest(ZEROS[:size_bytes])


def are_zeros(run: Run, blocks: range, checksums: Chunk) -> bool:
    """Whether those are the checksums of full blocks of zeros."""
    digest, first = _digest_of_zeros(run.block_bytes), run.regions_of(blocks)[1][0]
    offsets = range(first, first + len(blocks) * CHECKSUM_BYTES, CHECKSUM_BYTES)
    return checksums == array("Q", (digest ^ salt(run.segment, at) for at in offsets)).tobytes()


class Checksummer:
    """Makes a segment's table from its bytes, given in order. What is left out is zeros."""

    def __init__(self, runs: Sequence[Run]) -> None:
        self._runs = runs
        self._waiting = [run for run in reversed(runs) if run.size_bytes]
        self._digests = array("Q")
        self._block = xxhash.xxh3_64()
        self._done_bytes = 0
        """Of the last of the waiting runs."""

    def add(self, offset: int, content: memoryview) -> None:
        end = offset + len(content)
        while self._waiting and (run := self._waiting[-1]).offset + self._done_bytes < end:
            here, run_end = run.offset + self._done_bytes, run.offset + run.size_bytes
            if here < offset:
                self._take(run, min(offset, run_end) - here, None)
            else:
                piece = content[here - offset : run_end - offset]
                self._take(run, len(piece), piece)

    def table(self, spoiled: Sequence[tuple[int, int]] = ()) -> memoryview:
        """Blocks that overlap the `spoiled` parts of the file get checksums that nothing has."""
        import numpy as np

        if not self._runs:
            return memoryview(b"")
        first = self._runs[0]
        self.add(first.checksums_offset, memoryview(b""))
        table = np.arange(len(self._digests), dtype=np.uint64)
        table *= np.uint64(CHECKSUM_BYTES * _SPREAD & _WORD)
        table += np.uint64(salt(first.segment, first.checksums_offset))
        table ^= np.frombuffer(self._digests, np.uint64)
        for start, end in spoiled:
            for run in self._runs:
                low, high = max(start - run.offset, 0), min(end - run.offset, run.size_bytes)
                if low < high:
                    at = (run.checksums_offset - first.checksums_offset) // CHECKSUM_BYTES
                    blocks = run.blocks_over(low, high)
                    table[at + blocks.start : at + blocks.stop] = 0
        return table.view(np.uint8).data

    def _take(self, run: Run, size_bytes: int, content: memoryview | None) -> None:
        """Take in as much as makes whole blocks, or else a part of one."""
        block_bytes = run.block_bytes
        within = self._done_bytes % block_bytes
        if within == 0 and (whole := size_bytes // block_bytes):
            size_bytes = whole * block_bytes
            if content is None:
                self._digests += array("Q", [_digest_of_zeros(block_bytes)]) * whole
            else:
                blocks = (
                    content[at : at + block_bytes] for at in range(0, size_bytes, block_bytes)
                )
                self._digests.extend(map(xxhash.xxh3_64_intdigest, blocks))
        else:
            size_bytes = min(size_bytes, block_bytes - within)
            self._block.update((ZEROS if content is None else content)[:size_bytes])
            if (
                within + size_bytes == block_bytes
                or self._done_bytes + size_bytes == run.size_bytes
            ):
                self._digests.append(self._block.intdigest())
                self._block.reset()
        self._done_bytes += size_bytes
        if self._done_bytes == run.size_bytes:
            self._waiting.pop()
            self._done_bytes = 0
