"""Reads tensors in pieces, since the memory that rules take is outside the session's quota."""

from collections.abc import Collection, Iterator

import torch
from torch import Tensor

ELEMENTS_MAX = 1 << 18


def along(values: Tensor, axes: Collection[int]) -> Iterator[Tensor]:
    """Views that make up the values, as small as cuts along these axes can make them."""
    axis = min((at for at in axes if values.shape[at] > 1), default=None)
    if axis is None or values.numel() <= ELEMENTS_MAX:
        yield values
        return
    step = max(ELEMENTS_MAX * values.shape[axis] // values.numel(), 1)
    for start in range(0, values.shape[axis], step):
        yield from along(values.narrow(axis, start, min(step, values.shape[axis] - start)), axes)


def counts(matrix: Tensor, axis: int) -> Tensor:
    """`matrix.sum(axis)` of booleans, which would copy them all as integers."""
    return torch.cat([piece.sum(axis, dtype=torch.int32) for piece in along(matrix, [1 - axis])])
