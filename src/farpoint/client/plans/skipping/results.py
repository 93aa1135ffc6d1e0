"""What a call returns and leaves in `.grad`, described so that a replay can build it afresh."""

from dataclasses import dataclass
from typing import Any, NamedTuple

import torch

from farpoint.client.plans.skipping import pytorch
from farpoint.client.plans.skipping.arguments import Arguments, items_of
from farpoint.client.plans.skipping.exact import PLAIN, Constant, NotClosed
from farpoint.client.plans.skipping.snapshot import Snapshot, StorageKey, storage_key
from farpoint.client.pointer import Pointer, point_at
from farpoint.client.pytorch import increment_versions, inference_mode, is_known_zero
from farpoint.client.transport.storage import Place, Storage
from farpoint.wire.layout import Layout

_DEPTH_MAX = 16


class Materials(NamedTuple):
    """What one replay builds its results from."""

    snapshot: Snapshot
    arguments: Arguments
    storages: list[Storage]
    """The new ones."""


@dataclass(frozen=True, slots=True)
class OldPointer:
    is_argument: bool
    number: int

    def build(self, materials: Materials) -> Any:
        return (materials.arguments if self.is_argument else materials.snapshot).pointers[
            self.number
        ]


@dataclass(frozen=True, slots=True)
class NewPointer:
    number: int
    """Of its storage, which no other pointer shares."""
    layout: Layout
    offset: int
    is_inference: bool
    version: int

    def build(self, materials: Materials) -> Any:
        location = materials.storages[self.number], self.layout, self.offset
        if self.is_inference == torch.is_inference_mode_enabled():
            pointer = point_at(*location)
        else:
            with inference_mode(self.is_inference):
                pointer = point_at(*location)
        if self.version:
            increment_versions([pointer] * self.version)
        return pointer


@dataclass(frozen=True, slots=True)
class Container:
    kind: Any
    keys: tuple[Constant, ...] | None
    items: tuple["Node", ...]

    def build(self, materials: Materials) -> Any:
        items = [item.build(materials) for item in self.items]
        if self.keys is not None:
            return {key.value: item for key, item in zip(self.keys, items, strict=True)}
        return items if self.kind is list else tuple.__new__(self.kind, items)


Node = Constant | OldPointer | NewPointer | Container


class Describer:
    def __init__(self, snapshot: Snapshot, arguments: Arguments) -> None:
        self.new: dict[StorageKey, int] = {}
        self.allocations: list[tuple[Place, int]] = []
        """For each new storage, its place and size."""
        self._snapshot, self._arguments = snapshot, arguments
        self._mutables = {*snapshot.visits, *map(id, arguments.mutables)}

    def describe(self, value: Any, depth: int = 0) -> Node:
        """Raises `NotClosed`."""
        kind = type(value)
        if kind is Pointer:
            return self._describe_pointer(value)
        if kind in PLAIN:
            return Constant.of(value)
        items = None if kind is slice else items_of(value)
        if kind is list or kind is dict:
            items = None if id(value) in self._mutables else items
            self._mutables.add(id(value))
        if items is None or depth > _DEPTH_MAX:
            raise NotClosed(f"it returns a {kind.__qualname__} that a replay cannot build")
        keys = tuple(map(Constant.of, value)) if kind is dict else None
        return Container(kind, keys, tuple(self.describe(item, depth + 1) for item in items))

    def _describe_pointer(self, pointer: Pointer) -> Node:
        for is_argument, table in enumerate((self._snapshot, self._arguments)):
            if (number := table.pointer_numbers.get(id(pointer))) is not None:  # type: ignore[attr-defined]
                return OldPointer(bool(is_argument), number)
        storage, layout, offset = pointer._location
        if storage_key(storage) in self.new:
            raise NotClosed("two of its results or gradients share their memory")
        if not pointer.is_leaf:
            raise NotClosed("it gives a tensor with a graph: return `loss.detach()` instead")
        is_plain = len(vars(pointer)) == 1 and not is_known_zero(pointer) and pointer._base is None
        if not is_plain or pointer.requires_grad or pointer.grad is not None:
            raise NotClosed("it gives a view, a tensor with attributes, or a new parameter")
        number = self.new[storage_key(storage)] = len(self.new)
        self.allocations.append((storage.place, storage.size_bytes))
        version = pytorch.version_of(pointer)
        return NewPointer(number, layout, offset, pointer.is_inference(), version)
