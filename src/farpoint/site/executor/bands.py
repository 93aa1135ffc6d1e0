"""Reductions of a paged operand that would read all of it again for each of their outputs.

These kernels finish one output before they begin the next, so `x.std(0)` walks down one column
after another. No output depends on another column. They therefore give the same bits on a band of
columns at a time, copied into memory.
"""

from collections.abc import Sequence
from typing import NamedTuple

import torch

from farpoint.site.executor.workspace import Results
from farpoint.site.kernels.kernels import Kernel
from farpoint.site.store.reader import PASSES_MAX
from farpoint.wire import tensors

_BY_COLUMN = (
    *("std", "var", "std_mean", "var_mean", "linalg_vector_norm"),
    *("max", "min", "aminmax", "argmax", "argmin"),
)


class Bands(NamedTuple):
    kernel: Kernel
    axis: int
    """The operand's axis that is cut, which the results keep."""
    reduced: frozenset[int]
    number: int
    size_bytes: int
    """Of the largest."""

    def run(
        self, operand: torch.Tensor, buffer: torch.Tensor, scalars: Sequence[int | float]
    ) -> Results:
        kernel, layouts = self.kernel, self.kernel.results or ()
        results = [tensors.allocate(layout) for layout in layouts]
        axis = self.axis
        if len(layouts[0].shape) < operand.dim():
            axis -= sum(each < axis for each in self.reduced)
        places = zip(*(each.tensor_split(self.number, axis) for each in results), strict=True)
        for band, into in zip(operand.tensor_split(self.number, self.axis), places, strict=True):
            # The order of its memory decides the order of the arithmetic.
            stride = torch.empty_like(band, device="meta").stride()
            copy = buffer.view(band.dtype).as_strided(band.shape, stride).copy_(band)
            arguments = kernel.arguments([copy], scalars)
            returned = kernel.operation.overload(arguments.pop("self"), **arguments)
            for place, part in zip(into, tensors.flatten(returned), strict=True):
                place.copy_(part)
        return results


def bands_of(kernel: Kernel, scalars: Sequence[object], room_bytes: int) -> Bands | None:
    """None unless the call is such a reduction, and few enough bands fit in that room."""
    if kernel.operation.packet not in _BY_COLUMN or kernel.written or not kernel.results:
        return None
    operand, *others = kernel.operands
    dim = kernel.arguments(range(len(kernel.operands)), scalars).get("dim")
    named = [dim] if isinstance(dim, int) else dim
    if others or not named or operand.is_signed:
        return None
    reduced = frozenset(each % len(operand.shape) for each in named)
    axes = [axis for axis, size in enumerate(operand.shape) if size > 1]
    axes.sort(key=operand.stride.__getitem__)
    # Along the innermost axis it reads straight through. Expanded axes have no order to keep.
    if not axes or axes[0] in reduced or not operand.stride[axes[0]]:
        return None
    for axis in reversed([each for each in axes if each not in reduced]):
        size = operand.shape[axis]
        slice_bytes = operand.elements // size * operand.item_bytes
        # With one output, PyTorch would share its elements among threads. Axes of one merge, too.
        if (width := room_bytes // slice_bytes) >= min(3, size):
            number = -(-size // width)
            if number <= PASSES_MAX:
                return Bands(kernel, axis, reduced, number, -(-size // number) * slice_bytes)
    return None
