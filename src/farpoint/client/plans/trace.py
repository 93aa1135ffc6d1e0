"""The instructions that one run of a function issued, with slot numbers in place of ids."""

import functools
import sys
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch
from msgspec.structs import replace

from farpoint.client.plans.call import Call, Origin
from farpoint.client.plans.source import users_line
from farpoint.client.plans.tape import TapeWriter, Unsupported, deeply_frozen
from farpoint.client.plans.world import StorageKey, storage_key
from farpoint.client.transport.storage import Place, Storage
from farpoint.client.transport.stream import Definition, Note
from farpoint.wire import frames, limits, operations, tensors
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.signature import Signature

_decode_signature: frames.Decoder[Signature] = frames.Decoder(Signature)
_CAUSES: dict[type, str] = {
    ins.Seed: "it seeds the generators. Do that before the call",
    ins.Fetch: "it reads a value from a site. Return the pointer, and read it after the call",
    ins.Measure: "a shape depends on values. Use a mask with torch.where, or a fixed shape",
}


@dataclass(frozen=True, slots=True)
class Refusal:
    """Why a function runs op by op."""

    line: str
    cause: str
    may_pass: bool = False
    """The next recording may well succeed."""

    def __str__(self) -> str:
        return f"{self.line}: {self.cause}"


class Event(NamedTuple):
    site: int
    instruction: ins.PlanInstruction
    """A call's scalars are not here but in `Trace.scalars`."""
    definition: Definition | None = None
    scalar_count: int = 0


class Slot(NamedTuple):
    site: int
    origin: Origin | None
    """None if the function created it."""
    size_bytes: int


@functools.lru_cache(maxsize=4096)
def effects_of(definition: Definition) -> tuple[tuple[int, ...], bool]:
    """The operands that a call writes, and whether it may draw random numbers."""
    signature = _decode_signature(definition.signature)
    operation = operations.lookup(signature.operation)
    return operation.written(signature.arguments), operation.random


class MovingStorage(Storage):
    """A second handle on a storage, for the views whose offset follows a value on the tape."""

    __slots__ = ("number", "real", "token")

    def __init__(self, storage: Storage, trace: "Trace", number: int) -> None:
        self.real: Storage = storage.real if type(storage) is MovingStorage else storage
        self.place, self.size_bytes, self.id = storage.place, storage.size_bytes, storage.id
        self.token, self.number = trace.token, number


class Trace:
    """An `issue.Tracer`. It holds no storage, so it changes no object's lifetime."""

    def __init__(self, call: Call, writer: TapeWriter, line: str) -> None:
        self.token = object()
        self.places: list[Place] = []
        self.slots: list[Slot] = []
        self.events: list[Event] = []
        self.scalars: list[Any] = []
        self.offsets: dict[int, int] = {}
        """By the number of a value on the tape: the index of its `Input`."""
        self.uploads: dict[int, tuple[int, Layout]] = {}
        """By slot: the number of the CPU tensor on the tape, and its layout there."""
        self.tickets: dict[int, int] = {}
        self.refusal: Refusal | None = None
        self.consultations: list[tuple[object, Callable[..., object], tuple[object, ...]]] = []
        self.local_numbers: dict[tuple[int, Layout], int] = {}
        """The CPU tensors on the tape, by address and layout."""
        self.recent_uploads: list[int | None] = []
        self._call = call
        self._line = line
        self._writer = writer
        self._thread = threading.get_ident()
        self._derived: set[StorageKey] = set()
        """What other threads have computed from the function's tensors."""
        self._sites: dict[object, int] = {}
        self._slot_numbers: dict[StorageKey, int] = {}

    def refuse(self, cause: str) -> None:
        """For the line that is running now. The first cause stands."""
        self.refusal = self.refusal or Refusal(users_line(), cause)

    def refuse_function(self, cause: str) -> None:
        self.refusal = self.refusal or Refusal(self._line, cause)

    def issued(
        self, place: Place, instruction: ins.Instruction, note: Note, storages: Sequence[Storage]
    ) -> None:
        if self.refusal:
            return
        if threading.get_ident() != self._thread:
            self._check_other_thread(instruction, note, list(map(storage_key, storages)))
        elif len(self.events) >= limits.PLAN_INSTRUCTIONS_MAX:
            self.refuse(f"it has over {limits.PLAN_INSTRUCTIONS_MAX} operations. Plan a part of it")
        elif isinstance(instruction, ins.Call):
            self._add_call(place, instruction, note.definitions[0], storages)
        elif isinstance(instruction, ins.PlanInstruction) and type(instruction) not in _CAUSES:
            self.events.append(Event(self._site(place), self._renumbered(instruction, storages)))
        else:
            kind = type(instruction)
            self.refuse(_CAUSES.get(kind, f"it asks a site to {kind.__name__}. Do that outside"))

    def uploaded(self, tensor: torch.Tensor, storage: Storage) -> None:
        if self.refusal or threading.get_ident() != self._thread:
            return
        layout = tensors.layout_of(tensor)
        number = self.local_numbers.get((tensor.data_ptr(), layout))
        self.recent_uploads.append(number)
        pieces = max(-(-storage.size_bytes // limits.PLAN_UPLOAD_BYTES_MAX), 1)
        if number is not None:
            del self.events[-pieces:]
            self.uploads[self.slot_of(storage)] = number, layout
        elif pieces > 1:
            self.refuse("it builds and uploads a large tensor. Upload that before the call")

    def consulted(self, answer: object, function: Callable[..., object], *args: object) -> None:
        # A replay calls this very object, where the guards would accept any that looks alike.
        module = sys.modules.get(getattr(function, "__module__", None) or "")
        if getattr(module, getattr(function, "__name__", ""), None) is not function:
            self.refuse("it consults a method or an inner function. Use a module's function")
            return
        try:
            self.consultations.append((deeply_frozen(answer), function, args))
            self._writer.check(self._writer.add(answer, function, *args), deeply_frozen)
        except Unsupported as error:
            self.refuse(f"what it consults takes or gives a {error}. Use plain values")

    def slot_of(self, storage: Storage) -> int:
        key = storage_key(storage)
        if key not in self._slot_numbers:
            origin = self._call.origin_of(key)
            if origin is None:
                self.refuse("it uses a pointer that no guard covers. Pass that as an argument")
            self._add_slot(storage, origin)
        return self._slot_numbers[key]

    def uses(self, storage: Storage) -> bool:
        return storage_key(storage) in self._slot_numbers

    def offset_of(self, storage: Storage, offset: int) -> int | ins.Input:
        number = self.number_behind(storage)
        if number is None:
            return offset
        index = self.offsets.setdefault(number, len(self.offsets))
        return ins.Input(index, offset - self._writer.values[number])

    def number_behind(self, storage: Storage) -> int | None:
        """The value on the tape that the offsets of this handle's views follow."""
        if type(storage) is MovingStorage and storage.token is self.token:
            return storage.number
        return None

    def _check_other_thread(
        self, instruction: ins.Instruction, note: Note, keys: list[StorageKey]
    ) -> None:
        """It may be working for the function. Reading is harmless until a value comes back."""
        is_ours = [
            key in self._slot_numbers or self._call.origin_of(key) is not None for key in keys
        ]
        if not any(is_ours) and self._derived.isdisjoint(keys):
            return
        if isinstance(instruction, ins.Call):
            written = effects_of(note.definitions[0])[0]
            self._derived.update(
                [keys[index] for index in written], keys[len(instruction.operands) :]
            )
            if not any(is_ours[index] for index in written):
                return
        self.refuse_function("another thread uses its tensors. Plan each thread's part")

    def _site(self, place: Place) -> int:
        site = self._sites.setdefault(place.stream, len(self.places))
        if site == len(self.places):
            self.places.append(place)
            if place.courier is not self.places[0].courier:
                self.refuse("it uses two sessions. Write one plan for each")
        return site

    def _add_slot(self, storage: Storage, origin: Origin | None) -> int:
        slot = self._slot_numbers.setdefault(storage_key(storage), len(self.slots))
        if slot == len(self.slots):
            size_bytes = 0 if origin else storage.size_bytes
            self.slots.append(Slot(self._site(storage.place), origin, size_bytes))
        return slot

    def _add_call(
        self, place: Place, call: ins.Call, definition: Definition, storages: Sequence[Storage]
    ) -> None:
        operands = storages[: len(call.operands)]
        offsets: list[Any] = list(call.offsets)
        if MovingStorage in map(type, operands):
            offsets = list(map(self.offset_of, operands, offsets))
        renumbered = ins.Call(
            call.definition,
            list(map(self.slot_of, operands)),
            offsets,
            [],
            [self._add_slot(storage, None) for storage in storages[len(operands) :]],
        )
        self.scalars += call.scalars
        self.events.append(Event(self._site(place), renumbered, definition, len(call.scalars)))

    def _renumbered(
        self, instruction: ins.PlanInstruction, storages: Sequence[Storage]
    ) -> ins.PlanInstruction:
        if isinstance(instruction, ins.Send | ins.Receive):
            ticket = self.tickets.setdefault(instruction.ticket, len(self.tickets))
            instruction = replace(instruction, ticket=ticket)
        if isinstance(instruction, ins.Send):
            assert isinstance(instruction.offset, int)
            offset = self.offset_of(storages[0], instruction.offset)
            instruction = replace(instruction, offset=offset)
        if isinstance(instruction, ins.Send | ins.LoadGenerator):
            return replace(instruction, operand=self.slot_of(storages[0]))
        if isinstance(instruction, ins.Upload | ins.Receive | ins.SaveGenerator):
            return replace(instruction, result=self._add_slot(storages[0], None))
        return instruction
