"""Stand-ins with which the interpreter checks a call whose operands are not in memory."""

import copy
import dataclasses
from collections.abc import Callable

import torch

from farpoint.site.executor.definitions import Runnable
from farpoint.site.executor.heap import Cell
from farpoint.site.executor.workspace import Results
from farpoint.wire import tensors
from farpoint.wire.layout import Layout

RULE_ELEMENTS_MAX = 1 << 22
"""A label rule may read the values of an operand with one element a record."""


class _Lent(Cell):
    def view(self, layout: Layout, offset: object) -> torch.Tensor:
        return self.tensor


def lent_cell(cell: Cell, tensor: torch.Tensor) -> Cell:
    """Stands for the cell during one call, whose view of it is `tensor`."""
    return _Lent(tensor, None, cell.label, cell.size_bytes, writable=False)


def stand_in(layout: Layout) -> torch.Tensor:
    """For the label rule, which takes no more than the shape from it."""
    return torch.zeros((), dtype=tensors.DTYPES[layout.dtype], device="cpu").expand(layout.shape)


def running_as(defined: Runnable, run: Callable[..., Results]) -> Runnable:
    kernel = copy.copy(defined.kernel)
    kernel.run = run
    return dataclasses.replace(defined, kernel=kernel)
