"""Translates between a storage's rows and a view's axes.

Sites never see view operations, so this is where slicing, transposing, expanding, merging axes,
`as_strided` and changes of element type all get their meaning.
"""

import itertools
import math
from typing import NamedTuple

from farpoint.site.policy.labels.label import Tiling
from farpoint.site.policy.labels.rows import ROWS_MAX
from farpoint.wire.layout import Layout


class Factor(NamedTuple):
    """The coordinate `index // inner % count` of an axis. Merged axes have several factors."""

    axis: int
    inner: int
    length: int


class Placement(NamedTuple):
    """An element's row is `first`, plus each factor's coordinate times its step."""

    first: int
    factors: tuple[Factor, ...]
    steps: tuple[int, ...]


def locate(layout: Layout, offset_bytes: int, tiling: Tiling) -> Placement | None:
    """How a view crosses the rows. None if it straddles them, as a diagonal does."""
    period, count = tiling.period_bytes, tiling.count
    first = last = offset_bytes // period % count
    reach_bytes = offset_bytes % period + layout.item_bytes
    factors, steps = [], []
    for axis, (size, stride) in enumerate(zip(layout.shape, layout.stride, strict=True)):
        stride_bytes = stride * layout.item_bytes
        if size < 2 or stride_bytes % (period * count) == 0:
            continue
        if (size - 1) * stride_bytes < period:
            reach_bytes += (size - 1) * stride_bytes
            continue
        if stride_bytes % period == 0 and stride_bytes < period * count:
            # A longer step would be a diagonal: another row, and another part of it too.
            inner, step = 1, stride_bytes // period
        elif period % stride_bytes == 0 and size % (period // stride_bytes) == 0:
            inner, step = period // stride_bytes, 1
            reach_bytes += period - stride_bytes
        else:
            return None
        length = size // inner
        if (length - 1) * step >= count:
            if count % step or length % (count // step):
                return None
            length = count // step
        if length > 1:
            last += (length - 1) * step
            factors.append(Factor(axis, inner, length))
            steps.append(step)
    if reach_bytes > period or last >= count:
        return None
    return Placement(first, tuple(factors), tuple(steps))


def rows_crossed(place: Placement) -> tuple[int, ...]:
    """No more than the first `ROWS_MAX`."""
    pairs = zip(place.factors, place.steps, strict=True)
    moves = itertools.product(*(range(0, factor.length * step, step) for factor, step in pairs))
    return tuple(place.first + sum(move) for move in itertools.islice(moves, ROWS_MAX))


def rows_reached(place: Placement) -> range:
    """Every row that the view crosses, and perhaps some between them."""
    pairs = zip(place.factors, place.steps, strict=True)
    reach = sum((factor.length - 1) * step for factor, step in pairs)
    return range(place.first, place.first + reach + 1, math.gcd(*place.steps))


def tiling_of(layout: Layout, factor: Factor) -> Tiling:
    """The rows that a factor makes in the storage."""
    return Tiling(layout.stride[factor.axis] * factor.inner * layout.item_bytes, factor.length)


def fills(layout: Layout, offset_bytes: int, size_bytes: int) -> bool:
    return offset_bytes == 0 and layout.span_bytes == size_bytes and layout.is_dense
