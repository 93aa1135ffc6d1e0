"""Finds an array, or a table without ids, that is appended again, even if it has changed."""

import collections
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence

import torch

from farpoint.errors import SetupError
from farpoint.importers.field import Field, convert
from farpoint.site.store.reader import FieldReader, Stored
from farpoint.wire import tensors

_RUNS = (1, 8, 32)
"""Where single rows are often alike, as with one column of classes, runs of rows are compared."""
_DISTINCT_SHARE_MIN = 0.9
_CLASS_MAX = 16
_CHANCE_FACTOR = 10
_CHANCE_ROWS = 5
_VALUES_MIN = 5
_SCAN_VALUES_MIN = 64
"""A field with so many in each record tells the records apart, whatever their labels."""
_SAMPLE_BYTES = 64 << 10
"""Of a larger record only the middle is compared, so that an append need not read the dataset."""
_PIECE_BYTES = 16 << 20
_RECORDS_MAX = 1 << 19
"""Of more, a sample is compared. It is chosen by value, so it has a record's repeats too."""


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


def require_new_records(stored: Stored, fields: Mapping[str, Field]) -> None:
    widths = {name: math.prod(field.shape[1:]) for name, field in fields.items()}
    names = [name for name in fields if widths[name] >= _SCAN_VALUES_MIN] or list(fields)
    count = stored.readers[names[0]].layout.shape[0] + fields[names[0]].shape[0]
    every = math.ceil(count / _RECORDS_MAX)
    old, new = (
        [each for each in map(hash, zip(*columns, strict=True)) if each % every == 0]
        for columns in (
            [_stored_hashes(stored.readers[name]) for name in names],
            [_given_hashes(fields[name]) for name in names],
        )
    )
    # Records of a few values may be classes, or ages.
    lengths = _RUNS if sum(widths.values()) >= _VALUES_MIN else _RUNS[1:]
    has_scans = widths[names[0]] >= _SCAN_VALUES_MIN
    if (has_scans and _share_a_scan(_runs(old, 1), _runs(new, 1))) or any(
        _is_repeat(_runs(old, length), _runs(new, length), length) for length in lengths
    ):
        raise SetupError(
            f"{stored.name} already has some of these records, more than chance explains: append "
            "only the new ones, or add --yes if they are other patients'"
        )


def _share_a_scan(old: collections.Counter[int], new: collections.Counter[int]) -> bool:
    """Scans are never alike by chance, apart from such as blank ones, which recur on one side."""
    alone = [{key for key, count in each.items() if count == 1} for each in (old, new)]
    recurring = sum(map(len, (old, new))) - sum(map(len, alone))
    is_varied = recurring <= (1 - _DISTINCT_SHARE_MIN) * (len(old) + len(new))
    return is_varied and not alone[0].isdisjoint(alone[1])


def _stored_hashes(reader: FieldReader) -> Iterator[int]:
    count = reader.layout.shape[0]
    record_bytes = reader.layout.span_bytes // max(count, 1)
    middle = _middle(record_bytes)
    step = _PIECE_BYTES // record_bytes if len(middle) == record_bytes > 0 else 1
    for first in range(0, count, step):
        piece = torch.empty(min(step, count - first), len(middle), dtype=torch.uint8)
        reader.read(first * record_bytes + middle.start, tensors.memory(piece))
        yield from _rows(piece)


def _given_hashes(field: Field) -> Iterator[int]:
    record_bytes = math.prod(field.shape[1:]) * field.dtype.itemsize
    middle = _middle(record_bytes)
    for path, piece in field.pieces():
        values = convert(piece, field.dtype, path).resolve_conj().contiguous()
        given = torch.frombuffer(tensors.memory(values), dtype=torch.uint8).view(-1, record_bytes)
        yield from _rows(given[:, middle.start : middle.stop])


def _middle(record_bytes: int) -> range:
    start = max(record_bytes - _SAMPLE_BYTES, 0) // 2
    return range(start, min(start + _SAMPLE_BYTES, record_bytes))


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
