"""Runs a block's steps one by one, freeing each intermediate at its last use."""

from collections.abc import Sequence

import torch

from farpoint.site.block import Block
from farpoint.wire.instructions import Input
from farpoint.wire.tensors import view


class StepFailed(Exception):
    """The step with this index raised the exception in `__cause__`."""

    def __init__(self, index: int) -> None:
        super().__init__(index)
        self.index = index


class Runner:
    def __init__(self, block: Block) -> None:
        self._block = block
        last_use = {
            slot: index
            for index, step in enumerate(block.steps)
            for slot in (*step.operands, *step.results)
        }
        lasting = {*block.inputs, *block.outputs}
        self._dying: list[list[int]] = [[] for _ in block.steps]
        for slot, index in last_use.items():
            if slot not in lasting:
                self._dying[index].append(slot)
        self.peak_bytes = 0
        live_bytes: dict[int, int] = {}
        total = 0
        for step, dying in zip(block.steps, self._dying, strict=True):
            for slot, layout in zip(step.results, step.kernel.results, strict=True):
                live_bytes[slot] = 0 if slot in lasting else layout.span_bytes
                total += live_bytes[slot]
            self.peak_bytes = max(self.peak_bytes, total)
            total -= sum(live_bytes.pop(slot) for slot in dying)

    def run(
        self,
        inputs: list[torch.Tensor],
        outputs: list[torch.Tensor | None],
        values: Sequence[int | float],
    ) -> list[torch.Tensor]:
        storages = dict(zip(self._block.inputs, inputs, strict=True))
        for index, step in enumerate(self._block.steps):
            places = zip(step.operands, step.kernel.operands, step.offsets, strict=True)
            scalars = [values[s.index] if isinstance(s, Input) else s for s in step.scalars]
            try:
                tensors = [view(storages[slot], layout, offset) for slot, layout, offset in places]
                storages.update(zip(step.results, step.kernel.run(tensors, scalars), strict=True))
            except Exception as error:
                raise StepFailed(index) from error
            for slot in self._dying[index]:
                del storages[slot]
        return [storages[slot] for slot in self._block.outputs]
