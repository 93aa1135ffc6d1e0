"""The layouts that oneDNN's convolutions give, worked out without running them.

A few valid ones write outside their buffers. A site finds those in a process of its own, but a
rehearsal would corrupt the researcher's.
"""

from collections.abc import Sequence
from typing import Any

import torch

from farpoint.client import pytorch


def unfilled_results(arguments: dict[str, Any]) -> Any:
    """What the call would return, but for the values. None if it would not go to oneDNN."""
    images, weight = arguments["input"], arguments["weight"]
    dtypes = {each.dtype for each in arguments.values() if isinstance(each, torch.Tensor)}
    # PyTorch itself refuses mixed types and empty results, before any kernel runs.
    form = pytorch.onednn_convolution_format(arguments) if len(dtypes) == 1 else None
    if form is None or min(shape := _result_shape(arguments)) < 1:
        return None

    def empty(shape: Sequence[int], is_wanted: bool = True) -> torch.Tensor:
        # PyTorch gives one axis a second, and takes that back only from the results it wanted.
        is_line = len(shape) == 3
        sizes = (*shape[:2], 1, shape[2]) if is_line else shape
        made = torch.empty(sizes, dtype=images.dtype, device="cpu", memory_format=form)
        return made.squeeze(2) if is_line and is_wanted else made

    if "grad_output" not in arguments:
        return empty(shape)
    wanted = arguments["output_mask"]
    return (
        empty(images.shape) if wanted[0] else None,
        empty(weight.shape, wanted[1]) if wanted[1] or wanted[2] else None,
        images.new_empty(shape[1]) if wanted[2] else None,
    )


def _result_shape(arguments: dict[str, Any]) -> list[int]:
    (count, _, *sizes), (outputs, each, *taps) = arguments["input"].shape, arguments["weight"].shape
    is_transposed = arguments["transposed"]
    shape = [count, each * arguments["groups"] if is_transposed else outputs]
    for axis, size in enumerate(sizes):
        stride, padding, dilation, extra = (
            arguments[name][axis % len(arguments[name])]
            for name in ("stride", "padding", "dilation", "output_padding")
        )
        reach = dilation * (taps[axis] - 1) + 1 - 2 * padding
        grown = (size - 1) * stride + reach + extra
        shape.append(grown if is_transposed else (size - reach) // stride + 1)
    return shape
