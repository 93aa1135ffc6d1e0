"""Which calls run on the GPU, and how they are made to give what the client expects.

CUDA's allocator cannot be told to zero memory. So a kernel runs on the GPU only if it is listed
here as writing every element of its results. Any other runs on the host, as at any site.
"""

from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor

from farpoint.site import kernel_internals, kernel_results
from farpoint.site.gpu import checks, device
from farpoint.site.gpu.device import GPU
from farpoint.site.kernels import Kernel
from farpoint.wire import allow_list
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB
from farpoint.wire.signature import Signature
from farpoint.wire.tensors import layout_of

_LARGE_BYTES = 64 * MIB
"""A call that touches more is not queued behind others, so that a turn cannot run far over."""
_NO_REDUCTION = 0

_UNFILLED = frozenset(name for name in allow_list.FACTORIES if "empty" in name)
_BOTH_WAYS = """
    _adaptive_avg_pool2d _adaptive_avg_pool3d _upsample_nearest_exact2d _upsample_nearest_exact3d
    avg_pool2d avg_pool3d binary_cross_entropy convolution glu grid_sampler_2d grid_sampler_3d
    huber_loss max_pool2d_with_indices max_pool3d_with_indices native_group_norm reflection_pad2d
    reflection_pad3d replication_pad2d replication_pad3d smooth_l1_loss upsample_bilinear2d
    upsample_nearest2d upsample_nearest3d upsample_trilinear3d
"""
_OTHERS = """
    _fused_adam_ _fused_adamw_ _fused_sgd_ _index_put_impl_ _safe_softmax addmm_ addmv aminmax
    arange binary_cross_entropy_with_logits count_nonzero cumprod cumsum embedding
    embedding_dense_backward eye index_add index_add_ index_copy index_copy_ index_fill index_fill_
    index_put index_put_ logsumexp nll_loss2d_backward nll_loss2d_forward nll_loss_backward norm
    prod repeat roll scatter scatter_ scatter_add scatter_add_ scatter_reduce scatter_reduce_ sort
    std std_mean topk tril triu var var_mean
"""
ON_GPU = frozenset().union(
    allow_list.FILLS_RESULTS,
    allow_list.RANDOM,
    _UNFILLED,
    _OTHERS.split(),
    (name + suffix for name in _BOTH_WAYS.split() for suffix in ("", "_backward")),
)

WITHOUT_GPU_KERNEL = {
    "mkldnn_rnn_layer": "set `torch.backends.mkldnn.enabled = False`",
    "_scaled_dot_product_flash_attention_for_cpu": (
        "call it inside `torch.nn.attention.sdpa_kernel(SDPBackend.MATH)`"
    ),
}
"""Too heavy to leave to the host unasked. Each has a cure that runs on the GPU."""


def runs_on_gpu(kernel: Kernel) -> bool:
    operation = kernel.operation
    if operation.random:
        return True
    # An empty operand sends many kernels down an early return that writes nothing.
    filled = kernel.operands
    if operation.packet == "native_batch_norm_backward":
        # In evaluation, its saved statistics are empty and unused.
        filled = filled[:2] if kernel.signature.arguments.get("train") is False else filled
    is_plain = kernel.results is not None and all(layout.elements for layout in filled)
    return is_plain and operation.packet in ON_GPU


class GpuKernel(Kernel):
    """Its results are on the GPU. An operand on the host, which it must only read, is copied."""

    def __init__(self, signature: Signature) -> None:
        super().__init__(signature)
        operation, described = self.operation, self.arguments(self.operands, self.scalar_kinds)
        self._check_for_gpu = checks.check_for(operation, described)
        self.checks_values |= self._check_for_gpu is not None
        sizes = (layout.elements * layout.item_bytes for layout in self.operands)
        self._is_large = self.result_bytes + sum(sizes) > _LARGE_BYTES
        self._entry = kernel_internals.dispatcher_entry(operation)
        self._placement = {"device": GPU} if "device" in described else {}
        self._unwritten: int | None = 0 if operation.packet in _UNFILLED else None
        if "total_weight" not in described and "nll_loss" in operation.packet:
            self._unwritten = 1 if described["reduction"] == _NO_REDUCTION else None
        self._call = self._source.caller(self._launch)
        self.run = self._run_checked

    def _run_checked(
        self, tensors: Sequence[Tensor], scalars: Sequence[int | float]
    ) -> Sequence[Tensor | None]:
        if self._is_large and not torch.cuda.is_current_stream_capturing():
            device.wait()
        assert all(tensors[index].is_cuda for index in self.written), "a write would be lost"
        tensors = [
            tensor if tensor.is_cuda else device.copy_to(GPU, tensor, layout)
            for tensor, layout in zip(tensors, self.operands, strict=True)
        ]
        if self._check_for_gpu is not None:
            self._check_for_gpu(self.arguments(tensors, scalars))
        return self._run_carefully(tensors, scalars)

    def _launch(self, *arguments: Any, **keywords: Any) -> list[Tensor | None]:
        results = kernel_results.flatten(self._entry(*arguments, **keywords | self._placement))
        if self._unwritten is not None and (unwritten := results[self._unwritten]) is not None:
            span = layout_of(unwritten).span_bytes // unwritten.itemsize
            (unwritten.as_strided((span,), (1,)) if self.results else unwritten).zero_()
        expected = self.signature.results or ()
        return list(map(_as_expected, results, expected)) + results[len(expected) :]

    def _specialise(self, *_: Any, **__: Any) -> None:
        """The generated function would skip `_launch`. Graphs save the overhead instead."""

    def _rehearse(self, tensors: Sequence[Tensor], scalars: Sequence[int | float]) -> None:
        state = device.generator().get_state()
        try:
            super()._rehearse(tensors, scalars)
        finally:
            device.generator().set_state(state)


def _as_expected(result: Tensor | None, layout: Layout | None) -> Tensor | None:
    """The client predicts the CPU's strides, and some statistics that the CPU leaves empty."""
    if result is None or layout is None:
        return result
    if result.stride() == layout.stride and result.shape == layout.shape:
        return result
    if layout.shape == (0,):
        return result.new_empty(0)
    actual = layout_of(result)
    is_same_value = (actual.dtype, actual.shape) == (layout.dtype, layout.shape)
    if is_same_value and not kernel_results.agrees(actual, layout) and layout.is_dense:
        return kernel_results.copy_as(result, layout)
    return result
