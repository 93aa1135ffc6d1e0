"""Stops values that would spoil training unseen: those that are not finite, or are no class."""

import math
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from farpoint.errors import SetupError
from farpoint.importers.grid import Array


def screened(
    values: Array, path: Path, field: str, non_finite: float | None, classes: Sequence[int] | None
) -> Array:
    """`non_finite` replaces such values, or as NaN keeps them. None refuses them.

    `classes` are the values that become 0, 1 and so on.
    """
    is_kept = non_finite is not None and math.isnan(non_finite)
    if values.dtype.kind in "fc" and not is_kept and not (finite := np.isfinite(values)).all():
        if non_finite is None:
            raise SetupError(
                f"{path} has values that are not finite (NaN or infinity): correct them, or give "
                f"--non-finite {field}=0 to replace them with that, or {field}=keep"
            )
        values = np.where(finite, values, np.float64(non_finite))
    return values if classes is None else _numbered(values, path, field, classes)


def _numbered(values: Array, path: Path, field: str, classes: Sequence[int]) -> Array:
    is_whole = values.dtype.kind in "biu" or np.array_equal(values, np.trunc(values.real))
    if is_whole and classes == range(len(classes)):
        if values.min() >= 0 and values.max() < len(classes):
            return values
    elif is_whole and np.isin(values, classes).all():
        order = np.argsort(classes)
        return np.asarray(order.astype(np.int16)[np.searchsorted(classes, values, sorter=order)])
    raise SetupError(
        f"{path} has values other than {', '.join(map(str, classes)):.200}, which stand for its "
        f"classes: list them all, in order or with their values, as in --classes {field}=0:a,255:b"
    )
