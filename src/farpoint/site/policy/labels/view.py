"""A label as one operand or result sees it: in terms of axes instead of bytes."""

import dataclasses
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any

from farpoint.site.policy.labels import geometry, rows
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.label import OPEN, UNLIMITED, Form, Kind, Role, Tiling, united
from farpoint.site.policy.labels.trace import Ref, Trace, Value
from farpoint.wire.layout import Layout

Shape = tuple[int, ...]


@dataclass(frozen=True, slots=True, eq=False)
class View:
    form: Form
    """Without `tiling` and `peers`, for which `factors` stands."""
    shape: Shape
    rows: Ref | None = None
    factors: tuple[Factor, ...] = ()
    """Where the records lie: one or two if the kind is records."""
    dtype: str = ""
    operand: int = -1
    varying: tuple[int, ...] = ()
    """An operand's axes along which it neither has size 1 nor is expanded."""

    @property
    def kind(self) -> Kind:
        return self.form.kind

    @property
    def role(self) -> Role:
        return self.form.role

    @property
    def elements(self) -> int:
        return math.prod(self.shape)

    @property
    def is_mask(self) -> bool:
        """As an index."""
        return self.dtype in ("bool", "uint8")

    def but(self, **changes: Any) -> "View":
        return dataclasses.replace(self, **changes)

    def with_form(self, **changes: Any) -> "View":
        return self.but(form=self.form.but(**changes))

    def holding(self, value: Value) -> "View":
        return self.but(form=value.form, rows=value.rows)

    def along(self, factors: Sequence[Factor], name: str) -> "View":
        """Its rows along these factors. With none it is one row, which `name` was left with."""
        if found := tuple(factor for factor in factors if factor.length > 1):
            cause = name if self.kind is Kind.PARTIAL else self.form.cause
            return self.with_form(kind=Kind.RECORDS, cause=cause).but(factors=found)
        single = self.with_form(role=Role.SUMMARY) if self.form.blended else self
        return single.without_axis(f"{name} was given one record")

    def without_axis(self, cause: str) -> "View":
        """Records as the partial that holds them, wherever they lie."""
        return self.with_form(kind=Kind.PARTIAL, cause=cause, blended=False).but(factors=())


def derived(kind: Kind, views: Iterable[View], **fields: Any) -> Form:
    """A form that owes to all that the views owe to."""
    forms = [view.form for view in views]
    sources = frozenset().union(*(form.sources for form in forms))
    least = min([fields.pop("least", UNLIMITED), *(form.least for form in forms)])
    if kind not in (Kind.OPEN, Kind.AGGREGATE):
        fields["datasets"] = frozenset().union(*(form.datasets for form in forms))
    return Form(kind, sources, least, **fields)


def scattered(trace: Trace, view: View, axes: Sequence[int], name: str) -> View:
    """Records in an unknown order along the first of these axes, and the second if they need it.

    No more records count than there are places for them."""
    factors = [Factor(axis, 1, view.shape[axis]) for axis in axes if view.shape[axis] > 1][:2]
    if factors and factors[0].length >= view.form.support:
        del factors[1:]
    places = math.prod(factor.length for factor in factors)
    form = view.form.but(by_group=False)
    return view.holding(trace.rows(form, rows.scattered, view.rows, places)).along(factors, name)


def read(
    trace: Trace, value: Value, size_bytes: int, offset_bytes: int, layout: Layout, name: str
) -> View:
    """The view that the operation `name` has of a storage."""
    form = value.form if layout.elements else OPEN.form
    if form.columns:
        form = _of_columns(form, offset_bytes, layout)
    steps = enumerate(zip(layout.shape, layout.stride, strict=True))
    view = View(
        form.but(tiling=None, peers=None, steers=False),
        layout.shape,
        value.rows if layout.elements else None,
        dtype=layout.dtype,
        varying=tuple(axis for axis, (size, stride) in steps if size > 1 and stride),
    )
    if form.tiling is None:
        return view
    places = [geometry.locate(layout, offset_bytes, t) for t in (form.tiling, form.peers) if t]
    found = [place for place in places if place]
    if form.tiling.count == 1 or len(found) < len(places):
        return _guess(trace, view, form.tiling, size_bytes, offset_bytes, layout, name)
    factors = sorted({f for place in found for f in place.factors}, key=lambda f: -f.length)
    if form.by_group and form.peers:
        factors = list(dict.fromkeys(f for place in found for f in place.factors))
    lengths, total = [factor.length for factor in factors] or [1], form.tiling.count
    if form.peers:
        count = max(lengths) if form.blended else math.prod(lengths)
        if form.blended and (fixed := [place.first for place in found if not place.factors]):
            # One record's distances to the others are that record's.
            row = trace.rows(view.form, rows.sliced, view.rows, total, fixed[0] % total, 1, 1)
            return view.holding(row).along((), name)
        if count < form.support:
            view = view.holding(trace.rows(view.form, rows.scattered, view.rows, count))
    elif len(factors) > 1:
        positions = geometry.rows_crossed(found[0])
        counted = held = trace.rows(view.form, rows.taken, view.rows, total, positions)
        if len(positions) < math.prod(lengths):
            reached = geometry.rows_reached(found[0])
            span = reached.start, len(reached), reached.step
            held = trace.rows(view.form, rows.sliced, view.rows, total, *span)
        view = view.holding(counted).but(rows=trace.compute(rows.holding, counted.rows, held.rows))
    elif lengths != [total]:
        span = found[0].first, lengths[0], found[0].steps[0] if factors else 1
        view = view.holding(trace.rows(view.form, rows.sliced, view.rows, total, *span))
    if not view.form.support and trace.ask(rows.is_blank, view.rows):
        # Rows that never held a record, such as the generated half of a critic's batch.
        return view.but(form=derived(Kind.AGGREGATE, [view], role=view.role), rows=None)
    return view.along(factors[:2], name)


def _of_columns(form: Form, offset_bytes: int, layout: Layout) -> Form:
    """Only the rare classes of the columns that a view of a table crosses."""
    width = len(form.columns)
    crossed, axes = [offset_bytes // layout.item_bytes % width], []
    for axis, (size, stride) in enumerate(zip(layout.shape, layout.stride, strict=True)):
        if size > 1 and stride % width:
            moved = (
                (at + step * stride) % width for at in crossed for step in range(min(size, width))
            )
            crossed = list(dict.fromkeys(moved))
            axes.append(axis)
    columns = tuple(form.columns[at] for at in crossed)
    is_table = axes == [1] and layout.shape[1:] == (len(columns),)
    return form.but(rare=united(columns), columns=columns if is_table else ())


def _guess(
    trace: Trace,
    view: View,
    tiling: Tiling,
    size_bytes: int,
    offset_bytes: int,
    layout: Layout,
    name: str,
) -> View:
    """A view that cuts across rows, or whose storage has none, gets its share of the records."""
    total = tiling.count if tiling.count > 1 else max(view.form.support, 1)
    first, stop = 0, total
    if tiling.period_bytes * tiling.count >= size_bytes:
        first = offset_bytes * total // size_bytes
        stop = min(total, -(-(offset_bytes + layout.span_bytes) * total // size_bytes))
    count = stop - first
    axes = sorted(view.varying, key=lambda axis: -layout.stride[axis])
    if fitting := [axis for axis in axes if layout.shape[axis] == count]:
        axes = fitting
    else:
        viewed_bytes = math.prod(layout.shape[axis] for axis in axes) * layout.item_bytes
        count = min(count, -(-viewed_bytes * total // size_bytes))
    if count < total:
        blurred = trace.compute(rows.holding, view.rows, view.rows)
        view = view.holding(trace.rows(view.form, rows.sliced, blurred, total, first, count, 1))
    return scattered(trace, view, axes if count > 1 else (), name)
