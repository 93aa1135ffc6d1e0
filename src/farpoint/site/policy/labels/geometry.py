"""Translates between a storage's rows and a view's axes.

Sites never see view operations, so this is where slicing, transposing, expanding, merging axes,
`as_strided` and changes of element type all get their meaning.
"""

import itertools
from typing import NamedTuple

from farpoint.site.policy.labels.label import Tiling
from farpoint.wire.layout import Layout


class Factor(NamedTuple):
    """The coordinate `index // inner % count` of an axis. Merged axes have several factors."""

    axis: int
    inner: int
    length: int

    def within(self, other: "Factor") -> bool:
        return (
            self.axis == other.axis
            and self.inner % other.inner == 0
            and other.inner * other.length % (self.inner * self.length) == 0
        )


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


def span(layout: Layout, offset_bytes: int, tiling: Tiling) -> Factor | None:
    """The factor along which a view crosses every row in order, if there is one."""
    place = locate(layout, offset_bytes, tiling)
    if place and len(place.factors) == 1 and place.factors[0].length == tiling.count:
        return place.factors[0]
    return None


def tiling_of(layout: Layout, factor: Factor) -> Tiling:
    """The rows that a factor makes in a storage that a dense view fills."""
    return Tiling(layout.stride[factor.axis] * factor.inner * layout.item_bytes, factor.length)


def tiling_around(layout: Layout, factor: Factor, size_bytes: int) -> Tiling | None:
    """A guess at the rows of a storage that a view covers in part. `locate` must confirm it."""
    period = tiling_of(layout, factor).period_bytes
    if period == 0:
        return None
    if layout.shape[factor.axis] > factor.inner * factor.length:
        return Tiling(period, factor.length)
    wider = [
        stride * layout.item_bytes
        for size, stride in zip(layout.shape, layout.stride, strict=True)
        if size > 1 and stride * layout.item_bytes > period
    ]
    count = min([size_bytes, *wider]) // period
    return Tiling(period, count) if count and size_bytes % (period * count) == 0 else None


def merged(tilings: list[Tiling]) -> tuple[Tiling, ...]:
    """Joins neighbouring tilings, so that equal storages have equal forms."""
    result: list[Tiling] = []
    for tiling in sorted(set(tilings), key=lambda item: (item.period_bytes, -item.count)):
        if result and result[-1].period_bytes * result[-1].count == tiling.period_bytes:
            result[-1] = Tiling(result[-1].period_bytes, result[-1].count * tiling.count)
        else:
            result.append(tiling)
    return tuple(result)


def fills(layout: Layout, offset_bytes: int, size_bytes: int) -> bool:
    return offset_bytes == 0 and layout.span_bytes == size_bytes and layout.is_dense


def within_records(layout: Layout, factor: Factor | None) -> list[tuple[int, int]]:
    """The size and stride of each axis that moves within a record."""
    sizes = sizes_per_record(layout.shape, factor)
    return [axis for axis in zip(sizes, layout.stride, strict=True) if axis[0] > 1]


def sizes_per_record(shape: tuple[int, ...], factor: Factor | None) -> list[int]:
    return [n // factor.length if factor and factor.axis == i else n for i, n in enumerate(shape)]


def is_in_order(axes: list[tuple[int, int]]) -> bool:
    return all(outer[1] > inner[1] for outer, inner in itertools.pairwise(axes))


def overlaps_itself(layout: Layout) -> bool:
    """Whether two elements may share an address."""
    reach = 0
    for stride, size in sorted(zip(layout.stride, layout.shape, strict=True)):
        if size > 1 and stride <= reach:
            return True
        reach += (size - 1) * stride
    return False
