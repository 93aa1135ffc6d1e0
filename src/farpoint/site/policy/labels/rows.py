"""Which records a value holds, row by row, and how many of them count.

A record is its id in its dataset. Equal numbers in two datasets count as one record, which
can only undercount, and lets scans in one dataset meet labels in another.
"""

import functools
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import cast

Entry = int | tuple[int, ...]
"""One record, or the group of records that were added up in the row."""

BLANK: Entry = ()
"""A row that holds no record, such as one that a mask has set to zero."""
ROWS_MAX = 1 << 16
"""Where a record has many rows, up to this many are followed one by one."""
RESULTS_CACHED_MAX = 64
"""A model's tensors meet the same rows one after another, and share the result."""


class Ids(tuple[int, ...]):
    """The records of an import that has had withdrawals: a range with gaps."""


class Rows:
    """Immutable. The entries are in the rows' order, or spread evenly if their number differs."""

    __slots__ = ("_counted", "also", "entries", "support")

    def __init__(
        self,
        entries: range | tuple[Entry, ...],
        also: frozenset[int] = frozenset(),
        distinct: bool = False,
    ) -> None:
        """`distinct` promises that the entries are different single records."""
        self.entries = entries
        self.also = also
        """Records that any row may hold too. They never count, but a withdrawal must find them."""
        self.support = len(entries)
        """The number of records that a sum of all the rows hides among."""
        self._counted: frozenset[int] | None = None
        if distinct or isinstance(entries, range):
            return
        records = [entry for entry in entries if type(entry) is int]
        if len(records) < len(entries):
            records += [record for entry in entries if type(entry) is tuple for record in entry]
        self._counted = frozenset(records)
        self.support = len(self._counted)
        may_dominate = 2 * (len(records) - self.support + 1) > len(records) > self.support
        if may_dominate and 2 * max(Counter(records).values()) > len(records):
            self.support = 1

    def but_holding(self, also: frozenset[int]) -> "Rows":
        twin = Rows(self.entries, also, distinct=True)
        twin.support, twin._counted = self.support, self._counted
        return twin

    def __repr__(self) -> str:
        return f"Rows({self.entries!r})"

    @property
    def counted(self) -> frozenset[int]:
        if self._counted is None:
            self._counted = frozenset(cast(Sequence[int], self.entries))
        return self._counted

    @property
    def held(self) -> frozenset[int]:
        return self.also | self.counted if self.also else self.counted


def records_in(entries: Iterable[Entry]) -> Iterator[int]:
    for entry in entries:
        if isinstance(entry, int):
            yield entry
        else:
            yield from entry


def renumbered(rows: Rows, numbers: Mapping[int, int]) -> Rows:
    def new(record: int) -> int:
        return numbers.get(record, record)

    entries = [new(e) if isinstance(e, int) else tuple(map(new, e)) for e in rows.entries]
    return Rows(tuple(entries), frozenset(map(new, rows.also)))


def support(rows: Rows) -> int:
    return rows.support


def is_blank(rows: Rows) -> bool:
    return not rows.held


def covers(a: Rows, b: Rows) -> bool:
    """Whether `a` has the rows of `b` in the same order, and holds all that `b` may hold."""
    if a is b:
        return True
    one, other = a.entries, b.entries
    is_same = one == other or (len(one) == len(other) and tuple(one) == tuple(other))
    return is_same and (a.also is b.also or a.also >= b.also)


def same_records(a: Rows, b: Rows) -> bool:
    return a is b or a.counted == b.counted


def includes(a: Rows, b: Rows) -> bool:
    return a is b or a.counted >= b.counted


@functools.lru_cache(maxsize=RESULTS_CACHED_MAX)
def holding(rows: Rows, *others: Rows) -> Rows:
    """The same rows, any of which may now hold any of the others' records."""
    also = rows.also.union(*[other.held for other in others])
    return rows if also == rows.also else rows.but_holding(also)


def exactly(rows: Rows, count: int) -> Rows:
    """One entry for each of `count` rows."""
    entries, known = rows.entries, len(rows.entries)
    if known == count:
        return rows
    picked = [entries[row * known // count] if known else BLANK for row in range(count)]
    return Rows(tuple(picked), rows.held)


@functools.lru_cache(maxsize=RESULTS_CACHED_MAX)
def scattered(rows: Rows, count: int) -> Rows:
    """Records that lie in `count` rows in an order that is not known."""
    return exactly(rows, count) if count < len(rows.entries) else holding(rows, rows)


@functools.lru_cache(maxsize=RESULTS_CACHED_MAX)
def sliced(rows: Rows, total: int, start: int, count: int, step: int) -> Rows:
    """Some of the `total` rows."""
    stop = start + (count - 1) * step + 1
    if len(rows.entries) == total:
        return Rows(rows.entries[start:stop:step], rows.also)
    return taken(rows, total, range(start, stop, step))


def taken(rows: Rows, total: int, positions: Sequence[int]) -> Rows:
    entries, known = rows.entries, len(rows.entries)
    if known != total:
        places = sorted({position % total * known // total for position in positions})
        return Rows(tuple([entries[place] for place in places if known]), rows.held)
    return Rows(tuple([entries[position % total] for position in positions]), rows.also)


def kept(rows: Rows, keeps: Sequence[object]) -> Rows:
    """The rows of a product with these numbers. Its zeros still have the records' signs."""
    if all(keeps):
        return rows
    pairs = zip(exactly(rows, len(keeps)).entries, keeps, strict=True)
    return Rows(tuple([entry if keep else BLANK for entry, keep in pairs]), rows.held)


def as_one_row(rows: Rows) -> Rows:
    if len(rows.entries) == 1:
        return rows
    group = tuple(sorted(rows.counted))
    return Rows((group[0] if len(group) == 1 else group,), rows.also)


def anonymous(count: int) -> Rows:
    """A row for an aggregate of `count` records, which no longer says which they were."""
    return Rows((tuple(range(-min(count, ROWS_MAX), 0)),))


def joined(counts: tuple[int, ...], *pieces: Rows | None) -> Rows:
    """Pieces side by side, with this many rows each. None stands for blank ones."""
    entries: list[Entry] = []
    for count, piece in zip(counts, pieces, strict=True):
        entries += exactly(piece, count).entries if piece else [BLANK] * count
    also = [
        piece.also if len(piece.entries) in (1, count) else piece.held
        for count, piece in zip(counts, pieces, strict=True)
        if piece
    ]
    return Rows(tuple(entries), frozenset().union(*also))


@functools.lru_cache(maxsize=RESULTS_CACHED_MAX)
def united(*pieces: Rows) -> Rows:
    """Each record that counts in any piece, once, in the order in which they come."""
    records = tuple(dict.fromkeys(r for piece in pieces for r in records_in(piece.entries)))
    return Rows(records, frozenset(records).union(*(piece.also for piece in pieces)), True)


@functools.lru_cache(maxsize=RESULTS_CACHED_MAX)
def combined(a: Rows, b: Rows, is_product: bool) -> Rows:
    """Unlike rows that meet element by element. A blank wins in a product, and else gives way."""
    held, mine, theirs = a.held | b.held, a.counted, b.counted
    if len(a.entries) == len(b.entries) and (BLANK in a.entries or BLANK in b.entries):
        pairs = zip(a.entries, b.entries, strict=True)
        if is_product:
            return Rows(tuple([BLANK if y == BLANK else x for x, y in pairs]), held)
        return Rows(tuple([y if x == BLANK else x for x, y in pairs]), held)
    if mine >= theirs or theirs >= mine:
        narrow, wide = (b, a) if mine > theirs else (a, b)
        return (narrow if is_product else wide).but_holding(held)
    return united(a, b)
