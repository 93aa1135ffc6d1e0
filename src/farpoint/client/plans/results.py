"""What a call leaves behind in Python, described so that a replay can build it afresh."""

from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import torch

from farpoint import errors
from farpoint.client.plans import pytorch
from farpoint.client.plans.arguments import assemble, is_plain_dataclass, items_of
from farpoint.client.plans.call import Call, Origin, Table
from farpoint.client.plans.casts import Cast
from farpoint.client.plans.exact import Identity, frozen, is_local_tensor, is_plain
from farpoint.client.plans.numbers import is_tracked
from farpoint.client.plans.observer import Observer
from farpoint.client.plans.trace import Slot, Trace
from farpoint.client.pointer import Pointer, point_at
from farpoint.client.transport.storage import Storage
from farpoint.wire.instructions import Input
from farpoint.wire.layout import Layout

_DEPTH_MAX = 16


class Materials(NamedTuple):
    """What one replay builds its results from."""

    call: Call
    values: list[Any]
    """The tape's."""
    inputs: list[Any]
    slots: list[Slot]
    new_storages: dict[int, Storage]
    made: dict[int, torch.Tensor]

    def storage(self, slot: int) -> Storage:
        origin = self.slots[slot].origin
        return self.call.storage(origin) if origin else self.new_storages[slot]

    def ids(self, slots: list[int]) -> list[int]:
        return [self.storage(slot).id for slot in slots]


@dataclass(frozen=True, slots=True)
class Constant:
    form: Hashable
    value: Any = field(compare=False)

    def build(self, materials: Materials) -> Any:
        return self.value.clone() if isinstance(self.value, torch.Tensor) else self.value


@dataclass(frozen=True, slots=True)
class OnTape:
    number: int

    def build(self, materials: Materials) -> Any:
        return materials.values[self.number]


@dataclass(frozen=True, slots=True)
class OldPointer:
    origin: Origin

    def build(self, materials: Materials) -> Any:
        return materials.call.pointer(self.origin)


@dataclass(frozen=True, slots=True)
class NewPointer:
    serial: int
    slot: int
    layout: Layout
    offset: int | Input
    has_spent_graph: bool

    def build(self, materials: Materials) -> Any:
        if self.serial not in materials.made:
            offset = self.offset
            if isinstance(offset, Input):
                offset = materials.inputs[offset.index] + offset.plus
            location = materials.storage(self.slot), self.layout, offset
            materials.made[self.serial] = (
                _with_spent_graph(location) if self.has_spent_graph else point_at(*location)
            )
        return materials.made[self.serial]


@dataclass(frozen=True, slots=True)
class Container:
    kind: type
    keys: tuple[Any, ...] | None
    items: tuple["Node", ...]

    def build(self, materials: Materials) -> Any:
        items = [item.build(materials) for item in self.items]
        if self.keys is None or self.kind is dict:
            return assemble(self.kind, self.keys, items)
        record: Any = object.__new__(self.kind)
        vars(record).update(zip(self.keys, items, strict=True))
        return record


Node = Constant | OnTape | OldPointer | NewPointer | Container


class Results(NamedTuple):
    returned: Node
    stores: tuple[tuple[int, int, Node], ...]
    """Assignments: the index of one of the world's watches, a position in it, and the value."""
    moves: tuple[tuple[int, Node], ...]
    """Assignments to `data`, by index among the world's pointers."""
    gradients: tuple[tuple[int, Node], ...]
    """By index among the world's leaves."""
    written: tuple[Origin, ...]
    """The pointers whose version counters rose."""
    kept_slots: frozenset[int]
    """Those that `returned`, `stores` and `moves` name."""
    gradient_slots: frozenset[int]
    names_old_gradients: bool
    casts: tuple[Cast, ...]


class Describer:
    def __init__(self, call: Call, trace: Trace, observer: Observer) -> None:
        self._call, self._trace, self._observer = call, trace, observer
        self._serials: dict[Identity, int] = {}
        self._containers = call.world.containers | set(map(id, call.arguments.containers))
        self._slots: set[int] = set()
        self.names_old_gradients = False

    def take_slots(self) -> frozenset[int]:
        """Those named since this was last called."""
        slots, self._slots = self._slots, set()
        return frozenset(slots)

    def describe(self, value: Any, depth: int = 0) -> Node:
        if is_tracked(value):
            return OnTape(value.number) if value.writer.is_open else self.describe(value.value)
        if type(value) is Pointer:
            return self._describe_pointer(value)
        if is_plain(value):
            return Constant(frozen(value), value)
        if is_local_tensor(value) and not value.requires_grad:
            number = self._observer.number_of(value)
            return Constant(frozen(value), value.clone()) if number is None else OnTape(number)
        contents = vars(value) if is_plain_dataclass(value) else value
        items = items_of(contents)
        is_shared = id(contents) in self._containers and not isinstance(value, tuple)
        if items is None or is_shared or depth > _DEPTH_MAX:
            kind = ("an existing " if is_shared else "a ") + type(value).__name__
            return self._refuse(
                f"it returns or stores {kind}. Give tensors, in new tuples or dicts"
            )
        if isinstance(contents, list | dict):
            self._containers.add(id(contents))
        keys = tuple(contents) if type(contents) is dict else None
        return Container(type(value), keys, tuple(self.describe(item, depth + 1) for item in items))

    def _describe_pointer(self, pointer: Pointer) -> Node:
        if origin := self._call.origin_of_pointer(pointer):
            self.names_old_gradients |= origin[0] is Table.GRADIENTS
            return OldPointer(origin)
        if pointer.requires_grad and (
            pointer.is_leaf or pointer.retains_grad or not pytorch.is_spent(pointer)
        ):
            return self._refuse(
                "a result requires grad. Call backward inside, detach it, or use torch.no_grad"
            )
        if len(vars(pointer)) > 1:
            return self._refuse("a result has attributes of its own. Return those beside it")
        storage, layout, offset = pointer._location
        slot = self._trace.slot_of(storage)
        if slot in self._trace.uploads:
            return self._refuse("a result is an uploaded tensor as it came. Return a clone")
        self._slots.add(slot)
        serial = self._serials.setdefault(Identity(pointer), len(self._serials))
        moving = self._trace.offset_of(storage, offset)
        return NewPointer(serial, slot, layout, moving, pointer.requires_grad)

    def _refuse(self, cause: str) -> Node:
        self._trace.refuse_function(cause)
        return Constant(None, None)


class _SpentGraph(torch.autograd.Function):
    """Stands for a graph that the plan has already run backward through."""

    @staticmethod
    def forward(ctx: Any, anchor: torch.Tensor, location: Any) -> torch.Tensor:
        return point_at(*location)

    @staticmethod
    def backward(ctx: Any, *gradients: Any) -> Any:
        raise errors.PlanError(
            "a plan has already run backward through this tensor's graph: "
            "make every backward call inside the plan, or pass retain_graph=True there"
        )


_ANCHOR = torch.zeros((), device="cpu", requires_grad=True)


def _with_spent_graph(location: Any) -> torch.Tensor:
    with torch.enable_grad():
        pointer: torch.Tensor = _SpentGraph.apply(_ANCHOR, location)  # type: ignore[no-untyped-call]
    return pointer
