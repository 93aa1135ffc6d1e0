"""Runs one call on the GPU, and makes it give the layouts that the client expects."""

import contextlib
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor
from torch._prims_common import suggest_memory_format

from farpoint.errors import OperationFailed
from farpoint.site import kernel_quirks, kernel_results
from farpoint.site.argument_checks.arguments import Arguments
from farpoint.site.gpu import checks, device
from farpoint.site.kernel_calls import INTEGER_MAX, Run
from farpoint.site.kernel_internals import Function
from farpoint.site.kernels import Kernel
from farpoint.wire import allow_list, switches
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB
from farpoint.wire.tensors import flatten, layout_of

aten = torch.ops.aten

_LARGE_BYTES = 64 * MIB
"""A call that touches more is not queued behind others, so that a turn cannot run far over."""
_SPEED_UP = 32
"""Roughly how much faster a GPU writes memory, so how much more a block may hold."""
_SELECTIONS = ("clone", "embedding", "gather", "index", "index_select")
"""These only copy from their first operand. If that is a dataset, they run where it is."""

FILLS_RESULTS = frozenset().union(
    allow_list.ELEMENTWISE,
    allow_list.FOREACH_ELEMENTWISE,
    allow_list.FILLED_FACTORIES,
    """
    _log_softmax _log_softmax_backward_data _softmax _softmax_backward_data addmm baddbmm bmm cat
    gather index index_select mean mm native_dropout rand randn stack sum
    """.split(),  # noqa: SIM905
)
"""CUDA kernels that write every element of their results. Any other gets zeroed memory."""

_CHECKED_BY_RANGES = frozenset(
    """
    _index_put_impl_ embedding_dense_backward index_add_ index_fill_ index_put_
    max_pool2d_with_indices_backward max_pool3d_with_indices_backward nll_loss2d_backward
    nll_loss_backward scatter_ scatter_add_
    """.split()  # noqa: SIM905
)
"""What `argument_checks` asks of their values, their ranges ask too."""

_BOTH_WAYS = """
    _adaptive_avg_pool2d _adaptive_avg_pool3d _prelu_kernel _upsample_nearest_exact2d
    _upsample_nearest_exact3d avg_pool2d avg_pool3d binary_cross_entropy convolution glu huber_loss
    max_pool2d_with_indices max_pool3d_with_indices mse_loss native_batch_norm native_group_norm
    native_layer_norm reflection_pad2d reflection_pad3d replication_pad2d replication_pad3d
    smooth_l1_loss upsample_bilinear2d upsample_nearest2d upsample_nearest3d upsample_trilinear3d
"""
CAPTURABLE = frozenset().union(
    FILLS_RESULTS,
    _CHECKED_BY_RANGES,
    (name + suffix for name in _BOTH_WAYS.split() for suffix in ("", "_backward")),
    """
    _foreach_norm _fused_adam_ _fused_adamw_ _fused_sgd_ _safe_softmax addmm_ addmv all amax amin
    any arange argmax argmin bernoulli bernoulli_ binary_cross_entropy_with_logits constant_pad_nd
    cumsum dot embedding empty empty_like empty_strided eye flip index_add index_put
    linalg_vector_norm logsumexp max min mv new_empty new_empty_strided nll_loss2d_forward
    nll_loss_forward normal_ rand_like randint randn_like repeat roll scatter scatter_add
    select_backward slice_backward std tril triu uniform_ var var_mean
    """.split(),  # noqa: SIM905
)
"""Kernels that neither wait for the GPU nor hand it the host's memory, so a graph can hold them."""

_TRIED_ON_THE_HOST = frozenset().union(
    allow_list.INDEXING,
    allow_list.LAYERS,
    allow_list.LOSSES,
    allow_list.OPTIMIZERS,
) - {"convolution", "convolution_backward", *FILLS_RESULTS}
"""Many of these check shapes in each device's own code, and `argument_checks` covers only what the
CPU's omits. So the CPU's kernel must accept a signature once. Its results are thrown away."""


class GpuKernel(Kernel):
    """Its results are on the GPU. An operand on the host, which it must only read, is copied."""

    def __init__(self, on_host: Kernel) -> None:
        super().__init__(on_host.signature)
        operation, signature = self.operation, self.signature
        self.ranges = checks.ranges_for(self)
        self._check_for_gpu = checks.check_for(self)
        self._on_host = on_host
        self._is_untried = operation.packet in _TRIED_ON_THE_HOST
        self._fills = self._fills and operation.packet in FILLS_RESULTS
        sizes = (layout.elements * layout.item_bytes for layout in self.operands)
        self._is_large = self.result_bytes + sum(sizes) > _LARGE_BYTES
        self._function = switches.applying(signature.switches, self._placed())
        self._call = self._source.caller(self._function)
        self.launch: Run = self._launch_carefully
        """As `run`, for operands on the GPU whose values need no check."""
        self.run = self._run_checked
        self.cost_bytes = self.result_bytes // _SPEED_UP
        # These pick a batch out of a dataset, or out of a tensor too large to copy for a graph.
        self.may_fuse = operation.packet not in ("index", "index_select")

    @property
    def is_capturable(self) -> bool:
        packet, switched = self.operation.packet, self.signature.switches
        takes_masks = any(layout.dtype in ("bool", "uint8") for layout in self.operands)
        sorts = switched is not None and switched.deterministic
        return (
            packet in CAPTURABLE
            and all(layout.elements for layout in self.operands[:1])
            and self._check_for_gpu is None
            and (not self.checks_values or packet in _CHECKED_BY_RANGES)
            and not (packet in allow_list.INDEXING and (takes_masks or sorts))
        )

    def copied_bytes(self, is_on_host: Sequence[bool]) -> int:
        """What a call needs for copies of the operands that stay on the host."""
        if any(is_on_host[:1]) and self.operation.packet in _SELECTIONS:
            return 0
        layouts = zip(self.operands, is_on_host, strict=True)
        return sum(layout.span_bytes for layout, stays in layouts if stays)

    def _run_checked(
        self, tensors: Sequence[Tensor], scalars: Sequence[int | float]
    ) -> Sequence[Tensor | None]:
        if self._is_large:
            device.wait()
        if not all(map(device.holds, tensors)):
            if not all(device.holds(tensors[index]) for index in self.written):
                raise AssertionError("a write to a copy would be lost")
            if self.operation.packet in _SELECTIONS and not device.holds(tensors[0]):
                return self._select_on_host(tensors, scalars)
            tensors = [
                tensor if device.holds(tensor) else device.to_gpu_in_line(tensor, layout)
                for tensor, layout in zip(tensors, self.operands, strict=True)
            ]
        for allowed in self.ranges:
            allowed.require(tensors)
        if self._check_for_gpu is not None:
            self._check_for_gpu(Arguments(self.operation.name, self.arguments(tensors, scalars)))
        if self._check_values is not None:
            self._check_values(self.arguments(tensors, scalars))
        if self._is_untried:
            self._on_host.run(list(map(device.to_host, tensors, self.operands)), scalars)
            self._is_untried = False
        return self.launch(tensors, scalars)

    def _select_on_host(
        self, tensors: Sequence[Tensor], scalars: Sequence[int | float]
    ) -> Sequence[Tensor | None]:
        operands = [
            device.to_host(tensor, layout) if device.holds(tensor) else tensor
            for tensor, layout in zip(tensors, self.operands, strict=True)
        ]
        results = self._on_host.run(operands, scalars)
        return [None if it is None else device.to_gpu(it, layout_of(it)) for it in results]

    def _launch_carefully(
        self, tensors: Sequence[Tensor], scalars: Sequence[int | float]
    ) -> Sequence[Tensor | None]:
        name, expected = self.operation.name, self.signature.results
        if tuple(map(type, scalars)) != self.scalar_kinds:
            raise OperationFailed(f"the scalars of {name} differ in type from its signature's")
        if self._may_resize:
            state = device.generator().get_state()
            try:
                self._rehearse(tensors, scalars)
            finally:
                device.generator().set_state(state)
        with contextlib.nullcontext() if self._fills else device.zeroed_allocations:
            returned = self._call(tensors, scalars)
        raw = flatten(returned)
        fitted = [*map(self._as_expected, raw, expected or ()), *raw[len(expected or ()) :]]
        results = kernel_results.settle(name, fitted, expected, tensors)
        # A call with a larger integer proves nothing about the usual ones.
        is_usual = not any(type(scalar) is int and scalar > INTEGER_MAX for scalar in scalars)
        is_untouched = expected is not None and set(map(id, results)) <= set(map(id, raw))
        if self._fills and is_usual and is_untouched:
            self.launch = self._source.runner(
                self._function, self.scalar_kinds, type(returned) is Tensor, self._launch_carefully
            )
        return results

    def _placed(self) -> Function:
        packet = self.operation.packet
        function = _AS_PYTORCH_CHOOSES.get(packet) or kernel_quirks.function_for(
            self.operation, self.signature
        )
        if all(parameter.name != "device" for parameter in self.operation.parameters):
            return function
        return lambda *arguments, **options: function(
            *arguments, **options | {"device": device.GPU}
        )

    def _as_expected(self, result: Tensor | None, layout: Layout | None) -> Tensor | None:
        """The client predicts the CPU's strides, and its sizes for what only a gradient reads."""
        if result is None or layout is None:
            return result
        actual = layout_of(result)
        if actual.shape == layout.shape:
            is_misordered = actual.dtype == layout.dtype and not actual.has_order_of(layout)
            return kernel_results.copy_as(result, layout) if is_misordered else result
        if self.operation.packet in _WITH_UNUSED_RESULTS and (0,) in (actual.shape, layout.shape):
            return kernel_results.zeros(layout, result.device)
        return result


def _batch_norm(*arguments: Any) -> Any:
    return aten._batch_norm_impl_index.default(*arguments, torch.backends.cudnn.enabled)[:3]


def _batch_norm_backward(*arguments: Any) -> Any:
    gradient, values, weight, mean, variance, *saved, is_training, epsilon, _ = arguments
    if not is_training or weight is None or not device.trains_with_cudnn(values, weight, epsilon):
        return aten.native_batch_norm_backward.default(*arguments)
    order = suggest_memory_format(values)
    values, gradient = (each.contiguous(memory_format=order) for each in (values, gradient))
    # Only the forms of cuDNN's kernel that add an activation keep anything in reserve.
    reserve = values.new_empty(0, dtype=torch.uint8)
    return aten.cudnn_batch_norm_backward.default(
        values, gradient, weight, mean, variance, *saved, epsilon, reserve
    )


def _made_contiguous(function: Function) -> Function:
    return lambda *given: function(*(it.contiguous() if type(it) is Tensor else it for it in given))


_AS_PYTORCH_CHOOSES: dict[str, Function] = {
    "native_group_norm": _made_contiguous(aten.native_group_norm.default),
    "native_group_norm_backward": _made_contiguous(aten.native_group_norm_backward.default),
    "native_batch_norm": _batch_norm,
    "native_batch_norm_backward": _batch_norm_backward,
}
"""What PyTorch does for a GPU above the level that the client sees: it gives batch normalisation to
cuDNN, and never gives group normalisation a channels-last operand."""
_WITH_UNUSED_RESULTS = frozenset(
    """
    _native_batch_norm_legit _native_batch_norm_legit_no_training log_sigmoid_forward
    native_batch_norm
    """.split()  # noqa: SIM905
)
