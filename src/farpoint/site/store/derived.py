"""Readers that give the bytes of a copy, in another type or of some rows, without making it."""

from collections.abc import Iterator

import numpy as np
import torch
from msgspec.structs import replace

from farpoint.site.store.reader import Reader, StoredView
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB

_SOURCE_BYTES_MAX = MIB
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
        item_bytes = self.layout.item_bytes
        if (before := start % item_bytes) or len(into) % item_bytes:
            whole = memoryview(bytearray(-(-(before + len(into)) // item_bytes) * item_bytes))
            self.read(start - before, whole)
            into[:] = whole[before : before + len(into)]
            return
        left = torch.frombuffer(into, dtype=tensors.DTYPES[self.layout.dtype])
        for box in _boxes(self._source, start // item_bytes, len(left)):
            parts = _flat(box).split(_SERIAL_ELEMENTS_MAX)
            if self._through:
                parts = [each.to(tensors.DTYPES[self._through]) for each in parts]
            place, left = left[: box.layout.elements], left[box.layout.elements :]
            torch._foreach_copy_(place.split(_SERIAL_ELEMENTS_MAX), parts)


def _boxes(view: StoredView, first: int, count: int) -> Iterator[StoredView]:
    """Views with short spans that cover so many elements from `first`, in row-major order."""
    layout = view.layout
    row = replace(layout, shape=layout.shape[1:], stride=layout.stride[1:])
    step_bytes = layout.stride[0] * layout.item_bytes
    fitting = (_SOURCE_BYTES_MAX - row.span_bytes) // max(step_bytes, 1) + 1
    while count:
        at, within = divmod(first, row.elements)
        offset = view.offset + at * step_bytes
        if not within and (rows := min(count // row.elements, fitting)) > 0:
            taken = rows * row.elements
            yield StoredView(view.reader, replace(layout, shape=(rows, *row.shape)), offset)
        else:
            taken = min(row.elements - within, count)
            yield from _boxes(StoredView(view.reader, row, offset), within, taken)
        first, count = first + taken, count - taken


def _flat(box: StoredView) -> torch.Tensor:
    """NumPy gathers the elements, since it never starts threads."""
    layout, size_bytes = box.layout, box.layout.item_bytes
    span = np.empty(layout.span_bytes, np.uint8)
    box.reader.read(box.offset, span.data)
    strides = [each * size_bytes for each in layout.stride]
    elements = np.ndarray(layout.shape, f"V{size_bytes}", span, 0, strides).ravel()
    return torch.from_numpy(elements.view(np.uint8)).view(tensors.DTYPES[layout.dtype])
