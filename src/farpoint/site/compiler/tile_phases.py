"""Finds the stretches of calls that can go through one loop over tiles.

Such a stretch runs in three phases: the other calls that the loop does not affect, the loop, and
the other calls that it does. So a forward and a backward pass share a loop, although a loss and
each gradient's sum lie between their steps. A stretch changes nothing that existed before it.
"""

import enum
from collections.abc import Iterator, Sequence

from farpoint.site.compiler import maps
from farpoint.site.compiler.tile_steps import TileMap, TileSum, tile_step
from farpoint.site.kernels.block import Step
from farpoint.wire.layout import Layout
from farpoint.wire.limits import GIB, MIB

LOOP_STEPS_MIN = 24
SHAPE_ONLY = ("ones_like", "zeros_like")
# A block cannot be interrupted. The loop takes about a tenth of a second for this many bytes.
_LOOP_BYTES_MAX = 8 * GIB
_OTHER_BYTES_MAX = 64 * MIB
_STEPS_MAX, _GAP_STEPS_MAX = 8192, 64


class Phase(enum.IntEnum):
    BEFORE = 0
    LOOP = 1
    AFTER = 2


def stretches(steps: Sequence[Step | None], threads: int) -> Iterator[range]:
    """None stands for what no stretch may include."""
    start = 0
    while start < len(steps):
        phases = phases_from(steps, start, threads)
        if phases.count(Phase.LOOP) >= LOOP_STEPS_MIN:
            yield range(start, start + len(phases))
        start += len(phases) or 1


def phases_from(steps: Sequence[Step | None], start: int, threads: int) -> list[Phase]:
    """For the longest stretch that starts there. It starts and ends with a step of the loop."""
    first = steps[start]
    if not (first and (leader := tile_step(first.kernel, threads))):
        return []
    sorter = _Sorter(leader.whole.elements, threads)
    phases: list[Phase] = []
    length = loop_bytes = other_bytes = 0
    for at in range(start, min(start + _STEPS_MAX, len(steps))):
        if not (step := steps[at]) or (phase := sorter.phase_of(step)) is None:
            break
        phases.append(phase)
        if phase is Phase.LOOP:
            length, loop_bytes = len(phases), loop_bytes + leader.whole.span_bytes
        else:
            other_bytes += step.kernel.result_bytes
        is_full = loop_bytes > _LOOP_BYTES_MAX or other_bytes > _OTHER_BYTES_MAX
        if is_full or not length or len(phases) - length > _GAP_STEPS_MAX:
            break
    return phases[:length]


class _Sorter:
    def __init__(self, elements: int, threads: int) -> None:
        self._elements, self._threads = elements, threads
        self._changed_in: dict[int, Phase] = {}
        """For the slots that the stretch creates. A sum is complete only after the loop."""
        self._read_in: dict[int, Phase] = {}
        """The latest phase that reads each."""
        self._tiled: dict[int, Layout] = {}

    def phase_of(self, step: Step) -> Phase | None:
        kernel, changed_in = step.kernel, self._changed_in
        written = [step.operands[at] for at in kernel.written]
        if kernel.operation.random or not all(slot in changed_in for slot in written):
            return None
        tiled = tile_step(kernel, self._threads)
        read = step.operands
        if tiled and self._may_loop(step, tiled, written):
            phase = Phase.LOOP
        else:
            read = () if kernel.operation.packet in SHAPE_ONLY else read
            phases = [*map(changed_in.get, read), *map(self._read_in.get, written)]
            phase = Phase.AFTER if any(phases) else Phase.BEFORE
        for slot in read:
            self._read_in[slot] = max(self._read_in.get(slot, phase), phase)
        is_sum = phase is Phase.LOOP and isinstance(tiled, TileSum)
        changed_in.update(
            dict.fromkeys([*written, *step.results], Phase.AFTER if is_sum else phase)
        )
        if tiled and phase is Phase.LOOP and not is_sum:
            self._tiled.update(dict.fromkeys(step.results, tiled.whole))
        return phase

    def _may_loop(self, step: Step, tiled: TileMap | TileSum, written: list[int]) -> bool:
        if tiled.whole.elements != self._elements or not maps.suits(step):
            return False
        if any(
            slot not in self._tiled or self._read_in.get(slot) is Phase.AFTER for slot in written
        ):
            return False
        operands = zip(step.operands, step.kernel.operands, step.offsets, strict=True)
        for slot, layout, offset in operands:
            if self._changed_in.get(slot) is Phase.AFTER:
                return False
            # PyTorch takes any other strides for a partial overlap, even on an axis of length 1.
            if slot in written and layout != tiled.whole:
                return False
            own = self._tiled.get(slot)
            if own and (
                offset or own.dtype != layout.dtype or not layout.has_order_of(tiled.whole)
            ):
                return False
        return True
