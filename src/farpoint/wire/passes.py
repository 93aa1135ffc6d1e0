"""What a noised sum costs. The site charges by it, and the client foresees a refusal by it."""

import numpy as np
from numpy.typing import NDArray

Rows = NDArray[np.int64]

ROWS_MAX = 1 << 22
"""In one sum."""
SCALE_MIN, SCALE_MAX = 1e-12, 1e12
"""For the clip and the noise, so that float64 neither overflows nor underflows with them."""
SUM_COST_MIN = 1e-6
"""A pass costs at least this for each of its sums, so a budget also bounds their number."""


def check_terms(rows: Rows, records: int, clip: float | None, noise: float) -> None:
    """Raises `ValueError` unless one record could move the sum by no more than the clip."""
    if len(rows) > ROWS_MAX:
        raise ValueError(f"a sum takes {ROWS_MAX} rows at most, not {len(rows)}")
    ordered = np.sort(rows)
    if len(rows) and not 0 <= ordered[0] <= ordered[-1] < records:
        raise ValueError(f"the rows must lie between 0 and {records - 1}")
    if (ordered[1:] == ordered[:-1]).any():
        raise ValueError(
            "a row may appear only once in a sum: draw the rows with `randperm`, not `randint`"
        )
    if noise != 0 and not SCALE_MIN <= noise <= SCALE_MAX:
        raise ValueError(f"noise must be 0, or {SCALE_MIN:g} to {SCALE_MAX:g}, not {noise}")
    if clip is None and noise:
        raise ValueError("a sum with noise needs a clip: the noise's deviation is noise * clip")
    if clip is not None and not SCALE_MIN <= clip <= SCALE_MAX:
        raise ValueError(f"clip must be {SCALE_MIN:g} to {SCALE_MAX:g}, not {clip}")


class Pass:
    """Consecutive sums in which no row repeats. Each record pays for one of them at most."""

    def __init__(self, records: int) -> None:
        self._is_used = np.zeros(records, dtype=np.bool_)
        self._paid, self._sums = 0.0, 0

    def cost(self, rows: Rows, noise: float) -> float:
        """What must be charged before `add`: a new pass, or what this one comes to cost more."""
        if not len(rows):
            return 0.0
        paid, sums = (0.0, 0) if self._is_used[rows].any() else (self._paid, self._sums)
        return max(_price(noise, sums + 1) - paid, 0.0)

    def add(self, rows: Rows, noise: float) -> None:
        if self._is_used[rows].any():
            self._is_used[:], self._paid, self._sums = False, 0.0, 0
        if len(rows):
            self._is_used[rows], self._sums = True, self._sums + 1
            self._paid = max(self._paid, _price(noise, self._sums))


def _price(noise: float, sums: int) -> float:
    return max(1 / noise**2, sums * SUM_COST_MIN)
