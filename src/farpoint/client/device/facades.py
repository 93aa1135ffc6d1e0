"""Lets PyTorch's own C++ code run on pointers while it believes them to be CPU tensors.

Some of that code chooses its path by device, or by whether an operand is a tensor subclass, and
the paths differ in their bits. So it gets facades: plain CPU tensors with the pointers' layouts
and no values. Each call that it makes is caught above autograd and made on the pointers, so the
graph too is the CPU's.

Code that reads an operand's memory itself, as `max_pool1d` does, must never run on facades.
"""

import functools
import threading
from collections.abc import Callable
from typing import Any

import torch

from farpoint import errors
from farpoint.client import pytorch
from farpoint.client.pointer import Pointer
from farpoint.wire import tensors

_running = threading.local()
"""`device` is where the code that this thread is running makes its tensors."""


def run(function: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
    """Call `function` with a facade for each pointer."""
    outer = getattr(_running, "device", None)
    given = [it for it in _leaves((args, kwargs)) if isinstance(it, torch.Tensor) and not it.is_cpu]
    if any(type(tensor) is not Pointer for tensor in given):
        raise errors.OperationFailed(
            "sites cannot run attention or a recurrent layer inside `torch.func`: use "
            "`torch.autograd`"
        )
    if pytorch.is_tracing():  # It pauses inside each call that it records whole.
        raise errors.OperationFailed(
            "`torch.jit.trace` cannot record a recurrent cell at a site: use `torch.jit.script`"
        )
    if pytorch.count_dispatch_modes():
        pytorch.register_catcher_for_modes(forward)
    _running.device = given[0].device
    try:
        with pytorch.no_function_modes():
            args, kwargs = _mapped((args, kwargs), functools.partial(_facade, {}))
            with pytorch.catching_calls(True):
                result = function(*args, **kwargs)
            return _mapped(result, _behind)
    finally:
        _running.device = outer


def forward(overload: Any, *args: Any, **kwargs: Any) -> Any:
    """Make a call that was caught."""
    with pytorch.catching_calls(False):
        given = [leaf for leaf in _leaves((args, kwargs)) if isinstance(leaf, torch.Tensor)]
        facades = {id(pointer): it for it in given if (pointer := _behind(it)) is not it}
        if facades or not given:
            args, kwargs = _mapped((args, kwargs), _at_the_site)
        return _mapped(overload(*args, **kwargs), functools.partial(_facade, facades))


def stand_for(facade: torch.Tensor, pointer: torch.Tensor) -> torch.Tensor:
    """The storage holds the pointer, since autograd makes new tensors of those that it saved."""
    vars(facade.untyped_storage())["pointer"] = pointer
    return facade


def _facade(known: dict[int, torch.Tensor], value: Any) -> Any:
    if type(value) is not Pointer:
        return value
    layout = value._location[1]
    facade = known.get(id(value))
    if facade is None:
        facade = known[id(value)] = _new_facade(value)
    elif (facade.shape, facade.stride()) != (layout.shape, layout.stride):
        facade.data = _new_facade(value)
    pytorch.set_signs(facade, layout)
    if value.requires_grad and not facade.requires_grad:
        facade.requires_grad_()
    return facade


def _new_facade(pointer: Pointer) -> torch.Tensor:
    with pytorch.no_dispatch_modes():
        return stand_for(tensors.allocate(pointer._location[1]), pointer)


def _behind(value: Any) -> Any:
    if type(value) is not torch.Tensor:
        return value
    pointer = vars(value.untyped_storage()).get("pointer", value)
    if pointer.shape != value.shape:
        raise errors.OperationFailed("sites cannot resize this result: give `out=` its final shape")
    return pointer


def _at_the_site(value: Any) -> Any:
    return _running.device if isinstance(value, torch.device) else _behind(value)


def _mapped(value: Any, change: Callable[[Any], Any]) -> Any:
    if type(value) is dict:
        return {name: _mapped(item, change) for name, item in value.items()}
    if isinstance(value, list | tuple):
        return type(value)([_mapped(item, change) for item in value])
    return change(value)


def _leaves(value: Any) -> list[Any]:
    found: list[Any] = []
    _mapped(value, found.append)
    return found
