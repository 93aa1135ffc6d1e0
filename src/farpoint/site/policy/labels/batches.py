"""Whether a layer leaves each record in its row. It does if the records are its batch."""

import re

from farpoint.site.policy.labels.call import RuleCall
from farpoint.site.policy.labels.view import View

_BATCH_FIRST = re.compile(
    r"convolution|pool|upsample|_pad|group_norm|grid|channel_shuffle|^embedding$|attention|"
    r"transformer|^(mse|smooth_l1|huber|soft_margin)_loss|binary_cross_entropy"
)
"""These never mix along their first axis. Any other may, for all that is known here."""
_PARAMETER = re.compile(r"weight|bias|mask")
_AXES_WITHIN = {"pixel_shuffle": 3, "pixel_unshuffle": 3, "im2col": 3, "col2im": 2}
"""How many of the last axes they rearrange."""


def keeps_rows(call: RuleCall) -> bool:
    if call.family.startswith("glu"):
        axes = call.axes(len(call["self"].shape))
        return not any(f.axis in axes for view in call.tensors() for f in view.factors)
    within = _AXES_WITHIN.get(call.family, len(call.arguments.get("normalized_shape") or ()))
    for name, view in call.arguments.items():
        if not (isinstance(view, View) and view.factors):
            continue
        batch_axes = len(view.shape) - within if within else bool(_BATCH_FIRST.search(call.family))
        if _PARAMETER.search(name) or any(each.axis >= batch_axes for each in view.factors):
            return False
    return True
