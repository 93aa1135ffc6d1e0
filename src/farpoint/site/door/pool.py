"""Which executor a session lives in, and when another is started."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from farpoint.config import SiteConfig
from farpoint.site.orders import Order, Stop

_SPARE_S = 10.0
"""How long an executor with no session is kept. A fresh one replaces the last, since a used one
has copied pages that it shared with the fork server."""


class Pipe(Protocol):
    """The door's end of the link to one executor. It takes orders from the moment it is made."""

    pid: int | None

    def send(self, order: Order) -> None: ...


@dataclass(eq=False)
class Worker:
    slot: int
    """Its place in the site's memory ledger."""
    pipe: Pipe = field(init=False)
    streams: set[str] = field(default_factory=set)
    used_at: float = 0.0
    has_served: bool = False
    is_stopping: bool = False


class Pool:
    def __init__(self, config: SiteConfig, spawn: Callable[[Worker], Pipe]) -> None:
        self.workers: list[Worker] = []
        self._config = config
        self._spawn = spawn

    def place(self, stream: str, now: float) -> Worker:
        serving = self._serving()
        worker = min(serving, key=lambda each: len(each.streams), default=None)
        if worker is None or (
            len(worker.streams) >= self._config.sessions_per_executor
            and len(serving) < self._config.executors_max
        ):
            worker = self._start(now)
        worker.streams.add(stream)
        worker.has_served = True
        return worker

    def tick(self, now: float) -> None:
        for worker in self._serving():
            if worker.streams:
                worker.used_at = now
            elif now - worker.used_at > _SPARE_S and (
                worker.has_served or len(self._serving()) > 1
            ):
                self.stop(worker)
        if not self._serving():
            self._start(now)

    def stop(self, worker: Worker) -> None:
        worker.is_stopping = True
        worker.pipe.send(Stop())

    def _serving(self) -> list[Worker]:
        return [worker for worker in self.workers if not worker.is_stopping]

    def _start(self, now: float) -> Worker:
        taken = {worker.slot for worker in self.workers}
        worker = Worker(min(set(range(len(taken) + 1)) - taken), used_at=now)
        self.workers.append(worker)
        worker.pipe = self._spawn(worker)
        return worker
