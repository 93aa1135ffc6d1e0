"""A block tied to the cells that its plan holds, so that a replay need not look at them again.

It stands in the heap's `prepared` table, which is emptied when a bound cell is freed, poisoned or
given another tensor. The heap also counts changes to bound cells' labels. So what a binding has
copied from those cells is what reading them again would give.
"""

from collections.abc import Sequence

from torch import Tensor

from farpoint.site.executor.heap import NOTHING, Cell, Frame, Heap
from farpoint.site.executor.program import Compiled, Fused
from farpoint.site.policy.labels import Label
from farpoint.wire.layout import Layout


class Binding:
    def __init__(self, heap: Heap, frame: Frame, fused: Fused, compiled: Compiled) -> None:
        """The block's inputs must be ready, with the layouts that it was compiled for."""
        block, runner = fused.block, compiled.runner
        self.frame, self.rule, self.runner = frame, compiled.rule, runner
        self._heap, self._fused = heap, fused
        cells = [frame[slot] for slot in block.inputs]
        self.tensors = [cell.tensor for cell in cells]
        self.labels = [cell.label for cell in cells]
        self._held: list[tuple[int, Cell]] = []
        self._passed: list[tuple[int, int, Layout | None, bool]] = []
        for at, (slot, cell) in enumerate(zip(block.inputs, cells, strict=True)):
            if slot < fused.held_count:
                self._held.append((at, cell))
                cell.is_bound = True
            else:
                self._passed.append((at, slot, cell.layout, slot in fused.written))
        self.passed_slots = [slot for _, slot, _, _ in self._passed]
        written = list(enumerate(block.written))
        self._written_passed = [(at, slot) for at, slot in written if slot >= fused.held_count]
        self._targets = [(at, frame[slot]) for at, slot in written if slot < fused.held_count]
        """The held cells that a run changes in place, by position in the rule's answer."""
        old: list[Tensor | None] = [None] * len(block.outputs)
        self.new_bytes = 0
        for at, (slot, layout) in enumerate(zip(block.outputs, fused.output_layouts, strict=True)):
            if slot < fused.held_count and at in runner.refills:
                cell = frame[slot]
                cell.is_bound = True
                if cell.layout is layout and cell.writable:
                    old[at] = cell.tensor
                    self._targets.append((len(written) + at, cell))
                    continue
            self.new_bytes += layout.span_bytes
        self.run = runner.bind(self.tensors, old, [at for at, _, _, _ in self._passed])
        self._relabellings = heap.relabellings
        self._answer: Sequence[Label] | None = None
        """The rule's last, while the targets still have its labels."""
        self.let_go()

    def gather(self) -> bool:
        """Completes `tensors` and `labels` for a run. False if an input is not as it was."""
        frame, tensors, labels = self.frame, self.tensors, self.labels
        for at, slot, layout, is_written in self._passed:
            cell = frame[slot]
            is_same = cell.layout is layout and cell.tensor is not NOTHING
            if not is_same or (is_written and not cell.writable):
                self.let_go()
                return False
            tensors[at], labels[at] = cell.tensor, cell.label
        if self._relabellings != self._heap.relabellings:
            self._relabellings, self._answer = self._heap.relabellings, None
            for at, cell in self._held:
                labels[at] = cell.label
        return True

    def settle(self, answer: Sequence[Label], made: list[tuple[int, Tensor]]) -> None:
        """Gives the frame a run's labels and its new outputs."""
        heap, frame, fused = self._heap, self.frame, self._fused
        if answer != self._answer:
            self._answer = answer
            for at, cell in self._targets:
                if cell.label is not answer[at]:
                    heap.relabel(cell, answer[at])
        for at, slot in self._written_passed:
            heap.relabel(frame[slot], answer[at])
        for at, tensor in made:
            slot, label = fused.block.outputs[at], answer[len(fused.written) + at]
            heap.put(frame, slot, tensor, fused.output_layouts[at], label)

    def let_go(self) -> None:
        """Between runs it must keep no tensor alive that is not a bound cell's."""
        for at, _, _, _ in self._passed:
            self.tensors[at] = NOTHING
