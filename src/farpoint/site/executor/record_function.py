"""A researcher's function of one record: checked before any record is read, then run on each.

Nothing passes from one record to the next. The function reads its own copy of one record and
tensors that it cannot write, and all else that it touches is made afresh.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from torch import Tensor

from farpoint import errors
from farpoint.site.compiler import Runner
from farpoint.site.compiler.memory import deaths
from farpoint.site.executor.heap import fits
from farpoint.site.kernels.block import Block, Step
from farpoint.site.kernels.kernels import Kernel
from farpoint.wire import allow_list, tensors
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.limits import PLAN_INSTRUCTIONS_MAX


class RecordFunction:
    """Slots count from 0: the record's fields, then the captured tensors, then intermediates."""

    def __init__(
        self, request: ins.Sum, kernels: Mapping[int, Kernel], inputs: Sequence[Layout]
    ) -> None:
        layouts = dict(enumerate(inputs))
        if not 0 < len(request.calls) <= PLAN_INSTRUCTIONS_MAX:
            raise errors.PlanError(f"a function has 1 to {PLAN_INSTRUCTIONS_MAX} operations")
        steps = tuple(_step(call, kernels[call.definition], layouts) for call in request.calls)
        self.field_count, self.inputs = len(request.fields), inputs
        self.is_random = any(step.kernel.operation.random for step in steps)
        self.output = _vector(layouts, request.output, len(inputs))
        slots = tuple(range(len(inputs)))
        written = {step.operands[at] for step in steps for at in step.kernel.written}
        self.copied = sorted(written.intersection(slots[self.field_count :]))
        """Captured tensors of which each record gets a copy of its own."""
        if not set(self.copied) <= set(request.copied):
            raise errors.PlanError("a function of one record may not write to a captured tensor")
        self.block = Block(steps, slots, tuple(written.intersection(slots)), (request.output,))
        # Native steps reuse memory that is not zeroed, and fall back to a kernel on some values.
        self.runner = Runner(self.block, tuple(inputs), threads=1, is_native=False)
        own = [*slots[: self.field_count], *self.copied, request.output]
        self.size_bytes = self.runner.peak_bytes + sum(layouts[slot].span_bytes for slot in own)

    def fails_on_any_record(self, index: int) -> bool:
        """Whether that step, having failed, read only values that no record can change."""
        varying, varies = set(range(self.field_count)), False
        for step in self.block.steps[: index + 1]:
            varies = step.kernel.operation.random or not varying.isdisjoint(step.operands)
            if varies:
                varying.update(step.results, (step.operands[at] for at in step.kernel.written))
        return not varies


class BoundFunction:
    """The function with its captured tensors. Fill `fields`, and then `run` it."""

    def __init__(self, function: RecordFunction, captured: Sequence[Tensor]) -> None:
        self.fields = [tensors.allocate(item) for item in function.inputs[: function.field_count]]
        self._block = function.block
        self._inputs = inputs = [*self.fields, *captured]
        self._copies = []
        for slot in function.copied:
            original, inputs[slot] = inputs[slot], tensors.allocate(function.inputs[slot])
            self._copies.append((storage_bytes(inputs[slot]), storage_bytes(original)))
        self._run = function.runner.bind(inputs, [None], ())

    def run(self) -> Tensor:
        self._begin()
        ((_, output),) = self._run(())
        return output

    def run_past_failures(self) -> Tensor:
        """Like `run`, but a step that fails gives zeros, so that the later ones can be timed."""
        self._begin()
        live = dict(enumerate(self._inputs))
        for step, dying in zip(self._block.steps, deaths(self._block), strict=True):
            live.update(zip(step.results, _results_or_zeros(step, live), strict=True))
            for slot in dying:
                del live[slot]
        return live[self._block.outputs[0]]

    def _begin(self) -> None:
        for copy, original in self._copies:
            copy.copy_(original)


def _results_or_zeros(step: Step, live: Mapping[int, Tensor]) -> Sequence[Any]:
    bases = (live[slot] for slot in step.operands)
    operands = list(map(tensors.view, bases, step.kernel.operands, step.offsets))
    scalars: Any = step.scalars
    try:
        return step.kernel.run(operands, scalars)
    except Exception:
        return [tensors.allocate(layout) for layout in step.kernel.results or ()]


def storage_bytes(tensor: Tensor) -> Tensor:
    span = Layout.contiguous("uint8", (tensors.layout_of(tensor).span_bytes,))
    return tensors.view(tensor, span)


def _step(call: ins.Call, kernel: Kernel, layouts: dict[int, Layout]) -> Step:
    """Adds the call's results to `layouts`."""
    name = kernel.operation.name
    if kernel.results is None or _is_unbounded(kernel):
        raise errors.PlanError(
            f"a function of one record may not use {name}, whose "
            f"{'shape' if kernel.results is None else 'time'} depends on values"
        )
    offsets = tuple(offset for offset in call.offsets if type(offset) is int)
    if (
        not len(call.operands) == len(offsets) == len(call.offsets) == len(kernel.operands)
        or tuple(map(type, call.scalars)) != kernel.scalar_kinds
        or not len(call.results) == len(set(call.results)) == len(kernel.results)
        or any(slot not in layouts for slot in call.operands)
        or any(slot in layouts or slot < 0 for slot in call.results)
    ):
        raise errors.OperationFailed(f"a call of {name} does not match its signature")
    sizes = (layouts[slot].span_bytes for slot in call.operands)
    if not all(map(fits, kernel.operands, offsets, sizes)):
        raise errors.OperationFailed("a view lies outside its storage")
    layouts.update(zip(call.results, kernel.results, strict=True))
    return Step(kernel, tuple(call.operands), offsets, tuple(call.scalars), tuple(call.results))


def _is_unbounded(kernel: Kernel) -> bool:
    """The first two orders of `polygamma`, which gradients need, do not go through `zeta`."""
    packet = kernel.operation.packet
    if packet.startswith("polygamma") and kernel.signature.arguments["n"] in (0, 1):
        return False
    return packet in allow_list.UNBOUNDED_TIME


def _vector(layouts: Mapping[int, Layout], slot: int, input_count: int) -> Layout:
    layout = layouts.get(slot) if slot >= input_count else None
    if not layout or len(layout.shape) != 1 or layout.dtype not in ("float32", "float64"):
        raise errors.OperationFailed("a function must end in a new vector of float32 or float64")
    return layout
