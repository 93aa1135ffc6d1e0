"""Rules for operations that put records side by side."""

import math
from collections.abc import Sequence

from farpoint.site.policy.labels import groups, masks, pooling, rows, uneven
from farpoint.site.policy.labels.arithmetic import Results, each, without_rule
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.flow import guess
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.label import Kind, Role
from farpoint.site.policy.labels.trace import Ref
from farpoint.site.policy.labels.view import View, derived, scattered


def cat(call: RuleCall) -> Results:
    shape = call.shape
    [axis] = call.axes(len(shape))
    pieces = [pooling.ripened(piece) for piece in call["tensors"] if piece.elements]
    if call.family == "stack" and _hide_each_other(call, pieces):
        batches = [
            piece.without_axis(piece.form.cause) if piece.factors else piece for piece in pieces
        ]
        return [_joined(call, [_with_new_axis(each, axis) for each in batches], axis, True)]
    if call.family == "stack":
        pieces = [_with_new_axis(piece, axis) for piece in pieces]
    factors = [piece.factors[0] for piece in pieces if piece.factors]
    if any(piece.kind is Kind.SEALED for piece in pieces):
        return without_rule(call)
    if factors and all(factor.axis != axis for factor in factors):
        [result] = each(call, _beside(pieces, axis), range(len(shape)))
        assert result is not None
        if call.family == "stack" and len(result.factors) == 1 and are_unlike(call, pieces):
            result = result.but(factors=(*result.factors, Factor(axis, 1, shape[axis])))
        return [result]
    partials = [piece for piece in pieces if piece.rows]
    # The losses of full batches and of a short one make an epoch's mean.
    are_losses = any(piece.kind is Kind.AGGREGATE for piece in pieces) and all(
        piece.role is Role.SUMMARY for piece in pieces if piece.form.sources
    )
    if factors or (partials and are_losses) or are_unlike(call, partials):
        return [_joined(call, pieces, axis, are_losses)]
    return [pooling.combine(call, pieces, shape)]


def _hide_each_other(call: RuleCall, pieces: Sequence[View]) -> bool:
    """Whether they are batches' sums, of which some are uneven and whose total is not."""
    members = uneven.pooled(call, pieces, pieces[0].shape) if len(pieces) > 1 else None
    needed = max((piece.form.min_records for piece in pieces), default=0)
    return members is not None and call.trace.ask(uneven.are_hidden, members, needed)


def _beside(pieces: Sequence[View], axis: int) -> list[tuple[View, list[int | None]]]:
    return [(p, [None if a == axis else a for a in range(len(p.shape))]) for p in pieces]


def are_unlike(call: RuleCall, views: Sequence[View]) -> bool:
    """Whether they hold different records, which need a row each."""
    held = [view.rows for view in views if view.rows and not pooling.rides([view])]
    return not all(call.trace.holds(rows.same_records, held[0], other) for other in held)


def side_by_side(call: RuleCall, views: Sequence[View], axis: int) -> View:
    """All the views' records along an axis of the result, in an order that is not known."""
    role = pooling.role_of(call, views, call.shape)
    blended = any(view.form.blended for view in views)
    form = derived(Kind.RECORDS, views, cause=call.name, role=role, blended=blended)
    form = form.but(table_rows=_table_rows(call, views))
    value = call.trace.rows(form, rows.united, *(view.rows for view in views if view.rows))
    return scattered(call.trace, View(value.form, call.shape, value.rows), [axis], call.name)


def _table_rows(call: RuleCall, pieces: Sequence[View]) -> int:
    """A table's gradient stays one if it is packed with others, as the Trainer packs them."""
    is_packed = call.family in ("cat", "stack") and any(piece.form.table_rows for piece in pieces)
    return math.prod(call.shape) if is_packed else 0


def _with_new_axis(view: View, axis: int) -> View:
    return view.but(
        shape=(*view.shape[:axis], 1, *view.shape[axis:]),
        factors=tuple(f._replace(axis=f.axis + (f.axis >= axis)) for f in view.factors),
    )


def _joined(call: RuleCall, pieces: list[View], axis: int, are_losses: bool) -> View:
    trace, first = call.trace, pieces[0]
    if first.factors and all(
        piece.factors == first.factors and trace.holds(rows.covers, first.rows, piece.rows)
        for piece in pieces
    ):
        # Two views of one batch: its rows simply repeat.
        return guess(call, pieces, first.shape).but(shape=call.shape)
    widths = {p.factors[0].inner if p.factors else p.shape[axis] for p in pieces if p.rows}
    inner = math.gcd(*widths, *(piece.shape[axis] for piece in pieces))
    counts = tuple(piece.shape[axis] // inner for piece in pieces)
    is_regular = all(
        [(f.axis, f.inner, f.length) for f in piece.factors] == [(axis, inner, count)]
        or (not piece.factors and (count == 1 or not piece.rows))
        for piece, count in zip(pieces, counts, strict=True)
    )
    if not is_regular or sum(counts) > rows.ROWS_MAX:
        return side_by_side(call, pieces, axis)
    form = derived(
        Kind.RECORDS,
        pieces,
        cause=call.name,
        role=pooling.role_of(call, pieces, call.shape),
        blended=any(piece.form.blended for piece in pieces),
        table_rows=_table_rows(call, pieces),
    )
    value = trace.rows(form, rows.joined, counts, *(_rows(call, p, are_losses) for p in pieces))
    return View(value.form, call.shape, value.rows, (Factor(axis, inner, sum(counts)),))


def _rows(call: RuleCall, piece: View, are_losses: bool) -> Ref | None:
    if piece.kind is Kind.AGGREGATE and are_losses:
        return call.trace.compute(rows.anonymous, piece.form.least)
    if piece.kind is Kind.PARTIAL:
        return call.trace.compute(rows.as_one_row, piece.rows)
    return piece.rows


def repeat(call: RuleCall) -> Results:
    source: View = call["self"]
    while len(source.shape) < len(call.shape):
        source = _with_new_axis(source, 0)
    is_column = masks.is_repeated_column([call["self"]]) and source.shape != call.shape
    if is_column and all(source.shape[f.axis] == call.shape[f.axis] for f in source.factors):
        source = source.with_form(role=Role.COLUMN)
    return [source.but(shape=call.shape).with_form(by_group=False)]


def into_zeros(call: RuleCall) -> Results:
    """`slice_backward` and `select_backward`: a gradient among zeros."""
    gradient: View = call["grad_output"]
    [axis] = call.axes(len(call.shape))
    if call.family == "select_backward":
        gradient = _with_new_axis(gradient, axis)
    is_by_record = axis == 0 or groups.has_row_for_each(call.shape[axis], gradient.form)
    is_part = is_by_record and call.shape[axis] > gradient.shape[axis] == gradient.form.support
    if gradient.kind is Kind.PARTIAL and is_part:
        # Some records of a batch, whose gradients must not add up with the others' to a total.
        found = side_by_side(call, [gradient], axis)
        start = call.arguments.get("start", call.arguments.get("index"))
        is_fitted = groups.has_row_for_each(call.shape[axis], gradient.form)
        if groups.is_table_gradient(found) and not is_fitted and not call.trace.ask(bool, start):
            # The first rows of a table of positions are every record's.
            found = found.with_form(leading=True)
        return [found]
    return [guess(call, [gradient], call.shape)]
