"""Counts the classes of a whole dataset once, since no batch can tell which of them are rare.

The count stays in the label of every batch, and of what is computed from it element by element,
until a gradient is summed into a row for each class.
"""

import functools
import math

import torch
from torch import Tensor

from farpoint.site.policy.labels import groups, rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.label import (
    EVERY,
    FORMS_CACHED_MAX,
    Form,
    Kind,
    Label,
    Role,
    interned,
)
from farpoint.site.policy.labels.masks import IGNORED, IMAGE_ELEMENTS_MIN, PRODUCTS, may_select
from farpoint.site.policy.labels.pooling import TRAINING
from farpoint.site.policy.labels.trace import Value
from farpoint.site.policy.labels.view import View
from farpoint.wire import allow_list, tensors
from farpoint.wire.layout import Layout

ELEMENTS_MAX = 1 << 22
_LISTED_MAX = 1024
"""With more rare records than this, all count as rare."""
_TAKEN_MAX = 256
_MIXING = (PRODUCTS - {"mul"}) | allow_list.LAYERS | allow_list.LOSSES
_LOOKUPS = frozenset({"index", "_unsafe_index", "index_select", "gather", "embedding"})
_SPREADING = _LOOKUPS | {"scatter", "index_put", "_index_put_impl", "eq", "ne"}
"""These can make classes one-hot."""
_MERGING = frozenset(
    {"_to_copy", "clone", "repeat", "scatter", "add", "sub", "div", "floor_divide", "remainder"}
    | {"clamp", "clamp_min", "clamp_max"}
)
"""With no other operand that varies, these may merge classes but never split one."""

_taken: dict[tuple[Label, str], Label] = {}
"""A write gives its storage a new label, so a label stands for the values too."""


def _width(form: Form, layout: Layout) -> int:
    assert form.tiling
    return form.tiling.period_bytes // layout.item_bytes


def _holds_classes(form: Form, layout: Layout) -> bool:
    return "int" in layout.dtype and _width(form, layout) < IMAGE_ELEMENTS_MIN


def is_needed(form: Form, size_bytes: int, layout: Layout, family: str) -> bool:
    """Whether a call takes a batch of classes out of a storage, or may make them one-hot."""
    is_part = layout.span_bytes < size_bytes or family in _SPREADING - {"gather"}
    return is_part and _holds_classes(form, layout)


@functools.lru_cache(maxsize=FORMS_CACHED_MAX)
def is_due(form: Form, size_bytes: int, layout: Layout) -> bool:
    """Whether an operand's storage is a column or a table with a row for each of the records."""
    tiling = form.tiling
    if not tiling or form.peers or form.role in TRAINING or "complex" in layout.dtype:
        return False
    is_whole = tiling.period_bytes * tiling.count == size_bytes and form.support == tiling.count
    if not (is_whole and groups.has_row_for_each(tiling.count, form)):
        return False
    if tiling.period_bytes % layout.item_bytes or size_bytes > ELEMENTS_MAX * layout.item_bytes:
        return False
    return _holds_classes(form, layout) or (form.role is Role.RAW and len(layout.shape) <= 2)


def taken(label: Label, size_bytes: int, layout: Layout, tensor: Tensor) -> Label:
    """The label with the count of its storage, which is the one behind `tensor`."""
    if known := _taken.get((label, layout.dtype)):
        return known
    # Of a field on disk, a call is lent only the rows that it needs.
    if not is_due(label.form, size_bytes, layout) or tensor.untyped_storage().nbytes() < size_bytes:
        return label
    if len(_taken) >= _TAKEN_MAX:
        _taken.clear()
    form = label.form
    assert form.tiling and label.rows
    shape = form.tiling.count, _width(form, layout)
    table = tensors.view(tensor.detach(), Layout.contiguous(layout.dtype, shape))
    if _holds_classes(form, layout) or (shape[1] == 1 and _are_whole_numbers(table)):
        is_rare = functools.reduce(torch.logical_or, (_is_rare(c, form) for c in table.unbind(1)))
        is_counted = not (table.is_signed() and (table == IGNORED).any())
        form = form.but(rare=_listed(label.rows, is_rare), is_counted=is_counted)
        if shape[1] == 1 and groups.is_binary(table):
            form = form.but(apart=form.rare)
    if shape[1] >= form.min_records and _has_column_for_most(table, form.min_records):
        form = form.but(apart=EVERY)
    found = _taken[label, layout.dtype] = Label(interned(form), label.rows)
    return found


def _are_whole_numbers(table: Tensor) -> bool:
    return not table.is_floating_point() or bool((table.round() == table).all())


def _is_rare(column: Tensor, form: Form) -> Tensor:
    _, classes, counts = column.long().unique(return_inverse=True, return_counts=True)
    is_rare: Tensor = counts[classes] < form.min_records
    return is_rare


def _listed(source: rows.Rows, is_rare: Tensor) -> frozenset[int]:
    if is_rare.count_nonzero() > _LISTED_MAX:
        return EVERY
    positions = is_rare.nonzero()[:, 0].tolist()
    return rows.taken(source, len(is_rare), positions).counted


def _has_column_for_most(table: Tensor, needed: int) -> bool:
    """Whether most records have a dummy column that too few others share."""
    is_set = table != 0
    is_thin = is_set.sum(0, dtype=torch.int32) < needed
    is_thin &= ((table == 1) == is_set).all(0)
    return bool(2 * is_set[:, is_thin].any(1).count_nonzero() >= len(table))


def carried(call: RuleCall, value: Value, shape: tuple[int, ...], old: Form | None = None) -> Value:
    """A result's label with what is known of its operands' classes.

    `old` is the storage's form if the result is written into one."""
    form = value.form.but(rare=frozenset(), apart=frozenset(), is_counted=False)
    if not value.rows or form.role is Role.WEIGHTS or call.family in _MIXING:
        return Value(form, value.rows)
    views = call.tensors()
    is_lookup = call.family in _LOOKUPS
    if is_lookup and views[0].rows and views[0].role not in TRAINING:
        views = views[:1]  # The index only chooses records.
    held = [view for view in views if view.rows]
    forms = [view.form for view in held] + ([old] if old else [])
    apart = [each.apart for each in forms]
    if call.family in _SPREADING and not form.peers and form.role is not Role.GRADIENT:
        apart += [view.form.rare for view in held if _is_spread(view, shape)]
    if call.family in ("eq", "ne") and not form.peers:
        apart += [view.form.rare for view in held if _has_one_class(view)]
    if any(_picks_patients(call, view, form) for view in views):
        apart.append(EVERY)
    varying = [view for view in views if view.rows or (view.varying and call.family != "scatter")]
    is_merged = call.family in _MERGING or is_lookup
    is_counted = is_merged and len(varying) == 1 and varying[0].form.is_counted
    is_counted = is_counted and (old is None or not old.datasets)
    rare = _united([each.rare for each in forms])
    return Value(form.but(rare=rare, apart=_united(apart), is_counted=is_counted), value.rows)


def _united(sets: list[frozenset[int]]) -> frozenset[int]:
    return EVERY if EVERY in sets else frozenset().union(*sets)


def _is_spread(view: View, shape: tuple[int, ...]) -> bool:
    return _has_one_class(view) and math.prod(f.length for f in view.factors) < math.prod(shape)


def _has_one_class(view: View) -> bool:
    count = math.prod(factor.length for factor in view.factors)
    return math.prod(view.shape[axis] for axis in view.varying) == count


def _picks_patients(call: RuleCall, view: View, form: Form) -> bool:
    """Whether it is an open matrix of dummy columns, with one for each of the dataset's records."""
    if call.family not in ("cat", "mul") or view.kind is not Kind.OPEN:
        return False
    if not (may_select(view) and view.varying):
        return False
    *leading, places = (view.shape[axis] for axis in view.varying)
    is_wide = places >= min(source.records for source in form.sources) > 0
    is_fit = is_wide and len(leading) <= 1 and math.prod(leading) == form.support
    return is_fit and call.trace.ask(groups.is_one_hot, call.values(view.operand), places)
