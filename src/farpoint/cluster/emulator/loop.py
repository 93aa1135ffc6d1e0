"""An event loop whose timers are finer than the millisecond of epoll, asyncio and uvloop."""

import heapq
import itertools
import select
import time
from collections.abc import Callable

READ = select.EPOLLIN
WRITE = select.EPOLLOUT


class Loop:
    def __init__(self) -> None:
        self._epoll = select.epoll()
        self._handlers: dict[int, Callable[[int], None]] = {}
        self._timers: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()

    def watch(self, fd: int, events: int, handler: Callable[[int], None]) -> None:
        """Call `handler` with the events that are ready. It must bear a call with none ready."""
        if fd in self._handlers:
            self._epoll.modify(fd, events)
        else:
            self._epoll.register(fd, events)
        self._handlers[fd] = handler

    def forget(self, fd: int) -> None:
        if self._handlers.pop(fd, None) is not None:
            self._epoll.unregister(fd)

    def call_at(self, when: float, callback: Callable[[], None]) -> None:
        """Call at `when` on the monotonic clock, and never before."""
        heapq.heappush(self._timers, (when, next(self._order), callback))

    def run(self) -> None:
        epoll, handlers, timers = self._epoll, self._handlers, self._timers
        epoll_fds = [epoll.fileno()]
        while True:
            # select() counts microseconds, so it does the waiting and epoll only lists.
            wait_s = max(timers[0][0] - time.monotonic(), 0) if timers else None
            if select.select(epoll_fds, (), (), wait_s)[0]:
                for fd, events in epoll.poll(0, 256):
                    if (handler := handlers.get(fd)) is not None:
                        handler(events)
            now = time.monotonic()
            while timers and timers[0][0] <= now:
                heapq.heappop(timers)[2]()
