"""One session in an executor: its stream of instructions, run in order.

The stream is a generator. It yields when its time is up, or when it must wait for an arrival, the
disk or the door, so a session that waits gives up its core.
"""

import functools
import math
from collections import deque
from collections.abc import Callable, Generator, Iterable, Sequence
from dataclasses import dataclass

import msgspec

from farpoint import errors
from farpoint.site import orders
from farpoint.site.executor import frugal
from farpoint.site.executor.arrivals import Arrivals
from farpoint.site.executor.build import site_build
from farpoint.site.executor.compile_budget import CompileBudget
from farpoint.site.executor.definitions import Defined, Signatures, try_ahead
from farpoint.site.executor.heap import Cell, Frame, Heap
from farpoint.site.executor.host import Host
from farpoint.site.executor.interpreter import Awaited, Interpreter, SessionEnded
from farpoint.site.executor.meter import Cause, Meter
from farpoint.site.executor.opened_datasets import Reading
from farpoint.site.executor.overflow import Overflow
from farpoint.site.executor.plans import Landing, Plan, build_plan
from farpoint.site.executor.program import Fused, Intake, Item, Spread
from farpoint.site.executor.read_ahead import ReadAhead
from farpoint.site.executor.replies import Replies
from farpoint.site.executor.requests import Requests, ShapesUndecided, StoreRequest
from farpoint.site.executor.urgent_frees import UrgentFrees
from farpoint.site.executor.waiting import Wait, Waiting, at_once
from farpoint.site.kernels.internals import trim_tensor_memory
from farpoint.site.memory.reservations import NoRoomYet
from farpoint.site.policy.gate import Gate
from farpoint.site.policy.labels import OPEN, Label
from farpoint.wire import frames, limits, tensors
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.replies import Answer, Failed, Failure, Welcome
from farpoint.wire.weight import check_weight

_decode_command: frames.Decoder[ins.Command] = frames.Decoder(ins.Command)
_decode_instructions: frames.Decoder[list[ins.Instruction]] = frames.Decoder(list[ins.Instruction])
_UNKNOWN_GENERATOR = "a restored state lacked this site's random generator: call site.manual_seed"
_GENERATOR_LAYOUT = tensors.interned(Layout.contiguous("uint8", (limits.GENERATOR_STATE_BYTES,)))


def _have_come(cells: list[Cell]) -> bool:
    """Or one never will, which decides the outcome."""
    have_come = True
    for cell in cells:
        if cell.ticket is not None:
            have_come = False
        elif cell.layout is None:
            return True
    return have_come


@dataclass(slots=True)
class _Scope:
    """Where instructions run: in the stream itself, or in one replay of a plan."""

    frame: Frame
    definitions: dict[int, Defined]
    values: Sequence[int | float] | None = None
    first_ticket: int = 0

    def resolve(self, number: int | float | ins.Input) -> int | float:
        if not isinstance(number, ins.Input):
            return number
        if self.values is None or number.index >= len(self.values):
            raise errors.ProtocolError("an instruction names a value that its replay lacks")
        value = self.values[number.index]
        return value + number.plus if number.plus else value


class Session:
    def __init__(self, host: Host, begin: orders.Begin) -> None:
        self.stream, self.researcher, self.threads = begin.stream, begin.researcher, begin.threads
        self.meter = Meter()
        self._cause: Cause | None = None
        self.position = 0
        """Instructions executed."""
        self._host = host
        config = host.config
        self.heap = Heap(config.name, host.room, config.session_memory_bytes)
        self.replies = Replies(host, begin)
        overflow = Overflow(host, self.stream, self.replies)
        self.arrivals = Arrivals(self.heap, config.name, host.room, overflow, self._fail)
        self.replies.add(Welcome(site_build(), self.heap.quota_bytes))
        self._interpreter = Interpreter(host, self.heap, begin.threads, self._fail)
        policy = (host.grants, host.budgets, host.audit)
        gate = Gate(config.name, begin.researcher, begin.stream, *policy, host.store)
        self.requests = Requests(host, begin, gate, self.heap, self._interpreter)
        self._scope = _Scope(self.heap.cells, {})
        self._signatures = Signatures(self.heap)
        self._replay_frame: Frame = {}
        self._plans: dict[int, Plan] = {}
        self._compile_budget = CompileBudget()
        self._batches: deque[tuple[msgspec.Raw, int, float]] = deque()
        self._datasets = self._interpreter.datasets
        self._ahead = ReadAhead(
            host, self._datasets, self.heap, self._scope.definitions, self._plans
        )
        self._datasets.on_read = self._read_ahead
        self._running_batch: tuple[int, Sequence[ins.Instruction]] = (0, ())
        """With the position at which it starts."""
        self._urgent_frees = UrgentFrees()
        self._consumed_bytes = 0
        self._failures = 0
        self._refusal: Failure | None = None
        self._is_refusal_reported = False
        self._slice_end = 0.0
        self._has_run = False
        """Since the last tick."""
        self._steps = self._run_stream()
        self.can_go_on: Wait = self._has_batches

    @property
    def is_ended(self) -> bool:
        return self._interpreter.is_ended

    @property
    def waits_for(self) -> Cause | None:
        """After a turn."""
        return "disk" if self.requests.is_on_disk else self._cause

    @property
    def backlog_since(self) -> float:
        """When the door got the oldest batch that is not finished."""
        if self._running_batch[1]:
            return self.requests.received_at
        return self._batches[0][2] if self._batches else math.inf

    @property
    def objects(self) -> int:
        return len(self.heap.cells) + len(self._plans)

    def deliver(self, encoded: memoryview, received_at: float) -> None:
        least_bytes, most_bytes = limits.DECODED_BYTES
        check_weight(encoded, min(max(self.heap.quota_bytes, least_bytes), most_bytes))
        command, size_bytes = _decode_command(encoded), len(encoded) + limits.MESSAGE_OVERHEAD_BYTES
        if isinstance(command, ins.Batch):
            self._batches.append((command.instructions.copy(), size_bytes, received_at))
            self._ahead.add(self._batches[-1][0], self.position)
            return
        self._consumed_bytes += size_bytes
        if isinstance(command, ins.Cancel):
            self.arrivals.cancel(command)

    def free_ahead(self, encoded: memoryview) -> None:
        self._consumed_bytes += len(encoded) + limits.MESSAGE_OVERHEAD_BYTES
        self._free(self._urgent_frees.add(encoded, self.position))

    def run(self, slice_end: float) -> None:
        """Execute until that time, or until the stream must wait."""
        self._slice_end, self._cause, self._has_run = slice_end, None, True
        self.requests.revocations.begin_turn(self._replay_frame)
        self.requests.withdrawn.look(self._replay_frame.values())
        try:
            self.can_go_on = next(self._steps)
        except SessionEnded:
            self.end()
        if not self.requests.is_on_disk:
            self.heap.reservation.end_turn()

    def answer_marks(self) -> None:
        """An arrival or a cancellation may complete a mark while the stream is idle."""
        if self.arrivals.has_marks() and not self.can_go_on():
            self.report()

    def report(self, *, force: bool = False) -> None:
        for loss in self.arrivals.take_felt_losses():
            self.replies.add(Failed(loss))
        for request in self.arrivals.completed_marks():
            self.replies.add(Answer(request))
        books = (self._consumed_bytes, self.position, self.objects, self.heap.held_bytes)
        self.replies.flush(*books, force=force or self.can_go_on == self._has_batches)

    def tick(self, now: float, *, is_running: bool) -> None:
        self._free(self._urgent_frees.take_due(self.position))
        self.requests.withdrawn.look(self._replay_frame.values(), is_running=is_running)
        if not is_running:
            self._ahead.tick(now)
            if not self.requests.is_on_disk:
                self.heap.compact()
        self._datasets.tick(
            is_idle=not is_running and self.can_go_on == self._has_batches and not self._batches
        )
        self.requests.withdrawn.report()
        self.requests.tick(now)
        is_busy = is_running or self.requests.is_on_disk or self.meter.cause == "core"
        has_run, self._has_run = self._has_run, False
        self.arrivals.tick(is_still=not (is_busy or has_run or self.heap.reservation.is_waiting))
        self.heap.reservation.tick(self.heap.asked_bytes if is_busy else None, self.backlog_since)
        self.report(force=True)

    def end(self) -> None:
        """Free everything. A second call changes nothing."""
        self._interpreter.is_ended = True
        self._drop_replay_frame()
        self._ahead.stop()
        self._datasets.clear()
        self.heap.clear()
        self._plans.clear()
        self._batches.clear()
        self.arrivals.clear()
        self.requests.end()
        if not self._steps.gi_running:  # type: ignore[attr-defined]
            self._steps.close()

    def _read_ahead(self) -> None:
        self._ahead.follow(self.position, *self._running_batch, (each[0] for each in self._batches))

    def _has_batches(self) -> bool:
        return bool(self._batches)

    def _has_its_answer(self) -> bool:
        return not self.heap.reservation.is_waiting

    def _fail(self, kind: type[errors.FarpointError], text: str, definition: int | None) -> Failure:
        if kind is errors.AccessDenied:
            # This tells the researcher of any grant that has ended, so no later wait need.
            self.requests.revocations.announce()
        last = self._refusal
        if (
            kind is errors.QuotaExceeded
            and last
            and (last.message, last.definition) == (text, definition)
        ):
            # A full session must not fill the site with copies of one refusal.
            if not self._is_refusal_reported:
                self.replies.add(Failed(last))
            self._is_refusal_reported = True
            return last
        self._failures += 1
        failure = Failure(kind.__name__, text, f"{self.stream}/{self._failures}", definition)
        self.replies.add(Failed(failure))
        if kind is errors.QuotaExceeded:
            self._refusal, self._is_refusal_reported = failure, True
        return failure

    def _free(self, keys: list[int]) -> None:
        self.heap.free(self.heap.cells, *keys)
        if self._plans and not self._plans.keys().isdisjoint(keys):
            for key in self._plans.keys() & keys:
                self.heap.charge_plan(-self._plans.pop(key).size_bytes)
            self.heap.prepared.clear()

    def _run_stream(self) -> Generator[Wait, None, None]:
        while True:
            while not self._batches:
                yield self._has_batches
            yield from self.replies.room()
            self._check_object_count()
            self._is_refusal_reported = False
            encoded, size_bytes, self.requests.received_at = self._batches.popleft()
            self._running_batch = self.position, _decode_instructions(encoded)
            yield from self._execute(self._running_batch[1], self._scope)
            self._running_batch = self.position, ()
            self.heap.shed_failed()
            self._consumed_bytes += size_bytes
            del encoded

    def _check_object_count(self) -> None:
        if self.objects + len(self.arrivals) > limits.OBJECTS_MAX:
            raise errors.QuotaExceeded(f"a session may hold {limits.OBJECTS_MAX} objects")

    def _execute(self, items: Iterable[Item], scope: _Scope) -> Waiting[None]:
        is_stream, now = scope is self._scope, self._host.now
        frame, definitions, interpreter = scope.frame, scope.definitions, self._interpreter
        dropped: list[int] = []
        for item in items:
            if type(item) is int:
                dropped.append(item)
                continue
            if dropped:
                self._drop(dropped, scope)
            if now() > self._slice_end:
                yield at_once
                yield from self.replies.room()
            while True:
                try:
                    if type(item) is ins.Call:
                        if scope.values or item.definition not in definitions:
                            self._call(item, scope)
                        else:
                            interpreter.call(frame, definitions[item.definition], item)
                    elif type(item) is Fused:
                        if left := interpreter.block(frame, item, scope.values or ()):
                            yield from self._execute(left, scope)
                    elif type(item) is ins.Replay:
                        yield from self._replay(item)
                    elif type(item) is Intake:
                        self._receive(item, scope)
                    elif type(item) is Spread:
                        yield from self._send(item, scope)
                    else:
                        yield from self._other(item, scope)
                    break
                except Awaited as awaited:
                    wait: Wait = functools.partial(_have_come, awaited.cells)
                    self._cause = "transfer"
                except Reading as reading:
                    wait, self._cause = reading.is_done, "disk"
                except NoRoomYet:
                    wait, self._cause = self._has_its_answer, "memory"
                yield wait
                del wait
            self.position += is_stream
        if dropped:
            self._drop(dropped, scope)

    def _drop(self, keys: list[int], scope: _Scope) -> None:
        """Applies a run of frees, and empties the list."""
        if scope is self._scope:
            self._free(keys)
            self.position += len(keys)
        else:
            self.heap.free(scope.frame, *keys)
        keys.clear()

    def _call(
        self, call: ins.Call, scope: _Scope, release_shapes: Callable[[Label], None] | None = None
    ) -> Failure | None:
        defined = scope.definitions.get(call.definition)
        if defined is None:
            raise errors.ProtocolError("a call names a signature that is not defined")
        if scope.values and ins.Input in map(type, call.offsets + call.scalars):
            offsets = [int(scope.resolve(offset)) for offset in call.offsets]
            scalars = map(scope.resolve, call.scalars)
            call = ins.Call(call.definition, call.operands, [*offsets], [*scalars], call.results)
        return self._interpreter.call(scope.frame, defined, call, release_shapes)

    def _measure(self, call: ins.Call, scope: _Scope) -> Waiting[Failure | None]:
        try:
            return self._call(call, scope, self.requests.release_shapes)
        except ShapesUndecided as undecided:
            label = undecided.label
        return self._call(call, scope, (yield from self.requests.decide_on_shapes(label)))

    def _other(self, item: Item, scope: _Scope) -> Waiting[None]:
        """An instruction that raises `Awaited`, `Reading` or `NoRoomYet` is tried again."""
        match item:
            case ins.Upload():
                self._upload(scope.frame, item)
            case ins.Send():
                yield from self._send(Spread.of(item), scope)
            case ins.Receive():
                self._receive(Intake.of(item), scope)
            case ins.Mark():
                if denial := self.requests.revocations.announce():
                    self._fail(errors.AccessDenied, str(denial), None)
                self.arrivals.mark(item.request)
            case ins.Define():
                if len(scope.definitions) >= 2 * limits.DEFINITIONS_MAX:
                    raise errors.ProtocolError("too many signatures are defined")
                defined = scope.definitions[item.number] = self._signatures.define(item.signature)
                yield from try_ahead(defined, self.threads, self._host)
            case ins.Forget():
                scope.definitions.clear()
            case ins.Register():
                self._register(item)
            case ins.Seed() | ins.SaveGenerator() | ins.LoadGenerator():
                self._use_generator(item, scope.frame)
            case ins.Sum():
                yield from self.requests.sums.run(item, scope.definitions, self.replies.add)
            case ins.Measure():
                failure = yield from self._measure(item.call, scope)
                layouts = [scope.frame.get(key, Cell()).layout for key in item.call.results]
                self.replies.add(Answer(item.request, failure, layouts=layouts))
            case int() | ins.Call() | Fused() | ins.Replay() | Intake() | Spread():
                raise AssertionError("the caller runs these")
            case _:
                yield from self._answer(item)

    def _answer(self, request: ins.Fetch | StoreRequest) -> Waiting[None]:
        yield from self.replies.room()
        try:
            if isinstance(request, ins.Fetch):
                where = (request.operand, request.layout, request.offset)
                data = yield from self.requests.release(self.heap.cells, *where, "researcher")
                yield from self.replies.value(request.request, data)
            else:
                self.replies.add((yield from self.requests.answer(request, self.objects)))
        except Exception as error:
            failure = self._failure_of(error, type(request).__name__.lower())
            self.replies.add(Answer(request.request, failure))
        self._datasets.finish()

    def _failure_of(self, error: Exception, name: str) -> Failure:
        """For all but calls, whose errors are Farpoint's own and quote no values."""
        return self._interpreter.failure_of(error, name, ())

    def _receive(self, intake: Intake, scope: _Scope) -> None:
        ticket = scope.first_ticket + intake.ticket
        held_bytes = self.arrivals.begin_receive(ticket)
        cell = self._allot(scope.frame, intake.result, intake.layout, "a transfer", held_bytes)
        self.arrivals.expect(cell, intake, ticket)

    def _send(self, spread: Spread, scope: _Scope) -> Waiting[None]:
        """Sends of one value. The gate decides on each, and only the first can raise `Awaited`."""
        yield from self.replies.room()
        first, allowed = spread.sends[0], []
        where = (first.operand, spread.layout, scope.resolve(first.offset))
        for send in spread.sends:
            to = orders.Destination(send.site, send.stream, scope.first_ticket + send.ticket)
            try:
                data = yield from self.requests.release(scope.frame, *where, send.site)
                allowed.append(to)
            except Exception as error:
                failure = self._failure_of(error, f"the transfer to {send.site}")
                yield from self.replies.transfer([to], spread.description, failure)
        if allowed:
            yield from self.replies.transfer(allowed, spread.description, data)
        self._datasets.finish()

    def _allot(
        self, frame: Frame, key: int, layout: Layout, name: str, held_bytes: int = 0
    ) -> Cell:
        """A charged cell with no value yet, or a poisoned one if the quota has no room.

        The caller has `held_bytes` charged for the value already, and gives them back next.
        """
        cell = self.heap.blank(frame, key)
        try:
            self.heap.make_room(max(layout.span_bytes - held_bytes, 0))
        except errors.QuotaExceeded as error:
            cell.failure = self._failure_of(error, name)
            return cell
        return self.heap.blank(frame, key, layout.span_bytes)

    def _upload(self, frame: Frame, upload: ins.Upload) -> None:
        """The cell's size counts the bytes so far. It has no layout until it has them all."""
        layout, end = tensors.interned(upload.layout), upload.start + len(upload.data)
        if layout != tensors.packed(layout) or end > layout.span_bytes:
            raise errors.ProtocolError("an upload does not match its layout")
        if upload.start == 0:
            cell = self._allot(frame, upload.result, layout, "an upload")
            if not cell.failure:
                cell.tensor = tensors.allocate(layout)
        cell = frame.get(upload.result) or Cell(failure=self.heap.failed_ids.get(upload.result))
        if cell.failure:
            return
        is_next_piece = cell.layout is None and cell.size_bytes == upload.start
        if not is_next_piece or (upload.start and tensors.layout_of(cell.tensor) != layout):
            raise errors.ProtocolError("an upload's pieces are out of order")
        memory = tensors.memory(cell.tensor)
        memory[upload.start : end] = upload.data
        cell.size_bytes = end
        if end == layout.span_bytes:
            cell.layout, cell.label = layout, OPEN

    def _use_generator(
        self, item: ins.Seed | ins.SaveGenerator | ins.LoadGenerator, frame: Frame
    ) -> None:
        generator = self._interpreter.generator
        if isinstance(item, ins.SaveGenerator):
            if generator.failure:
                self.heap.blank(frame, item.result).failure = generator.failure
            elif not self._allot(frame, item.result, _GENERATOR_LAYOUT, "a random state").failure:
                state = generator.install().get_state()
                self.heap.put(frame, item.result, state, _GENERATOR_LAYOUT, OPEN)
            return
        try:
            if isinstance(item, ins.Seed):
                if item.seed is None:
                    generator.failure = Failure.of(errors.ObjectLost, _UNKNOWN_GENERATOR)
                    return
                generator.install().manual_seed(item.seed)
            else:
                (cell,) = self._interpreter.ready(frame, [item.operand])
                if not cell.label.is_open:
                    raise errors.ReleaseRefused("a generator's state must be an open value")
                generator.load(self._datasets.value(cell, _GENERATOR_LAYOUT, 0)[0])
            generator.failure = None
        except Exception as error:
            generator.failure = self._failure_of(error, "seeding")
        self._datasets.finish()

    def _register(self, register: ins.Register) -> None:
        self._free([register.result])
        # Its replays will need fewer tensors at a time than its recordings did.
        trim_tensor_memory()
        plan = self._plans[register.result] = build_plan(register, self._scope.definitions)
        # Charged and not refused, since a refused plan could not poison what it writes.
        self.heap.charge_plan(plan.size_bytes)
        if self.heap.other_bytes > self.heap.quota_bytes + limits.BACKLOG_BYTES_MAX:
            raise errors.QuotaExceeded("the session's plans pass its memory quota")

    def _replay(self, replay: ins.Replay) -> Waiting[None]:
        plan = self._plans.get(replay.plan)
        if plan is None:
            raise errors.ProtocolError("a replay names a plan that is not registered")
        self.meter.count_replay(plan.length)
        frame = self._replay_frame = plan.frame(replay, self.heap)
        program: Iterable[Item] = self._compile_budget.program_for(plan)
        if frugal.is_needed(plan, self.heap):
            program = frugal.program(plan, replay, frame, self.heap)
        else:
            for at, landing in enumerate(plan.uploads):
                while not self._land(frame, landing, replay.uploads[at]):
                    yield self._has_its_answer
        yield from self._execute(
            program, _Scope(frame, plan.definitions, replay.values, replay.first_ticket)
        )
        for slot in range(plan.held_count, plan.held_count + plan.passed_count):
            frame.pop(slot, None)
        if len(frame) > plan.held_count:
            self.heap.free(frame, *[landing.slot for landing in plan.uploads])
        self._replay_frame = {}

    def _land(self, frame: Frame, landing: Landing, data: bytes) -> bool:
        """False if it must wait for room."""
        layout, memory = landing.layout, landing.memory
        if memory is None or len(data) != len(memory) or not self.heap.has_room(len(data)):
            try:
                self._upload(frame, ins.Upload(landing.slot, layout, data))
            except NoRoomYet:
                return False
        else:
            memory[:] = data
            self.heap.put(frame, landing.slot, landing.tensor, layout, OPEN)
        return True

    def _drop_replay_frame(self) -> None:
        self.heap.free(self._replay_frame, *self._replay_frame)
