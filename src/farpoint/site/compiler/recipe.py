"""What a recipe is, and the view of a kernel's call from which recipes are written."""

import contextlib
from array import array
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch

from farpoint.site.compiler import tape
from farpoint.site.compiler.tape import NULL, SCRATCH, Instruction, Place
from farpoint.site.kernels.kernels import Kernel
from farpoint.site.kernels.results import aligned
from farpoint.wire.layout import Layout

SMALL_BYTES_MAX = 1 << 20
"""Past this size a call's overhead is no longer worth saving, and PyTorch uses several threads."""
LARGE_BYTES_MAX = 64 << 20
"""For an operand of a step whose proof runs at full size, on operands of its own."""


@dataclass(frozen=True, slots=True)
class Recipe:
    """Its places count a call's operands, then its results, its scalars and `literals`."""

    instructions: tuple[Instruction, ...]
    literals: tuple[float, ...] = ()
    elements: int = 0
    """Not zero for one elementwise instruction, which can be part of a chain."""
    stands_alone: bool = False
    """A long step, whose results are allocated as a kernel's are and not planned in the arena."""
    scratch_bytes: int = 0
    kept: tuple[object, ...] = ()
    """The objects whose addresses the instructions hold."""
    is_primitive: bool = False
    """It runs the library's code that the kernel runs, so one trial shows that it is the same."""
    is_product: bool = False
    """It has long sums, whose order only ordinary values can show."""
    constants: Sequence[Sequence[float]] = ()
    """For each further trial, the values that fill the last operands."""
    sample_scale: float = 1
    """For the values of its trials."""
    indices: tuple[int, int] | None = None
    """The operand that holds indices, and their bound."""


def destinations(kernel: Kernel) -> tuple[Layout, ...]:
    """What a kernel with a recipe writes: its results, or else its first operand."""
    return kernel.results or kernel.operands[:1]


class Operand(NamedTuple):
    place: Place
    layout: Layout


@dataclass(frozen=True, slots=True)
class Source:
    index: int
    layout: Layout | None
    """None for a number."""

    @property
    def place(self) -> Place:
        return (self.index, 0)

    @property
    def located(self) -> Operand:
        assert self.layout
        return Operand(self.place, self.layout)


class Call:
    """A kernel's arguments by name, with a `Source` for each placeholder."""

    def __init__(self, kernel: Kernel) -> None:
        operands = [Source(index, layout) for index, layout in enumerate(kernel.operands)]
        first = len(operands) + len(kernel.results or ())
        scalars = [Source(first + index, None) for index in range(len(kernel.scalar_kinds))]
        self.kernel, self.threads = kernel, torch.get_num_threads()
        self.packet = kernel.operation.packet.removesuffix("_")
        self.arguments: dict[str, Any] = kernel.arguments(operands, scalars)
        self.to: Place = (len(operands) if kernel.results else 0, 0)
        self.second: Place = (self.to[0] + 1, 0)
        self.results = destinations(kernel)
        self.destination = self.results[0]
        self.largest_bytes = max(item.span_bytes for item in (*kernel.operands, *self.results))
        self.dtypes = {layout.dtype for layout in (*kernel.operands, self.destination)}
        self._literals: list[float] = []
        self._first_literal = first + len(scalars)
        self._kept: list[object] = []
        self._scratch_top = self._scratch_bytes = 0

    @property
    def optional_results(self) -> list[Operand | None]:
        """With None for each that the call leaves out."""
        places = ((self.to[0] + at, 0) for at in range(len(self.results)))
        return [
            Operand(next(places), each) if each else None
            for each in self.kernel.signature.results or ()
        ]

    def keep(self, *objects: object) -> None:
        self._kept += objects

    def table(self, numbers: Sequence[int | float], typecode: str = "q") -> Place:
        self.keep(table := array(typecode, numbers))
        return NULL, tape.address(table)

    @property
    def pool(self) -> Place:
        return self.table(tape.pool(self.threads))

    def scratch(self, size_bytes: int) -> Place:
        start, self._scratch_top = self._scratch_top, self._scratch_top + aligned(size_bytes)
        self._scratch_bytes = max(self._scratch_bytes, self._scratch_top)
        return SCRATCH, start

    @contextlib.contextmanager
    def temporary_scratch(self) -> Iterator[None]:
        """Later instructions may reuse the scratch that is taken inside."""
        top = self._scratch_top
        yield
        self._scratch_top = top

    def source(self, value: Any) -> Source:
        if isinstance(value, Source):
            return value
        self._literals.append(value)
        return Source(self._first_literal + len(self._literals) - 1, None)

    def recipe(self, *instructions: Instruction, **traits: Any) -> Recipe:
        traits |= {"scratch_bytes": self._scratch_bytes, "kept": tuple(self._kept)}
        return Recipe(instructions, tuple(self._literals), **traits)
