"""A label as one operand or result sees it: in terms of axes instead of bytes."""

import dataclasses
import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from farpoint.site.policy.labels import geometry, rows
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.label import UNLIMITED, ZEROS, Form, Kind, Tiling
from farpoint.site.policy.labels.trace import Ref, Trace, Value
from farpoint.wire.layout import Layout

RECIPE_STEPS_MAX = 12
PICKS_PARTS = "picks different parts of different records. Give the records an axis of their own"

Shape = tuple[int, ...]


@dataclass(frozen=True, slots=True, eq=False)
class View:
    form: Form
    """Without `tiling`, `peers` and `even`, for which the fields below stand."""
    shape: Shape
    rows: Ref | None = None
    factor: Factor | None = None
    """Where the records lie, if the kind is records."""
    peers: Factor | None = None
    even: tuple[Factor, ...] = ()
    dtype: str = ""
    tensor: Ref | None = None
    """For rules that read values."""

    @property
    def kind(self) -> Kind:
        return self.form.kind

    @property
    def elements_per_row(self) -> int:
        return math.prod(self.shape) // (self.factor.length if self.factor else 1)

    @property
    def factors(self) -> list[Factor]:
        return [factor for factor in (self.factor, self.peers) if factor]

    def is_even_along(self, factor: Factor) -> bool:
        return self.form.zero or any(factor.within(even) for even in self.even)

    def but(self, **changes: Any) -> "View":
        return dataclasses.replace(self, **changes)

    def holding(self, value: Value) -> "View":
        return self.but(form=value.form, rows=value.rows)

    def without_axis(self, cause: str) -> "View":
        """Records as the partial that holds them, wherever they lie."""
        form = self.form.but(
            kind=Kind.PARTIAL,
            cause=cause,
            blanks=False,
            shuffled=False,
            split=False,
            positions=False,
            pooled=False,
        )
        return self.but(form=form, factor=None, peers=None)


def whole_axes(shape: Shape) -> tuple[Factor, ...]:
    return tuple(Factor(axis, 1, size) for axis, size in enumerate(shape) if size > 1)


def axisless(form: Form) -> Form:
    return form.but(tiling=None, peers=None, even=())


def derived(kind: Kind, views: Iterable[View], **fields: Any) -> Form:
    """A form that owes to all that the views owe to."""
    forms = [view.form for view in views]
    sources = frozenset().union(*(form.sources for form in forms))
    least = min([fields.pop("least", UNLIMITED), *(form.least for form in forms)])
    lap = 0
    if kind in (Kind.RECORDS, Kind.PARTIAL):
        lap = max((_next_lap(form) for form in forms), default=0)
    elif fields.get("owing"):
        lap = max(form.lap for form in forms if form.owing)
    return Form(kind, sources, least, lap=lap, **fields)


def _next_lap(form: Form) -> int:
    has_repaid = form.kind is Kind.AGGREGATE and form.owing and form.weights
    return 1 - form.lap if has_repaid else form.lap


def sealed(views: Iterable[View], shape: Shape, cause: str) -> View:
    """The first cause is kept, since it is the one that the researcher must remove."""
    views = list(views)
    cause = next((view.form.cause for view in views if view.kind is Kind.SEALED), cause)
    return View(derived(Kind.SEALED, views, cause=cause), shape)


def extended(recipe: tuple[str, ...] | None, *steps: str) -> tuple[str, ...] | None:
    if recipe is None or len(recipe) + len(steps) > RECIPE_STEPS_MAX:
        return None
    return recipe + steps


def selected(view: View, value: Value, length_before: int, name: str, by_data: bool) -> View:
    """The view with some of its rows. Sorted rows can be told apart only if all are distinct."""
    if view.form.shuffled and view.form.support < length_before:
        return sealed([view], view.shape, f"{name} picks among sorted records that repeat")
    if view.form.split and not by_data:
        return sealed([view], view.shape, f"{name} {PICKS_PARTS}")
    if drops_repeats(view.form, value.form):
        cause = f"{name} picks among rows that were mostly copies of a few records"
        return sealed([view], view.shape, cause)
    return view.holding(value)


def drops_repeats(before: Form, after: Form) -> bool:
    """The repeats may have been spread over the rows that stay, by a mean or a running sum."""
    return before.support < min(before.min_records, after.support)


def read(
    trace: Trace, value: Value, size_bytes: int, offset_bytes: int, layout: Layout, name: str
) -> View:
    """The view that the operation `name` has of a storage."""
    form = value.form
    if form.positions and layout.dtype != "int64":
        form = form.but(positions=False)
    view = View(axisless(form), layout.shape, value.rows, dtype=layout.dtype)
    if form.kind is Kind.SEALED:
        return view
    if layout.elements == 0:
        return View(ZEROS, layout.shape, dtype=layout.dtype)
    even = [factor for factor in whole_axes(layout.shape) if layout.stride[factor.axis] == 0]
    for tiling in form.even:
        place = geometry.locate(layout, offset_bytes, tiling)
        even.extend(place.factors if place else ())
    view = view.but(even=tuple(even))
    if form.tiling and form.peers:
        first, second = (geometry.span(layout, offset_bytes, t) for t in (form.tiling, form.peers))
        if first is None or second is None or first == second:
            return sealed([view], view.shape, f"{name} was given a part of all pairs of records")
        return view.but(factor=first, peers=second)
    if form.tiling:
        place = geometry.locate(layout, offset_bytes, form.tiling)
        view = _read_records(trace, view, place, form.tiling.count, name)
    if view.form.recipe:
        steps = _viewing_steps(
            view, form.tiling or Tiling(size_bytes, 1), size_bytes, offset_bytes, layout
        )
        view = view.but(form=view.form.but(recipe=extended(view.form.recipe, *steps)))
    return view


def _viewing_steps(
    view: View, tiling: Tiling, size_bytes: int, offset_bytes: int, layout: Layout
) -> list[str]:
    """No step, if the view takes each record whole, in order and as the type that it has."""
    axes, written_as = geometry.within_records(layout, view.factor), view.form.recipe_dtype
    if (
        view.elements_per_row * layout.item_bytes * tiling.count == size_bytes
        and written_as in ("", layout.dtype)
        and geometry.is_in_order(axes)
        and not geometry.overlaps_itself(layout)
    ):
        return []
    period = tiling.period_bytes
    start = (offset_bytes // (period * tiling.count), offset_bytes % period)
    return [f"view {start} {axes} {written_as or layout.dtype} {layout.dtype}"]


def _read_records(
    trace: Trace, view: View, place: geometry.Placement | None, count: int, name: str
) -> View:
    one_record = f"{name} was given one record"
    if place is not None and len(place.factors) == 1 and place.factors[0].length == count:
        return view.but(factor=place.factors[0])
    if view.form.support <= 1:
        return view.without_axis(one_record)
    if place is None or len(place.factors) > 1:
        cause = f"{name} was given a view that cuts across records or spreads them over two axes"
        return sealed([view], view.shape, cause)
    factor = place.factors[0] if place.factors else None
    length, step = (factor.length, place.steps[0]) if factor else (1, 1)
    value = trace.rows(view.form, rows.sliced, view.rows, place.first, length, step)
    view = selected(view, value, count, name, by_data=False)
    if view.kind is Kind.SEALED:
        return view
    return view.but(factor=factor) if factor else view.without_axis(one_record)
