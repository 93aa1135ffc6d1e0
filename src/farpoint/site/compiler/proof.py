"""Lets a recipe stand for a kernel only once it has given the same bits on this machine.

The recipes describe one build of PyTorch on one family of processors. Elsewhere a kernel may
fuse other multiplications or add in another order, and then its steps simply stay with it.

Every signature is compared at its own alignment. An elementwise formula is also compared on every
combination of special values, both in PyTorch's vector loop and in that loop's scalar tail.
"""

import dataclasses
import functools
import itertools
from array import array
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec
import numpy as np
import torch
from numpy.random import default_rng
from numpy.typing import NDArray
from torch import Tensor

from farpoint.site.compiler import copies, gathered_maps, maps, onednn, recipes, tape
from farpoint.site.compiler.recipe import Recipe, destinations
from farpoint.site.compiler.tape import Form, Instruction, Map, Returns
from farpoint.site.kernels import shared_verdicts
from farpoint.site.kernels.kernels import KERNELS_CACHED_MAX, Kernel, prepare
from farpoint.site.kernels.results import ALIGNMENT_BYTES
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES, allocate, memory, view

# A square and a cube, so it holds every combination of one, two or three operands' values.
GRID_ELEMENTS = 4096
# Shorter than a turn of any vector loop, so a row of this length is all tail.
TAIL_ELEMENTS = 4
# Enough for PyTorch to split a loop between threads, unevenly. A longer loop runs no other code.
SPLIT_ELEMENTS = 65_536 + 255
TABLE_ROWS_MAX, VECTOR_ELEMENTS = 4, 16
# Trials repeat until they have compared this many results.
RESULTS_COMPARED_MIN = 256
TRIALS_MIN, TRIALS_MAX = 2, 32
# Two orders of a short sum often agree, so each element of a product must be seen several times.
PRODUCT_TRIALS = 5
POOL_VALUES = 8191  # A prime, so that rows differ whatever their length.
SAMPLE_BYTES_COUNTED_MIN = 32 << 20

# A primitive holds generated code, which no quota counts.
_PRIMITIVES_CACHED_MAX = 256
# oneDNN pads a few channels to sixteen.
_SCRATCH_RATIO_MAX = 2
_NEVER_DECLINE_NAN = ("gather", "gemm")

_SPECIAL = (0, -0.0, 1, -1, np.inf, -np.inf, np.nan)
_EXTREMES = {"float32": (1e-40, -1e-45, 3e38), "float64": (1e-310, -5e-324, 1e308)}
# Each kind has numbers that every narrower type must round, up and down. Its last lies so near a
# tie in bfloat16 that rounding it once and rounding it through float32 differ.
_SCALARS: dict[type, Sequence[int | float]] = {
    float: (0.3, -0.7, 0.0, 1.7, -0.0, 0.5, 1.0, -1.0, 1e-40, -3e9, 1 + 2**-8 + 2**-30),
    int: (3, -1001, 0, 1, -1, 257, -7, 2**24 + 1, 2**24 + 2**16 + 1),
}


def proven(kernel: Kernel, offsets: tuple[int, ...], threads: int) -> Recipe | None:
    """The recipe for calls of `kernel` at these offsets. The thread count must be set."""
    cached = _proven_primitive if has_primitive(kernel) else _proven
    return cached(kernel, tuple(offset % ALIGNMENT_BYTES for offset in offsets), threads)


def warm_up() -> None:
    """Does the work that no signature affects."""
    if tape.BUILT:
        onednn.is_available()
        for function in maps.FINGERPRINTS:
            maps.has_own(function)
        for special in (False, True):
            _pool_bytes("float32", special, 1)


def has_primitive(kernel: Kernel) -> bool:
    return kernel.operation.packet in recipes.PRIMITIVE_PACKETS


def sample_bytes(kernel: Kernel) -> int:
    """About the most memory that `proven` takes, where that is much."""
    size_bytes, packet = _trial_bytes(kernel), kernel.operation.packet.removesuffix("_")
    if size_bytes < SAMPLE_BYTES_COUNTED_MIN or packet in maps.PACKETS:
        return 0
    if has_primitive(kernel):
        return (1 + _SCRATCH_RATIO_MAX) * size_bytes if recipes.is_affordable(kernel) else 0
    try:
        guesses = recipes.guesses(kernel)
    except Exception:  # Then there is nothing to prove.
        return 0
    return size_bytes if any(_affordable(kernel, each) is kernel for each in guesses) else 0


def _trial_bytes(kernel: Kernel) -> int:
    return sum(each.span_bytes for each in kernel.operands) + 3 * kernel.result_bytes


def _first_that_holds(kernel: Kernel, offsets: tuple[int, ...], threads: int) -> Recipe | None:
    try:
        with (
            torch.inference_mode(),
            torch.random.fork_rng([], kernel.operation.random, device_type="cpu"),
        ):
            guesses = _guesses(kernel, threads) if tape.supports(threads) else []
            for choice, recipe in enumerate(guesses):
                if _holds(kernel, recipe, choice, offsets, threads):
                    return recipe
        return None
    except Exception:  # The kernel refuses this call, and will say why when the step runs.
        return None


_proven = functools.lru_cache(KERNELS_CACHED_MAX)(_first_that_holds)
_proven_primitive = functools.lru_cache(_PRIMITIVES_CACHED_MAX)(_first_that_holds)


@functools.lru_cache(maxsize=1)
def _guesses(kernel: Kernel, threads: int) -> list[Recipe]:
    """Kept for the trials that follow, since a primitive takes long to prepare."""
    if (own := recipes.guesses(kernel)) or not (layout := gathered_maps.dense_layout(kernel)):
        return own
    count = len(kernel.operands)
    dense = _proven(reshaped(kernel, [layout] * count, layout), (0,) * count, threads)
    if not (dense and dense.elements) or dense.instructions[0].opcode in maps.BY_EXP:
        return []
    return [gathered_maps.around(dense, kernel, layout)]


def _holds(
    kernel: Kernel, recipe: Recipe, choice: int, offsets: tuple[int, ...], threads: int
) -> bool:
    if recipe.scratch_bytes > max(
        SAMPLE_BYTES_COUNTED_MIN, _SCRATCH_RATIO_MAX * _trial_bytes(kernel)
    ):
        return False
    if recipe.elements and not _formula_agrees(_flattened(kernel, recipe, GRID_ELEMENTS), choice):
        return False
    return _agrees(_affordable(kernel, recipe), choice, offsets, threads)


def reshaped(kernel: Kernel, operands: list[Layout], result: Layout) -> Kernel:
    results = tuple(item and result for item in kernel.signature.results or ())
    signature = msgspec.structs.replace(kernel.signature, operands=tuple(operands), results=results)
    return prepare(msgspec.msgpack.encode(signature))


def _flattened(kernel: Kernel, recipe: Recipe, elements: int) -> Kernel:
    dtype, (_, places, parameters) = destinations(kernel)[0].dtype, recipe.instructions[0]
    flat, single = Layout.contiguous(dtype, (elements,)), Layout.contiguous(dtype, ())
    broadcast = places[2][0] if Map(*parameters).form == Form.ELEMENT else None
    operands = [single if i == broadcast else flat for i in range(len(kernel.operands))]
    return reshaped(kernel, operands, flat)


def _affordable(kernel: Kernel, recipe: Recipe) -> Kernel:
    """The kernel, or one like it if its operands could be as large as a dataset."""
    if recipe.elements > SPLIT_ELEMENTS:
        return _flattened(kernel, recipe, SPLIT_ELEMENTS)
    if recipe.instructions[0].opcode != "gather":
        return kernel
    table = kernel.operands[0]
    short = msgspec.structs.replace(table, shape=(TABLE_ROWS_MAX, *table.shape[1:]))
    return reshaped(kernel, [short, *kernel.operands[1:]], destinations(kernel)[0])


class _Trials:
    """Runs a kernel's recipe beside the kernel."""

    def __init__(self, kernel: Kernel, recipe: Recipe, threads: int) -> None:
        self._kernel, self._recipe = kernel, recipe
        instructions = recipe.instructions
        self._tape = tape.Tape(instructions, threads)
        self._same = _same_numbers if any(map(_declines_nan, instructions)) else _same_bytes

    def compare(
        self, tensors: Sequence[Tensor], scalars: Sequence[int | float], expected: Sequence[Any]
    ) -> bool | None:
        """None if the recipe declines these values. `expected` ends with the written operands."""
        kernel, recipe = self._kernel, self._recipe
        layouts = (Layout.contiguous("uint8", (recipe.scratch_bytes,)), *(kernel.results or ()))
        scratch, *results = map(_junk, layouts)
        numbers = array("d", [*scalars, *recipe.literals])
        # The first two have the indices `SCRATCH` and `NULL`.
        bases = array("Q", [scratch.data_ptr(), 0, *(x.data_ptr() for x in (*tensors, *results))])
        bases.extend(tape.address(numbers) + numbers.itemsize * i for i in range(len(numbers)))
        table = tape.address(bases) + 2 * bases.itemsize
        if self._tape.run(table, keeps_nan=True) >= 0:
            return None
        pairs = zip([*results, *(tensors[at] for at in kernel.written)], expected, strict=True)
        return all(self._same(_storage(ours), _storage(theirs)) for ours, theirs in pairs)


def _declines_nan(instruction: Instruction) -> bool:
    if instruction.is_call:
        return instruction.parameters[-1] == Returns.HAS_NAN
    return instruction.opcode not in _NEVER_DECLINE_NAN


def _storage(tensor: Tensor) -> Tensor:
    """From the first element on, with any gaps."""
    count = tensor.untyped_storage().nbytes() // tensor.element_size() - tensor.storage_offset()
    return tensor.as_strided((count,), (1,))


def _junk(layout: Layout) -> Tensor:
    """NaNs, which show if a recipe reads or leaves what it has not written."""
    tensor = allocate(layout)
    np.asarray(memory(tensor)).fill(0xFF)
    return tensor


def _is_convincing(outcomes: Iterable[bool | None]) -> bool:
    has_agreed = False
    for outcome in outcomes:
        if outcome is False:
            return False
        has_agreed = has_agreed or bool(outcome)
    return has_agreed


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
@shared_verdicts.remembered
def _agrees(kernel: Kernel, choice: int, offsets: tuple[int, ...], threads: int) -> bool:
    recipe = _guesses(kernel, threads)[choice]
    trials = _Trials(kernel, recipe, threads)

    def trial(number: int, constants: Sequence[float] = ()) -> bool | None:
        def sample(position: int) -> Tensor:
            layout, offset = kernel.operands[position], offsets[position]
            tensor = _sample(layout, offset, number, position, recipe.sample_scale)
            if (from_end := len(offsets) - position) <= len(constants):
                _storage(tensor).fill_(constants[-from_end])
            if recipe.indices and recipe.indices[0] == position:
                tensor.remainder_(recipe.indices[1])
            return tensor

        tensors = [*map(sample, range(len(offsets)))]
        pools = _scalar_pools(kernel)
        scalars = [pool[(number + position) % len(pool)] for position, pool in enumerate(pools)]
        generator, states = torch.default_generator, []
        if kernel.operation.random:
            torch.rand(number * 311, generator=generator.manual_seed(number))
            states.append(generator.get_state())
        # The kernel goes first: it refuses a false signature, whose recipe could write anywhere.
        expected: list[Any] = [
            *kernel.run(tensors, scalars),
            *(tensors[at] for at in kernel.written),
        ]
        if recipe.is_primitive and not all(np.isfinite(each.numpy()).all() for each in expected):
            return None
        for at in kernel.written:
            tensors[at] = sample(at)
        if states:
            states.append(generator.get_state())
            generator.set_state(states[0])
        outcome = trials.compare(tensors, scalars, expected)
        return outcome and (not states or torch.equal(states[1], generator.get_state()))

    further = (trial(0, constants) for constants in recipe.constants)
    return _is_convincing(itertools.chain(map(trial, _trial_numbers(kernel, recipe)), further))


def _trial_numbers(kernel: Kernel, recipe: Recipe) -> range:
    """Odd trials have special values, which would turn every long sum into a NaN."""
    result, opcode = destinations(kernel)[0], recipe.instructions[-1].opcode
    if recipe.is_product:
        return range(0, 2 * (PRODUCT_TRIALS if result.elements <= GRID_ELEMENTS else TRIALS_MIN), 2)
    # Nothing is rounded, or only by a formula that has had trials of its own.
    has_formula = any(each.is_map for each in recipe.instructions) and not recipe.is_primitive
    if kernel.operation.packet in copies.PACKETS or opcode in ("count", "gather"):
        return range(TRIALS_MIN)
    if has_formula and result.elements >= VECTOR_ELEMENTS and kernel.operation.elementwise:
        return range(TRIALS_MIN)
    # A row's results share one sum, whose rounding seldom shows, so they count as one.
    compared = result.shape[0] if opcode.startswith("log_softmax") else result.elements
    count = min(RESULTS_COMPARED_MIN // compared, TRIALS_MAX) if compared else 0
    return range(0, 2 * count + 1, 2) if recipe.is_primitive else range(max(count, TRIALS_MIN))


@functools.lru_cache(maxsize=KERNELS_CACHED_MAX)
@shared_verdicts.remembered
def _formula_agrees(kernel: Kernel, choice: int) -> bool:
    recipe = recipes.guesses(kernel)[choice]
    trials = [_Trials(kernel, each, threads=1) for each in (recipe, _all_tail(recipe))]
    dtype = destinations(kernel)[0].dtype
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
        return trials[as_tails].compare(fresh(), scalars, [expected.contiguous()])

    singles = [*_SCALARS[float], *_special(dtype).tolist()]
    singles = singles if len(full) < len(kernel.operands) else [0]
    scalars = itertools.product(*_scalar_pools(kernel))
    return _is_convincing(itertools.starmap(trial, itertools.product(singles, scalars, (0, 1))))


def _all_tail(recipe: Recipe) -> Recipe:
    (instruction,) = recipe.instructions
    if instruction.opcode not in maps.BY_EXP:
        return recipe
    parameters = Map(*instruction.parameters)._replace(period=GRID_ELEMENTS + 1)
    return dataclasses.replace(recipe, instructions=(instruction._replace(parameters=parameters),))


def _scalar_pools(kernel: Kernel) -> list[Sequence[int | float]]:
    if kernel.operation.packet.removesuffix("_") == "pow":
        return [[*map(kind, maps.EXPONENTS)] for kind in kernel.scalar_kinds]
    pools = [_SCALARS[kind] for kind in kernel.scalar_kinds]
    if kernel.signature.arguments.get("self_is_result"):  # It then refuses a negative slope.
        return [[each for each in pool if each >= 0] for pool in pools]
    return pools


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


def _sample(layout: Layout, offset: int, number: int, position: int, scale: float = 1) -> Tensor:
    """The same values for the same trial and position. Every second trial has special ones."""
    storage = torch.empty(offset + layout.span_bytes, dtype=torch.uint8, device="cpu")
    pool = _pool_bytes(
        layout.dtype if layout.dtype in maps.DTYPES else "float32", number % 2 == 1, scale
    )
    start = (number * 1009 + position * 3571) % POOL_VALUES
    period = pool[start : start + POOL_VALUES].reshape(-1)
    data = storage.numpy()[offset:]
    whole = len(data) - len(data) % len(period)
    data[:whole].reshape(-1, len(period))[:] = period
    data[whole:] = period[: len(data) - whole]
    return view(storage, layout, offset)


@functools.cache
def _pool_bytes(dtype: str, special: bool, scale: float) -> NDArray[np.uint8]:
    """A row for each value."""
    pool = _pool(dtype, special)
    return np.asarray(memory(pool * scale)).reshape(len(pool), -1)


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
