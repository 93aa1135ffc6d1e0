"""Gives the CPU's gradients where a derivative's formula asks whether a tensor is a subclass."""

import functools
from typing import Any

import torch

from farpoint import errors
from farpoint.client import pytorch
from farpoint.client.device import facades
from farpoint.wire import tensors
from farpoint.wire.layout import Layout

aten = torch.ops.aten

_ON_FACADES = (
    "prod",
    "prod.dim_int",
    "masked_fill.Tensor",
    "ormqr",
    "_linalg_det",
    "linalg_householder_product",
)
_NOT_READING_THE_RESULT = (aten.masked_fill.Tensor, aten.native_group_norm.default)
_SHARED_EVENLY = ("max", "min", "median", "nanmedian")


class _OwnFormula(torch.autograd.Function):
    """The backward pass runs PyTorch's own node on facades."""

    @staticmethod
    def forward(ctx: Any, call: Any, *args: Any) -> Any:
        results = call(*args)
        ctx.call = call
        ctx.args = [None if isinstance(value, torch.Tensor) else value for value in args]
        ctx.positions = [at for at, value in enumerate(args) if isinstance(value, torch.Tensor)]
        first, *rest = tensors.flatten(results)
        # Saving a result that the formula never reads would forbid writing to it.
        kept = None if call.func in _NOT_READING_THE_RESULT else first
        ctx.save_for_backward(*[args[at] for at in ctx.positions], kept, *rest)
        # A second derivative passes through a group's mean and deviation.
        if call.func is not aten.native_group_norm.default:
            ctx.mark_non_differentiable(*rest)
        ctx.set_materialize_grads(False)
        return results

    @staticmethod
    def backward(ctx: Any, *gradients: torch.Tensor | None) -> Any:
        args, saved = list(ctx.args), ctx.saved_tensors
        found: list[Any] = [None] * len(args)
        given = {at: gradient for at, gradient in enumerate(gradients) if gradient is not None}
        if not given:
            return None, *found
        if torch.is_grad_enabled() and pytorch.count_dispatch_modes():
            # The node would get its saved result through the mode's `detach`, with no graph.
            raise errors.OperationFailed(
                f"a second derivative of {ctx.call.func} cannot run under a dispatch mode at a "
                "site: take it outside the mode"
            )
        with torch.enable_grad(), pytorch.plain_dispatch(), pytorch.no_function_modes():
            for at, pointer in zip(ctx.positions, saved, strict=False):
                layout = tensors.layout_of(pointer)
                zeros = torch.zeros(layout.span_bytes, dtype=torch.uint8, device="cpu")
                args[at] = facades.stand_for(tensors.view(zeros, layout).detach(), pointer)
                args[at].requires_grad_(pointer.requires_grad)
            results = tensors.flatten(ctx.call(*args))
        for result, pointer in zip(results, saved[len(ctx.positions) :], strict=True):
            if pointer is not None:
                facades.stand_for(result, pointer)
        wanted = [at for at in ctx.positions if args[at].requires_grad]
        differentiate = functools.partial(
            torch.autograd.grad,
            [results[at] for at in given],
            [args[at] for at in wanted],
            create_graph=torch.is_grad_enabled(),
            allow_unused=True,
        )
        values = facades.run(differentiate, list(given.values()))
        for at, value in zip(wanted, values, strict=True):
            found[at] = value
        return None, *found


class _SharedEvenly(torch.autograd.Function):
    """The CPU's formula for `max()` and the like, but for its wait to see whether that is NaN."""

    @staticmethod
    def forward(ctx: Any, call: Any, values: torch.Tensor) -> Any:
        result = call(values)
        ctx.save_for_backward(values, result)
        return result

    @staticmethod
    def backward(ctx: Any, gradient: torch.Tensor) -> Any:
        values, result = ctx.saved_tensors
        chosen = (values == result) | (values.isnan() & result.isnan())
        if pytorch.count_dispatch_modes():  # The CPU then takes the formula for subclasses.
            return None, chosen * (gradient / chosen.sum())
        zeros = values.new_zeros(values.shape)
        return None, zeros.masked_fill_(chosen, gradient / chosen.sum())


class _GroupNorm(_OwnFormula):
    """Only the CPU's formula keeps channels last. Its usual case needs no facades."""

    @staticmethod
    def backward(ctx: Any, *given: torch.Tensor | None) -> Any:
        gradient, *rest = given
        if gradient is None or torch.is_grad_enabled() or any(it is not None for it in rest):
            return _OwnFormula.backward(ctx, *given)
        values, *saved, _, mean, inverse_deviation = ctx.saved_tensors
        weight = saved[0] if 1 in ctx.positions else None
        gradients = aten.native_group_norm_backward.default(
            gradient.contiguous(memory_format=pytorch.suggested_format(values)),
            values.contiguous(memory_format=pytorch.suggested_format(values)),
            *(mean, inverse_deviation, weight),
            *ctx.args[3:7],
            list(ctx.needs_input_grad[1:4]),
        )
        return None, *gradients, *[None] * 5


def _differs(overload: Any, args: tuple[Any, ...]) -> bool:
    if overload is aten.masked_fill.Tensor:
        return bool(args[2].requires_grad)
    if overload is aten.native_group_norm.default and not pytorch.looks_channels_last(args[0]):
        return False
    return any(getattr(value, "requires_grad", False) for value in args)


def _differentiate(function: Any, overload: Any, *args: Any, **kwargs: Any) -> Any:
    if torch.is_grad_enabled() and _differs(overload, args):
        with pytorch.no_function_modes():
            return function.apply(functools.partial(overload, **kwargs), *args)
    return pytorch.run_with_own_derivative(overload, *args, **kwargs)


def _as_strided(tensor: torch.Tensor, *args: Any, **kwargs: Any) -> Any:
    """After a write, autograd rebuilds it through `tensor`, and would miss any other elements."""
    result = pytorch.run_with_own_derivative(aten.as_strided.default, tensor, *args, **kwargs)
    if pytorch.is_view(tensor) and pytorch.is_view(result):
        start = result.storage_offset() - tensor.storage_offset()
        if not _lies_within(tensors.layout_of(result), start, tensors.layout_of(tensor)):
            pytorch.stop_replaying_view(result)
    return result


def _lies_within(part: Layout, start: int, whole: Layout) -> bool:
    """Whether each element of `part` is surely one of `whole`, and only one."""
    if whole.is_dense:
        return 0 <= start * whole.item_bytes <= whole.span_bytes - part.span_bytes
    # Each move is split into steps along the axes of `whole`, the longest first.
    moves = [(n - 1, step) for n, step in zip(part.shape, part.stride, strict=True) if n > 1]
    moves.append((1, start))
    axes = sorted((step, n) for n, step in zip(whole.shape, whole.stride, strict=True) if n != 1)
    while axes:
        stride, size = axes.pop()
        overlaps = stride <= sum(step * (n - 1) for step, n in axes)
        if stride == 0 or overlaps or sum(n * (step // stride) for n, step in moves) >= size:
            return False
        moves = [(n, step % stride) for n, step in moves]
    return start >= 0 and not any(step for _, step in moves)


def register_kernels() -> None:
    pytorch.register_kernel(pytorch.AUTOGRAD_KEY, aten.as_strided.default, _as_strided)
    for function, names in (
        (_OwnFormula, _ON_FACADES),
        (_SharedEvenly, _SHARED_EVENLY),
        (_GroupNorm, ("native_group_norm",)),
    ):
        for overload in map(pytorch.overload_named, names):
            kernel = functools.partial(_differentiate, function, overload)
            pytorch.register_kernel(pytorch.AUTOGRAD_KEY, overload, kernel)
