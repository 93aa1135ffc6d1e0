"""The parts of captured tensors that a function of one record reads. A sum copies only those."""

import bisect
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from farpoint.site.executor.record_function import RecordFunction
from farpoint.site.kernels.results import ALIGNMENT_BYTES, aligned
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout


class Part(NamedTuple):
    """In bytes. It keeps its alignment, on which a kernel's bits can depend."""

    start: int
    stop: int
    place: int
    """Its start in the copy."""


class Excerpt(NamedTuple):
    layout: Layout
    """The copy's."""
    parts: list[Part]

    def offset_of(self, offset: int) -> int:
        part = self.parts[bisect.bisect(self.parts, offset, key=lambda each: each.start) - 1]
        return part.place + offset - part.start


def excerpts_of(function: RecordFunction) -> dict[int, Excerpt]:
    """By slot, for every captured tensor."""
    captured = range(function.field_count, len(function.inputs))
    spans: dict[int, set[tuple[int, int]]] = {slot: set() for slot in captured}
    for slot in function.copied:
        spans[slot].add((0, function.inputs[slot].span_bytes))
    for step in function.block.steps:
        for slot, start, view in zip(
            step.operands, step.offsets, step.kernel.operands, strict=True
        ):
            if slot in spans and view.span_bytes:
                spans[slot].add((start - start % ALIGNMENT_BYTES, start + view.span_bytes))
    return {slot: _excerpt(function.inputs[slot], sorted(spans[slot])) for slot in captured}


def redirected(
    request: ins.Sum, function: RecordFunction, excerpts: Mapping[int, Excerpt]
) -> ins.Sum:
    """The request, with its offsets in the copies."""
    calls = []
    for call, step in zip(request.calls, function.block.steps, strict=True):
        offsets = list(step.offsets)
        for at, (slot, view) in enumerate(zip(step.operands, step.kernel.operands, strict=True)):
            if slot in excerpts:
                offsets[at] = excerpts[slot].offset_of(offsets[at]) if view.span_bytes else 0
        calls.append(replace(call, offsets=offsets))
    return replace(request, calls=calls)


def _excerpt(whole: Layout, spans: list[tuple[int, int]]) -> Excerpt:
    parts: list[Part] = []
    size_bytes = 0
    for start, stop in spans:
        if parts and start <= parts[-1].stop:
            parts[-1] = parts[-1]._replace(stop=max(stop, parts[-1].stop))
        else:
            parts.append(Part(start, stop, aligned(size_bytes)))
        size_bytes = parts[-1].place + parts[-1].stop - parts[-1].start
    if parts == [Part(0, whole.span_bytes, 0)]:
        return Excerpt(whole, parts)
    return Excerpt(Layout.contiguous("uint8", (size_bytes,)), parts)
