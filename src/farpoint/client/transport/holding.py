"""Holds back what a planned call issues, so that a replay can go in its place.

Held instructions have come through the courier's queue, so they already have their place in their
streams, and only the loop touches them. A segment is what one call has issued since its last cut,
at all its sites, with the frees that came meanwhile. Anything else for one of those streams sends
the whole segment first. So nothing overtakes it, and nothing that was sent can be waiting for it.
"""

from array import array
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import get_args

import msgspec

from farpoint.client.transport.stream import Definition, Note, Run, Stream
from farpoint.wire import frames, limits
from farpoint.wire import instructions as ins

CALLS_MAX = 65_536
_CARRIED_BYTES_MAX = limits.CREDIT_BYTES // 4
"""Of uploads and transfers for one stream. What is held takes no credit until it is sent."""
_EXCHANGED_BYTES_MAX = limits.VALUE_BYTES_MAX // 3
"""Each way. Up to this much is left out of that count, if the site has room for it."""
_REPLAYS_AHEAD = 4
"""Credit lets three replays of an exchange be under way, and one packs copies of what it sends."""
_STALLED_S = limits.HOLD_S / 2
_HOLDABLE = frozenset(get_args(ins.PlanInstruction)) - {ins.Seed}

_decode_run: frames.Decoder[list[int | ins.Call]] = frames.Decoder(list[int | ins.Call])


class Held(msgspec.Struct):
    stream: Stream
    instruction: ins.Instruction
    note: Note
    hold: "Hold"


Part = Held | Run | int
Segment = dict[Stream, list[Part]]


@dataclass(slots=True)
class Carried:
    """What a segment's instructions move to and from one site."""

    sent_bytes: int = 0
    received_bytes: int = 0
    other_bytes: int = 0

    def add(self, instruction: object, size_bytes: int) -> None:
        if type(instruction) is ins.Send:
            self.sent_bytes += size_bytes
        elif type(instruction) is ins.Receive:
            self.received_bytes += size_bytes
        else:
            self.other_bytes += size_bytes

    @property
    def total_bytes(self) -> int:
        return self.sent_bytes + self.received_bytes + self.other_bytes

    @property
    def exchanged_bytes(self) -> int:
        return min(self.sent_bytes, self.received_bytes, _EXCHANGED_BYTES_MAX)

    def is_full_for(self, stream: Stream) -> bool:
        uncounted_bytes = 2 * min(self.exchanged_bytes, _early_bytes_max(stream))
        return self.total_bytes - uncounted_bytes >= _CARRIED_BYTES_MAX


def has_room_for(stream: Stream, received_bytes: int) -> bool:
    """Whether one replay may bring a site this much. All of it may come before it is needed."""
    return received_bytes <= _CARRIED_BYTES_MAX + _early_bytes_max(stream)


def _early_bytes_max(stream: Stream) -> int:
    """A power of two, so that segments end at the same call while the site's use wavers."""
    return 1 << (stream.spare_bytes // _REPLAYS_AHEAD).bit_length() >> 1


class Hold:
    """One call's use of one session. It is queued before the call's first entry and after its last.

    The loop owns all its attributes, but the calling thread sets `is_over` and drops `log`.
    """

    def __init__(self, calls_max: int, *, keeps_log: bool) -> None:
        self.calls_max = calls_max
        """A call that is too slow to be held whole is cut by count, so that its segments repeat."""
        self.segment: Segment = {}
        self.log: Segment | None = {} if keeps_log else None
        """All its segments as one. None once it has issued something that cannot be held."""
        self.calls = 0
        self.carried: defaultdict[Stream, Carried] = defaultdict(Carried)
        self.first_at = self.last_at = 0.0
        self.has_begun = self.has_ended = self.is_over = False

    def expected_streams(self) -> Iterable[Stream]:
        """Their frees are held from the start, as those of the gradients that a step replaces."""
        return ()

    def send(self, segment: Segment) -> None:
        """Add the parts to their streams, or something that has the same effect."""
        raise NotImplementedError

    def overran(self, calls: int) -> None:
        """Time cut a segment of this many calls, while more were coming."""


class Columns:
    """A stream's calls and frees, split into what repeats and what does not.

    `repeats` writes the same for the calls that it queues. All but `numbers` are 64-bit words.
    """

    def __init__(self) -> None:
        self.forms = array("q")
        """For each: its definition's number, and its counts of operands, scalars and results."""
        self.ids = array("q")
        self.numbers = bytearray()
        """The offsets and then the scalars of each, encoded."""
        self.frees = array("q")

    def add_run(self, run: Run) -> None:
        self.forms.frombytes(run.forms)
        self.ids.frombytes(run.ids)
        self.numbers += run.numbers

    def add_call(self, call: ins.Call) -> None:
        counts = len(call.operands), len(call.scalars), len(call.results)
        self.forms.extend((call.definition, *counts))
        self.ids.extend(call.operands + call.results)
        self.numbers += b"".join(map(frames.encode, call.offsets + call.scalars))


def send_as_issued(stream: Stream, parts: list[Part]) -> None:
    for part in parts:
        if isinstance(part, int):
            stream.free(part)
        elif isinstance(part, Held):
            stream.add(part.instruction, part.note)
        else:
            stream.add_run(part)


def definitions_in(parts: list[Part]) -> dict[int, Definition]:
    notes = (part.note if isinstance(part, Held) else part for part in parts if not _is_free(part))
    return {each.number: each for note in notes for each in note.definitions}  # type: ignore[union-attr]


def one_by_one(parts: list[Part]) -> Iterator[Held | int]:
    for part in parts:
        if isinstance(part, int | Held):
            yield part
        else:
            note = Note(part.definitions, size_bytes=part.size_bytes // max(part.work, 1))
            for item in _decode_run(frames.array_of(part.count, part.encoded)):
                yield item if isinstance(item, int) else Held(part.stream, item, note, part.hold)


def has_work(parts: list[Part]) -> bool:
    return not all(map(_is_free, parts))


def _is_free(part: Part) -> bool:
    return isinstance(part, int) or not (isinstance(part, Held) or part.work)


class Holds(dict[Stream, Hold]):
    """For each stream of a session, the hold that its next frees must queue behind."""

    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now

    def begin_or_end(self, hold: Hold) -> None:
        if hold.has_begun:
            return self._end(hold)
        hold.has_begun = True
        for stream in hold.expected_streams():
            self.setdefault(stream, hold)

    def clear_way(self, stream: Stream) -> None:
        if hold := self.get(stream):
            self._cut(hold)

    def free(self, stream: Stream, object_id: int) -> None:
        if hold := self.get(stream):
            stream.live.pop(object_id, None)
            self._keep(hold, stream, object_id)
        else:
            stream.free(object_id)

    def add(self, held: Held) -> None:
        stream, kind, hold = held.stream, type(held.instruction), held.hold
        if kind not in _HOLDABLE:
            hold.log = None
            self._cut(hold)
            self.clear_way(stream)
            return stream.add(held.instruction, held.note)
        is_full = hold.calls >= hold.calls_max or hold.carried[stream].is_full_for(stream)
        # A receive follows its send, and both must be replayed or neither.
        if is_full and kind is not ins.Receive:
            self._cut(hold)
        if kind is ins.Call:
            hold.calls += 1
        else:
            hold.carried[stream].add(held.instruction, held.note.size_bytes)
        self._take(hold, stream, held)

    def add_run(self, run: Run) -> None:
        stream, hold = run.stream, run.hold
        if hold is None:
            if run.work or stream not in self:
                self.clear_way(stream)
                stream.add_run(run)
            else:
                self._keep(self[stream], stream, run)
        elif hold.calls + run.work <= hold.calls_max:
            hold.calls += run.work
            self._take(hold, stream, run)
        else:
            # So that the cut falls at the same call each time, wherever runs happen to end.
            for part in one_by_one([run]):
                if isinstance(part, int):
                    self.free(stream, part)
                else:
                    self.add(part)

    def has_work_for(self, stream: Stream) -> bool:
        return stream in self and has_work(self[stream].segment.get(stream, []))

    def send_overdue(self) -> None:
        now = self._now()
        for hold in dict.fromkeys(self.values()):
            if hold.is_over and not hold.segment:  # Ctrl-C may have kept its end from the queue.
                self._end(hold)
            elif hold.segment and now - hold.first_at >= limits.HOLD_S:
                if now - hold.last_at < _STALLED_S:
                    hold.overran(hold.calls)
                self._cut(hold)

    def _take(self, hold: Hold, stream: Stream, part: Held | Run) -> None:
        if self.get(stream) is not hold:
            self.clear_way(stream)
            self[stream] = hold
        if (log := hold.log) is not None:
            log.setdefault(stream, []).append(part)
        self._keep(hold, stream, part)
        hold.last_at = self._now()

    def _keep(self, hold: Hold, stream: Stream, part: Part) -> None:
        if not hold.segment:
            hold.first_at = self._now()
        hold.segment.setdefault(stream, []).append(part)

    def _cut(self, hold: Hold) -> None:
        if segment := hold.segment:
            hold.segment, hold.calls = {}, 0
            hold.carried.clear()
            hold.send(segment)

    def _end(self, hold: Hold) -> None:
        self._cut(hold)
        for stream in [stream for stream, holder in self.items() if holder is hold]:
            del self[stream]
        hold.has_ended = True
