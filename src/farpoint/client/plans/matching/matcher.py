"""One plan's recordings in one session, and the choice between a replay and going op by op."""

import contextlib
import functools
import logging
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterator
from typing import Generic, NamedTuple, TypeVar
from weakref import WeakValueDictionary

import numpy as np

from farpoint.client.plans.matching import room, schedule
from farpoint.client.plans.matching.novelty import Novelty
from farpoint.client.plans.matching.program import Program, TooLarge
from farpoint.client.plans.matching.recording import Recording
from farpoint.client.plans.matching.schedule import Dependencies, Placement
from farpoint.client.plans.matching.trace import (
    Form,
    Mask,
    Outline,
    Trace,
    ranks_of_tickets,
    trace_of,
)
from farpoint.client.transport import holding
from farpoint.client.transport.courier import Courier
from farpoint.client.transport.holding import Part, Segment
from farpoint.client.transport.stream import Note, Stream
from farpoint.wire import instructions as ins

K = TypeVar("K")
V = TypeVar("V")

RECORDINGS_MAX = 256
INSTRUCTIONS_MAX = 400_000
"""Both are for each site, which charges the session for what it keeps."""
_IDLE_SEGMENTS = 4 * RECORDINGS_MAX
"""Only a recording unused for this long makes way, or a long cycle would compile at every call."""
_CUT_CALLS_MIN = 256
_RETRY_CALLS = 16

_log = logging.getLogger(__name__)


class _Replacement(NamedTuple):
    """What goes in the place of one stream's parts."""

    before: list[Part]
    replay: ins.Replay
    note: Note
    after: list[Part]


class Recent(Generic[K, V]):
    """A table that forgets what was used longest ago."""

    def __init__(self, size_max: int) -> None:
        self._size_max = size_max
        self._values: OrderedDict[K, V] = OrderedDict()

    def get(self, key: K, make: Callable[[], V]) -> V:
        if key in self._values:
            self._values.move_to_end(key)
        else:
            self._values[key] = make()
            if len(self._values) > self._size_max:
                self._values.popitem(last=False)
        return self._values[key]


class _SiteRecordings:
    def __init__(self) -> None:
        self.replayed: OrderedDict[Hashable, Recording] = OrderedDict()
        self.sighted: OrderedDict[Hashable, Recording] = OrderedDict()
        """Seen, but with no program yet."""
        self._sighted_size = 0
        self.novelty = Novelty()

    def find(self, trace: Trace, now: int) -> tuple[Recording, bool]:
        """Its recording, and whether that was there before."""
        key = trace.key
        table = self.replayed if key in self.replayed else self.sighted
        is_known = key in table
        recording = table[key] if is_known else table.setdefault(key, Recording(trace))
        table.move_to_end(key)
        recording.used_at = now
        self._sighted_size += 0 if is_known else recording.size
        while len(self.sighted) > _IDLE_SEGMENTS or (
            self._sighted_size > INSTRUCTIONS_MAX and len(self.sighted) > 1
        ):
            self._sighted_size -= self.sighted.popitem(last=False)[1].size
        return recording, is_known

    def admit(self, trace: Trace, recording: Recording) -> bool:
        """Whether there is room for its programs."""
        if (key := trace.key) in self.replayed:
            return True
        while self.replayed and (
            len(self.replayed) >= RECORDINGS_MAX
            or recording.size + sum(each.size for each in self.replayed.values()) > INSTRUCTIONS_MAX
        ):
            if not self.drop_an_idle_one(recording.used_at):
                return False
        self.replayed[key] = self.sighted.pop(key)
        self._sighted_size -= recording.size
        return True

    def drop_an_idle_one(self, now: int) -> bool:
        """Whether there was one. Some recording must have been admitted."""
        if is_idle := next(iter(self.replayed.values())).used_at <= now - _IDLE_SEGMENTS:
            self.replayed.popitem(last=False)
        return is_idle


def _have_room_to_reorder(programs: list[Program]) -> bool:
    return all(each.fits() for each in programs if each.placement.rounds)


class Matcher:
    def __init__(self, courier: Courier) -> None:
        self.courier = courier
        self.calls_max = holding.CALLS_MAX
        self.last_streams: list[Stream] = []
        self.lacks_room = False
        """Whether its last known segment went op by op to spare a site's memory."""
        self._has_faulted = False
        self._forget()
        self._segments = self._overruns = self._cut_calls = 0
        self._retry_after = _RETRY_CALLS

    def send(self, segment: Segment, *, is_eager: bool) -> bool | None:
        """Whether all its operations went as replays. None if it has only frees.

        A segment is replayed from its second sighting, or if `is_eager` from its first.
        """
        self._segments += 1
        outcomes, rest = set(), {}
        for stream, parts in segment.items():
            stretches: list[tuple[list[Part], holding.Held | None]] = [(parts, None)]
            with self.surviving_faults():
                stretches = self._site(stream).novelty.split(parts)
            *earlier, (rest[stream], _) = stretches
            for stretch, new_call in earlier:
                outcomes.add(self._send({stream: stretch}, is_eager))
                holding.send_as_issued(stream, [new_call] if new_call else [])
        outcomes.add(self._send(rest, is_eager))
        return False not in outcomes if outcomes != {None} else None

    @contextlib.contextmanager
    def surviving_faults(self) -> Iterator[None]:
        """Around work that sends nothing but programs. An exception would end the session."""
        try:
            yield
        except Exception:
            if not self._has_faulted:
                _log.exception("a plan could not be matched, so it goes op by op")
            self._has_faulted = True
            self._forget()

    def _forget(self) -> None:
        self._sites: dict[Stream, _SiteRecordings] = {}
        self._outlines: WeakValueDictionary[Form, Outline] = WeakValueDictionary()
        self._dependencies: Recent[Outline, Dependencies] = Recent(RECORDINGS_MAX)
        self._placements: Recent[Hashable, list[Placement]] = Recent(RECORDINGS_MAX)

    def _send(self, segment: Segment, is_eager: bool) -> bool | None:
        replacements: dict[Stream, _Replacement] = {}
        outcome: bool | None = False
        with self.surviving_faults():
            replacements, outcome = self._match(segment, is_eager)
        for stream, parts in segment.items():
            if replacement := replacements.get(stream):
                holding.send_as_issued(stream, replacement.before)
                stream.add(replacement.replay, replacement.note)
            holding.send_as_issued(stream, replacement.after if replacement else parts)
        return outcome

    def _match(
        self, segment: Segment, is_eager: bool
    ) -> tuple[dict[Stream, _Replacement], bool | None]:
        traces = [self._trace(*pair) for pair in segment.items() if holding.has_work(pair[1])]
        traces = [trace for trace in traces if len(trace.outline.rows)]
        # A replay reorders its transfers, which is safe only if the sites at their other ends do.
        groups = [[trace] for trace in traces if not trace.tickets]
        groups += filter(None, [[trace for trace in traces if trace.tickets]])
        replacements: dict[Stream, _Replacement] = {}
        for group in groups:
            replacements |= self._replacements(group, is_eager)
        return replacements, len(replacements) == len(traces) if traces else None

    def overran(self, calls: int, *, is_same_call: bool) -> None:
        """One slow call proves nothing: a first one infers all its shapes."""
        self._overruns += not is_same_call
        if self._overruns > 1:
            self.calls_max = min(self.calls_max, max(_CUT_CALLS_MIN, 1 << calls.bit_length() >> 2))

    def finished_in_time(self) -> None:
        """A call that is cut cannot send while it computes, so a whole one is tried again."""
        self._overruns = 0
        if self.calls_max < holding.CALLS_MAX:
            self._cut_calls += 1
            if self._cut_calls >= self._retry_after:
                self.calls_max, self._cut_calls = holding.CALLS_MAX, 0
                self._retry_after *= _RETRY_CALLS

    def traces_of(self, log: Segment, kept: set[int]) -> list[Trace]:
        return [self._trace(stream, parts, kept) for stream, parts in log.items()]

    def programs_for(self, traces: list[Trace], held: list[Mask]) -> list[Program] | None:
        """Registered programs that cover a whole call, with the slots that they are to hold."""
        recordings = [self._find(trace)[0] for trace in traces]
        for trace, recording, is_held in zip(traces, recordings, held, strict=True):
            recording.take(trace)
            recording.hold(is_held)
        programs = self._programs(traces, recordings, self._place(traces))
        # A case lasts, so it waits until its sites have the room to send ahead.
        self.lacks_room = programs is not None and not (
            _have_room_to_reorder(programs) and self._register(programs)
        )
        return None if self.lacks_room else programs

    def cover(self, traces: list[Trace]) -> None:
        """Have later programs for these outlines take these numbers too."""
        for trace in traces:
            self._find(trace)[0].take(trace)

    def _trace(self, stream: Stream, parts: list[Part], kept: set[int] | None = None) -> Trace:
        return trace_of(stream, parts, self._outlines, kept)

    def _site(self, stream: Stream) -> _SiteRecordings:
        if stream not in self._sites:
            self._sites = {key: site for key, site in self._sites.items() if not key.failure}
            self._sites[stream] = _SiteRecordings()
        return self._sites[stream]

    def _find(self, trace: Trace) -> tuple[Recording, bool]:
        return self._site(trace.stream).find(trace, self._segments)

    def _replacements(self, traces: list[Trace], is_eager: bool) -> dict[Stream, _Replacement]:
        """For all of them, or for none."""
        if any(trace.stream.failure for trace in traces):
            return {}
        recordings, known = zip(*map(self._find, traces), strict=True)
        # One site's short last batch must not send all the others op by op.
        if not is_eager and 2 * sum(known) <= len(known):
            return {}
        values = []
        for trace, recording in zip(traces, recordings, strict=True):
            values.append(recording.take(trace))
            recording.follow_ids(trace)
        if (programs := self._fitting_programs(traces, list(recordings))) is None:
            return {}
        # Each new ticket is at least the one that it stands for, and below all later ones.
        last_ticket = max(max(trace.tickets, default=0) for trace in traces)
        first_ticket = last_ticket - max(max(it.placement.tickets, default=0) for it in programs)
        rows = zip(traces, recordings, programs, values, strict=True)
        return {row[0].stream: self._replacement(*row, first_ticket) for row in rows}

    def _fitting_programs(
        self, traces: list[Trace], recordings: list[Recording]
    ) -> list[Program] | None:
        """They are registered, and need no memory that op by op would have left to others."""
        placements = self._place(traces)
        programs = self._programs(traces, recordings, placements)
        if programs and not _have_room_to_reorder(programs):
            programs = self._programs(
                traces, recordings, [Placement(it.tickets) for it in placements]
            )
        if programs is None:
            return None
        pairs = zip(programs, map(room.ahead_bytes, traces), strict=True)
        may_upload_ahead = all(it.fits(size_bytes) for it, size_bytes in pairs if size_bytes)
        self.lacks_room = not (may_upload_ahead and self._register(programs))
        return None if self.lacks_room else programs

    def _register(self, programs: list[Program]) -> bool:
        """All of them, or none if one would pass its site's allowance."""
        full = [it for it in programs if it.due_bytes and it.due_bytes > it.stream.plan_room_bytes]
        for program in full:
            self._site(program.stream).drop_an_idle_one(self._segments)
        for program in () if full else programs:
            program.register(self.courier)
        return not full

    def _programs(
        self, traces: list[Trace], recordings: list[Recording], placements: list[Placement]
    ) -> list[Program] | None:
        pairs = list(zip(traces, recordings, strict=True))
        if any(it.is_too_large or not self._site(t.stream).admit(t, it) for t, it in pairs):
            return None
        programs = []
        for (trace, recording), placement in zip(pairs, placements, strict=True):
            order = functools.partial(self._order, trace, placement)
            try:
                programs.append(recording.program(trace, placement, order))
            except TooLarge:
                recording.is_too_large = True
                return None
        return programs

    def _order(self, trace: Trace, placement: Placement) -> list[int]:
        return self._dependencies_of(trace).order(placement) if placement.rounds else []

    def _dependencies_of(self, trace: Trace) -> Dependencies:
        return self._dependencies.get(trace.outline, lambda: Dependencies(trace.outline))

    def _place(self, traces: list[Trace]) -> list[Placement]:
        if not any(trace.tickets for trace in traces):
            return [Placement()] * len(traces)
        tickets = ranks_of_tickets(traces)
        return self._placements.get(
            (*[trace.outline for trace in traces], *tickets),
            lambda: schedule.placements(list(map(self._dependencies_of, traces)), tickets),
        )

    def _replacement(
        self,
        trace: Trace,
        recording: Recording,
        program: Program,
        values: list[int | float],
        first_ticket: int,
    ) -> _Replacement:
        ids = trace.ids
        held = tuple(ids[program.held].tolist())
        # The stream leaves out a tuple that it sent last time.
        held = recording.last_held = recording.last_held if held == recording.last_held else held
        replaced = trace.dropped if np.any(trace.is_output & program.is_held) else []
        uploads = [trace.uploads[index].data for index in program.uploads]
        passed, plan = ids[program.passed].tolist(), program.register(self.courier)
        return _Replacement(
            [*trace.ahead, *(() if replaced else trace.dropped)],
            ins.Replay(plan, held, passed, uploads, values, first_ticket, replaced),
            program.note,
            # The replay frees what it replaces, but only a free can go round a stalled stream.
            replaced + ids[trace.is_spent].tolist(),
        )
