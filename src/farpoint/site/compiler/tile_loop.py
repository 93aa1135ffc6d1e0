"""Takes each tile through many elementwise steps and sums. Only outputs are ever stored whole.

Each thread has the share of the elements that PyTorch would give it, and a buffer of one tile for
each value that is alive. So what a backward pass reads is still in the second-level cache.
"""

import functools
from array import array
from collections.abc import Mapping, Sequence

import torch
from numpy.random import default_rng
from torch import Tensor

from farpoint.site.compiler import maps, tape
from farpoint.site.compiler.memory import arena
from farpoint.site.compiler.proof import SAMPLE_BYTES_COUNTED_MIN
from farpoint.site.compiler.stages import Values
from farpoint.site.compiler.tape import NUMBER_BYTES, TILE_ELEMENTS, Form, Instruction, Map, Place
from farpoint.site.compiler.tile_steps import SUMS, TileMap, TileSum, tile_step
from farpoint.site.kernels import shared_verdicts
from farpoint.site.kernels.block import Step
from farpoint.site.kernels.kernels import KERNELS_CACHED_MAX, Kernel
from farpoint.site.kernels.results import ALIGNMENT_BYTES
from farpoint.wire.instructions import Input
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import allocate, view

# `_tape.c` knows the first of these bases. Those of the tensors follow.
_BUFFERS, _VALUES, _LITERALS, _RUN_SUMS, _FIRST_TENSOR = range(5)
_CASCADE_BYTES = 4 * 32 * 4
_SUM_TRIALS = 24


class Declined(Exception):
    """Nothing has been changed, and the calls must run one by one, as for a NaN or an error."""


class TileLoop:
    def __init__(self, steps: Sequence[Step], kept: Mapping[int, Layout], threads: int) -> None:
        """`kept` has the slots that are read afterwards. Raises `Declined` if a check fails."""
        self._threads = threads
        self._bases: dict[int, int] = {}
        self._literals = array("d")
        self._outputs: dict[int, Layout] = {}
        self._sums: list[tuple[int, Layout, TileSum, slice]] = []
        self._run_sums = 0
        self._buffers: dict[int, int] = {}
        self._free: list[int] = []
        self._instructions: list[Instruction] = []
        tiled = [tile_step(step.kernel, threads) for step in steps]
        wholes = [each.whole for each in tiled if each]
        self._elements = wholes[0].elements
        # The padding keeps buffers from falling on the same lines of the cache.
        self._tile_bytes = TILE_ELEMENTS * max(each.item_bytes for each in wholes) + ALIGNMENT_BYTES
        self._thread_bytes = 0
        last_uses = {s: at for at, step in enumerate(steps) for s in step.operands + step.results}
        last_writes = {_destination(step): at for at, step in enumerate(steps)}
        for at, (step, each) in enumerate(zip(steps, tiled, strict=True)):
            slot = _destination(step)
            if isinstance(each, TileMap):
                self._add_map(step, each, kept.get(slot) if last_writes[slot] == at else None)
            elif each:
                self._add_sum(step, each)
            for slot in (*step.operands, *step.results):
                if last_uses[slot] == at and slot in self._buffers:
                    self._free.append(self._buffers.pop(slot))
        self._code = tape.encode(self._instructions)
        self._instructions = []
        self.scratch_bytes = threads * self._thread_bytes + 4 * self._run_sums

    def run(self, tensors: Mapping[int, Tensor], values: Values) -> dict[int, Tensor]:
        """Gives the kept results and the sums, by slot."""
        made = {slot: allocate(layout) for slot, layout in self._outputs.items()}
        run_sums, numbers = torch.zeros(self._run_sums, dtype=torch.float32), array("d", values)
        bases = array("Q", [0, *map(tape.address, (numbers, self._literals)), run_sums.data_ptr()])
        bases.extend((made[s] if s in made else tensors[s]).data_ptr() for s in self._bases)
        shape = (self._elements, maps.thread_share(self._elements, self._threads))
        with arena.lock:
            bases[_BUFFERS] = arena.reserve(self._threads * self._thread_bytes)
            if not tape.loop_tiles(self._code, bases, *shape, self._thread_bytes, self._threads):
                raise Declined
        for slot, layout, tiled, part in self._sums:
            made[slot] = _total(run_sums[part], tiled, layout)
        if self._sums and not run_sums.isfinite().all():
            raise Declined
        return made

    def _add_map(self, step: Step, tiled: TileMap, output: Layout | None) -> None:
        """A result never replaces an operand, so a write in place takes a new buffer too."""
        is_spread, whole, slot = tiled.dense is not step.kernel, tiled.whole, _destination(step)
        recipe = tiled.recipe((0, *step.offsets[1:]) if is_spread else step.offsets, self._threads)
        if recipe is None:
            raise Declined
        sources = [*map(self._place, step.operands, step.offsets)]
        ended = [self._buffers.pop(slot)] if step.kernel.written else []
        if is_spread:
            ended.append(self._take_buffer())
            spread = (_BUFFERS, ended[-1])
            spreading = (spread, spread, sources[0], spread, self._number(0))
            shape = Map(whole.elements, Form.ELEMENT, whole.item_bytes)
            self._instructions.append(Instruction("spread", spreading, shape))
            sources[0] = spread
        if output:
            self._outputs[slot] = output
        else:
            self._buffers[slot] = self._take_buffer()
        to = self._place(slot, 0)
        sources += [to] * len(step.results)
        sources += map(self._number, (*step.scalars, *recipe.literals))
        ((opcode, (_, *read), parameters),) = recipe.instructions
        places = (to, *((sources[at][0], sources[at][1] + offset) for at, offset in read))
        self._instructions.append(Instruction(opcode, places, parameters))
        self._free += ended

    def _add_sum(self, step: Step, tiled: TileSum) -> None:
        assert step.kernel.results
        start = self._run_sums
        self._run_sums += tiled.batches * tiled.channels if tiled.channels > 1 else self._threads
        part, cascade = slice(start, self._run_sums), (_BUFFERS, self._grow(_CASCADE_BYTES))
        self._sums.append((step.results[0], step.kernel.results[0], tiled, part))
        places = ((_RUN_SUMS, 4 * start), self._place(step.operands[0], step.offsets[0]), cascade)
        shape = Map(self._elements, Form.FULL, 4, run=tiled.run_elements(self._threads))
        self._instructions.append(Instruction("sum_tile", places, shape))

    def _place(self, slot: int, offset: int) -> Place:
        if slot in self._buffers:
            return _BUFFERS, self._buffers[slot]
        return _FIRST_TENSOR + self._bases.setdefault(slot, len(self._bases)), offset

    def _number(self, scalar: int | float | Input) -> Place:
        if isinstance(scalar, Input):
            return _VALUES, scalar.index * NUMBER_BYTES
        self._literals.append(scalar)
        return _LITERALS, (len(self._literals) - 1) * NUMBER_BYTES

    def _take_buffer(self) -> int:
        """The one that was freed last is likely in the first-level cache."""
        return self._free.pop() if self._free else self._grow(self._tile_bytes)

    def _grow(self, size_bytes: int) -> int:
        self._thread_bytes += size_bytes
        return self._thread_bytes - size_bytes


def _destination(step: Step) -> int:
    return (step.results or step.operands)[0]


def _total(run_sums: Tensor, tiled: TileSum, layout: Layout) -> Tensor:
    total = allocate(layout)
    if tiled.channels == 1:
        total.fill_(run_sums.sum())
    else:
        flat = total.view(-1).zero_()
        for batch in run_sums.view(tiled.batches, -1):
            flat.add_(batch)
    return total.div_(tiled.whole.elements // tiled.channels) if tiled.is_mean else total


def sum_sample_bytes(kernel: Kernel) -> int:
    """The memory that checking a sum takes, where that is much."""
    tiled = tile_step(kernel, 1) if kernel.operation.packet in SUMS else None
    size_bytes = tiled.whole.span_bytes if tiled else 0
    return size_bytes if size_bytes >= SAMPLE_BYTES_COUNTED_MIN else 0


def sums_agree(steps: Sequence[Step], threads: int) -> bool:
    kernels = {
        step.kernel for step in steps if isinstance(tile_step(step.kernel, threads), TileSum)
    }
    return all(_sum_agrees(kernel, threads) for kernel in kernels)


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
@shared_verdicts.remembered
def _sum_agrees(kernel: Kernel, threads: int) -> bool:
    """Two orders of adding give equal bits by chance in about one trial of ten."""
    (whole,), step = kernel.operands, Step(kernel, (0,), (0,), (), (1,))
    loop, count = TileLoop([step], {}, threads), whole.elements + 37 * _SUM_TRIALS
    sample = torch.from_numpy(default_rng(0).random(count, dtype="float32")).sub_(0.5)
    for start in range(0, count - whole.elements, 37):
        (expected,) = kernel.run([view(sample, whole, 4 * start)], ())
        if expected is None or not torch.equal(loop.run({0: sample[start:]}, ())[1], expected):
            return False
    return True
