"""Finds a table without ids that is appended again, edited, sorted, grown or renamed."""

import collections
import math
from collections.abc import Iterable, Mapping, Sequence

import torch

from farpoint.errors import SetupError
from farpoint.importers.field import Field, convert

_RUNS = (1, 8, 32)
"""Where single rows are often alike, as with one column of classes, runs of rows are compared."""
_DISTINCT_SHARE_MIN = 0.9
_CLASS_MAX = 16
_CHANCE_FACTOR = 10
_CHANCE_ROWS = 5


def require_new_rows(stored: Mapping[str, torch.Tensor], fields: Mapping[str, Field]) -> None:
    pieces = [(field, *next(field.pieces())) for field in fields.values()]
    values = _joined(convert(piece, field.dtype, path) for field, path, piece in pieces)
    new, old = _rows(values), _rows(_joined(stored[name] for name in fields))
    # In a few rows, even classes may happen to be all different.
    are_classes = bool(((values % 1 == 0) & (values.abs() <= _CLASS_MAX)).all())
    lengths = _RUNS[1:] if are_classes else _RUNS
    if any(_is_repeat(_runs(old, length), _runs(new, length), length) for length in lengths):
        raise SetupError(
            f"the dataset already has rows of {pieces[0][1]}, more than chance explains: append "
            "only the new ones, or if they are other patients', give the table a column of ids"
        )


def _joined(fields: Iterable[torch.Tensor]) -> torch.Tensor:
    return torch.cat([each.real.double().reshape(len(each), -1) for each in fields], 1)


def _rows(values: torch.Tensor) -> list[int]:
    return [hash(row.tobytes()) for row in values.numpy()]


def _runs(rows: Sequence[int], length: int) -> collections.Counter[int]:
    shifted = (rows[start:] for start in range(length))
    return collections.Counter(map(hash, zip(*shifted, strict=False)))


def _is_repeat(old: collections.Counter[int], new: collections.Counter[int], length: int) -> bool:
    shared, both = len(old.keys() & new.keys()), (old, new)
    if shared < max(length, 2) or any(len(e) < _DISTINCT_SHARE_MIN * e.total() for e in both):
        return False
    # Rows of two tables are alike by chance about as often as two rows of one table.
    alike = 1 + sum(math.comb(count, 2) for each in both for count in each.values())
    by_chance = alike * old.total() * new.total() / sum(math.comb(e.total(), 2) for e in both)
    return 2 * shared >= min(map(len, both)) or shared > _CHANCE_ROWS + _CHANCE_FACTOR * by_chance
