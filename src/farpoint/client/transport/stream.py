"""One ordered stream from a session to a site: batching, credit, answers and overdue frees.

Only the loop's thread changes a stream. Other threads read `failure`, and count `room` and
`room_bytes` down. The loop sets both afresh from its own books, so an interrupted thread cannot
leak credit.
"""

import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

from msgspec import Raw
from msgspec.structs import replace

from farpoint import errors
from farpoint.wire import frames, limits, plan_costs
from farpoint.wire import instructions as ins
from farpoint.wire.builds import Build
from farpoint.wire.caller import Caller
from farpoint.wire.network import Network
from farpoint.wire.replies import (
    Answer,
    Credit,
    Done,
    Failed,
    Failure,
    Piece,
    Reached,
    Reply,
    Undelivered,
    Welcome,
)

WORK_MIN = 4096
"""Calls that may be unexecuted, however slow the site."""
_WORK_MAX = 1 << 20
_BACKLOG_S = 1.0
"""Above `WORK_MIN`, the backlog is held to what the site executed in this much time."""
_BATCH_BYTES = limits.MIB
_BATCH_INSTRUCTIONS = 16_384
_FREES_A_FRAME = 8192
_SPARE_BYTES_UNHEARD = 2 * limits.MIB
"""What a site is taken to have until it has said."""
_NO_BYTES = Raw(b"")

_decode_replies: frames.Decoder[list[Reply]] = frames.Decoder(list[Reply])
_decode_batch: frames.Decoder[list[ins.Instruction]] = frames.Decoder(list[ins.Instruction])


@dataclass(frozen=True, slots=True, eq=False, weakref_slot=True)
class Definition:
    """An encoded signature, with its number in this process."""

    number: int
    signature: bytes
    line: str
    """Where the user's code first issued it."""


class Waiter:
    """One outcome, passed from the loop to another thread.

    It is a bare lock: Ctrl-C can leave a `Condition` held, which would stop the loop.
    """

    def __init__(self, on_answer: Callable[[Answer], None] | None = None) -> None:
        self.answer = Answer(0)
        self.latch = threading.Lock()
        self.latch.acquire()
        self._on_answer = on_answer

    def finish(self, answer: Answer) -> None:
        self.answer = answer
        if self._on_answer:
            self._on_answer(answer)
            self._on_answer = None
        self.latch.release()


@dataclass(frozen=True, slots=True)
class Note:
    """What a stream must know about an instruction, beyond what is sent."""

    definitions: Sequence[Definition] = ()
    work: int = 1
    """Its weight in the backlog, in calls."""
    size_bytes: int = 64
    """An upper estimate of the bytes that it moves, in either direction."""
    waiter: Waiter | None = None
    """For a request."""


class Run(Protocol):
    """Calls and frees that `repeats` has encoded one after another, with the sum of their notes."""

    stream: "Stream"
    encoded: bytes
    count: int
    definitions: Sequence[Definition]
    work: int
    size_bytes: int
    hold: Any
    """The `holding.Hold` of its calls, or None. The rest are its `holding.Columns`."""
    forms: bytes
    ids: bytes
    numbers: bytes
    frees: bytes


class Watcher(Protocol):
    def failed(self, site: str, failure: Failure) -> None: ...

    def undelivered(self, source: "Stream", report: Undelivered) -> None: ...

    def reached(self, report: Reached) -> None: ...

    def welcomed(self, site: str, build: Build) -> None: ...

    def lost(self, stream: "Stream", failure: Failure, had_work: bool) -> None: ...


@dataclass(slots=True)
class _Batch:
    first_position: int
    last_position: int
    work: int
    size_bytes: int
    sent_at: float
    encoded: Raw
    """A backlog of small objects would make Python run a full collection every few steps."""
    held: list[tuple[int, ...] | None]
    """For each replay in it, since most are sent without theirs."""

    @property
    def waiting_bytes(self) -> int:
        """What the site counts it as, until it has run."""
        return len(self.encoded) + limits.MESSAGE_OVERHEAD_BYTES

    def instructions(self) -> list[ins.Instruction]:
        instructions, held = _decode_batch(self.encoded), iter(self.held)
        for instruction in instructions:
            if type(instruction) is ins.Replay:
                instruction.held = next(held)
        return instructions


class Stream:
    def __init__(self, network: Network, site: str, threads: int, watcher: Watcher) -> None:
        self.site = site
        self.failure: Failure | None = None
        self.room = WORK_MIN
        self.room_bytes = limits.CREDIT_BYTES
        self.spare_bytes = _SPARE_BYTES_UNHEARD
        """Of the session's quota, as the site last said. Plans send further ahead with more."""
        self.quota_bytes = 0
        """Until the site has said."""
        self._plan_charges: dict[int, int] = {}
        """By id, for each plan that has been added and not freed."""
        self.live: dict[int, Callable[[], object]] = {}
        """For each id that is still to be freed, what gives None once its holder has died."""
        self.defined: dict[int, Definition] = {}
        self.caller = Caller(network, site, self, threads)
        self.id = self.caller.id
        self._network = network
        self._watcher = watcher
        self._start_batch()
        self._position = 0
        self._unexecuted: deque[_Batch] = deque()
        self._unexecuted_work = self._unexecuted_bytes = 0
        self._unsent: deque[_Batch] = deque()
        """The last of the unexecuted, while the site has as much as it allows this session."""
        self._sent_bytes, self._sendable_bytes = 0, limits.FIRST_CREDIT_BYTES
        self._executed_lately: deque[tuple[float, int]] = deque()
        self._work_lately = 0
        self._held: dict[int, tuple[int, ...] | None] = {}
        self._requests: dict[int, Waiter] = {}
        self._pieces: dict[int, list[memoryview]] = {}
        self._credit_waiters: list[Waiter] = []
        self._scanned_position = 0
        self._last_use: dict[int, int] = {}
        self._executed_position = 0

    @property
    def has_requests(self) -> bool:
        return bool(self._requests)

    @property
    def plan_room_bytes(self) -> int:
        """What is left of the allowance for plans."""
        return plan_costs.allowance_bytes(self.quota_bytes) - sum(self._plan_charges.values())

    def add_plan(self, register: ins.Register, note: Note, charge_bytes: int) -> None:
        self._plan_charges[register.result] = charge_bytes
        self.add(register, note)

    def add(self, instruction: ins.Instruction | Raw, note: Note) -> None:
        if self.failure:
            if note.waiter:
                note.waiter.finish(Answer(0, self.failure))
            return
        for definition in note.definitions:
            if definition.number not in self.defined:
                self._define(note.definitions)
                break
        if note.waiter:
            assert isinstance(instruction, ins.Request)
            self._requests[instruction.request] = note.waiter
        elif type(instruction) is ins.Replay:
            self._next_held.append(instruction.held)
            if self._held.get(instruction.plan) is instruction.held:
                instruction = replace(instruction, held=None)
            else:
                self._held[instruction.plan] = instruction.held
        self._next.append(instruction)
        self._next_work += note.work
        self._next_bytes += note.size_bytes
        if self._next_bytes >= _BATCH_BYTES:
            self.flush()

    def add_run(self, run: Run) -> None:
        if self.failure or not run.count:
            return
        if any(definition.number not in self.defined for definition in run.definitions):
            self._define(run.definitions)
        # The list's length is the number of instructions.
        self._next += [Raw(run.encoded), *[_NO_BYTES] * (run.count - 1)]
        self._next_work += run.work
        self._next_bytes += run.size_bytes
        if self._next_bytes >= _BATCH_BYTES or len(self._next) >= _BATCH_INSTRUCTIONS:
            self.flush()

    def free(self, object_id: int) -> None:
        self.live.pop(object_id, None)
        if object_id in self._plan_charges:
            del self._plan_charges[object_id]
        if object_id in self._held:
            del self._held[object_id]
        if not self.failure:
            self._next.append(object_id)
            if len(self._next) >= _BATCH_INSTRUCTIONS:
                self.flush()

    def flush(self) -> None:
        if self._next:
            first, self._position = self._position + 1, self._position + len(self._next)
            work, size_bytes, encoded = self._next_work, self._next_bytes, frames.raw(self._next)
            now, held = self._network.now(), self._next_held
            self._start_batch()
            batch = _Batch(first, self._position, work, size_bytes, now, encoded, held)
            self._unexecuted.append(batch)
            self._unsent.append(batch)
            self._unexecuted_work += work
            self._unexecuted_bytes += size_bytes
            self._send()
        self._grant_credit()

    def await_credit(self, waiter: Waiter) -> None:
        self._credit_waiters.append(waiter)
        self._grant_credit()

    def cancel(self, source: str, ticket: int | None, failure: Failure) -> None:
        if not self.failure:
            self.caller.send(frames.encode(ins.Cancel(source, ticket, failure)))

    def tick(self) -> None:
        self.caller.tick()
        self._send_overdue_frees()

    def connected(self) -> None:
        self._scanned_position = 0
        self._last_use.clear()

    def message(self, data: bytes | memoryview) -> None:
        for reply in _decode_replies(data):
            match reply:
                case Done():
                    self.spare_bytes = reply.spare_bytes
                    self._executed(reply.position)
                case Credit():
                    self._sendable_bytes = reply.size_bytes
                    self._send()
                case Answer():
                    reply.data[:0] = self._pieces.pop(reply.request, ())
                    if waiter := self._requests.pop(reply.request, None):
                        waiter.finish(reply)
                case Piece():
                    self._pieces.setdefault(reply.request, []).append(reply.data)
                case Failed():
                    self._watcher.failed(self.site, reply.failure)
                case Undelivered():
                    self._watcher.undelivered(self, reply)
                case Reached():
                    self._watcher.reached(reply)
                case Welcome():
                    self.quota_bytes = reply.quota_bytes
                    self._watcher.welcomed(self.site, reply.build)

    def ended(self, failure: Failure) -> None:
        failure = replace(failure.also(errors.ObjectLost) if self.live else failure, origin=self.id)
        had_work = self._unexecuted_work + self._next_work > 0
        self._unexecuted.clear()
        self._unsent.clear()
        self._pieces.clear()
        self._start_batch()
        # Reported first, so that a thread which skips a failed stream finds its loss on record.
        self._watcher.lost(self, failure, had_work)
        self.failure = failure
        self._grant_credit()
        while self._requests:
            self._requests.popitem()[1].finish(Answer(0, failure))

    def _start_batch(self) -> None:
        self._next: list[ins.Instruction | Raw] = []
        self._next_held: list[tuple[int, ...] | None] = []
        self._next_work = self._next_bytes = 0

    def _define(self, definitions: Sequence[Definition]) -> None:
        if len(self.defined) + len(definitions) > limits.DEFINITIONS_MAX:
            self.defined = {}
            self._next.append(ins.Forget())
        for definition in definitions:
            if definition.number not in self.defined:
                self.defined[definition.number] = definition
                self._next.append(ins.Define(definition.number, definition.signature))
                self._next_bytes += len(definition.signature)
                if self._next_bytes >= _BATCH_BYTES:
                    self.flush()

    def _send(self) -> None:
        """The oldest unexecuted batch is always sent, so streams never wait for each other."""
        while self._unsent and self._sent_bytes < self._sendable_bytes:
            batch = self._unsent.popleft()
            self._sent_bytes += batch.waiting_bytes
            self.caller.send(frames.encode(ins.Batch(batch.encoded)))

    def _executed(self, position: int) -> None:
        self._executed_position = position
        work = 0
        while self._unexecuted:
            batch = self._unexecuted[0]
            if batch.last_position > position:
                break
            self._unexecuted.popleft()
            self._unexecuted_bytes -= batch.size_bytes
            self._sent_bytes -= batch.waiting_bytes
            work += batch.work
        self._unexecuted_work -= work
        self._work_lately += work
        self._executed_lately.append((self._network.now(), work))
        self._send()
        self._grant_credit()

    def _grant_credit(self) -> None:
        horizon = self._network.now() - _BACKLOG_S
        while self._executed_lately and self._executed_lately[0][0] < horizon:
            self._work_lately -= self._executed_lately.popleft()[1]
        window = min(max(self._work_lately, WORK_MIN), _WORK_MAX)
        self.room_bytes = limits.CREDIT_BYTES - self._unexecuted_bytes
        has_room = self.room_bytes > 0 and not self.failure
        self.room = window - self._unexecuted_work if has_room else 0
        # Waking only when half is free keeps batches large at full load. A slow site would take
        # many seconds over that half, in which the issuing thread could report no progress.
        if self.failure or self.room >= max(min(window, self._work_lately) // 2, 1):
            while self._credit_waiters:
                self._credit_waiters.pop().finish(Answer(0))

    def _send_overdue_frees(self) -> None:
        """Send round the stream each free that is stuck in it.

        None waits for word that its last use has run, since that may be behind a long fetch.
        """
        frees = list(self._newly_overdue_frees())
        for start in range(0, len(frees), _FREES_A_FRAME):
            self.caller.send_urgent(frames.encode(frees[start : start + _FREES_A_FRAME]))

    def _newly_overdue_frees(self) -> Iterator[frames.UrgentFree]:
        horizon = self._network.now() - limits.OVERDUE_S
        if not self._unexecuted or self._unexecuted[0].sent_at > horizon:
            self._last_use.clear()
        for batch in self._unexecuted:
            if batch.sent_at > horizon:
                break
            if batch.first_position <= self._scanned_position:
                continue
            previous = None
            for position, instruction in enumerate(batch.instructions(), batch.first_position):
                if isinstance(instruction, int):
                    last_use = self._last_use.pop(instruction, 0)
                    # Nothing can hold up a free that follows its last use in one batch.
                    if last_use != previous and position > self._executed_position:
                        yield instruction, last_use
                else:
                    previous = position
                    self._last_use.update(dict.fromkeys(ins.ids_named(instruction), position))
            self._scanned_position = batch.last_position
