"""A block: a run of a plan's calls that is checked and executed as if it were one call."""

import struct
from collections.abc import Hashable, Iterable
from dataclasses import dataclass

from farpoint.site.kernels.kernels import Kernel
from farpoint.wire.instructions import Input
from farpoint.wire.layout import Layout


def exactly(scalars: Iterable[int | float | Input]) -> Hashable:
    """A key that tells apart 1 and 1.0, the two zeros, and NaNs of any sign and payload."""
    return tuple(struct.pack("d", item) if type(item) is float else item for item in scalars)


@dataclass(frozen=True, slots=True)
class Step:
    """One call. Slots name storages, and different slots are never the same storage."""

    kernel: Kernel
    operands: tuple[int, ...]
    offsets: tuple[int, ...]
    """In bytes, one for each operand."""
    scalars: tuple[int | float | Input, ...]
    """An `Input` stands for `values[input.index]` of the replay, which has the scalar's kind."""
    results: tuple[int, ...]
    """One slot for each of `kernel.results`. A slot is the result of one step at most."""


@dataclass(frozen=True, slots=True)
class Block:
    """Hashable, and equal for sessions that run the same code, so compiled forms are shared."""

    steps: tuple[Step, ...]
    inputs: tuple[int, ...]
    """Slots that exist before the block and that it reads or writes."""
    written: tuple[int, ...]
    """Those of the inputs that it writes."""
    outputs: tuple[int, ...]
    """Slots that it creates and that outlive it. Every other result dies inside it."""
    spent: tuple[int, ...] = ()
    """Inputs that nothing reads after it. Their tensors may be overwritten, and become outputs."""

    def result_layouts(self) -> dict[int, Layout]:
        """By slot."""
        return {
            slot: layout
            for step in self.steps
            for slot, layout in zip(step.results, step.kernel.results or (), strict=True)
        }
