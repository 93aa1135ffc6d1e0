"""Lays tensors end to end, so that many travel as one and a large one travels in pieces."""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple, Self

import torch
from torch import Tensor

PACKED_BYTES_MAX = 256 << 20
"""Well below what one fetch or transfer may carry."""


class Form(NamedTuple):
    """What packing loses of a tensor."""

    dtype: torch.dtype
    shape: Sequence[int]
    stride: Sequence[int] | None
    """None if it is contiguous."""

    @classmethod
    def of(cls, tensor: Tensor) -> Self:
        return cls(tensor.dtype, tensor.shape, None if tensor.is_contiguous() else tensor.stride())


def lengths_up_to(total: int, longest: int) -> list[int]:
    """The fewest nearly equal lengths that make up `total`."""
    return equal_lengths(total, max(1, math.ceil(total / longest)))


def equal_lengths(total: int, count: int) -> list[int]:
    return [total // count + (index < total % count) for index in range(count)]


def recut(segments: Sequence[Tensor], lengths: Iterable[int]) -> Iterator[list[Tensor]]:
    """For each length, the views that cover that many more elements of these 1-D segments."""
    index = start = 0
    for length in lengths:
        run = []
        while length:
            segment = segments[index]
            end = min(segment.shape[0], start + length)
            if end > start:
                run.append(segment if end - start == segment.shape[0] else segment[start:end])
            length -= end - start
            index, start = (index + 1, 0) if end == segment.shape[0] else (index, end)
        yield run or [segments[0].new_empty(0)]


def positions_by_dtype(items: Iterable[Tensor | Form]) -> dict[torch.dtype, list[int]]:
    positions: dict[torch.dtype, list[int]] = {}
    for position, item in enumerate(items):
        positions.setdefault(item.dtype, []).append(position)
    return positions


@torch.no_grad()
def pack(tensors: Sequence[Tensor]) -> list[Tensor]:
    """A copy of the values, as a few 1-D segments."""
    segments = []
    for dtype, positions in positions_by_dtype(tensors).items():
        flats = [tensors[position].reshape(-1) for position in positions]
        total = sum(flat.shape[0] for flat in flats)
        lengths = lengths_up_to(total, PACKED_BYTES_MAX // dtype.itemsize)
        segments += [torch.cat(run) for run in recut(flats, lengths)]
    return segments


@torch.no_grad()
def unpack(segments: Sequence[Tensor], forms: Sequence[Form]) -> list[Tensor]:
    """The reverse of `pack`.

    Each result is a copy. As views of a segment they would share its failures and its label, and
    lie at offsets at which some kernels round differently.
    """
    tensors: dict[int, Tensor] = {}
    for dtype, positions in positions_by_dtype(forms).items():
        own = [segment for segment in segments if segment.dtype == dtype]
        runs = recut(own, [math.prod(forms[position].shape) for position in positions])
        for position, run in zip(positions, runs, strict=True):
            tensors[position] = shaped(torch.cat(run), forms[position])
    return [tensors[position] for position in range(len(forms))]


def shaped(flat: Tensor, form: Form) -> Tensor:
    """The values in the form's shape and order of axes. It may be a view of `flat`."""
    if form.stride is None:
        return flat.view(form.shape)
    dense = torch.empty_like(torch.empty_strided(form.shape, form.stride, device="meta"))
    return flat.new_empty_strided(form.shape, dense.stride()).copy_(flat.view(form.shape))
