"""Judges a sum over records by the values of its terms, whatever computed them.

A record shows in an element of the result if its term there is finite, is not the constant that
fills most terms, and is not dwarfed by another. It is exposed if much of it lies in elements that
only a few records show in, however those were chosen.
"""

import enum
import functools
import math
import operator
from collections.abc import Hashable, Iterator, Sequence
from typing import NamedTuple

import torch
from torch import Tensor

from farpoint.site.policy.labels import groups, pieces, rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.extremes import CHANNELS_MAX
from farpoint.site.policy.labels.flow import Axes, guess, summed
from farpoint.site.policy.labels.geometry import Factor
from farpoint.site.policy.labels.label import EVERY, Kind, Role
from farpoint.site.policy.labels.masks import CAUSE, IMAGE_ELEMENTS_MIN, Operands
from farpoint.site.policy.labels.uneven import DWARFED
from farpoint.site.policy.labels.view import Shape, View, scattered

_TERMS_MAX = 1 << 22
"""Beyond this many, evenly spaced elements of the result stand for all of them."""
_SAMPLE_MIN = 8
_ROWS_MAX = _TERMS_MAX // _SAMPLE_MIN
_SAME_SIZE = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}
_EXPOSED_SHARE = 0.25
"""Less of a record, such as the rim of a body that is wider than the others, is not a scan."""
_SUSPECTS_MAX = 64
_SHARED_TERMS_MAX = 1 << 20
_ROUNDING = 1e-5
"""A layer may round equal rows of a batch differently."""
_FILLING_SHARE, _FILLING_SAMPLE = 0.6, 1021


class _Axes(NamedTuple):
    """Those of one operand."""

    records: tuple[Factor, ...]
    kept: tuple[int | None, ...]
    """One for each of the result's."""


class _Verdict(enum.Enum):
    HIDDEN = "The records hide each other."
    EMPTY = "No record shows."
    FEW = "Too few records show."
    GROUPED = "Some records show apart from the others."


class _Finding(NamedTuple):
    verdict: _Verdict
    axis: int = 0
    rows: "rows.Rows | None" = None
    has_one_axis: bool = True
    """Whether filling the groups along that axis would hide every exposed record."""


_outline = operator.attrgetter("verdict", "axis", "has_one_axis")
_rows = operator.attrgetter("rows")


def judged(call: RuleCall, operands: Operands, axes: Axes, result: View) -> View:
    """The result of a sum, or of a sum of products, given what its label would otherwise be."""
    lead = next((view for view, _ in operands if view.factors), None)
    if lead is None or result.factors or result.role is not Role.SUMMARY:
        return result
    # A loss or a count may well rest on the few records that are wrong or ill.
    if result.elements <= CHANNELS_MAX or result.kind is Kind.SEALED:
        return result
    places = _places(operands, axes, lead)
    if not places or _sums_images(lead, places[lead], result):
        return result
    if math.prod(factor.length for factor in lead.factors) > _ROWS_MAX:
        return result
    views, trace = [view for view, _ in operands], call.trace
    whole = guess(call, views, lead.shape, Role.DATA)
    values = [call.values(view.operand) for view in places]
    facts = (lead.rows, whole.form.min_records, result.shape, tuple(places.values()))
    found = trace.compute(_find, *facts, *values)
    verdict, axis, has_one_axis = trace.ask(_outline, found)
    repeats_sum = any(view.form.repeats_sum for view in views)
    if verdict is _Verdict.HIDDEN:
        is_there = repeats_sum or _repeats_values(call, places)
        return _still_uneven(call, whole, result) if is_there else result
    if verdict is _Verdict.EMPTY:
        return result.with_form(is_empty=True)
    shown = trace.compute(rows.holding, trace.compute(_rows, found), whole.rows)
    support = trace.ask(groups.support_up_to, shown, whole.form)
    if verdict is _Verdict.GROUPED:
        cause = f"{call.name}, in which some elements rest on too few records,"
        is_full = trace.ask(groups.are_full, shown, whole.form.min_records)
        may_fill = has_one_axis and not (is_full or repeats_sum)
        form = whole.form.but(support=support, cause=cause, blended=False, by_group=may_fill)
        factor = Factor(axis, 1, result.shape[axis])
        form = form.but(role=Role.SUMMARY, summed_over=result.form.records or result.form.support)
        return View(form, result.shape, shown, (factor,))
    if result.kind is Kind.PARTIAL and result.form.support <= support:
        return result
    cause = f"{CAUSE} the terms of {call.name} keeps too few records"
    few = whole.with_form(support=support, cause=cause).but(rows=shown, operand=-1)
    # Centring with it, as a covariance does, would fill the other records' terms.
    return summed(call, [few], result.shape).with_form(may_repeat=True)


def _repeats_values(call: RuleCall, places: dict[View, _Axes]) -> bool:
    """Whether records that were imputed or centred with what may not leave still share it."""
    return any(
        call.trace.ask(_are_shared, call.values(view.operand), place, view.form.min_records)
        for view, place in places.items()
        if view.form.may_repeat and view.form.support > 1
    )


def _are_shared(values: Tensor, place: _Axes, needed: int) -> bool:
    """Whether nearly all rows have the same term in several elements, and not one constant."""
    if not any(values.stride()) or not values.is_floating_point():
        return False
    count = math.prod(factor.length for factor in place.records)
    shape = tuple(1 if at is None else values.shape[at] for at in place.kept)
    terms = _arranged(values.detach(), place, _steps(shape, max(_SHARED_TERMS_MAX // count, 1)))
    if terms.dim() > len(place.records) + len(place.kept):
        return False  # Each record's own steps are added to the shared ones.
    by_row = terms.reshape(count, -1)
    usual = by_row.median(0).values
    differing = pieces.counts(~torch.isclose(by_row, usual, rtol=_ROUNDING, atol=0), 0)
    return len(usual[differing < _enough(count, needed)].unique()) > CHANNELS_MAX


def _still_uneven(call: RuleCall, whole: View, result: View) -> View:
    """A sum whose terms all hold an uneven sum, or one record. No other batch can fill it."""
    cause = f"{call.name}, whose terms all hold values that rest on too few records,"
    count = result.form.records or result.form.support
    form = whole.form.but(cause=cause, blended=False, role=Role.SUMMARY, summed_over=count)
    longest = result.shape.index(max(result.shape))
    view = View(form, result.shape, result.rows or whole.rows)
    return scattered(call.trace, view, [longest], call.name)


def _places(operands: Operands, axes: Axes, lead: View) -> dict[View, _Axes]:
    """The operands that lie along the lead's records."""
    if len({factor.axis for factor in lead.factors}) < len(lead.factors):
        return {}
    named = next(names for view, names in operands if view is lead)
    return {
        view: _Axes(
            tuple(f._replace(axis=names.index(named[f.axis])) for f in lead.factors),
            _kept(names, axes),
        )
        for view, names in operands
        if all(named[factor.axis] in names for factor in lead.factors)
    }


def _kept(names: Sequence[Hashable], axes: Axes) -> tuple[int | None, ...]:
    return tuple(names.index(name) if name in names else None for name in axes)


def _sums_images(lead: View, place: _Axes, result: View) -> bool:
    """A few totals over whole images, as in a Dice loss, are no scan."""
    others = set(lead.varying) - {*place.kept, *(factor.axis for factor in place.records)}
    area = math.prod([*(lead.shape[at] for at in others), *(f.inner for f in place.records)])
    return result.elements < IMAGE_ELEMENTS_MIN <= area


def _find(
    source: rows.Rows, needed: int, shape: Shape, places: tuple[_Axes, ...], *values: Tensor
) -> _Finding:
    pairs = list(zip(values, places, strict=True))
    # A field that is too large for memory is lent to the rules without its values.
    if any(not any(tensor.stride()) for tensor in values):
        return _Finding(_Verdict.HIDDEN)
    are_narrow = all(_width(*pair) < IMAGE_ELEMENTS_MIN for pair in pairs)
    are_binary = all(map(groups.is_binary, values))
    if are_narrow and are_binary and not any(each.is_floating_point() for each in values):
        return _Finding(_Verdict.HIDDEN)
    count = math.prod(factor.length for factor in places[0].records)
    steps = _steps(shape, max(_TERMS_MAX // count, _SAMPLE_MIN))
    filling = _filling(values[0]) if len(values) == 1 else 0
    by_row = functools.reduce(torch.logical_and, (_shown(*pair, steps, filling) for pair in pairs))
    if not by_row.any():
        return _Finding(_Verdict.EMPTY)
    if are_narrow and are_binary:
        return _Finding(_Verdict.HIDDEN)
    source = rows.exactly(source, count)
    records, shown = _by_record(source, by_row, needed)
    flat = shown.flatten(1)
    sizes = pieces.counts(flat, 1)
    if sizes.count_nonzero() < min(needed, len(records)) and sizes.max() > CHANNELS_MAX:
        return _Finding(_Verdict.FEW, 0, rows.kept(source, by_row.flatten(1).any(1).tolist()))
    if len(records) >= needed:
        exposed = _exposed(flat, needed, are_binary)
    else:
        exposed = 0 if records and _are_blocks(flat) else None
    if exposed is None:
        return _Finding(_Verdict.HIDDEN)
    return _grouped(records, shown, exposed, needed, shape)


def _width(values: Tensor, place: _Axes) -> int:
    return math.prod(values.shape[axis] for axis in place.kept if axis is not None)


def _filling(values: Tensor) -> float:
    """The constant that most terms are, as those that a mask has dropped may be, or else zero."""
    spread = torch.arange(_FILLING_SAMPLE) * _FILLING_SAMPLE**3 % values.numel()
    # `take` has no kernel for some types, such as uint16.
    bits = values.detach().view(_SAME_SIZE.get(values.itemsize, values.dtype))
    sample = bits.take(spread).view(values.dtype).real.double()
    middle = sample.median()
    is_filling = middle.isfinite() and (sample == middle).sum() > _FILLING_SHARE * len(sample)
    return float(middle) if is_filling else 0


def _steps(shape: Shape, elements_max: int) -> list[int]:
    """Thins out the longest axes first, since groups mostly lie along a short one."""
    steps = [1] * len(shape)
    while True:
        sizes = [-(-size // step) for size, step in zip(shape, steps, strict=True)]
        if math.prod(sizes) <= elements_max:
            return steps
        steps[sizes.index(max(sizes))] += 1


def _shown(
    values: Tensor, place: _Axes, steps: Sequence[int], filling: float, dwarfed: float = DWARFED
) -> Tensor:
    """Which rows have a term in each element that is not dwarfed by another row's."""
    terms = _arranged(values.detach(), place, steps)
    records, dimensions = len(place.records), len(place.records) + len(place.kept)
    slabs = list(pieces.along(terms, range(records)))

    def amounts() -> Iterator[Tensor]:
        return (_amounts(slab, dimensions, filling).flatten(0, records - 1) for slab in slabs)

    few = list(amounts()) if len(slabs) == 1 else []
    least = dwarfed * functools.reduce(torch.maximum, (it.amax(0) for it in few or amounts()))
    return torch.cat([each > least for each in few or amounts()])


def _arranged(values: Tensor, place: _Axes, steps: Sequence[int]) -> Tensor:
    """A view with the records' axes, the result's, which have size 1 if it lacks them, and more."""
    sizes, strides = values.shape, values.stride()
    rest = {at: (sizes[at], strides[at]) for at in range(values.dim()) if at not in place.kept}
    first, within = [], []
    for axis, inner, length in place.records:
        first.append((length, strides[axis] * inner))
        within.append((inner, strides[axis]))
        rest[axis] = sizes[axis] // (inner * length), strides[axis] * inner * length
    first += [
        (1, 0) if at is None else (-(-sizes[at] // step), strides[at] * step)
        for at, step in zip(place.kept, steps, strict=True)
    ]
    others = [(size, stride) for size, stride in (*rest.values(), *within) if size > 1 and stride]
    shape, stride = zip(*first, *others, strict=True)
    return values.as_strided(shape, stride)


def _amounts(terms: Tensor, dimensions: int, filling: float) -> Tensor:
    """The largest finite term at each position of the first few axes."""

    def largest(piece: Tensor) -> Tensor:
        wide = piece if piece.dtype == torch.float64 or piece.is_complex() else piece.float()
        amounts = (wide - filling).abs().nan_to_num_(0, 0)
        return amounts.reshape(*piece.shape[:dimensions], -1).amax(-1)

    parts = pieces.along(terms, range(dimensions, terms.dim()))
    return functools.reduce(torch.maximum, map(largest, parts))


def _by_record(source: rows.Rows, by_row: Tensor, needed: int) -> tuple[Sequence[int], Tensor]:
    """The distinct records, and where each shows in any of its rows."""
    if isinstance(source.entries, range):
        return source.entries, by_row
    pairs = [
        (row, record)
        for row, entry in enumerate(source.entries)
        for record in ([entry] if isinstance(entry, int) else entry[:needed])
    ]
    positions, owners = torch.tensor(pairs, dtype=torch.int64).view(-1, 2).unbind(1)
    records, places = owners.unique(return_inverse=True)
    shown = by_row.new_zeros(len(records), *by_row.shape[1:])
    return records.tolist(), shown.index_put_((places,), by_row[positions], accumulate=True)


def _enough(records: int, needed: int) -> int:
    """Half of a batch is enough to hide among, or a ReLU's zeros would expose small batches."""
    return min(needed, -(-records // 2))


def _exposed(shown: Tensor, needed: int, are_counts: bool) -> int | None:
    """The row of an exposed record, in a matrix of records by elements."""
    enough = _enough(len(shown), needed)
    counts = pieces.counts(shown, 0)
    thin = shown[:, counts < enough]
    parts = (shown[:, counts == 1], thin, shown)
    own, sizes, totals = (pieces.counts(each, 1) for each in parts)
    is_alone = 2 * own > totals
    if not are_counts and 2 * is_alone.count_nonzero() >= len(shown):
        return int(is_alone.nonzero()[0])
    is_suspect = (sizes > CHANNELS_MAX) & (sizes >= _EXPOSED_SHARE * totals)
    suspects = is_suspect.nonzero()[:, 0]
    suspects = suspects[(totals - sizes)[suspects].argsort(stable=True)][:_SUSPECTS_MAX]
    return next(
        (row for row in suspects.tolist() if thin[:, thin[row]].any(1).count_nonzero() < enough),
        None,
    )


def _are_blocks(shown: Tensor) -> bool:
    """Whether a few records each fill one of several equal parts of the result, as groups do."""
    size = int(shown[0].count_nonzero())
    if not CHANNELS_MAX < size < shown.shape[1] or shown.shape[1] % size:
        return False
    shared = shown.float() @ shown.float().T
    return bool(((shared == 0) | (shared == size)).all() and (shared.diagonal() == size).all())


def _lines(shown: Tensor, axis: int) -> Tensor:
    """A matrix of records by the positions along one of the result's axes."""
    moved = shown.movedim(axis + 1, 1)
    return moved.reshape(*moved.shape[:2], -1).any(2)


def _grouped(
    records: Sequence[int], shown: Tensor, exposed: int, needed: int, shape: Shape
) -> _Finding:
    """The groups lie along the axis on which the exposed record has the least company."""
    lines = {axis: _lines(shown, axis) for axis, size in enumerate(shape) if size > 1}

    def company(axis: int) -> tuple[int, float]:
        own = lines[axis][exposed]
        return int(pieces.counts(lines[axis][:, own], 0).min()), float(own.float().mean())

    axis = min(lines, key=company)
    members = tuple(
        tuple(sorted(records[row] for row in line.nonzero()[:needed, 0].tolist()))
        for line in lines[axis].unbind(1)
    )
    is_filled = pieces.counts(lines[axis], 0) >= _enough(len(records), needed)
    rest = shown.movedim(axis + 1, 1)[:, is_filled].flatten(1)
    has_one_axis = len(records) < needed or not rest.numel() or _exposed(rest, needed, True) is None
    found = rows.exactly(rows.Rows(members), shape[axis])
    return _Finding(_Verdict.GROUPED, axis, found, has_one_axis)


def rare_axis(call: RuleCall, operands: Operands, axes: Axes, result: View) -> int | None:
    """The axis along which a gradient has a row that only records of a rare class have filled."""
    if result.role is not Role.GRADIENT or result.factors:
        return None
    for view, names in operands:
        if view.form.apart and view.rows:
            axis = _rare_axis_of(call, view, names, axes)
            if axis is not None:
                return axis
    return None


def _rare_axis_of(call: RuleCall, view: View, names: Sequence[Hashable], axes: Axes) -> int | None:
    # A small batch's gradient has no axis of records.
    summed_axes = [at for at, name in enumerate(names) if name not in axes]
    fitting = [at for at in summed_axes if view.shape[at] == view.form.support] or summed_axes
    factors = view.factors or tuple(Factor(at, 1, view.shape[at]) for at in fitting[:1])
    if len(factors) != 1 or factors[0].axis not in summed_axes or len(summed_axes) == len(names):
        return None
    place, needed = _Axes(factors, _kept(names, axes)), view.form.min_records
    facts = view.rows, view.form.apart, needed, place, call.values(view.operand)
    return call.trace.ask(_thin_axis, *facts)


def _thin_axis(
    source: rows.Rows, among: frozenset[int], needed: int, place: _Axes, values: Tensor
) -> int | None:
    if among != EVERY and among.isdisjoint(source.counted):
        return None
    by_row = _shown(values, place, [1] * len(place.kept), filling=0, dwarfed=0)
    records, shown = _by_record(rows.exactly(source, len(by_row)), by_row, needed)
    is_common = torch.tensor([among != EVERY and each not in among for each in records]).bool()
    for axis in range(len(place.kept)):
        if place.kept[axis] is None:
            continue
        lines = _lines(shown, axis)
        counts = pieces.counts(lines, 0)
        is_thin = (counts > 0) & (counts < needed) & ~lines[is_common].any(0)
        # Dense values of a small batch are as thin everywhere, and set nobody apart.
        if is_thin.any() and not lines.all():
            return axis
    return None
