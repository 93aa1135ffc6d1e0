"""Lets a recipe stand for a kernel only once it has given the same bits on this machine.

The recipes describe one build of PyTorch on one family of processors. Elsewhere a kernel may
fuse other multiplications or add in another order, and then its steps simply stay with it.
"""

import functools
from array import array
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

# Vector loops leave their longest tail at this length, and scalar code may round differently.
TAIL_ELEMENTS = 255
# Enough for PyTorch to split a loop between threads. A longer loop runs no other code.
SPLIT_ELEMENTS = 65_536 + TAIL_ELEMENTS
TABLE_ROWS_MAX = 4
# Trials repeat until they have compared this many results.
RESULTS_COMPARED_MIN = 4096
TRIALS_MIN, TRIALS_MAX = 2, 32
POOL_VALUES = 8191  # A prime, so that rows differ whatever their length.

# Their third place holds indices, which their last parameter bounds.
_INDEXED = ("gather", "nll", "nll_backward")
_NEVER_DECLINE_NAN = ("copy", "gather", "gemm")

_SPECIAL = np.array(
    [
        0.0,
        -0.0,
        1.0,
        -1.0,
        0.5,
        np.inf,
        -np.inf,
        np.nan,
        -np.nan,
        1e-40,
        -1e-45,
        3e38,
        -3e38,
        1e-20,
    ],
    np.float32,
)
_SCALARS = {
    float: (0.3, -0.7, 0.0, 1.7, -0.0, 0.5, 1.0, -0.1, 1e-40, -3e9),
    int: (3, -7, 0, 1, -1, 2**24 + 1, 5),
}


def proven(kernel: Kernel, offsets: tuple[int, ...], threads: int) -> Recipe | None:
    """The recipe for calls of `kernel` at these offsets. The thread count must be set."""
    return _proven(kernel, tuple(offset % ALIGNMENT_BYTES for offset in offsets), threads)


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
def _proven(kernel: Kernel, offsets: tuple[int, ...], threads: int) -> Recipe | None:
    aligned = (0,) * len(offsets)
    try:
        recipe = recipes.guess(kernel) if tape.supports(threads) else None
        if recipe is None:
            return None
        if recipe.elements and not _agrees(_flattened(kernel, TAIL_ELEMENTS), aligned, threads):
            return None
        return recipe if _agrees(_affordable(kernel, recipe), offsets, threads) else None
    except Exception:  # The kernel refuses this call, and will say why when the step runs.
        return None


def _reshaped(kernel: Kernel, operands: list[Layout], result: Layout) -> Kernel:
    results = tuple(item and result for item in kernel.signature.results or ())
    signature = msgspec.structs.replace(kernel.signature, operands=tuple(operands), results=results)
    return prepare(msgspec.msgpack.encode(signature))


def _flattened(kernel: Kernel, elements: int) -> Kernel:
    flat, single = Layout.contiguous("float32", (elements,)), Layout.contiguous("float32", ())
    span_bytes = destinations(kernel)[0].span_bytes
    operands = [flat if item.span_bytes == span_bytes else single for item in kernel.operands]
    return _reshaped(kernel, operands, flat)


def _affordable(kernel: Kernel, recipe: Recipe) -> Kernel:
    """The kernel, or one like it if its operands could be as large as a dataset."""
    if recipe.elements > SPLIT_ELEMENTS:
        return _flattened(kernel, SPLIT_ELEMENTS)
    if recipe.instructions[0].opcode != "gather":
        return kernel
    table = kernel.operands[0]
    short = msgspec.structs.replace(table, shape=(TABLE_ROWS_MAX, *table.shape[1:]))
    return _reshaped(kernel, [short, *kernel.operands[1:]], destinations(kernel)[0])


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
def _agrees(kernel: Kernel, offsets: tuple[int, ...], threads: int) -> bool:
    recipe = recipes.guess(kernel)
    if recipe is None:
        return False
    trials = min(
        max(RESULTS_COMPARED_MIN // destinations(kernel)[0].elements, TRIALS_MIN), TRIALS_MAX
    )
    code = tape.Tape(recipe.instructions, recipe.elements, threads)
    with torch.inference_mode():
        return all(_trial(kernel, recipe, code, offsets, number) for number in range(trials))


def _trial(
    kernel: Kernel, recipe: Recipe, code: tape.Tape, offsets: tuple[int, ...], number: int
) -> bool:
    last = recipe.instructions[-1]
    tensors = [
        _sample(layout, offset, number, position)
        for position, (layout, offset) in enumerate(zip(kernel.operands, offsets, strict=True))
    ]
    if last.opcode in _INDEXED:
        tensors[last.places[2][0]].remainder_(last.parameters[-1])
    scalars = [
        _SCALARS[kind][(number + 3 * position) % len(_SCALARS[kind])]
        for position, kind in enumerate(kernel.scalar_kinds)
    ]
    start = offsets[0] if kernel.written else 0
    ours = [_sample(layout, start, number, 0) for layout in destinations(kernel)]
    numbers = array("f", [*scalars, *recipe.literals])
    seen = (*ours, *tensors[1:]) if kernel.written else (*tensors, *ours)
    bases = array("Q", [tensor.data_ptr() for tensor in seen])
    bases.extend(tape.address(numbers) + numbers.itemsize * i for i in range(len(numbers)))
    # The kernel goes first: it refuses a false signature, whose recipe could write anywhere.
    theirs = kernel.run(tensors, scalars) or tensors[:1]
    if code.run(tape.address(bases), keeps_nan=True) >= 0:
        return False
    same = _same_bytes if last.opcode in _NEVER_DECLINE_NAN else _same_numbers
    return all(map(same, ours, theirs))


def _same_bytes(ours: Tensor, theirs: Any) -> bool:
    return bytes(memory(ours)) == bytes(memory(theirs))


def _same_numbers(ours: Tensor, theirs: Any) -> bool:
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
