"""Copies of a module at several sites."""

import copy
from collections.abc import Iterable, Mapping
from typing import Any, TypeVar, overload

import torch
from torch import nn

import farpoint as fp

K = TypeVar("K")
M = TypeVar("M", bound=nn.Module)


@overload
def replicate(module: M, sites: "Mapping[K, fp.Site]") -> dict[K, M]: ...  # type: ignore[overload-overlap]
@overload
def replicate(module: M, sites: "Iterable[fp.Site]") -> list[M]: ...
def replicate(module: nn.Module, sites: Any) -> Any:
    """A copy of the module at each site, without its gradients: a list, or a dict for a mapping.

    Tied weights stay tied. A module that is at a site already goes directly from there.
    """
    if isinstance(sites, Mapping):
        return dict(zip(sites, replicate(module, sites.values()), strict=True))
    if not isinstance(module, nn.Module):
        raise TypeError(f"module is a {type(module).__name__}: give a torch.nn.Module")
    targets = list(sites) if isinstance(sites, Iterable) else None
    if targets is None or not all(isinstance(site, fp.Site) for site in targets):
        raise TypeError(f"sites is {sites!r}: give session.sites, or a list of its values")
    return [copy_on(module, site.device) for site in targets]


def copy_on(module: M, device: torch.device) -> M:
    """Each tensor is copied straight to the device, and once, however often the module names it."""
    copies: dict[int, Any] = {}
    for name, tensor in (*module.named_parameters(), *module.named_buffers()):
        if nn.parameter.is_lazy(tensor):
            raise ValueError(f"{name} has no shape yet: run the module once on made-up input first")
        moved = tensor.detach().to(device, copy=True)
        is_parameter = isinstance(tensor, nn.Parameter)
        copies[id(tensor)] = nn.Parameter(moved, tensor.requires_grad) if is_parameter else moved
    # Left by the last forward pass, as `weight_norm` does. `deepcopy` refuses their graphs.
    for layer in module.modules():
        stored = [each for each in vars(layer).values() if isinstance(each, torch.Tensor)]
        copies |= {id(each): each.detach() for each in stored if each.grad_fn}
    return copy.deepcopy(module, copies)
