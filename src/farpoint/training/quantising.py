"""Blocks of real numbers in 8, 4 or 1 bits each, with one bfloat16 scale for each block.

A block is a row, and so is its code. Rows do not affect each other, so they may be cut among sites
in any way. A value that is not finite makes its scale so, and thereby reaches the weights.
"""

import math

import torch
from torch import Tensor

BITS = (8, 4, 1)
BLOCK_MAX = 512
_SCALE = torch.bfloat16


def block_shape(count: int) -> tuple[int, int]:
    """The fewest equal blocks of whole bytes. Much padding would dilute the scale of signs."""
    blocks = math.ceil(count / BLOCK_MAX)
    return blocks, 8 * math.ceil(count / blocks / 8)


def code_bytes(block: int, bits: int) -> int:
    return block * bits // 8 + _SCALE.itemsize


def encode(blocks: Tensor, bits: int) -> tuple[Tensor, Tensor]:
    """The codes, and the values that they stand for."""
    if bits == 1:
        scales = blocks.abs().mean(-1, keepdim=True).to(_SCALE)
        # In place, since a comparison that gives booleans is four times slower.
        levels = blocks.clone().gt_(0).to(torch.int8).view(torch.uint8)
    else:
        scales = blocks.abs().amax(-1, keepdim=True) / _largest(bits)
        scales = scales.clamp_min(torch.finfo(_SCALE).tiny).to(_SCALE)
        signed = (blocks / scales.to(blocks.dtype)).round_().to(torch.int8)
        levels = signed.view(torch.uint8) + _largest(bits)
    packed, width = levels, bits
    while width < 8:
        low, high = packed.chunk(2, -1)
        packed, width = low.add(high, alpha=1 << width), 2 * width
    codes = torch.cat([packed, scales.view(torch.uint8)], -1)
    return codes, _values(levels, scales, bits, blocks.dtype)


def decode(codes: Tensor, bits: int, dtype: torch.dtype) -> Tensor:
    levels, scales = codes[..., : -_SCALE.itemsize], codes[..., -_SCALE.itemsize :]
    width = 8
    while width > bits:
        width //= 2
        levels = torch.cat([levels & (1 << width) - 1, levels >> width], -1)
    scales = scales.clone(memory_format=torch.contiguous_format).view(_SCALE)
    return _values(levels, scales, bits, dtype)


def _values(levels: Tensor, scales: Tensor, bits: int, dtype: torch.dtype) -> Tensor:
    signed = levels + levels - 1 if bits == 1 else levels - _largest(bits)
    return signed.view(torch.int8).to(dtype).mul_(scales.to(dtype))


def _largest(bits: int) -> int:
    return (1 << bits - 1) - 1
