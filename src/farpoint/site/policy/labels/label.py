"""What a site knows about the origin of a storage's bytes.

A label has two parts. Its `Form` is the same for every batch of a training run, so rules are
memoised on it. Its `Rows` say which records this batch holds.
"""

import enum
import functools
from collections.abc import Collection, Iterable
from typing import Any

import msgspec

from farpoint.site.policy.labels.rows import Rows, records_in

FORMS_CACHED_MAX = 1 << 16
MIN_RECORDS_FLOOR = 2
"""One record is never an aggregate, whatever a grant says."""
UNLIMITED = 1 << 62


class Kind(enum.Enum):
    OPEN = "open"
    RECORDS = "records"
    PARTIAL = "partial"
    """Too few records, with no record axis. One record on its own is a partial too."""
    AGGREGATE = "aggregate"
    SEALED = "sealed"


class Source(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One import of a protected dataset, with the `min_records` under which it was opened."""

    dataset: str
    min_records: int
    version: str = ""
    withdrawals: int = 0
    """How many the import had had when it was opened, which says what its row numbers mean."""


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

    tiling: Tiling | None = None
    """Where the records lie."""
    peers: Tiling | None = None
    """Where they lie a second time, if each element belongs to a pair of records."""
    even: tuple[Tiling, ...] = ()
    """Tilings whose rows are equal, or equally random, so they favour no record."""
    zero: bool = False
    noisy: bool = False
    """It holds noise drawn at the site."""

    modelled: bool = False
    """The records have been through a layer with weights."""
    recipe: tuple[str, ...] | None = None
    """The steps from the dataset to here, while none of them has a number that the researcher
    chose. Values with equal recipes weigh their records equally."""
    recipe_dtype: str = ""
    """The type that the recipe's last step wrote. Reading it as another is a step too."""
    uneven: bool = False
    """The rows were prepared in different ways, so only a model may reduce them."""
    rescaled: bool = False
    """Something that the researcher chose has been applied since the last layer."""
    blanks: bool = False
    shuffled: bool = False
    """The rows hold these records in an order that depends on their values."""
    split: bool = False
    """A record has several rows, with different parts of it: to choose rows is to choose parts."""
    positions: bool = False
    """The values are distinct positions along a record axis, as `sort` gives them."""

    weights: bool = False
    """State that training updates: a parameter, an optimizer's moment, a running total."""
    pooled: bool = False
    """What partials have added up to, and to which more may be added."""
    owing: bool = False
    """Records, or their aggregate, computed with weights that a short batch left partial. Such an
    aggregate makes those weights an aggregate again when it updates them."""
    lap: int = 0
    """0 or 1. A short batch takes the other lap than the debt that its weights last repaid, so
    that the aggregate which repaid that debt cannot repay this one too."""

    @property
    def min_records(self) -> int:
        return max([MIN_RECORDS_FLOOR, *(source.min_records for source in self.sources)])

    @property
    def is_ripe(self) -> bool:
        """A running sum of raw records that has reached enough of them counts as an aggregate."""
        return self.kind is Kind.PARTIAL and bool(self.recipe) and self.support >= self.min_records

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
"""Owes nothing to protected values, and is whatever the researcher chose."""
UPLOADED = OPEN
ZEROS = interned(Form(Kind.OPEN, zero=True))


def of_field(
    source: Source, field: str, records: int | range | tuple[int, ...], record_bytes: int
) -> Label:
    """The label of a protected dataset's contiguous field, given its records' ids or number."""
    ids = range(records) if isinstance(records, int) else records
    form = Form(
        Kind.RECORDS,
        frozenset([source]),
        support=len(ids),
        cause=f"the field {field!r} of dataset {source.dataset!r}",
        tiling=Tiling(max(record_bytes, 1), max(len(ids), 1)),
        recipe=(f"{source.dataset}/{field}",),
    )
    return Label(interned(form), Rows(ids, distinct=True))


def of_aggregate(sources: Iterable[Source], records: int) -> Label:
    """The label of a sum that the site itself took over this many distinct records."""
    return bare(Form(Kind.AGGREGATE, frozenset(sources), records))


def holds_any(label: Label, dataset: str, records: Collection[int]) -> bool:
    """Whether the value may hold one of these records individually. An aggregate holds none."""
    form = label.form
    if form.kind is Kind.AGGREGATE or form.is_ripe:
        return False
    if all(source.dataset != dataset for source in form.sources):
        return False
    return label.rows is None or not set(records).isdisjoint(records_in(label.rows.entries))
