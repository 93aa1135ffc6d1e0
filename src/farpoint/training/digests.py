"""Shows whether tensors at several sites have equal bits, without moving them."""

from collections.abc import Sequence
from concurrent.futures import Future

import torch
from torch import Tensor

import farpoint as fp
from farpoint.training import packing

_PIECE_ELEMENTS = 1 << 18
"""Hashed at once. That takes about 24 bytes for each."""
_WORDS = {1: torch.uint8, 2: torch.int16}
_ODD = (0x2545F4914F6CDD1D, 0x5851F42D4C957F2D, 0x27BB2EE687B0B0FD)


class Digest:
    """Of some tensors on one device. Making it waits for nothing."""

    def __init__(self, tensors: Sequence[Tensor]) -> None:
        self._forms = [(each.dtype, each.shape) for each in tensors]
        self._hash: Future[Tensor] | None = fp.fetch(_hash(tensors)) if tensors else None

    def value(self) -> str:
        return f"{self._forms} {self._hash and self._hash.result().item()}"


def equal_to_first(groups: Sequence[Sequence[Sequence[Tensor]]]) -> list[list[bool]]:
    """For each group, which has each site's tensors, whether they equal the first site's."""
    digests = [[Digest(own if len(group) > 1 else ()) for own in group] for group in groups]
    values = [[each.value() for each in group] for group in digests]
    return [[each == group[0] for each in group] for group in values]


@torch.no_grad()
def _hash(tensors: Sequence[Tensor]) -> Tensor:
    """The sum of the words, each scrambled with its position. The arithmetic wraps around."""
    device, start = tensors[0].device, 1
    total = torch.zeros((), dtype=torch.int64, device=device)
    for dtype, positions in packing.positions_by_dtype(tensors).items():
        flats = [tensors[position].reshape(-1) for position in positions]
        lengths = packing.lengths_up_to(sum(map(len, flats)), _PIECE_ELEMENTS)
        for run in packing.recut(flats, filter(None, lengths)):
            words = torch.cat(run).view(_WORDS.get(dtype.itemsize, torch.int32))
            mixed = torch.arange(start, start + len(words), device=device).mul_(_ODD[0]).add_(words)
            for factor in _ODD[1:]:
                mixed.mul_(factor).bitwise_xor_(mixed >> 31)
            total, start = total + mixed.sum(), start + len(words)
    return total
