"""Finds sums by group in which a group has too few records, however the groups are spelled."""

import math
from collections import defaultdict
from collections.abc import Hashable, Iterator, Sequence

import torch
from torch import Tensor

from farpoint.site.policy.labels import rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.label import Form, Kind, Role
from farpoint.site.policy.labels.masks import IMAGE_ELEMENTS_MIN, Operands, may_select
from farpoint.site.policy.labels.view import View

_SLAB_ELEMENTS_MAX = 1 << 20
"""A mask is read in slabs, since what that takes is outside the session's quota."""


def thin_axis(call: RuleCall, operands: Operands, name: Hashable, result: View) -> Hashable | None:
    """The axis along which one factor sorts the records, which lie along `name`, into groups.

    It is None unless some group has too few of them."""
    place = next(factor for view, _ in operands for factor in view.factors)
    for mask, names, others in _factors(operands):
        own = {names[axis] for axis in mask.varying} - {name}
        own -= {theirs[axis] for view, theirs in others for axis in view.varying}
        along = [axis for axis in mask.varying if names[axis] == name]
        if len(own) != 1 or not along or not any(view.rows for view, _ in others):
            continue
        axes = along[0], names.index(across := own.pop())
        keeps = call.family != "masked_fill" and not (
            call.family == "where" and not call["self"].rows
        )
        values, needed = call.values(mask.operand), result.form.min_records
        is_thin = call.trace.ask(_has_thin_group, result.rows, place, values, axes, keeps, needed)
        if is_thin and not _only_counts(call, [view for view, _ in others]):
            return across
    return None


def _factors(operands: Operands) -> Iterator[tuple[View, Sequence[Hashable], Operands]]:
    for at, (view, names) in enumerate(operands):
        if may_select(view) and len(names) == len(view.shape):
            yield view, names, [*operands[:at], *operands[at + 1 :]]


def _only_counts(call: RuleCall, others: Sequence[View]) -> bool:
    """A few zeros and ones for each record are no values to sum, as in a confusion matrix."""
    held = [view for view in others if view.rows]
    if any(_width(view) >= IMAGE_ELEMENTS_MIN and view.role is not Role.GROUPS for view in held):
        return False
    return all(
        may_select(view) and call.trace.ask(_is_binary, call.values(view.operand)) for view in held
    )


def _width(view: View) -> int:
    records = math.prod(factor.length for factor in view.factors)
    return math.prod(view.shape[axis] for axis in view.varying) // records


def _is_binary(values: Tensor) -> bool:
    return all(bool(((slab == 0) | (slab == 1)).all()) for slab in _slabs(values))


def _slabs(values: Tensor) -> Sequence[Tensor]:
    steps = zip(values.shape, values.stride(), strict=True)
    shape = [size if stride else 1 for size, stride in steps]
    once = torch.atleast_1d(values.as_strided(shape, values.stride()))
    return torch.split(once, max(_SLAB_ELEMENTS_MAX * len(once) // max(once.numel(), 1), 1))


def _has_thin_group(
    source: rows.Rows, place: Factor, mask: Tensor, axes: tuple[int, int], keeps: bool, needed: int
) -> bool:
    """The mask's two axes are the records' and the groups'."""
    mask, entries = mask.movedim(axes, (0, 1)), rows.exactly(source, place.length).entries
    is_plain = source.support == len(mask) == len(source.entries)
    sizes = torch.zeros(mask.shape[1], dtype=torch.int64)
    members: dict[int, set[rows.Entry]] = defaultdict(set)
    start = 0
    for slab in _slabs(mask):
        is_in = (slab != 0 if keeps else slab == 0).reshape(*slab.shape[:2], -1).any(2)
        if is_plain:
            sizes += is_in.sum(0)
        else:
            for row, group in is_in.nonzero().tolist():
                if len(members[group]) <= needed:
                    members[group].add(entries[(start + row) // place.inner % place.length])
        start += len(slab)
    found = [len(set(rows.records_in(group))) for group in members.values()] or sizes.tolist()
    return any(0 < size < needed for size in found)


def _is_table(places: int, form: Form) -> bool:
    """Whether these are many places, and the whole dataset has too few records for each."""
    records = min(source.records for source in form.sources)
    return places >= form.min_records and places * form.min_records > records


def fills_table(call: RuleCall, gradient: View, index: View, axis: int, places: int) -> bool:
    """Whether an index gives each record's gradient a row of a parameter that too few share.

    The gradient's `axis` lies along the index. A batch need not fill its groups, since others
    will, so only a batch of the whole dataset is counted as it is."""
    if not gradient.rows or not may_select(index) or index.is_mask or len(index.varying) > 1:
        return False
    form, count = gradient.form, math.prod(index.shape[each] for each in index.varying)
    if gradient.factors:
        is_along = [(f.axis, f.length) for f in gradient.factors] == [(axis, count)]
    else:
        is_along = count == (index.factors[0].length if index.factors else form.support)
    is_all = all(form.support >= source.records for source in form.sources)
    if not is_along or not (_is_table(places, form) or (is_all and index.varying)):
        return False
    if count in (1, places):
        return True
    needed, source = min(form.min_records, form.support), index.rows or gradient.rows
    if not gradient.factors:
        source = call.trace.compute(rows.united, source)
    values = call.values(index.operand)
    return not call.trace.ask(are_large, source, values, index.varying[0], needed)


def is_table_lookup(call: RuleCall, view: View, result: View, axes: Sequence[int]) -> bool:
    """The same for the gradient of `one_hot(index) @ table`, whose rows lie along these axes."""
    places = result.shape[axes[0]]
    if result.role is not Role.GRADIENT or result.factors or not result.form.sources:
        return False
    if view.role is Role.GROUPS:
        return _is_table(places, view.form)
    is_chosen = view.kind is Kind.OPEN and may_select(view) and _is_table(places, result.form)
    return is_chosen and call.trace.ask(_is_one_hot, call.values(view.operand), places)


def _is_one_hot(values: Tensor, places: int) -> bool:
    return _is_binary(values) and int(values.count_nonzero()) * places == values.numel()


def is_table_gradient(view: View) -> bool:
    """What those two have kept apart. It stays so, although its batch is small."""
    is_gradient = view.role is Role.GRADIENT and len(view.factors) == 1
    return is_gradient and _is_table(view.factors[0].length, view.form)


def are_large(source: rows.Rows, index: Tensor, axis: int, needed: int) -> bool:
    """Whether each value of an index has enough records."""
    places = index.as_strided((index.shape[axis],), (index.stride(axis),)).tolist()
    groups = defaultdict(list)
    for place, entry in zip(places, rows.exactly(source, len(places)).entries, strict=True):
        groups[place].append(entry)
    return all(rows.Rows(tuple(group)).support >= needed for group in groups.values())
