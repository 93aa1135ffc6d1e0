"""Counts the classes of a whole dataset once, since no batch can tell which of them are rare.

The count stays in the label of every batch, and of what is computed from it element by element,
until a gradient is summed into a row for each class.
"""

import functools
import math
from collections.abc import Iterator

import torch
from torch import Tensor

from farpoint.site.policy.labels import groups, pieces, rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.label import (
    EVERY,
    FORMS_CACHED_MAX,
    RECODED,
    Form,
    Kind,
    Label,
    Role,
    interned,
    united,
)
from farpoint.site.policy.labels.masks import (
    CAUSE,
    IGNORED,
    IMAGE_ELEMENTS_MIN,
    PRODUCTS,
    may_select,
)
from farpoint.site.policy.labels.pooling import TRAINING
from farpoint.site.policy.labels.trace import Value
from farpoint.site.policy.labels.view import View
from farpoint.wire import allow_list, tensors
from farpoint.wire.layout import Layout

ELEMENTS_MAX = 1 << 22
_LISTED_MAX = 1024
"""With more rare records than this, all count as rare."""
_CLASSES_MAX = 1 << 17
"""The same with more classes than this."""
_TAKEN_MAX = 256
MIXING = (PRODUCTS - {"mul"}) | allow_list.LAYERS | allow_list.LOSSES
_LOOKUPS = frozenset({"index", "_unsafe_index", "index_select", "gather", "embedding"})
_SPREADING = _LOOKUPS | {"scatter", "index_put", "_index_put_impl", "eq", "ne"}
"""These can make classes one-hot."""
_BY_ELEMENT = frozenset({"_to_copy", "clone", "abs", "add", "sub", "mul", "remainder"})
_MERGING = frozenset(
    {"div", "floor_divide", "floor", "ceil", "round", "trunc", "sign", "lt", "le", "gt", "ge"}
    | {"clamp", "clamp_min", "clamp_max", "minimum", "maximum", "where", "masked_fill"}
    | {"bucketize", "searchsorted", "isin"}
)
"""These may make a common class of rare ones, such as a band of ages, so the count is void."""
_PLAIN = frozenset(
    {"_to_copy", "clone", "repeat", "add", "sub", "div", "floor_divide", "remainder"}
    | {"clamp", "clamp_min", "clamp_max"}
)
"""With no other operand that varies, these are not how code marks a target as ignored."""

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
    # After a mask, as in `where(y < 0, 3, y)`, no more records count than are needed.
    is_masked = form.support == form.min_records or form.cause.startswith(CAUSE)
    has_all = form.support == tiling.count or (is_masked and _holds_classes(form, layout))
    is_whole = tiling.period_bytes * tiling.count == size_bytes and has_all
    if not (is_whole and groups.has_row_for_each(tiling.count, form)):
        return False
    if tiling.period_bytes % layout.item_bytes or size_bytes > ELEMENTS_MAX * layout.item_bytes:
        return False
    return _holds_classes(form, layout) or (form.role is Role.RAW and len(layout.shape) <= 2)


def left_behind(form: Form, layout: Layout) -> Layout | None:
    """The whole of a storage of classes, if a copy of this view of it takes only a part."""
    size_bytes = form.tiling.period_bytes * form.tiling.count if form.tiling else 0
    if not (is_due(form, size_bytes, layout) and is_needed(form, size_bytes, layout, "")):
        return None
    return Layout.contiguous(layout.dtype, (size_bytes // layout.item_bytes,))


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
        columns = tuple(_rare(label.rows, each, form.min_records) for each in table.unbind(1))
        is_ignored = table.is_signed() and any((it == IGNORED).any() for it in _slabs(table))
        form = form.but(rare=united(columns), is_counted=not is_ignored)
        form = form.but(columns=columns if form.rare and shape[1] > 1 else ())
        if shape[1] == 1 and groups.is_binary(table):
            form = form.but(apart=form.rare)
    if shape[1] >= form.min_records and _has_column_for_most(table, form.min_records):
        form = form.but(apart=EVERY)
    found = _taken[label, layout.dtype] = Label(interned(form), label.rows)
    return found


def _slabs(table: Tensor) -> Iterator[Tensor]:
    return pieces.along(table, [0])


def _are_whole_numbers(table: Tensor) -> bool:
    return not table.is_floating_point() or all((it.round() == it).all() for it in _slabs(table))


def _rare(source: rows.Rows, column: Tensor, needed: int) -> frozenset[int]:
    """The records whose class fewer than `needed` have."""
    classes = counts = torch.zeros(0, dtype=torch.int64)
    for slab in _slabs(column):
        new, sizes = slab.long().unique(return_counts=True)
        classes, places = torch.cat([classes, new]).unique(return_inverse=True)
        counts = torch.zeros_like(classes).index_add_(0, places, torch.cat([counts, sizes]))
        if len(classes) > _CLASSES_MAX:
            return EVERY
    is_rare = counts < needed
    if not is_rare.any():
        return frozenset()
    if counts[is_rare].sum() > _LISTED_MAX:
        return EVERY
    found = torch.cat([torch.isin(slab.long(), classes[is_rare]) for slab in _slabs(column)])
    rare = rows.taken(source, len(found), found.nonzero()[:, 0].tolist())
    return rare.counted | {RECODED} if rows.BLANK in rare.entries else rare.counted


def _has_column_for_most(table: Tensor, needed: int) -> bool:
    """Whether most records have a dummy column that too few others share."""
    sizes = functools.reduce(torch.add, ((slab != 0).sum(0) for slab in _slabs(table)))
    ones = functools.reduce(torch.add, ((slab == 1).sum(0) for slab in _slabs(table)))
    is_thin = (sizes < needed) & (sizes == ones)
    apart = sum(int((slab != 0)[:, is_thin].any(1).count_nonzero()) for slab in _slabs(table))
    return 2 * apart >= len(table)


def carried(call: RuleCall, value: Value, layout: Layout, old: Form | None = None) -> Value:
    """A result's label with what is known of its operands' classes.

    `old` is the storage's form if the result is written into one."""
    form = value.form.but(rare=frozenset(), columns=(), apart=frozenset(), is_counted=False)
    if not value.rows or form.role is Role.WEIGHTS or call.family in MIXING:
        return Value(form, value.rows)
    views = call.tensors()
    is_lookup = call.family in _LOOKUPS
    is_batch = is_lookup and bool(views[0].rows) and views[0].role not in TRAINING
    if is_batch:
        views = views[:1]  # The index only chooses records.
    held = [view for view in views if view.rows]
    forms = [view.form for view in held] + ([old] if old else [])
    apart = [each.apart for each in forms]
    if call.family in _SPREADING and not form.peers and form.role is not Role.GRADIENT:
        apart += [view.form.rare for view in held if _is_spread(view, layout.shape)]
    if call.family in ("eq", "ne") and not form.peers:
        apart += [view.form.rare for view in held if _has_one_class(view)]
    if any(_picks_patients(call, view, form) for view in views):
        apart.append(EVERY)
    varying = [view for view in views if view.rows or view.varying]
    is_plain = call.family in _PLAIN or is_lookup
    is_counted = is_plain and len(varying) == 1 and varying[0].form.is_counted
    form = form.but(apart=united(apart), is_counted=is_counted and not (old and old.datasets))
    is_recoded = is_lookup and not is_batch and "float" not in layout.dtype
    if call.family in _MERGING or is_recoded:
        return Value(form, value.rows)
    columns = _columns(call, held)
    if is_batch and columns and not _takes_rows(call):
        # Which columns the index takes is not known, so only what is rare in them all is.
        shared = [each for each in columns if each != EVERY] or [EVERY]
        return Value(form.but(rare=frozenset.intersection(*shared)), value.rows)
    is_table = layout == Layout.contiguous(layout.dtype, (*layout.shape[:-1], len(columns)))
    is_kept = is_table and (is_batch or call.family in _BY_ELEMENT | {"cat", "stack"})
    if old and old.datasets and old.columns != columns:
        columns, is_kept = old.columns, old.rare == united([each.rare for each in forms])
    form = form.but(rare=united([each.rare for each in forms]), columns=columns if is_kept else ())
    return Value(form, value.rows)


def _columns(call: RuleCall, held: list[View]) -> tuple[frozenset[int], ...]:
    """The rare records of each of the result's columns, if its operands have them apart."""
    if call.family not in ("cat", "stack"):
        return held[0].form.columns if len(held) == 1 else ()
    parts: list[View] = call["tensors"]
    if len(call.shape) != 2 or not any(part.form.rare for part in parts):
        return ()
    is_beside = call.arguments.get("dim", 0) in (1, -1)
    if call.family == "stack":
        return tuple(part.form.rare for part in parts) if is_beside else ()
    is_alike = not is_beside and len({part.form.columns for part in parts}) == 1
    return parts[0].form.columns if is_alike else ()


def _takes_rows(call: RuleCall) -> bool:
    if "dim" in call.arguments:
        return call.family == "index_select" and call.axes(2) == {0}
    return call.family == "embedding" or len(call["indices"]) == 1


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
