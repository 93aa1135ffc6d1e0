"""Counts the records that a mask with one value a record keeps, as in `(x * old).sum(0)`."""

import operator
from collections.abc import Hashable, Sequence

from torch import Tensor

from farpoint.site.policy.labels import rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.label import Kind, Role
from farpoint.site.policy.labels.trace import Value
from farpoint.site.policy.labels.view import View

Operands = Sequence[tuple[View, Sequence[Hashable]]]
"""Each with names for its leading axes."""

PRODUCTS = frozenset({"mul", "dot", "vdot", "mv", "addmv", "mm", "addmm", "bmm", "baddbmm"})
CAUSE = "the mask in"
IMAGE_ELEMENTS_MIN = 64
"""In anything smaller, such as a one-hot label, a position is as good as a value."""
IGNORED = -100
"""The class that PyTorch's losses leave out by default."""
_RAW = (Role.RAW, Role.COLUMN, Role.GROUPS)
WEIGHTED = ("binary_cross_entropy", "binary_cross_entropy_with_logits")
CONDITIONS = {"where": "condition", "masked_fill": "mask"}


def applied(call: RuleCall, value: Value, operands: Operands, name: Hashable, count: int) -> Value:
    """The result's rows, blank where a mask drops them. `count` lie along the axis `name`."""
    columns = [view for view, names in operands if _is_column(view, names, name, count)]
    held = [view for view, _ in operands if view.rows]
    keeps = True
    if call.family in CONDITIONS:
        condition = call[CONDITIONS[call.family]]
        branches = [view for view in held if view.operand != condition.operand]
        if len(branches) != 1 or condition not in columns:
            return value
        keeps = call.family == "where" and branches[0].operand == call["self"].operand
        columns, are_counts = [condition], False
    elif call.family == "lerp":
        ends = [view for view in held if view is not call["weight"]]
        if len(ends) != 1 or call["weight"] not in columns:
            return value
        keeps = ends[0] is call["end"]
        columns, are_counts = [call["weight"]], False
    elif call.family in WEIGHTED:
        columns, are_counts = [view for view in columns if view is call["weight"]], False
    elif call.family in PRODUCTS and len(operands) > 1:
        are_counts = all(view in columns for view in held)
    else:
        return value
    if not columns or (are_counts and all(view.dtype == "bool" for view in held)):
        return value
    tensors = [call.values(view.operand) for view in columns]
    axes = tuple(map(_axis, columns))
    found = call.trace.compute(_kept, value.rows, count, keeps, are_counts, axes, *tensors)
    # Counts beyond what is needed would each need their own memoised program.
    support = call.trace.ask(_support_up_to, found, value.rows, value.form.min_records)
    if support is None:
        return Value(value.form, found)
    cause = f"{CAUSE} {call.name} keeps too few records"
    is_few = support < value.form.min_records
    return Value(value.form.but(support=support, cause=cause if is_few else call.name), found)


def unignored(call: RuleCall) -> list[View]:
    """A loss's operands, with blank rows for the records whose targets it leaves out."""
    views, ignored = call.tensors(), call.arguments.get("ignore_index")
    if ignored is None:
        return views
    if call["target"].form.is_counted and call.trace.ask(operator.eq, ignored, IGNORED):
        return views
    # Targets that were padded or written into a buffer may have other rows than the scores.
    return [_unignored(call, v) if v in (call["self"], call["target"]) else v for v in views]


def _unignored(call: RuleCall, view: View) -> View:
    if not view.rows or [factor.axis for factor in view.factors] not in ([], [0]):
        return view
    place = view.factors[0] if view.factors else Factor(0, 1, 1)
    targets, trace = call.values(call["target"].operand), call.trace
    found = trace.compute(_with_targets, view.rows, place, targets, call["ignore_index"])
    support = trace.ask(_support_up_to, found, view.rows, view.form.min_records)
    if support is None:
        return view
    cause = f"{CAUSE} the targets of {call.name} keeps too few records"
    return view.with_form(support=support, cause=cause).but(rows=found)


def _with_targets(source: rows.Rows, place: Factor, targets: Tensor, ignored: int) -> rows.Rows:
    counts = (targets != ignored).reshape(*targets.shape[:1] or (1,), -1).any(1)
    return rows.kept(source, counts.view(-1, place.length, place.inner).any(2).any(0).tolist())


def _axis(view: View) -> int:
    return view.factors[0].axis if view.factors else max(view.varying, default=0)


def axes_of(view: View) -> tuple[int, ...]:
    """Those along which a mask's or an index's values differ."""
    return (_axis(view),) if view.role is Role.COLUMN and view.factors else view.varying


def is_repeated_column(views: Sequence[View]) -> bool:
    """Whether an elementwise result of these has one raw value for each record, like them."""
    varying = [view for view in views if view.varying]
    return bool(varying) and all(
        len(view.factors) == 1
        and (view.role is Role.COLUMN or (view.role in _RAW and view.varying == (_axis(view),)))
        for view in varying
    )


def may_select(view: View) -> bool:
    """Whether an operand may single records out, as a mask or an index: it is raw, or chosen."""
    return view.operand >= 0 and view.role in ((Role.DATA,) if view.kind is Kind.OPEN else _RAW)


def _is_column(view: View, names: Sequence[Hashable], name: Hashable, count: int) -> bool:
    if not may_select(view):
        return False
    if count == 1:
        return view.kind is Kind.PARTIAL and not view.varying
    axis = _axis(view) if len(view.varying) == 1 or view.role is Role.COLUMN else len(names)
    is_along = axis < len(names) and names[axis] == name and view.shape[axis] == count
    return is_along and view.kind in (Kind.OPEN, Kind.RECORDS)


def _kept(
    source: rows.Rows,
    count: int,
    keeps: bool,
    are_counts: bool,
    axes: tuple[int, ...],
    *masks: Tensor,
) -> rows.Rows:
    """A product of nothing but zeros and ones is a mask itself, and its sum is only a count."""
    columns = [
        mask.as_strided((count,), mask.stride()[axis : axis + 1] or (0,)).tolist()
        for axis, mask in zip(axes, masks, strict=True)
    ]
    if are_counts and all({0, 1}.issuperset(column) for column in columns):
        return source
    row = columns[0] if len(columns) == 1 else list(map(all, zip(*columns, strict=True)))
    return rows.kept(source, row if keeps else [value != 1 for value in row])


def _support_up_to(found: rows.Rows, source: rows.Rows, limit: int) -> int | None:
    return None if found is source else min(found.support, limit)
