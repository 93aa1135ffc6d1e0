"""Sums of a function over records, which the site runs for a researcher who holds no pointer.

A sum is checked here, charged, and then run and noised in a process of its own. Whatever can fail
or be reported is settled before a record is read, or depends only on the grant and the disk.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, Protocol, TypeVar

import msgspec
import numpy as np
import torch

from farpoint import errors
from farpoint.site.executor.definitions import Defined, Refused, Runnable
from farpoint.site.executor.excerpts import excerpts_of, redirected
from farpoint.site.executor.generator import Generator
from farpoint.site.executor.heap import NOTHING, Cell, Heap
from farpoint.site.executor.host import Host
from farpoint.site.executor.interpreter import Interpreter
from farpoint.site.executor.record_function import RecordFunction
from farpoint.site.executor.revocations import Revocations
from farpoint.site.executor.sum_messages import KernelError, Order
from farpoint.site.executor.sum_process import Captured, SumProcess
from farpoint.site.executor.waiting import Waiting, at_once
from farpoint.site.policy.labels import OPEN, Label
from farpoint.site.policy.privacy import noise, overruns
from farpoint.site.policy.privacy.admission import Admission, SumGate
from farpoint.site.policy.privacy.clipping import ClippedSum
from farpoint.site.policy.privacy.records import Records
from farpoint.wire import instructions as ins
from farpoint.wire import passes, tensors
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB
from farpoint.wire.replies import Answer, Failure

T = TypeVar("T")

SEED_END = 1 << 32
"""PyTorch's generator takes no more of a seed than this."""
_READ_BYTES = 8 * MIB
"""Of records, read at a time."""
_ROW_BYTES = 128
"""What a row's number and seed take in all the sum's processes, at the most."""


class OnDisk(Protocol):
    def __call__(self, work: Callable[[], T], /) -> Waiting[T]: ...


@dataclass(slots=True)
class _Job:
    order: Order
    admission: Admission
    rows: passes.Rows
    captured: list[Captured]


class Sums:
    def __init__(
        self,
        host: Host,
        gate: SumGate,
        heap: Heap,
        interpreter: Interpreter,
        revocations: Revocations,
        threads: int,
        on_disk: OnDisk,
    ) -> None:
        self.has_opened = False
        self._revocations = revocations
        self._threads = threads
        self._host = host
        self._gate = gate
        self._heap = heap
        self._interpreter = interpreter
        self._on_disk = on_disk
        self._opened: dict[int, tuple[Cell, Records]] = {}
        self._running: tuple[SumProcess, Admission] | None = None
        self._call: Future[Any] = Future()
        """The last one of the running process's methods."""

    @functools.cached_property
    def _generator(self) -> Generator:
        """The probes', so that the session's own does not move."""
        return Generator(None)

    @property
    def is_computing(self) -> bool:
        return self._running is not None and self._running[0].is_computing

    def open(self, key: int, records: Records) -> None:
        """The handle is an empty object, so that it is freed and counted like any other."""
        cell = self._heap.put(self._heap.cells, key, NOTHING, tensors.layout_of(NOTHING), OPEN)
        self._opened[key], self.has_opened = (cell, records), True

    def tick(self) -> None:
        """Let go of datasets whose handles are freed, or that have lost records."""
        if self._running and self._gate.has_ended(self._running[1]):
            self._running[0].cancel()
        for key, (cell, records) in list(self._opened.items()):
            try:
                self._gate.require(records)
            except errors.ObjectLost as error:
                if cell.layout:
                    self._heap.poison(cell, Failure.of(type(error), str(error)))
            if not cell.layout:
                del self._opened[key]

    def run(
        self, request: ins.Sum, definitions: Mapping[int, Defined], reply: Callable[[Answer], None]
    ) -> Waiting[None]:
        """Answers once the sum is charged. `Awaited` and `NoRoomYet` come before that."""
        labels: list[Label] = []
        is_answered, job = False, None
        try:
            cells = self._interpreter.ready(self._heap.cells, [request.dataset, *request.captured])
            labels = [cell.label for cell in cells]
            job = yield from self._prepare(request, definitions, cells)
            with self._process(job.admission) as process:
                yield from self._await(functools.partial(process.begin, job.order, job.captured))
                if charge := self._gate.charging(job.admission, job.rows, request.noise):
                    yield from self._on_disk(charge)
                labels.append(job.admission.records.label)
                reply(Answer(request.request))
                is_answered = True
                yield from self._finish(job, process)
        except Exception as error:
            failure = self._interpreter.failure_of(error, "a sum over records", labels)
            self._heap.blank(self._heap.cells, request.result).failure = failure
            if job is None and _draws(request, definitions):
                self._interpreter.generator.failure = self._interpreter.generator.failure or failure
            if not is_answered:
                reply(Answer(request.request, failure))

    def _prepare(
        self, request: ins.Sum, definitions: Mapping[int, Defined], cells: list[Cell]
    ) -> Waiting[_Job]:
        """Checks everything, and reserves the process's memory as a charge on the result."""
        handle, *captured = cells
        opened, records = self._opened.get(request.dataset, (None, None))
        if opened is not handle or records is None:
            raise errors.OperationFailed("a sum needs a dataset that was opened for it")
        try:
            rows = np.frombuffer(request.rows, dtype="<i8")
            passes.check_terms(rows, records.count, request.clip, request.noise)
        except ValueError as error:
            raise errors.OperationFailed(str(error)) from None
        fields = records.layouts(request.fields)
        inputs = fields + [cell.layout for cell in captured if cell.layout]
        view, labels = self._interpreter.datasets.view, [cell.label for cell in captured]
        values = [view(cell, cell.layout, 0) for cell in captured if cell.layout]
        terms = (records, len(rows), request.noise, labels)
        admission = self._interpreter.unlocked(self._gate.admit, *terms)
        # Padding could not hide how busy a record keeps further threads.
        threads = 1 if admission.is_private else self._threads
        used = _runnables(request, definitions)
        function = self._interpreter.unlocked(_checked, request, used, inputs, threads)
        excerpts = excerpts_of(function)
        copies = [each.layout for each in excerpts.values()]
        workspace_bytes = yield from self._probe_workspaces(request, used)
        output = Layout.contiguous(function.output.dtype, function.output.shape)
        record_bytes = sum(layout.span_bytes for layout in fields)
        rows_a_turn = max(_READ_BYTES // max(record_bytes, 1), 1)
        size_bytes = function.size_bytes + workspace_bytes
        size_bytes += ClippedSum.size_bytes(output.elements)
        size_bytes += min(rows_a_turn, len(rows)) * record_bytes + len(rows) * _ROW_BYTES
        size_bytes += 2 * output.span_bytes + noise.working_bytes(output.elements)
        size_bytes += sum(layout.span_bytes for layout in copies)
        self._heap.make_room(size_bytes)
        self._heap.blank(self._heap.cells, request.result, size_bytes)
        seeds = torch.zeros(len(rows), dtype=torch.int64)
        if function.is_random:
            self._interpreter.draw()
            seeds = torch.randint(SEED_END, (len(rows),))
        encode, source = msgspec.msgpack.encode, records.source
        order = Order(
            request=redirected(request, function, excerpts),
            signatures={number: encode(each.kernel.signature) for number, each in used.items()},
            inputs=fields + copies,
            seeds=seeds.numpy().tobytes(),
            rows_a_turn=rows_a_turn,
            output=output,
            size_bytes=size_bytes,
            threads=threads,
            is_private=admission.is_private,
            researcher=self._gate.researcher,
            dataset=source.dataset,
            version=source.version,
            revision=records.revision,
        )
        return _Job(order, admission, rows, list(zip(values, excerpts.values(), strict=True)))

    def _probe_workspaces(self, request: ins.Sum, used: Mapping[int, Runnable]) -> Waiting[int]:
        """The most that a kernel works in. It is found on zeros, so no record can change it."""
        most_bytes = 0
        for call in request.calls:
            defined = used[call.definition]
            if not defined.workspace:
                continue
            if self._threads not in defined.workspace.known_threads:
                self._probe(defined, call, request.result)
                yield at_once
            most_bytes = max(most_bytes, defined.workspace.size_bytes)
        return most_bytes

    def _probe(self, defined: Runnable, call: ins.Call, key: int) -> None:
        layouts, heap = defined.kernel.operands, self._heap
        size_bytes = sum(layout.span_bytes for layout in layouts)
        heap.make_room(size_bytes)
        heap.blank(heap.cells, key, size_bytes)
        try:
            self._generator.install()
            zeros = [torch.zeros(layout.span_bytes, dtype=torch.uint8) for layout in layouts]
            operands = list(map(tensors.view, zeros, layouts))
            self._interpreter.run_large(defined, operands, call.scalars)
        except errors.QuotaExceeded:
            raise
        except Exception:
            pass  # Zeros are no valid operands of this kernel.
        finally:
            if not self._interpreter.is_ended:
                heap.blank(heap.cells, key)

    def _finish(self, job: _Job, process: SumProcess) -> Waiting[None]:
        on_death = functools.partial(self._gate.count_death, job.admission, process.lock)
        process.start_clock(job.order.threads)
        result = yield from self._await(lambda: process.finish(job.order.output, on_death))
        if audit := self._gate.auditing(job.admission, result.nbytes):
            yield from self._on_disk(audit)
        label = self._gate.label(job.admission)
        self._revocations.remember(label)
        key = job.order.request.result
        self._heap.put(self._heap.cells, key, result, tensors.layout_of(result), label)

    @contextlib.contextmanager
    def _process(self, admission: Admission) -> Iterator[SumProcess]:
        """The session's end leaves this too."""
        run_dir, dataset = self._host.config.run_dir, admission.records.source.dataset
        process = SumProcess(overruns.lock_path(run_dir, self._gate.researcher, dataset))
        self._running = process, admission
        try:
            yield process
        except (errors.OperationFailed, KernelError):
            self._gate.label(admission)  # It raises the cause, if the sum was cancelled.
            raise
        finally:
            self._running = None
            process.cancel()
            self._call.add_done_callback(lambda _: process.close())
            self._call = Future()

    def _await(self, work: Callable[[], T]) -> Waiting[T]:
        """Unlike disk work, it does not keep a site from stopping."""
        self._call = self._host.offload(work)
        yield self._call.done
        outcome: T = self._call.result()
        return outcome


def _draws(request: ins.Sum, definitions: Mapping[int, Defined]) -> bool:
    used = (definitions.get(call.definition) for call in request.calls)
    return any(defined.random for defined in used if defined)


def _runnables(request: ins.Sum, definitions: Mapping[int, Defined]) -> dict[int, Runnable]:
    used = {}
    for call in request.calls:
        defined = definitions.get(call.definition)
        if defined is None:
            raise errors.ProtocolError("a function calls a signature that is not defined")
        if isinstance(defined, Refused):
            raise errors.OperationFailed(defined.reason)
        used[call.definition] = defined
    return used


def _checked(
    request: ins.Sum, used: Mapping[int, Runnable], inputs: list[Layout], threads: int
) -> RecordFunction:
    kernels = {number: each.kernel for number, each in used.items()}
    function = RecordFunction(request, kernels, inputs)
    for kernel in kernels.values():
        if kernel.needs_trial:
            kernel.stand_trial(threads)
    return function
