"""The interpreter of a GPU site: it moves storages to the GPU, and waits for it."""

import functools
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from typing import Any

import torch
from torch import Tensor

from farpoint import errors
from farpoint.site.definitions import Defined, Refused, Runnable, define
from farpoint.site.gpu import device
from farpoint.site.gpu.generator import GpuGenerator
from farpoint.site.gpu.graphs import GraphRunner
from farpoint.site.gpu.kernels import GpuKernel
from farpoint.site.gpu.scratch import Scratch
from farpoint.site.heap import Cell, Frame
from farpoint.site.interpreter import Awaited, Interpreter, Poisoned
from farpoint.site.labels import Label
from farpoint.site.plans import Fused, Item
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.limits import DEFINITIONS_MAX
from farpoint.wire.replies import Failure


@functools.lru_cache(maxsize=DEFINITIONS_MAX)
def _define(encoded: bytes) -> Defined:
    plain = define(encoded)
    if isinstance(plain, Refused):
        return plain
    try:
        return replace(plain, kernel=GpuKernel(plain.kernel))
    except Exception as error:
        return Refused(str(error), plain.name, plain.written, plain.random)


class GpuInterpreter(Interpreter):
    generator_class = GpuGenerator
    define = staticmethod(_define)
    compile_block = staticmethod(GraphRunner)

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._scratch = Scratch(self._heap, lambda: self.is_ended)

    def wait_for_device(self) -> None:
        self.unlocked(device.wait)

    def on_host(self, tensor: Tensor, layout: Layout) -> Tensor:
        return self.unlocked(device.to_host, tensor, layout) if device.holds(tensor) else tensor

    def failure_of(
        self, error: Exception, name: str, labels: Iterable[Label], definition: int | None = None
    ) -> Failure:
        labels = list(labels)
        if not isinstance(error, Poisoned | Awaited):
            # The error may be that of an earlier kernel, and the end of the GPU's context.
            self.wait_for_device()
        if isinstance(error, torch.OutOfMemoryError):
            error = errors.QuotaExceeded("the GPU is full: drop pointers, or try again later")
        return super().failure_of(error, name, labels, definition)

    def block(self, frame: Frame, fused: Fused, values: Sequence[int | float]) -> Sequence[Item]:
        try:
            cells = self._on_gpu(frame, fused.block.inputs)
        except (Poisoned, errors.ObjectLost, torch.OutOfMemoryError):
            return fused.one_by_one
        if not all(cell.writable for cell in cells):
            return fused.one_by_one
        self._scratch.enter()
        left = super().block(frame, fused, values)
        self._scratch.settle()
        return left

    def _run(
        self,
        frame: Frame,
        defined: Runnable,
        call: ins.Call,
        cells: list[Cell],
        release_shapes: Callable[[Label], None] | None,
    ) -> None:
        kernel = defined.kernel
        assert isinstance(kernel, GpuKernel)
        if not all(device.holds(cell.tensor) for cell in cells):
            cells = self._on_gpu(frame, call.operands)
            if len(cells) == len(kernel.operands):
                copied_bytes = kernel.copied_bytes([not cell.writable for cell in cells])
                self._heap.make_room(kernel.result_bytes + copied_bytes)
        super()._run(frame, defined, call, cells, release_shapes)

    def _on_gpu(self, frame: Frame, keys: Sequence[int]) -> list[Cell]:
        """As `ready`. Datasets stay mapped on the host, and every other storage moves."""
        cells = self.ready(frame, keys)
        strays = [cell for cell in cells if cell.writable and not device.holds(cell.tensor)]
        for cell in dict.fromkeys(strays):
            if cell.layout is not None:
                moved = self.unlocked(device.to_gpu, cell.tensor, cell.layout)
                # A grant may have been revoked meanwhile, and the cell poisoned.
                if cell.layout is not None:
                    self._heap.move(cell, moved)
        return self.ready(frame, keys) if strays else cells
