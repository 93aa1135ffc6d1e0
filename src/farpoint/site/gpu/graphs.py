"""Runs a block on the GPU: as CUDA graphs, with single calls for the steps that none can hold.

A graph changes only the dock. If one of its checks finds a bad value, nothing is copied off, and
its steps run again one by one, to fail exactly as they would have without a graph.
"""

import itertools
import logging
from collections import defaultdict
from collections.abc import Callable, Sequence

import torch
from torch import Tensor

from farpoint.site.block import Block, Step
from farpoint.site.compiler import StepFailed
from farpoint.site.gpu import device
from farpoint.site.gpu.kernels import GpuKernel
from farpoint.site.gpu.scratch import Graph, Scratch, docked_bytes
from farpoint.wire.instructions import Input
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB
from farpoint.wire.tensors import DTYPES, view

STEPS_MIN = 8
DOCKED_BYTES_A_STEP_MAX = 8 * MIB
"""Copying more onto and off the dock would take longer than launching the kernels one by one."""
_ALARM = Layout.contiguous("bool", ())
_COPIED_AS_THEY_ARE = (torch.float32, torch.int64, torch.complex128)
_INTEGERS = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}

_log = logging.getLogger(__name__)

Values = Sequence[int | float]
Held = dict[int, Tensor]
"""By slot: the tensor that spans each storage that a run still needs."""


class _Launch:
    def __init__(self, index: int, step: Step, layouts: dict[int, Layout]) -> None:
        assert isinstance(step.kernel, GpuKernel)
        self.index, self.step, self.kernel = index, step, step.kernel
        self._has_inputs = Input in map(type, step.scalars)
        self.is_capturable = self.kernel.is_capturable and not self._has_inputs
        places = zip(step.operands, step.kernel.operands, step.offsets, strict=True)
        self._places = [
            (slot, None if (layout, offset) == (layouts[slot], 0) else layout, offset)
            for slot, layout, offset in places
        ]
        self.dying: list[int] = []

    def run(self, held: Held, values: Values, alarm: Tensor | None = None) -> None:
        """`alarm` is given in a capture."""
        scalars: Values = self.step.scalars  # type: ignore[assignment]
        if self._has_inputs:
            given = self.step.scalars
            scalars = [values[item.index] if isinstance(item, Input) else item for item in given]
        operands = [
            held[slot] if layout is None else view(held[slot], layout, layout.elements and offset)
            for slot, layout, offset in self._places
        ]
        try:
            if alarm is None:
                results = self.kernel.run(operands, scalars)
            else:
                for allowed in self.kernel.ranges:
                    allowed.disarm(operands, alarm)
                results = self.kernel.launch(operands, scalars)
        except Exception as error:
            raise StepFailed(self.index) from error
        held.update(zip(self.step.results, results, strict=True))  # type: ignore[arg-type]
        for slot in self.dying:
            del held[slot]


class _Stretch:
    """Consecutive steps that are all capturable, or all not."""

    def __init__(self, launches: list[_Launch], layouts: dict[int, Layout]) -> None:
        self._launches = launches
        steps = [launch.step for launch in launches]
        made = dict.fromkeys(slot for step in steps for slot in step.results)
        dying = {slot for launch in launches for slot in launch.dying}
        named = dict.fromkeys(slot for step in steps for slot in step.operands)
        changed = {step.operands[at] for step in steps for at in step.kernel.written}
        self._inputs = [slot for slot in named if slot not in made]
        self.outputs = [slot for slot in made if slot not in dying]
        self._dying = [slot for slot in self._inputs if slot in dying]
        self._written = [at for at, slot in enumerate(self._inputs) if slot in changed - dying]
        self._layouts = [*(layouts[slot] for slot in self._inputs + self.outputs), _ALARM]
        self._is_checked = any(launch.kernel.ranges for launch in launches)
        self._is_random = any(step.kernel.operation.random for step in steps)
        self.dock_bytes = sum(map(docked_bytes, self._layouts))
        self.wants_graph = (
            launches[0].is_capturable
            and len(steps) >= STEPS_MIN
            and self.dock_bytes <= DOCKED_BYTES_A_STEP_MAX * len(steps)
            and all(it.is_dense and not (it.conjugated or it.negated) for it in self._layouts)
        )
        self._has_run = False

    def run(self, held: Held, spare: Held, values: Values) -> None:
        # The first run sets up libraries and rehearses kernels, which a capture does not allow.
        if self.wants_graph and self._has_run:
            graph = Scratch.current.graphs.get(self) or self._capture()
            if graph and self._replay(graph, held, spare):
                return
        for launch in self._launches:
            launch.run(held, values)
        self._has_run = True

    def _replay(self, graph: Graph, held: Held, spare: Held) -> bool:
        count = len(self._inputs)
        inputs, docked = [held[slot] for slot in self._inputs], graph.docked
        try:
            results = [
                spare[slot] if slot in spare else _allocate(layout)
                for slot, layout in zip(self.outputs, self._layouts[count:], strict=False)
            ]
        except torch.OutOfMemoryError:
            return False
        state = device.generator().get_state() if self._is_checked and self._is_random else None
        # One graph at a time is under way, or a session could queue seconds of work in one turn.
        device.wait()
        _copy(docked[:count], inputs)
        graph.replay()
        if self._is_checked and docked[-1].item():
            if state is not None:
                device.generator().set_state(state)
            return False
        _copy(
            [*results, *(inputs[at] for at in self._written)],
            [*docked[count:-1], *(docked[at] for at in self._written)],
        )
        held.update(zip(self.outputs, results, strict=True))
        for slot in self._dying:
            del held[slot]
        return True

    def _capture(self) -> Graph | None:
        try:
            return Scratch.current.capture(self, self._layouts, self._on_dock, len(self._launches))
        except Exception as error:
            cause = error.__cause__ if isinstance(error, StepFailed) else error
            if isinstance(cause, torch.OutOfMemoryError):
                Scratch.current.pause()
            else:
                self.wants_graph = False
            _log.info("steps run without a graph", extra={"cause": type(cause).__name__})
            return None

    def _on_dock(self, docked: list[Tensor]) -> None:
        held, alarm = dict(zip(self._inputs, docked, strict=False)), docked[-1]
        if self._is_checked:
            alarm.zero_()
        for launch in self._launches:
            launch.run(held, (), alarm)
        _copy(docked[len(self._inputs) : -1], [held[slot] for slot in self.outputs])


class GraphRunner:
    """As the compiler's runner, for inputs on the GPU."""

    def __init__(self, block: Block, input_layouts: tuple[Layout, ...], threads: int) -> None:
        self._block = block
        layouts = dict(zip(block.inputs, input_layouts, strict=True)) | block.result_layouts()
        launches = [_Launch(index, step, layouts) for index, step in enumerate(block.steps)]
        last_use = {s: it for it in launches for s in (*it.step.operands, *it.step.results)}
        for slot in last_use.keys() - {*block.inputs, *block.outputs}:
            last_use[slot].dying.append(slot)
        runs = [list(run) for _, run in itertools.groupby(launches, lambda it: it.is_capturable)]
        self._stretches = [_Stretch(run, layouts) for run in runs]
        self._graphed = [stretch for stretch in self._stretches if stretch.wants_graph]
        copied_off = {slot for stretch in self._graphed for slot in stretch.outputs}
        self.refills = frozenset(at for at, slot in enumerate(block.outputs) if slot in copied_off)
        self._dock_bytes = max((stretch.dock_bytes for stretch in self._graphed), default=0)
        sizes = {slot: docked_bytes(layout) for slot, layout in layouts.items()}
        sizes.update(dict.fromkeys(block.outputs, 0))
        # The most that intermediates take: with no graph, and outside the graphs.
        self._plain_bytes = self._between_bytes = live_bytes = 0
        for run, stretch in zip(runs, self._stretches, strict=True):
            start_bytes = most_bytes = live_bytes
            for launch in run:
                live_bytes += sum(sizes[slot] for slot in launch.step.results)
                most_bytes = max(most_bytes, live_bytes)
                live_bytes -= sum(sizes[slot] for slot in launch.dying)
            outside_bytes = start_bytes + live_bytes if stretch.wants_graph else most_bytes
            self._plain_bytes = max(self._plain_bytes, most_bytes)
            self._between_bytes = max(self._between_bytes, outside_bytes)

    @property
    def peak_bytes(self) -> int:
        """What a run needs beyond its inputs, its outputs and the session's scratch."""
        if all(map(Scratch.current.graphs.__contains__, self._graphed)):
            return self._between_bytes
        return self._plain_bytes + self._dock_bytes

    def bind(
        self, inputs: list[Tensor], outputs: list[Tensor | None], changing: Sequence[int]
    ) -> Callable[[Values], list[tuple[int, Tensor]]]:
        slots = self._block.outputs
        kept = {slots[at]: old for at in self.refills if (old := outputs[at]) is not None}
        spare = {slot: old for slot, old in kept.items() if device.holds(old)}

        def run(values: Values) -> list[tuple[int, Tensor]]:
            held = self._run(inputs, spare, values)
            for slot, old in kept.items():
                if held[slot] is not old:
                    _copy([old], [held[slot]])
            return [(at, held[slot]) for at, slot in enumerate(slots) if slot not in kept]

        return run

    def _run(self, inputs: list[Tensor], spare: Held, values: Values) -> Held:
        held = dict(zip(self._block.inputs, inputs, strict=True))
        try:
            for stretch in self._stretches:
                stretch.run(held, spare, values)
        except StepFailed as failed:
            failed.live = {slot: held[slot] for slot in held.keys() - set(self._block.inputs)}
            raise
        return held


def _allocate(layout: Layout) -> Tensor:
    dtype = DTYPES[layout.dtype]
    return torch.empty_strided(layout.shape, layout.stride, dtype=dtype, device=device.GPU)


def _copy(targets: Sequence[Tensor], sources: Sequence[Tensor]) -> None:
    """Bit for bit, between dense tensors of equal layouts, in a few launches."""
    by_type: defaultdict[torch.dtype, tuple[list[Tensor], list[Tensor]]]
    by_type = defaultdict(lambda: ([], []))
    for target, source in zip(targets, sources, strict=True):
        if target.dtype not in _COPIED_AS_THEY_ARE:
            bits = _INTEGERS[target.itemsize]
            target, source = target.view(bits), source.view(bits)
        group = by_type[target.dtype]
        group[0].append(target)
        group[1].append(source)
    for group in by_type.values():
        torch._foreach_copy_(*group)
