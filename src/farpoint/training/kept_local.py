"""Which of a model's tensors stay at their site, as `keep_local` names them."""

from collections.abc import Collection, Iterable
from typing import TypeVar

from torch import Tensor, nn

T = TypeVar("T", bound=Tensor)
Choice = str | type[nn.Module]


def names_kept(model: nn.Module, keep_local: Choice | Collection[Choice]) -> tuple[str, ...]:
    """A tied tensor is kept if any of its names is chosen, and is listed under its first."""
    is_many = isinstance(keep_local, Collection) and not isinstance(keep_local, str)
    modules = dict(model.named_modules(remove_duplicate=False))
    parameters = dict(model.named_parameters(remove_duplicate=False))
    kept: set[int] = set()
    for choice in keep_local if is_many else [keep_local]:  # type: ignore[union-attr]
        if isinstance(choice, str) and choice in parameters:
            kept.add(id(parameters[choice]))
            continue
        if isinstance(choice, str):
            chosen = [modules[choice]] if choice in modules else []
        elif isinstance(choice, type) and issubclass(choice, nn.Module):
            chosen = [each for each in modules.values() if isinstance(each, choice)]
        else:
            raise TypeError(
                f"keep_local has a {type(choice).__name__}: give names of parameters or modules, "
                "or classes of modules, as in `keep_local=['head', nn.BatchNorm2d]`"
            )
        found = {id(t) for each in chosen for t in (*each.parameters(), *each.buffers())}
        if not found:
            raise ValueError(
                f"keep_local has {choice!r}, which matches no parameter or buffer of the model: "
                "see its `named_modules()`"
            )
        kept |= found
    return tuple(name for name, tensor in named_tensors(model) if id(tensor) in kept)


def not_kept(model: nn.Module, tensors: Iterable[T], kept: Collection[str]) -> list[T]:
    local = {id(each) for name, each in named_tensors(model) if name in kept}
    return [each for each in tensors if id(each) not in local]


def named_tensors(model: nn.Module) -> list[tuple[str, Tensor]]:
    return [*model.named_parameters(), *model.named_buffers()]
