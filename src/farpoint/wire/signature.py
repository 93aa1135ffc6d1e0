"""A signature: all that is fixed about a call of one ATen operation.

A client defines a signature once for each site, and then calls it by number. What changes from
call to call travels in the call: storage ids, byte offsets and the values of scalars.
"""

from typing import Annotated, Literal

import msgspec

from farpoint.wire.layout import Count, Layout

OPERANDS_MAX = 16_384


class Operand(msgspec.Struct, frozen=True, tag="t"):
    """The call's tensor operand with this index. Each index appears once in a signature."""

    index: Count


class Scalar(msgspec.Struct, frozen=True, tag="s"):
    """The call's scalar with this index. Its value never changes the results' layouts."""

    index: Count
    kind: Literal["int", "float"]


class Constant(msgspec.Struct, frozen=True, tag="c"):
    """A dtype, memory format or layout, by its name in `torch`; "device" is the site's own."""

    name: str


class Complex(msgspec.Struct, frozen=True, tag="j"):
    real: float
    imaginary: float


Atom = bool | int | float | str | Operand | Scalar | Constant | Complex | None
Argument = Atom | Annotated[tuple[Atom, ...], msgspec.Meta(max_length=OPERANDS_MAX)]


Precision = Literal["none", "ieee", "tf32", "bf16"]


class Switches(msgspec.Struct, frozen=True, array_like=True):
    """PyTorch's process-wide settings, with its defaults."""

    flushes_denormals: bool = False
    onednn: bool = True
    onednn_deterministic: bool = False
    nnpack: bool = True
    reduces_in_float16: bool = False
    deterministic: bool = False
    only_warns: bool = False
    fills_empty: bool = True
    matmul: Precision = "none"
    conv: Precision = "none"
    rnn: Precision = "none"
    """These three are oneDNN's, and the rest are CUDA's."""
    cudnn: bool = True
    cuda_matmul: Precision = "none"
    cuda_conv: Precision = "tf32"
    cuda_float16_reduction: tuple[bool, bool] = (True, True)
    cuda_bfloat16_reduction: tuple[bool, bool] = (True, True)
    cuda_float16_accumulation: bool = False


class Signature(msgspec.Struct, frozen=True, array_like=True):
    """Compare and cache signatures by their encoded bytes, since `1 == 1.0 == True`."""

    operation: str
    """The ATen name and overload, such as "addmm.default"."""
    arguments: dict[str, Argument]
    """By schema name; those left out have their defaults. A number may stand for a tensor."""
    operands: Annotated[tuple[Layout, ...], msgspec.Meta(max_length=OPERANDS_MAX)]
    results: Annotated[tuple[Layout | None, ...], msgspec.Meta(max_length=OPERANDS_MAX)] | None
    """One entry for each returned tensor, lists flattened. A layout is a new storage of
    `span_bytes`, with the tensor at its start. An entry of None is undefined, or an operand
    given back. None for the whole means that the shapes depend on the operands' values."""
    switches: Switches | None = None
    """None for the defaults."""
