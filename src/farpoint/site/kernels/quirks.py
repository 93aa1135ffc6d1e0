"""The few kernels that need more than their arguments to behave as they do on one machine."""

from typing import Any

import torch
from torch import Tensor

from farpoint.site.kernels import internals as kernel_internals
from farpoint.site.kernels import results as kernel_results
from farpoint.site.kernels.internals import Function
from farpoint.wire.operations import Operation
from farpoint.wire.signature import Signature
from farpoint.wire.tensors import layout_of

_COPY_THE_WHOLE_STORAGE = ("diagonal_scatter", "select_scatter", "slice_scatter")


def function_for(operation: Operation, signature: Signature) -> Function:
    entry = kernel_internals.dispatcher_entry(operation)

    def lstm_layer(*arguments: Any) -> Any:
        """Grad mode decides whether it gives the workspace that its backward pass needs."""
        results = signature.results
        with torch.set_grad_enabled(not results or results[-1] is not None):
            return entry(*arguments)

    def on_own_storage(tensor: Tensor, *arguments: Any, **keywords: Any) -> Any:
        """Its first operand may be one record of a dataset that is larger than memory."""
        return entry(kernel_results.copy_as(tensor, layout_of(tensor)), *arguments, **keywords)

    def attention(query: Tensor, key: Tensor, value: Tensor, *rest: Any, **keywords: Any) -> Any:
        """It projects with one product if its inputs are one object, as equal views stand for."""
        key = query if key.is_set_to(query) else key
        return entry(query, key, key if value.is_set_to(key) else value, *rest, **keywords)

    if operation.packet == "_native_multi_head_attention":
        return attention
    if operation.packet == "mkldnn_rnn_layer":
        return lstm_layer
    return on_own_storage if operation.packet in _COPY_THE_WHOLE_STORAGE else entry
