"""Autocast's cache of weights, when its block is around the call and so outlives it.

The casts that a call finds there are captured tensors like any other. Those that it adds are made
again before each replay, op by op, so that later code in the block finds what it would have.
"""

from typing import NamedTuple

import torch

from farpoint.client.device import autocast
from farpoint.client.plans.call import Call, Origin
from farpoint.client.plans.trace import Trace, effects_of
from farpoint.client.pointer import Pointer
from farpoint.wire import instructions as ins


class Cast(NamedTuple):
    weight: Origin
    dtype: torch.dtype
    has_graph: bool

    def repeat(self, call: Call) -> None:
        with torch.set_grad_enabled(self.has_graph):
            autocast.cast_weight(call.pointer(self.weight), self.dtype)


def describe(added: list[autocast.Entry], call: Call, trace: Trace) -> tuple[Cast, ...]:
    casts = []
    slots: dict[int, int] = {}
    for weight, cast in added:
        assert isinstance(weight, Pointer) and isinstance(cast, Pointer)
        if origin := call.origin_of_pointer(weight):
            casts.append(Cast(origin, cast.dtype, cast.requires_grad))
            slots[trace.slot_of(cast._location[0])] = trace.slot_of(weight._location[0])
    written: set[int] = set()
    for _, instruction, definition, _ in trace.events if slots else ():
        if isinstance(instruction, ins.Call) and definition:
            written.update(instruction.operands[index] for index in effects_of(definition)[0])
            if not written.isdisjoint(map(slots.get, instruction.results)):
                trace.refuse_function(
                    "it writes a weight before the autocast block around it casts that. "
                    "Put the block inside the function"
                )
    return tuple(casts)
