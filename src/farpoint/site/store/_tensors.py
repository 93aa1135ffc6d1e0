"""Between tensors and the store's bytes.

It is imported on first use, so that a steward who lists, grants or deletes never waits for PyTorch.
"""

import mmap
import warnings
from collections.abc import Iterator, Mapping
from typing import Protocol, runtime_checkable

import torch

from farpoint.errors import OperationFailed
from farpoint.site.store._chunks import CHUNK_BYTES
from farpoint.site.store._folder import Scratch
from farpoint.site.store._manifest import contiguous
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES, memory

__all__ = ["DTYPES", "Values", "layouts", "mapped", "pieces", "tensors_in"]

_NAMES = {dtype: name for name, dtype in DTYPES.items()}

# PyTorch has no read-only tensors. The mapping enforces what the warning asks for.
warnings.filterwarnings("ignore", "The given buffer is not writable", UserWarning)


@runtime_checkable
class Streamed(Protocol):
    """Values that need not all be in memory at once."""

    @property
    def layout(self) -> Layout: ...

    def pieces(self, scratch: Scratch) -> Iterator[torch.Tensor]:
        """The elements in row-major order."""


Values = torch.Tensor | Streamed


def layouts(fields: Mapping[str, Values]) -> dict[str, Layout]:
    return {field: _layout(field, values) for field, values in fields.items()}


def _layout(field: str, values: Values) -> Layout:
    if isinstance(values, torch.Tensor):
        if values.layout == torch.strided and values.is_cpu and values.dtype in _NAMES:
            return contiguous(_NAMES[values.dtype], tuple(values.shape))
    elif isinstance(values, Streamed):
        return contiguous(values.layout.dtype, values.layout.shape)
    raise OperationFailed(
        f"field {field!r} must be a dense CPU tensor of one of {', '.join(DTYPES)}"
    )


def tensors_in(values: Values, scratch: Scratch) -> Iterator[torch.Tensor]:
    return iter([values]) if isinstance(values, torch.Tensor) else values.pieces(scratch)


def pieces(values: torch.Tensor) -> Iterator[memoryview]:
    """The bytes in row-major order. What must be copied for that is copied a chunk at a time."""
    if values.is_contiguous() and not (values.is_conj() or values.is_neg()):
        yield memory(values)
    elif values.nbytes <= CHUNK_BYTES:
        yield memory(values.detach().resolve_conj().resolve_neg().contiguous())
    else:
        rows = CHUNK_BYTES // values[0].nbytes
        for start in range(0, len(values), max(rows, 1)):
            yield from pieces(values[start : start + rows] if rows else values[start])


def mapped(mapping: mmap.mmap, offset_bytes: int, layout: Layout) -> torch.Tensor:
    dtype = DTYPES[layout.dtype]
    if layout.elements == 0:
        return torch.empty(layout.shape, dtype=dtype, device="cpu")
    flat = torch.frombuffer(mapping, dtype=dtype, count=layout.elements, offset=offset_bytes)
    return flat if len(layout.shape) == 1 else flat.view(layout.shape)
