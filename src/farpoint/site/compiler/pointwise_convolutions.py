"""Recipes for the convolutions of one tap that PyTorch does as a product for each record."""

import math
from collections.abc import Iterator

from farpoint.site.compiler import copies, maps, products, tape
from farpoint.site.compiler.recipe import Call, Operand, Recipe
from farpoint.site.compiler.tape import Instruction, Place
from farpoint.wire.layout import Layout

_RECORDS_MAX = 16


def guesses(call: Call) -> Iterator[Recipe]:
    arguments = call.arguments
    source, weight = arguments["input"].located, arguments["weight"].located
    records, inputs, *sizes = source.layout.shape
    outputs, positions = weight.layout.shape[0], math.prod(sizes)
    is_plain = (
        set(arguments["stride"]) == {arguments["groups"]} == set(weight.layout.shape[2:]) == {1}
    )
    if not is_plain or any(arguments["padding"]) or records > _RECORDS_MAX:
        return
    if not all(each.is_contiguous() for each in (*call.kernel.operands, *call.results)):
        return
    if min(inputs, outputs, positions) == 1 or not tape.routine("sgemm_"):
        return
    weights = Operand(weight.place, Layout.contiguous("float32", (outputs, inputs)))

    def each_record(place: Place, channels: int) -> list[Operand]:
        layout = Layout.contiguous("float32", (channels, positions))
        return [Operand((place[0], at * layout.span_bytes), layout) for at in range(records)]

    sources, instructions = each_record(source.place, inputs), []
    if call.packet == "convolution":
        for to, record in zip(each_record(call.to, outputs), sources, strict=True):
            if bias := arguments["bias"]:
                column = Operand(bias.place, Layout.contiguous("float32", (outputs, 1)))
                instructions.append(copies.strided(call, to, column))
            instructions.append(_product(call, to.place, weights, record, adds=bool(bias)))
        yield call.recipe(*instructions, is_product=True, constants=[(0.0, -1.0, -0.0)])
        return
    for_input, for_weights, for_bias = call.optional_results
    gradients = each_record(arguments["grad_output"].place, outputs)
    if for_input:
        # PyTorch adds each product to zeros, from a buffer whose alignment MKL heeds.
        buffer = call.scratch(sources[0].layout.span_bytes)
        for to, gradient in zip(each_record(for_input.place, inputs), gradients, strict=True):
            instructions.append(_product(call, buffer, _transposed(weights), gradient, adds=False))
            instructions.append(maps.plus_zero(call, to, buffer))
    if for_weights:
        instructions.append(copies.clear(call, for_weights))
        for gradient, record in zip(gradients, map(_transposed, sources), strict=True):
            instructions.append(_product(call, for_weights.place, gradient, record, adds=True))
    if not for_bias:
        yield call.recipe(*instructions, is_product=True)


def _product(call: Call, to: Place, left: Operand, right: Operand, *, adds: bool) -> Instruction:
    if products.is_ours(left.layout.shape[0], *right.layout.shape):
        return products.by_our_loop(call, to, left, right, adds=adds)
    return products.by_mkl(to, left, right, adds=adds)


def _transposed(matrix: Operand) -> Operand:
    layout = matrix.layout
    return Operand(matrix.place, Layout(layout.dtype, layout.shape[::-1], layout.stride[::-1]))
