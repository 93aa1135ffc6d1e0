"""How a tensor lies in its storage.

An id names a storage, never a view. A tensor is a storage id, a byte offset and a `Layout`, so
view operations stay on the client, and poison and labels cover every alias by construction.
"""

import math
from functools import cached_property
from typing import Annotated

import msgspec

DIMENSIONS_MAX = 64
COUNT_MAX = 2**62
ITEM_BYTES = {
    "bool": 1,
    "uint8": 1,
    "int8": 1,
    "int16": 2,
    "uint16": 2,
    "int32": 4,
    "uint32": 4,
    "int64": 8,
    "uint64": 8,
    "float16": 2,
    "bfloat16": 2,
    "float32": 4,
    "float64": 8,
    "complex32": 4,
    "complex64": 8,
    "complex128": 16,
}

Count = Annotated[int, msgspec.Meta(ge=0, le=COUNT_MAX)]
Extents = Annotated[tuple[Count, ...], msgspec.Meta(max_length=DIMENSIONS_MAX)]


class Layout(msgspec.Struct, frozen=True, array_like=True, cache_hash=True, dict=True):
    """Element type, shape and strides (in elements), with PyTorch's lazy sign bits."""

    dtype: str
    shape: Extents
    stride: Extents
    conjugated: bool = False
    negated: bool = False

    def __post_init__(self) -> None:
        if self.dtype not in ITEM_BYTES:
            raise TypeError(f"sites do not hold tensors of type {self.dtype}")
        if len(self.shape) != len(self.stride):
            raise ValueError("shape and stride differ in length")
        if len(self.shape) > DIMENSIONS_MAX or max(self.shape + self.stride, default=0) > COUNT_MAX:
            raise ValueError(
                f"a tensor at a site has {DIMENSIONS_MAX} axes at most, of up to 2**62 elements"
            )
        # No quota stops an empty tensor, and PyTorch overflows as it counts the elements.
        if 0 in self.shape and math.prod(filter(None, self.shape)) > COUNT_MAX:
            raise ValueError("an empty tensor's other axes may have 2**62 elements at most")

    @classmethod
    def contiguous(cls, dtype: str, shape: tuple[int, ...]) -> "Layout":
        """A stride stops at the limit: such a tensor is too large for any quota."""
        sizes = [max(size, 1) for size in shape]
        strides = (math.prod(sizes[axis + 1 :]) for axis in range(len(shape)))
        return cls(dtype, shape, tuple([min(stride, COUNT_MAX) for stride in strides]))

    def has_order_of(self, other: "Layout") -> bool:
        """Equal in shape, and in every stride that addresses anything."""
        if self.shape != other.shape:
            return False
        steps = zip(self.shape, self.stride, other.stride, strict=True)
        return 0 in self.shape or all(size == 1 or mine == theirs for size, mine, theirs in steps)

    def is_contiguous(self) -> bool:
        return self.has_order_of(Layout.contiguous(self.dtype, self.shape))

    @cached_property
    def item_bytes(self) -> int:
        return ITEM_BYTES[self.dtype]

    @cached_property
    def is_signed(self) -> bool:
        return self.conjugated or self.negated

    @cached_property
    def elements(self) -> int:
        return math.prod(self.shape)

    @cached_property
    def span_bytes(self) -> int:
        """Bytes from the first element to the end of the last: the least storage that holds it."""
        if 0 in self.shape:
            return 0
        last = sum((size - 1) * step for size, step in zip(self.shape, self.stride, strict=True))
        return (last + 1) * self.item_bytes

    @cached_property
    def is_dense(self) -> bool:
        """Whether the elements fill their span with no gap or overlap, in any axis order."""
        expected = 1
        for step, size in sorted(zip(self.stride, self.shape, strict=True)):
            if size > 1 and step != expected:
                return 0 in self.shape
            expected *= size
        return True
