"""A call's arguments, split into what selects a variant and what a replay passes on."""

import argparse
import enum
import functools
import gc
import types
from collections import UserDict, deque
from collections.abc import Callable, Container, Hashable
from typing import Any

import numpy as np
import torch

from farpoint.client.plans.exact import frozen, is_local_tensor, is_plain
from farpoint.client.plans.gradients import Gradients
from farpoint.client.plans.world import StorageKey, World, storage_key
from farpoint.client.pointer import Pointer
from farpoint.client.transport.storage import Storage
from farpoint.wire.layout import Layout

NUMBERS = frozenset({int, float, np.int32, np.int64, np.float32, np.float64})
_DEPTH_MAX = 16
_BATCH_DEPTH_MAX = 4


class Arguments:
    def __init__(self, args: tuple[Any, ...], kwargs: dict[str, Any], opens_batches: bool) -> None:
        self.opens_batches = opens_batches
        self.batches: dict[int, dict[str, Any]] = {}
        """By `id`: the attributes of each object that is taken as a dictionary would be."""
        self._has_repeated_batch = False
        self.key: list[Hashable] = []
        self.pointers: list[Pointer] = []
        self.values: list[Any] = []
        """Numbers and CPU tensors; after `locate`, also the offsets of the `moving` pointers."""
        self.roots: list[Any] = []
        """Other objects, which are guarded as if the function had captured them."""
        self.containers: list[Any] = []
        self.storages: list[Storage] = []
        self.pointer_numbers: dict[int, int] = {}
        self.storage_numbers: dict[StorageKey, int] = {}
        self.moving: list[Pointer] = []
        """Parts of a storage, such as a batch sliced from a dataset."""
        for value in args:
            self._add(value, 0)
        if kwargs:
            self._add(kwargs, 0)
            self.key.append(dict)

    def locate(self, world: World, gradients: Gradients) -> None:
        """Add to the key each pointer's layout, and which others it shares a storage with."""
        objects, numbers = self.pointer_numbers, self.storage_numbers
        for position, pointer in enumerate(self.pointers):
            identity = id(pointer)
            same = (
                world.pointer_numbers.get(identity),
                gradients.pointer_numbers.get(identity),
                objects.setdefault(identity, position),
            )
            if same != (None, None, position):
                self.key.append(same)
                continue
            storage, layout, offset = pointer._location
            key = storage_key(storage)
            known = world.storage_numbers.get(key), gradients.storage_numbers.get(key)
            if known == (None, None) and key not in numbers:
                numbers[key] = len(numbers)
                self.storages.append(storage)
            is_moving = offset != 0 or _span_bytes(layout) < storage.size_bytes
            if is_moving:
                self.moving.append(pointer)
                self.values.append(offset)
            self.key += (storage.place.stream.id, layout, known, numbers.get(key), is_moving)

    def shares_a_batch(self, world: World) -> bool:
        """Whether one can be reached in two ways, so that its identity could matter."""
        attributes = map(id, self.batches.values())
        return self._has_repeated_batch or not world.containers.isdisjoint(attributes)

    def _add(self, value: Any, depth: int) -> None:
        kind: Any = type(value)
        self.key.append(kind)
        if kind is Pointer and not value.requires_grad:
            self.pointers.append(value)
        elif kind in NUMBERS or is_local_tensor(value):
            self.values.append(value)
        elif depth < _DEPTH_MAX and (items := items_of(value)) is not None:
            self.key.append(tuple(map(frozen, value)) if kind is dict else len(items))
            self.containers.append(value)
            if hasattr(kind, "_fields"):
                self.roots.append(kind)  # for its methods
            for item in items:
                self._add(item, depth + 1)
        elif is_plain(value):
            self.key.append(frozen(value))
            if isinstance(value, enum.Enum):
                self.roots.append(kind)
        elif self.opens_batches and depth < _BATCH_DEPTH_MAX and _is_a_batch(value):
            self._has_repeated_batch |= id(value) in self.batches
            self.batches[id(value)] = vars(value)
            self.roots.append(kind)
            self._add(vars(value), depth + 1)
        else:
            self.roots.append(value)
            self.key.append(None)


def items_of(value: Any) -> list[Any] | None:
    """The contents of a list, a dictionary with plain keys, a slice or a (named) tuple."""
    kind = type(value)
    if kind is tuple or kind is list or _is_record(kind):
        return list(value)
    if kind is dict and all(map(is_plain, value)):
        return list(value.values())
    return [value.start, value.stop, value.step] if kind is slice else None


def assemble(kind: Any, keys: Any, items: list[Any]) -> Any:
    """The reverse of `items_of`."""
    if kind is dict:
        return dict(zip(keys, items, strict=True))
    return kind(*items) if kind is slice or hasattr(kind, "_fields") else kind(items)


def substitute(
    value: Any, change: Callable[[Any], Any], depth: int = -1, batches: Container[int] = ()
) -> Any:
    """Apply `change` to the leaves of an argument tuple. Lists and dictionaries change in place."""
    if id(value) in batches and depth < _BATCH_DEPTH_MAX:
        substitute(vars(value), change, depth + 1, batches)
        return value
    items = items_of(value) if depth < _DEPTH_MAX else None
    if items is None:
        return change(value)
    changed = [substitute(item, change, depth + 1, batches) for item in items]
    if all(one is other for one, other in zip(items, changed, strict=True)):
        return value
    if type(value) is list:
        value[:] = changed
    elif type(value) is dict:
        value.update(zip(list(value), changed, strict=True))
    else:
        return assemble(type(value), None, changed)
    return value


def is_plain_dataclass(value: object) -> bool:
    """Whether all its state is in its attribute dictionary."""
    return hasattr(type(value), "__dataclass_fields__") and _has_only_attributes(value)


def _has_only_attributes(value: object) -> bool:
    kind = type(value)
    return (
        hasattr(value, "__dict__")
        and kind.__new__ is object.__new__
        and not any(vars(base).get("__slots__") for base in kind.__mro__)
    )


def _is_a_batch(value: Any) -> bool:
    """A record of tensors. It is new at each call, and as an object would cost a snapshot."""
    kind = type(value)
    if issubclass(kind, UserDict) and _has_only_attributes(value):
        fields = vars(value).get("data")
    elif kind in (types.SimpleNamespace, argparse.Namespace) or is_plain_dataclass(value):
        fields = vars(value)
    else:
        return False
    is_open = items_of(vars(value)) is not None and not issubclass(kind, torch.nn.Module)
    return is_open and any(
        type(each) is Pointer or is_local_tensor(each) for each in items_of(fields) or ()
    )


def holds_a_batch(root: Any) -> bool:
    """Whether a snapshot would keep this argument alive, and pointers that should go with it."""
    if isinstance(root, torch.nn.Module | torch.nn.Parameter):
        return False
    if isinstance(root, types.FunctionType):
        contents = gc.get_referents(*root.__closure__ or (), root.__defaults__)
    elif isinstance(root, dict):
        contents = list(root.values())
    elif isinstance(root, list | tuple | set | deque):
        contents = list(root)
    elif not type(root).__weakrefoffset__ or hasattr(root, "__slots__"):
        contents = gc.get_referents(root)
    else:
        contents = [root]
    for _ in range(_BATCH_DEPTH_MAX):
        if any(type(each) is Pointer for each in contents):
            return True
        contents = [item for each in contents for item in items_of(each) or ()]
    return False


def _is_record(kind: type) -> bool:
    return kind.__base__ is tuple and (hasattr(kind, "_fields") or hasattr(kind, "n_fields"))


@functools.lru_cache(maxsize=4096)
def _span_bytes(layout: Layout) -> int:
    return layout.span_bytes
