"""What every reader produces: a shape known in advance, and the values piece by piece."""

import dataclasses
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

import torch

from farpoint.errors import SetupError
from farpoint.importers.masks import Scales
from farpoint.wire.descriptions import FieldDescription
from farpoint.wire.tensors import dtype_name

_SUMMED = (torch.float32, torch.float64)


@dataclasses.dataclass(frozen=True)
class Field:
    """`pieces` yields whole records in order, each with the file that they came from.

    A piece is valid until the next.
    """

    shape: tuple[int, ...]
    dtype: torch.dtype
    pieces: Callable[[], Iterator[tuple[Path, torch.Tensor]]]
    description: FieldDescription = dataclasses.field(default_factory=FieldDescription)
    names: Sequence[str] | None = None
    """What the records are called in their source. These never reach the store."""
    facts: Mapping[str, str] = dataclasses.field(default_factory=dict)
    """All of them. The description keeps those that it does not say otherwise."""
    scans_a_record: int = 0
    scales: Scales | None = None
    """For masks: what `pieces` saw of them."""
    patients: Sequence[str] = ()
    """For each record that is named by a DICOM series, its patient's ID. Empty for any other."""


def convert(values: torch.Tensor, dtype: torch.dtype, source: Path) -> torch.Tensor:
    """Change the type. Rounding to a float type is the only loss allowed."""
    if values.dtype == dtype:
        return values
    if values.is_complex() and not dtype.is_complex:
        raise SetupError(f"{source} holds complex values: import them with --dtype complex64")
    converted = values.to(dtype)
    if dtype.is_floating_point or dtype.is_complex:
        # The sum is only a short cut: it is finite only if every value is.
        faithful = bool(converted.dtype in _SUMMED and converted.sum().isfinite()) or torch.equal(
            converted.isfinite(), values.isfinite()
        )
    else:
        # Comparing as float64 catches a wrapped sign, and going back catches lost low bits.
        faithful = torch.equal(converted.double(), values.double()) and torch.equal(
            converted.to(values.dtype), values
        )
    if not faithful:
        raise SetupError(
            f"{source} has values that {dtype_name(dtype)} cannot hold: choose a wider --dtype"
        )
    return converted
