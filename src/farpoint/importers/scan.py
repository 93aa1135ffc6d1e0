"""One scan, and what scans need to become a field: a common orientation, then a common shape."""

import dataclasses
import functools
import re
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from nibabel import orientations
from numpy.typing import NDArray

from farpoint.errors import SetupError

Array = NDArray[Any]

_SCAN_SUFFIX = re.compile(r"\.(nii|nii\.gz|dcm|ima)$", re.IGNORECASE)


@dataclasses.dataclass(frozen=True)
class Scan:
    """`read` gives an array of `shape`: channels first, then two or three spatial axes.

    It may be called in another process, so it is no closure.
    """

    name: str
    path: Path
    shape: tuple[int, ...]
    read: Callable[[], Array]


def scan_name(file_name: str) -> str:
    return _SCAN_SUFFIX.sub("", file_name)


def towards_ras(scan: Scan, affine: Array) -> Scan:
    """Swap and flip axes to run towards the patient's right, front and head, with no resampling.

    `affine` takes the scan's three spatial indices to those directions.
    """
    turns = np.asarray(orientations.io_orientation(affine))  # type: ignore[no-untyped-call]
    if np.isnan(turns).any():
        raise SetupError(f"{scan.path} has a degenerate orientation: export it again")
    order = [0, *(1 + int(axis) for axis in np.argsort(turns[:, 0]))]
    flipped = tuple(1 + axis for axis in range(3) if turns[axis, 1] < 0)
    shape = tuple(scan.shape[axis] for axis in order)
    return Scan(scan.name, scan.path, shape, functools.partial(_turn, scan.read, flipped, order))


def _turn(read: Callable[[], Array], flipped: tuple[int, ...], order: Sequence[int]) -> Array:
    return np.flip(read(), flipped).transpose(order)


def record_shape(scans: Sequence[Scan], size: tuple[int, ...] | None) -> tuple[int, ...]:
    """One record a scan. With `size`, each is cropped or padded to it about its centre."""
    first = scans[0]
    for scan in scans:
        if size is None and scan.shape[1:] != first.shape[1:]:
            raise SetupError(
                f"{scan.path} has shape {_text(scan.shape[1:])}, but {first.path} has "
                f"{_text(first.shape[1:])}: give --shape to crop or pad every scan to one shape"
            )
        if size is not None and len(size) != len(scan.shape) - 1:
            raise SetupError(
                f"{scan.path} has shape {_text(scan.shape[1:])}: give --shape as many numbers"
            )
        if scan.shape[0] != first.shape[0]:
            raise SetupError(
                f"{scan.path} has {scan.shape[0]} channels or time points, but {first.path} has "
                f"{first.shape[0]}: import them as separate datasets"
            )
    return (first.shape[0], *(size or first.shape[1:]))


def _text(shape: Sequence[int]) -> str:
    return ",".join(map(str, shape))
