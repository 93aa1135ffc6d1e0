"""Finds the axes along which an upload repeats itself, and so cannot favour any record.

`torch.zeros(layers, batch, width).to(device)` is how most programs make an initial state.
"""

import functools

import numpy as np

from farpoint.site.policy.labels import geometry
from farpoint.site.policy.labels.label import OPEN, ZEROS, Label, Tiling, interned
from farpoint.wire.layout import Layout

LAYOUTS_CACHED_MAX = 4096
_GLANCE_BYTES = 16
"""Nearly every upload is settled by comparing this many bytes for each axis."""


def of_upload(layout: Layout, data: bytes | memoryview) -> Label:
    """The label of a storage that holds these bytes, in a dense layout."""
    even = []
    for tiling, glance in _axes(layout):
        period = tiling.period_bytes
        if data[:glance] == data[period : period + glance]:
            grid = np.frombuffer(data, np.uint8).reshape(-1, tiling.count, period)
            if (grid == grid[:, :1]).all():
                even.append(tiling)
    if not even:
        return OPEN
    if len(even) == len(_axes(layout)) and not any(data[: layout.item_bytes]):
        return Label(ZEROS)
    return Label(interned(OPEN.form.but(even=geometry.merged(even))))


@functools.lru_cache(maxsize=LAYOUTS_CACHED_MAX)
def _axes(layout: Layout) -> list[tuple[Tiling, int]]:
    axes = zip(layout.shape, layout.stride, strict=True) if layout.elements else ()
    tilings = [Tiling(stride * layout.item_bytes, size) for size, stride in axes if size > 1]
    return [(tiling, min(tiling.period_bytes, _GLANCE_BYTES)) for tiling in tilings]
