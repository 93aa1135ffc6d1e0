"""The GPU memory that is kept between calls: each session's graphs, and the allocator's cache.

A graph fixes every address, but a session's storages come and go. So a graph works on a dock:
its inputs are copied on, and its outputs off. Nothing stays there between runs, so a session's
graphs share one dock, and one pool for their intermediates. Its quota is charged for both.
"""

import logging
import time
from collections import deque
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from typing import ClassVar

import torch
from msgspec.structs import replace
from torch import Tensor

from farpoint.config import SiteConfig
from farpoint.errors import QuotaExceeded
from farpoint.site.gpu import device
from farpoint.site.heap import Heap
from farpoint.wire.layout import Layout
from farpoint.wire.limits import GIB, KIB, MIB, TICK_S
from farpoint.wire.tensors import view

IDLE_S = 2.0
"""Graphs that a session has not used for this long are dropped."""
GRAPHS_MAX = 512
_PAUSE_S = 5.0
"""After graphs had to make room, how long a session goes without."""
_STEP_BYTES = 4 * KIB
"""An allowance for the driver's own record of a kernel in a graph."""
_SLACK_BYTES = 64 * MIB
_RECENT_TICKS = 4
_WORKSPACE_BYTES = 4 * GIB
_HELD_SHARE_MAX = 0.75
"""Of the GPU's memory. The rest is for executors' contexts, and for kernels' workspaces."""

_log = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Graph:
    replay: Callable[[], None]
    docked: list[Tensor]


def docked_bytes(layout: Layout) -> int:
    return -(-layout.span_bytes // device.ALIGNMENT_BYTES) * device.ALIGNMENT_BYTES


class Scratch:
    """One session's graphs. Only an executor's main thread uses it."""

    current: ClassVar["Scratch"]
    """That of the session whose block is running, since sessions share runners."""
    in_use: ClassVar[set["Scratch"]] = set()

    def __init__(self, heap: Heap, is_ended: Callable[[], bool]) -> None:
        self.graphs: dict[Hashable, Graph] = {}
        self.size_bytes = self._charged_bytes = 0
        self._heap, self._is_ended = heap, is_ended
        self._dock: torch.UntypedStorage | None = None
        self._used_at = self._paused_until = 0.0
        heap.shed = self._shed

    def enter(self) -> None:
        Scratch.current, self._used_at = self, time.monotonic()

    def capture(
        self, key: Hashable, layouts: Sequence[Layout], work: Callable[..., None], steps: int
    ) -> Graph | None:
        """`work` is given tensors on the dock, with these layouts."""
        if time.monotonic() < self._paused_until:
            return None
        device.wait()
        size_bytes = sum(map(docked_bytes, layouts))
        if self._dock is None or self._dock.nbytes() < size_bytes or len(self.graphs) >= GRAPHS_MAX:
            self._drop()
            self._dock = torch.UntypedStorage(size_bytes, device=device.GPU)
            self._pool, self.size_bytes = device.new_pool(), size_bytes
            Scratch.in_use.add(self)
        docked, start = [], 0
        for layout in layouts:
            # A storage of its own, since some kernels reach all of an operand's.
            whole = torch.empty(0, dtype=torch.uint8, device=device.GPU)
            docked.append(view(whole.set_(self._dock[start : start + layout.span_bytes]), layout))
            start += docked_bytes(layout)
        before_bytes = device.reserved_bytes()
        try:
            replay = device.capture(lambda: work(docked), self._pool)
        except Exception:
            # The pool ends with its last graph, which may be this one.
            self._drop()
            raise
        self.size_bytes += max(device.reserved_bytes() - before_bytes, 0) + steps * _STEP_BYTES
        graph = self.graphs[key] = Graph(replay, docked)
        _log.info("graph captured", extra={"steps": steps})
        return graph

    def pause(self) -> None:
        self._drop()
        self._paused_until = time.monotonic() + _PAUSE_S

    def settle(self) -> None:
        """Charge the session for what is kept now. The caller holds the executor's lock."""
        if self.size_bytes > self._charged_bytes:
            try:
                self._heap.make_room(self.size_bytes - self._charged_bytes)
            except QuotaExceeded:
                self.pause()
        if not self._is_ended():
            self._heap.other_bytes += self.size_bytes - self._charged_bytes
        self._charged_bytes = self.size_bytes

    def drop_if_unused(self, now: float) -> None:
        if self._is_ended() or now - self._used_at > IDLE_S:
            self._drop()
            self.settle()
            Scratch.in_use.discard(self)

    def _shed(self) -> bool:
        """Graphs only save time, so they never cause a refusal."""
        if not self._charged_bytes:
            return False
        self.pause()
        self.settle()
        return True

    def _drop(self) -> None:
        if self._dock is not None:
            device.wait()
        self.graphs, self._dock, self.size_bytes = {}, None, 0


def within_the_gpu(config: SiteConfig) -> SiteConfig:
    """Quotas that the GPU cannot hold shrink in proportion, so one session cannot take it all."""
    site_bytes = min(config.memory_bytes, int(device.total_bytes() * _HELD_SHARE_MAX))
    session_bytes = max(config.session_memory_bytes * site_bytes // config.memory_bytes, 1)
    return replace(config, memory_bytes=site_bytes, session_memory_bytes=session_bytes)


class Keeper:
    """Gives the driver back what sessions no longer need, and bounds what they can take."""

    def __init__(self, quota_bytes: int) -> None:
        self._quota_bytes = quota_bytes
        self._recent_bytes: deque[int] = deque(maxlen=_RECENT_TICKS)
        self._ticked_at = 0.0
        self._trimmed = (0, 0)

    def tick(self, sessions: int) -> None:
        """For the main thread, between turns."""
        now = time.monotonic()
        if now - self._ticked_at < TICK_S:
            return
        self._ticked_at = now
        for scratch in list(Scratch.in_use):
            scratch.drop_if_unused(now)
        self._recent_bytes.append(device.recent_peak_bytes())
        needed_bytes = max(self._recent_bytes) + sum(each.size_bytes for each in Scratch.in_use)
        state = (needed_bytes, device.reserved_bytes())
        if state[1] > needed_bytes * 5 // 4 + _SLACK_BYTES and state != self._trimmed:
            device.trim()
            self._trimmed = (needed_bytes, device.reserved_bytes())
        # As `limit_growth` does on the host, for a kernel that needs more than its results.
        room_bytes = max(sessions, 1) * self._quota_bytes + _WORKSPACE_BYTES
        device.limit(device.reserved_bytes() + room_bytes)
