"""Finds sums by group in which a group has too few records, however the groups are spelled."""

import enum
import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Hashable, Iterator, Sequence
from typing import NamedTuple

import torch
from torch import Tensor

from farpoint.site.policy.labels import pooling, rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.label import EVERY, RECODED, Form, Kind, Role
from farpoint.site.policy.labels.masks import (
    CAUSE,
    CONDITIONS,
    IMAGE_ELEMENTS_MIN,
    Operands,
    axes_of,
    may_select,
)
from farpoint.site.policy.labels.view import View, derived, scattered

CHOOSERS = CONDITIONS | {"lerp": "weight"}
_DRAWS_MIN = 12
"""So many draws are in the order of their records once in 12! times."""
_COLUMN_MIN = 4
"""The words of fewer records may lie in separate ranges by chance."""
_SLAB_ELEMENTS_MAX = 1 << 20
"""A mask is read in slabs, since what that takes is outside the session's quota."""


class Grouping(NamedTuple):
    """How one factor sorts the records into groups."""

    across: Hashable
    """The name of the axis along which the groups lie."""
    facts: tuple[Hashable, ...]
    """The arguments of `_sizes` and `_members`."""
    sizes: "Sizes"


class Sizes(enum.Enum):
    THIN = "Some group has too few records."
    GAPS = "Some group is empty."
    FULL = "Every group has enough, or all of a small batch."


def groupings(call: RuleCall, operands: Operands, name: Hashable, result: View) -> list[Grouping]:
    """One for each factor that has an axis of its own beside the records', which is `name`."""
    place = next(factor for view, _ in operands for factor in view.factors)
    found = []
    for mask, names, others, keeps in _factors(call, operands):
        own = {names[axis] for axis in mask.varying} - {name}
        own -= {theirs[axis] for view, theirs in others for axis in view.varying}
        along = [axis for axis in mask.varying if names[axis] == name]
        held = [view for view, _ in others if view.rows]
        if len(own) != 1 or not along or not held:
            continue
        axes = along[0], names.index(across := own.pop())
        values = call.values(mask.operand)
        facts = (result.rows, place, values, axes, keeps, result.form.min_records)
        sizes = call.trace.ask(_sizes, *facts)
        if sizes is not Sizes.THIN or not (
            _only_counts(call, held) or (result.factors and _only_scales(call, mask, axes[0], held))
        ):
            found.append(Grouping(across, facts, sizes))
    return found


def _factors(
    call: RuleCall, operands: Operands
) -> Iterator[tuple[View, Sequence[Hashable], Operands, bool]]:
    """Each that may be a mask, with the others, and whether it keeps where it is not zero."""
    chooser = call.arguments.get(CHOOSERS.get(call.family, ""))
    kept = call.arguments.get("end" if call.family == "lerp" else "self")
    keeps = chooser is None or (call.family != "masked_fill" and bool(kept and kept.rows))
    for at, (view, names) in enumerate(operands):
        is_mask = may_select(view) or (view.form.apart and view.operand >= 0)
        if is_mask and len(names) == len(view.shape) and chooser in (None, view):
            yield view, names, [*operands[:at], *operands[at + 1 :]], keeps


def _only_scales(call: RuleCall, mask: View, axis: int, others: Sequence[View]) -> bool:
    """Sparse measurements times one number for each record show no more than they do alone."""
    if any(not view.factors or _width(view) > 1 for view in others) or not mask.rows:
        return False
    return not call.trace.ask(_is_indicator, call.values(mask.operand), axis)


def _is_indicator(values: Tensor, axis: int) -> bool:
    """Whether each group gives all its records the same weight."""
    parts = slabs(values.movedim(axis, 0))
    most = functools.reduce(torch.maximum, (slab.amax(0) for slab in parts))
    return all(bool(((slab == 0) | (slab == most)).all()) for slab in parts)


def _only_counts(call: RuleCall, held: Sequence[View]) -> bool:
    """A few zeros and ones for each record are no values to sum, as in a confusion matrix."""
    if any(_width(view) >= IMAGE_ELEMENTS_MIN and view.role is not Role.GROUPS for view in held):
        return False
    return all(
        may_select(view) and call.trace.ask(is_binary, call.values(view.operand)) for view in held
    )


def _width(view: View) -> int:
    records = math.prod(factor.length for factor in view.factors)
    return math.prod(view.shape[axis] for axis in view.varying) // records


def is_binary(values: Tensor) -> bool:
    return all(bool(((slab == 0) | (slab == 1)).all()) for slab in slabs(values))


def slabs(values: Tensor) -> Sequence[Tensor]:
    steps = zip(values.shape, values.stride(), strict=True)
    shape = [size if stride else 1 for size, stride in steps]
    once = torch.atleast_1d(values.as_strided(shape, values.stride()))
    return torch.split(once, max(_SLAB_ELEMENTS_MAX * len(once) // max(once.numel(), 1), 1))


def _is_in(mask: Tensor, axes: tuple[int, int], keeps: bool) -> Iterator[Tensor]:
    """Slabs of a matrix of rows by groups, which are the mask's two axes."""
    for slab in slabs(mask.movedim(axes, (0, 1))):
        yield (slab != 0 if keeps else slab == 0).reshape(*slab.shape[:2], -1).any(2)


def _members(
    source: rows.Rows, place: Factor, mask: Tensor, axes: tuple[int, int], keeps: bool, needed: int
) -> rows.Rows:
    """A row for each group, which lists its records until it has enough."""
    entries = rows.exactly(source, place.length).entries
    members: list[set[int]] = [set() for _ in range(mask.shape[axes[1]])]
    start, count = 0, len(members)
    for slab in _is_in(mask, axes, keeps):
        is_short = torch.tensor([len(group) < needed for group in members])
        at, groups = (slab & is_short).nonzero(as_tuple=True)
        pairs = ((start + at) // place.inner % place.length * count + groups).unique()
        for pair in pairs.tolist():
            if len(group := members[pair % count]) < needed:
                group.update(rows.records_in([entries[pair // count]]))
        start += len(slab)
    return rows.Rows(tuple(tuple(sorted(group)) for group in members), source.held)


def _sizes(
    source: rows.Rows, place: Factor, mask: Tensor, axes: tuple[int, int], keeps: bool, needed: int
) -> Sizes:
    if source.support == mask.shape[axes[0]] == len(source.entries):
        counts = (slab.sum(0) for slab in _is_in(mask, axes, keeps))
        sizes = functools.reduce(torch.add, counts).tolist()
    else:
        sizes = lengths(_members(source, place, mask, axes, keeps, needed))
    most = min(needed, source.support)
    if min(sizes) >= most:
        return Sizes.FULL
    # A small batch may be all of one class, but a column of zeros beside measurements is no class.
    least = needed if most < needed and is_binary(mask) else most
    return Sizes.THIN if any(0 < size < least for size in sizes) else Sizes.GAPS


def lengths(members: rows.Rows) -> list[int]:
    return [1 if isinstance(entry, int) else len(entry) for entry in members.entries]


def totals(call: RuleCall, found: Sequence[Grouping], result: View, axis: int) -> View:
    """Sums along this axis, by the first grouping. Later batches may fill its groups."""
    first, *others = (call.trace.compute(_members, *each.facts) for each in found)
    if not all(call.trace.holds(rows.covers, first, other) for other in others):
        return scattered(call.trace, result, [axis], call.name)
    factors = (Factor(axis, 1, result.shape[axis]),)
    form = result.form.but(by_group=True, support=call.trace.ask(support_up_to, first, result.form))
    return View(form, result.shape, first, factors)


def of_one_record(
    call: RuleCall, operands: Operands, axes: Sequence[Hashable], result: View
) -> View:
    """One record's term of sums by group: its values times a row of zeros and ones."""
    if result.kind is not Kind.PARTIAL or result.form.support != 1:
        return result
    views = [view for view, _ in operands]
    is_outer = all(names[at] in axes for view, names in operands for at in view.varying)
    if not is_outer or any(view.role in pooling.TRAINING for view in views):
        return result
    for mask, names, others, keeps in _factors(call, operands):
        held = [view for view, _ in others if view.rows]
        if len(mask.varying) != 1 or not held:
            continue
        across = names[mask.varying[0]]
        is_shared = any(theirs[at] == across for view, theirs in others for at in view.varying)
        if is_shared and (mask.role is not Role.GROUPS or all(len(v.varying) < 2 for v in held)):
            continue
        values = call.values(mask.operand)
        is_indicator = call.trace.ask(is_binary if mask.rows else _is_mixed, values)
        if is_indicator and not _only_counts(call, held):
            members = call.trace.compute(_groups_of, result.rows, values, keeps)
            cause = f"{CAUSE} {call.name}, which makes too small a group,"
            support = call.trace.ask(support_up_to, members, result.form)
            form = derived(Kind.RECORDS, views, support=support, cause=cause, by_group=True)
            axis = axes.index(across)
            return View(form, result.shape, members, (Factor(axis, 1, result.shape[axis]),))
    return result


def _is_mixed(values: Tensor) -> bool:
    """Zeros and ones, as no fresh parameter has."""
    return is_binary(values) and bool(values.any()) and not values.all()


def _groups_of(source: rows.Rows, mask: Tensor, keeps: bool) -> rows.Rows:
    record, is_in = tuple(source.counted), (torch.cat(list(slabs(mask))) != 0).flatten().tolist()
    return rows.Rows(tuple(record if each == keeps else rows.BLANK for each in is_in), source.held)


def support_up_to(members: rows.Rows, form: Form) -> int:
    """Counts beyond what is needed would each need their own memoised program."""
    return min(members.support, form.min_records)


def is_spread(view: View) -> bool:
    """Whether it has its records along one axis, and then groups of which one is too small."""
    return view.form.by_group and view.form.blended and len(view.factors) == 2


def as_features(view: View) -> View:
    """To a gradient such groups are sparse features, which a batch need not fill."""
    return view.but(factors=view.factors[:1]) if is_spread(view) else view


def added(call: RuleCall, views: Sequence[View]) -> View | None:
    """A sum of sums by group, which is an aggregate once every group has enough records."""
    terms = [v for v in views if v.form.sources and (v.rows or not v.form.is_empty)]
    short = [view for view in terms if view.factors]
    is_fit = all(view.form.by_group and view.shape == call.shape for view in terms)
    is_fit = is_fit and not any(view.form.blended or view.form.summed_over for view in terms)
    if not (terms and is_fit) or any(view.factors != short[0].factors for view in short):
        return None
    if not short:
        return pooling.combine(call, views, call.shape).with_form(by_group=True)
    whole = derived(Kind.AGGREGATE, [*map(pooling.ripened, views)], role=Role.SUMMARY)
    whole = whole.but(by_group=True)
    if any(pooling.ripened(view).kind is Kind.AGGREGATE for view in terms):
        return View(whole, call.shape)
    needed, lead = whole.min_records, short[0]
    members = lead.rows
    for view in (view for view in terms if view is not lead):
        members = call.trace.compute(pooled, members, view.rows, bool(view.factors), needed)
    if call.trace.ask(are_full, members, needed):
        return View(whole.but(least=min(whole.least, needed)), call.shape)
    support = call.trace.ask(support_up_to, members, whole)
    form = derived(Kind.RECORDS, views, support=support, cause=lead.form.cause, by_group=True)
    return View(form, call.shape, members, lead.factors)


def pooled(members: rows.Rows, more: rows.Rows, is_by_row: bool, needed: int) -> rows.Rows:
    joining = more.entries if is_by_row else [tuple(more.counted)] * len(members.entries)
    groups = zip(members.entries, joining, strict=True)
    entries = tuple(tuple(sorted(set(rows.records_in(group)))[:needed]) for group in groups)
    return rows.Rows(entries, members.held | more.held)


def are_full(members: rows.Rows, needed: int) -> bool:
    return min(lengths(members)) >= needed


def has_row_for_each(places: int, form: Form) -> bool:
    return any(source.records == places for source in form.sources)


def _is_table(places: int, form: Form) -> bool:
    """Whether these are many places, and the whole dataset has too few records for each."""
    records = min(source.records for source in form.sources)
    return places >= form.min_records and places * form.min_records > records


def fills_table(call: RuleCall, gradient: View, index: View, axis: int, places: int) -> bool:
    """Whether an index gives each record's gradient a row of a parameter that too few share.

    The gradient's `axis` lies along the index. A batch need not fill its groups, since others
    will. So it is the dataset's census that decides, or else the table's length."""
    # What a sampler draws by protected weights is an aggregate.
    axes, is_drawn = axes_of(index), index.kind is Kind.OPEN and index.role is Role.NOISE
    is_drawn = is_drawn or index.kind is Kind.AGGREGATE
    is_chosen = index.operand >= 0 and (is_drawn or index.rows or may_select(index))
    if not gradient.rows or not is_chosen or index.is_mask or len(axes) > 1:
        return False
    form, count = gradient.form, math.prod(index.shape[each] for each in axes)
    if gradient.factors:
        is_along = [(f.axis, f.inner * f.length) for f in gradient.factors] == [(axis, count)]
        is_along = is_along and (gradient.factors[0].inner == 1 or index.role is Role.COLUMN)
    else:
        is_along = count == (index.factors[0].length if index.factors else form.support)
    is_all = all(form.support >= source.records for source in form.sources)
    if is_along and index.form.rare:
        facts = index.rows, call.values(index.operand), axes, index.form.rare, form.min_records
        if call.trace.ask(_has_rare_group, *facts):
            return True
    if index.form.rare and _has_copies(index) and gradient.factors in ((), index.factors):
        copies = index.rows, call.values(index.operand), index.factors[0].length
        if call.trace.ask(_has_rare_copies, *copies, index.form.rare, form.min_records):
            return True
    if not is_along or not (_is_table(places, form) or (is_all and axes)):
        return False
    is_fitted = has_row_for_each(places, form)
    if is_drawn and not (is_fitted and count == places):
        least = 1 if is_fitted else _DRAWS_MIN
        return count >= least and call.trace.ask(
            _numbers_records, gradient.rows, call.values(index.operand), least
        )
    # A small batch's gradient has no axis, so the index may lie along a sequence that is as long.
    may_be_positions = index.kind is Kind.OPEN and not (gradient.factors or is_fitted or is_all)
    if may_be_positions and call.trace.ask(_counts_up, call.values(index.operand)):
        return False
    if count in (1, places):
        return True
    needed, source = min(form.min_records, form.support), index.rows or gradient.rows
    if not gradient.factors:
        source = call.trace.compute(rows.united, source)
    values = call.values(index.operand)
    return not call.trace.ask(are_large, source, values, axes[0], needed)


def _has_copies(index: View) -> bool:
    is_flat = len(index.shape) == len(index.factors) == 1
    return is_flat and index.factors[0].inner == 1 and index.factors[0].length < index.elements


def _counts_up(index: Tensor) -> bool:
    numbers = slabs(index)[0].flatten().tolist()
    return numbers == list(range(len(numbers)))


def _numbers_records(source: rows.Rows, index: Tensor, least: int) -> bool:
    """Whether drawn numbers chose the batch, and so rise with its records as no time steps do."""
    numbers = slabs(index)[0].flatten().tolist()
    entries = rows.exactly(source, len(numbers)).entries
    pairs = zip(numbers, entries, strict=True)
    found = sorted({(number, entry) for number, entry in pairs if isinstance(entry, int)})
    rises = all(a[0] < b[0] and a[1] < b[1] for a, b in itertools.pairwise(found))
    return rises and len(found) >= least


def is_table_lookup(call: RuleCall, view: View, result: View, axes: Sequence[int]) -> bool:
    """The same for the gradient of `one_hot(index) @ table`, whose rows lie along these axes."""
    places = result.shape[axes[0]]
    if result.role is not Role.GRADIENT or result.factors or not result.form.sources:
        return False
    if view.role is Role.GROUPS:
        is_class = not view.factors or _width(view) == places
        return is_class and _is_table(places, view.form)
    # Reading every model's input at every step would cost too much.
    is_suspect = view.kind is Kind.OPEN or has_row_for_each(places, result.form)
    is_chosen = is_suspect and may_select(view) and _is_table(places, result.form)
    return is_chosen and call.trace.ask(is_one_hot, call.values(view.operand), places)


def is_one_hot(values: Tensor, places: int) -> bool:
    return is_binary(values) and int(values.count_nonzero()) * places == values.numel()


def is_table_gradient(view: View) -> bool:
    """What those two have kept apart. It stays so, although its batch is small."""
    if view.role is not Role.GRADIENT or not view.factors or view.form.leading:
        return False
    # One that was packed with others and cut into blocks may lie along both axes.
    if math.prod(factor.length for factor in view.factors) <= view.form.table_rows:
        return True
    return len(view.factors) == 1 and _is_table(view.factors[0].length, view.form)


def are_large(source: rows.Rows, index: Tensor, axis: int, needed: int) -> bool:
    """Whether each value of an index has enough records."""
    return all(group.support >= needed for group in _groups(source, index, (axis,)))


def has_rare_category(call: RuleCall, index: View) -> bool:
    """Whether a rare class is in one of several columns, each with its own range of rows."""
    if not index.form.rare or len(index.factors) != 1:
        return False
    [(axis, inner, count)] = index.factors
    # A bag's columns come flattened.
    is_columns = len(index.shape) == len(index.varying) == (2 if inner == 1 else 1)
    if not is_columns or axis or inner * count != index.shape[0] or count < _COLUMN_MIN:
        return False
    facts = index.rows, call.values(index.operand), count, index.form.rare, index.form.min_records
    return call.trace.ask(_has_rare_column, *facts)


def _has_rare_column(
    source: rows.Rows, index: Tensor, count: int, rare: frozenset[int], needed: int
) -> bool:
    """Words are no categories: they turn up in any column, and some are always rare."""
    index = index.reshape(count, -1)
    low, high = index.aminmax(dim=0)
    order = low.argsort()
    return bool((high[order][:-1] < low[order][1:]).all()) and any(
        _has_rare_group(source, column, (0,), rare, needed) for column in index.unbind(1)
    )


def _has_rare_group(
    source: rows.Rows, index: Tensor, axes: tuple[int, ...], rare: frozenset[int], needed: int
) -> bool:
    """Whether some value of an index has a few records, all of a rare class."""
    if rare != EVERY and RECODED not in rare and rare.isdisjoint(source.counted):
        return False
    return any(
        group.support < needed and (rare == EVERY or group.counted <= rare)
        if group.support
        else RECODED in rare and len(group.entries) < needed
        for group in _groups(source, index, axes)
    )


def _has_rare_copies(
    source: rows.Rows, index: Tensor, length: int, rare: frozenset[int], needed: int
) -> bool:
    """The same for several views of a batch, one after another. Words differ, and classes not."""
    copies = index.unflatten(0, (-1, length))
    return bool((copies == copies[0]).all()) and _has_rare_group(
        source, copies[0], (0,), rare, needed
    )


def _groups(source: rows.Rows, index: Tensor, axes: tuple[int, ...]) -> list[rows.Rows]:
    """The records that have each value of an index, which varies along one axis or none."""
    line = index.as_strided([index.shape[at] for at in axes], [index.stride(at) for at in axes])
    places = line.flatten().tolist()
    groups = defaultdict(list)
    for place, entry in zip(places, rows.exactly(source, len(places)).entries, strict=True):
        groups[place].append(entry)
    return [rows.Rows(tuple(group)) for group in groups.values()]
