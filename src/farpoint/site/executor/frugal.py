"""Replays a plan in no more memory than its operations take when they are sent one by one.

A usual replay keeps its last outputs until it writes over them, and makes room for all its uploads
and arrivals at its start. Near the session's quota, that could fail where the operations would not.
"""

from collections import deque
from collections.abc import Iterator

import torch

from farpoint.site.executor.heap import Frame, Heap
from farpoint.site.executor.plans import Plan
from farpoint.site.executor.program import Intake, Item, reads_and_results
from farpoint.wire import instructions as ins

_SLACK_SHARE = 0.1
"""Of the quota, for what a plan does not foresee, such as rows that are read ahead."""


def is_needed(plan: Plan, heap: Heap) -> bool:
    """Also if a kernel's workspace is not known yet, since that could be all that is left."""
    workspace_bytes = 0
    for workspace in plan.workspaces:
        if torch.get_num_threads() not in workspace.known_threads:
            return True
        workspace_bytes = max(workspace_bytes, workspace.size_bytes)
    slack_bytes = _SLACK_SHARE * heap.quota_bytes
    return plan.peak_bytes + workspace_bytes + slack_bytes > heap.quota_left_bytes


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
