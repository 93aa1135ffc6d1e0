"""One site's share of a plan, as it is registered there."""

from collections.abc import Iterator
from typing import Any

from msgspec.structs import replace

from farpoint.client.plans import schedule
from farpoint.client.plans.call import Table
from farpoint.client.plans.results import Results
from farpoint.client.plans.trace import Event, Trace, effects_of
from farpoint.client.transport.storage import Storage
from farpoint.client.transport.stream import Note
from farpoint.wire import frames, limits, tensors
from farpoint.wire import instructions as ins

_WORK_MAX = 256
"""A replay's weight in the backlog, where compiled calls are far cheaper than single ones."""
_COMMAND_BYTES_MAX = limits.COMMAND_BYTES_MAX // 2
"""Half, since a command also carries the rest of its batch."""
_NUMBER_BYTES = 9


class TooLarge(Exception):
    pass


class Program:
    """`held` and `passed` are slots of the trace. Gradients are held, since their ids stay."""

    def __init__(
        self, trace: Trace, site: int, events: list[Event], results: Results, input_count: int
    ) -> None:
        self.place = trace.places[site]
        named = dict.fromkeys(slot for e in events for slot in ins.ids_named(e.instruction))
        self.held: list[int] = []
        self.passed: list[int] = []
        uploaded: list[int] = []
        intermediates: list[int] = []
        for slot in named:
            if origin := trace.slots[slot].origin:
                (self.passed if origin[0] is Table.ARGUMENTS else self.held).append(slot)
            elif slot in trace.uploads:
                uploaded.append(slot)
            elif slot in results.gradient_slots:
                self.held.append(slot)
            else:
                (self.passed if slot in results.kept_slots else intermediates).append(slot)
        twins = _twins(uploaded, trace, events)
        uploaded = [slot for slot in uploaded if slot not in twins]
        self.uploads = [trace.uploads[slot] for slot in uploaded]
        slots = self.held + self.passed + uploaded + intermediates
        numbers = {slot: number for number, slot in enumerate(slots)}
        numbers.update((slot, numbers[first]) for slot, first in twins.items())
        self._register = ins.Register(
            0,
            len(self.held),
            len(self.passed),
            [tensors.packed(layout) for _, layout in self.uploads],
            [_renumbered(event.instruction, numbers) for event in events],
        )
        definitions = list({event.definition: None for event in events if event.definition})
        self._register_note = Note(definitions, size_bytes=len(frames.encode(self._register)))
        self.note = self._replay_note(events, input_count)
        if len(definitions) > limits.DEFINITIONS_MAX // 2:
            raise TooLarge(f"{len(definitions)} kinds of call")
        if self._register_note.size_bytes > _COMMAND_BYTES_MAX:
            raise TooLarge(f"{self._register_note.size_bytes} bytes of instructions")
        self._handle: Storage | None = None

    def registered(self) -> int:
        """The plan's id at the site, which frees it when this object goes."""
        if self._handle is None:
            courier, stream, _ = self.place
            courier.reserve(stream, self._register_note)
            handle = Storage(self.place, 0)
            register = replace(self._register, result=handle.id)
            courier.submit(((stream, register, self._register_note),))
            self._handle, self._register = handle, replace(register, instructions=[])
        return self._handle.id

    def _replay_note(self, events: list[Event], input_count: int) -> Note:
        size_bytes = _NUMBER_BYTES * (len(self.held) + len(self.passed) + input_count + 8)
        size_bytes += sum(layout.span_bytes + _NUMBER_BYTES for layout in self._register.uploads)
        if size_bytes > _COMMAND_BYTES_MAX:
            raise TooLarge(f"{size_bytes} bytes to upload at each call")
        for _, instruction, *_ in events:
            if isinstance(instruction, ins.Send | ins.Receive):
                size_bytes += instruction.layout.elements * instruction.layout.item_bytes
        if size_bytes > limits.VALUE_BYTES_MAX:
            raise TooLarge(f"{size_bytes} bytes of transfers")
        return Note(work=min(len(events), _WORK_MAX), size_bytes=size_bytes)


def programs_of(
    trace: Trace, scalars: list[Any], results: Results, input_count: int
) -> list[Program]:
    events = list(_with_scalars(trace.events, scalars))
    if trace.tickets:
        shares = schedule.by_site(events, len(trace.places))
    else:
        shares = [[e for e in events if e.site == site] for site in range(len(trace.places))]
    return [
        Program(trace, site, share, results, input_count)
        for site, share in enumerate(shares)
        if share
    ]


def _twins(uploaded: list[int], trace: Trace, events: list[Event]) -> dict[int, int]:
    """Maps each repeat of an index that nothing writes, as in `x[rows], y[rows]`, to the first."""
    indices = [slot for slot in uploaded if trace.uploads[slot][1].dtype == "int64"]
    written = {
        call.operands[at]
        for _, call, definition, _ in (events if len(indices) > 1 else ())
        if definition and isinstance(call, ins.Call)
        for at in effects_of(definition)[0]
    }
    firsts: dict[object, int] = {}
    pairs = ((s, firsts.setdefault(trace.uploads[s], s)) for s in indices if s not in written)
    return {slot: first for slot, first in pairs if slot != first}


def _with_scalars(events: list[Event], scalars: list[Any]) -> Iterator[Event]:
    start = 0
    for event in events:
        if event.scalar_count:
            own = scalars[start : start + event.scalar_count]
            start += event.scalar_count
            yield event._replace(instruction=replace(event.instruction, scalars=own))
        else:
            yield event


def _renumbered(instruction: ins.PlanInstruction, numbers: dict[int, int]) -> ins.PlanInstruction:
    match instruction:
        case ins.Call():
            operands = [numbers[slot] for slot in instruction.operands]
            results = [numbers[slot] for slot in instruction.results]
            return replace(instruction, operands=operands, results=results)
        case ins.Send() | ins.LoadGenerator():
            return replace(instruction, operand=numbers[instruction.operand])
        case ins.Upload() | ins.Receive() | ins.SaveGenerator():
            return replace(instruction, result=numbers[instruction.result])
    return instruction
