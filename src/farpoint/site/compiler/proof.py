"""Lets a recipe stand for a kernel only once it has given the same bits on this machine.

The recipes describe one build of PyTorch on one family of processors. Elsewhere a kernel may
fuse other multiplications or add in another order, and then its steps simply stay with it.

Every signature is compared at its own alignment. An elementwise formula is also compared on every
combination of special values, both in PyTorch's vector loop and in that loop's scalar tail.
"""

import functools
import itertools
from array import array
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from farpoint.site.compiler import recipes, tape
from farpoint.site.compiler.recipes import Recipe, destinations
from farpoint.site.kernel_results import ALIGNMENT_BYTES
from farpoint.site.kernels import KERNELS_CACHED_MAX, Kernel, prepare
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import allocate, memory, view

# A square and a cube, so it holds every combination of one, two or three operands' values.
GRID_ELEMENTS = 4096
# Shorter than a turn of any vector loop, so a row of this length is all tail.
TAIL_ELEMENTS = 4
# Enough for PyTorch to split a loop between threads, unevenly. A longer loop runs no other code.
SPLIT_ELEMENTS = 65_536 + 255
TABLE_ROWS_MAX = 4
# Trials repeat until they have compared this many results.
RESULTS_COMPARED_MIN = 256
TRIALS_MIN, TRIALS_MAX = 2, 32
POOL_VALUES = 8191  # A prime, so that rows differ whatever their length.

# Their third place holds indices, which their last parameter bounds.
_INDEXED = ("gather", "nll", "nll_backward")
_NEVER_DECLINE_NAN = ("copy", "gather", "gemm")

_SPECIAL = np.array([0, -0.0, 1, -1, np.inf, -np.inf, np.nan, 1e-40, -1e-45, 3e38], np.float32)
_SCALARS: dict[type, Sequence[int | float]] = {
    float: (0.3, -0.7, 0.0, 1.7, -0.0, 0.5, 1.0, -1.0, 1e-40, -3e9),
    int: (3, -7, 0, 1, -1, 2**24 + 1),
}


def proven(kernel: Kernel, offsets: tuple[int, ...], threads: int) -> Recipe | None:
    """The recipe for calls of `kernel` at these offsets. The thread count must be set."""
    return _proven(kernel, tuple(offset % ALIGNMENT_BYTES for offset in offsets), threads)


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
def _proven(kernel: Kernel, offsets: tuple[int, ...], threads: int) -> Recipe | None:
    try:
        recipe = recipes.guess(kernel) if tape.supports(threads) else None
        if recipe is None:
            return None
        with torch.inference_mode():
            if recipe.elements and not _formula_agrees(_flattened(kernel, recipe, GRID_ELEMENTS)):
                return None
            return recipe if _agrees(_affordable(kernel, recipe), offsets, threads) else None
    except Exception:  # The kernel refuses this call, and will say why when the step runs.
        return None


def _reshaped(kernel: Kernel, operands: list[Layout], result: Layout) -> Kernel:
    results = tuple(item and result for item in kernel.signature.results or ())
    signature = msgspec.structs.replace(kernel.signature, operands=tuple(operands), results=results)
    return prepare(msgspec.msgpack.encode(signature))


def _flattened(kernel: Kernel, recipe: Recipe, elements: int) -> Kernel:
    flat, single = Layout.contiguous("float32", (elements,)), Layout.contiguous("float32", ())
    _, places, (_, b_is_scalar, *_) = recipe.instructions[0]
    broadcast = places[2][0] if b_is_scalar else None
    operands = [single if i == broadcast else flat for i in range(len(kernel.operands))]
    return _reshaped(kernel, operands, flat)


def _affordable(kernel: Kernel, recipe: Recipe) -> Kernel:
    """The kernel, or one like it if its operands could be as large as a dataset."""
    if recipe.elements > SPLIT_ELEMENTS:
        return _flattened(kernel, recipe, SPLIT_ELEMENTS)
    if recipe.instructions[0].opcode != "gather":
        return kernel
    table = kernel.operands[0]
    short = msgspec.structs.replace(table, shape=(TABLE_ROWS_MAX, *table.shape[1:]))
    return _reshaped(kernel, [short, *kernel.operands[1:]], destinations(kernel)[0])


class _Trials:
    """Runs a kernel's recipe beside the kernel."""

    def __init__(self, kernel: Kernel, threads: int) -> None:
        recipe = recipes.guess(kernel)
        assert recipe is not None
        self._kernel, self._literals = kernel, recipe.literals
        self._tape = tape.Tape(recipe.instructions, recipe.elements, threads)
        self.last = recipe.instructions[-1]

    def compare(
        self, tensors: Sequence[Tensor], scalars: Sequence[int | float], expected: Sequence[Any]
    ) -> bool | None:
        """None if the recipe declines these values. It may overwrite the first tensor."""
        results = [allocate(layout) for layout in self._kernel.results or ()]
        numbers = array("f", [*scalars, *self._literals])
        bases = array("Q", [tensor.data_ptr() for tensor in (*tensors, *results)])
        bases.extend(tape.address(numbers) + numbers.itemsize * i for i in range(len(numbers)))
        if self._tape.run(tape.address(bases), keeps_nan=True) >= 0:
            return None
        same = _same_bytes if self.last.opcode in _NEVER_DECLINE_NAN else _same_numbers
        return all(map(same, results or tensors, expected))


def _is_convincing(outcomes: Iterable[bool | None]) -> bool:
    return set(outcomes) - {None} == {True}


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
def _agrees(kernel: Kernel, offsets: tuple[int, ...], threads: int) -> bool:
    trials = _Trials(kernel, threads)

    def trial(number: int) -> bool | None:
        operands = list(enumerate(zip(kernel.operands, offsets, strict=True)))
        tensors = [_sample(*operand, number, position) for position, operand in operands]
        if trials.last.opcode in _INDEXED:
            tensors[trials.last.places[2][0]].remainder_(trials.last.parameters[-1])
        pools = [_SCALARS[kind] for kind in kernel.scalar_kinds]
        scalars = [pool[(number + position) % len(pool)] for position, pool in enumerate(pools)]
        # The kernel goes first: it refuses a false signature, whose recipe could write anywhere.
        expected = kernel.run(tensors, scalars) or tensors[:1]
        if kernel.written:
            tensors[0] = _sample(kernel.operands[0], offsets[0], number, 0)
        return trials.compare(tensors, scalars, expected)

    count = RESULTS_COMPARED_MIN // destinations(kernel)[0].elements
    return _is_convincing(map(trial, range(min(max(count, TRIALS_MIN), TRIALS_MAX))))


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
def _formula_agrees(kernel: Kernel) -> bool:
    trials = _Trials(kernel, threads=1)
    full = [position for position, layout in enumerate(kernel.operands) if layout.shape]
    values = np.concatenate([_SPECIAL, _pool(special=False)])
    axes = [values[: round(GRID_ELEMENTS ** (1 / len(full)))]] * len(full)
    grid = dict(zip(full, (axis.ravel() for axis in np.meshgrid(*axes)), strict=True))

    def trial(single: float, scalars: Sequence[int | float], as_tails: bool) -> bool | None:
        def fresh() -> list[Tensor]:
            data = (grid.get(i, np.float32(single)) for i in range(len(kernel.operands)))
            return [torch.from_numpy(np.array(item)) for item in data]

        theirs = [_as_tails(item) if as_tails and item.shape else item for item in fresh()]
        expected = kernel.operation.overload(**kernel.arguments(theirs, scalars))
        return trials.compare(fresh(), scalars, [expected.contiguous()])

    singles = _SCALARS[float] if len(full) < len(kernel.operands) else (0,)
    scalars = itertools.product(*(_SCALARS[kind] for kind in kernel.scalar_kinds))
    return _is_convincing(itertools.starmap(trial, itertools.product(singles, scalars, (0, 1))))


def _as_tails(flat: Tensor) -> Tensor:
    """Short rows with gaps between them, so that PyTorch starts its loop anew for each."""
    rows = flat.view(-1, TAIL_ELEMENTS)
    return torch.cat([rows, rows], dim=1)[:, :TAIL_ELEMENTS]


def _same_bytes(ours: Tensor, theirs: Tensor) -> bool:
    return bytes(memory(ours)) == bytes(memory(theirs))


def _same_numbers(ours: Tensor, theirs: Tensor) -> bool:
    """For an instruction that declines whenever it gives a NaN, whose payload cannot matter."""
    one, other = (np.frombuffer(memory(tensor), np.float32) for tensor in (ours, theirs))
    same = one.view(np.uint32) == other.view(np.uint32)
    return bool((same | (np.isnan(one) & np.isnan(other))).all())


def _sample(layout: Layout, offset: int, number: int, position: int) -> Tensor:
    """The same values for the same trial and position. Every second trial has special ones."""
    storage = allocate(Layout.contiguous("uint8", (offset + layout.span_bytes,)))
    start = (number * 1009 + position * 3571) % POOL_VALUES
    count = layout.span_bytes // 4 + 1
    values = _pool(special=number % 2 == 1)[start : start + min(count, POOL_VALUES)]
    repeated = np.resize(values, count) if count > POOL_VALUES else values
    storage.numpy()[offset:] = repeated.view(np.uint8)[: layout.span_bytes]
    return view(storage, layout, offset)


@functools.cache
def _pool(special: bool) -> NDArray[np.float32]:
    """The values twice over, from a generator that is not the sessions'."""
    generator = np.random.default_rng(0)
    pool = generator.standard_normal(POOL_VALUES, np.float32)
    if special:
        chosen = generator.random(POOL_VALUES) < 0.5
        pool[chosen] = generator.choice(_SPECIAL, chosen.sum())
    return np.tile(pool, 2)
