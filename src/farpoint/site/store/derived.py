"""Readers that give the bytes of a copy, in another type or of some rows, without making it."""

from collections.abc import Iterator

import numpy as np
import numpy.typing as npt
import torch
from msgspec.structs import replace

from farpoint.site.store.reader import Reader, StoredView
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB

_SOURCE_BYTES_MAX = MIB
_GATHERED_ELEMENTS_MAX = 1 << 20
_SERIAL_ELEMENTS_MAX = 1 << 15
"""PyTorch copies more on OpenMP's threads, and ends the process if it has no memory for those."""


class MemoryReader(Reader):
    """For a storage that is in memory, and that nothing writes to meanwhile."""

    def __init__(self, tensor: torch.Tensor, size_bytes: int) -> None:
        self.layout = Layout.contiguous("uint8", (size_bytes,))
        self._memory = tensors.memory(tensors.view(tensor, self.layout))

    def read(self, start: int, into: memoryview) -> None:
        into[:] = self._memory[start : start + len(into)]


class RowsReader(Reader):
    def __init__(self, source: Reader, starts: bytes, layout: Layout) -> None:
        """`starts` has each row's offset in the source, as 64-bit integers."""
        self.layout, self.depth = layout, source.depth + 1
        self.held_bytes = source.held_bytes + len(starts)
        self._source, self._starts = source, memoryview(starts).cast("q")
        self._row_bytes = layout.span_bytes // len(self._starts)

    def read(self, start: int, into: memoryview) -> None:
        while into:
            row, within = divmod(start, self._row_bytes)
            piece, into = into[: self._row_bytes - within], into[self._row_bytes - within :]
            self._source.read(self._starts[row] + within, piece)
            start += len(piece)


class ConvertedReader(Reader):
    def __init__(self, source: StoredView, layout: Layout, through: str | None = None) -> None:
        """`layout` is dense, and has the source's shape. Values become `through` on their way."""
        self.layout, self.depth = layout, source.reader.depth + 1
        self.held_bytes = source.reader.held_bytes
        self._through = through
        given = source.layout
        axes = sorted(range(len(layout.shape)), key=lambda axis: -layout.stride[axis])
        shape, stride = (tuple(each[axis] for axis in axes) for each in (given.shape, given.stride))
        self._source = StoredView(source.reader, Layout(given.dtype, shape, stride), source.offset)
        """Its row-major order is the order of the copy's memory."""

    def read(self, start: int, into: memoryview) -> None:
        if not into:
            return
        item_bytes = self.layout.item_bytes
        if (before := start % item_bytes) or len(into) % item_bytes:
            whole = memoryview(bytearray(-(-(before + len(into)) // item_bytes) * item_bytes))
            self.read(start - before, whole)
            into[:] = whole[before : before + len(into)]
            return
        first, source = start // item_bytes, self._source.layout
        places = torch.frombuffer(into, dtype=tensors.DTYPES[self.layout.dtype])
        for place in places.split(_GATHERED_ELEMENTS_MAX):
            # NumPy gathers the elements, since it never starts threads.
            gathered = left = np.empty(len(place), f"V{source.item_bytes}")
            for box in _boxes(self._source, first, len(place)):
                _gather(box, left[: box.layout.elements].reshape(box.layout.shape))
                left = left[box.layout.elements :]
            values = torch.from_numpy(gathered.view(np.uint8)).view(tensors.DTYPES[source.dtype])
            parts = values.split(_SERIAL_ELEMENTS_MAX)
            if self._through:
                parts = [each.to(tensors.DTYPES[self._through]) for each in parts]
            torch._foreach_copy_(place.split(_SERIAL_ELEMENTS_MAX), parts)
            first += len(place)


def _boxes(view: StoredView, first: int, count: int) -> Iterator[StoredView]:
    """Views that cover so many elements from `first`, in row-major order."""
    layout = view.layout
    row = replace(layout, shape=layout.shape[1:], stride=layout.stride[1:])
    while count:
        at, within = divmod(first, row.elements)
        if not within and (rows := count // row.elements):
            taken = rows * row.elements
            yield _narrowed(view, 0, at, rows)
        else:
            taken = min(row.elements - within, count)
            offset = _narrowed(view, 0, at, 1).offset
            yield from _boxes(StoredView(view.reader, row, offset), within, taken)
        first, count = first + taken, count - taken


def _gather(box: StoredView, into: npt.NDArray[np.void]) -> None:
    layout = box.layout
    if layout.is_contiguous() and into.flags.c_contiguous:
        box.reader.read(box.offset, into.reshape(-1).view(np.uint8).data)
    elif layout.span_bytes <= _SOURCE_BYTES_MAX:
        span = np.empty(layout.span_bytes, np.uint8)
        box.reader.read(box.offset, span.data)
        strides = [each * layout.item_bytes for each in layout.stride]
        into[...] = np.ndarray(layout.shape, into.dtype, span, 0, strides)
    else:
        axis = int(np.argmax(np.multiply(layout.stride, np.greater(layout.shape, 1))))
        half = layout.shape[axis] // 2
        for first, part in zip((0, half), np.split(into, [half], axis), strict=True):
            _gather(_narrowed(box, axis, first, part.shape[axis]), part)


def _narrowed(view: StoredView, axis: int, first: int, size: int) -> StoredView:
    layout = view.layout
    shape = (*layout.shape[:axis], size, *layout.shape[axis + 1 :])
    offset = view.offset + first * layout.stride[axis] * layout.item_bytes
    return StoredView(view.reader, replace(layout, shape=shape), offset)
