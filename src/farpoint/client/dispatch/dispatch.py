"""Chooses, once for each ATen overload, what runs when it is called on pointers."""

import functools
from collections.abc import Callable
from typing import Any, TypeVar

import torch

from farpoint import errors
from farpoint.client import pytorch
from farpoint.client.devices import DEVICE_TYPE
from farpoint.client.dispatch import calls, gradient_sums, views
from farpoint.client.dispatch.traits import traits_of
from farpoint.client.pointer import Handler
from farpoint.wire import tensors

F = TypeVar("F", bound=Callable[..., Any])

_replacements: dict[Any, Callable[..., Any]] = {}


def replaces(*overloads: Any) -> Callable[[F], F]:
    """Decorates a function that runs in place of these overloads, with their arguments."""

    def register(function: F) -> F:
        _replacements.update(dict.fromkeys(overloads, function))
        return function

    return register


def handler_for(overload: Any) -> Handler:
    handler = _plain_handler_for(overload)
    parameters = pytorch.schema_of(overload).arguments
    written = [
        (at, it.name)
        for at, it in enumerate(parameters)
        if it.alias_info and it.alias_info.is_write
    ]
    if not written:
        return handler

    def write(kind: Any, called: Any, types: Any, args: tuple[Any, ...], kwargs: Any) -> Any:
        given = [args[at] if at < len(args) else (kwargs or {}).get(name) for at, name in written]
        targets = [each for each in tensors.flatten(given) if each is not None]
        try:
            return handler(kind, called, types, args, kwargs)
        except BaseException:
            # PyTorch counts a write once it returns, but a signal may have come after it was sent.
            pytorch.increment_versions(targets)
            raise

    return write


def _plain_handler_for(overload: Any) -> Handler:
    replacement = _replacements.get(overload)
    if pytorch.is_composite(overload):
        body = replacement or functools.partial(pytorch.run_composite, overload)
        # A composite arrives whole only where autograd, which would split it, is off.
        return _spread(functools.partial(pytorch.run_as_called, overload, body))
    if replacement:
        return _spread(replacement)
    if overload.namespace != "aten":
        return _spread(functools.partial(pytorch.run_as_called, overload, _run_custom, overload))
    if overload is torch.ops.aten.mul.Scalar:
        return _scale
    if overload is torch.ops.aten.add.Tensor:
        return gradient_sums.add
    traits = traits_of(overload)
    return views.handler_for(traits) if traits.is_view else calls.handler_for(overload)


def _scale(kind: Any, called: Any, types: Any, args: tuple[Any, ...], kwargs: Any) -> Any:
    """As on the CPU, a multiple of what PyTorch knows to be zero is known to be zero."""
    if pytorch.is_known_zero(args[0]):
        options = {"dtype": torch.result_type(*args), "device": args[0].device}
        return torch.ops.aten._efficientzerotensor.default(args[0].shape, **options)
    return calls.handler_for(torch.ops.aten.mul.Scalar)(kind, called, types, args, kwargs)


def _run_custom(overload: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Its kernels are looked up at each call, since they can be registered at any time."""
    body = pytorch.python_body(overload)
    if body is None:
        raise errors.OperationFailed(
            f"sites run only PyTorch's own operations, not {overload}: write it with those"
        )
    if pytorch.has_kernel(overload, "AutocastCPU") and torch.is_autocast_enabled(DEVICE_TYPE):
        raise errors.OperationFailed(
            f"the autocast rule of {overload} has not reached the sites: register it before the "
            "`torch.autocast` block"
        )
    return body(*args, **kwargs)


def _spread(function: Callable[..., Any]) -> Handler:
    return lambda kind, overload, types, args, kwargs: function(*args, **kwargs or {})
