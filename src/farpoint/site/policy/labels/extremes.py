"""Order statistics across records. Each is one record's value, so many together may be a scan."""

import functools
import math
from collections.abc import Collection, Sequence

import torch
from torch import Tensor

from farpoint.site.policy.labels import pieces, rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.label import Role
from farpoint.site.policy.labels.masks import IMAGE_ELEMENTS_MIN
from farpoint.site.policy.labels.view import Shape, View

CHANNELS_MAX = 4
_CAUSE = "makes a record out of single records' values"
_LARGEST = {"max": [True], "amax": [True], "min": [False], "amin": [False]}
_LARGEST["aminmax"] = [False, True]
_FEW = "of each channel rests on too few records"


class Ranked(rows.Rows):
    """The rows of a table whose columns were sorted, each on its own."""

    __slots__ = ("whole",)
    whole: frozenset[int]
    """The ranks at which most columns have the same record's value."""


def _extents(source: View, axes: Collection[int]) -> tuple[int, int]:
    """How many values a statistic along these axes has, and how many of a record's each spans."""
    crossed = [factor for factor in source.factors if factor.axis in axes]
    kept = math.prod(size for axis, size in enumerate(source.shape) if axis not in axes)
    within = set(axes).intersection(source.varying) - {factor.axis for factor in crossed}
    area = math.prod([*(source.shape[axis] for axis in within), *(f.inner for f in crossed)])
    return kept if crossed else 1, area


def is_wide(source: View, axes: Collection[int]) -> bool:
    """Whether such a statistic has several values across the records, and none spans an image."""
    kept, area = _extents(source, axes)
    return kept > 1 and area < max(kept, IMAGE_ELEMENTS_MIN)


def keeps_positions(call: RuleCall, source: View, axes: Collection[int]) -> bool:
    """Whether it has a value for each position, not for each channel of an image or a series."""
    kept, area = _extents(source, axes)
    if not is_wide(source, axes):
        if kept <= CHANNELS_MAX or len(source.factors) > 1:
            return False
        facts = call.values(source.operand), tuple(sorted(axes)), source.factors[0]
        return call.trace.ask(_are_copies, *facts)
    if kept >= IMAGE_ELEMENTS_MIN or area <= CHANNELS_MAX:
        return True
    values = call.values(source.operand)
    return not call.trace.ask(_are_series, values, tuple(sorted(axes)), source.form.support)


def _are_copies(values: Tensor, axes: tuple[int, ...], place: Factor) -> bool:
    """Whether what looks like each record's image only repeats a few rows, unlike the others'."""
    if not any(values.stride()):
        return False
    records = values.unflatten(place.axis, (-1, place.length, place.inner))
    within = [at + 2 * (at > place.axis) for at in axes if at != place.axis]
    within += [place.axis, place.axis + 2]
    # A mask has few kinds of rows too, but the same ones in every record.
    across = [at for at in range(records.dim()) if at not in within]
    kinds: set[float] = set()
    for number in range(place.length):
        own: set[float] = set()
        for piece in pieces.along(records.narrow(place.axis + 1, number, 1), within):
            own.update(piece.nansum(across).unique()[: CHANNELS_MAX + 1].tolist())
            if len(own) > CHANNELS_MAX:
                return False
        if len(kinds) <= CHANNELS_MAX:
            kinds |= own
    return len(kinds) > CHANNELS_MAX


def _are_series(values: Tensor, axes: tuple[int, ...], records: int) -> bool:
    """Whether the records have several steps each, and not copies of one."""
    steps = values.nansum([axis for axis in range(values.dim()) if axis not in axes])
    return len(steps.unique()) > CHANNELS_MAX * records


def _are_most(columns: Tensor, width: int) -> Tensor:
    return (columns > CHANNELS_MAX) & (2 * columns > width)


def is_of_outlier(call: RuleCall, source: View) -> bool:
    """Whether a column's extreme is that of a record which has the extremes of most columns.

    A loop over the columns would give that record's row."""
    if source.table_width <= CHANNELS_MAX or source.role is not Role.RAW or not source.factors:
        return False
    return any(
        call.trace.ask(_leads_most, call.values(source.operand), source.table_width, is_largest)
        for is_largest in _LARGEST.get(call.family, ())
    )


def _leads_most(values: Tensor, width: int, is_largest: bool) -> bool:
    """Evenly spaced columns stand for all those of a wide table."""
    column, count = values.detach().squeeze(), values.numel()
    start = int(column.storage_offset()) // width * width
    # Of a field on disk, a call is lent only the part that it needs.
    size = column.untyped_storage().nbytes() // column.itemsize
    if column.stride() != (width,) or start + count * width > size:
        return False
    step = -(-width // IMAGE_ELEMENTS_MIN)
    table = column.as_strided((count, width), (width, 1), start)[:, ::step]
    row = table[(column.max(0) if is_largest else column.min(0)).indices]
    reaches = torch.ge if is_largest else torch.le
    rivals = functools.reduce(
        torch.add, (pieces.counts(reaches(slab, row), 0) for slab in pieces.along(table, [0]))
    )
    return bool(_are_most((rivals == 1).sum(), len(row)))


def ranked(call: RuleCall, source: View, result: View) -> View:
    """The sorted result, which remembers the ranks at which a table is still one record's row."""
    axes = call.axes(len(source.shape))
    kept, area = _extents(source, axes)
    if area > 1 or not CHANNELS_MAX < kept < IMAGE_ELEMENTS_MIN or not result.factors:
        return result
    facts = call.values(source.operand), min(axes), bool(call.arguments.get("descending"))
    return result.but(rows=call.trace.compute(_ranked, result.rows, *facts))


def _ranked(source: rows.Rows, table: Tensor, axis: int, descending: bool) -> Ranked:
    """A row that is tied with its neighbours in every column is nobody's in particular."""
    columns = table.movedim(axis, 0).flatten(1).unbind(1)
    orders = functools.partial(Tensor.sort, descending=descending)
    order = orders(max(columns, key=lambda column: len(column.unique()))).indices
    is_whole = torch.ones(len(order), dtype=torch.bool)
    is_apart = ~is_whole
    # A running vote finds the record that has a rank in most columns, if any has.
    leader, lead = order, torch.zeros_like(order)
    for column in columns:
        ordered, own = orders(column)
        is_whole &= ordered == column[order]
        is_apart |= (is_untied := _is_untied(ordered))
        leader = torch.where(lead == 0, own, leader)
        lead += torch.where(own == leader, 1, -1) * is_untied
    votes = torch.zeros_like(order)
    for ordered, own in map(orders, columns):
        votes += (own == leader) & _is_untied(ordered)
    is_one = (is_whole & is_apart) | _are_most(votes, len(columns))
    found = Ranked(source.entries, source.also)
    found.whole = frozenset(is_one.nonzero()[:, 0].tolist())
    return found


def _is_untied(ordered: Tensor) -> Tensor:
    return (ordered != ordered.roll(1)) & (ordered != ordered.roll(-1))


def is_one_record(source: rows.Rows, ranks: Tensor) -> bool:
    return isinstance(source, Ranked) and not source.whole.isdisjoint(ranks.flatten().tolist())


def of_channels(call: RuleCall, source: View, axes: Collection[int], result: View) -> View:
    """Marks a few records' extremes for each channel, which may go into a running extreme."""
    area = math.prod(source.shape[axis] for axis in source.varying if axis in axes)
    is_channels = source.factors or area >= max(result.elements, IMAGE_ELEMENTS_MIN)
    is_few = result.rows and result.elements > CHANNELS_MAX and is_channels
    return result.with_form(cause=f"{call.name} {_FEW}") if is_few else result


def may_run(views: Sequence[View], shape: Shape) -> bool:
    few = [view for view in views if view.rows]
    are_channels = bool(few) and all(view.form.cause.endswith(_FEW) for view in few)
    return are_channels or math.prod(shape) <= CHANNELS_MAX


def picked(call: RuleCall, source: View, shape: Shape) -> View:
    """It may be any of the source's records, so none counts. Like weights, it may scale others."""
    value = call.trace.rows(source.form, rows.kept, source.rows, (False,))
    found = View(value.form.but(role=Role.WEIGHTS, by_group=False), shape, value.rows)
    return found.without_axis(f"{call.name} {_CAUSE}")


def is_picked(view: View) -> bool:
    return view.role is Role.WEIGHTS and view.form.cause.endswith(_CAUSE)


def are_central(ranks: Tensor, count: int, records: int, needed: int) -> bool:
    """Whether several records lie beyond each of these ranks, of `count`, on both sides."""
    margin = min(needed // 2, (records - 1) // 4) * count / records
    return margin <= ranks.min().item() and ranks.max().item() <= count - 1 - margin
