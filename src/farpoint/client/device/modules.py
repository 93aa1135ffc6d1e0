"""Moves of whole modules to and from sites, which keep each parameter the object that it was.

PyTorch replaces a parameter that changes its tensor subclass. That would untie tied weights, and
leave an optimizer stepping tensors that the module no longer uses.
"""

import functools
from collections.abc import Callable
from typing import Any

import torch
from torch import nn

from farpoint.client import pytorch
from farpoint.client.devices import names_a_site
from farpoint.client.transport import untracking

_MOVES = ("to", "to_empty", "cpu", "cuda")

Slot = tuple[dict[str, Any], str, torch.Tensor]
"""A module's table of parameters or buffers, a name in it, and the tensor that it had."""


def keep_parameters_when_moving() -> None:
    for name in _MOVES:
        setattr(nn.Module, name, _keeping_parameters(getattr(nn.Module, name)))


def _keeping_parameters(move: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(move)
    def move_in_place(module: nn.Module, *args: Any, **kwargs: Any) -> Any:
        if not any(map(names_a_site, (*args, *kwargs.values(), *module.parameters()))):
            return move(module, *args, **kwargs)
        slots = _slots(module)
        for table, name, old in slots:
            if nn.parameter.is_lazy(old):
                table[name] = nn.Parameter(torch.empty(0, dtype=old.dtype), requires_grad=False)
        try:
            return move(module, *args, **kwargs)
        finally:
            _restore(slots)

    return move_in_place


def _slots(module: nn.Module) -> list[Slot]:
    slots: list[Slot] = []
    for part in module.modules():
        parameters, buffers = pytorch.tensor_tables(part)
        slots += [(parameters, name, it) for name, it in parameters.items() if it is not None]
        slots += [(buffers, name, it) for name, it in buffers.items() if nn.parameter.is_lazy(it)]
    return slots


def _restore(slots: list[Slot]) -> None:
    restored: set[int] = set()
    for table, name, old in slots:
        new, table[name] = table[name], old
        if new is not old and id(old) not in restored:
            restored.add(id(old))
            if nn.parameter.is_lazy(old):
                vars(old)["materialize"] = functools.partial(_materialize, old, new.device)
                old.data = torch.empty(0, dtype=new.dtype, device="cpu")
            else:
                _become(old, new)


def _materialize(
    lazy: Any, home: torch.device, shape: Any, device: Any = None, dtype: Any = None
) -> None:
    made = torch.empty(shape, device=device or home, dtype=dtype or lazy.data.dtype)
    del vars(lazy)["materialize"]
    lazy.__class__ = lazy.cls_to_become
    _become(lazy, nn.Parameter(made, lazy.requires_grad) if type(lazy) is nn.Parameter else made)


def _become(old: torch.Tensor, new: torch.Tensor) -> None:
    """Make `old` the tensor that `new` is, with its own attributes and hooks still."""
    pytorch.swap_contents(old, new)
    old.__class__, new.__class__ = type(new), type(old)
    untracking.track(old, new)
    mine, theirs = vars(old), vars(new)
    for name in ("_location", "_is_param"):
        given, taken = mine.pop(name, None), theirs.pop(name, None)
        for attributes, value in ((mine, taken), (theirs, given)):
            if value is not None:
                attributes[name] = value
