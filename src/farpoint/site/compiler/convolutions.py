"""Recipes for convolutions: the oneDNN primitives that PyTorch would describe, prepared once."""

from collections.abc import Iterator, Sequence
from typing import Any

import torch

from farpoint.site.compiler import onednn, pointwise_convolutions
from farpoint.site.compiler.onednn import Argument, Handle
from farpoint.site.compiler.recipe import Call, Operand, Recipe
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import allocate

PACKETS = ("convolution", "convolution_backward")
_DIRECT = {"convolution": 0x1, "deconvolution": 0xA}
_OPTIONS = ("stride", "padding", "dilation", "transposed", "output_padding", "groups")
# For the input, the weights and the bias. Each sum is a zero, whose sign a conversion could lose.
_ZERO_SUMS = ((0.0, -1.0, -0.0),)


def guesses(call: Call) -> Iterator[Recipe]:
    if call.dtypes != {"float32"}:
        return
    if call.kernel.needs_trial:
        call.kernel.stand_trial(call.threads)
    arguments = call.arguments
    source, weight = (allocate(arguments[name].layout) for name in ("input", "weight"))
    options = [arguments[name] for name in _OPTIONS]
    backend: Any = torch._C._select_conv_backend(source, weight, None, *options, None)
    memory_format = torch._C._conv_determine_backend_memory_format(source, weight, backend)
    if backend.name in ("Slow2d", "Slow3d") and memory_format == torch.contiguous_format:
        yield from pointwise_convolutions.guesses(call)
    # The next number, which has no name in Python, is for transposed convolutions.
    elif int(backend) - int(type(backend).Mkldnn) in (0, 1) and onednn.is_available():
        convolution = _Convolution(call, memory_format != torch.contiguous_format)
        yield convolution.forward() if call.packet == "convolution" else convolution.backward()


class _Convolution:
    def __init__(self, call: Call, is_channels_last: bool) -> None:
        self._call, self._is_channels_last = call, is_channels_last
        arguments = call.arguments
        self._kind = "deconvolution" if arguments["transposed"] else "convolution"
        self._axes = len(arguments["input"].layout.shape) - 2
        stride, padding = self._option("stride", 1), self._option("padding", 0)
        gaps = [each - 1 for each in self._option("dilation", 1)]
        extra = self._option("output_padding", 0) if arguments["transposed"] else [0] * len(gaps)
        after = [one - other for one, other in zip(padding, extra, strict=True)]
        self._window = (stride, gaps, padding, after)
        self._source = self._images(arguments["input"].located)
        self._weights = self._filters(arguments["weight"].located)
        self._sequencer = onednn.Sequencer(call)

    def forward(self) -> Recipe:
        call = self._call
        result = self._images(Operand(call.to, call.destination))
        reads: dict[int, Operand] = {Argument.SOURCE: self._source, Argument.WEIGHTS: self._weights}
        if bias := call.arguments["bias"]:
            reads[Argument.BIAS] = bias.located
        description = self._describe_forward(result, reads.get(Argument.BIAS))
        self._sequencer.run(description, reads, {Argument.RESULT: result})
        constants = _ZERO_SUMS if bias else ()
        return call.recipe(*self._sequencer.instructions, is_primitive=True, constants=constants)

    def backward(self) -> Recipe:
        call, gradient_of = self._call, Argument.GRADIENT
        gradient = self._images(call.arguments["grad_output"].located)
        for_input, for_weights, for_bias = call.optional_results
        shared = {gradient_of + Argument.RESULT: gradient}
        source, result = self._format(self._source), self._format(gradient)
        weights = onednn.any_format(self._weights.layout)
        if for_input:
            hint = self._describe_forward(gradient, None)
            description = self._describe("backward_data", (source, weights, result), hint)
            writes = {gradient_of + Argument.SOURCE: self._images(for_input)}
            self._sequencer.run(description, {**shared, Argument.WEIGHTS: self._weights}, writes)
        if for_weights:
            hint = self._describe_forward(gradient, for_bias)
            bias = for_bias and onednn.any_format(for_bias.layout)
            description = self._describe("backward_weights", (source, weights, bias, result), hint)
            writes = {gradient_of + Argument.WEIGHTS: self._filters(for_weights)}
            if for_bias:
                writes[gradient_of + Argument.BIAS] = for_bias
            self._sequencer.run(description, {**shared, Argument.SOURCE: self._source}, writes)
        return call.recipe(*self._sequencer.instructions, is_primitive=True)

    def _describe_forward(self, result: Operand, bias: Operand | None) -> Handle:
        weights = onednn.any_format(self._weights.layout)
        formats = weights, bias and onednn.any_format(bias.layout), self._format(result)
        arguments = _DIRECT[self._kind], self._format(self._source), *formats, *self._window
        return onednn.describe(f"{self._kind}_forward", onednn.TRAINING, *arguments)

    def _describe(self, direction: str, formats: Sequence[object], hint: Handle) -> Handle:
        arguments = _DIRECT[self._kind], *formats, *self._window, hint
        return onednn.describe(f"{self._kind}_{direction}", *arguments)

    def _format(self, images: Operand) -> Handle:
        if not self._is_channels_last:
            return onednn.any_format(images.layout)
        shape = images.layout.shape
        last = Layout.contiguous("float32", (shape[0], *shape[2:], shape[1])).stride
        return onednn.fixed(Layout("float32", shape, (last[0], 1, *last[1:-1])))

    def _option(self, name: str, neutral: int) -> list[int]:
        given: list[int] = self._call.arguments[name]
        return [neutral] * (self._axes == 1) + (given * self._axes if len(given) == 1 else given)

    def _images(self, operand: Operand) -> Operand:
        """PyTorch takes a series for an image of one row."""
        if self._axes > 1:
            return operand
        shape, stride = operand.layout.shape, operand.layout.stride
        shape, stride = (*shape[:2], 1, shape[2]), (*stride[:2], shape[2] * stride[2], stride[2])
        return Operand(operand.place, Layout("float32", shape, stride))

    def _filters(self, operand: Operand) -> Operand:
        """The axes are the groups, if there are several, then a group's outputs and inputs."""
        layout, groups = self._images(operand).layout, self._call.arguments["groups"]
        first, second, *taps = zip(layout.shape, layout.stride, strict=True)
        first = (first[0] // groups, first[1])
        axes = [(groups, first[0] * first[1])] if groups > 1 else []
        axes += [second, first] if self._kind == "deconvolution" else [first, second]
        shape, stride = zip(*axes, *taps, strict=True)
        return Operand(operand.place, Layout("float32", shape, stride))
