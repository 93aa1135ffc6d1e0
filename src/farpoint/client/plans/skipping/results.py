"""What a call returns and leaves in `.grad`, described so that a replay can build it afresh."""

import functools
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch

from farpoint.client.plans.skipping.arguments import Arguments, items_of
from farpoint.client.plans.skipping.exact import PLAIN, Constant, NotClosed, frozen
from farpoint.client.plans.skipping.snapshot import Snapshot, StorageKey, storage_key
from farpoint.client.plans.skipping.spent_graphs import BuiltNodes, Graph, GraphReader, Rebuilder
from farpoint.client.pointer import Pointer, point_at
from farpoint.client.pytorch import inference_mode, is_known_zero
from farpoint.client.transport.storage import Place, Storage
from farpoint.wire.layout import Layout

_DEPTH_MAX = 16


class Materials(NamedTuple):
    """What one replay builds its results from."""

    snapshot: Snapshot
    arguments: Arguments
    storages: list[Storage]
    """The new ones."""
    with_graphs: dict[int, Pointer]
    """By the number of their storage."""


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

    def build(self, materials: Materials) -> Any:
        if self.number in materials.with_graphs:
            return materials.with_graphs[self.number]
        location = materials.storages[self.number], self.layout, self.offset
        if self.is_inference == torch.is_inference_mode_enabled():
            return point_at(*location)
        with inference_mode(self.is_inference):
            return point_at(*location)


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
Graphs = tuple[tuple[NewPointer, Graph], ...]
"""A result comes after those that its graph leads to."""


def with_graphs(
    results: list[tuple[NewPointer, Rebuilder]], storages: list[Storage]
) -> dict[int, Pointer]:
    pointers: dict[int, Pointer] = {}
    by_root: dict[int, Pointer] = {}
    built = BuiltNodes()
    for new, rebuilder in results:
        make = functools.partial(point_at, storages[new.number], new.layout, new.offset)
        inner = [pointer for root, pointer in by_root.items() if root in rebuilder.forms]
        root = rebuilder.graph.root
        pointers[new.number] = by_root[root] = rebuilder.attach(root, built, make, *inner)
    return pointers


class Describer:
    def __init__(self, snapshot: Snapshot, arguments: Arguments) -> None:
        self.new: dict[StorageKey, int] = {}
        self.allocations: list[tuple[Place, int]] = []
        """For each new storage, its place and size."""
        self._snapshot, self._arguments = snapshot, arguments
        self._graphs: list[tuple[NewPointer, Graph]] = []
        self._reader = GraphReader(snapshot)
        self._mutables = {*snapshot.visits, *map(id, arguments.mutables)}

    @property
    def graphs(self) -> Graphs:
        return tuple(sorted(self._graphs, key=lambda pair: len(pair[1].nodes)))

    def describe(self, value: Any, depth: int = 0) -> Node:
        """Raises `NotClosed`."""
        kind = type(value)
        if kind is Pointer:
            return self._describe_pointer(value)
        if kind in PLAIN:
            return Constant(frozen(value), value)
        items = None if kind is slice else items_of(value)
        if kind is list or kind is dict:
            items = None if id(value) in self._mutables else items
            self._mutables.add(id(value))
        if items is None or depth > _DEPTH_MAX:
            raise NotClosed(f"it returns a {kind.__qualname__} that a replay cannot build")
        keys = tuple(Constant(frozen(key), key) for key in value) if kind is dict else None
        return Container(kind, keys, tuple(self.describe(item, depth + 1) for item in items))

    def _describe_pointer(self, pointer: Pointer) -> Node:
        for is_argument, table in enumerate((self._snapshot, self._arguments)):
            if (number := table.pointer_numbers.get(id(pointer))) is not None:  # type: ignore[attr-defined]
                return OldPointer(bool(is_argument), number)
        storage, layout, offset = pointer._location
        if storage_key(storage) in self.new:
            raise NotClosed("two of its results or gradients share their memory")
        is_plain = len(vars(pointer)) == 1 and not is_known_zero(pointer) and pointer._base is None
        if not is_plain or (
            pointer.is_leaf and (pointer.requires_grad or pointer.grad is not None)
        ):
            raise NotClosed("it gives a view, a tensor with attributes, or a new parameter")
        number = self.new[storage_key(storage)] = len(self.new)
        self.allocations.append((storage.place, storage.size_bytes))
        new = NewPointer(number, layout, offset, pointer.is_inference())
        if pointer.requires_grad:
            self._graphs.append((new, self._reader.read(pointer)))
        return new
