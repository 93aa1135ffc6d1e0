"""Rules for indexing. Which records an index selects is read from its values, at every call."""

import dataclasses
import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass

import torch

from farpoint.site.policy.labels import extremes, groups, pooling, rows, terms
from farpoint.site.policy.labels.arithmetic import (
    Results,
    each,
    layer,
    total,
    without_rule,
)
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.flow import Axes, blurred, broadcast, flow, summed
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.joining import are_unlike, side_by_side
from farpoint.site.policy.labels.label import Kind, Role
from farpoint.site.policy.labels.masks import IMAGE_ELEMENTS_MIN, axes_of
from farpoint.site.policy.labels.view import View, scattered

BATCHES_CACHED_MAX = 64
VALUES_PER_QUANTILE_MIN = 3


@dataclass(frozen=True, slots=True)
class Indexing:
    """The axes of `base[indices]`. Those of the base are named by number, and new ones by pairs."""

    indices: dict[int, View]
    """By the base's axis. A mask stands at the first axis that it covers."""
    covered: list[int]
    new_axes: Axes
    axes: Axes

    @classmethod
    def of(cls, call: RuleCall) -> "Indexing":
        covered: list[int] = []
        indices, axis = {}, 0
        for index in _index_list(call):
            width = len(index.shape) if index is not None and index.is_mask else 1
            if index is not None:
                indices[axis] = index
                covered += range(axis, axis + width)
            axis += width
        kept = [axis for axis in range(len(call["self"].shape)) if axis not in covered]
        count = max(1 if index.is_mask else len(index.shape) for index in indices.values())
        start = covered[0] if covered[-1] - covered[0] < len(covered) else 0
        new_axes = [("new", position) for position in range(count)]
        return cls(indices, covered, new_axes, [*kept[:start], *new_axes, *kept[start:]])


def _index_list(call: RuleCall) -> list[View | None]:
    if "indices" in call.arguments:
        return list(call["indices"])
    if call.family == "masked_select":
        return [call["mask"]]
    index: View = call["index"]
    [axis] = call.axes(len(call["self"].shape))
    return [None] * axis + [index if index.shape else index.but(shape=(1,))]


def _taken(source: rows.Rows, index: torch.Tensor, factor: Factor, size: int) -> rows.Rows:
    """`factor.axis` is a mask's axis. An index out of range makes the kernel fail afterwards."""
    is_mask = index.dtype in (torch.bool, torch.uint8)
    positions = index.nonzero()[:, factor.axis] if is_mask else index.flatten()
    places = positions % size // factor.inner % factor.length
    if size > factor.length or (is_mask and index.dim() > 1) or len(places) > rows.ROWS_MAX:
        # These are parts of records, so each record that gives any counts once.
        found = rows.taken(source, factor.length, places.unique().tolist())
        return rows.holding(found, found)
    return rows.taken(source, factor.length, places.tolist())


def _positions(index: torch.Tensor) -> tuple[int, ...]:
    return tuple(index.tolist())


def _batch(source: rows.Rows, positions: tuple[int, ...], size: int) -> rows.Rows:
    """`_taken` for a short, flat index, which is on every training step's path."""
    entries = source.entries
    if type(entries) is range and not source.also and len(entries) == size:
        return _batch_of(entries, positions)
    return rows.taken(source, size, positions)


@functools.lru_cache(maxsize=BATCHES_CACHED_MAX)
def _batch_of(records: range, positions: tuple[int, ...]) -> rows.Rows:
    """Each field of a dataset is indexed by the same positions, and gets the same rows."""
    if records.start or records.step != 1 or min(positions) < 0:
        positions = tuple([records[position % len(records)] for position in positions])
    return rows.Rows(positions, distinct=len(set(positions)) == len(positions))


def _selected(call: RuleCall, base: View, factor: Factor, index: View, mask_axis: int) -> View:
    """The base, with the rows that an index selects along this factor."""
    trace, size = call.trace, base.shape[factor.axis]
    if base.form.blended and index.form.sources:
        return base
    tensor = call.values(index.operand)
    is_batch = "indices" in call.arguments and len(index.shape) == 1 and not index.is_mask
    if is_batch and size == factor.length and index.elements <= rows.ROWS_MAX:
        positions = trace.compute(_positions, tensor)
        return base.holding(trace.rows(base.form, _batch, base.rows, positions, size))
    along = factor._replace(axis=mask_axis)
    return base.holding(trace.rows(base.form, _taken, base.rows, tensor, along, size))


def _riding(view: View) -> View:
    """An index whose values have been read, or that has no axis in the result."""
    return view.without_axis(view.form.cause).with_form(role=Role.DATA) if view.factors else view


def index(call: RuleCall) -> Results:
    base: View = call["self"]
    plan = Indexing.of(call)
    if not base.elements or 0 in call.shape or len(plan.axes) != len(call.shape):
        return without_rule(call)
    sizes = dict(zip(plan.axes, call.shape, strict=True))
    names: list[object] = [None if a in plan.covered else a for a in range(len(base.shape))]
    shape, factors = list(base.shape), []
    operands: list[tuple[View, Axes]] = []
    for start, chooser in plan.indices.items():
        width = len(chooser.shape) if chooser.is_mask else 1
        own = [plan.new_axes[-1]] if chooser.is_mask else broadcast(chooser, plan.new_axes)[1]
        if chosen := [f for f in base.factors if start <= f.axis < start + width]:
            axis = chosen[0].axis
            if len(base.factors) == 1:
                base = _selected(call, base, chosen[0], chooser, axis - start)
            long = own if chooser.is_mask else [own[a] for a in chooser.varying]
            if long:
                names[axis], shape[axis] = long[0], sizes[long[0]]
                factors.append(Factor(axis, 1, shape[axis]))
            operands.append((_riding(chooser), ()))
        elif chooser.is_mask and chooser.factors:
            line = chooser.but(shape=(sizes[own[0]],))
            operands.append((scattered(call.trace, line, [0], call.name), own))
        else:
            operands.append((chooser, () if chooser.is_mask else own))
    if base.factors:
        factors += [factor for factor in base.factors if factor.axis not in plan.covered]
        is_blended, base = base.form.blended, base.but(shape=tuple(shape)).along(factors, call.name)
        if not base.factors and not (is_blended and chooser.is_mask):
            base = scattered(call.trace, base, (), call.name)
    role = base.role if base.form.sources and base.role not in (Role.SORTED, Role.COLUMN) else None
    return each(
        call, [(base, names), *operands], plan.axes, None if pooling.rides([base]) else role
    )


def gather(call: RuleCall) -> Results:
    base, positions = call["self"], call["index"]
    [axis] = call.axes(len(base.shape))
    every = range(len(base.shape))
    factor = next((factor for factor in base.factors if factor.axis == axis), None)
    places = factor.length if factor else base.shape[axis]
    # This is how `quantile` reads its values.
    is_quantile = base.role is Role.SORTED and call.shape[axis] * VALUES_PER_QUANTILE_MIN <= places
    if factor is None:
        role = Role.SUMMARY if is_quantile else None
        return each(call, [(base, every), (positions, every)], every, role)
    if is_quantile:
        return _quantiles(call, base, positions, axis)
    if not positions.factors:
        base = _selected(call, base, factor, positions, 0)
    return [side_by_side(call, [base, _riding(positions)], axis)]


def _quantiles(call: RuleCall, ordered: View, ranks: View, axis: int) -> Results:
    """The middle of each column of a table may leave, but not its ends, nor a median scan."""
    if not extremes.keeps_positions(call, ordered, [axis]):
        return total(call)
    count, form = ordered.shape[axis], ordered.form
    if ordered.elements // count < IMAGE_ELEMENTS_MIN:
        values = call.values(ranks.operand)
        facts = (values, count, max(form.support, 1), form.min_records)
        is_central = call.trace.ask(extremes.are_central, *facts)
        if is_central and not call.trace.ask(extremes.is_one_record, ordered.rows, values):
            return total(call)
    return [extremes.picked(call, ordered, call.shape)]


def embedding(call: RuleCall) -> Results:
    """A table of records is indexed, and an identity matrix makes classes one-hot."""
    table = call["weight"]
    if table.factors and table.role not in pooling.TRAINING:
        return index(
            dataclasses.replace(call, arguments={"self": table, "indices": [call["indices"]]})
        )
    [result] = layer()(call)
    is_chosen = table.kind is Kind.OPEN and table.shape[0] == table.shape[1]
    if result and result.factors and is_chosen and call["indices"].role is Role.RAW:
        is_one_hot = call.trace.ask(groups.is_one_hot, call.values(table.operand), table.shape[0])
        return [result.with_form(role=Role.GROUPS) if is_one_hot else result]
    return [result]


def bags(call: RuleCall) -> Results:
    """Of a table of records, only those that the indices name count."""
    table: View = call["weight"]
    if [factor.axis for factor in table.factors] != [0] or table.role in pooling.TRAINING:
        return without_rule(call)
    named = blurred(call, _selected(call, table, table.factors[0], call["indices"], 0))
    chosen = {"weight": named, "indices": _riding(call["indices"])}
    return without_rule(dataclasses.replace(call, arguments=call.arguments | chosen))


def embedding_gradient(call: RuleCall) -> Results:
    gradient, indices = call.tensors()[0], call["indices"]
    axis = min(axes_of(indices), default=0)
    is_rare = groups.has_rare_category(call, indices)
    if is_rare or groups.fills_table(call, gradient, indices, axis, call.shape[0]):
        return [_in_table(call, [gradient, indices], 0)]
    return [summed(call, call.tensors(), call.shape, Role.DATA)]


def _in_table(call: RuleCall, views: Sequence[View], axis: int) -> View:
    cause = f"{call.name} gives each record a row that too few others share"
    return side_by_side(call, views, axis).with_form(cause=cause, table_rows=call.shape[axis])


def nonzero(call: RuleCall) -> Results:
    source: View = call["self"]
    if source.factors:
        return [side_by_side(call, [source], 0)]
    is_image = source.elements >= IMAGE_ELEMENTS_MIN or source.role is Role.SUMMARY
    return without_rule(call, Role.POSITIONS if is_image and source.rows else Role.DATA)


def index_put(call: RuleCall) -> Results:
    """Also `index_add`, `index_copy` and `index_fill`."""
    base: View = call["self"]
    plan, every = Indexing.of(call), range(len(base.shape))
    values = [broadcast(view, plan.axes) for view in call.tensors("self", "indices", "index")]
    (start, first), *others = plan.indices.items()
    is_fill = all(
        view.elements == 1 or not (view.rows or {names[a] for a in view.varying} & {*plan.new_axes})
        for view, names in values
    )
    if first.is_mask and not others and is_fill:
        filling = dataclasses.replace(call, family="masked_fill", arguments={"mask": first})
        return each(filling, [(base, every), (first, every[start:]), *values], every)
    indices = list(plan.indices.values())
    is_along = any(index.factors for index in indices) or any(
        names[factor.axis] in plan.new_axes for view, names in values for factor in view.factors
    )
    adds = call.family == "index_add" or bool(call.arguments.get("accumulate"))
    if is_along or not any(view.factors for view in call.tensors()):
        placing = [axis for axis, view in plan.indices.items() if not view.factors and view.varying]
        axis = (placing or plan.covered)[0] + (
            first.factors[0].axis if first.is_mask and first.factors else 0
        )
        return [_placed(call, [view for view, _ in values], indices, axis, adds)]
    return each(call, [(base, every), *values, *((index, ()) for index in indices)], every)


def scatter(call: RuleCall) -> Results:
    base, positions, values = call["self"], call["index"], call.tensors("self", "index")
    [axis] = call.axes(len(base.shape))
    factors = [factor for view in (positions, *values) for factor in view.factors]
    is_class = positions.elements == math.prod(factor.length for factor in positions.factors)
    is_one_hot = (
        base.kind is Kind.OPEN
        and not values
        and (positions.role is Role.RAW or (positions.role is Role.SUMMARY and is_class))
    )
    if any(factor.axis == axis for factor in factors) or not (factors or base.factors):
        reduce = call.arguments.get("reduce")
        picks = reduce in ("amax", "amin") and positions.elements > positions.shape[axis]
        adds = call.family == "scatter_add" or (reduce is not None and not picks)
        found = _placed(call, values, [positions], axis, adds)
        is_single = is_one_hot and is_class and found.role is Role.RAW
        return [found.with_form(role=Role.GROUPS) if is_single else found]
    every, role = range(len(base.shape)), Role.GROUPS if is_one_hot else None
    return each(call, [(view, every) for view in call.tensors()], every, role)


def masked_scatter(call: RuleCall) -> Results:
    mask, source = call["mask"], call["source"]
    if call["self"].rows or not (mask.factors and source.rows):
        return without_rule(call)
    axis = mask.factors[0].axis + len(call.shape) - len(mask.shape)
    return [_placed(call, [source], [mask], axis, adds=False)]


def bincount(call: RuleCall) -> Results:
    values, indices = call.tensors("self"), [call["self"]]
    if not any(view.factors for view in values) or _has_large_groups(call, values, indices):
        return total(call)
    return [side_by_side(call, call.tensors(), 0)]


def _placed(
    call: RuleCall, values: Sequence[View], indices: Sequence[View], axis: int, adds: bool
) -> View:
    """Records that indices write along an axis of the base, or add up there."""
    base: View = pooling.ripened(call["self"])
    views, written = [base, *values, *indices], [*values, *indices]
    is_gradient = any(view.role is Role.GRADIENT for view in values)
    if any(view.kind is Kind.SEALED for view in views):
        return summed(call, views, call.shape)
    if is_gradient and adds and len(values) == 1 and (len(indices) == 1 or axis == 0):
        gradient, index, places = values[0], indices[0], call.shape[axis]
        along = axis + (index.varying[0] if index.varying and "indices" in call.arguments else 0)
        # A small batch's gradient has no axis, so it could be a choice among one record's classes.
        is_by_record = bool(gradient.factors) or axis == 0
        is_by_record = is_by_record or groups.has_row_for_each(places, gradient.form)
        is_by_record = is_by_record or bool(index.form.rare and "indices" in call.arguments)
        for at, one in enumerate(indices if is_by_record else (), axis):
            is_judged = call.shape[at] > 1 and (one is index or (one.form.rare and index.rows))
            if is_judged and groups.fills_table(call, gradient, one, along, call.shape[at]):
                return _in_table(call, views, at)
    if is_gradient and any(view.kind is Kind.PARTIAL for view in values):
        return summed(call, views, call.shape)
    if adds and not base.factors and not any(_keeps_apart(index) for index in indices):
        is_count = not any(view.rows for view in values)
        if is_gradient or is_count or _has_large_groups(call, values, indices):
            term = summed(call, written, call.shape, Role.SUMMARY)
            return pooling.added(call, [base, term], call.shape, term.role)
    if base.factors:
        every = range(len(base.shape))
        kept = flow(
            call, [(base, every), *((_riding(view), ()) for view in written)], every, base.shape
        )
        new = [view.rows for view in written if view.rows]
        if all(call.trace.holds(rows.includes, base.rows, other) for other in new):
            return blurred(call, kept) if new else kept
    # One record that is added to its group's row is a term of sums by group.
    is_grouped = adds and not is_gradient and any(view.rows for view in values)
    is_grouped = is_grouped and all(index.rows and not index.varying for index in indices)
    if is_grouped or any(view.factors for view in views) or are_unlike(call, views):
        if not (base.factors or is_gradient) and any(view.rows for view in values):
            # Only the records whose values are written count, however many a mask has.
            views = [base, *values, *(_uncounted(call, index) for index in indices)]
        return side_by_side(call, views, axis)
    return pooling.combine(call, views, call.shape)


def _uncounted(call: RuleCall, view: View) -> View:
    if not view.rows:
        return view
    return view.holding(call.trace.rows(view.form, rows.kept, view.rows, (False,)))


def _keeps_apart(index: View) -> bool:
    """Whether it gives each record a place of its own, as a mask or `arange` does."""
    return index.is_mask or (
        index.kind is Kind.OPEN and index.role is Role.DATA and bool(index.varying)
    )


def _has_large_groups(call: RuleCall, values: Sequence[View], indices: Sequence[View]) -> bool:
    source = next((view for view in values if view.factors), None)
    if source is None or len(indices) > 1 or len(indices[0].varying) != 1:
        return False
    index, needed = indices[0], source.form.min_records
    arguments = (source.rows, call.values(index.operand), index.varying[0], needed)
    if not call.trace.ask(groups.are_large, *arguments):
        return False
    every = range(len(source.shape))
    within = [axis for axis in every if all(axis != factor.axis for factor in source.factors)]
    whole = summed(call, [source], tuple(source.shape[axis] for axis in within), Role.SUMMARY)
    return terms.judged(call, [(source, every)], within, whole).kind is Kind.AGGREGATE
