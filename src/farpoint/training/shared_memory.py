"""A model's tensors that are views of each other, so that a write to one shows in another."""

import copy
import itertools
import types
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any, NoReturn

import numpy as np
import torch
from torch import Tensor, nn

import farpoint as fp
from farpoint.training.kept_local import named_tensors

LOCATION = "_location"
"""The attribute that makes a tensor a pointer."""
TIES = "ties"
"""The part of a snapshot that `Ties` gives."""
_STATISTICS = ("running_mean", "running_var")

Wholes = list[tuple[list[int], Tensor]]
"""The bytes of storages, each after the positions of the tensors that lie in it."""


def check_apart(model: nn.Module) -> None:
    """A run averages and replaces parameters and statistics one by one. Others may overlap."""
    names = {id(tensor): name for name, tensor in named_tensors(model)}
    for pair in _overlapping(tensor for _, tensor in named_tensors(model)):
        one, other = (names[id(each)] for each in pair)
        is_statistic = any(name.endswith(_STATISTICS) for name in (one, other))
        if is_statistic or any(each.requires_grad for each in pair):
            raise ValueError(
                f"the model's {one} and {other} share memory, which training would not keep: "
                "register one tensor, and slice it in forward. To part them, clone one"
            )


class Ties:
    """The storages in which a model's new copy has views. They are saved and restored whole.

    Tensors are known by their positions among its parameters and buffers.
    """

    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self._storages = {
            storage
            for storage, group in self._groups().items()
            if len(group) > 1 or not _fills_its_storage(*group.values())
        }

    def state(self) -> Wholes:
        return [
            (list(group), fp.Witness.bytes_of(next(iter(group.values()))))
            for storage, group in self._groups().items()
            if storage in self._storages
        ]

    def load(self, state: Wholes, witness: fp.Witness) -> tuple[set[int], set[int]]:
        """Those that now have their values, and those that share a storage now but did not then."""
        groups, loaded = self._groups().values(), set()
        by_position = {position: group for group in groups for position in group}
        for positions, whole in state:
            group = by_position.get(positions[0], {})
            tied = [each for each in positions if each in group]
            if tied and witness.replace(witness.bytes_of(group[tied[0]]), whole):
                loaded.update(tied)
        return loaded, {at for at, group in by_position.items() if len(group) > 1} - loaded

    def _groups(self) -> dict[object, dict[int, Tensor]]:
        groups: dict[object, dict[int, Tensor]] = defaultdict(dict)
        for position, (_, tensor) in enumerate(named_tensors(self._model)):
            if LOCATION in vars(tensor):
                groups[vars(tensor)[LOCATION][0]][position] = tensor
        return groups


def _fills_its_storage(tensor: Tensor) -> bool:
    return len(fp.Witness.bytes_of(tensor)) == tensor.nbytes


def overlapping_with(registered: list[Tensor], loose: list[Tensor]) -> dict[int, Tensor]:
    """By their ids, the registered tensors that overlap another, and all joined to them."""
    keys, pairs = set(map(id, registered)), list(_overlapping(registered + loose))
    while joined := {id(x) for pair in pairs if keys & set(map(id, pair)) for x in pair} - keys:
        keys |= joined
    return {id(each): each for pair in pairs for each in pair if id(each) in keys}


class UntiedView:
    """Stands for a view with a graph. A forward pass may replace it, but any use of it raises."""

    _CAUSE = (
        "the model keeps a view of a parameter, which its copy cannot keep tied: "
        "make the view in forward"
    )

    def __getattr__(self, name: str) -> NoReturn:
        raise AttributeError(self._CAUSE)

    def __getitem__(self, index: object) -> NoReturn:
        raise ValueError(self._CAUSE)

    @classmethod
    def __torch_function__(cls, *_: Any, **__: Any) -> NoReturn:
        raise ValueError(cls._CAUSE)


def views_on(device: torch.device, registered: list[Tensor], loose: list[Tensor]) -> dict[int, Any]:
    """Copies of those, by the same ids."""
    sharing = {key: each.detach() for key, each in overlapping_with(registered, loose).items()}
    # Both `deepcopy` and a module's move keep what is shared.
    holder = nn.Module()
    for key, each in copy.deepcopy(sharing).items():
        holder.register_buffer(str(key), each)
    holder.to(device)
    return {key: holder.get_buffer(str(key)) for key in sharing}


def _overlapping(tensors: Iterable[Tensor]) -> Iterator[tuple[Tensor, Tensor]]:
    by_storage: dict[object, dict[int, Tensor]] = defaultdict(dict)
    for tensor in tensors:
        if LOCATION in vars(tensor):
            by_storage[vars(tensor)[LOCATION][0]][id(tensor)] = tensor
        elif not nn.parameter.is_lazy(tensor) and tensor.is_cpu and tensor.layout is torch.strided:
            by_storage[tensor.untyped_storage().data_ptr()][id(tensor)] = tensor
    for group in by_storage.values():
        outlines = [(each, _outline(each)) for each in group.values()] if len(group) > 1 else []
        for (one, first), (other, second) in itertools.combinations(outlines, 2):
            if np.shares_memory(first, second):
                yield one, other


def _outline(tensor: Tensor) -> Any:
    """An array that lies as the tensor does in its storage. It has no memory, and is never read."""
    size = tensor.element_size()
    interface = {
        "shape": tuple(tensor.shape),
        "strides": tuple(size * each for each in tensor.stride()),
        "typestr": f"|V{size}",
        "data": (64 + size * tensor.storage_offset(), True),
        "version": 3,
    }
    return np.asarray(types.SimpleNamespace(__array_interface__=interface))
