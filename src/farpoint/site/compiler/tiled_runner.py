"""Runs a stretch that `tile_phases` has found: a block, a loop over tiles, and another block."""

from collections.abc import Sequence

from torch import Tensor

from farpoint.site.compiler.runner import Run, Runner
from farpoint.site.compiler.stages import Values
from farpoint.site.compiler.tile_loop import Declined, TileLoop, sums_agree
from farpoint.site.compiler.tile_phases import Phase, phases_from
from farpoint.site.kernels.block import Block, Step
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import allocate


class TiledRunner:
    """A run gives all the outputs, or raises `Declined`."""

    refills: frozenset[int] = frozenset()

    def __init__(self, block: Block, layouts: tuple[Layout, ...], threads: int) -> None:
        """Raises `Declined` if a step does not have its kernel's bits on this machine."""
        phases = phases_from(block.steps, 0, threads)
        if len(phases) != len(block.steps):
            raise Declined
        pairs = list(zip(block.steps, phases, strict=True))
        before, loop, after = ([step for step, its in pairs if its is phase] for phase in Phase)
        if not sums_agree(loop, threads):
            raise Declined
        self._block, made = block, block.result_layouts()
        layout_of = dict(zip(block.inputs, layouts, strict=True)) | made
        kept_by_loop = {*block.outputs, *_read_by(after)}
        kept_before = kept_by_loop | _read_by(loop)
        self._before = _Part(before, kept_before, layout_of, threads)
        self._loop = TileLoop(loop, {s: made[s] for s in kept_by_loop if s in made}, threads)
        self._after = _Part(after, set(block.outputs), layout_of, threads)
        passed_on = {slot for step in before for slot in step.results if slot in kept_before}
        passed_on.update(slot for step in loop for slot in step.results if slot in kept_by_loop)
        self.peak_bytes = (
            self._before.peak_bytes + self._after.peak_bytes + self._loop.scratch_bytes
        )
        self.peak_bytes += sum(
            made[slot].span_bytes for slot in passed_on.difference(block.outputs)
        )

    def bind(
        self, inputs: list[Tensor], outputs: list[Tensor | None], changing: Sequence[int]
    ) -> Run:
        def run(values: Values) -> list[tuple[int, Tensor]]:
            tensors = dict(zip(self._block.inputs, inputs, strict=True))
            try:
                for phase in (self._before, self._loop, self._after):
                    tensors.update(phase.run(tensors, values))
            except Exception as error:
                raise Declined from error
            return [(at, tensors[slot]) for at, slot in enumerate(self._block.outputs)]

        return run


def _read_by(steps: Sequence[Step]) -> set[int]:
    return {slot for step in steps for slot in step.operands}


class _Part:
    def __init__(
        self, steps: Sequence[Step], kept: set[int], layouts: dict[int, Layout], threads: int
    ) -> None:
        made = [slot for step in steps for slot in step.results]
        inputs = sorted(_read_by(steps).difference(made))
        changed = {step.operands[at] for step in steps for at in step.kernel.written}
        written, outputs = changed.intersection(inputs), kept.intersection(made)
        self._block = Block(tuple(steps), tuple(inputs), tuple(written), tuple(outputs))
        self._layouts = tuple(layouts[slot] for slot in inputs)
        self._runner = Runner(self._block, self._layouts, threads)
        self.peak_bytes = self._runner.peak_bytes

    def run(self, tensors: dict[int, Tensor], values: Values) -> dict[int, Tensor]:
        """An input that does not exist yet is read only for its shape, as a loss is."""
        block = self._block
        pairs = zip(block.inputs, self._layouts, strict=True)
        inputs = [tensors[slot] if slot in tensors else allocate(layout) for slot, layout in pairs]
        results = self._runner.run(inputs, [None] * len(block.outputs), values)
        return dict(zip(block.outputs, results, strict=True))
