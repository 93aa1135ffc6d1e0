"""Replays a plan in no more memory than its operations take when they are sent one by one.

A usual replay keeps its last outputs until it writes over them, and makes room for all its uploads
and arrivals at its start. Near the session's quota, that could fail where the operations would not.
"""

from collections import deque
from collections.abc import Iterator

from farpoint.site.executor.heap import Frame, Heap
from farpoint.site.executor.plans import Plan
from farpoint.site.executor.program import Intake, Item, reads_and_results
from farpoint.wire import instructions as ins

_QUOTA_SHARE_MAX = 0.9
"""The rest is for the kernels' workspace."""


def is_needed(plan: Plan, heap: Heap) -> bool:
    used_bytes = heap.size_bytes + heap.other_bytes + heap.shared_bytes
    return used_bytes + plan.peak_bytes > _QUOTA_SHARE_MAX * heap.quota_bytes


def program(plan: Plan, replay: ins.Replay, frame: Frame, heap: Heap) -> Iterator[Item]:
    """Its calls one by one, with each upload and receive just before its first use."""
    for slot in plan.outputs:
        heap.empty(frame[slot])
    pairs = zip(plan.uploads, replay.uploads, strict=True)
    uploads = {each.slot: ins.Upload(each.slot, each.layout, data) for each, data in pairs}
    receives: deque[Intake] = deque()
    awaited: set[int] = set()
    for item in plan.call_by_call:
        if isinstance(item, Intake):
            receives.append(item)
            awaited.add(item.result)
            continue
        for slot in reads_and_results(item)[0]:
            if slot in uploads:
                yield uploads.pop(slot)
            # Tickets must rise, so those before it come too.
            while slot in awaited:
                awaited.discard(receives[0].result)
                yield receives.popleft()
        yield item
    yield from receives
