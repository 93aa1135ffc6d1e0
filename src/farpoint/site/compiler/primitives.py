"""Recipes for the other layers that PyTorch leaves to oneDNN: GELU and the LSTM."""

from collections.abc import Iterator

from farpoint.site.compiler import copies, maps, onednn
from farpoint.site.compiler.onednn import Argument
from farpoint.site.compiler.recipe import Call, Operand, Recipe
from farpoint.wire.layout import Layout

PACKETS = ("gelu", "gelu_backward", "mkldnn_rnn_layer", "mkldnn_rnn_layer_backward")
_GELU_BY_ERF, _BACKWARD, _GATES = 0x31, 128, 4
_LEFT_TO_RIGHT, _RIGHT_TO_LEFT = 1, 2


def guesses(call: Call) -> Iterator[Recipe]:
    if call.dtypes - {"uint8"} == {"float32"} and onednn.is_available():
        # An LSTM's gradient would overflow on larger values.
        sequencer, scale = onednn.Sequencer(call), 1 if "gelu" in call.packet else 1 / 32
        if (_gelu if "gelu" in call.packet else _lstm)(call, sequencer):
            yield call.recipe(*sequencer.instructions, is_primitive=True, sample_scale=scale)


def _gelu(call: Call, sequencer: onednn.Sequencer) -> bool:
    whole, layouts = call.destination, call.kernel.operands
    is_simple = all(
        each.is_contiguous() and each.shape == whole.shape for each in (whole, *layouts)
    )
    if call.arguments["approximate"] != "none" or call.kernel.written or not is_simple:
        return False
    flat = Layout.contiguous("float32", (whole.elements,))
    form, result = onednn.fixed(flat), Operand(call.to, flat)
    reads: dict[int, Operand] = {Argument.SOURCE: Operand(call.arguments["self"].place, flat)}
    forward = onednn.describe(
        "eltwise_forward", onednn.TRAINING, _GELU_BY_ERF, form, form, 0.0, 0.0
    )
    if call.packet == "gelu":
        sequencer.run(forward, reads, {Argument.RESULT: result})
    else:
        arguments = _GELU_BY_ERF, form, form, form, 0.0, 0.0, forward
        reads[Argument.GRADIENT + Argument.RESULT] = Operand(
            call.arguments["grad_output"].place, flat
        )
        writes = {Argument.GRADIENT + Argument.SOURCE: result}
        sequencer.run(onednn.describe("eltwise_backward", *arguments), reads, writes)
    return whole.elements > 1


def _lstm(call: Call, sequencer: onednn.Sequencer) -> bool:
    """The argument checks have seen to the shapes, and only gradients can have gaps."""
    arguments, results = call.arguments, call.optional_results
    is_forward, first = call.packet == "mkldnn_rnn_layer", int("workspace" in arguments)
    if not (arguments["has_biases"] and all(results)):
        return False
    steps, batch, features = arguments["input"].layout.shape
    hidden = arguments["hidden_size"]
    state, bias = (Layout.contiguous("float32", (1, 1, n, hidden)) for n in (batch, _GATES))

    def weights(inputs: int) -> Layout:
        size = inputs * _GATES * hidden
        stride = (size, size, 1, hidden * inputs, inputs)
        return Layout("float32", (1, 1, inputs, _GATES, hidden), stride)

    source, result = (Layout.contiguous("float32", (steps, batch, n)) for n in (features, hidden))
    layouts = {
        **{Argument.SOURCE + at: each for at, each in enumerate((source, state, state))},
        **{Argument.WEIGHTS + at: weights(n) for at, n in enumerate((features, hidden))},
        Argument.BIAS: bias,
        **{Argument.RESULT + at: each for at, each in enumerate((result, state, state))},
    }
    formats: list[object] = [
        (onednn.any_format if len(each.shape) == 5 else onednn.fixed)(each)
        for each in layouts.values()
    ]
    formats[5:5] = None, None  # No peepholes and no projection.
    direction = _RIGHT_TO_LEFT if arguments["reverse"] else _LEFT_TO_RIGHT
    forward = onednn.describe("lstm_forward", onednn.TRAINING, direction, *formats, 0)
    given = [arguments[f"weight{first + at}"].place for at in range(4)]
    biases = Operand(call.scratch(bias.span_bytes), bias)
    sequencer.instructions.append(maps.sum_of(call, biases, *given[2:]))
    names = ("input", "hx_", "cx_" if is_forward else "cx_tmp")
    places = [*(arguments[name].place for name in names), *given[:2], biases.place]
    made = [each.place for each in results if each]
    places += (
        made[:3] if is_forward else (arguments[name].place for name in ("output", "hy_", "cy_"))
    )
    operands = [*zip(layouts, map(Operand, places, layouts.values()), strict=True)]
    workspace = results[-1] if is_forward else arguments["workspace"].located
    assert workspace
    if (
        onednn.size_bytes(onednn.format_of(forward, Argument.WORKSPACE))
        != workspace.layout.elements
    ):
        return False
    opaque: dict[int, tuple[int, int]] = {Argument.WORKSPACE: workspace.place}
    if is_forward:
        # It is not written in full, and a session may fetch it.
        sequencer.instructions.append(copies.clear(call, workspace))
        sequencer.run(forward, dict(operands[:6]), dict(operands[6:]), opaque)
        return True
    backward = onednn.describe(
        "lstm_backward", _BACKWARD, direction, *formats, *formats, 0, forward
    )
    of_input, of_weights, of_recurrent, of_bias, of_other_bias, of_hidden, of_cell = made
    places = [of_input, of_hidden, of_cell, of_weights, of_recurrent, of_bias]
    for name, layout in zip(
        ("grad_output", "grad_hy", "grad_cy"), (result, state, state), strict=True
    ):
        places.append(call.scratch(layout.span_bytes))
        own = arguments[name]
        packed = Operand(
            places[-1], Layout.contiguous("float32", own.layout.shape) if own else layout
        )
        fill = copies.strided(call, packed, own.located) if own else copies.clear(call, packed)
        sequencer.instructions.append(fill)
    keys = [Argument.GRADIENT + key for key in layouts]
    gradients = [*zip(keys, map(Operand, places, layouts.values()), strict=True)]
    sequencer.run(backward, dict(operands + gradients[6:]), dict(gradients[:6]), opaque, keys[3:6])
    sequencer.instructions.append(
        copies.strided(call, Operand(of_other_bias, bias), gradients[5][1])
    )
    return True
