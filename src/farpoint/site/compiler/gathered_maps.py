"""Recipes for small elementwise calls on slices: copy them to scratch, and do the dense call."""

from farpoint.site.compiler import copies, maps
from farpoint.site.compiler.recipe import Call, Operand, Recipe
from farpoint.site.compiler.tape import Instruction, Place
from farpoint.site.kernels.kernels import Kernel
from farpoint.wire.layout import Layout

BYTES_MAX = 1 << 18
"""For a larger result, the copies cost more than the kernel's call."""


def dense_layout(kernel: Kernel) -> Layout | None:
    """That of the dense call's tensors, if this call is one for which it is worth trying."""
    whole = (kernel.results or kernel.operands)[0]
    dense = whole if whole.is_dense else Layout.contiguous(whole.dtype, whole.shape)
    if kernel.operation.packet.removesuffix("_") not in maps.PACKETS or whole.is_signed:
        return None
    if not 0 < dense.span_bytes <= BYTES_MAX or not copies.is_writable(whole):
        return None
    if any(each.is_signed or each.dtype != whole.dtype for each in kernel.operands):
        return None
    # A compiler may lift a product out of a loop over a broadcast operand, and round it apart.
    is_broadcast = any(each.shape != whole.shape or 0 in each.stride for each in kernel.operands)
    if is_broadcast and not maps.rounds_once(Call(kernel)):
        return None
    return None if all(each.has_order_of(dense) for each in kernel.operands) else dense


def around(dense: Recipe, kernel: Kernel, layout: Layout) -> Recipe:
    call, ((opcode, places, parameters),) = Call(kernel), dense.instructions
    moved: dict[Place, Place] = {}
    before, after = [], []
    for index, own in enumerate(kernel.operands):
        # A step that declines must have changed nothing, although some of its tiles are done.
        if not own.has_order_of(layout) or index in kernel.written:
            given, copy = Operand((index, 0), own), Operand(call.scratch(layout.span_bytes), layout)
            moved[given.place] = copy.place
            before.append(copies.strided(call, copy, given))
            if index in kernel.written:
                after.append(copies.strided(call, given, copy))
    for literal in dense.literals:
        call.source(literal)
    formula = Instruction(opcode, tuple(moved.get(each, each) for each in places), parameters)
    return call.recipe(*before, formula, *after)
