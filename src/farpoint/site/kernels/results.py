"""Makes what a kernel returned into what the heap holds: one new storage for each result."""

from collections.abc import Sequence

import torch
from torch import Tensor

from farpoint.errors import OperationFailed
from farpoint.site.kernels.internals import zeroed_allocations
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import allocate, layout_of, view

ALIGNMENT_BYTES = 64


def aligned(size_bytes: int) -> int:
    return -(-size_bytes // ALIGNMENT_BYTES) * ALIGNMENT_BYTES


def settle(
    name: str,
    returned: Sequence[Tensor | None],
    expected: Sequence[Layout | None] | None,
    operands: Sequence[Tensor],
) -> list[Tensor | None]:
    """The results that `expected` names, or all if it is None, each alone in its storage."""
    taken = {operand.untyped_storage().data_ptr() for operand in operands}
    if expected is None:
        return [None if item is None else _own(item, layout_of(item), taken) for item in returned]
    if len(returned) != len(expected):
        raise OperationFailed(f"{name} gives {len(returned)} results, not {len(expected)}")
    results: list[Tensor | None] = []
    for position, (tensor, layout) in enumerate(zip(returned, expected, strict=True)):
        if layout is None:
            continue
        actual = None if tensor is None else layout_of(tensor)
        if tensor is None or actual is None or not _agrees(actual, layout):
            raise OperationFailed(
                f"result {position} of {name} is {actual} at the site, but the client expected "
                f"{layout}"
            )
        results.append(_own(tensor, layout, taken))
    return results


def _agrees(actual: Layout, expected: Layout) -> bool:
    return actual.dtype == expected.dtype and actual.has_order_of(expected)


def _own(tensor: Tensor, layout: Layout, taken: set[int]) -> Tensor:
    storage = tensor.untyped_storage()
    address = storage.data_ptr()
    if (
        address in taken
        or address % ALIGNMENT_BYTES
        or tensor.storage_offset()
        or storage.nbytes() != layout.span_bytes
        or not layout.is_dense
        or (tensor.is_conj(), tensor.is_neg()) != (layout.conjugated, layout.negated)
    ):
        return copy_as(tensor, layout)
    taken.add(address)
    if tensor.stride() == layout.stride:
        return tensor
    return tensor.as_strided(layout.shape, layout.stride)


def copy_as(tensor: Tensor, layout: Layout) -> Tensor:
    """A copy with this layout on a new storage, with zeros in its gaps."""
    with zeroed_allocations:
        copy = view(allocate(layout), layout)
    # PyTorch refuses to write along an axis of stride 0.
    once = tuple(slice(None if step else 1) for step in layout.stride)
    with torch.no_grad():
        copy[once].copy_(tensor[once])
    return copy
