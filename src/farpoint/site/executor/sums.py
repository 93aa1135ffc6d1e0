"""Sums of a function over records, which the site runs for a researcher who holds no pointer.

A sum is checked, charged, run in padded turns, and noised, in that order. Whatever can fail or be
reported is settled before a record is read, or depends only on the grant and the disk.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Protocol, TypeVar

import numpy as np
import torch
from torch import Tensor

from farpoint import errors
from farpoint.site.compiler import StepFailed
from farpoint.site.executor import turns
from farpoint.site.executor.definitions import Defined, Runnable
from farpoint.site.executor.generator import Generator
from farpoint.site.executor.heap import NOTHING, Cell, Heap
from farpoint.site.executor.host import Host
from farpoint.site.executor.interpreter import Interpreter
from farpoint.site.executor.record_function import RecordFunction
from farpoint.site.executor.revocations import Revocations
from farpoint.site.executor.summation import Summation
from farpoint.site.executor.waiting import Waiting, at_once
from farpoint.site.kernels import kernels
from farpoint.site.policy.labels import OPEN, Label
from farpoint.site.policy.privacy import noise
from farpoint.site.policy.privacy.admission import Admission, SumGate
from farpoint.site.policy.privacy.clipping import ClippedSum
from farpoint.site.policy.privacy.records import Records
from farpoint.site.store.reader import StoredView
from farpoint.wire import instructions as ins
from farpoint.wire import passes, tensors
from farpoint.wire.frames import encode
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB
from farpoint.wire.replies import Answer, Failure

T = TypeVar("T")

SEED_END = 1 << 32
"""PyTorch's generator takes no more of a seed than this."""
_READ_BYTES = 8 * MIB
"""Of records, read at a time."""
_ROW_BYTES = 64
"""What a row's number and seed take, at the most."""


class OnDisk(Protocol):
    def __call__(self, work: Callable[[], T], /) -> Waiting[T]: ...


@dataclass(slots=True)
class _Job:
    request: ins.Sum
    records: Records
    rows: passes.Rows
    admission: Admission
    summation: Summation
    seeds: list[int]
    dtype: torch.dtype
    rows_a_read: int
    threads: int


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
        self._turn: turns.PaddedTurn | None = None
        self._last_function: tuple[object, RecordFunction] | None = None

    @functools.cached_property
    def _generator(self) -> Generator:
        """The records', so that the session's own never depends on them."""
        return Generator(None)

    def open(self, key: int, records: Records) -> None:
        """The handle is an empty object, so that it is freed and counted like any other."""
        cell = self._heap.put(self._heap.cells, key, NOTHING, tensors.layout_of(NOTHING), OPEN)
        self._opened[key], self.has_opened = (cell, records), True

    def record_overrun(self) -> None:
        """A researcher sees an overrun as it begins, and may then end the session."""
        if self._turn:
            self._turn.check()

    def tick(self) -> None:
        """Let go of datasets whose handles are freed, or that have lost records."""
        self.record_overrun()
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
        is_answered = False
        try:
            cells = self._interpreter.ready(self._heap.cells, [request.dataset, *request.captured])
            labels = [cell.label for cell in cells]
            job = yield from self._prepare(request, definitions, cells)
            if request.clip is not None:
                yield from self._compute(job.summation.rehearse(len(job.rows)), job.threads)
            if charge := self._gate.charging(job.admission, job.rows, request.noise):
                yield from self._on_disk(charge)
            labels.append(job.records.label)
            reply(Answer(request.request))
            is_answered = True
            yield from self._finish(job)
        except Exception as error:
            cause = error.__cause__ if isinstance(error, StepFailed) else None
            failure = self._interpreter.failure_of(
                cause if isinstance(cause, Exception) else error, "a sum over records", labels
            )
            self._heap.blank(self._heap.cells, request.result).failure = failure
            if not is_answered:
                reply(Answer(request.request, failure))

    def _prepare(
        self, request: ins.Sum, definitions: Mapping[int, Defined], cells: list[Cell]
    ) -> Waiting[_Job]:
        """Checks everything, and reserves the memory as a charge on the result."""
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
        function = self._function(request, definitions, inputs, threads)
        workspace_bytes = yield from self._probe_workspaces(request, definitions)
        record_bytes = sum(layout.span_bytes for layout in fields)
        rows_a_read = max(_READ_BYTES // max(record_bytes, 1), 1)
        size_bytes = function.size_bytes + workspace_bytes
        size_bytes += ClippedSum.size_bytes(function.output.elements)
        size_bytes += min(rows_a_read, len(rows)) * record_bytes + len(rows) * _ROW_BYTES
        size_bytes += function.output.span_bytes + noise.working_bytes(function.output.elements)
        stored = [value for value in values if isinstance(value, StoredView)]
        size_bytes += sum(value.layout.span_bytes for value in stored)
        self._heap.make_room(size_bytes)
        self._heap.blank(self._heap.cells, request.result, size_bytes)
        load = functools.partial(_in_memory, values)
        loaded = (yield from self._on_disk(load)) if stored else load()
        seeds = [0] * len(rows)
        if function.is_random:
            self._interpreter.draw()
            seeds = torch.randint(SEED_END, (len(rows),)).tolist()
        summation = Summation(function, loaded, request.clip)
        dtype = tensors.DTYPES[function.output.dtype]
        return _Job(
            request, records, rows, admission, summation, seeds, dtype, rows_a_read, threads
        )

    def _function(
        self,
        request: ins.Sum,
        definitions: Mapping[int, Defined],
        inputs: list[Layout],
        threads: int,
    ) -> RecordFunction:
        """Training sends the same one at every step. Bytes tell 1 from 1.0, and 0.0 from -0.0."""
        body = encode((len(request.fields), request.copied, request.calls, request.output, inputs))
        key = body, threads, [definitions.get(call.definition) for call in request.calls]
        if self._last_function is None or self._last_function[0] != key:
            arguments = (request, definitions, inputs, threads)
            with self._on_threads(threads):
                self._last_function = key, self._interpreter.unlocked(RecordFunction, *arguments)
        return self._last_function[1]

    def _probe_workspaces(
        self, request: ins.Sum, definitions: Mapping[int, Defined]
    ) -> Waiting[int]:
        """The most that a kernel works in. It is found on zeros, so no record can change it."""
        most_bytes = 0
        for call in request.calls:
            defined = definitions[call.definition]
            if not isinstance(defined, Runnable) or not defined.workspace:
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

    def _finish(self, job: _Job) -> Waiting[None]:
        request = job.request
        for start in range(0, len(job.rows), job.rows_a_read):
            if start:
                yield at_once
            part = slice(start, start + job.rows_a_read)
            read = functools.partial(job.records.read, request.fields, job.rows[part])
            is_cached = job.records.is_cached(request.fields)
            fields = read() if is_cached else (yield from self._on_disk(read))
            steps = job.summation.add(fields, job.seeds[part])
            if job.admission.is_private:
                yield from self._compute_padded(steps, job, len(job.rows[part]))
            else:
                yield from self._compute(steps, job.threads)
            del fields, steps
        total = job.summation.sum.total()
        if request.noise:
            assert request.clip
            key = noise.new_key()
            if self._host.config.keep_noise_keys:
                yield from self._on_disk(lambda: self._gate.keep_key(job.records, key))
            noising = noise.add_noise(total, request.noise * request.clip, key)
            yield from self._compute(noising, job.threads)
        result = total.to(job.dtype)
        if audit := self._gate.auditing(job.admission, result.nbytes):
            yield from self._on_disk(audit)
        label = self._gate.label(job.admission)
        self._revocations.remember(label)
        self._heap.put(self._heap.cells, request.result, result, tensors.layout_of(result), label)

    def _compute_padded(self, steps: Iterator[None], job: _Job, rows: int) -> Waiting[None]:
        overruns: list[Future[None]] = []

        def on_overrun() -> None:
            overruns.append(self._host.offload(lambda: self._gate.overrun(job.records)))

        for number, (count, expected_s) in enumerate(turns.schedule(job.summation.part_s, rows)):
            if number:
                yield at_once
            allowed_s = self._gate.allowance_s(job.records, expected_s)
            self._turn = turn = turns.PaddedTurn(allowed_s, on_overrun)
            with kernels.frozen():
                self._work(job.threads, turn.take, steps, count)
            if overruns:
                # The next turn's padding must allow for it.
                yield from self._on_disk(overruns.pop().result)

    def _compute(self, steps: Iterator[object], threads: int) -> Waiting[None]:
        while not self._work(threads, turns.take_turn, steps, self._host.now):
            yield at_once

    def _work(self, threads: int, turn: Callable[..., T], *arguments: object) -> T:
        """Frees and teardown go on meanwhile."""
        self._generator.install()
        with self._on_threads(threads):
            return self._interpreter.unlocked(turn, *arguments)

    @contextlib.contextmanager
    def _on_threads(self, threads: int) -> Iterator[None]:
        if threads == self._threads:
            yield
            return
        torch.set_num_threads(threads)
        try:
            yield
        finally:
            torch.set_num_threads(self._threads)


def _in_memory(values: list[Tensor | StoredView]) -> list[Tensor]:
    return [item.copy(item.layout) if isinstance(item, StoredView) else item for item in values]
