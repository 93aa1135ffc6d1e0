"""The rule that most operations share, given how their axes flow, much as in `einsum`.

Each tensor's leading axes get names. A name that the result has too is parallel: position `i`
of the result depends on position `i` of the operands. A name that the result lacks is summed.
Records on an axis with no name stay records, and `guess` finds them an axis of the result.
"""

import math
from collections.abc import Hashable, Sequence

from farpoint.site.policy.labels import groups, masks, pooling, rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.label import Kind, Role
from farpoint.site.policy.labels.masks import Operands
from farpoint.site.policy.labels.trace import Value
from farpoint.site.policy.labels.view import Shape, View, derived, scattered

Axes = Sequence[Hashable]


def broadcast(view: View, axes: Axes) -> tuple[View, Axes]:
    """An operand that is aligned with the last of these axes."""
    return view, axes[len(axes) - len(view.shape) :] if len(view.shape) <= len(axes) else ()


def flow(
    call: RuleCall, operands: Operands, axes: Axes, shape: Shape, role: Role | None = None
) -> View:
    """The label of one result, whose leading axes have these names."""
    if any(view.role is Role.GRADIENT for view, _ in operands):
        operands = [(groups.as_features(view), names) for view, names in operands]
    views = [view for view, _ in operands]
    if (result := _without_axis(call, views, shape, role)) is not None:
        return groups.of_one_record(call, operands, axes, result) if _may_group(call) else result
    places: dict[Hashable, tuple[Factor, int]] = {}
    for view, names in operands:
        for factor in view.factors:
            name = names[factor.axis] if factor.axis < len(names) else None
            places.setdefault(name, (factor, view.shape[factor.axis]))
    kept = [
        factor._replace(axis=axes.index(name))
        for name, (factor, size) in places.items()
        if name in axes and shape[axes.index(name)] == size
    ]
    if None in places or len(kept) < sum(name in axes for name in places):
        return blurred(call, guess(call, views, shape, role))
    value = merged(call, views, shape, role, call.family in masks.PRODUCTS and len(places) == 1)
    form, lengths = value.form, [factor.length for factor, _ in places.values()]
    if len(places) > max(len(view.factors) for view in views):
        value = Value(form.but(blended=True), call.trace.compute(rows.holding, *[value.rows] * 2))
    elif len(places) == 1 and not form.blended and form.role is not Role.GRADIENT:
        [name] = places
        value = masks.applied(call, value, operands, name, lengths[0])
        plain = View(value.form, shape, value.rows, (*kept,))
        if (grouped := _by_group(call, operands, name, axes, plain)) is not None:
            return grouped
    elif kept and not form.blended and form.support >= math.prod(lengths):
        # A batch that was reshaped into groups: each group is summed on its own.
        group = math.prod(lengths) // math.prod(factor.length for factor in kept)
        if group >= form.min_records:
            return _summed(call, View(form.but(support=group), shape))
    by_group = len(kept) == len(places) == 2 and any(map(groups.is_spread, views))
    if form.summed_over and kept:  # A mean that is scaled may still be added to other batches'.
        by_group = [view.form.by_group for view in views if view.rows] == [True]
    result = View(value.form.but(by_group=by_group), shape, value.rows, tuple(kept[:2]))
    return result if kept else _summed(call, result)


def _may_group(call: RuleCall) -> bool:
    return call.family in masks.PRODUCTS or call.family in groups.CHOOSERS


def _by_group(
    call: RuleCall, operands: Operands, name: Hashable, axes: Axes, result: View
) -> View | None:
    """If a mask makes too small a group, the records lie along the groups too."""
    if not _may_group(call) or result.form.support < 2:
        return None
    found = [each for each in groups.groupings(call, operands, name, result) if each.across in axes]
    thin = [each for each in found if each.sizes is groups.Sizes.THIN]
    if not thin:
        is_full = found and all(each.sizes is groups.Sizes.FULL for each in found)
        is_total = is_full and not result.factors
        return _summed(call, result).with_form(by_group=True) if is_total else None
    axis = axes.index(thin[0].across)
    cause = f"{masks.CAUSE} {call.name}, which makes too small a group,"
    if not result.factors:
        short = thin + [each for each in found if each.sizes is groups.Sizes.GAPS]
        return groups.totals(call, short, result.with_form(cause=cause), axis)
    result = blurred(call, result.with_form(cause=cause, blended=True, by_group=True))
    return result.but(factors=(*result.factors, Factor(axis, 1, result.shape[axis])))


def summed(call: RuleCall, views: Sequence[View], shape: Shape, role: Role | None = None) -> View:
    """A result in which all the operands' records are added up."""
    return flow(call, [(view, ["all"] * len(view.shape)) for view in views], (), shape, role)


def _summed(call: RuleCall, view: View) -> View:
    form = view.form
    role = Role.GRADIENT if form.role is Role.GRADIENT else Role.SUMMARY
    if form.support >= form.min_records:
        return View(derived(Kind.AGGREGATE, [view], least=form.support, role=role), view.shape)
    is_masked = form.cause.startswith(masks.CAUSE)
    cause = form.cause if is_masked else f"{call.name} reduced over too few records"
    return view.with_form(role=role).without_axis(cause)


def guess(call: RuleCall, views: Sequence[View], shape: Shape, role: Role | None = None) -> View:
    """The result of any operation that sums no records: most leave their axis where it was."""
    if (result := _without_axis(call, views, shape, role)) is not None:
        return result
    value = merged(call, views, shape, role)
    result = View(value.form, shape, value.rows)
    records = sorted((view for view in views if view.factors), key=lambda v: v.shape != shape)
    for view in records:
        if all(shape[f.axis : f.axis + 1] == (view.shape[f.axis],) for f in view.factors):
            return result.but(factors=view.factors)
    lead = records[0]
    axis = lead.factors[0].axis
    if len(lead.shape) == len(shape):
        return scattered(call.trace, result, [axis], call.name)
    fitting = [other for other, size in enumerate(shape) if size == lead.shape[axis]]
    return scattered(call.trace, result, fitting or range(len(shape)), call.name)


def blurred(call: RuleCall, view: View) -> View:
    """The same records, any of which may now lie in any row."""
    if not view.factors:
        return view
    return view.but(rows=call.trace.compute(rows.holding, view.rows, view.rows))


def on_either_axis(call: RuleCall, view: View) -> View:
    """A guessed axis may as well be another of the same length."""
    if len(view.factors) != 1:
        return view
    [guessed] = view.factors
    size = view.shape[guessed.axis]
    others = [at for at, each in enumerate(view.shape) if each == size and at != guessed.axis]
    if not others:
        return view
    factors = sorted([guessed, guessed._replace(axis=others[0])])
    return blurred(call, view).with_form(blended=True).but(factors=tuple(factors))


def merged(
    call: RuleCall, views: Sequence[View], shape: Shape, role: Role | None, is_product: bool = False
) -> Value:
    """The form and rows of records that meet element by element."""
    trace, views = call.trace, [pooling.ripened(view) for view in views]
    first, *others = records = [view for view in views if view.factors]
    role = pooling.role_of(call, views, shape, role)
    form = derived(
        Kind.RECORDS,
        views,
        support=first.form.support,
        cause=call.name,
        role=Role.GRADIENT if role is Role.WEIGHTS else role,
        blended=any(view.form.blended for view in records),
        leading=all(view.form.leading for view in records),
        table_rows=max(view.form.table_rows for view in records),
        summed_over=min(view.form.summed_over for view in records),
    )
    value = Value(form, first.rows)
    for view in others:
        if trace.holds(rows.covers, value.rows, view.rows):
            continue
        if trace.holds(rows.covers, view.rows, value.rows):
            value = Value(form.but(support=view.form.support), view.rows)
        else:
            is_scaled = role is Role.GRADIENT and call.family not in (*pooling.UPDATES, "cat")
            narrows = (is_product or is_scaled or call.family == "div") and not form.blended
            value = trace.rows(form, rows.combined, value.rows, view.rows, narrows)
    for view in records:
        if view.form.cause.startswith(masks.CAUSE) and value.form.support < form.min_records:
            value = Value(value.form.but(cause=view.form.cause), value.rows)
    # A partial has no rows to match, so it reaches every row even if its records are the same.
    partials = [v.rows for v in views if v.kind is Kind.PARTIAL]
    if not partials:
        return value
    return Value(value.form, trace.compute(rows.holding, value.rows, *partials))


def _without_axis(
    call: RuleCall, views: Sequence[View], shape: Shape, role: Role | None
) -> View | None:
    """The result, if it has no use for a record axis."""
    records = [view for view in views if view.factors]
    if records and all(view.kind is not Kind.SEALED for view in views):
        is_table = any(map(groups.is_table_gradient, records))
        # A gradient that meets a small batch's activations came from a choice among those.
        data = [view for view in views if view.rows and view.role in (Role.DATA, Role.RAW)]
        is_choice = any(view.form.support < view.form.min_records for view in data)
        if is_table and (call.family in pooling.UPDATES or not is_choice):
            return None
        if call.family not in pooling.UPDATES:
            # All gradients of a loss on a few records are those records', wherever they lie.
            is_few = any(v.kind is Kind.PARTIAL and v.role is Role.GRADIENT for v in views)
            if not (is_few or is_table):
                return None
        elif pooling.role_of(call, views, shape) is not Role.WEIGHTS or not (
            pooling.rides(views) or all(v.form.support < v.form.min_records for v in records)
        ):
            return None
        cause = f"{call.name} was given too few records"
        views = [
            view.with_form(role=Role.GRADIENT).without_axis(cause) if view.factors else view
            for view in views
        ]
    return pooling.combine(call, views, shape, role)
