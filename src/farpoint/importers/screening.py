"""Stops values that would spoil training unseen: those that are not finite, or are no class."""

import math
from pathlib import Path

import numpy as np

from farpoint.errors import SetupError
from farpoint.importers.grid import Array


def screened(
    values: Array, path: Path, field: str, non_finite: float | None, classes: int | None
) -> Array:
    """`non_finite` replaces such values, or as NaN keeps them. None refuses them."""
    is_kept = non_finite is not None and math.isnan(non_finite)
    if values.dtype.kind in "fc" and not is_kept and not (finite := np.isfinite(values)).all():
        if non_finite is None:
            raise SetupError(
                f"{path} has values that are not finite (NaN or infinity): correct them, or give "
                f"--non-finite {field}=0 to replace them with that, or {field}=keep"
            )
        values = np.where(finite, values, np.float64(non_finite))
    if classes is not None:
        is_whole = values.dtype.kind in "biu" or np.array_equal(values, np.trunc(values.real))
        if not (is_whole and values.min() >= 0 and values.max() < classes):
            raise SetupError(
                f"{path} has values other than 0 to {classes - 1}, the numbers of its classes: "
                f"list every class in --classes {field}=, from the one that 0 stands for"
            )
    return values
