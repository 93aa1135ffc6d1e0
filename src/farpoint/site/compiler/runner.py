"""Lays a block out as stages: native tapes, with kernel calls for the steps in between."""

import dataclasses
import functools
import math
from array import array
from collections.abc import Callable, Sequence

from torch import Tensor

from farpoint.site.compiler import maps, memory, proof, tape
from farpoint.site.compiler.memory import MemoryPlan, arena, is_planned
from farpoint.site.compiler.recipe import Recipe
from farpoint.site.compiler.stages import (
    ARENA,
    FIRST_TENSOR,
    LITERALS,
    VALUES,
    Held,
    Home,
    KernelStage,
    LoneStage,
    NativeStage,
    StepFailed,
    Values,
)
from farpoint.site.kernels.block import Block, Step
from farpoint.site.kernels.results import copy_as
from farpoint.wire import tensors
from farpoint.wire.instructions import Input
from farpoint.wire.layout import Layout

# The arena is held for a whole run, so it can raise the peak above that of a plain program.
# These are tried in turn as the largest results that stay in it: elementwise ones, and others.
PLANNED_BYTES_MAX = ((math.inf, math.inf), (math.inf, 1 << 20), (1 << 16, 1 << 16), (0, 0))
PEAK_RATIO_MAX = 1.05
PEAK_SLACK_BYTES = 1 << 20
# A step that declines costs several times its kernel, and data with NaNs tends to keep them.
# So after a run in which this share of the steps declined, the next runs use only kernels.
DECLINED_SHARE_MAX = 1 / 8
RUNS_BY_KERNELS = 64

Run = Callable[[Values], list[tuple[int, Tensor]]]


class Runner:
    """Shared by the sessions of one executor, which runs one block at a time."""

    peak_bytes: int
    """What a run needs beyond its inputs and outputs."""
    refills: frozenset[int]
    """The positions of the outputs that it can write over an earlier tensor."""

    def __init__(
        self, block: Block, layouts: tuple[Layout, ...], threads: int, *, is_native: bool = True
    ) -> None:
        dying = memory.deaths(block)
        none: list[Recipe | None] = [None] * len(block.steps)
        recipes, plan = _fit(block, layouts, dying, _recipes(block, threads) if is_native else none)
        self._layouts, self._threads = layouts, threads
        self.peak_bytes, self._arena_bytes = plan.peak_bytes, plan.arena_bytes
        self.native_steps = sum(recipe is not None for recipe in recipes)
        homes, base_count = _homes(block, layouts, plan)
        self._block, self._homes = block, homes
        self._guests = plan.hosts.keys() - block.outputs
        self._literals = array("d")
        self._stages = _stages(block, dying, recipes, homes, plan, self._literals, threads)
        scalars = (item for step in block.steps for item in step.scalars)
        self._values_min = 1 + max((s.index for s in scalars if isinstance(s, Input)), default=-1)
        self._base_count = base_count
        pairs = zip(block.steps, recipes, strict=True)
        made = {slot for step, recipe in pairs if is_planned(recipe) for slot in step.results}
        made.difference_update(plan.hosts)
        self.refills = frozenset(at for at, slot in enumerate(block.outputs) if slot in made)

    def run(
        self, inputs: list[Tensor], outputs: list[Tensor | None], values: Values
    ) -> list[Tensor]:
        """One tensor for each of the block's outputs. It may overwrite those in `outputs`."""
        results: Held = list(outputs)
        for at, tensor in self.bind(inputs, outputs, ())(values):
            results[at] = tensor
        return results

    def reserve_scratch(self) -> None:
        """Grows the arena now, and not at the first run."""
        with arena.lock:
            arena.reserve(self._arena_bytes)

    def bind(
        self,
        inputs: list[Tensor],
        outputs: list[Tensor | None],
        changing: Sequence[int],
        *,
        may_detour: bool = True,
    ) -> Run:
        """A function for many runs, which gives the outputs that are new, with their positions.

        It reads `inputs` again at each run, but only at the positions in `changing`.
        """
        block, first_output = self._block, FIRST_TENSOR + len(inputs)
        if (len(inputs), len(outputs)) != (len(block.inputs), len(block.outputs)):
            raise ValueError("the inputs or outputs do not match the block")
        kept = [tensor if at in self.refills else None for at, tensor in enumerate(outputs)]
        held: Held = [None] * self._base_count
        held[FIRST_TENSOR : first_output + len(kept)] = [*inputs, *kept]
        bases = array("Q", [0 if tensor is None else tensor.data_ptr() for tensor in held])
        for at in changing:
            held[FIRST_TENSOR + at] = None
        bases[LITERALS] = tape.address(self._literals)
        new = [at for at, tensor in enumerate(kept) if tensor is None]
        blank = [self._homes[block.outputs[at]] for at in new if at in self.refills]
        made = [(at, self._homes[block.outputs[at]].base) for at in new]
        passing = [FIRST_TENSOR + at for at in changing] + [first_output + at for at in new]

        declined_max = DECLINED_SHARE_MAX * len(block.steps) if may_detour else math.inf
        detours: list[Run] = []

        def run(values: Values) -> list[tuple[int, Tensor]]:
            if len(values) < self._values_min:
                raise ValueError("the values do not match the block")
            if detours:
                return detours.pop()(values)
            if values:
                numbers = array("d", values)
                bases[VALUES] = tape.address(numbers)
            try:
                for at in changing:
                    tensor = held[FIRST_TENSOR + at] = inputs[at]
                    bases[FIRST_TENSOR + at] = tensor.data_ptr()
                for home in blank:
                    tensor = held[home.base] = tensors.allocate(home.layout)
                    bases[home.base] = tensor.data_ptr()
                if self._run_stages(held, bases, values) > declined_max:
                    detours.extend([self._bind_kernels(inputs, kept, changing)] * RUNS_BY_KERNELS)
                return [(at, held[base]) for at, base in made]
            except BaseException:
                for base in range(first_output + len(kept), len(held)):
                    held[base] = None
                raise
            finally:
                for base in passing:
                    held[base] = None

        return run

    @functools.cached_property
    def _by_kernels(self) -> "Runner":
        runner = Runner(self._block, self._layouts, self._threads, is_native=False)
        refilled = (self._homes[self._block.outputs[at]].layout.span_bytes for at in self.refills)
        self.peak_bytes = max(self.peak_bytes, runner.peak_bytes + sum(refilled))
        return runner

    def _bind_kernels(
        self, inputs: list[Tensor], kept: list[Tensor | None], changing: Sequence[int]
    ) -> Run:
        """The same run, with no native step."""
        bound = self._by_kernels.bind(inputs, kept, changing)

        def run(values: Values) -> list[tuple[int, Tensor]]:
            new = []
            for at, tensor in bound(values):
                if (old := kept[at]) is None:
                    new.append((at, tensor))
                else:
                    tensors.memory(old)[:] = tensors.memory(tensor)
            return new

        return run

    def _run_stages(self, held: Held, bases: "array[int]", values: Values) -> int:
        """Gives the number of steps that declined."""
        declined = 0
        with arena.lock:
            bases[ARENA] = arena.reserve(self._arena_bytes)
            try:
                for stage in self._stages:
                    declined += stage.run(held, bases, values) or 0
                    for base in stage.dying:
                        held[base] = None
            except StepFailed as failed:
                failed.live = self._live_at(failed.index, held)
                raise
        return declined

    def _live_at(self, index: int, held: Held) -> dict[int, Tensor]:
        steps = self._block.steps
        needed = {slot for step in steps[index:] for slot in step.operands}
        needed.update(self._block.outputs)
        live = {}
        for slot in needed.intersection(slot for step in steps[:index] for slot in step.results):
            home = self._homes[slot]
            tensor = home.viewer(home.layout, 0)(held)
            is_scratch = home.base == ARENA or slot in self._guests
            live[slot] = copy_as(tensor, home.layout) if is_scratch else tensor
        return live


def _stages(
    block: Block,
    dying: Sequence[Sequence[int]],
    recipes: Sequence[Recipe | None],
    homes: dict[int, Home],
    plan: MemoryPlan,
    literals: "array[float]",
    threads: int,
) -> list[KernelStage | NativeStage]:
    stages: list[KernelStage | NativeStage] = []
    lasting = {ARENA, *(homes[slot].base for slot in (*block.inputs, *block.outputs))}
    for index, (step, recipe) in enumerate(zip(block.steps, recipes, strict=True)):
        last, scratch = stages[-1] if stages else None, plan.scratch_offsets.get(index, 0)
        if recipe is None:
            stages.append(KernelStage(index, step, homes))
        elif recipe.stands_alone:
            stages.append(LoneStage(homes, literals, index, step, recipe, scratch))
        else:
            if type(last) is not NativeStage:
                stages.append(last := NativeStage(homes, literals))
            last.add(index, step, recipe, scratch)
        bases = (homes[slot].base for slot in dying[index])
        stages[-1].dying.extend(base for base in bases if base not in lasting)
    for stage in stages:
        if isinstance(stage, NativeStage):
            stage.finish(threads)
    return stages


def _recipes(block: Block, threads: int) -> list[Recipe | None]:
    return [_recipe(step, threads) for step in block.steps]


def _recipe(step: Step, threads: int) -> Recipe | None:
    recipe = proof.proven(step.kernel, step.offsets, threads) if maps.suits(step) else None
    if recipe is None:
        return None
    # Leave it to the kernel to refuse, or to define, a write that overlaps what it reads.
    operands = list(zip(step.operands, step.kernel.operands, step.offsets, strict=True))
    for at in step.kernel.written:
        own, written, start = operands[at]
        for slot, layout, offset in operands[:at] + operands[at + 1 :]:
            apart = offset >= start + written.span_bytes or offset + layout.span_bytes <= start
            same = (layout, offset) == (written, start) and recipe.elements
            if slot == own and not (apart or same or _interleave(written, layout, offset - start)):
                return None
    return recipe


def _interleave(one: Layout, other: Layout, distance_bytes: int) -> bool:
    """Whether these are columns of one matrix, and none is in both, as a GRU's gates are."""
    if one != other or one.stride[1:] != (1,):
        return False
    return one.shape[1] <= abs(distance_bytes) / one.item_bytes <= one.stride[0] - one.shape[1]


def _fit(
    block: Block,
    layouts: tuple[Layout, ...],
    dying: Sequence[Sequence[int]],
    recipes: list[Recipe | None],
) -> tuple[list[Recipe | None], MemoryPlan]:
    # A kernel takes about as much for its workspace as its recipe takes for scratch.
    plain_bytes = memory.plan(block, layouts, dying, [None] * len(recipes)).peak_bytes
    plain_bytes += max((recipe.scratch_bytes for recipe in recipes if recipe), default=0)
    for limits in PLANNED_BYTES_MAX:
        pairs = zip(block.steps, recipes, strict=True)
        recipes = [recipe and _limited(step, recipe, *limits) for step, recipe in pairs]
        plan = memory.plan(block, layouts, dying, recipes)
        if plan.peak_bytes <= plain_bytes * PEAK_RATIO_MAX + PEAK_SLACK_BYTES:
            break
    return recipes, plan


def _limited(step: Step, recipe: Recipe, elementwise_max: float, other_max: float) -> Recipe | None:
    if step.kernel.result_bytes <= (elementwise_max if recipe.elements else other_max):
        return recipe
    return None if recipe.elements else dataclasses.replace(recipe, stands_alone=True)


def _homes(
    block: Block, layouts: tuple[Layout, ...], plan: MemoryPlan
) -> tuple[dict[int, Home], int]:
    """Bases count the inputs, then the outputs, then the other slots outside the arena."""
    layout_of = dict(zip(block.inputs, layouts, strict=True))
    for step in block.steps:
        layout_of.update(zip(step.results, step.kernel.results or (), strict=True))
    homes = {slot: Home(ARENA, offset, layout_of[slot]) for slot, offset in plan.offsets.items()}
    base = FIRST_TENSOR
    for slot in (*block.inputs, *block.outputs, *layout_of):
        if slot not in homes:
            homes[slot] = Home(base, 0, layout_of[slot])
            base += 1
    homes.update({slot: homes[host] for slot, host in plan.hosts.items()})
    return homes, base
