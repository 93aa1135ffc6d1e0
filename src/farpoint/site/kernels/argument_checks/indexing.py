"""Kernels that follow indices, offsets or lengths held in an operand."""

import math

import torch

from farpoint.site.kernels.argument_checks.arguments import (
    INDEX_TYPES,
    Arguments,
    ValueCheck,
    rule,
)
from farpoint.wire.layout import Layout

_BAG_MODE_MAX = 2


@rule("embedding_dense_backward")
def _embedding_backward(a: Arguments) -> ValueCheck:
    a.typed("indices", *INDEX_TYPES)
    return lambda call: call.values_between("indices", 0, a.num_weights - 1)


@rule("median nanmedian")
def _median(a: Arguments) -> None:
    if a.dim is not None and a.self.shape:
        axis = a.checked_axis("dim", len(a.self.shape))
        a.require(a.self.stride[axis] or not a.self.elements, "self must not be expanded along dim")


@rule("tril triu linalg_lu lu_unpack")
def _triangles(a: Arguments) -> None:
    """The kernel steps from one output matrix to the next by a single stride."""
    for name, out in a.present("out L U"):
        matrix_elements = math.prod(out.shape[-2:])
        stacked = Layout(out.dtype, (*out.shape[:-2], matrix_elements), (*out.stride[:-2], 1))
        in_order = len(out.shape) <= 2 or stacked.is_contiguous()
        a.require(in_order, f"the matrices of {name} must lie one after another")


@rule("unfold_backward")
def _unfold_backward(a: Arguments) -> None:
    shape = list(a.input_sizes)
    axis = a.checked_axis("dim", len(shape))
    length = shape[axis] if shape else 1
    a.between("size", 0, length)
    a.between("step", 1, torch.iinfo(torch.int32).max)
    if shape:
        shape[axis] = (length - a.size) // a.step + 1
    a.shaped("grad_in", (*shape, a.size))


def _require_ascending(call: Arguments, name: str) -> None:
    values = call.by_name[name]
    call.require((values[..., :-1] <= values[..., 1:]).all(), f"{name} must not decrease")


def _check_bag_offsets(call: Arguments) -> None:
    call.values_between("offsets", 0, len(call.indices))
    _require_ascending(call, "offsets")
    starts = call.offsets[0] == 0 if len(call.offsets) else not len(call.indices)
    call.require(starts, "offsets must start at 0")


@rule("_embedding_bag _embedding_bag_forward_only")
def _embedding_bag(a: Arguments) -> ValueCheck:
    a.ranked("weight", 2)
    a.ranked("indices offsets", 1)
    a.typed("indices offsets", *INDEX_TYPES)
    a.contiguous("indices offsets")
    a.between("mode", 0, _BAG_MODE_MAX)
    bags = a.offsets.elements - a.include_last_offset
    a.require(bags > 0 or not a.indices.elements, "offsets must name a bag for the indices")

    def check(call: Arguments) -> None:
        call.values_between("indices", 0, a.weight.shape[0] - 1)
        _check_bag_offsets(call)

    return check


@rule("""
    _embedding_bag_backward _embedding_bag_dense_backward
    _embedding_bag_per_sample_weights_backward
""")
def _embedding_bag_backward(a: Arguments) -> ValueCheck:
    a.ranked("grad weight", 2)
    a.ranked("indices offsets offset2bag bag_size", 1)
    a.typed("indices offsets offset2bag bag_size maximum_indices", *INDEX_TYPES)
    a.between("mode", 0, _BAG_MODE_MAX)
    a.contiguous("indices offsets offset2bag bag_size")
    a.shaped("per_sample_weights", a.indices.shape)
    bags = a.grad.shape[0]
    rows = a.num_weights if a.weight is None else a.weight.shape[0]
    a.require(a.bag_size is None or a.bag_size.shape[0] >= bags, "bag_size is too short")
    if a.mode == _BAG_MODE_MAX:
        a.shaped("maximum_indices", a.grad.shape)
    derives_bags = a.offsets is not None and not a.offset2bag.elements
    if not derives_bags:
        a.shaped("offset2bag", a.indices.shape)

    def check(call: Arguments) -> None:
        call.values_between("indices", 0, rows - 1)
        call.values_between("offset2bag", 0, bags - 1)
        if derives_bags:
            _check_bag_offsets(call)
            filled = (call.offsets < len(call.indices)).sum()
            a.require(filled <= bags, "offsets name more bags than grad has")

    return check


@rule("segment_reduce _segment_reduce_backward")
def _segments(a: Arguments) -> ValueCheck:
    name = "lengths" if a.offsets is None else "offsets"
    a.given(name)
    a.typed(name, *INDEX_TYPES)
    shape, bounds = a.data.shape, a.by_name[name].shape
    axis = len(bounds) - 1
    a.require(
        bounds and len(shape) > axis == a.checked_axis("axis", len(shape)),
        f"{name} must end at axis",
    )
    a.require(bounds[:-1] == shape[:axis], f"{name} must match the data's leading sizes")
    segments = bounds[-1] - (name == "offsets")
    a.require(segments >= 0, "offsets must not be empty")
    a.shaped("grad output", (*shape[:axis], segments, *shape[axis + 1 :]))

    def check(call: Arguments) -> None:
        call.values_between(name, 0, shape[axis])
        if name == "offsets":
            _require_ascending(call, name)
        else:
            a.require((call.lengths.sum(-1) <= shape[axis]).all(), "lengths pass the data's end")

    return check


@rule("repeat_interleave")
def _repeats(a: Arguments) -> ValueCheck:
    """The kernel finds a negative count only after writing those before it."""
    most = torch.iinfo(torch.int32).max
    return lambda call: call.values_between("repeats", 0, most)


@rule("_pack_padded_sequence")
def _packed_sequence(a: Arguments) -> ValueCheck:
    a.require(len(a.input.shape) >= 2, "input must have at least 2 dimensions")
    return lambda call: call.values_between("lengths", 1, a.input.shape[int(a.batch_first)])
