"""Decides where a block's intermediates live, and owns the scratch arena that all runners share.

A native result lies in the arena, at an offset fixed at compile time, or in the tensor of a spent
input or a later output. It is written in full before anything reads it, so nothing that was left
there can be seen. A kernel's result is PyTorch's own allocation, dropped at its last use.
"""

import operator
import threading
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

import torch

from farpoint.site.compiler.recipe import Recipe
from farpoint.site.compiler.tape import TILE_ELEMENTS
from farpoint.site.kernels.block import Block, Step
from farpoint.site.kernels.results import aligned
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import allocate, view

VIEWS_CACHED_MAX = 65_536
SPENT_BYTES_MIN = 1 << 16
"""A smaller input is left alone: little is saved, and a plan may keep it for its next upload."""


@dataclass(slots=True)
class MemoryPlan:
    offsets: dict[int, int] = field(default_factory=dict)
    """Of the slots in the arena."""
    hosts: dict[int, int] = field(default_factory=dict)
    """For the slots that lie in the tensor of an input or an output, that other slot."""
    scratch_offsets: dict[int, int] = field(default_factory=dict)
    """In the arena, by the step's index."""
    arena_bytes: int = 0
    allocated_bytes_max: int = 0

    @property
    def peak_bytes(self) -> int:
        return self.arena_bytes + self.allocated_bytes_max


def deaths(block: Block) -> list[list[int]]:
    """For each step, the intermediates and spent inputs that nothing uses after it."""
    last_use = {
        slot: index
        for index, step in enumerate(block.steps)
        for slot in (*step.operands, *step.results)
    }
    lasting = {*block.inputs, *block.outputs}.difference(block.spent)
    dying: list[list[int]] = [[] for _ in block.steps]
    for slot, index in last_use.items():
        if slot not in lasting:
            dying[index].append(slot)
    return dying


def is_planned(recipe: Recipe | None) -> bool:
    """Whether a step writes into memory that was set aside before the run."""
    return recipe is not None and not recipe.stands_alone


@dataclass(slots=True, eq=False)
class _Buffer:
    size_bytes: int
    layouts: dict[int, Layout] = field(default_factory=dict)
    """Of the slots that live in it, one after another."""
    host: int | None = None
    """The input or output whose tensor it is. All its slots then have one layout."""

    def holds_only(self, layout: Layout) -> bool:
        items = self.layouts.values() if self.host is None else [self.layouts[self.host]]
        return all(item == layout for item in items)


class _Buffers:
    def __init__(self) -> None:
        self.of: dict[int, _Buffer] = {}
        self._free: defaultdict[int, list[_Buffer]] = defaultdict(list)

    def free(self, slot: int) -> None:
        self._free[self.of[slot].size_bytes].append(self.of[slot])

    def take(self, slot: int, layout: Layout, is_output: bool) -> None:
        """The buffer that was freed last is likely still in cache."""
        size = _aligned(layout)
        free = self._free[size]
        for at in reversed(range(len(free))):
            if not (is_output or free[at].host is not None) or free[at].holds_only(layout):
                buffer = free.pop(at)
                break
        else:
            buffer = _Buffer(size)
        self.of[slot], buffer.layouts[slot] = buffer, layout
        if is_output and buffer.host is None:
            buffer.host = slot


def plan(
    block: Block,
    layouts: Sequence[Layout],
    dying: Sequence[Sequence[int]],
    recipes: Sequence[Recipe | None],
) -> MemoryPlan:
    """A tiled result takes over an operand that dies there. For one tile that would cost a copy.

    A large spent input is one more buffer, and a tiled output takes a free buffer for good.
    """
    memory, buffers = MemoryPlan(), _Buffers()
    outputs, spent = set(block.outputs), set(block.spent)
    for slot, layout in zip(block.inputs, layouts, strict=True):
        if slot in spent and layout.span_bytes >= SPENT_BYTES_MIN:
            buffers.of[slot] = _Buffer(_aligned(layout), {slot: layout}, slot)
    allocated: dict[int, int] = {}
    allocated_bytes = 0
    for step, recipe, dead in zip(block.steps, recipes, dying, strict=True):
        is_tiled = recipe is not None and recipe.elements > TILE_ELEMENTS
        freed = [slot for slot in dead if slot in buffers.of]
        early = [slot for slot in freed if is_tiled and _is_overwritable(step, slot)]
        for slot in early:
            buffers.free(slot)
        for slot, layout in zip(step.results, step.kernel.results or (), strict=True):
            if is_tiled if slot in outputs else is_planned(recipe):
                buffers.take(slot, layout, slot in outputs)
            elif slot not in outputs:
                allocated[slot] = _aligned(layout)
                allocated_bytes += allocated[slot]
        memory.allocated_bytes_max = max(memory.allocated_bytes_max, allocated_bytes)
        for slot in dead:
            allocated_bytes -= allocated.get(slot, 0)
            if slot in buffers.of and slot not in early:
                buffers.free(slot)
    sizes = {}
    for buffer in dict.fromkeys(buffers.of.values()):
        if buffer.host is None:
            sizes.update(dict.fromkeys(buffer.layouts, buffer.size_bytes))
        else:
            memory.hosts.update(dict.fromkeys(buffer.layouts.keys() - {buffer.host}, buffer.host))
    space = _Space()
    for index, (step, recipe, dead) in enumerate(zip(block.steps, recipes, dying, strict=True)):
        ended = {
            buffers.of[slot]: slot for slot in dead if slot in sizes and slot in memory.offsets
        }
        for slot in filter(sizes.__contains__, step.results):
            heir_to = ended.pop(buffers.of[slot], None)
            start = space.take(sizes[slot]) if heir_to is None else memory.offsets[heir_to]
            memory.offsets[slot] = start
            if slot in dead:
                ended[buffers.of[slot]] = slot
        if recipe and recipe.scratch_bytes:
            memory.scratch_offsets[index] = space.take(recipe.scratch_bytes)
            space.free(memory.scratch_offsets[index], recipe.scratch_bytes)
        for slot in ended.values():
            space.free(memory.offsets[slot], sizes[slot])
    memory.arena_bytes = space.size_bytes
    return memory


class _Space:
    """Hands out offsets by best fit, and joins the holes that touch."""

    def __init__(self) -> None:
        self.size_bytes = 0
        self._ends: dict[int, int] = {}
        """Of the holes, by their starts, from the oldest to the newest."""
        self._starts: dict[int, int] = {}

    def take(self, size_bytes: int) -> int:
        holes = ((end - start, start) for start, end in reversed(self._ends.items()))
        fitting = (hole for hole in holes if hole[0] >= size_bytes)
        last = (0, self._starts.get(self.size_bytes, self.size_bytes))
        _, start = min(fitting, key=operator.itemgetter(0), default=last)
        end = self._ends.pop(start, start)
        self._starts.pop(end, None)
        self.size_bytes = max(self.size_bytes, start + size_bytes)
        self.free(start + size_bytes, end - start - size_bytes)
        return start

    def free(self, start: int, size_bytes: int) -> None:
        if size_bytes > 0:
            end = self._ends.pop(start + size_bytes, start + size_bytes)
            start = self._starts.pop(start, start)
            self._ends.pop(start, None)
            self._ends[start], self._starts[end] = end, start


def _aligned(layout: Layout) -> int:
    return aligned(layout.span_bytes)


def _is_overwritable(step: Step, slot: int) -> bool:
    """Whether the step reads each element of the slot only to write that same element."""
    uses = zip(step.operands, step.kernel.operands, step.offsets, strict=True)
    return all(
        ((layout,), offset) == (step.kernel.results, 0)
        for operand, layout, offset in uses
        if operand == slot
    )


class Arena:
    def __init__(self) -> None:
        self.lock = threading.Lock()
        """Held during a run, whose raw addresses must not outlive the memory."""
        self._drop()

    def release(self) -> None:
        """Any thread may ask. It does nothing during a run."""
        if self.lock.acquire(blocking=False):
            try:
                self._drop()
            finally:
                self.lock.release()

    def _drop(self) -> None:
        self._storage = torch.UntypedStorage(0)
        self._views: dict[tuple[int, int, Layout, int], torch.Tensor] = {}
        self._slots: dict[tuple[int, int], torch.Tensor] = {}
        self._size_bytes = self._address = 0

    def reserve(self, size_bytes: int) -> int:
        """The address of at least that many bytes."""
        if size_bytes > self._size_bytes:
            self._drop()
            self._storage = allocate(Layout.contiguous("uint8", (size_bytes,))).untyped_storage()
            self._size_bytes, self._address = size_bytes, self._storage.data_ptr()
        # Only between runs, or one call could get two storages for a slot.
        if len(self._views) >= VIEWS_CACHED_MAX:
            self._views, self._slots = {}, {}
        return self._address

    def view(self, key: tuple[int, int, Layout, int]) -> torch.Tensor:
        """For a slot's start and end, and an operand's layout and offset in that slot.

        Its storage is the slot alone, since some kernels reach all of an operand's storage.
        All views of a slot share it, since PyTorch finds an overlap only within one storage.
        """
        tensor = self._views.get(key)
        if tensor is None:
            start, end, layout, offset = key
            if (whole := self._slots.get((start, end))) is None:
                whole = torch.empty(0, dtype=torch.uint8).set_(self._storage[start:end])
                self._slots[start, end] = whole
            tensor = self._views[key] = view(whole, layout, offset)
        return tensor


arena = Arena()
