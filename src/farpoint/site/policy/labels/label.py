"""What a site knows about the origin of a storage's bytes.

A label has two parts. Its `Form` is the same for every batch of a training run, so rules are
memoised on it. Its `Rows` say which records this batch holds.
"""

import enum
import functools
from collections.abc import Collection, Iterable
from typing import Any

import msgspec

from farpoint.config import MIN_RECORDS_FLOOR
from farpoint.site.policy.labels.rows import Rows

FORMS_CACHED_MAX = 1 << 16
UNLIMITED = 1 << 62
EVERY = frozenset([-1])
"""Stands for a set of all the records."""
RECODED = -2
"""Among rare records, it stands for those whose class a mask has replaced, in blank rows."""


def united(sets: Collection[frozenset[int]]) -> frozenset[int]:
    return EVERY if EVERY in sets else frozenset().union(*sets)


class Kind(enum.Enum):
    OPEN = "open"
    RECORDS = "records"
    PARTIAL = "partial"
    """Too few records, with no record axis. One record on its own is a partial too."""
    AGGREGATE = "aggregate"
    SEALED = "sealed"
    """Only in saves of version 0.1, which did not keep track of such a value's records."""


class Role(enum.Enum):
    """What a value is for, which decides what happens when it meets another."""

    DATA = "data"
    RAW = "raw"
    """Straight from a dataset, or from a comparison, so it may be a mask."""
    COLUMN = "column"
    """Raw, and one value for each record however often it is repeated."""
    GROUPS = "groups"
    """A raw class for each record, one-hot."""
    NOISE = "noise"
    """Open, and drawn at the site. Dropout's zeros single nobody out."""
    SUMMARY = "summary"
    """The result of a reduction, such as a loss. Summaries add up to an aggregate."""
    SORTED = "sorted"
    POSITIONS = "positions"
    """Places within one record, as `nonzero` gives them."""
    GRADIENT = "gradient"
    WEIGHTS = "weights"
    """State that gradients have updated. It takes in further gradients, and never activations."""


class Source(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One import of a protected dataset, with the `min_records` under which it was opened."""

    dataset: str
    min_records: int
    version: str = ""
    withdrawals: int = 0
    """How many the import had had when it was opened. Only later ones can touch the value."""
    by_id: bool = False
    """Whether rows name records by their lasting ids, or else by their row numbers at that time."""
    records: int = 0
    """How many the import had when it was opened, or 0 if that is not known."""


class Tiling(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Byte `b` of a storage lies in row `b // period_bytes % count`."""

    period_bytes: int
    count: int


class Form(msgspec.Struct, frozen=True, cache_hash=True, omit_defaults=True, gc=False):
    """Saved datasets hold these fields by name: see `encoding` before changing one."""

    kind: Kind
    sources: frozenset[Source] = frozenset()
    least: int = UNLIMITED
    """The fewest records behind any aggregate that went into the value."""
    support: int = 0
    """That of the label's rows."""
    cause: str = ""
    """For a refusal: what made the value what it is."""
    role: Role = Role.DATA
    datasets: frozenset[str] = frozenset()
    """Those whose records the rows name. Other sources came in through aggregates."""
    tiling: Tiling | None = None
    """Where the records lie. A buffer that they were written into one by one is a single row."""
    peers: Tiling | None = None
    """Where they lie a second time, as in a matrix of distances."""
    blended: bool = False
    """Each row depends on the other rows too, as a risk set does, so no mask singles one out."""
    steers: bool = False
    """A yes or no about a summary of few records, or one position, which code may branch on."""
    by_group: bool = False
    """Sums by group. Each row lists its records. With no rows, no group is behind the others.

    If the value is blended, it has yet to be summed, and its `peers` are the groups."""
    leading: bool = False
    """The gradient of a slice from the start, which is no sign of a row for each record."""
    table_rows: int = 0
    """The length of the table whose gradient this is, if one of its rows has too few records."""
    is_empty: bool = False
    """A sum in which no record shows, so it hides nothing that is added to it."""
    summed_over: int = 0
    """The records of a sum that has an axis only because some of its elements rest on too few."""
    repeats_sum: bool = False
    """Such a sum has gone into every row, as in imputation, so adding the rows does not hide it."""
    may_repeat: bool = False
    """A value that may not leave went into many rows at some time, and they may still share it."""
    is_direct: bool = False
    """A gradient that has met no records on its way from the loss."""
    fits_sum: bool = False
    """Such a gradient has met a whole dataset's uneven sum, which it and its weights now hold."""
    rare: frozenset[int] = frozenset()
    """The records whose class in this value too few of the dataset share."""
    columns: tuple[frozenset[int], ...] = ()
    """The same for each column, if the value is a contiguous table."""
    apart: frozenset[int] = frozenset()
    """The same, once each class has a column of its own."""
    is_counted: bool = False
    """Whether the census has seen these classes, and none is the one that losses ignore."""

    @property
    def min_records(self) -> int:
        return max([MIN_RECORDS_FLOOR, *(source.min_records for source in self.sources)])

    @property
    def is_ripe(self) -> bool:
        """A running total that has reached enough records counts as an aggregate."""
        is_total = self.kind is Kind.PARTIAL and self.role is Role.SUMMARY
        return is_total and self.support >= self.min_records

    @property
    def records(self) -> int:
        """The largest `min_records` under which the value may leave."""
        if self.fits_sum:
            return 0
        if self.kind is Kind.AGGREGATE or self.steers:
            return self.least
        return min(self.least, self.support) if self.is_ripe else 0

    def but(self, **changes: Any) -> "Form":
        return msgspec.structs.replace(self, **changes)


@functools.lru_cache(maxsize=FORMS_CACHED_MAX)
def interned(form: Form) -> Form:
    """One object for equal forms, so that memo keys compare by identity."""
    return form


class Label(msgspec.Struct, frozen=True, eq=False, gc=False):
    form: Form
    rows: Rows | None = None

    @property
    def sources(self) -> frozenset[Source]:
        return self.form.sources

    @property
    def is_open(self) -> bool:
        return not self.form.sources


@functools.lru_cache(maxsize=FORMS_CACHED_MAX)
def bare(form: Form) -> Label:
    """One object for equal labels with no rows, so that an unchanged label is seen at a glance."""
    return Label(interned(form))


OPEN = bare(Form(Kind.OPEN))
"""Owes nothing to protected values."""


def of_field(
    source: Source, field: str, records: int | range | tuple[int, ...], record_bytes: int
) -> Label:
    """The label of a protected dataset's contiguous field, given its records' ids or number."""
    ids = range(records) if isinstance(records, int) else records
    form = Form(
        Kind.RECORDS,
        frozenset([msgspec.structs.replace(source, records=len(ids))]),
        support=len(ids),
        cause=f"the field {field!r} of dataset {source.dataset!r}",
        role=Role.RAW,
        datasets=frozenset([source.dataset]),
        tiling=Tiling(max(record_bytes, 1), max(len(ids), 1)),
    )
    return Label(interned(form), Rows(ids, distinct=True))


def of_aggregate(sources: Iterable[Source], records: int) -> Label:
    """The label of a sum that the site itself took over this many distinct records."""
    found = frozenset(sources)
    return bare(Form(Kind.AGGREGATE, found, records, role=Role.SUMMARY)) if found else OPEN


def holds_any(label: Label, dataset: str, records: Collection[int] | None) -> bool:
    """Whether the value may hold one of these records individually. None stands for them all.

    An aggregate holds none."""
    if dataset not in label.form.datasets or label.form.is_ripe:
        return False
    held = label.rows.held if label.rows else None
    # Version 0.1 kept no records for sealed values and for a batch's extremes.
    return not held or records is None or not held.isdisjoint(records)
