"""A model's tensors that are views of each other, so that a write to one shows in another."""

import copy
import itertools
import types
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from farpoint.training.kept_local import named_tensors

LOCATION = "_location"
"""The attribute that makes a tensor a pointer."""


def check_apart(model: nn.Module) -> None:
    """A run averages, saves and restores each parameter and buffer by itself."""
    names = {id(tensor): name for name, tensor in named_tensors(model)}
    for one, other in _overlapping(tensor for _, tensor in named_tensors(model)):
        raise ValueError(
            f"the model's {names[id(one)]} and {names[id(other)]} share memory, which training "
            "would not keep: register one tensor, and slice it in forward. To part them, clone one"
        )


def views_on(device: torch.device, registered: list[Tensor], loose: list[Tensor]) -> dict[int, Any]:
    """By their ids, copies of the registered tensors that overlap another, and of those others."""
    keys = set(map(id, registered))
    pairs = (pair for pair in _overlapping(registered + loose) if id(pair[0]) in keys)
    sharing = {id(each): each.detach() for pair in pairs for each in pair}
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
