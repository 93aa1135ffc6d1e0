"""Runs a session's calls and blocks: the one checker of poison, quota and labels.

A failed or skipped call poisons its results, the storages that it would have written, and the
generator if it would have drawn from it. Nothing else is touched.
"""

import functools
import operator
from collections.abc import Callable, Iterable, Sequence
from typing import Any, TypeVar

import torch

from farpoint import errors
from farpoint.site.compiler import Declined, StepFailed, compiling_bytes
from farpoint.site.executor.binding import Binding
from farpoint.site.executor.conversions import Conversions
from farpoint.site.executor.definitions import Defined, Refused, Runnable
from farpoint.site.executor.fusing import apart_from, compile_for
from farpoint.site.executor.generator import Generator
from farpoint.site.executor.heap import Cell, Frame, Heap
from farpoint.site.executor.hoisting import hoist
from farpoint.site.executor.host import Host
from farpoint.site.executor.opened_datasets import OpenedDatasets
from farpoint.site.executor.program import Fused, Item
from farpoint.site.executor.workspace import Results
from farpoint.site.kernels.block import Block
from farpoint.site.memory.reservations import NoRoomYet
from farpoint.site.policy.labels import BlockRule, Label, ValuesNeeded
from farpoint.wire import instructions as ins
from farpoint.wire import tensors
from farpoint.wire.layout import Layout
from farpoint.wire.replies import Failure

T = TypeVar("T")
_MESSAGE_CHARACTERS_MAX = 2000

_layout = operator.attrgetter("layout")
_label = operator.attrgetter("label")


class Awaited(BaseException):
    """An operand has not arrived. Nothing was changed, so the instruction can be tried again.

    It is no failure, so it passes the handlers that turn an `Exception` into poison.
    """

    def __init__(self, cells: list[Cell]) -> None:
        self.cells = cells


class Poisoned(Exception):
    def __init__(self, failure: Failure) -> None:
        self.failure = failure


class SessionEnded(BaseException):
    """The session was torn down while a kernel ran."""


class Interpreter:
    def __init__(
        self,
        host: Host,
        heap: Heap,
        threads: int,
        fail: Callable[[type[errors.FarpointError], str, int | None], Failure],
    ) -> None:
        """`fail` reports a new failure to the client, and gives it back as a value."""
        self.is_ended = False
        self.generator = Generator(
            Failure.of(
                errors.ObjectLost,
                f"the random generator at {host.config.name} was lost with the earlier session: "
                "call site.manual_seed",
            )
        )
        self.datasets = OpenedDatasets(host, heap)
        self._conversions = Conversions(heap, self.datasets)
        self._site_name = host.config.name
        self._lock = host.lock
        self._heap = heap
        self._threads = threads
        self._fail = fail
        self._reported: tuple[Failure, Failure] | None = None

    def unlocked(self, work: Callable[..., T], *arguments: Any) -> T:
        """Do something that may take long, while frees and teardown go on."""
        self._lock.release()
        try:
            return work(*arguments)
        finally:
            self._lock.acquire()
            if self.is_ended:
                raise SessionEnded

    def ready(self, frame: Frame, keys: Iterable[int]) -> list[Cell]:
        """The cells for operands. Poison counts before waiting, since it decides the outcome."""
        cells = []
        awaited = []
        for key in keys:
            cell = frame.get(key)
            if cell is None or cell.layout is None:
                if cell is not None and cell.failure:
                    raise Poisoned(cell.failure)
                if cell is None and frame is self._heap.cells:  # noqa: SIM102
                    if failure := self._heap.failed_ids.get(key):
                        raise Poisoned(failure)
                if cell is None or cell.ticket is None:
                    raise errors.ObjectLost("an operand does not exist")
                awaited.append(cell)
            cells.append(cell)
        if awaited:
            raise Awaited(awaited)
        return cells

    def failure_of(
        self, error: Exception, name: str, labels: Iterable[Label], definition: int | None = None
    ) -> Failure:
        """PyTorch's messages quote values, so one is passed on only if no operand is protected."""
        if isinstance(error, Poisoned):
            return error.failure if error.failure.origin else self._report_once(error.failure)
        if isinstance(error, errors.ProtocolError):
            raise error
        kind, text = errors.OperationFailed, str(error)[:_MESSAGE_CHARACTERS_MAX]
        if isinstance(error, errors.FarpointError):
            return self._fail(type(error), f"{name} at {self._site_name}: {text}", definition)
        if not all(label.is_open for label in labels):
            text = (
                "the message is withheld, since it may quote protected values. "
                "Run the same code on synthetic data to see it"
            )
        message = f"{name} at {self._site_name}: {type(error).__name__}: {text}"
        return self._fail(kind, message, definition)

    def _report_once(self, failure: Failure) -> Failure:
        """Poison that no instruction caused, such as a lost generator's, fails its first reader."""
        if self._reported is None or self._reported[0] is not failure:
            self._reported = failure, self._fail(type(failure.error()), failure.message, None)
        return self._reported[1]

    def call(
        self,
        frame: Frame,
        defined: Defined,
        call: ins.Call,
        release_shapes: Callable[[Label], None] | None = None,
    ) -> Failure | None:
        """Run one call. `release_shapes` is given for one whose shapes depend on values."""
        cells: list[Cell] = []
        try:
            cells = self.ready(frame, call.operands)
            if isinstance(defined, Refused):
                raise errors.OperationFailed(defined.reason)
            try:
                if (on_disk := self._heap.on_disk) and not on_disk.keys().isdisjoint(cells):
                    with self.datasets.lend(defined, call, cells) as (running, lent):
                        self._run(frame, running, call, lent, release_shapes)
                else:
                    self._run(frame, defined, call, cells, release_shapes)
            except errors.QuotaExceeded:
                if not (lending := self._conversions.lend(frame, defined, call, cells)):
                    raise
                with lending as (running, lent):
                    self._run(frame, running, call, lent, release_shapes)
        except Exception as error:
            return self._fail_call(frame, defined, call, cells, error)
        return None

    def _fail_call(
        self, frame: Frame, defined: Defined, call: ins.Call, cells: list[Cell], error: Exception
    ) -> Failure:
        failure = self.failure_of(error, defined.name, map(_label, cells), call.definition)
        written = call.operands
        if defined.written is not None:
            written = [slot for at, slot in enumerate(written) if at in defined.written]
        self._poison(frame, [*written, *call.results], defined.random, failure)
        return failure

    def block(self, frame: Frame, fused: Fused, values: Sequence[int | float]) -> Sequence[Item]:
        """Run as much of a block as can run as one call. Gives what is left to do one by one."""
        if fused.parts:
            return fused.parts
        heap, workspace_bytes = self._heap, 0
        if heap.on_disk and fused not in heap.prepared and (slots := self._on_disk(frame, fused)):
            return apart_from(fused, slots)
        for workspace in fused.workspaces:
            if self._threads not in workspace.known_threads:
                return fused.one_by_one
            workspace_bytes = max(workspace_bytes, workspace.size_bytes)
        binding: Binding | None = heap.prepared.get(fused)
        if binding is None or binding.frame is not frame or not binding.gather():
            binding = self._bind(frame, fused, binding)
            if binding is None:
                return fused.one_by_one
        try:
            if fused.random:
                self.draw()
            size_bytes = binding.runner.peak_bytes + binding.new_bytes + workspace_bytes
            heap.make_room(size_bytes, is_optional=True)
            answer = binding.rule.apply(binding.labels, values, binding.tensors)
        except NoRoomYet:
            binding.let_go()
            raise
        except ValuesNeeded as needed:
            del heap.prepared[fused]
            fused.parts = hoist(fused, needed.step, needed.slot)
            return fused.parts
        except Exception:
            binding.let_go()
            return fused.one_by_one
        try:
            binding.settle(answer, self.unlocked(binding.run, values))
        except Declined:
            return fused.one_by_one
        except StepFailed as failed:
            return self._break_off(frame, fused, failed, (binding.labels, values, binding.tensors))
        except Exception as error:
            # The runner itself ran out of memory, at a point that is not known.
            failure = self.failure_of(error, "a plan", binding.labels)
            self._poison(frame, fused.block.written + fused.block.outputs, fused.random, failure)
        finally:
            binding.let_go()
        heap.free(frame, *fused.freed_inputs)
        return ()

    def _on_disk(self, frame: Frame, fused: Fused) -> tuple[int, ...]:
        on_disk = self._heap.on_disk
        return tuple([slot for slot in fused.block.inputs if frame.get(slot) in on_disk])

    def _bind(self, frame: Frame, fused: Fused, earlier: Binding | None) -> Binding | None:
        """A gathered binding, or None if the block must go one by one."""
        try:
            if earlier and earlier.frame is frame:
                # Mostly an arrival is late, and the binding will do again once that is in.
                self.ready(frame, earlier.passed_slots)
            cells = self.ready(frame, fused.block.inputs)
        except (Poisoned, errors.ObjectLost):
            return None
        if self._heap.on_disk and self._on_disk(frame, fused):
            self._heap.prepared.pop(fused, None)
            return None
        layouts = list(map(_layout, cells))
        if layouts != fused.input_layouts:
            try:
                self._heap.make_room(compiling_bytes(fused.block), is_optional=True)
            except errors.QuotaExceeded:
                return None
            terms = (tuple(layouts), self._threads, fused.is_tiled)
            fused.compiled = self.unlocked(compile_for, fused.block, *terms)
            fused.input_layouts = layouts
            # A dataset's handle is poisoned if its grant was revoked meanwhile.
            if list(map(_layout, cells)) != layouts:
                return None
        if fused.compiled is None or not all(frame[slot].writable for slot in fused.written):
            return None
        binding = self._heap.prepared[fused] = Binding(self._heap, frame, fused, fused.compiled)
        return binding if binding.gather() else None

    def draw(self) -> None:
        """Call it before anything draws from the session's generator."""
        if self.generator.failure:
            raise Poisoned(self.generator.failure)
        self.generator.install()

    def _break_off(
        self,
        frame: Frame,
        fused: Fused,
        failed: StepFailed,
        facts: tuple[list[Label], Sequence[int | float], list[torch.Tensor]],
    ) -> list[Item]:
        """Leaves the frame as the calls up to a failed one would have, and gives the rest."""
        block, live, call = fused.block, failed.live, fused.calls[failed.index]
        finished = Block(block.steps[: failed.index], block.inputs, block.written, tuple(live))
        sizes = [tensors.layout_of(tensor).span_bytes for tensor in facts[2]]
        rule = BlockRule(finished, sizes, has_run=True)
        labels = iter(rule.apply(*facts))
        for slot in block.written:
            self._heap.relabel(frame[slot], next(labels))
        layouts = finished.result_layouts()
        for (slot, tensor), label in zip(live.items(), labels, strict=True):
            self._heap.put(frame, slot, tensor, layouts[slot], label)
        assert isinstance(failed.__cause__, Exception)
        cells = [frame[slot] for slot in call.operands]
        self._fail_call(frame, fused.definitions[call.definition], call, cells, failed.__cause__)
        at = next(at for at, item in enumerate(fused.one_by_one) if item is call)
        frees: list[Item] = [item for item in fused.one_by_one[:at] if type(item) is int]
        return frees + fused.one_by_one[at + 1 :]

    def _run(
        self,
        frame: Frame,
        defined: Runnable,
        call: ins.Call,
        cells: list[Cell],
        release_shapes: Callable[[Label], None] | None,
    ) -> None:
        """Plain loops, since for a few operands `zip` and `enumerate` cost more than the work."""
        offsets: list[Any] = call.offsets
        scalars: list[Any] = call.scalars
        kernel, heap = defined.kernel, self._heap
        wanted, layouts, keys = kernel.operands, kernel.results, call.results
        if (
            not len(cells) == len(offsets) == len(wanted)
            or (tuple(map(type, scalars)) if scalars else ()) != kernel.scalar_kinds
            or (layouts is None) != (release_shapes is not None)
            or (bool(kernel.written) if layouts is None else len(layouts) != len(keys))
        ):
            raise errors.OperationFailed("the call does not match its signature")
        operands, labels, sizes = [], [], []
        at = 0
        for cell in cells:
            if cell.layout is wanted[at] and offsets[at] == 0:
                operands.append(cell.tensor)
            else:
                operands.append(cell.view(wanted[at], offsets[at]))
            labels.append(cell.label)
            sizes.append(cell.size_bytes)
            at += 1  # noqa: SIM113
        for at in kernel.written:
            if not cells[at].writable:
                raise errors.AccessDenied("a dataset is read-only: clone the tensor first")
        if defined.random:
            self.draw()
        heap.make_room(kernel.result_bytes)
        if layouts is None:
            assert release_shapes
            facts: Any = (labels, offsets, sizes, scalars, operands)
            release_shapes(defined.rule.shape_label(labels))
            results: Any = self.run_large(defined, operands, scalars)
            self._put_measured(frame, keys, results, defined.rule.measured_labels(results, *facts))
        else:
            answer = defined.rule.apply(labels, offsets, sizes, scalars, operands)
            if defined.workspace:
                results = self.run_large(defined, operands, scalars)
            else:
                results = self.unlocked(kernel.run, operands, scalars)
            at = 0
            for index in kernel.written:
                heap.relabel(cells[index], answer[at])
                at += 1
            made = 0
            for key in keys:
                heap.put(frame, key, results[made], layouts[made], answer[at + made])
                made += 1  # noqa: SIM113
        if kernel.operation.draws_depend_on_values and not all(each.is_open for each in labels):
            self.generator.failure = Failure.of(
                errors.ReleaseRefused,
                f"{defined.name} made the state of the generator at {self._site_name} depend on "
                "protected values: call site.manual_seed before the next draw",
            )

    def run_large(
        self, defined: Runnable, operands: list[torch.Tensor], scalars: list[Any]
    ) -> Results:
        assert defined.workspace
        work = functools.partial(self.unlocked, defined.kernel.run, operands, scalars)
        return defined.workspace.run(work, self._heap, self._threads)

    def _put_measured(
        self,
        frame: Frame,
        keys: list[int],
        results: Sequence[torch.Tensor | None],
        labels: list[Label],
    ) -> None:
        if len(keys) != len(results):
            raise errors.OperationFailed("the call does not match its signature")
        made: list[tuple[int, torch.Tensor, Layout]] = [
            (key, tensor, tensors.layout_of(tensor))
            for key, tensor in zip(keys, results, strict=True)
            if tensor is not None
        ]
        self._heap.make_room(sum(layout.span_bytes for _, _, layout in made))
        for (key, tensor, layout), label in zip(made, labels, strict=True):
            self._heap.put(frame, key, tensor, layout, label)

    def _poison(self, frame: Frame, keys: Iterable[int], random: bool, failure: Failure) -> None:
        for key in keys:
            self._heap.put_failure(frame, key, failure)
        if random and not self.generator.failure:
            self.generator.failure = failure
