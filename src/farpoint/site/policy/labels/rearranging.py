"""Rules for operations that move elements without reading them."""

import math

from farpoint.site.policy.labels import rows
from farpoint.site.policy.labels.arithmetic import Results, all_but, along_dim, each
from farpoint.site.policy.labels.call import Call, NoRule
from farpoint.site.policy.labels.flow import flow
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.label import Kind
from farpoint.site.policy.labels.trace import Ref
from farpoint.site.policy.labels.view import Shape, View, sealed
from farpoint.site.policy.labels.write import joint_form, may_join

PADDED_ROWS_MAX = 4096
"""One record's gradient is followed into an axis of zeros up to this long."""


def cat(call: Call) -> Results:
    shape = call.shape
    axis = call.axis(call["dim"], len(shape))
    pieces: list[View] = [piece for piece in call["tensors"] if 0 not in piece.shape]
    if call.family == "stack":
        pieces = [_with_new_axis(piece, axis) for piece in pieces]
    if not _joins_records(call, pieces, axis):
        axes = all_but(len(shape), [axis])
        return each(call, [(piece, axes) for piece in pieces], [axes])
    if not all(_is_rows_along(piece, axis) for piece in pieces):
        cause = f"{call.name} puts other values than records along the record axis"
        return [sealed(pieces, shape, cause)]
    return [_joined(call, pieces, axis)]


def _with_new_axis(view: View, axis: int) -> View:
    def moved(factor: Factor) -> Factor:
        return factor._replace(axis=factor.axis + (factor.axis >= axis))

    return view.but(
        shape=(*view.shape[:axis], 1, *view.shape[axis:]),
        factor=view.factor and moved(view.factor),
        even=tuple(map(moved, view.even)),
    )


def _is_rows_along(piece: View, axis: int) -> bool:
    if piece.factor:
        return piece.factor.axis == axis
    return piece.form.zero or (piece.kind is Kind.PARTIAL and not piece.form.weights)


def _joins_records(call: Call, pieces: list[View], axis: int) -> bool:
    """Whether the result has records along the axis: those of batches, or of different partials."""
    batches = [piece for piece in pieces if piece.factor and piece.form.support > 1]
    if batches:
        return any(piece.factor and piece.factor.axis == axis for piece in batches)
    held = [piece.rows for piece in pieces if piece.rows]
    return all(_is_rows_along(piece, axis) for piece in pieces) and not all(
        call.trace.holds(rows.same_records, held[0], other) for other in held
    )


def _joined(call: Call, pieces: list[View], axis: int) -> View:
    first, trace = pieces[0], call.trace
    filled = [piece for piece in pieces if not piece.form.zero]
    form = joint_form(filled)
    if first.factor and all(
        piece.factor == first.factor and trace.holds(rows.same_order, first.rows, piece.rows)
        for piece in pieces
    ):
        uneven = any(piece.form.uneven for piece in pieces)
        form = form.but(support=first.form.support, blanks=first.form.blanks, uneven=uneven)
        return View(form, call.shape, first.rows, first.factor)
    if not may_join(filled):
        cause = (
            f"{call.name} joins a few records to others that were prepared in another way. "
            "Join them first, and then prepare them"
        )
        return sealed(pieces, call.shape, cause)
    inner = math.gcd(*(p.factor.inner if p.factor else p.shape[axis] for p in pieces))
    if any(
        piece.shape[axis] > inner * (piece.factor.length if piece.factor else 1) for piece in filled
    ):
        form = form.but(split=True)
    value = trace.rows(form, rows.joined, *(_rows_of(call, p, axis, inner) for p in pieces))
    return View(value.form, call.shape, value.rows, Factor(axis, inner, call.shape[axis] // inner))


def _rows_of(call: Call, piece: View, axis: int, inner: int) -> Ref | None:
    """One row for every `inner` positions of the piece."""
    trace, size = call.trace, piece.shape[axis]
    if piece.form.zero:
        return trace.compute(rows.blank, size // inner)
    if piece.factor is None:
        return trace.compute(
            rows.stretched, trace.compute(rows.as_one_row, piece.rows), size // inner, 1
        )
    repeats = piece.factor.inner // inner, size // (piece.factor.inner * piece.factor.length)
    return piece.rows if repeats == (1, 1) else trace.compute(rows.stretched, piece.rows, *repeats)


def flip(call: Call) -> Results:
    source: View = call["self"]
    flipped = {call.axis(dim, len(source.shape)) for dim in call["dims"]}
    if source.factor and source.factor.axis in flipped:
        source = source.holding(call.trace.rows(source.form, rows.reversed_order, source.rows))
    axes = range(len(source.shape))
    return each(call, [(source, axes)], [axes])


def repeat(call: Call) -> Results:
    source: View = call["self"]
    while len(source.shape) < len(call.shape):
        source = _with_new_axis(source, 0)
    copies = [
        Factor(axis, size, total // size)
        for axis, (size, total) in enumerate(zip(source.shape, call.shape, strict=True))
        if total > size
    ]
    kept = [
        factor for factor in source.even if source.shape[factor.axis] == call.shape[factor.axis]
    ]
    form = source.form.but(recipe=None, positions=False)
    return [source.but(form=form, shape=call.shape, even=() if source.factor else (*kept, *copies))]


def pad(call: Call) -> Results:
    widths, dimensions = call["pad"], len(call.shape)
    padded = [dimensions - 1 - index // 2 for index, width in enumerate(widths) if width]
    axes = all_but(dimensions, padded)
    return each(call, [(call["self"], axes)], [axes])


def into_zeros(call: Call) -> Results:
    """`slice_backward` and `select_backward`: the gradient's rows among rows of zeros."""
    gradient: View = call["grad_output"]
    shape = call.shape
    axis = call.axis(call["dim"], len(shape))
    if call.family == "select_backward":
        gradient = _with_new_axis(gradient, axis)
        positions = range(shape[axis])[call["index"] :][:1]
    else:
        positions = range(shape[axis])[call["start"] : call["end"] : call["step"]]
    if len(positions) != gradient.shape[axis] or gradient.shape[:axis] != shape[:axis]:
        raise NoRule
    axes = range(len(shape)) if len(positions) == shape[axis] else all_but(len(shape), [axis])
    if None in axes and (spread := _among_blanks(call, gradient, axis, positions, shape)):
        return [spread]
    return [flow(call, [(gradient, axes)], axes, shape)]


def _among_blanks(call: Call, view: View, axis: int, positions: range, shape: Shape) -> View | None:
    form = view.form
    one_record = view.kind is Kind.PARTIAL and form.support == 1 and form.modelled
    if view.factor:
        if view.factor.axis != axis or form.shuffled:
            return None
    elif not one_record or form.weights or shape[axis] > PADDED_ROWS_MAX:
        return None
    trace = call.trace
    value = trace.rows(
        joint_form([view]).but(recipe=None),
        rows.replaced,
        trace.compute(rows.blank, shape[axis]),
        _rows_of(call, view, axis, 1),
        positions.start,
        positions.step,
    )
    return View(value.form, shape, value.rows, Factor(axis, 1, shape[axis]))


def scatter_slice(call: Call) -> Results:
    """`slice_scatter`, and `select_scatter`, whose source lacks the axis."""
    if call.family == "select_scatter":
        call.arguments["src"] = _with_new_axis(call["src"], call.axis(call["dim"], len(call.shape)))
    return along_dim(call)


def unfold_backward(call: Call) -> Results:
    axes = all_but(len(call.shape), [call.axis(call["dim"], len(call.shape))])
    return each(call, [(call["grad_in"], axes)], [axes])
