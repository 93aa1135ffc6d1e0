"""One stream's share of a segment: an outline that may repeat, and the values that fill it."""

import functools
from array import array
from collections.abc import Callable, Hashable, Iterator, MutableMapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from msgspec import Raw
from msgspec.structs import replace
from numpy.typing import NDArray

from farpoint.client.transport.holding import Columns, Held, Part, definitions_in
from farpoint.client.transport.stream import Definition, Stream
from farpoint.wire import frames, operations
from farpoint.wire import instructions as ins
from farpoint.wire.signature import Signature

Integers = NDArray[np.int64]
Mask = NDArray[np.bool_]
"""One truth value for each slot."""
Other = ins.Upload | ins.Send | ins.Receive | ins.SaveGenerator | ins.LoadGenerator

NO_DEFINITION = -1
_TWIN_BYTES_MIN = 16
"""Shorter indices are too often equal by chance."""

_decode_signature: frames.Decoder[Signature] = frames.Decoder(Signature)
decode_numbers: frames.Decoder[list[Any]] = frames.Decoder(list[int | float])


@functools.lru_cache(maxsize=4096)
def effects_of(definition: Definition) -> tuple[tuple[int, ...], bool]:
    """The operands that a call writes, and whether it may draw random numbers."""
    signature = _decode_signature(definition.signature)
    operation = operations.lookup(signature.operation)
    return operation.written(signature.arguments), operation.random


class Form(NamedTuple):
    """All of a segment but its ids, numbers, tickets and uploaded bytes."""

    rows: bytes
    """As `Columns.forms`. An instruction that is no call has `NO_DEFINITION`."""
    others: bytes
    """Those instructions, encoded with blanks. An upload's `start` is its first twin's index."""
    first_uses: bytes
    """For each use of an id, the position of that id's first use."""


class Outline:
    """A form, ready for building programs. Slots number its ids in the order of first use."""

    def __init__(self, form: Form, others: list[Other], definitions: dict[int, Definition]) -> None:
        self.others = others
        self.rows = np.frombuffer(form.rows, np.int64).reshape(-1, 4)
        used = set(self.rows[:, 0].tolist()) - {NO_DEFINITION}
        self.definitions = {number: definitions[number] for number in sorted(used)}
        first_uses = np.frombuffer(form.first_uses, np.int64)
        is_first = first_uses == np.arange(len(first_uses))
        self.firsts = np.flatnonzero(is_first)
        self.slots: Integers = (np.cumsum(is_first) - 1)[first_uses]
        """For each use of an id."""
        self.is_created: Mask = _second_of_each_pair(self.rows[:, [1, 3]])[self.firsts]
        self.is_scalar = _second_of_each_pair(self.rows[:, [1, 2]])
        """For each number. The others are offsets."""
        self.last_body: tuple[Hashable, Raw, Integers] = None, Raw(), np.empty(0, np.int64)
        """The latest program's instructions and order, which the next site is likely to get too."""

    def walk(
        self, slots: list[int], numbers: list[Any]
    ) -> Iterator[tuple[int, list[int], list[Any], list[Any], list[int]]]:
        """Each instruction's definition, operands, offsets, scalars and results."""
        operands, results = _cut_in_pairs(slots, self.rows[:, [1, 3]])
        offsets, scalars = _cut_in_pairs(numbers, self.rows[:, [1, 2]])
        return zip(self.rows[:, 0].tolist(), operands, offsets, scalars, results, strict=True)

    def is_written(self, slot: int) -> bool:
        """Whether some call changes it in place."""
        counts = self.rows[:, 1] + self.rows[:, 3]
        starts, uses = np.cumsum(counts) - counts, np.flatnonzero(self.slots == slot)
        users = np.searchsorted(starts, uses, "right") - 1
        pairs = zip(self.rows[users, 0].tolist(), (uses - starts[users]).tolist(), strict=True)
        return any(
            key != NO_DEFINITION and operand in effects_of(self.definitions[key])[0]
            for key, operand in pairs
        )


def _cut_in_pairs(values: list[Any], counts: Integers) -> list[Iterator[list[Any]]]:
    """Lazily, since many lists that are alive together bring on Python's full collections."""
    ends = [0, *np.cumsum(counts).tolist()]
    return [map(values.__getitem__, map(slice, ends[at::2], ends[at + 1 :: 2])) for at in (0, 1)]


def _second_of_each_pair(counts: Integers) -> Mask:
    return np.repeat(np.tile([False, True], len(counts)), counts.ravel())


@dataclass(slots=True, eq=False)
class Trace:
    stream: Stream
    outline: Outline
    ids: Integers
    """For each slot."""
    is_output: Mask
    """Created and still alive."""
    is_spent: Mask
    """Made before it, and freed."""
    numbers: bytes
    """Encoded as one list."""
    uploads: list[ins.Upload]
    tickets: list[int]
    ahead: list[Held]
    """Uploads that outlive the segment or come in pieces. They depend on nothing, so go first."""
    dropped: list[int]
    """Frees of ids that no instruction here names."""

    @property
    def key(self) -> Hashable:
        return self.stream, self.outline, self.is_output.tobytes()


def trace_of(
    stream: Stream,
    parts: list[Part],
    outlines: MutableMapping[Form, Outline],
    kept: set[int] | None = None,
) -> Trace:
    """With `kept`, all else that it creates counts as freed, and the frees in it are ignored."""
    columns, others = Columns(), _Others()
    for part in parts:
        if isinstance(part, int):
            columns.frees.append(part)
        elif not isinstance(part, Held):
            columns.frees.frombytes(part.frees)
    freed = set(columns.frees)
    listed, is_listed_alive = (freed, False) if kept is None else (kept, True)
    for part in parts:
        if isinstance(part, Held):
            others.add(part, columns, lambda key: (key in listed) == is_listed_alive)
        elif not isinstance(part, int):
            columns.add_run(part)
    uses = _integers(columns.ids)
    _, firsts, inverse = np.unique(uses, return_index=True, return_inverse=True)
    form = Form(columns.forms.tobytes(), frames.encode(others.blanks), firsts[inverse].tobytes())
    if (outline := outlines.get(form)) is None:
        outline = outlines[form] = Outline(form, others.blanks, definitions_in(parts))
    ids = uses[outline.firsts]
    named = ids.tolist()
    is_alive = np.frombuffer(bytes(map(listed.__contains__, named)), np.bool_) == is_listed_alive
    return Trace(
        *(stream, outline, ids, outline.is_created & is_alive),
        ~(outline.is_created | is_alive) & (kept is None),
        frames.array_of(len(outline.is_scalar), columns.numbers),
        *(others.uploads, others.tickets, others.ahead),
        dropped=list(freed.difference(named)),
    )


def ranks_of_tickets(traces: list[Trace]) -> list[tuple[int, ...]]:
    """Each one's tickets, as their places among those of all."""
    used = sorted({ticket for trace in traces for ticket in trace.tickets})
    rank = dict(zip(used, range(len(used)), strict=True)).__getitem__
    return [tuple(map(rank, trace.tickets)) for trace in traces]


def _integers(words: "array[int]") -> Integers:
    return np.frombuffer(words, np.int64) if words else np.empty(0, np.int64)


class _Others:
    """Collects the instructions that came through Python."""

    def __init__(self) -> None:
        self.blanks: list[Other] = []
        self.uploads: list[ins.Upload] = []
        self.tickets: list[int] = []
        self.ahead: list[Held] = []
        self._twins: dict[object, int] = {}

    def add(self, held: Held, columns: Columns, outlives: Callable[[int], bool]) -> None:
        item = held.instruction
        if isinstance(item, ins.Call):
            return columns.add_call(item)
        assert isinstance(item, Other)
        if isinstance(item, ins.Upload):
            if len(item.data) < item.layout.span_bytes or outlives(item.result):
                return self.ahead.append(held)
            self.blanks.append(ins.Upload(0, item.layout, b"", self._first_twin(item)))
            self.uploads.append(item)
        elif isinstance(item, ins.Send):
            self.blanks.append(replace(item, operand=0, offset=0, ticket=0))
            self.tickets.append(item.ticket)
        elif isinstance(item, ins.Receive):
            self.blanks.append(replace(item, result=0, ticket=0))
            self.tickets.append(item.ticket)
        else:
            self.blanks.append(type(item)(0))
        if isinstance(item, ins.Send | ins.LoadGenerator):
            columns.forms.extend((NO_DEFINITION, 1, 0, 0))
            columns.ids.append(item.operand)
            columns.numbers += frames.encode(getattr(item, "offset", 0))
        else:
            columns.forms.extend((NO_DEFINITION, 0, 0, 1))
            columns.ids.append(item.result)

    def _first_twin(self, upload: ins.Upload) -> int:
        """`x[rows], y[rows]` uploads one index twice."""
        if upload.layout.dtype != "int64" or len(upload.data) < _TWIN_BYTES_MIN:
            return len(self.uploads)
        return self._twins.setdefault((upload.layout, upload.data), len(self.uploads))
