"""What a call returns and leaves in `.grad`, described so that a replay can build it afresh."""

import functools
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import torch

from farpoint.client.plans.skipping import pytorch
from farpoint.client.plans.skipping.arguments import Arguments, items_of
from farpoint.client.plans.skipping.exact import PLAIN, NotClosed, frozen
from farpoint.client.plans.skipping.snapshot import Snapshot, StorageKey, storage_key
from farpoint.client.pointer import Pointer, point_at
from farpoint.client.pytorch import inference_mode, is_known_zero
from farpoint.client.transport.storage import Place, Storage
from farpoint.wire.layout import Layout

_DEPTH_MAX = 16


class Graph(NamedTuple):
    """One that a call has already run backward through."""

    name: str
    error: str
    """What another backward pass raises."""
    leaves: tuple[int, ...]
    """Positions among the snapshot's pointers."""


class Materials(NamedTuple):
    """What one replay builds its results from."""

    snapshot: Snapshot
    arguments: Arguments
    storages: list[Storage]
    """The new ones."""
    graphs: dict[tuple[int, ...], torch.Tensor]
    """Kept with the snapshot: for some of its pointers, a tensor whose graph leads to them."""


@dataclass(frozen=True, slots=True)
class Constant:
    form: Hashable
    value: Any = field(compare=False)

    def build(self, materials: Materials) -> Any:
        return self.value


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
    spent_graph: Graph | None

    def build(self, materials: Materials) -> Any:
        location = materials.storages[self.number], self.layout, self.offset
        if self.spent_graph:
            return _with_spent_graph(location, self.spent_graph, materials)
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


class Describer:
    def __init__(self, snapshot: Snapshot, arguments: Arguments) -> None:
        self.new: dict[StorageKey, int] = {}
        self.allocations: list[tuple[Place, int]] = []
        """For each new storage, its place and size."""
        self._snapshot, self._arguments = snapshot, arguments
        self._graphs: list[tuple[Any, set[Any]]] = []
        self._mutables = {*snapshot.visits, *map(id, arguments.mutables)}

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
        return NewPointer(number, layout, offset, pointer.is_inference(), self._graph_of(pointer))

    def _graph_of(self, pointer: Pointer) -> Graph | None:
        if not pointer.requires_grad:
            return None
        error, leaves, reached = pytorch.spent_graph_of(pointer)
        if any(root in reached or pointer.grad_fn in nodes for root, nodes in self._graphs):
            raise NotClosed("one of its results can still be differentiated by another")
        self._graphs.append((pointer.grad_fn, reached))
        numbers = {self._snapshot.pointer_numbers.get(id(leaf), -1) for leaf in leaves}
        if not error or -1 in numbers:
            raise NotClosed("it returns a tensor whose graph a replay cannot stand in for")
        return Graph(type(pointer.grad_fn).__name__, error, tuple(sorted(numbers)))


class SpentGraph(torch.autograd.Function):
    """Stands for a graph that the call has already run backward through."""

    @staticmethod
    def forward(ctx: Any, error: str, location: Any, *sources: torch.Tensor) -> torch.Tensor:
        ctx.error = error
        return point_at(*location) if location else torch.zeros((), device="cpu")

    @staticmethod
    def backward(ctx: Any, *gradients: Any) -> Any:
        raise RuntimeError(ctx.error)


@functools.cache
def _named(name: str) -> Any:
    function: Any = type(name, (SpentGraph,), {})
    pytorch.name_nodes(function, name)
    return function.apply


def _with_spent_graph(location: Any, graph: Graph, materials: Materials) -> Any:
    apply = _named(graph.name)
    with inference_mode(False):  # which also switches grad mode on
        if (source := materials.graphs.get(graph.leaves)) is None:
            pointers = map(materials.snapshot.pointers.__getitem__, graph.leaves)
            source = materials.graphs[graph.leaves] = apply(graph.error, None, *pointers)
        return apply(graph.error, location, source)
