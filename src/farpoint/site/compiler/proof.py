"""Lets a recipe stand for a kernel only once it has given the same bits on this machine.

The recipes describe one build of PyTorch on one family of processors. Elsewhere a kernel may
fuse other multiplications or add in another order, and then its steps simply stay with it.
"""

import functools
from array import array

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray

from farpoint.site.compiler import recipes, tape
from farpoint.site.compiler.recipes import Recipe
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
TRIALS_MIN, TRIALS_MAX = 2, 16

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


def _destination(kernel: Kernel) -> Layout:
    return (kernel.results or kernel.operands)[0]


def _reshaped(kernel: Kernel, operands: list[Layout], result: Layout) -> Kernel:
    results = tuple(item and result for item in kernel.signature.results or ())
    signature = msgspec.structs.replace(kernel.signature, operands=tuple(operands), results=results)
    return prepare(msgspec.msgpack.encode(signature))


def _flattened(kernel: Kernel, elements: int) -> Kernel:
    flat, single = Layout.contiguous("float32", (elements,)), Layout.contiguous("float32", ())
    span_bytes = _destination(kernel).span_bytes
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
    return _reshaped(kernel, [short, *kernel.operands[1:]], _destination(kernel))


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
def _agrees(kernel: Kernel, offsets: tuple[int, ...], threads: int) -> bool:
    recipe = recipes.guess(kernel)
    if recipe is None:
        return False
    trials = min(max(RESULTS_COMPARED_MIN // _destination(kernel).elements, TRIALS_MIN), TRIALS_MAX)
    code = tape.Tape(recipe.instructions, recipe.elements, threads)
    with torch.inference_mode():
        return all(_trial(kernel, recipe, code, offsets, number) for number in range(trials))


def _trial(
    kernel: Kernel, recipe: Recipe, code: tape.Tape, offsets: tuple[int, ...], number: int
) -> bool:
    opcode = recipe.instructions[-1].opcode
    tensors = [
        _sample(layout, offset, number, position, is_index=opcode == "gather" and position == 1)
        for position, (layout, offset) in enumerate(zip(kernel.operands, offsets, strict=True))
    ]
    scalars = [
        _SCALARS[kind][(number + 3 * position) % len(_SCALARS[kind])]
        for position, kind in enumerate(kernel.scalar_kinds)
    ]
    ours = _sample(_destination(kernel), offsets[0] if kernel.written else 0, number, 0)
    numbers = array("f", [*scalars, *recipe.literals])
    bases = array("Q", [tensor.data_ptr() for tensor in (*tensors, ours)])
    bases.extend(tape.address(numbers) + numbers.itemsize * i for i in range(len(numbers)))
    if kernel.written:
        bases[0] = ours.data_ptr()
    # The kernel goes first: it refuses a false signature, whose recipe could write anywhere.
    theirs = (kernel.run(tensors, scalars) or tensors)[0]
    if theirs is None or code.run(tape.address(bases), keeps_nan=True) >= 0:
        return False
    if not recipe.elements and opcode != "sum_rows":
        return bytes(memory(ours)) == bytes(memory(theirs))
    # These decline whenever they give a NaN, so only its position has to agree.
    one, other = (np.frombuffer(memory(tensor), np.float32) for tensor in (ours, theirs))
    same = one.view(np.uint32) == other.view(np.uint32)
    return bool((same | (np.isnan(one) & np.isnan(other))).all())


def _sample(
    layout: Layout, offset: int, number: int, position: int, is_index: bool = False
) -> torch.Tensor:
    """The same values for the same trial and position. Every second trial has special ones."""
    storage = allocate(Layout.contiguous("uint8", (offset + layout.span_bytes,)))
    count = layout.span_bytes // layout.item_bytes
    pool = _pool(special=number % 2 == 1 and count > 1)
    start = (number * 1009 + position * 3571) % len(pool)
    data: NDArray[np.generic] = np.resize(np.roll(pool, -start), layout.span_bytes // 4 + 2)
    if is_index:
        data = data.view(np.uint32)[:count].astype(np.int64) % TABLE_ROWS_MAX
    storage.numpy()[offset:] = data.view(np.uint8)[: layout.span_bytes]
    return view(storage, layout, offset)


@functools.cache
def _pool(special: bool) -> NDArray[np.float32]:
    """A prime number of values, from a generator that is not the sessions'."""
    generator = np.random.default_rng(0)
    pool = generator.standard_normal(8191, np.float32)
    if special:
        chosen = generator.random(len(pool)) < 0.5
        pool[chosen] = generator.choice(_SPECIAL, chosen.sum())
    return pool
