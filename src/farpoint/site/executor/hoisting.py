"""Computes a mask ahead of its block, so that the block's labels can count what it keeps."""

import dataclasses

from farpoint.site.executor.fusing import split
from farpoint.site.executor.program import Fused, Item
from farpoint.site.kernels.block import Block


def hoist(fused: Fused, step: int, slot: int) -> list[Item]:
    """The same work, arranged so that the block with this step has this slot as an input.

    Cutting a training step in two would turn all its activations into outputs, so that is done
    only if the calls behind the slot cannot go first."""
    numbers = _producers(fused.block, step, slot)
    if numbers is None:
        return split(fused, step)
    first = [fused.calls[number] for number in numbers]
    moved = set(map(id, first))
    calls = [*first, *(call for call in fused.calls if id(call) not in moved)]
    items = [*first, *(item for item in fused.one_by_one if id(item) not in moved)]
    return split(dataclasses.replace(fused, calls=calls, one_by_one=items), len(first))


def _producers(block: Block, step: int, slot: int) -> list[int] | None:
    """The earlier steps that a slot comes from. None if one of them depends on its place."""
    needed, numbers = {slot}, []
    for number in reversed(range(step)):
        earlier = block.steps[number]
        if any(earlier.operands[at] in needed for at in earlier.kernel.written):
            return None
        if not needed.isdisjoint(earlier.results):
            if earlier.kernel.written or earlier.kernel.operation.random:
                return None
            needed.update(earlier.operands)
            numbers.append(number)
    return numbers[::-1]
