"""The two kinds of stage that a runner alternates between: a kernel call, and a native tape."""

import operator
from array import array
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from torch import Tensor

from farpoint.site.block import Step
from farpoint.site.compiler import tape
from farpoint.site.compiler.memory import arena
from farpoint.site.compiler.recipe import Recipe, destinations
from farpoint.site.compiler.tape import NUMBER_BYTES, Form, Instruction, Map, Place
from farpoint.wire.instructions import Input
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import allocate, memory, view

# The first bases of every run. The tensors that it holds follow.
ARENA, VALUES, LITERALS, FIRST_TENSOR = range(4)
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

    def __init__(self, elements: int) -> None:
        self._elements = elements
        self._is_written: dict[tuple[int, int, int, bool], bool] = {}
        """By base, start, end, and whether each tile keeps to its own part."""

    def admit(self, instruction: Instruction) -> bool:
        shape = Map(*instruction.parameters)
        if shape.elements != self._elements or len(self._is_written) > CHAIN_TENSORS_MAX:
            return False
        for position, (base, start) in enumerate(instruction.places):
            if base in (VALUES, LITERALS):
                continue
            is_tiled, writes = position != 2 or shape.form == Form.FULL, position == 0
            span = shape.elements if is_tiled else (shape.period - 1) * shape.step + 1
            end = start + span * shape.item_bytes
            use = (base, start, end, is_tiled)
            for other, is_written in self._is_written.items():
                overlaps = other[0] == base and other[1] < end and start < other[2]
                if overlaps and (writes or is_written) and other != use:
                    return False
            self._is_written[use] = writes or self._is_written.get(use, False)
        return True


class NativeStage:
    """Consecutive steps that have recipes. Add them in order, then call `finish`."""

    def __init__(self, homes: dict[int, Home], literals: "array[float]") -> None:
        self._homes, self._literals = homes, literals
        self._instructions: list[Instruction] = []
        self._steps: dict[int, tuple[int, Step, Recipe]] = {}
        """By the position of their last instruction, which is the only one that can decline."""
        self._chain: _Chain | None = None
        self._chain_start = 0
        self._chain_lengths: dict[int, int] = {}
        self.dying: list[int] = []

    def add(self, index: int, step: Step, recipe: Recipe) -> None:
        homes = self._homes
        operands = zip(step.operands, step.offsets, strict=True)
        sources = [(homes[slot].base, homes[slot].offset + offset) for slot, offset in operands]
        sources.extend((homes[slot].base, homes[slot].offset) for slot in step.results)
        sources.extend(map(self._number, (*step.scalars, *recipe.literals)))
        for opcode, places, parameters in recipe.instructions:
            resolved = tuple((sources[i][0], sources[i][1] + offset) for i, offset in places)
            self._instructions.append(Instruction(opcode, resolved, parameters))
        self._steps[len(self._instructions) - 1] = (index, step, recipe)
        self._extend_chain(recipe.elements)

    def _number(self, scalar: int | float | Input) -> Place:
        if isinstance(scalar, Input):
            return (VALUES, scalar.index * NUMBER_BYTES)
        self._literals.append(scalar)
        return (LITERALS, (len(self._literals) - 1) * NUMBER_BYTES)

    def _extend_chain(self, elements: int) -> None:
        if elements <= tape.TILE_ELEMENTS:
            self._chain = None
        elif self._chain is not None and self._chain.admit(self._instructions[-1]):
            self._chain_lengths[self._chain_start] = len(self._instructions) - self._chain_start
        else:
            chain, self._chain_start = _Chain(elements), len(self._instructions) - 1
            self._chain = chain if chain.admit(self._instructions[-1]) else None

    def finish(self, threads: int) -> None:
        for start, length in self._chain_lengths.items():
            first = self._instructions[start]
            self._instructions[start] = first._replace(parameters=(*first.parameters[:-1], length))
        elements_max = max(recipe.elements for _, _, recipe in self._steps.values())
        self._tape = tape.Tape(self._instructions, elements_max, threads)
        self._instructions, self._chain = [], None

    def run(self, held: Held, bases: "array[int]", values: Values) -> None:
        table = bases.buffer_info()[0]
        position = self._tape.run(table)
        while position >= 0:
            length = self._chain_lengths.get(position, 1)
            for link in range(length):
                self._complete(position, link, held, values)
            position = self._tape.run(table, position + length)

    def _complete(self, position: int, link: int, held: Held, values: Values) -> None:
        """Runs the kernel of a step that declined, and keeps the tiles that had gone past it."""
        index, step, recipe = self._steps[position + link]
        tiles = -(-recipe.elements // tape.TILE_ELEMENTS)
        done = np.asarray(self._tape.progress)[:tiles] > link
        if tiles and done.all():
            return
        starts = (0,) * len(step.results) or step.offsets
        targets = zip(
            step.results or step.operands, destinations(step.kernel), starts, strict=False
        )
        written = [
            np.asarray(memory(self._homes[slot].viewer(layout, start)(held)))
            for slot, layout, start in targets
        ]
        before = written[0].copy() if done.any() else None
        try:
            results = KernelStage(index, step, self._homes).call(held, values)
        except StepFailed as failed:
            # Some tiles are past this step. Its scalars suited them, so memory has run out.
            raise failed if before is None else MemoryError() from failed.__cause__
        for data, result in zip(written, results, strict=False):
            data[:] = memory(result)
        if before is not None:
            tile_bytes = tape.TILE_ELEMENTS * destinations(step.kernel)[0].item_bytes
            kept = np.repeat(done, tile_bytes)[: len(before)]
            np.copyto(written[0], before, where=kept)


class LoneStage(NativeStage):
    """One long native step, whose results are allocated only when its turn comes."""

    def __init__(
        self,
        homes: dict[int, Home],
        literals: "array[float]",
        index: int,
        step: Step,
        recipe: Recipe,
    ) -> None:
        super().__init__(homes, literals)
        self.add(index, step, recipe)
        self._index, self._results = index, [homes[slot] for slot in step.results]

    def run(self, held: Held, bases: "array[int]", values: Values) -> None:
        for home in self._results:
            try:
                held[home.base] = result = allocate(home.layout)
            except RuntimeError as error:
                raise StepFailed(self._index) from error
            bases[home.base] = result.data_ptr()
        super().run(held, bases, values)
