"""A site's executors: each serves one session, and ends with it.

No process is reused or shared, so nothing that a session leaves in memory can reach another, no
crash or kernel can harm a neighbour, and a kill frees whatever a session still holds.
"""

import logging
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Protocol

from farpoint.config import SiteConfig
from farpoint.errors import QuotaExceeded
from farpoint.site.memory.ledger import SLOTS
from farpoint.site.orders import PULSE_S, End, Order, Stop
from farpoint.wire.limits import LEASE_S, MIB

_MEMORY_AN_EXECUTOR_BYTES = 32 * MIB
"""A site affords an executor for each such part of its quota, since each has its own memory."""
_AFFORDABLE_MIN = 64
_EXITING_MIN = 16
_KEPT_PART = 4
"""One in this many places is kept for researchers who have no session yet."""
_EXIT_S, _EXIT_PAST_LEASE_S = 3.0, 0.75
"""How long an executor has to settle its audit entries and exit, before it is killed."""
_SUSPECT_S = 3 * PULSE_S
"""A spare executor that has been silent for this long gets no session."""

_log = logging.getLogger(__name__)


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
    """Its one session, from its admission until its objects are free."""
    has_served: bool = False
    has_pulsed: bool = False
    is_stopping: bool = False
    kill_at: float = math.inf
    silent_s: float = 0.0
    """Since its last sign of life, in time that the door itself has run."""


class Pool:
    def __init__(self, config: SiteConfig, spawn: Callable[[Worker], Pipe]) -> None:
        self.workers: list[Worker] = []
        self._spawn = spawn
        affordable = max(
            config.memory_bytes // _MEMORY_AN_EXECUTOR_BYTES, config.executors_max, _AFFORDABLE_MIN
        )
        self._places = min(config.sessions_max, affordable, SLOTS // 2 - _EXITING_MIN)

    def place(self, stream: str, researcher: str, served: Sequence[str]) -> Worker:
        """`served` has the researcher of each session that has not ended."""
        places = self._places
        if len(served) >= places:
            raise QuotaExceeded(
                f"the site is serving its limit of {places} sessions: try again later"
            )
        if len(served) >= places - places // _KEPT_PART and researcher in served:
            raise QuotaExceeded(
                f"the site is near its limit of {places} sessions, and keeps the rest for "
                "researchers who have none: close one of yours"
            )
        spares = (each for each in self._running() if not each.has_served)
        worker = next((each for each in spares if each.silent_s < _SUSPECT_S), None)
        worker = worker or self._start()
        worker.streams.add(stream)
        worker.has_served = True
        return worker

    def end(self, worker: Worker, stream: str, lease_expires_at: float, now: float) -> None:
        worker.is_stopping = True
        worker.kill_at = min(now + _EXIT_S, lease_expires_at + _EXIT_PAST_LEASE_S)
        worker.pipe.send(End(stream))

    def kill_overdue(self, now: float) -> None:
        for worker in list(self.workers):
            if now >= worker.kill_at:
                worker.pipe.kill()

    def keep_a_spare(self) -> None:
        """So that an idle site answers its next session at once."""
        if not self._running():
            self._start()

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
            # The site's first executor may wait long for the disks to be recovered.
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

    def _running(self) -> list[Worker]:
        return [worker for worker in self.workers if not worker.is_stopping]

    def _start(self) -> Worker:
        taken = {worker.slot for worker in self.workers}
        if len(taken) >= 2 * self._places + _EXITING_MIN:
            raise QuotaExceeded("too many of the site's sessions are still ending: try again later")
        worker = Worker(min(set(range(len(taken) + 1)) - taken))
        try:
            worker.pipe = self._spawn(worker)
        except OSError as error:
            _log.exception("an executor could not be started")
            raise QuotaExceeded(
                f"the site cannot start a process ({error.strerror}): try again later"
            ) from None
        self.workers.append(worker)
        return worker
