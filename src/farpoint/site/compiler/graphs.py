"""Runs a block of GPU kernels as one CUDA graph.

A graph fixes every address, but storages come and go, and sessions share runners. So a graph works
on a dock: inputs are copied onto it, and outputs and written inputs are copied off. Nothing stays
there between runs, so all graphs share one dock, and one pool for their intermediates.
"""

import logging
from collections import defaultdict
from collections.abc import Sequence

import torch
from torch import Tensor

from farpoint.site.block import Block
from farpoint.site.compiler import memory
from farpoint.site.compiler.runner import homes_of
from farpoint.site.compiler.stages import FIRST_TENSOR, Held, KernelStage, StepFailed, Values
from farpoint.site.gpu import device
from farpoint.site.gpu.device import GPU
from farpoint.wire.instructions import Input
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB
from farpoint.wire.tensors import DTYPES, view

STEPS_MIN = 4
COPIED_BYTES_A_STEP_MAX = 8 * MIB
"""Copying more onto and off the dock would take longer than launching the kernels one by one."""
GRAPHS_MAX = 1024
_ALIGNMENT_BYTES = 512
"""That of CUDA's allocator. A kernel may add in another order at another alignment."""
_COPIED_AS_THEY_ARE = (torch.float32, torch.int64, torch.complex128)
_INTEGERS = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}

_log = logging.getLogger(__name__)


class _Graph:
    def __init__(self, graph: torch.cuda.CUDAGraph, inputs: list[Tensor], outputs: list[Tensor]):
        self.replay, self.inputs, self.outputs = graph.replay, inputs, outputs


class _Scratch:
    def __init__(self) -> None:
        self.release()

    def release(self) -> None:
        self.graphs: dict[GraphRunner, _Graph] = {}
        self.dock: torch.UntypedStorage | None = None

    def docked(self, layouts: Sequence[Layout]) -> list[Tensor]:
        """Tensors on the dock, each on a storage of its own. A larger dock ends all graphs."""
        size_bytes = sum(map(_docked_bytes, layouts))
        if self.dock is None or self.dock.nbytes() < size_bytes or len(self.graphs) >= GRAPHS_MAX:
            self.release()
            self.dock = torch.UntypedStorage(size_bytes, device=GPU)
            self.pool = torch.cuda.graph_pool_handle()
        tensors, start = [], 0
        for layout in layouts:
            storage = self.dock[start : start + layout.span_bytes]
            tensors.append(
                view(torch.empty(0, dtype=torch.uint8, device=GPU).set_(storage), layout)
            )
            start += _docked_bytes(layout)
        return tensors


scratch = _Scratch()


class GraphRunner:
    """As `Runner`, for tensors on the GPU. A block that cannot be a graph runs its kernels."""

    def __init__(self, block: Block, layouts: tuple[Layout, ...]) -> None:
        dying = memory.deaths(block)
        plan = memory.plan(block, dying, [None] * len(block.steps), in_place=False)
        homes, base_count = homes_of(block, layouts, plan)
        self._stages = [KernelStage(index, step, homes) for index, step in enumerate(block.steps)]
        for stage, slots in zip(self._stages, dying, strict=True):
            stage.dying.extend(homes[slot].base for slot in slots)
        self._blanks = (None,) * (base_count - FIRST_TENSOR - len(layouts))
        self._output_bases = [homes[slot].base for slot in block.outputs]
        self._input_layouts = layouts
        self._output_layouts = [homes[slot].layout for slot in block.outputs]
        self._written = [homes[slot].base - FIRST_TENSOR for slot in block.written]
        docked = (*layouts, *self._output_layouts)
        docked_bytes = sum(map(_docked_bytes, docked))
        self._wants_graph = (
            len(block.steps) >= STEPS_MIN
            and docked_bytes <= COPIED_BYTES_A_STEP_MAX * len(block.steps)
            and all(item.is_dense and not (item.conjugated or item.negated) for item in docked)
            and not any(Input in map(type, step.scalars) for step in block.steps)
        )
        self._has_run = False
        self.peak_bytes = plan.peak_bytes
        if self._wants_graph:
            self.peak_bytes += docked_bytes + sum(map(_docked_bytes, self._output_layouts))

    def run(
        self, inputs: list[Tensor], outputs: list[Tensor | None], values: Values
    ) -> list[Tensor]:
        graph = scratch.graphs.get(self)
        # The first run sets up libraries and rehearses kernels, which a capture does not allow.
        if graph is None and self._has_run and self._wants_graph:
            graph = self._capture()
        if graph is None:
            results = self._launch(inputs, values)
            self._has_run = True
            return results
        results = [
            _allocate(layout) if old is None or not old.is_cuda else old
            for old, layout in zip(outputs, self._output_layouts, strict=True)
        ]
        # One graph at a time is under way, or a session could queue seconds of work in one turn.
        device.wait()
        _copy(graph.inputs, inputs)
        graph.replay()
        _copy(
            [*results, *(inputs[index] for index in self._written)],
            [*graph.outputs, *(graph.inputs[index] for index in self._written)],
        )
        return results

    def _launch(self, inputs: list[Tensor], values: Values) -> list[Tensor]:
        held: Held = [*(None,) * FIRST_TENSOR, *inputs, *self._blanks]
        for stage in self._stages:
            for base, result in zip(stage.results, stage.call(held, values), strict=True):
                held[base] = result
            for base in stage.dying:
                held[base] = None
        return [held[base] for base in self._output_bases]

    def _capture(self) -> _Graph | None:
        """No kernel runs meanwhile, so a capture that fails has changed nothing."""
        device.wait()
        try:
            docked = scratch.docked([*self._input_layouts, *self._output_layouts])
            inputs, outputs = docked[: len(self._input_layouts)], docked[len(self._input_layouts) :]
            graph = torch.cuda.CUDAGraph()
            graph.capture_begin(scratch.pool, capture_error_mode="thread_local")
            # A kernel that would wait for the GPU then raises before it can spoil the capture.
            torch.cuda.set_sync_debug_mode("error")
            try:
                _copy(outputs, self._launch(inputs, ()))
            finally:
                torch.cuda.set_sync_debug_mode("default")
                _end_capture(graph)
        except (StepFailed, torch.OutOfMemoryError) as error:
            kind = type(error.__cause__ or error).__name__
            _log.info("a block runs without a graph", extra={"cause": kind})
            self._wants_graph = False
            # The pool ends with its last graph, which may be this one.
            scratch.release()
            return None
        captured = scratch.graphs[self] = _Graph(graph, inputs, outputs)
        return captured


def _end_capture(graph: torch.cuda.CUDAGraph) -> None:
    try:
        graph.capture_end()
    except RuntimeError as error:
        # PyTorch's generator and allocator stay as if the capture went on.
        raise device.DeviceLost from error


def _docked_bytes(layout: Layout) -> int:
    return -(-layout.span_bytes // _ALIGNMENT_BYTES) * _ALIGNMENT_BYTES


def _allocate(layout: Layout) -> Tensor:
    return torch.empty_strided(layout.shape, layout.stride, dtype=DTYPES[layout.dtype], device=GPU)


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
