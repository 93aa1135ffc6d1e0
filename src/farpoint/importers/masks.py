"""A mask holds whole classes on one scale, and what may be one is never blended."""

from collections.abc import Iterable
from pathlib import Path

import numpy as np

from farpoint.errors import SetupError
from farpoint.importers.grid import Array

_WHITES = (255, 65535)
_STORED = "the dataset"
_CLASSES_MAX = 256
_FEW_CLASSES = 8
_SMALL_CLASS_MAX = 16
_PHANTOM_VALUES_MAX = 3
_AIR_HU = (-3024, -1000)
"""With the values that scanners give to what is outside their view."""
_GREYS_MIN = 32
_FLAT_SHARE_MIN = 0.75
_SAMPLE_VOXELS = 1 << 16


def require_whole(values: Array, path: Path, field: str) -> None:
    if values.dtype.kind in "fc" and not np.array_equal(values, np.rint(values), equal_nan=True):
        raise SetupError(
            f"{path} is a mask, but has fractions, as after scaling or interpolation: save it with "
            f"whole classes, or if they are meant, give --units {field}=probability"
        )


def looks_like_a_mask(values: Array) -> bool:
    """Few whole values, or whole values in flat regions. A measurement has noise."""
    if values.dtype.kind == "c":
        return False
    step = max(values.size // _SAMPLE_VOXELS, 1)
    sample = values.flat[:-1:step]
    if len(np.unique(sample)) > _CLASSES_MAX:
        # An atlas, or numbered cells. A scan may be flat where it is clipped.
        inner = (sample > sample.min()) & (sample < sample.max())
        is_flat = (sample == values.flat[1::step])[inner].mean() > _FLAT_SHARE_MIN
        return bool(is_flat and not _is_air(sample.min()) and _are_whole(sample))
    found = np.unique(values)
    if len(found) < 2 or not _are_whole(found) or _is_air(found[0]):
        return False
    if len(found) <= _FEW_CLASSES:
        return True
    axes = (np.moveaxis(values, at, 0) for at in range(1, values.ndim) if values.shape[at] > 1)
    same = [(each[1:] == each[:-1])[each[1:] != found[0]] for each in axes]
    return bool(np.concatenate(same).mean() > _FLAT_SHARE_MIN)


def _is_air(least: float) -> bool:
    """Other negative values may mark what is to be ignored."""
    return bool(_AIR_HU[0] <= least <= _AIR_HU[1])


def _are_whole(values: Array) -> bool:
    return np.allclose(values, np.rint(values), rtol=0, atol=0.05)


def may_be_a_phantom(values: Array) -> bool:
    """A test object or two, of values that no tool gives to classes."""
    found = np.unique(values)
    is_small = found[-1] <= _SMALL_CLASS_MAX and (values.dtype.kind != "f" or 1 in found)
    return len(found) <= _PHANTOM_VALUES_MAX and not is_small and found[-1] not in _WHITES


class Scales:
    """Sees each record of a field of masks, to find a class that is 1 here and 255 there."""

    def __init__(self, field: str, has_classes: bool) -> None:
        self._field = field
        self._has_classes = has_classes
        self._marks: dict[int, str] = {}
        self._has_both = False

    def add(self, values: Array, source: str) -> bool:
        """Whether the record shows its scale."""
        marks = [1] if (values == 1).any() else []
        if not self._has_classes or source == _STORED:
            marks += {*_WHITES} & {float(values.real.max())}
        if len(marks) > 1 and len(np.unique(values)) >= _GREYS_MIN:
            # Smoothed edges take every grey up to white, so this 1 is no class.
            del marks[0]
        self._marks = dict.fromkeys(map(int, marks), source) | self._marks
        self._has_both |= len(marks) > 1
        return bool(marks)

    def require_one(self, earlier: Iterable[Array]) -> None:
        """The `earlier` records agree with each other, so one that fits speaks for all."""
        for values in earlier if self._marks else ():
            if self.add(values, _STORED) and self._is_one():
                return
        if not self._is_one():
            (low, one), *_, (high, other) = sorted(self._marks.items())
            both = f", or give --classes {self._field}=0:none,{low}:a,{high}:b"
            raise SetupError(
                f"{one} marks with {low} and {other} with {high}, which could be one class or "
                f"two: number them alike{'' if _STORED in (one, other) else both}"
            )

    def _is_one(self) -> bool:
        """Beside class 1 in one file, 255 is a class of its own, such as "unsure"."""
        return len(self._marks) < 2 or self._has_both
