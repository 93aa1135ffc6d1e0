"""A mask holds whole classes on one scale, and what may be one is never blended."""

from pathlib import Path

import numpy as np

from farpoint.errors import SetupError
from farpoint.importers.grid import Array

_WHITES = (255, 65535)
_CLASSES_MAX = 256
_FEW_CLASSES = 8
_FLAT_SHARE_MIN = 0.75
_SAMPLE_VOXELS = 1 << 16


def require_whole(values: Array, path: Path, field: str) -> None:
    if values.dtype.kind in "fc" and not np.array_equal(values, np.rint(values), equal_nan=True):
        raise SetupError(
            f"{path} is a mask, but has fractions, as after scaling or interpolation: save it with "
            f"whole classes, or if {field!r} is no mask, name the field and its files otherwise"
        )


def looks_like_a_mask(values: Array) -> bool:
    """Few whole values, in flat regions. A measurement has noise."""
    sample = values.flat[:: max(values.size // _SAMPLE_VOXELS, 1)]
    if values.dtype.kind == "c" or len(np.unique(sample)) > _CLASSES_MAX or values.min() < 0:
        return False
    found = np.unique(values)
    if not (1 < len(found) <= _CLASSES_MAX and np.allclose(found, np.rint(found), atol=0.05)):
        return False
    if len(found) <= _FEW_CLASSES:
        return True
    axes = (np.moveaxis(values, at, 0) for at in range(1, values.ndim) if values.shape[at] > 1)
    same = [(each[1:] == each[:-1])[each[1:] != found[0]] for each in axes]
    return bool(np.concatenate(same).mean() > _FLAT_SHARE_MIN)


class Scales:
    """Sees each record of a mask whose classes are not named."""

    def __init__(self, field: str) -> None:
        self._field = field
        self._tops: dict[float, Path] = {}
        self._has_both = False

    def add(self, values: Array, path: Path) -> None:
        if (top := float(values.real.max())) in (1, *_WHITES):
            self._tops.setdefault(top, path)
            self._has_both |= top > 1 and bool((values == 1).any())

    def require_one(self) -> None:
        """Beside class 1 in one file, 255 is a class of its own, such as "unsure"."""
        if len(self._tops) > 1 and not self._has_both:
            (low, one), *_, (high, other) = sorted(self._tops.items())
            raise SetupError(
                f"{one} marks with {low:g} and {other} with {high:g}, which could be one class or "
                f"two: save them alike, or give --classes {self._field}=0:none,{low:g}:a,{high:g}:b"
            )
