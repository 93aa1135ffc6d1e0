"""Conversions between CPU tensors and their wire form: a layout and raw bytes."""

import ctypes
import functools
import sys
from typing import Any

import torch

from farpoint.wire.layout import ITEM_BYTES, Layout

DTYPES: dict[str, torch.dtype] = {name: getattr(torch, name) for name in ITEM_BYTES}
_Window: Any = ctypes.c_char * sys.maxsize


@functools.lru_cache(maxsize=1 << 16)
def interned(layout: Layout) -> Layout:
    """One object for equal layouts, so that hot paths compare them by identity."""
    return layout


def dtype_name(dtype: torch.dtype) -> str:
    return str(dtype).removeprefix("torch.")


def flatten(outputs: Any) -> list[Any]:
    """What an ATen operation takes or gives: nothing, one item, or items and lists of them."""
    if isinstance(outputs, tuple | list):
        return [leaf for item in outputs for leaf in (item if type(item) is list else (item,))]
    return [] if outputs is None else [outputs]


def layout_of(tensor: torch.Tensor) -> Layout:
    shape, stride = tuple(tensor.shape), tensor.stride()
    return interned(
        Layout(dtype_name(tensor.dtype), shape, stride, tensor.is_conj(), tensor.is_neg())
    )


def view(base: torch.Tensor, layout: Layout, offset_bytes: int = 0) -> torch.Tensor:
    """A view of the storage behind `base`. PyTorch refuses one that passes the storage's end."""
    dtype = DTYPES[layout.dtype]
    if base.dtype != dtype or base.is_conj() or base.is_neg():
        base = torch.empty(0, dtype=dtype, device=base.device).set_(base.untyped_storage())
    tensor = base.as_strided(layout.shape, layout.stride, offset_bytes // layout.item_bytes)
    if layout.conjugated:
        tensor = tensor.conj()
    return torch._neg_view(tensor) if layout.negated else tensor


def allocate(layout: Layout) -> torch.Tensor:
    """Uninitialised memory. PyTorch starts it on the 64-byte boundary that equal bits need."""
    return torch.empty_strided(
        layout.shape, layout.stride, dtype=DTYPES[layout.dtype], device="cpu"
    )


@functools.lru_cache(maxsize=1 << 16)
def packed(layout: Layout) -> Layout:
    """The layout in which a tensor's value travels: its own if dense, else contiguous."""
    if layout.is_dense:
        return interned(Layout(layout.dtype, layout.shape, layout.stride))
    return interned(Layout.contiguous(layout.dtype, layout.shape))


def memory(tensor: torch.Tensor) -> memoryview:
    """The bytes of a dense CPU tensor, in storage order and without a copy."""
    if not tensor.is_cpu or not (tensor.is_contiguous() or layout_of(tensor).is_dense):
        raise TypeError("only a dense CPU tensor is one run of bytes")
    # A tenth of the cost of going through NumPy, which also lacks some of the types.
    window = _Window.from_address(tensor.data_ptr() or 1)
    window.owner = tensor
    return memoryview(window).cast("B")[: tensor.nbytes]


def value_bytes(tensor: torch.Tensor, layout: Layout) -> memoryview:
    """The value of a tensor that has `layout`, as `packed(layout)`. It may share memory."""
    target = packed(layout)
    is_plain = target == layout and not tensor._is_zerotensor()
    return memory(tensor if is_plain else allocate(target).copy_(tensor.detach()))


def from_bytes(layout: Layout, *pieces: bytes | memoryview) -> torch.Tensor:
    """A new tensor of a dense layout, holding a copy of its bytes."""
    tensor = allocate(layout)
    rest = memory(tensor)
    for piece in pieces:
        rest[: len(piece)] = piece
        rest = rest[len(piece) :]
    if rest:
        raise ValueError("the bytes are too few for the layout")
    return tensor
