"""A recording as its site keeps it."""

import itertools
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch
from msgspec import Raw
from msgspec.structs import replace

from farpoint.client.plans.matching import room
from farpoint.client.plans.matching.pattern import Pattern
from farpoint.client.plans.matching.schedule import Placement
from farpoint.client.plans.matching.trace import (
    NO_DEFINITION,
    Integers,
    Mask,
    Other,
    Outline,
    Trace,
    effects_of,
)
from farpoint.client.transport.courier import Courier
from farpoint.client.transport.holding import Carried
from farpoint.client.transport.storage import Place, Storage
from farpoint.client.transport.stream import Note
from farpoint.wire import frames, limits, plan_costs
from farpoint.wire import instructions as ins

_WORK_MAX = 256
"""A replay's weight in the backlog, where compiled calls are far cheaper than single ones."""
_COMMAND_BYTES_MAX = limits.COMMAND_BYTES_MAX // 2
"""Half, since a command also carries the rest of its batch."""
_EXCHANGE_BYTES_MAX = limits.CREDIT_BYTES // 2
"""The credit that an exchange takes at most, so that the next call is issued while it runs."""
_NUMBER_BYTES = 9
_NO_DEVICE = torch.device("meta")


class TooLarge(Exception):
    pass


class Program:
    """It never changes once it is made, and its site frees it when it goes."""

    def __init__(
        self,
        trace: Trace,
        pattern: Pattern,
        is_held: Mask,
        is_spent: Mask,
        placement: Placement,
        order: Callable[[], list[int]],
    ) -> None:
        """`order` gives nothing if the instructions keep theirs."""
        outline = trace.outline
        self.stream, self.pattern = trace.stream, pattern
        self.is_held = is_held = is_held & ~is_spent
        self.placement = placement
        self.draws = any(effects_of(each)[1] for each in outline.definitions.values()) or any(
            isinstance(other, ins.LoadGenerator) for other in outline.others
        )
        """Whether it moves its site's generator."""
        is_bound = trace.is_output | ~outline.is_created
        self.held, self.passed = np.flatnonzero(is_held), np.flatnonzero(is_bound & ~is_held)
        self.uploads: list[int] = []
        """Indices among a trace's."""
        slots = self._renumbered(trace, is_bound)
        key = slots.tobytes(), pattern.key, placement
        if outline.last_body[0] != key:
            indices = order()
            body = _body(outline, slots, pattern, placement, indices)
            outline.last_body = key, body, np.array(indices, np.int64)
        instructions: Any = outline.last_body[1]
        self.peak_bytes = room.peak_bytes(trace, outline.last_body[2])
        layouts = [trace.uploads[index].layout for index in self.uploads]
        counts, spent = (len(self.held), len(self.passed)), slots[is_spent].tolist()
        self._register = ins.Register(0, *counts, layouts, instructions, spent)
        lengths = (outline.rows[:, 1:] @ [2, 1, 1]).tolist()
        self.due_bytes = plan_costs.charge_bytes(len(lengths), len(self.held), lengths) + sum(
            min(each.span_bytes, plan_costs.KEPT_UPLOAD_BYTES_MAX) for each in layouts
        )
        """The most that registering it will take of the site's allowance."""
        self.note = self._replay_note(outline)
        self._definitions = list(outline.definitions.values())
        self._size_bytes = len(frames.encode(self._register))
        if (
            len(outline.rows) > limits.PLAN_INSTRUCTIONS_MAX
            or len(self._definitions) > limits.DEFINITIONS_MAX // 2
            or self._size_bytes > _COMMAND_BYTES_MAX
        ):
            raise TooLarge
        self._handle: Storage | None = None

    def fits(self, extra_bytes: int = 0) -> bool:
        """Whether its site has ample room for all that it makes, and for this much more."""
        return room.fits(self.stream, self.peak_bytes + extra_bytes)

    def register(self, courier: Courier) -> int:
        """Its id at the site. The first call must be on the loop."""
        if self._handle is None:
            self._handle = Storage(Place(courier, self.stream, _NO_DEVICE), 0, is_plan=True)
            note = Note(self._definitions, size_bytes=self._size_bytes)
            register = replace(self._register, result=self._handle.id)
            self.stream.add_plan(register, note, self.due_bytes)
            self._register.instructions, self.due_bytes = [], 0
        return self._handle.id

    def _renumbered(self, trace: Trace, is_bound: Mask) -> Integers:
        """For each of the outline's slots, the site's: held, passed, uploaded, and the rest."""
        outline = trace.outline
        slot_of = dict(zip(trace.ids.tolist(), range(len(trace.ids)), strict=True))
        uploaded = [slot_of[upload.result] for upload in trace.uploads]
        twins = {}
        blanks = (other for other in outline.others if isinstance(other, ins.Upload))
        for index, blank in enumerate(blanks):
            pair = uploaded[index], uploaded[blank.start]
            if blank.start == index or any(map(outline.is_written, pair)):
                self.uploads.append(index)
            else:
                twins[pair[0]] = pair[1]
        is_rest = ~is_bound
        is_rest[uploaded] = False
        sent = np.array([uploaded[index] for index in self.uploads], np.int64)
        ordered = np.concatenate([self.held, self.passed, sent, np.flatnonzero(is_rest)])
        slots = np.empty(len(is_bound), np.int64)
        slots[ordered] = np.arange(len(ordered))
        slots[list(twins)] = slots[list(twins.values())]
        return slots

    def _replay_note(self, outline: Outline) -> Note:
        numbers = 2 * len(self.held) + len(self.passed) + self.pattern.input_count + 8
        size_bytes = _NUMBER_BYTES * numbers
        size_bytes += sum(layout.span_bytes + _NUMBER_BYTES for layout in self._register.uploads)
        carried = Carried()
        for each in outline.others:
            if isinstance(each, ins.Send | ins.Receive):
                carried.add(each, each.layout.elements * each.layout.item_bytes)
        carried_bytes = carried.sent_bytes + carried.received_bytes
        if size_bytes > _COMMAND_BYTES_MAX or carried_bytes > limits.VALUE_BYTES_MAX:
            raise TooLarge
        self.received_bytes = carried.received_bytes
        size_bytes += carried.total_bytes - 2 * carried.exchanged_bytes
        size_bytes += min(2 * carried.exchanged_bytes, _EXCHANGE_BYTES_MAX)
        return Note(work=min(len(outline.rows), _WORK_MAX), size_bytes=size_bytes)


def _body(
    outline: Outline, slots: Integers, pattern: Pattern, placement: Placement, order: list[int]
) -> Raw:
    """The instructions, encoded one by one."""
    calls = itertools.starmap(
        ins.Call, outline.walk(slots[outline.slots].tolist(), pattern.numbers())
    )
    others, tickets = iter(outline.others), iter(placement.tickets)
    body = [
        frames.encode(call)
        if call.definition != NO_DEFINITION
        else _filled(next(others), call, tickets)
        for call in calls
    ]
    body = list(filter(None, map(body.__getitem__, order) if order else body))
    return Raw(frames.array_of(len(body), b"".join(body)))


def _filled(blank: Other, call: ins.Call, tickets: Iterator[int]) -> bytes:
    """Empty for an upload, which comes with the replay."""
    if isinstance(blank, ins.Send):
        blank = replace(blank, operand=call.operands[0], offset=call.offsets[0])
    elif isinstance(blank, ins.LoadGenerator):
        blank = replace(blank, operand=call.operands[0])
    else:
        blank = replace(blank, result=call.results[0])
    if isinstance(blank, ins.Send | ins.Receive):
        blank.ticket = next(tickets)
    return b"" if isinstance(blank, ins.Upload) else frames.encode(blank)
