"""Values that a CPU kernel refuses, but that its CUDA kernel meets with a device-side assertion.

Such an assertion would end every session of the executor, so these are checked first.
"""

import functools
import math
from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch import Tensor

from farpoint.site.argument_checks.arguments import Arguments, ValueCheck
from farpoint.wire.layout import Layout
from farpoint.wire.operations import Operation
from farpoint.wire.tensors import DTYPES

Check = Callable[[Mapping[str, Any]], None]


def check_for(operation: Operation, arguments: Mapping[str, Any]) -> Check | None:
    """`arguments` has a layout for each tensor, and the check is given the tensors."""
    packet = operation.packet.removesuffix("_")
    if packet in _DIVISIONS and _divides_integers(packet, arguments):
        check: ValueCheck | None = _divisor
    elif packet in _PARAMETERS:
        name, low, high = _PARAMETERS[packet]
        if packet == "bernoulli" and "p" not in arguments:
            name = "self"
        check = functools.partial(Arguments.values_between, names=name, low=low, high=high)
        if not isinstance(arguments[name], Layout):
            check = None
    else:
        check = _CHECKS.get(packet)
    return None if check is None else lambda values: check(Arguments(operation.name, values))


def _divides_integers(packet: str, arguments: Mapping[str, Any]) -> bool:
    def is_whole(side: object) -> bool:
        if isinstance(side, Layout):
            return not (DTYPES[side.dtype].is_floating_point or DTYPES[side.dtype].is_complex)
        return side is int or isinstance(side, int)

    rounds = packet != "div" or arguments.get("rounding_mode") is not None
    return rounds and is_whole(arguments["self"]) and is_whole(arguments["other"])


def _divisor(call: Arguments) -> None:
    """CUDA does not stop for this one: it makes up a quotient."""
    divisor = torch.as_tensor(call.other).to(torch.result_type(call.self, call.other))
    call.require(divisor.all(), "integer division by zero")


def _within(call: Arguments, name: str, values: Tensor, low: float, high: float) -> None:
    Arguments(call.operation, {name: values}).values_between(name, low, high)


def _subscripts(call: Arguments) -> None:
    axis = 0
    for index in call.indices:
        if index is not None and index.dtype in (torch.bool, torch.uint8):
            axis += index.dim()
            continue
        call.require(axis < call.self.dim(), "there are too many indices")
        if index is not None:
            size = call.self.shape[axis]
            _within(call, "an index", index, -size, size - 1)
        axis += 1


def _along_dim(call: Arguments) -> None:
    size = (call.self.shape or (1,))[call.checked_axis("dim", call.self.dim())]
    call.values_between("index", -size if "index_fill" in call.operation else 0, size - 1)


def _embedding(call: Arguments) -> None:
    call.ranked("weight", 2)
    call.values_between("indices", 0, len(call.weight) - 1)


def _classes(call: Arguments) -> None:
    targets, classes = call.target.long(), call.self.shape[min(call.self.dim() - 1, 1)]
    _within(call, "target", targets.masked_fill(targets == call.ignore_index, 0), 0, classes - 1)


def _weights(call: Arguments) -> None:
    call.values_between("self", 0, math.inf)
    totals = call.self.sum(-1)
    call.require((totals.isfinite() & (totals > 0)).all(), "the weights must have a positive sum")


_DIVISIONS = ("div", "floor_divide", "fmod", "remainder")
_PARAMETERS = {
    "bernoulli": ("p", 0, 1),
    "normal": ("std", 0, math.inf),
    "poisson": ("self", 0, math.inf),
}
_ALONG_DIM = (
    "gather index_add index_copy index_fill index_select scatter scatter_add scatter_reduce"
)
_CHECKS: dict[str, ValueCheck] = {
    **dict.fromkeys(("index", "index_put", "_index_put_impl"), _subscripts),
    **dict.fromkeys(_ALONG_DIM.split(), _along_dim),
    **dict.fromkeys(("nll_loss_forward", "nll_loss2d_forward"), _classes),
    "binary_cross_entropy": lambda call: call.values_between("self target", 0, 1),
    "embedding": _embedding,
    "multinomial": _weights,
}
