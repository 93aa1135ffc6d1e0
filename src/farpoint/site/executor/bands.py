"""Reductions of a paged operand that would read all of it again for every few outputs.

`x.std(0)` walks down one column after another, and `x.mean(0)` down 128 bytes of them. A sum over
axes 0 and 2 takes one run of each record. No output depends on another column's values. So they run
on a band of columns at a time, copied into memory, wherever the cut leaves the order of the
arithmetic, and with it the bits, as they were.
"""

import itertools
import math
import mmap
from collections.abc import Sequence
from typing import NamedTuple

import torch

from farpoint.site.executor.workspace import Results
from farpoint.site.kernels.kernels import Kernel
from farpoint.site.store.reader import PASSES_MAX
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.limits import KIB

_BY_COLUMN = (
    *("std", "var", "std_mean", "var_mean", "linalg_vector_norm"),
    *("max", "min", "aminmax", "argmax", "argmin"),
)
_BY_GROUPS = ("sum", "mean")
"""They add whole groups of columns in one order, and the columns left at the end in another."""
_GROUP_COLUMNS = 32
_BY_RUNS = (*_BY_COLUMN, *_BY_GROUPS, "amax", "amin")
"""With the innermost axis reduced, they take one run of it after another for each output."""
_NARROW_BYTES, _SLAB_BYTES = 64 * KIB, 256 * KIB
"""A band with less of each row is cut from slabs that are first touched in order, so that the
pager loads them in large reads."""


class Bands(NamedTuple):
    kernel: Kernel
    shape: tuple[int, ...]
    """The operand's, or that of a table with its elements."""
    reduced: tuple[int, ...]
    axis: int
    cuts: Sequence[int]
    """Along that axis, with both ends."""

    @property
    def size_bytes(self) -> int:
        """Of the largest."""
        width = max(stop - start for start, stop in itertools.pairwise(self.cuts))
        slice_elements = math.prod(self.shape) // self.shape[self.axis]
        return width * slice_elements * self.kernel.operands[0].item_bytes

    def run(
        self, operand: torch.Tensor, buffer: torch.Tensor, scalars: Sequence[int | float]
    ) -> Results:
        results = [tensors.allocate(layout) for layout in self.kernel.results or ()]
        kept = [1 if axis in self.reduced else size for axis, size in enumerate(self.shape)]
        for start, stop in itertools.pairwise(self.cuts):
            copy = self._copy(operand.view(self.shape), start, stop - start, buffer)
            arguments = self.kernel.arguments([copy], scalars) | {"keepdim": True}
            if self.kernel.operation.packet in _BY_GROUPS:
                arguments["dim"] = self.reduced
            returned = self.kernel.operation.overload(arguments.pop("self"), **arguments)
            for result, part in zip(results, tensors.flatten(returned), strict=True):
                result.view(kept).narrow(self.axis, start, stop - start).copy_(part)
        return results

    def _copy(
        self, operand: torch.Tensor, start: int, width: int, buffer: torch.Tensor
    ) -> torch.Tensor:
        band = operand.narrow(self.axis, start, width)
        # The order of its memory decides the order of the arithmetic.
        stride = torch.empty_like(band, device="meta").stride()
        copy = buffer.view(band.dtype).as_strided(band.shape, stride)
        outer = max(range(band.ndim), key=lambda at: band.stride(at) * (band.shape[at] > 1))
        row_bytes = operand.stride(outer) * operand.itemsize
        is_narrow = row_bytes * width < _NARROW_BYTES * self.shape[self.axis]
        if outer == self.axis or not is_narrow or row_bytes > _SLAB_BYTES:
            return copy.copy_(band)
        rows = _SLAB_BYTES // row_bytes
        for slab, part in zip(operand.split(rows, outer), copy.split(rows, outer), strict=True):
            # One number of each page, which is too few to be shared among threads.
            span = tensors.layout_of(slab).span_bytes // slab.itemsize
            slab.as_strided((span,), (1,))[:: mmap.PAGESIZE // slab.itemsize].clone()
            part.copy_(slab.narrow(self.axis, start, width))
        return copy


def bands_of(kernel: Kernel, scalars: Sequence[object], room_bytes: int) -> Bands | None:
    """None unless the call is such a reduction, and few enough bands fit in that room."""
    packet, (operand, *others) = kernel.operation.packet, kernel.operands
    if packet not in _BY_RUNS or others or kernel.written or not kernel.results:
        return None
    dim = kernel.arguments([0], scalars).get("dim")
    if not (named := [dim] if isinstance(dim, int) else dim) or operand.is_signed:
        return None
    reduced = tuple(sorted(each % max(len(operand.shape), 1) for each in named))
    pages_bytes = math.prod(operand.shape[:1]) * torch.get_num_threads() * mmap.PAGESIZE
    if reduced == (0,) and operand.is_contiguous() and pages_bytes <= room_bytes:
        # The pager can keep a piece of every row.
        return None
    is_plain_float = operand.dtype == kernel.results[0].dtype in ("float32", "float64")
    axes = [axis for axis, size in enumerate(operand.shape) if size > 1]
    axes.sort(key=operand.stride.__getitem__)
    # Expanded axes have no order to keep.
    if not axes or not operand.stride[axes[0]] or (packet in _BY_GROUPS and not is_plain_float):
        return None
    if axes[0] in reduced:
        # With no reduced axis outside a kept one, it reads straight through. A copy that closed
        # an operand's gaps would join its runs.
        is_straight = set(axes[: len(set(axes) & set(reduced))]) <= set(reduced)
        if is_straight or not operand.is_dense:
            return None
    elif packet in _BY_GROUPS:
        return _of_a_table(kernel, reduced, kernel.results[0], room_bytes)
    elif packet not in _BY_COLUMN:
        return None
    return _along_an_axis(kernel, reduced, axes, room_bytes)


def _of_a_table(
    kernel: Kernel, reduced: tuple[int, ...], result: Layout, room_bytes: int
) -> Bands | None:
    operand = kernel.operands[0]
    if not (reduced == tuple(range(len(reduced))) and operand.is_contiguous()):
        return None
    rows, columns = operand.elements // result.elements, result.elements
    # Threads share a band's columns, and the last must get a whole group before what is left.
    unit = _GROUP_COLUMNS * 2 * torch.get_num_threads()
    units = columns // unit
    widest = (room_bytes // (rows * operand.item_bytes) - columns % unit) // unit
    if not (cuts := _cuts(units, widest)):
        return None
    return Bands(kernel, (rows, columns), (0,), 1, [*(unit * each for each in cuts[:-1]), columns])


def _along_an_axis(
    kernel: Kernel, reduced: tuple[int, ...], axes: list[int], room_bytes: int
) -> Bands | None:
    """`axes` are those longer than 1, the innermost first."""
    operand = kernel.operands[0]
    for axis in reversed([each for each in axes if each not in reduced]):
        size = operand.shape[axis]
        widest = room_bytes // (operand.elements // size * operand.item_bytes)
        # No band may be one wide: PyTorch shares a single output's elements among threads.
        if widest >= min(3, size) and (cuts := _cuts(size, widest)):
            return Bands(kernel, operand.shape, reduced, axis, cuts)
    return None


def _cuts(size: int, widest: int) -> list[int]:
    """Into the fewest equal parts. Empty if those are too many."""
    if not 0 < size <= widest * PASSES_MAX:
        return []
    count = -(-size // widest)
    return [size * at // count for at in range(count + 1)]
