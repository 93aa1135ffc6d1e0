"""Reads a segment from its copies. No byte is handed on until its block's checksum has matched."""

import contextlib
import itertools
import mmap
import os
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from farpoint.errors import ObjectLost
from farpoint.site.durable import opened
from farpoint.site.store import _direct
from farpoint.site.store._blocks import CHECKSUM_BYTES, Run, are_zeros, bad_blocks
from farpoint.site.store._chunks import Chunk, bypass_cache, new_buffer, raise_unless_damage
from farpoint.site.store._erasure import punch_holes
from farpoint.wire.limits import MIB

_STRIPE_BYTES = 64 * MIB
"""The copies take turns, so that every disk works and the page cache holds no byte twice."""

Repair = Callable[[Path, Run, int, bytes, bytes], None]
"""Takes a bad copy, a run, a block, and that block's true bytes and checksum."""


class Segment:
    """Safe for any number of threads. Once read, it stays readable if its files are removed."""

    def __init__(self, dataset: str, paths: Sequence[Path], repair: Repair) -> None:
        self._dataset = dataset
        self._paths = paths
        self._repair = repair
        self._descriptors: dict[tuple[Path, bool], int] = {}
        """By path, and by whether they bypass the page cache."""
        self._lock = threading.Lock()
        weakref.finalize(self, _close_all, self._descriptors)

    def hold(self) -> None:
        for path in self._paths:
            self._descriptor(path)

    def erase_if_removed(self, regions: Sequence[tuple[int, int]]) -> None:
        """No withdrawal can find a file that has lost its name."""
        for descriptor in list(self._descriptors.values()):
            if not os.fstat(descriptor).st_nlink:
                punch_holes(Path(f"/proc/self/fd/{descriptor}"), regions)

    def read(self, run: Run, start: int, into: memoryview, is_direct: bool = False) -> None:
        """Fill `into` from that byte of the run."""
        end, size_bytes = start + len(into), run.block_bytes
        whole = range(
            -(-start // size_bytes), run.blocks if end == run.size_bytes else end // size_bytes
        )
        low, high = run.bytes_of(whole)
        if not whole:
            self._read_part(run, start, into, is_direct)
            return
        self._read_blocks(run, whole, into[low - start : high - start], is_direct)
        if start < low:
            self._read_part(run, start, into[: low - start], is_direct)
        if high < end:
            self._read_part(run, high, into[high - start :], is_direct)

    def scrub(self, run: Run, blocks: range) -> None:
        """Read these blocks from each disk itself, and repair them. Raises if one is beyond it."""
        lost = None
        for path in self._paths:
            for block in _bad_on_disk(path, run, blocks):
                try:
                    self._recover(run, block, path)
                except ObjectLost as error:
                    lost = str(error)
        if lost:
            raise ObjectLost(lost)

    def salvage(self, run: Run, blocks: range) -> Iterator[tuple[range, Chunk, Chunk]]:
        """Each stretch of these blocks that the copies hold between them, with its checksums.

        Zeros, which may be most of a dataset, are not read, and come as no content.
        """
        for path in self._paths:
            self._descriptor(path)
            for checksums in self._whole(path, *run.regions_of(blocks)[1]):
                if are_zeros(run, blocks, checksums):
                    yield blocks, b"", checksums
                    return
        if len(blocks) == 1:
            if found := self._find(run, blocks[0], self._paths):
                yield blocks, *found
            return
        content = memoryview(bytearray(run.regions_of(blocks)[0][1]))
        for path in self._paths:
            failed, checksums = self._try(path, run, blocks, content)
            if not failed:
                yield blocks, content, checksums
                return
        half = len(blocks) // 2
        yield from self.salvage(run, blocks[:half])
        yield from self.salvage(run, blocks[half:])

    def _read_part(self, run: Run, start: int, into: memoryview, is_direct: bool) -> None:
        blocks = run.blocks_over(start, start + len(into))
        low, high = run.bytes_of(blocks)
        content = memoryview(bytearray(high - low))
        self._read_blocks(run, blocks, content, is_direct)
        into[:] = content[start - low : start - low + len(into)]

    def _read_blocks(self, run: Run, blocks: range, into: memoryview, is_direct: bool) -> None:
        stripe = (run.offset + blocks.start * run.block_bytes) // _STRIPE_BYTES
        path = self._paths[stripe % len(self._paths)]
        for block in self._try(path, run, blocks, into, is_direct)[0]:
            content = self._recover(run, block, path)
            start = (block - blocks.start) * run.block_bytes
            into[start : start + len(content)] = content

    def _try(
        self, path: Path, run: Run, blocks: range, into: memoryview, is_direct: bool = False
    ) -> tuple[Sequence[int], bytes]:
        """The blocks that are bad in this copy, and the checksums that it has."""
        (offset, size_bytes), (table, table_bytes) = run.regions_of(blocks)
        if (descriptor := self._descriptor(path)) is None:
            return blocks, b""
        try:
            checksums = os.pread(descriptor, table_bytes, table)
            if is_direct and (direct := self._descriptor(path, is_direct=True)) is not None:
                done_bytes = _direct.read(direct, offset, into)
            else:
                done_bytes = os.preadv(descriptor, [into], offset)
        except OSError as error:
            raise_unless_damage(error)
            return blocks, b""
        if (done_bytes, len(checksums)) != (size_bytes, table_bytes):
            return blocks, b""
        return bad_blocks(run, blocks, into, checksums), checksums

    def _recover(self, run: Run, block: int, bad: Path) -> bytes:
        """A block from any copy that has it, which is then written over the bad one."""
        if found := self._find(run, block, sorted(self._paths, key=lambda each: each == bad)):
            self._repair(bad, run, block, *found)
            return found[0]
        raise ObjectLost(
            f"a part of dataset {self._dataset!r} has been withdrawn, or is damaged or missing in "
            "every copy: open the dataset again, and if that does not help, ask the steward to "
            "restore it from a backup"
        )

    def _find(self, run: Run, block: int, paths: Sequence[Path]) -> tuple[bytes, bytes] | None:
        """A block's true bytes and its checksum, which may be in different copies."""
        blocks = range(block, block + 1)
        data, table = run.regions_of(blocks)
        contents: list[bytes] = []
        checksums: list[bytes] = []
        for path in paths:
            self._reopen(path)
            if (path, True) in self._descriptors:
                self._reopen(path, is_direct=True)
            contents += self._whole(path, *data)
            checksums += self._whole(path, *table)
            for content, checksum in itertools.product(contents, checksums):
                if not bad_blocks(run, blocks, memoryview(content), checksum):
                    return content, checksum
        return None

    def _whole(self, path: Path, offset: int, size_bytes: int) -> Iterator[bytes]:
        """Those bytes of a copy, if it gives them all."""
        content, descriptor = bytearray(size_bytes), self._descriptors.get((path, False))
        try:
            if descriptor is not None and os.preadv(descriptor, [content], offset) == size_bytes:
                yield bytes(content)
        except OSError as error:
            raise_unless_damage(error)

    def _descriptor(self, path: Path, *, is_direct: bool = False) -> int | None:
        if (path, is_direct) not in self._descriptors:
            self._reopen(path, is_direct=is_direct)
        return self._descriptors.get((path, is_direct))

    def _reopen(self, path: Path, *, is_direct: bool = False) -> None:
        """The file may have been replaced. Other threads may be using the descriptor's number."""
        try:
            with opened(path) as fresh, self._lock:
                # Reading ahead would fetch many times the bytes that a gather needs.
                os.posix_fadvise(fresh, 0, 0, os.POSIX_FADV_RANDOM)
                if is_direct:
                    bypass_cache(fresh)
                if (path, is_direct) in self._descriptors:
                    os.dup2(fresh, self._descriptors[path, is_direct], inheritable=False)
                else:
                    self._descriptors[path, is_direct] = os.dup(fresh)
        except OSError as error:
            raise_unless_damage(error)


def _close_all(descriptors: dict[tuple[Path, bool], int]) -> None:
    for descriptor in descriptors.values():
        with contextlib.suppress(OSError):
            os.close(descriptor)


def _bad_on_disk(path: Path, run: Run, blocks: range) -> Sequence[int]:
    """The page cache may hold good pages over a disk that has rotted."""
    data, table = run.regions_of(blocks)
    try:
        with opened(path) as descriptor:
            bypass_cache(descriptor)
            content, checksums = _read_aligned(descriptor, *data), _read_aligned(descriptor, *table)
    except OSError as error:
        raise_unless_damage(error)
        return blocks
    if (len(content), len(checksums)) != (data[1], len(blocks) * CHECKSUM_BYTES):
        return blocks
    return bad_blocks(run, blocks, content, checksums)


def _read_aligned(descriptor: int, offset: int, size_bytes: int) -> memoryview:
    before = offset % mmap.PAGESIZE
    buffer = new_buffer(before + size_bytes + -(before + size_bytes) % mmap.PAGESIZE)
    return buffer[: os.preadv(descriptor, [buffer], offset - before)][before : before + size_bytes]
