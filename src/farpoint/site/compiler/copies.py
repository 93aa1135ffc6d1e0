"""Recipes for calls that only move or clear bytes."""

from collections.abc import Callable, Iterator, Sequence

from farpoint.site.compiler import maps, tape
from farpoint.site.compiler.recipe import SMALL_BYTES_MAX, Call, Operand, Recipe, Source
from farpoint.site.compiler.tape import Instruction, Place, Returns
from farpoint.wire.layout import Layout

_Axis = tuple[int, int, int]
"""A size, and the steps in bytes of the destination and the source."""


def guesses(call: Call) -> Iterator[Recipe]:
    # Copying a bool may normalise its byte.
    is_shared_out = call.threads > 1 and call.largest_bytes > SMALL_BYTES_MAX
    if "bool" in call.dtypes or (is_shared_out and _RULES[call.packet] is not _zeros):
        return
    instructions = _RULES[call.packet](call)
    if instructions is not None:
        yield call.recipe(*instructions)


def is_writable(layout: Layout) -> bool:
    """Whether no two elements share an address, so that the order of writing does not matter."""
    reach = 1
    for step, size in sorted(zip(layout.stride, layout.shape, strict=True)):
        if size > 1 and step < reach:
            return False
        reach += (size - 1) * step
    return True


def strided(call: Call, destination: Operand, given: Operand) -> Instruction:
    """Copies from a tensor whose shape broadcasts to the destination's."""
    (to, layout), (source, own) = destination, given
    missing, item_bytes = len(layout.shape) - len(own.shape), layout.item_bytes
    sizes, steps = (1,) * missing + own.shape, (0,) * missing + own.stride
    axes = zip(layout.shape, layout.stride, sizes, steps, strict=True)
    if own.dtype != layout.dtype:
        raise TypeError("a copy cannot convert")
    return _copy(
        call,
        to,
        source,
        item_bytes,
        [(size, one * item_bytes, other * item_bytes * (n > 1)) for size, one, n, other in axes],
    )


def _copy(call: Call, to: Place, source: Place, run: int, axes: Sequence[_Axis]) -> Instruction:
    """Joins the axes that are one run in both tensors, and writes in the order of memory."""
    joined = [(run, 1, 1)]
    for size, *steps in sorted((axis for axis in axes if axis[0] > 1), key=lambda axis: axis[1]):
        inner, *inner_steps = joined[-1]
        if steps == [inner * step for step in inner_steps]:
            joined[-1] = (inner * size, inner_steps[0], inner_steps[1])
        else:
            joined.append((size, steps[0], steps[1]))
    if len(joined) == 1:
        return tape.call("copy", tape.routine("memcpy"), (to, source, joined[0][0]))
    table = call.table([number for axis in reversed(joined) for number in axis])
    return tape.own("copy_axes", (to, source, table, len(joined) - 1), Returns.NOTHING)


def clear(call: Call, dense: Operand) -> Instruction:
    words, rest = divmod(dense.layout.span_bytes, 4)
    if call.threads > 1 and dense.layout.span_bytes > SMALL_BYTES_MAX and not rest:
        return maps.fill_floats(dense.place, call.source(0), words)
    return tape.call("clear", tape.routine("memset"), (dense.place, 0, dense.layout.span_bytes))


def _part(call: Call, axis: int, first: int, count: int, step: int = 1) -> Operand:
    """A slice of the destination."""
    whole = call.destination
    shape, stride = list(whole.shape), list(whole.stride)
    shape[axis], stride[axis] = count, stride[axis] * step
    offset = first * whole.stride[axis] * whole.item_bytes
    return Operand((call.to[0], offset), Layout(whole.dtype, tuple(shape), tuple(stride)))


def _with_axis(source: Source, axis: int) -> Operand:
    place, own = source.located
    shape, stride = ((*each[:axis], 1, *each[axis:]) for each in (own.shape, own.stride))
    return Operand(place, Layout(own.dtype, shape, stride))


def _zeros(call: Call) -> Sequence[Instruction]:
    """A site's `empty` gives zeros."""
    return [clear(call, Operand(call.to, call.destination))]


def _clone(call: Call) -> Sequence[Instruction] | None:
    source = call.arguments.get("src", call.arguments["self"])
    if source.layout is None:
        return None
    return [strided(call, Operand(call.to, call.destination), source.located)]


def _join(call: Call) -> Sequence[Instruction]:
    axis = call.arguments["dim"] % len(call.destination.shape)
    instructions, first = [], 0
    for part in call.arguments["tensors"]:
        given = _with_axis(part, axis) if call.packet == "stack" else part.located
        count = given.layout.shape[axis]
        instructions.append(strided(call, _part(call, axis, first, count), given))
        first += count
    return instructions


def _repeat(call: Call) -> Sequence[Instruction]:
    (place, own), whole = call.arguments["self"].located, call.destination
    missing, item_bytes = len(whole.shape) - len(own.shape), whole.item_bytes
    sizes, steps = (1,) * missing + own.shape, (0,) * missing + own.stride
    axes = []
    for total, step, size, own_step in zip(whole.shape, whole.stride, sizes, steps, strict=True):
        axes.append((size, step * item_bytes, own_step * item_bytes))
        axes.append((total // size, size * step * item_bytes, 0))
    return [_copy(call, call.to, place, item_bytes, axes)]


def _amid_zeros(call: Call) -> Sequence[Instruction]:
    """The gradient of a slice, or of one index."""
    arguments, shape = call.arguments, call.destination.shape
    axis, gradient = arguments["dim"] % len(shape), arguments["grad_output"]
    if call.packet == "select_backward":
        part = _part(call, axis, arguments["index"] % shape[axis], 1)
        return [*_zeros(call), strided(call, part, _with_axis(gradient, axis))]
    taken = range(shape[axis])[arguments["start"] : arguments["end"] : arguments["step"]]
    part = _part(call, axis, taken.start, len(taken), taken.step)
    return [*_zeros(call), strided(call, part, gradient.located)]


BLANKS = ("empty", "empty_like", "empty_strided", "new_empty", "new_empty_strided")
_RULES: dict[str, Callable[[Call], Sequence[Instruction] | None]] = {
    **dict.fromkeys((*BLANKS, "new_zeros", "zeros"), _zeros),
    **dict.fromkeys(("_to_copy", "clone", "copy"), _clone),
    **dict.fromkeys(("cat", "stack"), _join),
    **dict.fromkeys(("select_backward", "slice_backward"), _amid_zeros),
    "repeat": _repeat,
}
PACKETS = tuple(_RULES)
