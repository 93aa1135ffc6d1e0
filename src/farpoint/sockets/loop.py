"""An event loop that writes once a round, so that all which a round has for a socket goes together.

Only `post` and `has_work` may be called from another thread.
"""

import heapq
import itertools
import os
import select
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Protocol

READ = select.EPOLLIN
WRITE = select.EPOLLOUT
_EVENTS_A_ROUND_MAX = 256


class Watcher(Protocol):
    def ready(self, events: int) -> None:
        """It must bear a call with nothing ready: a descriptor can be reused within a round."""

    def abort(self) -> None:
        """Close the descriptor, and tell nobody."""


class Loop:
    def __init__(self) -> None:
        self.flushes: deque[Callable[[], None]] = deque()
        """Run at the end of this round."""
        self._epoll = select.epoll()
        self._watchers: dict[int, Watcher] = {}
        self._timers: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()
        self._posted: deque[Callable[[], None]] = deque()
        self._is_stopped = self._is_in_round = False
        self._bell = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._bell_lock = threading.RLock()
        """Keeps the bell open while it is rung. A finalizer or a signal's handler may re-enter."""
        self._epoll.register(self._bell, READ)

    def watch(self, descriptor: int, events: int, watcher: Watcher) -> None:
        if descriptor in self._watchers:
            self._epoll.modify(descriptor, events)
        else:
            self._epoll.register(descriptor, events)
        self._watchers[descriptor] = watcher

    def forget(self, descriptor: int) -> None:
        if self._watchers.pop(descriptor, None):
            self._epoll.unregister(descriptor)

    def later(self, delay_s: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._timers, (time.monotonic() + delay_s, next(self._order), action))

    def hurry(self, action: Callable[[], None]) -> None:
        """Make this action's timer due now, which saves a waking. It looks at every timer."""
        timers = self._timers
        timers[:] = [(0.0 if own == action else due, order, own) for due, order, own in timers]
        heapq.heapify(timers)

    def post(self, action: Callable[[], None]) -> None:
        """A closed loop drops the action."""
        with self._bell_lock:
            if self._bell >= 0:
                self._posted.append(action)
                os.eventfd_write(self._bell, 1)

    def has_work(self) -> bool:
        """Whether it is in a round, or a descriptor is ready for the next."""
        if self._is_in_round:
            return True
        probe = select.poll()
        try:
            probe.register(self._epoll, READ)
        except ValueError:  # closed
            return False
        return bool(probe.poll(0))

    def stop(self) -> None:
        """After this round."""
        self._is_stopped = True

    def run(self) -> None:
        """An exception from a callback passes through, and the loop can then be run again."""
        poll, watchers, timers = self._epoll.poll, self._watchers, self._timers
        posted, flushes = self._posted, self.flushes
        while not self._is_stopped:
            if posted or flushes:
                wait_s = 0.0
            else:
                wait_s = max(timers[0][0] - time.monotonic(), 0) if timers else -1
            self._is_in_round = False
            ready = poll(wait_s, _EVENTS_A_ROUND_MAX)
            self._is_in_round = True
            for descriptor, events in ready:
                if watcher := watchers.get(descriptor):
                    watcher.ready(events)
                elif descriptor == self._bell:
                    os.eventfd_read(descriptor)
            if posted:
                for _ in range(len(posted)):
                    posted.popleft()()
            now = time.monotonic()
            while timers and timers[0][0] <= now:
                heapq.heappop(timers)[2]()
            while flushes:
                flushes.popleft()()

    def close(self) -> None:
        self._is_in_round = False
        with self._bell_lock:
            bell, self._bell = self._bell, -1
        os.close(bell)
        for watcher in list(self._watchers.values()):
            watcher.abort()
        self._epoll.close()
        for pending in (self._posted, self._timers, self.flushes):
            pending.clear()
