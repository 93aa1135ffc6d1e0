"""Lets a recipe stand for a kernel only once it has given the same bits on this machine.

The recipes describe one build of PyTorch on one family of processors. Elsewhere a kernel may
fuse other multiplications or add in another order, and then its steps simply stay with it.

Every signature is compared at its own alignment. An elementwise formula is also compared on every
combination of special values, both in PyTorch's vector loop and in that loop's scalar tail.
"""

import functools
import itertools
from array import array
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import msgspec
import numpy as np
import torch
from numpy.random import default_rng
from torch import Tensor

from farpoint.site.compiler import loans, maps, recipes, tape
from farpoint.site.compiler.recipe import LENT_OPCODES, Recipe, destinations
from farpoint.site.compiler.tape import Form, Map
from farpoint.site.kernels.kernels import KERNELS_CACHED_MAX, Kernel, prepare
from farpoint.site.kernels.results import ALIGNMENT_BYTES
from farpoint.wire.instructions import Input
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES, allocate, memory, view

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
# Two orders of a short sum often agree, so each element of a product must be seen several times.
PRODUCT_TRIALS = 5
POOL_VALUES = 8191  # A prime, so that rows differ whatever their length.
_SAMPLE_BYTES_COUNTED_MIN = 32 << 20

# Their third place holds indices, which their last parameter bounds.
_INDEXED = ("gather", "nll", "nll_backward")
_NEVER_DECLINE_NAN = ("copy", "gather", "gemm", "max_pool", *LENT_OPCODES)

_SPECIAL = (0, -0.0, 1, -1, np.inf, -np.inf, np.nan)
_EXTREMES = {"float32": (1e-40, -1e-45, 3e38), "float64": (1e-310, -5e-324, 1e308)}
# For a product's bias and its two factors. Each sum is a zero, whose sign shows how it began.
_ZERO_SUMS = ((-0.0, 0.0, -1.0), (-0.0, 1e-30, -1e-30), (0.0, 1e-30, -1e-30))
# Each kind has numbers that every narrower type must round, up and down. Its last lies so near a
# tie in bfloat16 that rounding it once and rounding it through float32 differ.
_SCALARS: dict[type, Sequence[int | float]] = {
    float: (0.3, -0.7, 0.0, 1.7, -0.0, 0.5, 1.0, -1.0, 1e-40, -3e9, 1 + 2**-8 + 2**-30),
    int: (3, -1001, 0, 1, -1, 257, -7, 2**24 + 1, 2**24 + 2**16 + 1),
}


def proven(kernel: Kernel, offsets: tuple[int, ...], threads: int) -> Recipe | None:
    """The recipe for calls of `kernel` at these offsets. The thread count must be set."""
    return _proven(kernel, tuple(offset % ALIGNMENT_BYTES for offset in offsets), threads)


def sample_bytes(kernel: Kernel) -> int:
    """About the most memory that `proven` takes, where that is much."""
    size_bytes = sum(each.span_bytes for each in kernel.operands) + 3 * kernel.result_bytes
    if size_bytes < _SAMPLE_BYTES_COUNTED_MIN or kernel.operation.elementwise:
        return 0
    try:
        guesses = recipes.guesses(kernel)
    except Exception:  # Then there is nothing to prove.
        return 0
    own = (each for each in guesses if not (each.is_lent or each.out_form))
    return size_bytes if any(_affordable(kernel, each) is kernel for each in own) else 0


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
def _proven(kernel: Kernel, offsets: tuple[int, ...], threads: int) -> Recipe | None:
    try:
        with torch.inference_mode():
            guesses = recipes.guesses(kernel) if tape.supports(threads) else []
            for choice, recipe in enumerate(guesses):
                if _holds(kernel, recipe, choice, offsets, threads):
                    return recipe
        return None
    except Exception:  # The kernel refuses this call, and will say why when the step runs.
        return None


def _holds(
    kernel: Kernel, recipe: Recipe, choice: int, offsets: tuple[int, ...], threads: int
) -> bool:
    if recipe.out_form:
        return _out_form_agrees(kernel, recipe.out_form, offsets[0])
    if recipe.is_lent:
        short = _shortened(kernel)
        return recipes.guesses(short)[choice].is_lent and _agrees(short, choice, offsets, threads)
    if recipe.elements and not _formula_agrees(_flattened(kernel, recipe, GRID_ELEMENTS), choice):
        return False
    return _agrees(_affordable(kernel, recipe), choice, offsets, threads)


def _out_form_agrees(kernel: Kernel, out_form: Callable[..., object], offset: int) -> bool:
    short = _shortened(kernel)
    for number in range(TRIALS_MIN):
        operand = _sample(short.operands[0], offset, number, 0)
        (expected,) = short.run([operand], ())
        for out in (allocate(short.operands[0]), operand):
            out_form(**short.arguments([operand], ()), out=out)
            if expected is None or not _same_bytes(out, expected):
                return False
    return True


def _reshaped(kernel: Kernel, operands: list[Layout], result: Layout) -> Kernel:
    results = tuple(item and result for item in kernel.signature.results or ())
    signature = msgspec.structs.replace(kernel.signature, operands=tuple(operands), results=results)
    return prepare(msgspec.msgpack.encode(signature))


def _flattened(kernel: Kernel, recipe: Recipe, elements: int) -> Kernel:
    dtype, (_, places, parameters) = destinations(kernel)[0].dtype, recipe.instructions[0]
    flat, single = Layout.contiguous(dtype, (elements,)), Layout.contiguous(dtype, ())
    broadcast = places[2][0] if Map(*parameters).form == Form.ELEMENT else None
    operands = [single if i == broadcast else flat for i in range(len(kernel.operands))]
    return _reshaped(kernel, operands, flat)


def _shortened(kernel: Kernel) -> Kernel:
    def short(layout: Layout) -> Layout:
        if layout.shape and loans.is_single(layout):
            return Layout(layout.dtype, (SPLIT_ELEMENTS,), (0,))
        return Layout.contiguous(layout.dtype, (SPLIT_ELEMENTS,) if layout.shape else ())

    return _reshaped(kernel, list(map(short, kernel.operands)), short(destinations(kernel)[0]))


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

    def __init__(self, kernel: Kernel, choice: int, threads: int) -> None:
        recipe = recipes.guesses(kernel)[choice]
        self._kernel, self._literals = kernel, recipe.literals
        instructions, self._loans = recipe.instructions, []
        if recipe.is_lent:
            self._loans = [loans.Loan(kernel, [*map(Input, range(len(kernel.scalar_kinds)))])]
            instructions = (self._loans[0].named_in(instructions[0]),)
        self._tape = tape.Tape(instructions, recipe.elements, threads)
        self.last = instructions[-1]

    def compare(
        self, tensors: Sequence[Tensor], scalars: Sequence[int | float], expected: Sequence[Any]
    ) -> bool | None:
        """None if the recipe declines these values. It may overwrite the first tensor."""
        results = [allocate(layout) for layout in self._kernel.results or ()]
        numbers = array("d", [*scalars, *self._literals])
        bases = array("Q", [tensor.data_ptr() for tensor in (*tensors, *results)])
        bases.extend(tape.address(numbers) + numbers.itemsize * i for i in range(len(numbers)))
        run = functools.partial(self._tape.run, tape.address(bases), keeps_nan=True)
        if loans.holding(self._loans, scalars, run) >= 0:
            return None
        same = _same_bytes if self.last.opcode in _NEVER_DECLINE_NAN else _same_numbers
        return all(map(same, results or tensors, expected))


def _is_convincing(outcomes: Iterable[bool | None]) -> bool:
    has_agreed = False
    for outcome in outcomes:
        if outcome is False:
            return False
        has_agreed = has_agreed or bool(outcome)
    return has_agreed


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
def _agrees(kernel: Kernel, choice: int, offsets: tuple[int, ...], threads: int) -> bool:
    trials = _Trials(kernel, choice, threads)

    def trial(number: int, constants: Sequence[float] = ()) -> bool | None:
        operands = list(enumerate(zip(kernel.operands, offsets, strict=True)))
        tensors = [_sample(*operand, number, position) for position, operand in operands]
        for tensor, constant in zip(reversed(tensors), reversed(constants), strict=False):
            tensor.fill_(constant)
        if trials.last.opcode in _INDEXED:
            tensors[trials.last.places[2][0]].remainder_(trials.last.parameters[-1])
        pools = [_SCALARS[kind] for kind in kernel.scalar_kinds]
        scalars = [pool[(number + position) % len(pool)] for position, pool in enumerate(pools)]
        # The kernel goes first: it refuses a false signature, whose recipe could write anywhere.
        expected = kernel.run(tensors, scalars) or tensors[:1]
        if kernel.written:
            tensors[0] = _sample(kernel.operands[0], offsets[0], number, 0)
        return trials.compare(tensors, scalars, expected)

    if trials.last.opcode == "product":
        short = destinations(kernel)[0].elements <= GRID_ELEMENTS
        usual = map(trial, range(0, 2 * (PRODUCT_TRIALS if short else TRIALS_MIN), 2))
        return _is_convincing(itertools.chain(usual, (trial(0, item) for item in _ZERO_SUMS)))
    result = destinations(kernel)[0]
    # A row's results share one sum, whose rounding seldom shows, so they count as one.
    is_by_rows = trials.last.opcode.startswith("log_softmax")
    count = RESULTS_COMPARED_MIN // (result.shape[0] if is_by_rows else result.elements)
    return _is_convincing(map(trial, range(min(max(count, TRIALS_MIN), TRIALS_MAX))))


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
def _formula_agrees(kernel: Kernel, choice: int) -> bool:
    trials, dtype = _Trials(kernel, choice, threads=1), destinations(kernel)[0].dtype
    full = [position for position, layout in enumerate(kernel.operands) if layout.shape]
    usual = _pool(dtype, special=False)
    # The scalars are among the values, for the formulas that compare the two.
    numbers = usual.new_tensor([*_SCALARS[float], *_SCALARS[int]])
    values = torch.cat([_special(dtype), usual[:6], numbers, usual[6:]])
    axes = [values[: round(GRID_ELEMENTS ** (1 / len(full)))]] * len(full)
    grid = dict(zip(full, torch.meshgrid(*axes, indexing="ij"), strict=True))

    def trial(single: float, scalars: Sequence[int | float], as_tails: bool) -> bool | None:
        def fresh() -> list[Tensor]:
            return [
                grid[i].flatten().clone() if i in grid else usual.new_tensor(single)
                for i in range(len(kernel.operands))
            ]

        theirs = [_as_tails(item) if as_tails and item.shape else item for item in fresh()]
        expected = kernel.operation.overload(**kernel.arguments(theirs, scalars))
        return trials.compare(fresh(), scalars, [expected.contiguous()])

    singles = [*_SCALARS[float], *_special(dtype).tolist()]
    singles = singles if len(full) < len(kernel.operands) else [0]
    scalars = itertools.product(*(_SCALARS[kind] for kind in kernel.scalar_kinds))
    return _is_convincing(itertools.starmap(trial, itertools.product(singles, scalars, (0, 1))))


def _as_tails(flat: Tensor) -> Tensor:
    """Short rows with gaps between them, so that PyTorch starts its loop anew for each."""
    rows = flat.view(-1, TAIL_ELEMENTS)
    return torch.cat([rows, rows], dim=1)[:, :TAIL_ELEMENTS]


def _same_bytes(ours: Tensor, theirs: Tensor) -> bool:
    return np.array_equal(np.asarray(memory(ours)), np.asarray(memory(theirs)))


def _same_numbers(ours: Tensor, theirs: Tensor) -> bool:
    """For an instruction that declines whenever it gives a NaN, whose payload cannot matter."""
    return _same_bytes(ours, theirs) or _same_bytes(
        *(item.masked_fill(item.isnan(), torch.nan) for item in (ours, theirs))
    )


def _sample(layout: Layout, offset: int, number: int, position: int) -> Tensor:
    """The same values for the same trial and position. Every second trial has special ones."""
    storage = allocate(Layout.contiguous("uint8", (offset + layout.span_bytes,)))
    pool = _pool(layout.dtype if layout.dtype in maps.DTYPES else "float32", number % 2 == 1)
    start = (number * 1009 + position * 3571) % POOL_VALUES
    period = np.asarray(memory(pool[start : start + POOL_VALUES]))
    data = storage.numpy()[offset:]
    whole = len(data) - len(data) % len(period)
    data[:whole].reshape(-1, len(period))[:] = period
    data[whole:] = period[: len(data) - whole]
    return view(storage, layout, offset)


def _special(dtype: str) -> Tensor:
    extremes = _EXTREMES.get(dtype, _EXTREMES["float32"])
    return torch.tensor((*_SPECIAL, *extremes), dtype=DTYPES[dtype])


@functools.cache
def _pool(dtype: str, special: bool) -> Tensor:
    """The values twice over, from a generator that is not the sessions'."""
    generator = default_rng(0)
    pool = torch.from_numpy(generator.standard_normal(POOL_VALUES)).to(DTYPES[dtype])
    if special:
        choices = _special(dtype)
        picks = choices[generator.integers(len(choices), size=POOL_VALUES)]
        pool = torch.where(torch.from_numpy(generator.random(POOL_VALUES) < 0.5), picks, pool)
    return pool.repeat(2)
