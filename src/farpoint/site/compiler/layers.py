"""Recipes for the layers in `_layers.c`, each of which has two results."""

import math
from collections.abc import Iterator

from farpoint.site.compiler.recipe import LARGE_BYTES_MAX, SMALL_BYTES_MAX, Call, Recipe
from farpoint.site.compiler.tape import Instruction

_POOL_AXES = {"max_pool2d_with_indices": 2, "max_pool3d_with_indices": 3}
PACKETS = (*_POOL_AXES, "_prelu_kernel_backward")


def guesses(call: Call) -> Iterator[Recipe]:
    size_bytes = call.largest_bytes
    instruction = _max_pool(call) if call.packet in _POOL_AXES else _prelu_backward(call)
    if instruction and size_bytes <= LARGE_BYTES_MAX:
        yield call.recipe(instruction, stands_alone=size_bytes > SMALL_BYTES_MAX)


def _max_pool(call: Call) -> Instruction | None:
    arguments, axes = call.arguments, _POOL_AXES[call.packet]
    source = arguments["self"]

    def by_axis(option: list[int]) -> list[int]:
        return option * axes if len(option) == 1 else option

    kernel = by_axis(arguments["kernel_size"])
    if by_axis(arguments["stride"]) not in ([], kernel) or arguments["ceil_mode"]:
        return None
    if any(arguments["padding"]) or set(arguments["dilation"]) != {1} or call.dtypes != {"float32"}:
        return None
    if not all(layout.is_contiguous() for layout in (source.layout, *call.results)):
        return None
    planes, sizes = math.prod(source.layout.shape[:-axes]), source.layout.shape[-axes:]
    parameters = (planes, *(1, *sizes)[-3:], *(1, *kernel)[-3:])
    return Instruction("max_pool", (call.to, call.second, source.place), parameters)


def _prelu_backward(call: Call) -> Instruction | None:
    gradient, source, weight = (call.arguments[name] for name in ("grad_output", "self", "weight"))
    whole = call.destination
    if call.dtypes != {"float32"} or weight.layout.elements != 1:
        return None
    if not all(item.has_order_of(whole) for item in (source.layout, *call.results)):
        return None
    places = (call.to, call.second, gradient.place, source.place, weight.place)
    if gradient.layout.has_order_of(whole):
        return Instruction("prelu_backward", places, (1, whole.elements, whole.elements))
    inner = (gradient.layout.shape, gradient.layout.stride[1:])
    if not whole.is_contiguous() or inner != (whole.shape, whole.stride[1:]):
        return None
    count = whole.shape[0]
    parameters = (count, whole.elements // count, gradient.layout.stride[0])
    return Instruction("prelu_backward", places, parameters)
