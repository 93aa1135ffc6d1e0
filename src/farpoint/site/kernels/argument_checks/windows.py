"""Convolution, pooling, resampling and padding, whose kernels do 32-bit sums on their options."""

import math

from farpoint.site.kernels.argument_checks.arguments import INDEX_TYPES, Arguments, ValueCheck, rule

WINDOW_OPTION_MAX = 1 << 20
"""For a kernel size, stride, dilation or padding."""
EXTENT_MAX = 1 << 30

_PAD_WITH_ZEROS = 0
_GRID_POSITION_MAX = 1e18

_RESAMPLERS = """
    _upsample_bicubic2d_aa _upsample_bilinear2d_aa _upsample_lanczos2d_aa _upsample_nearest_exact1d
    _upsample_nearest_exact2d _upsample_nearest_exact3d upsample_bicubic2d upsample_bilinear2d
    upsample_linear1d upsample_nearest1d upsample_nearest2d upsample_nearest3d upsample_trilinear3d
"""
_POOLS = """
    _adaptive_avg_pool2d _adaptive_avg_pool3d adaptive_max_pool2d adaptive_max_pool3d avg_pool2d
    avg_pool3d fractional_max_pool2d fractional_max_pool3d max_pool2d_with_indices
    max_pool3d_with_indices
"""
_PADS = """
    reflection_pad1d reflection_pad2d reflection_pad3d replication_pad1d replication_pad2d
    replication_pad3d
"""


def _backward(packets: str) -> str:
    return " ".join(f"{packet}_backward" for packet in packets.split())


def _both_ways(packets: str) -> str:
    return f"{packets} {_backward(packets)}"


def _spatial_axes(a: Arguments) -> int:
    return next(count for count in (1, 2, 3) if f"{count}d" in a.operation)


@rule(
    _both_ways(f"{_POOLS} {_RESAMPLERS} convolution") + " col2im im2col max_unpool2d max_unpool3d"
)
def _window_options(a: Arguments) -> None:
    a.between("kernel_size stride dilation", 1, WINDOW_OPTION_MAX)
    a.between("padding output_padding", 0, WINDOW_OPTION_MAX)
    a.between("output_size input_size", 0, EXTENT_MAX)


@rule(_both_ways(_PADS))
def _padding(a: Arguments) -> None:
    a.counted("padding", 2 * _spatial_axes(a))
    a.between("padding", -EXTENT_MAX // 2, EXTENT_MAX // 2)
    sizes = a.self.shape[::-1]
    for size, before, after in zip(sizes, a.padding[::2], a.padding[1::2], strict=False):
        a.require(size, "the padded axes must not be empty")
        if "reflection" in a.operation:
            a.require(max(before, after) < size, "padding must be less than the input's size")


@rule(_backward(f"{_POOLS} {_PADS}"))
def _gradient_matches_input(a: Arguments) -> ValueCheck | None:
    axes = _spatial_axes(a)
    a.ranked("self", axes + 1, axes + 2)
    a.ranked("grad_output", len(a.self.shape))
    a.shaped("grad_output indices", a.self.shape[:-axes] + a.grad_output.shape[-axes:])
    a.typed("grad_output", a.self.dtype)
    a.require(0 not in a.self.shape[-axes:], "self must not be empty")
    if a.indices is None:
        return None
    a.dense("indices")
    a.typed("indices", "int64")
    last = math.prod(a.self.shape[-axes:]) - 1
    return lambda call: call.values_between("indices", 0, last)


@rule(_both_ways("avg_pool2d avg_pool3d"))
def _average_pool(a: Arguments) -> None:
    """The least integer over -1 stops the process. Kernels cut the divisor down to 32 bits."""
    if a.divisor_override is not None and a.self.dtype in INDEX_TYPES:
        a.between("divisor_override", -EXTENT_MAX, EXTENT_MAX)
        a.require(a.divisor_override != -1, "divisor_override must not be -1 for integers")


@rule(_both_ways("fractional_max_pool2d fractional_max_pool3d"))
def _fractional_pool(a: Arguments) -> None:
    a.counted("kernel_size output_size", _spatial_axes(a))


@rule("max_unpool2d max_unpool3d")
def _unpool(a: Arguments) -> ValueCheck:
    last = math.prod(a.output_size) - 1
    return lambda call: call.values_between("indices", 0, last)


@rule(_both_ways("_upsample_bicubic2d_aa _upsample_bilinear2d_aa _upsample_lanczos2d_aa"))
def _antialiasing(a: Arguments) -> None:
    """With too small a scale, the filter's positions leave the input."""
    inputs = a.input_size if a.self is None else a.self.shape
    a.require(len(inputs) == 4, "the input must have 4 dimensions")
    a.counted("output_size", 2)
    for name, before, after in zip(
        ("scales_h", "scales_w"), inputs[2:], a.output_size, strict=True
    ):
        scale = a.by_name[name]
        fits = scale is None or scale <= 0 or scale * before > max(after - 1, 0.5)
        a.require(fits, f"{name} is too small for the sizes of the input and the output")


def _by_axis(a: Arguments, option: list[int]) -> list[int]:
    return option * (len(a.input.shape) - 2) if len(option) == 1 else option


@rule("convolution convolution_backward")
def _convolution(a: Arguments) -> None:
    a.ranked("input", 3, 4, 5)
    a.ranked("weight", len(a.input.shape))
    axes = len(a.input.shape) - 2
    a.counted("stride padding dilation output_padding", 1, axes)
    a.between("groups", 1, WINDOW_OPTION_MAX)
    a.require(0 not in a.weight.shape[2:], "the kernel must not be empty")
    options = (a.stride, a.padding, a.dilation, a.output_padding)
    per_axis = (_by_axis(a, option) for option in options)
    extents = []
    for size, kernel, stride, padding, dilation, extra in zip(
        a.input.shape[2:], a.weight.shape[2:], *per_axis, strict=True
    ):
        reach = dilation * (kernel - 1) + 1 - 2 * padding
        extents.append(
            (size - 1) * stride + reach + extra if a.transposed else (size - reach) // stride + 1
        )
    channels = a.weight.shape[1] * a.groups if a.transposed else a.weight.shape[0]
    if a.input.shape[1]:
        a.shaped("grad_output", (a.input.shape[0], channels, *extents))
    a.typed("grad_output weight", a.input.dtype)


@rule(_both_ways("grid_sampler_2d grid_sampler_3d"))
def _grid_sampler(a: Arguments) -> ValueCheck | None:
    axes = _spatial_axes(a)
    a.ranked("input grid", axes + 2)
    a.between("interpolation_mode", 0, 2 if axes == 2 else 1)
    a.between("padding_mode", 0, 2)
    a.shaped("grad_output", a.input.shape[:2] + a.grid.shape[1:-1])
    a.typed("grid grad_output", a.input.dtype)
    if a.grad_output is None or a.padding_mode == _PAD_WITH_ZEROS:
        return None
    # These modes assume that every position was brought inside, which fails for NaN and infinity.
    return lambda call: call.values_between("grid", -_GRID_POSITION_MAX, _GRID_POSITION_MAX)
