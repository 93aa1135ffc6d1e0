"""Values that a CPU kernel refuses, but that its CUDA kernel asserts or takes on trust.

An assertion would end every session of the executor, so these are checked first. A `Range` needs
no wait for the GPU, so a graph can hold it. Any other check does.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor

from farpoint.errors import OperationFailed
from farpoint.site.argument_checks.arguments import Arguments, ValueCheck
from farpoint.site.kernels import Kernel
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES

_BAG_MODE_MAX = 2
_MASKS = ("bool", "uint8")
_SUBSCRIPTED = ("index", "index_put", "_index_put_impl", "_unsafe_index", "_unsafe_index_put")
_ALONG_DIM = (
    *("gather", "index_add", "index_copy", "index_fill", "index_reduce", "index_select"),
    *("scatter", "scatter_add", "scatter_reduce"),
)
_DIVISIONS = ("div", "floor_divide", "fmod", "remainder")


@dataclass(frozen=True, slots=True)
class Range:
    """An operand's elements must lie from `low` to `high`. If any can, then 0 does."""

    name: str
    operand: int
    low: float
    high: float
    ignored: int | None = None

    def require(self, tensors: Sequence[Tensor]) -> None:
        if self._outside(self._distinct(tensors)).any():
            raise OperationFailed(
                f"{self.name} holds a value outside the range {self.low} to {self.high}"
            )

    def disarm(self, tensors: Sequence[Tensor], alarm: Tensor) -> None:
        """For a graph, which cannot stop: it goes on with harmless values, and is disowned."""
        values = self._distinct(tensors)
        outside = self._outside(values)
        alarm.logical_or_(outside.any())
        values.masked_fill_(outside, 0)

    def _distinct(self, tensors: Sequence[Tensor]) -> Tensor:
        tensor = tensors[self.operand]
        return tensor[tuple(slice(None if step else 1) for step in tensor.stride())]

    def _outside(self, values: Tensor) -> Tensor:
        if not values.is_floating_point():
            values = values.long()
        outside = ~((values >= self.low) & (values <= self.high))
        return outside if self.ignored is None else outside & (values != self.ignored)


def ranges_for(kernel: Kernel) -> list[Range]:
    a = Arguments(kernel.operation.name, kernel.arguments(kernel.operands, kernel.scalar_kinds))
    places = kernel.arguments(range(len(kernel.operands)), kernel.scalar_kinds)
    packet = kernel.operation.packet.removesuffix("_")
    if packet in _SUBSCRIPTED:
        return list(_subscripts(a, places["indices"]))
    ignored = a.ignore_index
    return [
        Range(name, places[name], low, high, ignored)
        for name, low, high in _bounds(packet, a)
        if isinstance(a.by_name.get(name), Layout)
    ]


def _subscripts(a: Arguments, places: list[Any]) -> Iterator[Range]:
    axis = 0
    for index, place in zip(a.indices, places, strict=True):
        if index is not None and index.dtype in _MASKS:
            axis += len(index.shape)
            continue
        a.require(axis < len(a.self.shape), "there are too many indices")
        if index is not None:
            yield Range("an index", place, -a.self.shape[axis], a.self.shape[axis] - 1)
        axis += 1


def _bounds(packet: str, a: Arguments) -> list[tuple[str, float, float]]:
    if packet in _ALONG_DIM:
        size = (a.self.shape or (1,))[a.checked_axis("dim", len(a.self.shape))]
        return [("index", -size if packet == "index_fill" else 0, size - 1)]
    if packet.startswith(("nll_loss", "multi_margin_loss")):
        classes = (a.self.shape or (1,))[1 if len(a.self.shape) > 1 else 0]
        return [("target", 0, classes - 1)]
    if packet.startswith("fractional_max_pool") and a.indices is None:
        return [("random_samples", 0, 1)]
    if packet.endswith("_with_indices_backward"):
        axes = 2 if "2d" in packet else 3
        return [("indices", 0, math.prod(a.self.shape[-axes:]) - 1)]
    match packet:
        case "take" | "put":
            return [("index", -a.self.elements, a.self.elements - 1)]
        case "embedding":
            a.ranked("weight", 2)
            return [("indices", 0, a.weight.shape[0] - 1)]
        case "embedding_renorm":
            a.ranked("self", 2)
            return [("indices", -a.self.shape[0], a.self.shape[0] - 1)]
        case "embedding_dense_backward":
            return [("indices", 0, a.num_weights - 1)]
        case "_embedding_bag_backward" | "_embedding_bag_dense_backward":
            return [("maximum_indices", -1, a.num_weights - 1)] if a.mode == _BAG_MODE_MAX else []
        case "binary_cross_entropy":
            return [("self", 0, 1), ("target", 0, 1)]
        case "bernoulli":
            return [("p" if "p" in a.by_name else "self", 0, 1)]
        case "normal":
            return [("std", 0, math.inf)]
        case "poisson" | "multinomial":
            return [("self", 0, math.inf)]
    return []


def check_for(kernel: Kernel) -> ValueCheck | None:
    arguments = kernel.arguments(kernel.operands, kernel.scalar_kinds)
    packet = kernel.operation.packet.removesuffix("_")
    if packet in _DIVISIONS:
        rounds = packet != "div" or arguments.get("rounding_mode") is not None
        is_whole = _is_whole(arguments["self"]) and _is_whole(arguments["other"])
        return _divisor if rounds and is_whole else None
    return _CHECKS.get(packet)


def _is_whole(side: object) -> bool:
    if isinstance(side, Layout):
        return not (DTYPES[side.dtype].is_floating_point or DTYPES[side.dtype].is_complex)
    return side is int or isinstance(side, int)


def _divisor(call: Arguments) -> None:
    """CUDA does not stop for this one: it makes up a quotient."""
    divisor = torch.as_tensor(call.other).to(torch.result_type(call.self, call.other))
    call.require(divisor.all(), "integer division by zero")


def _weights(call: Arguments) -> None:
    totals = call.self.sum(-1)
    call.require((totals.isfinite() & (totals > 0)).all(), "the weights must have a positive sum")


def _enough_sources(call: Arguments) -> None:
    chosen = torch.broadcast_tensors(call.mask, call.self)[0].count_nonzero()
    call.require(chosen <= call.source.numel(), "source has fewer elements than the mask selects")


def _stated_size(call: Arguments) -> None:
    is_right = call.output_size is None or call.repeats.sum() == call.output_size
    call.require(is_right, "output_size is not the sum of the repeats")


def _whole_bags(call: Arguments) -> None:
    is_whole = not call.include_last_offset or call.offsets[-1] == len(call.indices)
    call.require(is_whole, "the last offset must be the number of indices")


_CHECKS: dict[str, ValueCheck] = {
    "_assert_async": lambda call: call.require(call.self.all(), "the assertion does not hold"),
    "_embedding_bag": _whole_bags,
    "_embedding_bag_forward_only": _whole_bags,
    "masked_scatter": _enough_sources,
    "multinomial": _weights,
    "repeat_interleave": _stated_size,
}
