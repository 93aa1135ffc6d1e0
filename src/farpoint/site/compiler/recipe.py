"""What a recipe is, and the view of a kernel's call from which recipes are written."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from farpoint.site.compiler.tape import Instruction, Place
from farpoint.site.kernels.kernels import Kernel
from farpoint.wire.layout import Layout

SMALL_BYTES_MAX = 1 << 20
"""Past this size a call's overhead is no longer worth saving, and PyTorch uses several threads."""
LARGE_BYTES_MAX = 64 << 20
"""For an operand of a step whose proof runs at full size, on operands of its own."""
LENT_OPCODES = ("lent", "lent_in_place")


@dataclass(frozen=True, slots=True)
class Recipe:
    """Its places count a call's operands, then its results, its scalars and `literals`."""

    instructions: tuple[Instruction, ...]
    literals: tuple[float, ...] = ()
    elements: int = 0
    """Not zero for one elementwise instruction, which can be part of a chain."""
    stands_alone: bool = False
    """A long step, whose results are allocated as a kernel's are and not planned in the arena."""
    out_form: Callable[..., object] | None = None
    """In place of instructions: the kernel's overload that writes where it is told to."""

    @property
    def is_lent(self) -> bool:
        return any(item.opcode in LENT_OPCODES for item in self.instructions)


def destinations(kernel: Kernel) -> tuple[Layout, ...]:
    """What a kernel with a recipe writes: its results, or else its first operand."""
    return kernel.results or kernel.operands[:1]


@dataclass(frozen=True, slots=True)
class Source:
    index: int
    layout: Layout | None
    """None for a number."""

    @property
    def place(self) -> Place:
        return (self.index, 0)


class Call:
    """A kernel's arguments by name, with a `Source` for each placeholder."""

    def __init__(self, kernel: Kernel) -> None:
        operands = [Source(index, layout) for index, layout in enumerate(kernel.operands)]
        first = len(operands) + len(kernel.results or ())
        scalars = [Source(first + index, None) for index in range(len(kernel.scalar_kinds))]
        self.packet = kernel.operation.packet.removesuffix("_")
        self.arguments: dict[str, Any] = kernel.arguments(operands, scalars)
        self.to: Place = (0 if kernel.written else len(operands), 0)
        self.second: Place = (self.to[0] + 1, 0)
        self.results = destinations(kernel)
        self.destination = self.results[0]
        self.largest_bytes = max(item.span_bytes for item in (*kernel.operands, *self.results))
        self.dtypes = {layout.dtype for layout in (*kernel.operands, self.destination)}
        self._literals: list[float] = []
        self._first_literal = first + len(scalars)

    def source(self, value: Any) -> Source:
        if isinstance(value, Source):
            return value
        self._literals.append(value)
        return Source(self._first_literal + len(self._literals) - 1, None)

    def recipe(self, *instructions: Instruction, **traits: Any) -> Recipe:
        return Recipe(instructions, tuple(self._literals), **traits)


def copy_rows(to: Place, source: Source, rows: int, size: int, steps: Place) -> Instruction:
    return Instruction("copy", (to, source.place), (rows, size, *steps))
