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


def encode_(blocks: Tensor, bits: int) -> Tensor:
    """Gives the codes, and leaves in `blocks` what they leave out."""
    sizes = blocks.abs()
    if bits == 1:
        scales = sizes.mean(-1, keepdim=True).to(_SCALE)
        # In place, since a comparison that gives booleans is four times slower.
        levels = sizes.eq_(blocks).to(torch.int8).view(torch.uint8)
        multiples = _multiples(levels, bits, blocks.dtype)
    else:
        scales = sizes.amax(-1, keepdim=True) / _largest(bits)
        scales = scales.clamp_min(torch.finfo(_SCALE).tiny).to(_SCALE)
        multiples = (blocks / scales.to(blocks.dtype)).round_()
        levels = multiples.to(torch.int8).view(torch.uint8) + _largest(bits)
    blocks.addcmul_(multiples, scales.to(blocks.dtype), value=-1)
    while bits < 8:
        low, high = levels.chunk(2, -1)
        levels, bits = low.add(high, alpha=1 << bits), 2 * bits
    return torch.cat([levels, scales.view(torch.uint8)], -1)


def factors(codes: Tensor, bits: int, dtype: torch.dtype) -> tuple[Tensor, Tensor]:
    """Their product is the values. It is exact, so a fused `addcmul` rounds as a plain sum does."""
    levels, scales = codes[..., : -_SCALE.itemsize], codes[..., -_SCALE.itemsize :]
    width = 8
    while width > bits:
        width //= 2
        levels = torch.cat([levels & (1 << width) - 1, levels >> width], -1)
    scales = scales.clone(memory_format=torch.contiguous_format).view(_SCALE)
    return _multiples(levels, bits, dtype), scales.to(dtype)


def decode(codes: Tensor, bits: int, dtype: torch.dtype) -> Tensor:
    multiples, scales = factors(codes, bits, dtype)
    return multiples.mul_(scales)


def _multiples(levels: Tensor, bits: int, dtype: torch.dtype) -> Tensor:
    signed = levels + levels - 1 if bits == 1 else levels - _largest(bits)
    return signed.view(torch.int8).to(dtype)


def _largest(bits: int) -> int:
    return (1 << bits - 1) - 1
