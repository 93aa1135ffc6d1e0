"""Rules for indexing. Which records an index selects is read from its values, at every call."""

import functools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass

import torch

from farpoint.site.policy.labels import rows
from farpoint.site.policy.labels.arithmetic import Results, all_but, each
from farpoint.site.policy.labels.call import Call, NoRule
from farpoint.site.policy.labels.flow import Axes, broadcast, flow
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.label import Kind
from farpoint.site.policy.labels.view import PICKS_PARTS, Shape, View, derived, sealed, selected

BATCHES_CACHED_MAX = 64
BATCH_ROWS_MAX = 4096
_MASK_TYPES = frozenset({torch.bool, torch.uint8})


@dataclass(frozen=True, slots=True)
class Indexing:
    """The axes of `base[indices]`. Those of the base are named by number, and new ones by pairs."""

    indices: dict[int, View]
    """By the base's axis. A mask stands at the first axis that it covers."""
    base_axes: Axes
    new_axes: Axes
    new_shape: Shape
    axes: Axes

    @classmethod
    def of(cls, call: Call, result_shape: Shape | None) -> "Indexing":
        base_shape = call["self"].shape
        covered: list[int] = []
        indices, axis = {}, 0
        for index in _index_list(call):
            width = len(index.shape) if index is not None and is_mask(index) else 1
            if width == 0:
                raise NoRule
            if index is not None:
                indices[axis] = index
                covered += range(axis, axis + width)
            axis += width
        kept = [axis for axis in range(len(base_shape)) if axis not in covered]
        count = max(1 if is_mask(index) else len(index.shape) for index in indices.values())
        start = covered[0] if covered[-1] - covered[0] < len(covered) else 0
        new_axes = [("new", position) for position in range(count)]
        if result_shape is None:
            shapes = [index.shape for index in indices.values() if not is_mask(index)]
            new_shape = tuple(torch.broadcast_shapes(*shapes))
        else:
            new_shape = result_shape[start : start + count]
        axes = [*kept[:start], *new_axes, *kept[start:]]
        return cls(indices, all_but(len(base_shape), covered), new_axes, new_shape, axes)

    def covering(self, axis: int) -> tuple[View, int]:
        """The index for an axis of the base, and which of a mask's axes that is."""
        start = max(start for start in self.indices if start <= axis)
        return self.indices[start], axis - start

    def others(self, without: View | None = None) -> list[tuple[View, Axes]]:
        """The indices as operands along the new axes. A mask's positions are no axis of it."""
        return [
            (index, ()) if is_mask(index) else broadcast(index, self.new_axes, self.new_shape)
            for index in self.indices.values()
            if index is not without
        ]

    def beside(self, chooser: View | None) -> list[tuple[View, Axes]]:
        """`others`, where records lie along the new axes. A mask would give each its own place."""
        others = self.others(chooser)
        if any(is_mask(index) for index, _ in others):
            raise NoRule
        return others

    def axis_along(self, index: View) -> int:
        """The one new axis along which an index varies."""
        if is_mask(index):
            return len(self.new_axes) - 1
        long = [axis for axis, size in enumerate(index.shape) if size != 1]
        if len(long) != 1 or index.shape[long[0]] > rows.ROWS_MAX:
            raise NoRule
        return len(self.new_axes) - len(index.shape) + long[0]


def is_mask(index: View) -> bool:
    return index.dtype in ("bool", "uint8")


def _index_list(call: Call) -> list[View | None]:
    if "indices" in call.arguments:
        return list(call["indices"])
    if call.family == "masked_select":
        if call["mask"].shape != call["self"].shape:
            raise NoRule
        return [call["mask"]]
    index: View = call["index"]
    axis = call.axis(call["dim"], len(call["self"].shape))
    return [None] * axis + [index.but(shape=(math.prod(index.shape),))]


def _positions(index: torch.Tensor, mask_axis: int) -> list[int]:
    if index.dtype in _MASK_TYPES:
        return index.nonzero()[:, mask_axis].tolist()
    return index.tolist() if index.dim() == 1 else index.flatten().tolist()


def _taken(source: rows.Rows, index: torch.Tensor, mask_axis: int, inner: int) -> rows.Rows:
    """An index out of range makes the kernel fail, so the label that it gets here is never used."""
    entries, positions = source.entries, _positions(index, mask_axis)
    count = len(entries)
    return rows.Rows(tuple([entries[position // inner % count] for position in positions]))


def _parts_taken(index: torch.Tensor, mask_axis: int, size: int, factor: Factor) -> int | None:
    """Of a merged axis: 1 part of each record, 2 for more, or None if records give other parts."""
    parts: defaultdict[int, Counter[tuple[int, int]]] = defaultdict(Counter)
    for position in _positions(index, mask_axis):
        rest, inner = divmod(position % size, factor.inner)
        outer, row = divmod(rest, factor.length)
        parts[row][outer, inner] += 1
    first = next(iter(parts.values()), Counter())
    return min(len(first), 2) if all(taken == first for taken in parts.values()) else None


def _flat(index: torch.Tensor) -> tuple[int, ...]:
    return tuple(index.tolist())


def _batch(source: rows.Rows, positions: tuple[int, ...]) -> rows.Rows:
    """`_taken` for a short, flat index, which is on every training step's path."""
    entries = source.entries
    if type(entries) is not range:
        return rows.Rows(tuple([entries[position % len(entries)] for position in positions]))
    return _batch_of(entries, positions)


@functools.lru_cache(maxsize=BATCHES_CACHED_MAX)
def _batch_of(records: range, positions: tuple[int, ...]) -> rows.Rows:
    """Each field of a dataset is indexed by the same positions, and gets the same rows."""
    if records.start or records.step != 1 or min(positions) < 0:
        positions = tuple([records[position % len(records)] for position in positions])
    return rows.Rows(positions, distinct=len(set(positions)) == len(positions))


def _placed(
    source: rows.Rows, index: torch.Tensor, mask_axis: int, factor: Factor, accumulate: bool
) -> rows.Rows | None:
    count = factor.length
    positions = [position // factor.inner % count for position in _positions(index, mask_axis)]
    if len(positions) != len(source.entries):
        return None
    if index.dtype in _MASK_TYPES:
        # Each true element has an address of its own, so a row's records are never added up.
        accumulate = False
        pairs = dict.fromkeys(zip(positions, source.entries, strict=True))
        positions, source = [at for at, _ in pairs], rows.Rows(tuple(entry for _, entry in pairs))
    if not accumulate and len(set(positions)) < len(positions):
        return None
    return rows.placed(source, positions, count)


def _has_small_group(source: rows.Rows, index: torch.Tensor, min_records: int) -> bool:
    """Whether an accumulating index adds up too few records in some place."""
    if index.numel() != len(source.entries):
        return True
    groups = defaultdict(list)
    for position, entry in zip(index.flatten().tolist(), source.entries, strict=True):
        groups[position].append(entry)
    return any(rows.Rows(tuple(group)).support < min_records for group in groups.values())


def _as_selector(call: Call, index: View, chosen_from: View) -> View:
    """What an index along the records adds to the label, once its values have been read."""
    if index.kind is Kind.RECORDS:
        enough = index.form.support >= index.form.min_records and not index.form.uneven
        if enough or call.trace.holds(rows.same_records, index.rows, chosen_from.rows):
            return View(derived(Kind.AGGREGATE, [index]), ())
        return sealed([index], (), f"{call.name} selects records by the values of a few others")
    return View(index.form.but(noisy=False), (), index.rows)


def index(call: Call) -> Results:
    base: View = call["self"]
    plan = Indexing.of(call, call.shape)
    if len(plan.axes) != len(call.shape):
        raise NoRule
    base = _under_masks(call, base, plan)
    if base.factor is None or plan.base_axes[base.factor.axis] is not None:
        masked = any(map(is_mask, plan.indices.values()))
        if masked and any(view.factor and not is_mask(view) for view in plan.indices.values()):
            raise NoRule  # Without their axis in the result, these records would pass for summed.
        kept = [None if masked and name in plan.new_axes else name for name in plan.axes]
        return each(call, [(base, plan.base_axes), *plan.others()], [kept])
    chooser, mask_axis = plan.covering(base.factor.axis)
    if math.prod(chooser.shape) == 1 and not is_mask(chooser):
        name, length = None, 1
    else:
        along = plan.axis_along(chooser)
        name, length = plan.new_axes[along], plan.new_shape[along]
    rows.check_count(length)
    arguments = (base.rows, chooser.tensor, mask_axis, base.factor.inner)
    is_flat = "indices" in call.arguments and chooser.shape == (length,)
    is_batch = is_flat and chooser.dtype == "int64" and 0 < length <= BATCH_ROWS_MAX
    if is_batch and base.factor.inner == 1:
        positions = call.trace.compute(_flat, chooser.tensor)
        value = call.trace.rows(base.form, _batch, base.rows, positions)
    else:
        value = call.trace.rows(base.form, _taken, *arguments)
    shape, axes = list(base.shape), list(plan.base_axes)
    shape[base.factor.axis], axes[base.factor.axis] = length, name
    taken = base.but(shape=tuple(shape), factor=Factor(base.factor.axis, 1, length))
    # Neither the data nor a mask that is equally random for every record favours a chosen one.
    by_data = chooser.kind is Kind.RECORDS or (
        is_mask(chooser) and chooser.is_even_along(base.factor._replace(axis=mask_axis))
    )
    taken = selected(taken, value, base.factor.length, call.name, by_data)
    size = base.shape[base.factor.axis]
    if taken.rows and (base.factor.length < size or (is_mask(chooser) and len(chooser.shape) > 1)):
        parts = None
        if not by_data:
            parts = call.trace.ask(_parts_taken, chooser.tensor, mask_axis, size, base.factor)
            if parts is None:
                return [sealed(call.tensors().values(), call.shape, f"{call.name} {PICKS_PARTS}")]
        split = base.form.split or parts != 1 or len(chooser.shape) > 1
        taken = taken.but(form=taken.form.but(recipe=None, split=split))
    if length <= 1 and taken.factor:
        taken = taken.without_axis(f"{call.name} selected one record")
    operands = [(taken, axes), *plan.beside(chooser)]
    if chooser.kind is not Kind.OPEN:
        operands.append((_as_selector(call, chooser, base), ()))
    return each(call, operands, [plan.axes])


def _under_masks(call: Call, base: View, plan: Indexing) -> View:
    """Lines the base up with a mask that does more than choose whole records of it."""
    axes = range(len(base.shape))
    for start, mask in plan.indices.items():
        if is_mask(mask) and (len(mask.shape) > 1 or (mask.factor and not base.factor)):
            operands = [(base, axes), (mask, axes[start : start + len(mask.shape)])]
            base = flow(call, operands, axes, base.shape)
    return base


def nonzero(call: Call) -> Results:
    """Each row of the result belongs to the record in which it found an element."""
    source: View = call["self"]
    if source.factor is None:
        return each(call, [(source, ())], [()])
    rows.check_count(call.shape[0])
    found = call.trace.compute(torch.Tensor.bool, source.tensor)
    split = source.form.split or source.elements_per_row > 1
    form = source.form.but(recipe=None, positions=not source.form.shuffled, split=split)
    value = call.trace.rows(form, _taken, source.rows, found, *source.factor[:2])
    result = View(form, call.shape, factor=Factor(0, 1, call.shape[0]))
    result = selected(result, value, source.factor.length, call.name, by_data=True)
    if call.shape[0] <= 1 and result.factor:
        result = result.without_axis("nonzero found one record")
    return [result]


def index_put(call: Call) -> Results:
    """Also `index_add`, `index_copy` and `index_fill`."""
    base: View = call["self"]
    plan = Indexing.of(call, None)
    given = call.tensors("self", "indices", "index").values()
    values = [(view, _value_axes(view, plan)) for view in given]
    masks = [(start, view) for start, view in plan.indices.items() if is_mask(view)]
    if len(plan.indices) == 1 and masks and all(_is_level(*value, plan) for value in values):
        start, mask = masks[0]
        axes = range(len(base.shape))
        levels = [
            (view, [None if n in plan.new_axes else n for n in names]) for view, names in values
        ]
        operands = [(base, axes), (mask, axes[start : start + len(mask.shape)]), *levels]
        return each(call, operands, [axes])
    accumulate = call.family == "index_add" or bool(call.arguments.get("accumulate"))
    spread = [*values, *((v, n) for v, n in plan.others() if not is_mask(v))]
    along = [v for v, names in spread if v.factor and names[v.factor.axis] in plan.new_axes]
    if not along:
        return each(call, [(base, plan.base_axes), *values, *plan.others()], [plan.base_axes])
    placers = [
        (axis, view)
        for axis, view in plan.indices.items()
        if is_mask(view) or view.form.positions or (not view.factor and math.prod(view.shape) > 1)
    ]
    if placers and base.form.zero:
        return [_place(call, plan, values, placers[0], accumulate)]
    if not accumulate:
        raise NoRule
    if (
        scans := next((v for v, _ in values if v.factor and not v.form.modelled), None)
    ) is not None:
        [chooser] = plan.indices.values()
        if call.trace.ask(_has_small_group, scans.rows, chooser.tensor, scans.form.min_records):
            cause = f"{call.name} adds up a group that has too few records"
            return [sealed(call.tensors().values(), base.shape, cause)]
    total = flow(call, [*values, *plan.beside(None)], plan.base_axes, base.shape)
    return each(call, [(base, plan.base_axes), (total, plan.base_axes)], [plan.base_axes])


def _value_axes(view: View, plan: Indexing) -> Axes:
    names = plan.axes[len(plan.axes) - len(view.shape) :]
    return [None if size == 1 else name for name, size in zip(names, view.shape, strict=True)]


def _is_level(view: View, names: Axes, plan: Indexing) -> bool:
    """Whether the same value is written wherever a mask is true."""
    return all(
        not view.factor and view.is_even_along(Factor(axis, 1, view.shape[axis]))
        for axis, name in enumerate(names)
        if name in plan.new_axes
    )


def _place(
    call: Call,
    plan: Indexing,
    values: list[tuple[View, Axes]],
    placer: tuple[int, View],
    accumulate: bool,
) -> View:
    """Rows of records written among zeros, as the gradient of `index` is."""
    start, chooser = placer
    mask_axis = chooser.factor.axis if is_mask(chooser) and chooser.factor else 0
    axis, name = start + mask_axis, plan.new_axes[plan.axis_along(chooser)]
    operands = [*values, *plan.beside(chooser)]
    length = next(v.shape[list(n).index(name)] for v, n in operands if name in n)
    axes, shape = list(plan.base_axes), list(call.shape)
    axes[axis], shape[axis] = name, length
    source = flow(call, operands, axes, tuple(shape))
    if source.factor != Factor(axis, 1, length):
        raise NoRule
    factor = Factor(axis, 1, call.shape[axis])
    if is_mask(chooser) and chooser.factor:
        factor = chooser.factor._replace(axis=axis)
    arguments = (source.rows, chooser.tensor, mask_axis, factor, accumulate)
    value = call.trace.rows(source.form.but(recipe=None), _placed, *arguments)
    if value.rows is None or (source.form.shuffled and value.form.blanks):
        raise NoRule
    result = View(value.form, call.shape, value.rows, factor)
    if chooser.kind is Kind.OPEN:
        return result
    every = range(len(call.shape))
    return flow(
        call, [(result, every), (_as_selector(call, chooser, source), ())], every, call.shape
    )


def gather(call: Call) -> Results:
    base, positions = call["self"], call["index"]
    axis = call.axis(call["dim"], len(base.shape))
    if base.factor and base.factor.axis == axis:
        return [_permuted(call, base, positions, axis)]
    shared = _shared_axes([base, positions], axis)
    axes = [*shared[:axis], axis, *shared[axis + 1 :]][: len(base.shape)]
    return each(call, [(base, shared), (positions, axes)], [axes])


def scatter(call: Call) -> Results:
    base, positions, source = call["self"], call["index"], call.arguments.get("src")
    axis = call.axis(call["dim"], len(base.shape))
    written = [positions] if source is None else [positions, source]
    shared = _shared_axes([base, *written], axis)
    if not any(view.factor and view.factor.axis == axis for view in written):
        return each(call, [(view, shared) for view in (base, *written)], [shared])
    if source is not None and positions.form.positions and base.form.zero:
        return [_permuted(call, source, positions, axis)]
    if call.family != "scatter_add" or (source and source.factor and not source.form.modelled):
        raise NoRule
    axes = [*shared[:axis], axis, *shared[axis + 1 :]]
    total = flow(call, [(view, axes) for view in written], shared, base.shape)
    return each(call, [(base, shared), (total, shared)], [shared])


def _shared_axes(views: list[View], dim: int) -> Axes:
    """An index that is shorter than its base along an axis leaves some positions out."""
    sizes = zip(*(view.shape for view in views), strict=True)
    return [axis if axis != dim and len(set(s)) == 1 else None for axis, s in enumerate(sizes)]


def _permuted(call: Call, source: View, positions: View, axis: int) -> View:
    """Records in the order that `sort` found for them, or back again."""
    whole = Factor(axis, 1, call.shape[axis])
    is_permutation = positions.form.positions and positions.form.shuffled
    if not is_permutation or positions.factor != whole or source.shape != call.shape:
        raise NoRule
    axes = range(len(call.shape))
    return flow(call, [(source, axes), (positions, axes)], axes, call.shape)
