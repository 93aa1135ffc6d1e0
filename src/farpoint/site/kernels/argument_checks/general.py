"""Rules for every operation that writes an operand, other than element by element."""

import itertools

from torch import Tensor

from farpoint.site.kernels.argument_checks.arguments import Arguments, ValueCheck
from farpoint.wire.layout import Layout
from farpoint.wire.operations import Operation
from farpoint.wire.tensors import layout_of

_ADDRESSING = ("index", "indices", "pivots", "LU_pivots", "sorter", "mask", "repeats")
_WRITE_THROUGH_ANY_STRIDES = ("index_fill_", "index_put_", "_index_put_impl_")


def check_writes(operation: Operation, a: Arguments) -> ValueCheck | None:
    names = " ".join(parameter.name for parameter in operation.parameters if parameter.written)
    if operation.elementwise or not names:
        return None
    if operation.packet not in _WRITE_THROUGH_ANY_STRIDES:
        # Many kernels fill their output as a flat array, which would pass an overlapped one's end.
        for name, layout in a.present(names):
            a.require(not _may_overlap(layout), f"elements of {name} must not share memory")
    tensors = [parameter.name for parameter in operation.parameters if "Tensor" in parameter.type]
    pairs = [
        (written, other)
        for written, other in itertools.product(names.split(), tensors)
        if written != other and (other in _ADDRESSING or _differ_in_type(a, written, other))
    ]

    def check(call: Arguments) -> None:
        """Otherwise a kernel could overwrite indices that it has already checked."""
        for pair in pairs:
            for (written, one), (name, other) in itertools.product(*map(call.present, pair)):
                a.require(_apart(one, other), f"{name} shares memory with {written}")

    return check if pairs else None


def _differ_in_type(a: Arguments, *names: str) -> bool:
    layouts = [a.by_name[name] for name in names]
    return (
        all(isinstance(item, Layout) for item in layouts) and layouts[0].dtype != layouts[1].dtype
    )


def _may_overlap(layout: Layout) -> bool:
    reach = 0
    for step, size in sorted(zip(layout.stride, layout.shape, strict=True)):
        if size > 1 and step <= reach:
            return layout.elements > 0
        reach += step * (size - 1)
    return False


def _apart(one: Tensor, other: Tensor) -> bool:
    first, second = (one, other) if one.data_ptr() <= other.data_ptr() else (other, one)
    return first.data_ptr() + layout_of(first).span_bytes <= second.data_ptr() or not second.numel()
