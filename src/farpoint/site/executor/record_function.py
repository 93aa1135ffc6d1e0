"""A researcher's function of one record: checked before any record is read, then run on each.

Nothing passes from one record to the next. The function reads its own copy of one record and
tensors that it cannot write, and all else that it touches is made afresh.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor

from farpoint import errors
from farpoint.site.compiler import Runner
from farpoint.site.compiler.memory import deaths
from farpoint.site.executor.definitions import Defined, Refused
from farpoint.site.executor.fusing import compile_for
from farpoint.site.kernels.block import Block, Step
from farpoint.site.kernels.internals import zeroed_allocations
from farpoint.wire import allow_list, tensors
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB, PLAN_INSTRUCTIONS_MAX

_PART_BYTES_MAX, _PART_STEPS_MAX = 64 * MIB, 4096


@dataclass(frozen=True, slots=True)
class _Part:
    block: Block
    runner: Runner


class RecordFunction:
    """Slots count from 0: the record's fields, then the captured tensors, then intermediates."""

    def __init__(
        self,
        request: ins.Sum,
        definitions: Mapping[int, Defined],
        inputs: Sequence[Layout],
        threads: int,
    ) -> None:
        layouts = dict(enumerate(inputs))
        if not 0 < len(request.calls) <= PLAN_INSTRUCTIONS_MAX:
            raise errors.PlanError(f"a function has 1 to {PLAN_INSTRUCTIONS_MAX} operations")
        steps = [_step(call, definitions, layouts) for call in request.calls]
        self.field_count, self.input_count = len(request.fields), len(inputs)
        self.inputs, self.output_slot = inputs, request.output
        self.is_random = any(step.kernel.operation.random for step in steps)
        self.output = _vector(layouts, request.output, len(inputs))
        written = {step.operands[at] for step in steps for at in step.kernel.written}
        self.copied = sorted(slot for slot in written if self.field_count <= slot < len(inputs))
        """Captured tensors of which each record gets a copy of its own."""
        if not set(self.copied) <= set(request.copied):
            raise errors.PlanError("a function of one record may not write to a captured tensor")
        self.parts = list(_parts(steps, layouts, request.output, threads))
        self.passed = {slot: layouts[slot] for part in self.parts for slot in part.block.outputs}
        own = [*range(self.field_count), *self.copied, *self.passed]
        self.size_bytes = max(_working_bytes(part, layouts) for part in self.parts)
        self.size_bytes += sum(layouts[slot].span_bytes for slot in own)
        self._steps = steps

    def fails_on_any_record(self, part: _Part, index: int) -> bool:
        """Whether that step, having failed, read only values that no record can change."""
        failed, varying = part.block.steps[index], set(range(self.field_count))
        for step in self._steps:
            varies = step.kernel.operation.random or not varying.isdisjoint(step.operands)
            if step is failed:
                return not varies
            if varies:
                varying.update(step.results, (step.operands[at] for at in step.kernel.written))
        raise AssertionError("the step is one of the function's")


class BoundFunction:
    """The function with its captured tensors. Fill `fields`, exhaust `run`, and read `output`."""

    def __init__(self, function: RecordFunction, captured: Sequence[Tensor]) -> None:
        self.fields = [tensors.allocate(item) for item in function.inputs[: function.field_count]]
        self.part = function.parts[0]
        """The one that is running, or that failed."""
        self._function = function
        inputs = [*self.fields, *captured]
        self._copies = []
        for slot in function.copied:
            original, inputs[slot] = inputs[slot], tensors.allocate(function.inputs[slot])
            self._copies.append((_storage_bytes(inputs[slot]), _storage_bytes(original)))
        # Made once, so that the memory in use between turns owes nothing to a record.
        with zeroed_allocations:
            passed = {slot: tensors.allocate(layout) for slot, layout in function.passed.items()}
        self._held = dict(enumerate(inputs)) | passed
        self.output = passed[function.output_slot]
        self._runs = []
        for part in function.parts:
            outputs: list[Tensor | None] = [passed[slot] for slot in part.block.outputs]
            held = [self._held[slot] for slot in part.block.inputs]
            part.runner.reserve_scratch()
            # A detour would let one record's values choose the code that runs the next.
            self._runs.append((part, part.runner.bind(held, outputs, (), may_detour=False)))

    def run(self) -> Iterator[None]:
        """Yields between parts. A failure is raised."""
        self._begin()
        for part, run in self._runs:
            if part is not self._function.parts[0]:
                yield
            self.part = part
            self._keep((part.block.outputs[at], tensor) for at, tensor in run(()))

    def run_past_failures(self) -> Iterator[None]:
        """Like `run`, but a step that fails gives zeros, so that the later ones can be timed."""
        self._begin()
        for part in self._function.parts:
            if part is not self._function.parts[0]:
                yield
            live = self._held.copy()
            for step, dying in zip(part.block.steps, deaths(part.block), strict=True):
                live.update(zip(step.results, _results_or_zeros(step, live), strict=True))
                for slot in dying:
                    del live[slot]
            self._keep((slot, live.pop(slot)) for slot in part.block.outputs)

    def _keep(self, results: Iterable[tuple[int, Tensor]]) -> None:
        for slot, tensor in results:
            _storage_bytes(self._held[slot]).copy_(_storage_bytes(tensor))

    def _begin(self) -> None:
        for copy, original in self._copies:
            copy.copy_(original)


def _working_bytes(part: _Part, layouts: Mapping[int, Layout]) -> int:
    """An output that cannot be written in place is made anew, and then copied."""
    outputs = enumerate(part.block.outputs)
    new = (layouts[slot].span_bytes for at, slot in outputs if at not in part.runner.refills)
    return part.runner.peak_bytes + sum(new)


def _results_or_zeros(step: Step, live: Mapping[int, Tensor]) -> Sequence[Any]:
    bases = (live[slot] for slot in step.operands)
    operands = list(map(tensors.view, bases, step.kernel.operands, step.offsets))
    scalars: Any = step.scalars
    try:
        return step.kernel.run(operands, scalars)
    except Exception:
        with zeroed_allocations:
            return [tensors.allocate(layout) for layout in step.kernel.results or ()]


def _storage_bytes(tensor: Tensor) -> Tensor:
    span = Layout.contiguous("uint8", (tensors.layout_of(tensor).span_bytes,))
    return tensors.view(tensor, span)


def _step(call: ins.Call, definitions: Mapping[int, Defined], layouts: dict[int, Layout]) -> Step:
    """Adds the call's results to `layouts`."""
    defined = definitions.get(call.definition)
    if defined is None:
        raise errors.ProtocolError("a function calls a signature that is not defined")
    if isinstance(defined, Refused):
        raise errors.OperationFailed(defined.reason)
    kernel = defined.kernel
    if kernel.results is None or kernel.operation.packet in allow_list.UNBOUNDED_TIME:
        raise errors.PlanError(
            f"a function of one record may not use {defined.name}, whose "
            f"{'time' if kernel.results else 'shape'} depends on values"
        )
    if kernel.needs_trial:
        kernel.stand_trial(torch.get_num_threads())
    offsets = tuple(offset for offset in call.offsets if type(offset) is int)
    if (
        not len(call.operands) == len(offsets) == len(call.offsets) == len(kernel.operands)
        or tuple(map(type, call.scalars)) != kernel.scalar_kinds
        or not len(call.results) == len(set(call.results)) == len(kernel.results)
        or any(slot not in layouts for slot in call.operands)
        or any(slot in layouts or slot < 0 for slot in call.results)
    ):
        raise errors.OperationFailed(f"a call of {defined.name} does not match its signature")
    layouts.update(zip(call.results, kernel.results, strict=True))
    return Step(kernel, tuple(call.operands), offsets, tuple(call.scalars), tuple(call.results))


def _vector(layouts: Mapping[int, Layout], slot: int, input_count: int) -> Layout:
    layout = layouts.get(slot) if slot >= input_count else None
    if not layout or len(layout.shape) != 1 or layout.dtype not in ("float32", "float64"):
        raise errors.OperationFailed("a function must end in a new vector of float32 or float64")
    return layout


def _parts(
    steps: list[Step], layouts: Mapping[int, Layout], output: int, threads: int
) -> Iterator[_Part]:
    """Blocks of a bounded size, since other sessions can have a turn only between two."""
    last_use = {slot: index for index, step in enumerate(steps) for slot in step.operands}
    last_use[output] = len(steps)
    start = size_bytes = 0
    for end, step in enumerate(steps, 1):
        size_bytes += step.kernel.result_bytes
        if end < len(steps) and size_bytes <= _PART_BYTES_MAX and end - start < _PART_STEPS_MAX:
            continue
        run, start, size_bytes = steps[start:end], end, 0
        made = dict.fromkeys(slot for item in run for slot in item.results)
        inputs = dict.fromkeys(slot for item in run for slot in item.operands if slot not in made)
        written = {item.operands[at] for item in run for at in item.kernel.written}
        block = Block(
            tuple(run),
            tuple(inputs),
            tuple(slot for slot in inputs if slot in written),
            tuple(slot for slot in made if last_use.get(slot, 0) >= end),
        )
        compiled = compile_for(block, tuple(layouts[slot] for slot in inputs), threads)
        if compiled is None:
            raise errors.OperationFailed("a view lies outside its storage")
        assert isinstance(compiled.runner, Runner)
        yield _Part(block, compiled.runner)
