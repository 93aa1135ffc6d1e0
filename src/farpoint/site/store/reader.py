"""An open dataset: readers that give its fields' checked bytes. All of them wait for the disk."""

import abc
import bisect
import contextlib
import functools
import itertools
import weakref
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import msgspec
import torch
import xxhash

from farpoint.errors import ObjectLost, OperationFailed
from farpoint.site.durable import write_all
from farpoint.site.store._blocks import ALIGNMENT_BYTES
from farpoint.site.store._cache import SMALL_IMAGE_BYTES_MAX, Cache
from farpoint.site.store._chunks import new_buffer
from farpoint.site.store._direct import Bypass
from farpoint.site.store._folder import Scratch
from farpoint.site.store._manifest import Description, Extent
from farpoint.site.store._pager import (
    PAGING_BYTES_MIN,
    PASSES_MAX,
    Pager,
    can_page,
    paging_bytes,
    require_paging,
)
from farpoint.site.store._segment import Segment
from farpoint.site.store._tensors import mapped
from farpoint.site.store._turning import turned_pieces
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB

__all__ = [
    "PAGING_BYTES_MIN",
    "PASSES_MAX",
    "FieldReader",
    "Group",
    "Reader",
    "Stored",
    "StoredView",
    "can_page",
    "require_paging",
]

_READ_BYTES_MAX = 4 * MIB
_FILLERS = 4
_LONE_IMAGES_MAX = 64
_PIECE_BYTES_MAX = 32 * MIB
_PIECES_BUDGET_BYTES = 256 * MIB


class Reader(abc.ABC):
    """The bytes of a storage that never changes. Safe for any number of threads."""

    layout: Layout
    depth = 0
    """How many other readers its bytes pass through."""
    held_bytes = 0
    """The memory that it and those keep for one session."""

    @abc.abstractmethod
    def read(self, start: int, into: memoryview) -> None:
        """Fill `into` from that byte."""


class FieldReader(Reader):
    """One field of one revision."""

    def __init__(
        self,
        layout: Layout,
        extents: Sequence[Extent],
        segments: Mapping[str, Segment],
        cache_bytes: int,
    ) -> None:
        self.layout = layout
        self._bypass = Bypass(layout.span_bytes, cache_bytes)
        self._segments = segments
        starts = list(itertools.accumulate((each.end - each.start for each in extents), initial=0))
        # An earlier revision ends before the newest does.
        count = bisect.bisect_left(starts, layout.span_bytes)
        self.extents, self._starts = extents[:count], starts[:count]
        self.read_moved: Callable[[int, memoryview], bool] = lambda start, into: False
        """Tried for bytes that are no longer where they were."""

    def eraser(self) -> Callable[[], None]:
        """What erases a save's field from files that were removed, but that its other fields'
        readers hold open. It keeps none of them open itself."""
        places = [(weakref.ref(self._segments[each.run.segment]), each) for each in self.extents]

        def erase() -> None:
            for reference, extent in places:
                if segment := reference():
                    segment.erase_if_removed(extent.run.regions_of(extent.blocks))

        return erase

    def when_closed(self, call: Callable[[], object]) -> None:
        """Once no field of this opening can be read any more."""
        for segment in self._segments.values():
            weakref.finalize(segment, call)

    def read(self, start: int, into: memoryview) -> None:
        if not 0 <= start <= self.layout.span_bytes - len(into):
            raise OperationFailed("a view lies outside its storage")
        try:
            while into:
                at = bisect.bisect_right(self._starts, start) - 1
                extent = self.extents[at]
                first = extent.start + start - self._starts[at]
                run, step_bytes = extent.run, extent.run.block_bytes
                end = min(extent.end, (first + _READ_BYTES_MAX) // step_bytes * step_bytes)
                piece, into = into[: end - first], into[end - first :]
                try:
                    self._segments[run.segment].read(
                        run, first, piece, self._bypass.takes(len(piece))
                    )
                except ObjectLost:
                    if not self.read_moved(start, piece):
                        raise
                start += len(piece)
        except OSError as error:
            raise OperationFailed(f"a store's disk failed: {error.strerror}") from None

    def rows(self, rows: Sequence[int]) -> torch.Tensor:
        """A new tensor with these records."""
        shape = self.layout.shape
        result = tensors.allocate(Layout.contiguous(self.layout.dtype, (len(rows), *shape[1:])))
        memory, record_bytes = tensors.memory(result), self.layout.span_bytes // max(shape[0], 1)
        for at, row in enumerate(rows):
            self.read(row * record_bytes, memory[at * record_bytes : (at + 1) * record_bytes])
        return result


@dataclass(frozen=True)
class StoredView:
    """A view of a field, none of which need be in memory."""

    reader: Reader
    layout: Layout
    offset: int = 0

    def copy(self, layout: Layout) -> torch.Tensor:
        """Its value in a new tensor, whose layout is contiguous or else `tensors.packed`."""
        result = tensors.allocate(layout)
        if not layout.elements:
            return result
        if layout == self.layout:
            self.reader.read(self.offset, tensors.memory(result))
        elif self.layout.is_dense:
            result.copy_(self._span())
        else:
            flat, done = result.view(-1), 0
            for piece in self.pieces():
                flat[done : done + piece.numel()].view(piece.shape).copy_(piece)
                done += piece.numel()
        return result

    def pieces(self, scratch: Scratch | None = None) -> Iterator[torch.Tensor]:
        """Its elements in row-major order, in bounded memory.

        Without `scratch`, a large view whose rows lie among each other is read once for each piece.
        """
        layout = self.layout
        if layout.span_bytes <= _PIECE_BYTES_MAX:
            yield self._span()
            return
        row = msgspec.structs.replace(layout, shape=layout.shape[1:], stride=layout.stride[1:])
        step_bytes = layout.stride[0] * layout.item_bytes
        if layout.shape[0] > 1 and row.span_bytes > step_bytes:
            if layout.span_bytes <= _PIECES_BUDGET_BYTES:
                yield self._span()
            elif scratch is None:
                yield from self._paged_pieces()
            else:
                with scratch() as file:
                    yield from turned_pieces(layout, self._span_of, file, _PIECE_BYTES_MAX)
            return
        rows = _PIECE_BYTES_MAX // max(step_bytes, row.span_bytes)
        for first in range(0, layout.shape[0], max(rows, 1)):
            shape = (min(rows, layout.shape[0] - first), *row.shape)
            part = msgspec.structs.replace(layout, shape=shape) if rows else row
            yield from StoredView(self.reader, part, self.offset + first * step_bytes).pieces(
                scratch
            )

    @property
    def paging_bytes(self) -> int:
        """The most memory that paging it could use well."""
        return min(
            paging_bytes(self._outermost[1] * torch.get_num_threads()), self.layout.span_bytes
        )

    def pager(self, budget_bytes: int) -> tuple[Pager, torch.Tensor]:
        """The view over memory that is filled as it is read. See `Pager` before touching it."""
        require_paging()
        before = self.offset % ALIGNMENT_BYTES
        start, size_bytes = self.offset - before, before + self.layout.span_bytes
        pager = Pager(
            lambda at, into: self.reader.read(start + at, into),
            size_bytes,
            max(self._outermost[0] * self.layout.item_bytes, 1),
            budget_bytes,
            torch.get_num_threads(),
        )
        whole = torch.frombuffer(pager.memory, dtype=torch.uint8)
        return pager, tensors.view(whole, self.layout, before)

    @property
    def _outermost(self) -> tuple[int, int]:
        """The stride and size of the axis with the longest stride."""
        axes = zip(self.layout.stride, self.layout.shape, strict=True)
        return max(((step, size) for step, size in axes if size > 1), default=(0, 1))

    def _span(self) -> torch.Tensor:
        span = torch.empty(self.layout.span_bytes, dtype=torch.uint8, device="cpu")
        if len(span):
            self.reader.read(self.offset, tensors.memory(span))
        return tensors.view(span, self.layout)

    def _span_of(self, part: Layout, offset: int) -> torch.Tensor:
        return StoredView(self.reader, part, self.offset + offset)._span()

    def _paged_pieces(self) -> Iterator[torch.Tensor]:
        """For rows that lie among each other, as those of a transposed field do."""
        pager, whole = self.pager(_PIECES_BUDGET_BYTES)
        with contextlib.closing(pager):
            for part in _split(whole):
                piece = part.clone(memory_format=torch.contiguous_format)
                pager.check()
                pager.begin_next_kernel()
                yield piece


def _split(tensor: torch.Tensor) -> Iterator[torch.Tensor]:
    if rows := _PIECE_BYTES_MAX // tensor[0].nbytes:
        yield from tensor.split(rows)
    else:
        for row in tensor:
            yield from _split(row)


class Group:
    """Fields that enter the cache together: a large one alone, or small ones in one image."""

    def __init__(self, cache: Cache, readers: Sequence[FieldReader]) -> None:
        self._cache = cache
        sizes = [
            each.layout.span_bytes + -each.layout.span_bytes % ALIGNMENT_BYTES for each in readers
        ]
        self._offsets = dict(zip(readers, itertools.accumulate(sizes, initial=0), strict=False))
        self.size_bytes = sum(sizes)
        self.is_small = self.size_bytes <= SMALL_IMAGE_BYTES_MAX
        self.fits = cache.could_hold(self.size_bytes)

    def load(self, *, may_read: bool) -> dict[FieldReader, torch.Tensor]:
        """Each field in the cache, where a write kills the process. Empty if they are not there."""
        content = [(each.layout.span_bytes, each.extents) for each in self._offsets]
        key = xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(content))
        try:
            image = self._cache.image(key, self.size_bytes, self._fill if may_read else None)
        except (OSError, MemoryError, RuntimeError, ObjectLost):
            # Reading just what is needed may yet succeed, and otherwise reports the cause.
            return {}
        if image is None:
            return {}
        return {each: mapped(image, offset, each.layout) for each, offset in self._offsets.items()}

    def _fill(self, descriptor: int) -> None:
        parts = [
            (reader, start, min(start + _READ_BYTES_MAX, reader.layout.span_bytes))
            for reader in self._offsets
            for start in range(0, reader.layout.span_bytes, _READ_BYTES_MAX)
        ]

        def fill(share: Sequence[tuple[FieldReader, int, int]]) -> None:
            buffer = new_buffer(_READ_BYTES_MAX)
            for reader, start, end in share:
                reader.read(start, buffer[: end - start])
                write_all(descriptor, self._offsets[reader] + start, buffer[: end - start])

        if self.size_bytes <= 2 * _READ_BYTES_MAX:
            fill(parts)
        else:
            with ThreadPoolExecutor(_FILLERS, "cache") as threads:
                list(threads.map(fill, (parts[first::_FILLERS] for first in range(_FILLERS))))


class Stored:
    """An open dataset. Opening it has read none of its data."""

    def __init__(
        self, description: Description, readers: dict[str, FieldReader], cache: Cache
    ) -> None:
        self.description = description
        self.name, self.version, self.owner = (
            description.name,
            description.version,
            description.owner,
        )
        self.readers = readers
        """For every field that has not been erased."""
        self._cache = cache

    @functools.cached_property
    def fields(self) -> dict[str, torch.Tensor]:
        """A copy of every field, whole. Sessions use `readers`."""
        return {
            name: StoredView(reader, reader.layout).copy(reader.layout)
            for name, reader in self.readers.items()
        }

    def groups(self, apart: Collection[str] = ()) -> dict[Reader, Group]:
        """Small fields share an image, because a process may have only so many mappings.

        One that is `apart` must not stay in memory for another's sake. Too many stay on disk.
        """
        batches = [[self.readers[each]] for each in itertools.islice(apart, _LONE_IMAGES_MAX)]
        others = [reader for field, reader in self.readers.items() if field not in apart]
        room_bytes, most_bytes = 0, min(SMALL_IMAGE_BYTES_MAX, self._cache.limit_bytes // 8)
        for reader in sorted(others, key=lambda each: each.layout.span_bytes):
            size_bytes = reader.layout.span_bytes + ALIGNMENT_BYTES
            if size_bytes > room_bytes:
                batches.append([])
                room_bytes = most_bytes
            batches[-1].append(reader)
            room_bytes -= size_bytes
        groups = [Group(self._cache, batch) for batch in batches]
        return {each: group for group, batch in zip(groups, batches, strict=True) for each in batch}
