"""Recipes for the layers in `_layers.c`."""

import math
from collections.abc import Iterator

import numpy as np

from farpoint.site.compiler import tape
from farpoint.site.compiler.recipe import Call, Recipe
from farpoint.site.compiler.tape import Instruction, Returns

_POOL_AXES = {"max_pool2d_with_indices": 2, "max_pool3d_with_indices": 3}
PACKETS = (*_POOL_AXES, *(f"{name}_backward" for name in _POOL_AXES), "_prelu_kernel_backward")
_TAPS_LISTED_MAX = 1 << 20


def guesses(call: Call) -> Iterator[Recipe]:
    if axes := _POOL_AXES.get(call.packet):
        instruction = _max_pool(call, axes)
    elif axes := _POOL_AXES.get(call.packet.removesuffix("_backward")):
        yield from _max_pool_backward(call, axes)
        return
    else:
        instruction = _prelu_backward(call)
    if instruction:
        yield call.recipe(instruction)


def _max_pool_backward(call: Call, axes: int) -> Iterator[Recipe]:
    gradient, indices = call.arguments["grad_output"], call.arguments["indices"]
    whole = call.destination
    is_contiguous = all(each.is_contiguous() for each in (gradient.layout, indices.layout, whole))
    if is_contiguous and whole.dtype == "float32":
        inputs, results = (math.prod(each.shape[-axes:]) for each in (whole, gradient.layout))
        windows = call.table((whole.elements // inputs, inputs, results, 0, 0))
        arguments = windows, call.to, gradient.place, indices.place, call.pool
        instruction = tape.own("max_pool_backward", arguments, Returns.STATUS)
        yield call.recipe(instruction, indices=(indices.index, inputs))


def _max_pool(call: Call, axes: int) -> Instruction | None:
    arguments = call.arguments
    source = arguments["self"]
    if not all(layout.is_contiguous() for layout in (source.layout, *call.results)):
        return None
    given = [arguments[name] for name in ("kernel_size", "stride", "padding", "dilation")]
    given[1] = given[1] or given[0]
    kernel, stride, padding, dilation = (np.broadcast_to(each, axes) for each in given)
    sizes, pooled = source.layout.shape[-axes:], call.destination.shape[-axes:]
    if call.dtypes != {"float32"} or math.prod((*kernel.tolist(), *pooled)) > _TAPS_LISTED_MAX:
        return None
    taps, results = (np.indices(each).reshape(axes, -1).T for each in (kernel.tolist(), pooled))
    positions = taps[:, None] * dilation + results * stride - padding
    is_inside = ((positions >= 0) & (positions < sizes)).all(axis=2)
    if not is_inside.any(axis=0).all():
        return None
    # A tap in the padding repeats the last one inside, or else the first, which changes nothing.
    numbers = np.where(is_inside, np.arange(len(taps))[:, None], is_inside.argmax(axis=0))
    flat = np.ravel_multi_index(tuple(positions.transpose(2, 0, 1)), sizes, mode="clip")
    places = np.take_along_axis(flat, np.maximum.accumulate(numbers), 0).astype(np.int32, order="C")
    call.keep(places)
    planes = math.prod(source.layout.shape[:-axes])
    windows = call.table((planes, math.prod(sizes), len(results), len(taps), places.ctypes.data))
    tensors = call.to, call.second, source.place
    return tape.own("max_pool", (windows, *tensors, call.pool), Returns.NOTHING)


def _prelu_backward(call: Call) -> Instruction | None:
    gradient, source, weight = (call.arguments[name] for name in ("grad_output", "self", "weight"))
    whole = call.destination
    if call.dtypes != {"float32"} or weight.layout.elements != 1:
        return None
    if not all(item.has_order_of(whole) for item in (source.layout, *call.results)):
        return None
    records = (1, whole.elements, whole.elements)
    if not gradient.layout.has_order_of(whole):
        inner = (gradient.layout.shape, gradient.layout.stride[1:])
        if not whole.is_contiguous() or inner != (whole.shape, whole.stride[1:]):
            return None
        records = (whole.shape[0], whole.elements // whole.shape[0], gradient.layout.stride[0])
    places = (call.to, call.second, gradient.place, source.place, weight.place, call.pool)
    return tape.own("prelu_backward", (call.table(records), *places), Returns.HAS_NAN)
