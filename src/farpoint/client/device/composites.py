"""Makes composite operations, which are C++ code that calls others, take the CPU's path."""

import functools
import math
from collections.abc import Callable
from typing import Any

import torch
from torch.nn.attention import SDPBackend

from farpoint.client import pytorch
from farpoint.client.device import facades
from farpoint.client.devices import DEVICE_TYPE
from farpoint.client.dispatch.dispatch import replaces
from farpoint.client.pointer import Pointer
from farpoint.wire.operations import MEAN

aten = torch.ops.aten

_ON_FACADES = """
    dropout dropout_ scaled_dot_product_attention cumprod_backward
    gru.data gru.input gru_cell lstm.data lstm.input lstm_cell
    rnn_relu.data rnn_relu.input rnn_tanh.data rnn_tanh.input
    _autocast_to_full_precision _autocast_to_reduced_precision
    linalg_eigvals linalg_eigvalsh linalg_svdvals
    linalg_matrix_rank.atol_rtol_float_out linalg_matrix_rank.atol_rtol_tensor_out
    linalg_matrix_rank.out linalg_matrix_rank.out_tol_tensor
""".split()  # noqa: SIM905
_IGNORED_BY_DEFAULT = -100
_CUDNN_OPTIONS = False, False, True, True


def _on_facades(overload: Any, *args: Any, **kwargs: Any) -> Any:
    return facades.run(functools.partial(pytorch.run_composite, overload), *args, **kwargs)


def _matmul(one: torch.Tensor, other: torch.Tensor) -> Any:
    """It asks about subclasses only when it broadcasts a batch of one."""
    if one.dim() == other.dim() == 3 and one.shape[0] != other.shape[0]:
        return _on_facades(aten.matmul.default, one, other)
    return pytorch.run_composite(aten.matmul.default, one, other)


def _one_hot(classes: torch.Tensor, num_classes: int = -1) -> Any:
    """The path for subclasses gives a row of zeros for a bad class. The CPU's waits to check."""
    if classes.dtype != torch.int64 or not classes.numel():
        return _on_facades(aten.one_hot.default, classes, num_classes)
    count = int(classes.max()) + 1 if num_classes == -1 else num_classes
    return classes.new_zeros((*classes.shape, count)).scatter_(-1, classes.unsqueeze(-1), 1)


def _masked_select_backward(*args: torch.Tensor) -> Any:
    """Only the CPU's path keeps the input's strides. `torch.func` takes the other on any device."""
    run: Any = _on_facades if all(type(each) is Pointer for each in args) else pytorch.run_composite
    return run(aten.masked_select_backward.default, *args)


def _max_pool1d(values: torch.Tensor, *args: Any) -> Any:
    """With no gradient to record, the CPU has a kernel of its own, whose result is contiguous."""
    result = pytorch.run_composite(aten.max_pool1d.default, values, *args)
    if result.requires_grad or pytorch.count_dispatch_modes():
        return result
    return result.clone(memory_format=torch.contiguous_format)


def _unfused_dropout(values: torch.Tensor, p: float, is_training: bool) -> Any:
    """`torch.func` has a dropout of its own, which it fuses on any device but the CPU."""
    if not (values.device.type == DEVICE_TYPE and is_training and 0 < p < 1 and values.numel()):
        return None
    model = torch.empty((), dtype=values.dtype, device=values.device).expand(values.shape)
    return values * torch.bernoulli(model, 1 - p).div_(1 - p)


def _fused_attention(
    query: torch.Tensor,
    key: torch.Tensor,
    value: torch.Tensor,
    mask: torch.Tensor | None = None,
    *options: Any,
    **more: Any,
) -> Any:
    """Under `vmap`, where facades cannot go. None if the CPU would not choose that kernel."""
    if query.device.type != DEVICE_TYPE:
        return None
    outlines = map(_outline, (query, key, value, mask))
    choice = aten._fused_sdp_choice.default(*outlines, *options, **more)
    if choice != SDPBackend.FLASH_ATTENTION.value or (mask is not None and mask.requires_grad):
        return None
    if mask is not None and mask.dtype is torch.bool:
        mask = torch.where(mask, 0.0, query.new_full((), -math.inf))
    kernel = aten._scaled_dot_product_flash_attention_for_cpu.default
    attend = functools.partial(kernel, scale=more.get("scale"))
    if query.dim() == 4:
        return attend(query, key, value, *options, attn_mask=mask)[0]
    # From PyTorch 2.14 on, inputs with three axes are a batch of one.
    batches = [each.unsqueeze(0) for each in (query, key, value)]
    mask = mask.unsqueeze(0) if mask is not None and mask.dim() == 3 else mask
    return attend(*batches, *options, attn_mask=mask)[0].squeeze(0)


def _outline(tensor: torch.Tensor | None) -> torch.Tensor | None:
    if tensor is None:
        return None
    return torch.empty_strided(tensor.shape, tensor.stride(), dtype=tensor.dtype, device="cpu")


def _traced_convolution(images: torch.Tensor, *args: Any) -> Any:
    """The tracer records only the call inside this one, without which it sees a constant."""
    if images.device.type != DEVICE_TYPE:
        return None
    return aten._convolution.default(images, *args, *_CUDNN_OPTIONS)


@replaces(aten._convolution.default)
def _inner_convolution(*args: Any) -> Any:
    return aten.convolution.default(*args[: -len(_CUDNN_OPTIONS)])


def _is_nonzero(value: torch.Tensor) -> Any:
    """A branch asks only for a yes or no, which may leave where the number itself may not."""
    is_number = value.dtype != torch.bool and value.numel() == 1
    return pytorch.run_composite(aten.is_nonzero.default, value != 0 if is_number else value)


def _cross_entropy(
    scores: torch.Tensor,
    target: torch.Tensor,
    weight: torch.Tensor | None = None,
    reduction: int = MEAN,
    ignore_index: int = _IGNORED_BY_DEFAULT,
    label_smoothing: float = 0.0,
) -> Any:
    """A weighted, smoothed mean differs between the paths only if some target is ignored.

    The CPU's path waits for the number of those.
    """
    differs = weight is not None and label_smoothing and reduction == MEAN
    run: Any = _on_facades if differs else pytorch.run_composite
    arguments = (scores, target, weight, reduction, ignore_index, label_smoothing)
    return run(aten.cross_entropy_loss.default, *arguments)


def _ctc_loss(scores: torch.Tensor, targets: torch.Tensor, *args: Any) -> Any:
    """The path for subclasses cannot take lengths that are on the CPU, where they usually are."""
    lengths, options = args[:2], args[2:]
    if all(each.is_cpu and not each.is_floating_point() for each in lengths):
        listed = [each.reshape(-1).tolist() for each in lengths]
        return aten.ctc_loss.IntList(scores, targets, *listed, *options)
    moved = [each.to(scores.device) for each in lengths]
    return pytorch.run_composite(aten.ctc_loss.Tensor, scores, targets, *moved, *options)


def register_kernels() -> None:
    kernels: dict[Any, Callable[..., Any]] = {
        overload: functools.partial(_on_facades, overload)
        for overload in map(pytorch.overload_named, _ON_FACADES)
    }
    kernels[aten.matmul.default] = _matmul
    kernels[aten.max_pool1d.default] = _max_pool1d
    kernels[aten.masked_select_backward.default] = _masked_select_backward
    kernels[aten.one_hot.default] = _one_hot
    kernels[aten.is_nonzero.default] = _is_nonzero
    kernels[aten.cross_entropy_loss.default] = _cross_entropy
    kernels[aten.ctc_loss.Tensor] = _ctc_loss
    attention = aten.scaled_dot_product_attention.default
    pytorch.precede_kernel(pytorch.VMAP_KEY, attention, _fused_attention)
    pytorch.precede_kernel(pytorch.TRANSFORMS_KEY, aten.dropout.default, _unfused_dropout)
    pytorch.precede_kernel(pytorch.TRACER_KEY, aten.convolution.default, _traced_convolution)
    pytorch.register_catcher(facades.forward)
    for overload, kernel in kernels.items():
        pytorch.register_kernel(pytorch.AUTOGRAD_KEY, overload, kernel)
        # In inference mode a call skips autograd.
        replaces(overload)(kernel)
