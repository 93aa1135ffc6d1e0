"""Counts the records that a mask with one value a record keeps, as in `(x * old).sum(0)`."""

from collections.abc import Hashable, Sequence

from torch import Tensor

from farpoint.site.policy.labels import rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.label import Kind, Role
from farpoint.site.policy.labels.trace import Value
from farpoint.site.policy.labels.view import View

Operands = Sequence[tuple[View, Sequence[Hashable]]]
"""Each with names for its leading axes."""

PRODUCTS = frozenset({"mul", "dot", "mv", "addmv", "mm", "addmm", "bmm"})
CAUSE = "the mask in"
_CONDITIONS = {"where": "condition", "masked_fill": "mask"}


def applied(call: RuleCall, value: Value, operands: Operands, name: Hashable, count: int) -> Value:
    """The result's rows, blank where a mask drops them. `count` lie along the axis `name`."""
    columns = [view for view, names in operands if _is_column(view, names, name, count)]
    held = [view for view, _ in operands if view.rows]
    keeps = True
    if call.family in _CONDITIONS:
        condition = call[_CONDITIONS[call.family]]
        branches = [view for view in held if view.operand != condition.operand]
        if len(branches) != 1 or condition not in columns:
            return value
        keeps = call.family == "where" and branches[0].operand == call["self"].operand
        columns, are_counts = [condition], False
    elif call.family in PRODUCTS and len(operands) > 1:
        are_counts = all(view in columns for view in held)
    else:
        return value
    if not columns or (are_counts and all(view.dtype == "bool" for view in held)):
        return value
    tensors = [call.values(view.operand) for view in columns]
    found = call.trace.compute(_kept, value.rows, count, keeps, are_counts, *tensors)
    # Counts beyond what is needed would each need their own memoised program.
    support = call.trace.ask(_support_up_to, found, value.rows, value.form.min_records)
    if support is None:
        return Value(value.form, found)
    cause = f"{CAUSE} {call.name} keeps too few records"
    is_few = support < value.form.min_records
    return Value(value.form.but(support=support, cause=cause if is_few else call.name), found)


def _is_column(view: View, names: Sequence[Hashable], name: Hashable, count: int) -> bool:
    if view.operand < 0 or view.role is not (Role.DATA if view.kind is Kind.OPEN else Role.RAW):
        return False
    if count == 1:
        return view.kind is Kind.PARTIAL and not view.varying
    axis = view.varying[0] if len(view.varying) == 1 else len(names)
    is_along = axis < len(names) and names[axis] == name and view.shape[axis] == count
    return is_along and view.kind in (Kind.OPEN, Kind.RECORDS)


def _kept(
    source: rows.Rows, count: int, keeps: bool, are_counts: bool, *masks: Tensor
) -> rows.Rows:
    """A product of nothing but zeros and ones is a mask itself, and its sum is only a count."""
    columns = []
    for mask in masks:
        steps = [step for size, step in zip(mask.shape, mask.stride(), strict=True) if size > 1]
        columns.append(mask.as_strided((count,), (max(steps, default=0),)).tolist())
    if are_counts and all({0, 1}.issuperset(column) for column in columns):
        return source
    return rows.kept(source, [all(row) == keeps for row in zip(*columns, strict=True)])


def _support_up_to(found: rows.Rows, source: rows.Rows, limit: int) -> int | None:
    return None if found is source else min(found.support, limit)
