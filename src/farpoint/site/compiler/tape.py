"""The native loop of `_tape.c`, and the routines of PyTorch's own library that it calls."""

import ctypes
import enum
import functools
import importlib
import struct
from array import array
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from farpoint.site.kernels.internals import library

PLACES, PARAMETERS, ARGUMENTS = 5, 12, 10
_FORMAT = struct.Struct(f"={1 + 2 * PLACES + PARAMETERS}q")
_EDGES_CACHED_MAX = 64
_OPENMP_ROUTINES = ("GOMP_parallel", "omp_get_thread_num", "omp_get_num_threads")

try:
    _native: Any = importlib.import_module("farpoint.site.compiler._tape")
except ImportError:  # It is optional: with no C compiler at installation, steps use their kernels.
    _native = None

BUILT = _native is not None
assert not BUILT or _FORMAT.size == _native.INSTRUCTION_BYTES, "rebuild the extension"
TILE_ELEMENTS: int = _native.TILE_ELEMENTS if BUILT else 1
HAS_OWN_EXP = BUILT and bool(_native.HAS_OWN_EXP)
HAS_OWN_PRODUCT = BUILT and bool(_native.HAS_OWN_PRODUCT)
_OPCODES = {name: code for code, name in enumerate(_native.OPCODE_NAMES.split())} if BUILT else {}

Place = tuple[int, int]
"""An index into a table of addresses, and a byte offset from that address."""
NULL, SCRATCH = -1, -2
"""In a recipe: the address 0, so that a place there is an integer, and the step's own memory."""

NUMBER_BYTES = 8
"""Scalars are read as doubles, from an `array("d")`."""


class Form(enum.IntEnum):
    """What a map's operand b is."""

    FULL = 0
    SPREAD = 1
    ELEMENT = 2
    NUMBER = 3
    ROUNDED_NUMBER = 4


class Returns(enum.IntEnum):
    """What a called routine's result means. The call declines on a fault or a NaN."""

    NOTHING = 0
    STATUS = 1
    HAS_NAN = 2


class Map(NamedTuple):
    """The parameters of an elementwise instruction."""

    elements: int
    form: int
    item_bytes: int
    routine: int = 0
    run: int = 0
    period: int = 1
    step: int = 0
    share: int = 0
    """Where a loop with a scalar tail must start anew, in elements. With 0, any tiles suit."""
    chain_length: int = 1


class Instruction(NamedTuple):
    opcode: str
    """One of `_tape.c`, or else any name for a call."""
    places: tuple[Place, ...]
    """The destination, then the sources."""
    parameters: tuple[int, ...]
    """The members of this opcode's part of the union in `_tape.c`."""

    @property
    def is_call(self) -> bool:
        return self.opcode not in _OPCODES

    @property
    def is_map(self) -> bool:
        return not self.is_call and _OPCODES[self.opcode] <= _OPCODES["vml"]


def call(
    name: str, function: int, arguments: Sequence[int | Place], returns: Returns = Returns.NOTHING
) -> Instruction:
    places = tuple(each if isinstance(each, tuple) else (NULL, each) for each in arguments)
    assert function and name not in _OPCODES
    return Instruction(name, places, (function, returns))


def own(name: str, arguments: Sequence[int | Place], returns: Returns) -> Instruction:
    """A call of one of the native module's routines."""
    return call(name, _address_in(_own_library(), name), arguments, returns)


@functools.cache
def _own_library() -> ctypes.CDLL:
    return ctypes.CDLL(_native.__file__)


def _address_in(loaded: ctypes.CDLL, name: str) -> int:
    function = getattr(loaded, name, None)
    return ctypes.cast(function, ctypes.c_void_p).value or 0 if function else 0


@functools.cache
def routine(name: str) -> int:
    """The address of a function that PyTorch's CPU library holds or links to, or 0."""
    return _address_in(library("libtorch_cpu"), name)


def supports(threads: int) -> bool:
    """Several threads are borrowed from PyTorch's OpenMP pool, so that no others compete."""
    return BUILT and (threads == 1 or all(map(routine, _OPENMP_ROUTINES)))


def loop_tiles(
    code: bytes, bases: "array[int]", elements: int, share: int, thread_bytes: int, threads: int
) -> bool:
    """Takes each tile through all the instructions. False if one has declined."""
    start = ctypes.cast(ctypes.c_char_p(code), ctypes.c_void_p).value or 0
    loop = array("Q", [start, start + len(code), address(bases), elements, share, thread_bytes])
    loop.extend([*pool(threads), 0])
    return bool(_own_library().loop_tiles(ctypes.c_void_p(address(loop))))


@functools.lru_cache(maxsize=_EDGES_CACHED_MAX)
def tile_edges(elements: int, share: int) -> NDArray[np.int64]:
    """Where each tile starts, in the order of a tape's `progress`, and where the last ends."""
    share = share or elements or 1
    parts = range(0, elements, share)
    starts = [np.arange(at, min(at + share, elements), TILE_ELEMENTS) for at in parts]
    return np.concatenate([*starts, [elements]])


def address(numbers: "array[Any]") -> int:
    return numbers.buffer_info()[0]


class Tape:
    """Instructions that are ready to run. The caller vouches for every address."""

    def __init__(self, instructions: Sequence[Instruction], threads: int) -> None:
        maps = (item for item in instructions if item.is_map)
        elements_max = max((Map(*item.parameters).elements for item in maps), default=0)
        self._code = encode(instructions)
        self.progress = array("i", [0]) * (elements_max // TILE_ELEMENTS + threads)
        """After a chain declines: for each tile, how many of the chain's instructions are done."""
        self._machine = (address(self.progress), *pool(threads))

    def run(self, bases: int, start: int = 0, keeps_nan: bool = False) -> int:
        """Runs over the table of addresses at `bases`. Gives the position that declined, or -1."""
        position: int = _native.run(self._code, start, bases, *self._machine, keeps_nan)
        return position


def pool(threads: int) -> list[int]:
    """The members of a `Pool` in `_tape.h`."""
    return [*map(routine, _OPENMP_ROUTINES), threads]


def encode(instructions: Sequence[Instruction]) -> bytes:
    return b"".join(map(_encode, instructions))


def _encode(instruction: Instruction) -> bytes:
    opcode, places, parameters = instruction
    count = ARGUMENTS if instruction.is_call else PLACES
    words = (*sum(places, ()), *(0, 0) * (count - len(places)), *parameters)
    padding = (0,) * (2 * PLACES + PARAMETERS - len(words))
    return _FORMAT.pack(_OPCODES.get(opcode, _OPCODES["call"]), *words, *padding)
