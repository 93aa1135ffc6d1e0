"""Copies of a module at several sites."""

import copy
import gc
import logging
import types
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, TypeVar, overload

import torch
from torch import Tensor, nn

import farpoint as fp
from farpoint.training import held_functions, refusals
from farpoint.training.kept_local import named_tensors
from farpoint.training.shared_memory import LOCATION, TIES, UntiedView, overlapping_with, views_on

K = TypeVar("K")
M = TypeVar("M", bound=nn.Module)

_BOOKKEEPING = (LOCATION, "_is_param")
"""The attributes that make a tensor a pointer, and a pointer a parameter."""
_NEVER_COPIED = (
    type,
    types.ModuleType,
    types.FunctionType,
    types.BuiltinFunctionType,
    types.FrameType,
    logging.Logger,
)


@overload
def replicate(module: M, sites: "Mapping[K, fp.Site]") -> dict[K, M]: ...  # type: ignore[overload-overlap]
@overload
def replicate(module: M, sites: "Iterable[fp.Site]") -> list[M]: ...
def replicate(module: nn.Module, sites: Any) -> Any:
    """A copy of the module at each site, without its gradients: a list, or a dict for a mapping.

    Tied weights and views stay tied, and parameters keep their hooks and attributes. A function
    that it holds, and whose closure names it, follows each copy. A kept view of a trained
    parameter raises if it is used. A module at a site goes directly from there.
    """
    if isinstance(sites, Mapping):
        return dict(zip(sites, replicate(module, sites.values()), strict=True))
    if not isinstance(module, nn.Module):
        raise TypeError(f"module is a {type(module).__name__}: give a torch.nn.Module")
    targets = list(sites) if isinstance(sites, Iterable) else None
    if targets is None or not all(isinstance(site, fp.Site) for site in targets):
        raise TypeError(f"sites is {sites!r}: give session.sites, or a list of its values")
    return [first_copy_on(module, site.device) for site in targets]


def first_copy_on(module: M, device: torch.device) -> M:
    """Of the user's own module, whose views with graphs would stop following their parameters."""
    with_graphs = [each for each in loose_tensors(module) if each.grad_fn]
    sharing = overlapping_with(list(module.parameters()), with_graphs)
    untied = {id(x): UntiedView() for x in with_graphs if id(x) in sharing}
    made, copies = _copy_with_memo(module, device, untied)
    held_functions.check_follows(made, module, copies)
    return made


def copy_on(module: M, device: torch.device, given: Mapping[int, Any] | None = None) -> M:
    """Each tensor is copied straight to the device, and once, however often the module names it.

    `given` has, by their ids, what stands for some of the module's tensors or layers.
    """
    return _copy_with_memo(module, device, given or {})[0]


def _copy_with_memo(
    module: M, device: torch.device, given: Mapping[int, Any]
) -> tuple[M, dict[int, Any]]:
    # Left by the last forward pass, as `weight_norm` does. `deepcopy` refuses their graphs.
    loose = loose_tensors(module)
    copies = {id(each): each.detach() for each in loose if each.grad_fn}
    copies |= {id(each): each for each in loose if _is_missing(each)}
    named = {name: tensor for name, tensor in named_tensors(module) if id(tensor) not in given}
    copied = list(named.values())
    views = views_on(device, copied, [each for each in loose if id(each) not in copies])
    copies |= {**given, **views}
    for name, tensor in named.items():
        copies[id(tensor)] = _moved(name, tensor, device, views.get(id(tensor)))
    rebinding = held_functions.Rebinding(module, with_hooks(module), copies)
    result = copy.deepcopy(module, copies)
    for tensor in copied:
        vars(copies[id(tensor)]).update(copy.deepcopy(_attributes(tensor), copies))
        _carry_hooks(tensor, copies)
    rebinding.finish()
    return result, copies


def with_hooks(module: nn.Module) -> Iterator[Any]:
    """All that it holds, and its tensors' hooks."""
    return _held_by([module, *held_functions.hooks_of_tensors(module)])


def loose_tensors(module: nn.Module) -> list[Tensor]:
    """Those that it holds, and that are neither parameters nor buffers."""
    registered = {id(each) for _, each in named_tensors(module)}
    return [x for x in _held_by([module]) if isinstance(x, Tensor) and id(x) not in registered]


def with_views(module: nn.Module) -> list[Tensor]:
    """Its parameters and buffers that overlap another of its tensors."""
    registered = [each for _, each in named_tensors(module)]
    sharing = overlapping_with(registered, loose_tensors(module))
    return [each for each in registered if id(each) in sharing]


def part_as_in(saved: Mapping[str, Mapping[str, object]], template: nn.Module) -> None:
    """A run that release 0.2.0 or an earlier one began goes on with each tensor by itself."""
    if not any(TIES in parts for parts in saved.values()):
        for each in with_views(template):
            each.data = each.data.clone()


def leaving(tensors: Iterable[Tensor], home: torch.device) -> list[Tensor]:
    """Those that may leave. Others, such as a batch's features, stay and raise if they are used."""
    own = [each for each in tensors if each.device == home]
    if not own:
        return []
    # Resuming leaves such a tensor without a value. A dry call learns that only by reading it.
    missing = fp.fetch(torch.tensor([_is_missing(each) for each in own]).to(home))
    probes = [fp.fetch(_corner_of(each)) for each in own]
    failures = [probe.exception() for probe in probes]
    for stop in filter(None, filter(refusals.is_stop, failures)):
        raise stop
    return [
        each
        for each, failure, is_missing in zip(own, failures, missing.result(), strict=True)
        if not refusals.stays(failure) and not is_missing
    ]


def _corner_of(tensor: Tensor) -> Tensor:
    if _is_missing(tensor):
        return torch.zeros(min(tensor.numel(), 1), dtype=tensor.dtype, device=tensor.device)
    return tensor.flatten()[:1]


def _is_missing(tensor: Tensor) -> bool:
    return LOCATION in vars(tensor) and fp.Witness.is_missing(tensor)


def renaming(device: torch.device, model: nn.Module, old: torch.device) -> nn.Module:
    """Its layers' attributes name this device in place of the old one."""
    for layer in model.modules():
        named = [k for k, v in vars(layer).items() if isinstance(v, torch.device) and v == old]
        vars(layer).update(dict.fromkeys(named, device))
    return model


def _moved(name: str, tensor: Tensor, device: torch.device, view: Tensor | None) -> Tensor:
    if nn.parameter.is_lazy(tensor):
        raise ValueError(f"{name} has no shape yet: run the module once on made-up input first")
    if type(tensor) is not nn.Parameter and issubclass(type(tensor), nn.Parameter):
        raise ValueError(
            f"{name} is a {type(tensor).__name__}, and its copy at a site would be a plain "
            "nn.Parameter: make it one, and mark it with an attribute"
        )
    moved = tensor.detach().to(device, copy=True) if view is None else view
    return nn.Parameter(moved, tensor.requires_grad) if isinstance(tensor, nn.Parameter) else moved


def _carry_hooks(tensor: Tensor, copies: dict[int, Any]) -> None:
    made = copies[id(tensor)]
    for hooks, register in (
        (tensor._backward_hooks, made.register_hook),
        (tensor._post_accumulate_grad_hooks, made.register_post_accumulate_grad_hook),
    ):
        for hook in (hooks or {}).values():
            # A frozen parameter takes no hook, but keeps those that it has.
            requires_grad, made.requires_grad = made.requires_grad, True
            register(copy.deepcopy(hook, copies))
            made.requires_grad = requires_grad


def _attributes(tensor: Tensor) -> dict[str, Any]:
    return {name: value for name, value in vars(tensor).items() if name not in _BOOKKEEPING}


def _held_by(roots: list[Any]) -> Iterator[Any]:
    """All that `deepcopy` could meet."""
    seen: dict[int, Any] = {}
    waiting = list(roots)
    while waiting:
        value = waiting.pop()
        if id(value) not in seen:
            seen[id(value)] = value
            yield value
            if isinstance(value, Tensor):
                waiting += _attributes(value).values()
            elif not isinstance(value, _NEVER_COPIED):
                waiting += gc.get_referents(value)
