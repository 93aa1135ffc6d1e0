"""Chooses, once for each ATen overload, what runs when it is called on pointers."""

import functools
from collections.abc import Callable
from typing import Any, TypeVar

import torch

from farpoint import errors
from farpoint.client import pytorch
from farpoint.client.devices import DEVICE_TYPE
from farpoint.client.dispatch import calls, views
from farpoint.client.dispatch.traits import traits_of
from farpoint.client.pointer import Handler

F = TypeVar("F", bound=Callable[..., Any])

_replacements: dict[Any, Callable[..., Any]] = {}


def replaces(*overloads: Any) -> Callable[[F], F]:
    """Decorates a function that runs in place of these overloads, with their arguments."""

    def register(function: F) -> F:
        _replacements.update(dict.fromkeys(overloads, function))
        return function

    return register


def handler_for(overload: Any) -> Handler:
    replacement = _replacements.get(overload)
    if pytorch.is_composite(overload):
        body = replacement or functools.partial(pytorch.run_composite, overload)
        return _spread(functools.partial(_split, overload, body))
    if replacement:
        return _spread(replacement)
    if overload.namespace != "aten":
        return _spread(functools.partial(_run_custom, overload))
    traits = traits_of(overload)
    return views.handler_for(traits) if traits.is_view else calls.handler_for(overload)


def _split(overload: Any, body: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    """A composite arrives whole only where autograd, which would split it, is off."""
    with pytorch.as_called(overload):
        return body(*args, **kwargs)


def _run_custom(overload: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Its kernels are looked up at each call, since they can be registered at any time."""
    body = pytorch.python_body(overload)
    if body is None:
        raise errors.OperationFailed(
            f"sites run only PyTorch's own operations, not {overload}: write it with those"
        )
    with pytorch.as_called(overload):
        has_rule = pytorch.has_kernel(overload, "AutocastCPU")
        if has_rule and torch.is_autocast_enabled(DEVICE_TYPE):
            raise errors.OperationFailed(
                f"the autocast rule of {overload} has not reached the sites: register it before "
                "the `torch.autocast` block"
            )
        return body(*args, **kwargs)


def _spread(function: Callable[..., Any]) -> Handler:
    return lambda kind, overload, types, args, kwargs: function(*args, **kwargs or {})
