"""The stages that a runner alternates between: kernel calls, and native tapes."""

import bisect
import operator
from array import array
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray
from torch import Tensor

from farpoint.site.compiler import tape
from farpoint.site.compiler.memory import arena
from farpoint.site.compiler.recipe import Recipe, destinations
from farpoint.site.compiler.tape import NUMBER_BYTES, Instruction, Map, Place
from farpoint.site.kernels.block import Step
from farpoint.wire.instructions import Input
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import allocate, memory, view

# The first bases of every run. The tensors that it holds follow.
ARENA, VALUES, LITERALS, NOWHERE, FIRST_TENSOR = range(5)
CHAIN_TENSORS_MAX = 64

Values = Sequence[int | float]
Held = list[Any]
"""A run's tensors by base, with None for a base that has none."""


class StepFailed(Exception):
    """The step with this index raised the exception in `__cause__`.

    Every earlier step is complete and no later one has begun, so the caller can go on from there.
    """

    def __init__(self, index: int) -> None:
        super().__init__(index)
        self.index = index
        self.live: dict[int, Tensor] = {}
        """By slot: the earlier steps' results that are outputs, or operands from this step on."""


@dataclass(frozen=True, slots=True)
class Home:
    """Where a slot's storage starts, and the layout of the tensor that spans it."""

    base: int
    offset: int
    layout: Layout

    def viewer(self, layout: Layout, offset: int) -> Callable[[Held], Tensor]:
        """The cheapest way to an operand in this slot."""
        base, own = self.base, self.layout
        if base == ARENA:
            key = (self.offset, self.offset + own.span_bytes, layout, offset)
            return lambda held: arena.view(key)
        if layout == own and not offset:
            return operator.itemgetter(base)
        signed = own.conjugated or own.negated or layout.conjugated or layout.negated
        if signed or layout.dtype != own.dtype:
            return lambda held: view(held[base], layout, offset)
        shape, stride, start = layout.shape, layout.stride, offset // layout.item_bytes
        return lambda held: held[base].as_strided(shape, stride, start)


class KernelStage:
    def __init__(self, index: int, step: Step, homes: dict[int, Home]) -> None:
        self._index = index
        self._kernel = step.kernel
        operands = zip(step.operands, step.kernel.operands, step.offsets, strict=True)
        self._viewers = [homes[slot].viewer(layout, offset) for slot, layout, offset in operands]
        self._scalars: Any = step.scalars
        self._has_inputs = any(type(scalar) is Input for scalar in step.scalars)
        self._results = [homes[slot].base for slot in step.results]
        self.dying: list[int] = []

    def call(self, held: Held, values: Values) -> Sequence[Any]:
        scalars = self._scalars
        if self._has_inputs:
            scalars = [values[item.index] if type(item) is Input else item for item in scalars]
        try:
            return self._kernel.run([viewer(held) for viewer in self._viewers], scalars)
        except Exception as error:
            raise StepFailed(self._index) from error

    def run(self, held: Held, bases: "array[int]", values: Values) -> None:
        for base, result in zip(self._results, self.call(held, values), strict=True):
            held[base] = result
            bases[base] = result.data_ptr()


class _Chain:
    """Elementwise steps that can each finish one tile before any starts the next.

    That holds when any two of their tensors are the same memory, or share none, or are only read.
    """

    def __init__(self, start: int, elements: int) -> None:
        self.start, self.length, self.share = start, 0, 0
        self._elements = elements
        self._is_written: dict[tuple[int, int, int, bool], bool] = {}
        """By base, start, end, and whether each tile keeps to its own part."""

    def admit(self, shape: Map, tensors: Sequence[tuple[Place, Layout]]) -> bool:
        """The step's destination comes first."""
        if shape.elements != self._elements or len(self._is_written) > CHAIN_TENSORS_MAX:
            return False
        if shape.share and self.share not in (0, shape.share):
            return False
        for position, ((base, start), layout) in enumerate(tensors):
            end, writes = start + layout.span_bytes, position == 0
            use = (base, start, end, layout.has_order_of(tensors[0][1]))
            for other, is_written in self._is_written.items():
                overlaps = other[0] == base and other[1] < end and start < other[2]
                if overlaps and (writes or is_written) and other != use:
                    return False
            self._is_written[use] = writes or self._is_written.get(use, False)
        self.length, self.share = self.length + 1, self.share or shape.share
        return True


class NativeStage:
    """Consecutive steps that have recipes. Add them in order, then call `finish`."""

    def __init__(self, homes: dict[int, Home], literals: "array[float]") -> None:
        self._homes, self._literals = homes, literals
        self._instructions: list[Instruction] = []
        self._steps: list[tuple[int, Step, Recipe]] = []
        """For each instruction. A step writes its operands only where it can no longer decline."""
        self._chain: _Chain | None = None
        self._chains: list[_Chain] = []
        self._chain_shapes: dict[int, tuple[int, int]] = {}
        """Each one's length and share, by the position of its first instruction."""
        self.dying: list[int] = []

    def add(self, index: int, step: Step, recipe: Recipe, scratch_offset: int) -> None:
        homes = self._homes
        operands = zip(step.operands, step.offsets, strict=True)
        sources = [(homes[slot].base, homes[slot].offset + offset) for slot, offset in operands]
        sources.extend((homes[slot].base, homes[slot].offset) for slot in step.results)
        sources.extend(map(self._number, (*step.scalars, *recipe.literals)))
        sources += [(ARENA, scratch_offset), (NOWHERE, 0)]
        for opcode, places, parameters in recipe.instructions:
            resolved = tuple((sources[i][0], sources[i][1] + offset) for i, offset in places)
            self._instructions.append(Instruction(opcode, resolved, parameters))
        self._steps += [(index, step, recipe)] * len(recipe.instructions)
        if recipe.elements <= tape.TILE_ELEMENTS:
            self._chain = None
        else:
            written = (self._instructions[-1].places[0], destinations(step.kernel)[0])
            self._extend_chain([written, *zip(sources, step.kernel.operands, strict=False)])

    def _number(self, scalar: int | float | Input) -> Place:
        if isinstance(scalar, Input):
            return (VALUES, scalar.index * NUMBER_BYTES)
        self._literals.append(scalar)
        return (LITERALS, (len(self._literals) - 1) * NUMBER_BYTES)

    def _extend_chain(self, tensors: Sequence[tuple[Place, Layout]]) -> None:
        shape = Map(*self._instructions[-1].parameters)
        if self._chain is None or not self._chain.admit(shape, tensors):
            self._chain = _Chain(len(self._instructions) - 1, shape.elements)
            if self._chain.admit(shape, tensors):
                self._chains.append(self._chain)
            else:
                self._chain = None

    def finish(self, threads: int) -> None:
        for chain in self._chains:
            first = self._instructions[chain.start]
            shape = Map(*first.parameters)._replace(share=chain.share, chain_length=chain.length)
            self._instructions[chain.start] = first._replace(parameters=shape)
            self._chain_shapes[chain.start] = (chain.length, chain.share)
        self._tape = tape.Tape(self._instructions, threads)
        self._instructions, self._chain, self._chains = [], None, []

    def run(self, held: Held, bases: "array[int]", values: Values) -> int:
        """Gives the number of steps that their kernels had to complete."""
        table, redone = bases.buffer_info()[0], 0
        position = self._tape.run(table)
        while position >= 0:
            length, share = self._chain_shapes.get(position, (1, 0))
            edges = tape.tile_edges(self._steps[position][2].elements, share)
            progress = np.asarray(self._tape.progress)[: len(edges) - 1]
            for link in range(progress.min() if length > 1 else 0, length):
                is_partly_done = len(progress) > 1 and progress.max() > link
                spans = _spans(edges, progress <= link) if is_partly_done else None
                self._complete(position + link, spans, held, values)
                redone += 1
            last = self._steps[position + length - 1][0]
            after = bisect.bisect(self._steps, last, key=operator.itemgetter(0))
            position = self._tape.run(table, after)
        return redone

    def _complete(
        self, position: int, spans: Sequence[Sequence[int]] | None, held: Held, values: Values
    ) -> None:
        """Runs the kernel of a step that declined, for the elements in these spans or for all."""
        index, step, _ = self._steps[position]
        starts = (0,) * len(step.results) or step.offsets
        layouts = destinations(step.kernel)
        # A kernel that works in place needs help only if some tiles are past it.
        slots = step.results or (step.operands if spans else ())
        targets = zip(slots, layouts, starts, strict=False)
        written = [
            memory(self._homes[slot].viewer(layout, start)(held)) for slot, layout, start in targets
        ]
        before = bytes(written[0]) if spans and not step.results else None
        try:
            results = [*map(memory, KernelStage(index, step, self._homes).call(held, values))]
        except StepFailed as failed:
            # Some tiles are past this step. Its scalars suited them, so memory has run out.
            raise MemoryError() if spans else failed from failed.__cause__
        if not spans:
            for data, result in zip(written, results, strict=False):
                data[:] = result
            return
        source = results[0] if before is None else memoryview(before)
        if before is not None:
            bounds = [0, *(edge for span in spans for edge in span), layouts[0].elements]
            spans = list(zip(bounds[::2], bounds[1::2], strict=True))
        for first, end in spans:
            part = slice(first * layouts[0].item_bytes, end * layouts[0].item_bytes)
            written[0][part] = source[part]


def _spans(edges: NDArray[np.int64], is_chosen: NDArray[np.bool_]) -> list[list[int]]:
    """The first element and the end of each run of chosen tiles."""
    changes = np.diff(is_chosen, prepend=False, append=False)
    spans: list[list[int]] = edges[changes].reshape(-1, 2).tolist()
    return spans


class LoneStage(NativeStage):
    """One long native step, whose results are allocated only when its turn comes."""

    def __init__(
        self,
        homes: dict[int, Home],
        literals: "array[float]",
        index: int,
        step: Step,
        recipe: Recipe,
        scratch_offset: int,
    ) -> None:
        super().__init__(homes, literals)
        self.add(index, step, recipe, scratch_offset)
        self._index, self._results = index, [homes[slot] for slot in step.results]

    def run(self, held: Held, bases: "array[int]", values: Values) -> int:
        for home in self._results:
            try:
                held[home.base] = result = allocate(home.layout)
            except RuntimeError as error:
                raise StepFailed(self._index) from error
            bases[home.base] = result.data_ptr()
        return super().run(held, bases, values)
