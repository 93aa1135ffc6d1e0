"""Which records a value holds, row by row, and how many of them count.

A record is its row number in its dataset. Equal numbers in two datasets count as one record,
which can only undercount, and lets scans in one dataset meet labels in another.
"""

import functools
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

Entry = int | tuple[int, ...]
"""One record, or the group of records that were added up in the row."""

BLANK: Entry = ()
"""A row of zeros that no record has been written to."""

REPEATS_FORGIVEN = 2
"""A record may weigh less than this many times its fair share of the records that count."""

ROWS_MAX = 1 << 22
"""Only a dataset's own rows may be more. A result that would need more is sealed."""


class Rows:
    """Immutable. `support` is the number of records that a sum of all the rows hides among."""

    __slots__ = ("_counted", "entries", "has_blanks", "support")

    def __init__(self, entries: range | tuple[Entry, ...], distinct: bool = False) -> None:
        """`distinct` promises that the entries are different single records."""
        self.entries = entries
        self.support = len(entries)
        self.has_blanks = False
        self._counted: frozenset[int] | None = None
        if distinct or isinstance(entries, range):
            return
        if tuple in set(map(type, entries)):
            self.has_blanks = BLANK in entries
        elif len(set(entries)) == len(entries):
            return
        weights = Counter(records_in(entries))
        if weights:
            fair = (REPEATS_FORGIVEN * weights.total() - 1) // max(weights.values())
            self.support = min(len(weights), fair)
        else:
            self.support = 0
        self._counted = frozenset(record for record, _ in weights.most_common(self.support))

    def __repr__(self) -> str:
        return f"Rows({self.entries!r})"

    @property
    def counted(self) -> frozenset[int]:
        """The `support` heaviest records."""
        if self._counted is None:
            self._counted = frozenset(records_in(self.entries))
        return self._counted


def check_count(count: int) -> None:
    if count > ROWS_MAX:
        raise ValueError("too many rows to follow")


def records_in(entries: Iterable[Entry]) -> Iterator[int]:
    for entry in entries:
        if isinstance(entry, int):
            yield entry
        else:
            yield from entry


def summary(rows: Rows | None) -> tuple[int, bool] | None:
    """All that a rule may know about rows without asking."""
    return None if rows is None else (rows.support, rows.has_blanks)


def same_order(a: Rows, b: Rows) -> bool:
    if a is b or a.entries == b.entries:
        return True
    return len(a.entries) == len(b.entries) and tuple(a.entries) == tuple(b.entries)


def same_records(a: Rows, b: Rows) -> bool:
    return a is b or (a.support == b.support and a.counted == b.counted)


def same_but_for_order(a: Rows, b: Rows) -> bool:
    return a is b or Counter(a.entries) == Counter(b.entries)


def sliced(rows: Rows, start: int, count: int, step: int) -> Rows:
    return Rows(rows.entries[start : start + (count - 1) * step + 1 : step])


def reversed_order(rows: Rows) -> Rows:
    return Rows(rows.entries[::-1])


def stretched(rows: Rows, each: int, whole: int) -> Rows:
    """Every row `each` times over, and all of that `whole` times."""
    check_count(len(rows.entries) * each * whole)
    return Rows(tuple([entry for entry in rows.entries for _ in range(each)]) * whole)


def as_one_row(rows: Rows) -> Rows:
    group = tuple(records_in(rows.entries))
    return Rows((group[0] if len(group) == 1 else group,))


def blank(count: int) -> Rows:
    check_count(count)
    return Rows((BLANK,) * count)


def joined(*pieces: Rows) -> Rows:
    check_count(sum(len(piece.entries) for piece in pieces))
    return Rows(tuple([entry for piece in pieces for entry in piece.entries]))


@functools.lru_cache(maxsize=256)
def _of_records(records: frozenset[int]) -> Rows:
    return Rows(tuple(sorted(records)))


def united(*pieces: Rows) -> Rows:
    """Each record that counts in any piece, once. A model's tensors share the result."""
    return _of_records(frozenset().union(*[piece.counted for piece in pieces]))


def replaced(rows: Rows, new: Rows, start: int, step: int) -> Rows:
    entries = list(rows.entries)
    entries[start : start + (len(new.entries) - 1) * step + 1 : step] = new.entries
    return Rows(tuple(entries))


def placed(rows: Rows, positions: Sequence[int], count: int) -> Rows:
    """Rows added to `count` blank ones."""
    check_count(count)
    groups: list[list[int]] = [[] for _ in range(count)]
    for position, entry in zip(positions, rows.entries, strict=True):
        groups[position].extend(records_in((entry,)))
    return Rows(tuple(_entry(group) for group in groups))


def _entry(records: Sequence[int]) -> Entry:
    return records[0] if len(records) == 1 else tuple(records)


def _row_sets(rows: Rows) -> Iterator[set[int]]:
    return (set(records_in((entry,))) for entry in rows.entries)


def overlap(a: Rows, b: Rows) -> Rows | None:
    """The rows of a product, in which a blank wins. None if some row mixes unrelated records."""
    entries = []
    for pair in zip(a.entries, b.entries, strict=True):
        left, right = (list(records_in((entry,))) for entry in pair)
        if not (set(left) <= set(right) or set(right) <= set(left)):
            return None
        entries.append(_entry(min(left, right, key=lambda group: (len(set(group)), -len(group)))))
    return Rows(tuple(entries))


def overlay(a: Rows, b: Rows) -> Rows:
    """The rows of a sum, in which a blank gives way."""
    pairs = zip(_row_sets(a), _row_sets(b), strict=True)
    return Rows(tuple(_entry(sorted(left | right)) for left, right in pairs))
