"""Which executor a session lives in, and when another is started."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from farpoint.config import SiteConfig
from farpoint.site.memory.ledger import SLOTS
from farpoint.site.orders import PULSE_S, Order, Stop
from farpoint.wire.limits import LEASE_S, MIB

_MEMORY_AN_EXECUTOR_BYTES = 64 * MIB
"""A site starts an executor for each such part of its quota at most, since they need memory of
their own. Further sessions share them."""
_SPARE_S = 10.0
"""How long an executor with no session is kept. A fresh one replaces the last, since a used one
has copied pages that it shared with the fork server."""
_SUSPECT_S = 3 * PULSE_S
"""An executor that has been silent for this long gets no new session, if there is another way."""


class Pipe(Protocol):
    """The door's end of the link to one executor. It takes orders from the moment it is made."""

    pid: int | None

    def send(self, order: Order) -> None: ...

    def is_computing(self) -> bool:
        """Whether the process is using a core, or waiting for one."""

    def kill(self) -> None: ...


@dataclass(eq=False)
class Worker:
    slot: int
    """Its place in the site's memory ledger."""
    pipe: Pipe = field(init=False)
    streams: set[str] = field(default_factory=set)
    used_at: float = 0.0
    has_served: bool = False
    has_pulsed: bool = False
    is_stopping: bool = False
    silent_s: float = 0.0
    """Since its last sign of life, in time that the door itself has run."""


class Pool:
    def __init__(self, config: SiteConfig, spawn: Callable[[Worker], Pipe]) -> None:
        self.workers: list[Worker] = []
        self._config = config
        self._spawn = spawn
        affordable = min(config.memory_bytes // _MEMORY_AN_EXECUTOR_BYTES, SLOTS // 2)
        self._processes_max = max(config.executors_max, affordable)

    def place(self, stream: str, now: float) -> Worker:
        serving = [each for each in self._serving() if each.silent_s < _SUSPECT_S]
        if not serving and len(self._serving()) > self._processes_max:
            serving = self._serving()
        worker = min(serving, key=lambda each: len(each.streams), default=None)
        if worker is None or (
            len(worker.streams) >= self._config.sessions_per_executor
            and len(serving) < self._processes_max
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

    def heard_from(self, slot: int) -> None:
        for worker in self.workers:
            if worker.slot == slot:
                worker.silent_s, worker.has_pulsed = 0.0, True

    def kill_stopped(self, elapsed_s: float) -> list[Worker]:
        """Kill the executors that have given no sign of life for a whole lease, and give them.

        One in a long kernel still sends its pulse. One that cannot, since Python is busy or the
        machine is crowded, is seen to compute.
        """
        stopped = []
        for worker in self.workers:
            # The site's first executor may spend long on the disks before its first pulse.
            if worker.has_served or worker.has_pulsed:
                was_silent_s, worker.silent_s = worker.silent_s, worker.silent_s + elapsed_s
                if worker.silent_s >= _SUSPECT_S - PULSE_S and worker.pipe.is_computing():
                    worker.silent_s = 0.0
                elif was_silent_s < LEASE_S <= worker.silent_s:
                    worker.is_stopping = True
                    worker.pipe.kill()
                    stopped.append(worker)
        return stopped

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
