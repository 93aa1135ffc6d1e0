"""The rule that most operations share, given how their axes flow, much as in `einsum`.

Each tensor's leading axes get names. A name that the result has too is parallel: position `i`
of the result depends on position `i` of the operands. A name that the result lacks is summed
evenly. An axis named None, or not named, is mixed in any way, and records on it are sealed.
"""

import math
from collections.abc import Hashable, Sequence
from dataclasses import dataclass
from itertools import zip_longest
from typing import NamedTuple

from farpoint.site.policy.labels import pooling, rows
from farpoint.site.policy.labels.call import Call, NoRule
from farpoint.site.policy.labels.geometry import Factor, sizes_per_record
from farpoint.site.policy.labels.label import Form, Kind
from farpoint.site.policy.labels.trace import Value
from farpoint.site.policy.labels.view import Shape, View, derived, drops_repeats, extended, sealed

Axes = Sequence[Hashable]
Operands = Sequence[tuple[View, Axes]]

_KEEP_RECIPE = frozenset({"clone", "copy", "_to_copy", "index", "index_select", "sum"})
"""These leave a recipe as it is, if each record keeps its size and type."""
_MOVES = _KEEP_RECIPE | {"flip", "mean"}
_KEEP_RAW_BLANKS = _MOVES | {"mul", "mm", "bmm", "mv"}
_KEEP_GRADIENT_BLANKS = _KEEP_RAW_BLANKS | {
    *("add", "sub", "neg", "div", "where", "masked_fill", "cumsum", "constant_pad_nd"),
    *("scatter", "scatter_add", "index_put", "_index_put_impl", "index_add", "gather"),
}


@dataclass(frozen=True, slots=True)
class Manner:
    layer: bool = False
    """It applies weights, as a model's layer does."""
    picks: bool = False
    """Its reduction returns one of the elements."""
    scans: Hashable = None
    """Along this axis each position depends on the others too, but stays its record's."""
    reason: str = "mixes records along their axis"


PLAIN = Manner()
LAYER = Manner(layer=True)


def broadcast(view: View, axes: Axes, shape: Shape) -> tuple[View, Axes]:
    """An operand that is aligned with the last of these axes, which have this shape."""
    skipped = len(axes) - len(view.shape)
    if skipped < 0:
        raise NoRule
    sizes = zip(axes[skipped:], view.shape, shape[skipped:], strict=True)
    return view, [axis if own == size else None for axis, own, size in sizes]


def flow(call: Call, operands: Operands, axes: Axes, shape: Shape, manner: Manner = PLAIN) -> View:
    """The label of one result, whose leading axes have these names."""
    if len(axes) > len(shape) or any(len(names) > len(view.shape) for view, names in operands):
        raise NoRule
    views = [view for view, _ in operands]
    if any(view.kind is Kind.SEALED for view in views):
        return sealed(views, shape, "")
    if (total := pooling.raw_sum(call, views, shape)) is not None:
        return total
    given, operands = operands, [(_prepared(call, view, views), names) for view, names in operands]
    if any(view.factor for view, _ in operands):
        result = _with_records(call, operands, axes, shape, manner)
        if result.kind is not Kind.SEALED or any(v.factor and v.form.support > 1 for v in views):
            if _shares_between_records(operands, manner) or (manner.picks and not result.factor):
                return result
            return _with_recipe(call, given, axes, result, manner)
        operands = [(_single(call, view), names) for view, names in operands]
    result = pooling.combine(call, [view for view, _ in operands], shape, manner.layer)
    if result.kind is Kind.SEALED:
        return result
    result = result.but(even=_even(operands, axes, shape, manner))
    return _with_recipe(call, given, axes, result, manner)


def _shares_between_records(operands: Operands, manner: Manner) -> bool:
    """Whether a row of the result depends on the rest of its batch, which no recipe describes."""
    return any(view.kind is Kind.PARTIAL for view, _ in operands) or any(
        along.name == manner.scans for along in _coordinates(operands)
    )


def _single(call: Call, view: View) -> View:
    return view.without_axis(f"{call.name} was given one record") if view.factor else view


def _prepared(call: Call, view: View, views: Sequence[View]) -> View:
    """One record among blank rows keeps its axis only while it meets other rows."""
    if view.factor and view.form.support <= 1 and sum(v.factor is not None for v in views) < 2:
        return view if call.family in _MOVES - {"sum", "mean"} else _single(call, view)
    return pooling.ripened(view)


class _Coordinate(NamedTuple):
    """A factor of the axis with this name, in whichever tensor."""

    name: Hashable
    size: int
    inner: int
    length: int


def _coordinates(operands: Operands) -> list[_Coordinate]:
    """Those along which records lie: two of them, if records are paired with each other."""
    found = [
        _Coordinate(names[axis] if axis < len(names) else None, view.shape[axis], inner, length)
        for view, names in operands
        for axis, inner, length in view.factors
    ]
    return list(dict.fromkeys(found))


def _is_even(operands: Operands, along: _Coordinate) -> bool:
    """Whether no operand favours any position, other than by holding that position's record."""
    return all(
        view.shape[axis] == along.size
        and ((factor := Factor(axis, *along[2:])) in view.factors or view.is_even_along(factor))
        for view, names in operands
        for axis, name in enumerate(names)
        if name == along.name
    )


def _even(operands: Operands, axes: Axes, shape: Shape, manner: Manner) -> tuple[Factor, ...]:
    found: list[Factor] = []
    for axis, name in enumerate(axes):
        if name is None or name == manner.scans or shape[axis] < 2:
            continue
        candidates = [Factor(axis, 1, shape[axis])] + [
            factor._replace(axis=axis)
            for view, names in operands
            for factor in view.even
            if factor.axis < len(names) and names[factor.axis] == name
        ]
        for factor in candidates:
            known = any(factor.within(other) for other in found)
            if not known and _is_even(operands, _Coordinate(name, shape[axis], *factor[1:])):
                found.append(factor)
    return tuple(found)


def _with_recipe(call: Call, operands: Operands, axes: Axes, result: View, manner: Manner) -> View:
    views = [view for view, _ in operands]
    recipes = [view.form.recipe for view in views]
    form = result.form
    if result.rows is None or form.modelled or form.shuffled or result.peers or None in recipes:
        return result
    if len(views) > 1 and any(view.form.blanks for view in views):
        # A product's blank rows keep the signs and the NaNs of records that it does not count.
        return result
    uneven_rows = any(v.factor and v.form.support < v.factor.length for v in views)
    if uneven_rows and not result.factor and call.family != "sum":
        # A mean over repeats or blanks weighs each record less than its rows say.
        return result
    dtype = call.arguments.get("dtype") or (call.target and call.target.dtype)
    recipe, resized = recipes[0], views[0].elements_per_row != result.elements_per_row
    if len(views) > 1 or call.family not in _KEEP_RECIPE or resized or dtype:
        settings = call.settings()
        others = [step for other in recipes[1:] for step in other or ()]
        # Only a sum treats a record alike in batches of any size.
        counts = [v.factor.length for v in views if v.factor and not result.factor]
        count = 1 if call.family == "sum" else max(counts, default=1)
        flows = _flows([*operands, (result, axes)], manner)
        step = f"{call.family} {flows} {count} {[v.dtype for v in views]} {dtype} {settings}"
        recipe = None if settings is None else extended(recipe, *others, step)
    return result.but(form=result.form.but(recipe=recipe))


def _flows(tensors: Operands, manner: Manner) -> list[list[tuple[int, int]]]:
    """Each tensor's axes within a record, as their sizes and a number for each name."""
    numbers: dict[Hashable, int] = {manner.scans: -1, None: -2}
    return [
        [
            (size, numbers.setdefault(name, len(numbers)))
            for size, name in zip_longest(sizes_per_record(view.shape, view.factor), names)
            if size > 1
        ]
        for view, names in tensors
    ]


def _with_records(call: Call, operands: Operands, axes: Axes, shape: Shape, manner: Manner) -> View:
    views = [view for view, _ in operands]
    coordinates = _coordinates(operands)
    names = [along.name for along in coordinates]
    if None in names:
        return sealed(views, shape, f"{call.name} {manner.reason}")
    if len(set(names)) < len(names) or len(names) > 2 or len({c.length for c in coordinates}) > 1:
        return sealed(views, shape, f"{call.name} pairs records with other records")
    value = _aligned(call, [view for view in views if view.factor])
    if value.rows is None or (len(names) > 1 and any(v.form.blanks for v in views)):
        cause = f"{call.name} combines different records row by row. Index each by the same rows"
        return sealed(views, shape, cause)
    if (foreign := _with_foreign_partial(call, views, value, shape)) is not None:
        return foreign
    kept = [along for along in coordinates if along.name in axes]
    if not all(_is_even(operands, along) for along in coordinates) or any(
        shape[axes.index(along.name)] != along.size for along in kept
    ):
        cause = (
            f"{call.name} weighs records by values that the researcher chose and that vary along "
            "the record axis. Keep such values in the dataset, or draw them at the site"
        )
        return sealed(views, shape, cause)
    form = _records_form(call, operands, value.form, names, manner, not kept)
    if form.kind is Kind.SEALED:
        return View(form, shape)
    if not kept:
        return _reduced(call, View(form, shape, value.rows), manner)
    factors = [Factor(axes.index(along.name), along.inner, along.length) for along in kept]
    return View(form, shape, value.rows, factors[0], factors[1] if len(factors) > 1 else None)


def _aligned(call: Call, records: Sequence[View]) -> Value:
    """The rows that the operands have in common. None if they hold different records."""
    trace, value = call.trace, Value(records[0].form, records[0].rows)
    for view in records[1:]:
        form = value.form.but(shuffled=value.form.shuffled or view.form.shuffled)
        relation = rows.same_but_for_order if form.shuffled else rows.same_order
        if trace.holds(relation, value.rows, view.rows):
            value = Value(form, value.rows)
        elif form.shuffled:
            return Value(form)
        elif call.family not in pooling.UPDATES:
            value = trace.rows(form, rows.overlap, value.rows, view.rows)
            if any(_must_stay_whole(other.form, value.form) for other in records):
                return Value(form)
        elif (form.blanks or view.form.blanks) and form.modelled and view.form.modelled:
            value = _overlaid(call, Value(form, value.rows), Value(view.form, view.rows))
        else:
            return Value(form)
        if value.rows is None:
            break
    return value


def _must_stay_whole(before: Form, after: Form) -> bool:
    """Blanks in a product select rows as a slice does."""
    return drops_repeats(before, after) or (before.split and not before.modelled)


def _overlaid(call: Call, a: Value, b: Value) -> Value:
    """Gradients for different rows of a batch add up as the losses on those rows do."""
    small, large = sorted((a, b), key=lambda value: value.form.support)
    needed = max(a.form.min_records, b.form.min_records)
    if small.form.support < needed <= large.form.support and not large.form.pooled:
        return small
    pooled = large.form.pooled or large.form.support < needed
    return call.trace.rows(a.form.but(pooled=pooled), rows.overlay, a.rows, b.rows)


def _with_foreign_partial(
    call: Call, views: Sequence[View], value: Value, shape: Shape
) -> View | None:
    """A few records spread over a batch would come out of its mean whole."""
    foreign = [
        view
        for view in views
        if view.kind is Kind.PARTIAL
        and not view.form.weights
        and pooling.ripened(view) is view
        and not call.trace.holds(rows.same_records, view.rows, value.rows)
    ]
    if not foreign:
        return None
    return sealed(views, shape, f"{call.name} spreads a value of a few records over other records")


def _records_form(
    call: Call, operands: Operands, common: Form, along: Axes, manner: Manner, summed: bool
) -> Form:
    views = [view for view, _ in operands]
    records = [view for view in views if view.factor]
    others = [view for view in views if not view.factor]
    modelled = any(view.form.modelled for view in records)
    if any(view.form.blanks for view in records) and not _keeps_blanks(call, views, modelled):
        cause = f"{call.name} was given records among rows of zeros, which would act as a mask"
        return sealed(views, (), cause).form
    noise = [view for view, names in operands if view.form.noisy and set(along) & set(names)]
    if noise and summed and manner.layer:
        cause = (
            f"{call.name} sums records with weights that are only noise, from which the seed gives "
            "them back. So does the gradient of a layer fed noise alone: feed it records too"
        )
        return sealed(views, (), cause).form
    modelled = modelled or (manner.layer and bool(others) and not summed)
    thinned = call.family != "add" and any(
        math.prod(view.shape) != math.prod(records[0].shape) for view in noise
    )
    return derived(
        Kind.RECORDS,
        views,
        support=common.support,
        cause=call.name,
        blanks=common.blanks,
        pooled=common.pooled,
        rescaled=pooling.rescales(call, views, manner.layer),
        shuffled=common.shuffled,
        split=any(view.form.split for view in records),
        positions=common.positions and call.family == "clone",
        modelled=modelled,
        uneven=not modelled and (thinned or any(view.form.uneven for view in records)),
        owing=any(view.form.owing for view in records)
        or any(view.form.modelled and view.form.weights for view in others),
    )


def _keeps_blanks(call: Call, views: Sequence[View], modelled: bool) -> bool:
    """Whether rows of zeros stay zeros. Otherwise they would mark the records at their places."""
    records = [view for view in views if view.factor]
    if call.family in ("add", "sub"):
        return modelled and len(records) == 2
    if call.family in ("cat", "stack"):
        return all(
            view.form.zero
            or (view.factor and call.trace.holds(rows.same_order, view.rows, records[0].rows))
            for view in views
        )
    blanked = {name for name, view in call.tensors().items() if view.form.blanks}
    if "_backward" in call.family:
        return modelled and all(name.startswith("grad") for name in blanked)
    if blanked & {"condition", "mask"} or (call.family == "div" and "other" in blanked):
        return False
    if modelled:
        return call.family in _KEEP_GRADIENT_BLANKS
    return call.family in _KEEP_RAW_BLANKS


def _reduced(call: Call, view: View, manner: Manner) -> View:
    form, shape = view.form, view.shape
    if form.uneven:
        cause = (
            f"{call.name} sums records that were each prepared in their own way, or weighted by "
            "noise, before any layer. Put them in one batch and prepare that, or feed it to a model"
        )
        return sealed([view], shape, cause)
    picked = f"{call.name} returns the value of one record. Use a sum or a mean"
    if manner.picks and math.prod(shape) > 1:
        return sealed([view], shape, picked)
    if form.support < form.min_records:
        cause = picked if manner.picks else f"{call.name} reduced over too few records"
        return view.without_axis(cause)
    if manner.picks:
        # A batch's maximum may scale or shift that batch, as in a stable softmax, but not leave.
        limit = derived(Kind.PARTIAL, [view], cause=picked, weights=True)
        value = call.trace.rows(limit, rows.joined)
        return View(value.form, shape, value.rows)
    return View(derived(Kind.AGGREGATE, [view], least=form.support, owing=form.owing), shape)
