"""Decides where a block's intermediates live, and owns the scratch arena that all runners share.

A native result lies in the arena, at an offset fixed at compile time, or in the tensor of a later
output. It is written in full before anything reads it, so nothing that an earlier run left there
can be seen. A kernel's result is PyTorch's own allocation, dropped at its last use.
"""

import threading
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

import torch

from farpoint.site.block import Block, Step
from farpoint.site.compiler.recipe import Recipe
from farpoint.site.compiler.tape import TILE_ELEMENTS
from farpoint.site.kernel_results import ALIGNMENT_BYTES
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import allocate, view

VIEWS_CACHED_MAX = 65_536


@dataclass(slots=True)
class MemoryPlan:
    offsets: dict[int, int] = field(default_factory=dict)
    """Of the slots in the arena."""
    hosts: dict[int, int] = field(default_factory=dict)
    """For the slots that lie in an output's tensor before it is made, that output."""
    arena_bytes: int = 0
    allocated_bytes_max: int = 0

    @property
    def peak_bytes(self) -> int:
        return self.arena_bytes + self.allocated_bytes_max


def deaths(block: Block) -> list[list[int]]:
    """For each step, the intermediates that nothing uses after it."""
    last_use = {
        slot: index
        for index, step in enumerate(block.steps)
        for slot in (*step.operands, *step.results)
    }
    lasting = {*block.inputs, *block.outputs}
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


def plan(
    block: Block, dying: Sequence[Sequence[int]], recipes: Sequence[Recipe | None]
) -> MemoryPlan:
    """Reuses the buffer of the same size that was freed last, which is likely still in cache.

    A tiled result takes over an operand that dies there. For a single tile that would only cost
    a copy. A tiled output takes a free buffer for good, which then needs no room in the arena.
    """
    memory = MemoryPlan()
    outputs = set(block.outputs)
    sizes: dict[int, int] = {}
    buffers: dict[int, _Buffer] = {}
    free: defaultdict[int, list[_Buffer]] = defaultdict(list)
    allocated_bytes = 0
    for step, recipe, dead in zip(block.steps, recipes, dying, strict=True):
        is_tiled = recipe is not None and recipe.elements > TILE_ELEMENTS
        early = [s for s in dead if is_tiled and s in buffers and _is_overwritable(step, s)]
        for slot in early:
            free[sizes[slot]].append(buffers[slot])
        for slot, layout in zip(step.results, step.kernel.results or (), strict=True):
            size = sizes[slot] = -(-layout.span_bytes // ALIGNMENT_BYTES) * ALIGNMENT_BYTES
            if slot in outputs:
                if is_tiled and free[size] and set(free[size][-1].layouts.values()) == {layout}:
                    memory.hosts.update(dict.fromkeys(free[size].pop().layouts, slot))
            elif is_planned(recipe):
                buffers[slot] = free[size].pop() if free[size] else _Buffer(size)
                buffers[slot].layouts[slot] = layout
            else:
                allocated_bytes += size
        memory.allocated_bytes_max = max(memory.allocated_bytes_max, allocated_bytes)
        for slot in dead:
            if slot not in buffers:
                allocated_bytes -= sizes[slot]
            elif slot not in early:
                free[sizes[slot]].append(buffers[slot])
    for buffer in dict.fromkeys(buffers[slot] for slot in buffers if slot not in memory.hosts):
        memory.offsets.update(dict.fromkeys(buffer.layouts, memory.arena_bytes))
        memory.arena_bytes += buffer.size_bytes
    return memory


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
        self._size_bytes = self._address = 0

    def reserve(self, size_bytes: int) -> int:
        """The address of at least that many bytes."""
        if size_bytes > self._size_bytes:
            self._drop()
            self._storage = allocate(Layout.contiguous("uint8", (size_bytes,))).untyped_storage()
            self._size_bytes, self._address = size_bytes, self._storage.data_ptr()
        return self._address

    def view(self, key: tuple[int, int, Layout, int]) -> torch.Tensor:
        """For a slot's start and end, and an operand's layout and offset in that slot.

        Its storage is the slot alone, since some kernels reach all of an operand's storage.
        """
        tensor = self._views.get(key)
        if tensor is None:
            if len(self._views) >= VIEWS_CACHED_MAX:
                self._views.clear()
            start, end, layout, offset = key
            whole = torch.empty(0, dtype=torch.uint8).set_(self._storage[start:end])
            tensor = self._views[key] = view(whole, layout, offset)
        return tensor


arena = Arena()
