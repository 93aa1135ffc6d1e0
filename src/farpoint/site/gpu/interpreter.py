"""The interpreter of a GPU site: it moves storages to where a call runs, and waits for the GPU."""

import functools
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

import torch

from farpoint import errors
from farpoint.site.definitions import Defined, Refused, Runnable, define
from farpoint.site.gpu import device
from farpoint.site.gpu.device import GPU, HOST
from farpoint.site.gpu.generator import GpuGenerator
from farpoint.site.gpu.kernels import WITHOUT_GPU_KERNEL, GpuKernel, runs_on_gpu
from farpoint.site.heap import Cell, Frame
from farpoint.site.interpreter import Awaited, Interpreter, Poisoned
from farpoint.site.labels import Label
from farpoint.site.plans import Fused
from farpoint.wire import instructions as ins
from farpoint.wire.limits import DEFINITIONS_MAX
from farpoint.wire.replies import Failure

_SELECTIONS = ("clone", "embedding", "gather", "index", "index_select")
"""These only copy from their first argument. If that is a dataset, they run where it is."""
_SPEED_UP = 32
"""Roughly how much faster a GPU writes memory, so how much more a block may hold."""


@dataclass(frozen=True, slots=True)
class _Placed(Runnable):
    on_host: Runnable

    @property
    def cost_bytes(self) -> int:
        return self.kernel.result_bytes // _SPEED_UP

    def may_fuse(self, call: ins.Call) -> bool:
        """A graph can neither wait for a check nor take a new scalar, so such calls part blocks."""
        return (
            isinstance(self.kernel, GpuKernel)
            and not (self.kernel.checks_values or self.rule.reads_values)
            and ins.Input not in map(type, call.scalars)
        )


@functools.lru_cache(maxsize=DEFINITIONS_MAX)
def _define(encoded: bytes) -> Defined:
    plain = define(encoded)
    if isinstance(plain, Refused):
        return plain
    kernel = plain.kernel
    if cure := WITHOUT_GPU_KERNEL.get(kernel.operation.packet.removesuffix("_backward")):
        reason = f"it has no kernel for a GPU, which this site computes on: {cure}"
        return Refused(reason, plain.name, plain.written, plain.random)
    if runs_on_gpu(kernel):
        kernel = GpuKernel(kernel.signature)
    return _Placed(kernel, plain.rule, plain.name, plain.written, plain.random, plain)


class GpuInterpreter(Interpreter):
    _generator_class = GpuGenerator

    def define(self, encoded: bytes) -> Defined:
        return _define(encoded)

    def wait_for_device(self) -> None:
        self.unlocked(device.wait)

    def ready_on_host(self, frame: Frame, keys: Sequence[int]) -> list[Cell]:
        self.wait_for_device()
        return self._moved(frame, keys, HOST)

    def failure_of(
        self, error: Exception, name: str, labels: Iterable[Label], definition: int | None = None
    ) -> Failure:
        if not isinstance(error, Poisoned | Awaited):
            # The error may be that of an earlier kernel, and the end of the GPU's context.
            self.wait_for_device()
        if isinstance(error, torch.OutOfMemoryError):
            error = errors.QuotaExceeded("the GPU is full: drop pointers, or try again later")
        return super().failure_of(error, name, labels, definition)

    def block(self, frame: Frame, fused: Fused, values: Sequence[int | float]) -> bool:
        try:
            cells = self._moved(frame, fused.block.inputs, GPU)
        except (Poisoned, errors.ObjectLost, torch.OutOfMemoryError):
            return False
        return all(cell.writable for cell in cells) and super().block(frame, fused, values)

    def _run(
        self,
        frame: Frame,
        defined: Runnable,
        call: ins.Call,
        cells: list[Cell],
        release_shapes: Callable[[Label], None] | None,
    ) -> None:
        assert isinstance(defined, _Placed)
        kernel = defined.kernel
        datasets = [
            layout
            for cell, layout in zip(cells, kernel.operands, strict=False)
            if not cell.writable
        ]
        is_selection = kernel.operation.packet in _SELECTIONS and datasets and not cells[0].writable
        if is_selection or not isinstance(kernel, GpuKernel):
            cells, defined = self._moved(frame, call.operands, HOST), defined.on_host
        else:
            if datasets:
                self._heap.make_room(kernel.result_bytes + sum(d.span_bytes for d in datasets))
            cells = self._moved(frame, call.operands, GPU)
        super()._run(frame, defined, call, cells, release_shapes)

    def _moved(self, frame: Frame, keys: Sequence[int], target: torch.device) -> list[Cell]:
        """As `ready`. Datasets stay mapped on the host, and every other storage goes there."""
        cells, is_gpu = self.ready(frame, keys), target is GPU
        strays = [cell for cell in cells if cell.tensor.is_cuda != is_gpu and cell.writable]
        for cell in dict.fromkeys(strays):
            if cell.layout is not None:
                moved = self.unlocked(device.copy_to, target, cell.tensor, cell.layout)
                # A grant may have been revoked meanwhile, and the cell poisoned.
                if cell.layout is not None:
                    cell.tensor, cell.views = moved, None
        return self.ready(frame, keys) if strays else cells
