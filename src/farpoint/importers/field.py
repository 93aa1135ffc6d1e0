"""What every reader produces: a shape known in advance, and the values piece by piece."""

import contextlib
import dataclasses
import warnings
from collections.abc import Callable, Iterator
from pathlib import Path

import torch

from farpoint.errors import FarpointError, SetupError
from farpoint.wire.tensors import dtype_name


@dataclasses.dataclass(frozen=True)
class Field:
    """`pieces` yields whole records in order, each with the file that they came from."""

    shape: tuple[int, ...]
    dtype: torch.dtype
    pieces: Callable[[], Iterator[tuple[Path, torch.Tensor]]]


@contextlib.contextmanager
def reading(path: Path) -> Iterator[None]:
    """Name the file in any failure. The format libraries raise errors of every type."""
    try:
        with warnings.catch_warnings():
            # Their warnings are about header fields that are never copied, and may quote them.
            warnings.simplefilter("ignore")
            yield
    except FarpointError:
        raise
    except Exception as error:
        cause = error.strerror if isinstance(error, OSError) and error.strerror else error
        raise SetupError(f"cannot read {path} ({cause}): replace the file or move it out") from None


def convert(values: torch.Tensor, dtype: torch.dtype, source: Path) -> torch.Tensor:
    """Change the type. Rounding to a float type is the only loss allowed."""
    if values.dtype == dtype:
        return values
    if values.is_complex() and not dtype.is_complex:
        raise SetupError(f"{source} holds complex values: import them with --dtype complex64")
    converted = values.to(dtype)
    if dtype.is_floating_point or dtype.is_complex:
        faithful = torch.equal(converted.isfinite(), values.isfinite())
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
