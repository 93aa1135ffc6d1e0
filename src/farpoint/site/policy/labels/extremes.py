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
_FEW = "of each channel rests on too few records"


class Ranked(rows.Rows):
    """The rows of a table whose columns were sorted, each on its own."""

    __slots__ = ("whole",)
    whole: frozenset[int]
    """The ranks at which every column has the same record's value."""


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
    for column in columns:
        ordered = orders(column).values
        is_whole &= ordered == column[order]
        is_apart |= (ordered != ordered.roll(1)) & (ordered != ordered.roll(-1))
    found = Ranked(source.entries, source.also)
    found.whole = frozenset((is_whole & is_apart).nonzero()[:, 0].tolist())
    return found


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
