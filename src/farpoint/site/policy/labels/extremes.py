"""Order statistics across records. Each is one record's value, so many together may be a scan."""

import math
from collections.abc import Collection

from torch import Tensor

from farpoint.site.policy.labels import rows
from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.label import Role
from farpoint.site.policy.labels.masks import IMAGE_ELEMENTS_MIN
from farpoint.site.policy.labels.view import Shape, View

_CAUSE = "makes a record out of single records' values"


def keeps_positions(source: View, axes: Collection[int]) -> bool:
    """Whether a statistic along these axes has a value for each position, not for each channel."""
    crossed = [factor for factor in source.factors if factor.axis in axes]
    kept = math.prod(size for axis, size in enumerate(source.shape) if axis not in axes)
    within = set(axes).intersection(source.varying) - {factor.axis for factor in crossed}
    area = math.prod([*(source.shape[axis] for axis in within), *(f.inner for f in crossed)])
    return bool(crossed) and kept > 1 and area < max(kept, IMAGE_ELEMENTS_MIN)


def picked(call: RuleCall, source: View, shape: Shape) -> View:
    """It may be any of the source's records, so none counts. Like weights, it may scale others."""
    value = call.trace.rows(source.form, rows.kept, source.rows, (False,))
    found = View(value.form.but(role=Role.WEIGHTS), shape, value.rows)
    return found.without_axis(f"{call.name} {_CAUSE}")


def is_picked(view: View) -> bool:
    return view.role is Role.WEIGHTS and view.form.cause.endswith(_CAUSE)


def are_central(ranks: Tensor, count: int, records: int, needed: int) -> bool:
    """Whether several records lie beyond each of these ranks, of `count`, on both sides."""
    margin = min(needed // 2, records // 4) * count / records
    return margin <= ranks.min().item() and ranks.max().item() <= count - 1 - margin
