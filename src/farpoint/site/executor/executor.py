"""An executor: several sessions taking fair turns on one thread. It does no I/O of its own.

Its caller holds `host.lock`. While a kernel has let that go, another thread may call `handle`
and `tick`, but never `run_turn`.
"""

import logging
import math
import operator
from typing import Protocol

import torch

from farpoint import errors
from farpoint.site import orders
from farpoint.site.cores.queue import CoreQueue
from farpoint.site.executor.host import Host
from farpoint.site.executor.session import Session
from farpoint.wire import frames
from farpoint.wire.activity import Activity
from farpoint.wire.limits import TICK_S
from farpoint.wire.replies import Failure

_TURN_S = 0.01
_SAVED_UP_S_MAX = 0.1
"""How far a session that has waited may get ahead of those that kept working."""
_COMPUTING_S_MIN = 0.005
"""Between two ticks."""

_log = logging.getLogger(__name__)
_used_s = operator.attrgetter("used_s")


class Clock(Protocol):
    def used_s(self) -> float: ...

    def preempted_s(self) -> float: ...


class Executor:
    def __init__(self, host: Host, clock: Clock, queue: CoreQueue) -> None:
        self.sessions: dict[str, Session] = {}
        self._host = host
        self._clock, self._queue = clock, queue
        self._used_s, self._preempted_s = clock.used_s(), clock.preempted_s()
        self._is_stopping = False
        self._fair_s = 0.0
        self._running: Session | None = None
        self._pulsed_at = float("-inf")
        self._unreported: dict[str, Activity] = {}

    @property
    def is_finished(self) -> bool:
        return self._is_stopping and not any(s.requests.is_on_disk for s in self.sessions.values())

    @property
    def is_waiting_for_room(self) -> bool:
        """Other executors free it with no word, so the caller should soon try a turn again."""
        return bool(self._host.room.waiting)

    @property
    def is_in_step(self) -> bool:
        """Whether a session has work that it waits to go on with."""
        return any(session.meter.cause for session in self.sessions.values())

    def handle(self, order: orders.Order) -> None:
        if isinstance(order, orders.Stop):
            self._is_stopping = True
        elif isinstance(order, orders.Begin):
            if not self.sessions:
                self._queue.start_afresh()
            self.sessions[order.stream] = Session(self._host, order)
        elif session := self.sessions.get(order.stream):
            try:
                self._pass_on(session, order)
            except Exception as error:
                self._abort(session, error)

    def rest_s(self) -> float:
        """How long the caller may wait for an order or a ring before it tries another turn."""
        if self.is_finished:
            return 0
        if self._ready():
            return self._queue.patience_s
        self._queue.rest()
        return math.inf

    def run_turn(self) -> bool:
        """Give a turn to the session that has had the least time. False if none can run."""
        if self.is_waiting_for_room:
            self._host.room.serve()
        ready = self._ready()
        if not ready:
            self._queue.rest()
            return False
        if not (self._is_stopping or self._queue.may_run()):
            return False
        session = min(ready, key=_used_s)
        session.used_s = max(session.used_s, self._fair_s - _SAVED_UP_S_MAX)
        self._fair_s = max(self._fair_s, session.used_s)
        if torch.get_num_threads() != session.threads:
            torch.set_num_threads(session.threads)
        began, self._running = self._host.now(), session
        session.meter.wait_for(None, began)
        try:
            session.run(began if self._is_stopping else began + _TURN_S)
            if not session.is_ended:
                session.report()
        except Exception as error:
            self._running = None
            self._abort(session, error)
        self._running = None
        self._charge(session)
        session.meter.wait_for(session.waits_for, self._host.now())
        return True

    def _ready(self) -> list[Session]:
        ready = [
            session
            for session in self.sessions.values()
            if session.can_go_on() and (session.requests.is_on_disk or not self._is_stopping)
        ]
        for session in ready:
            if session.meter.cause != "core":
                session.meter.wait_for("core", self._host.now())
        return ready

    def _charge(self, session: Session) -> float:
        """With all the processor time since the last charge, of whichever thread."""
        before_s, self._used_s = self._used_s, self._clock.used_s()
        cpu_s, siblings = self._used_s - before_s, 0
        for each in self.sessions.values():
            siblings += each.meter.cause == "core" and each.researcher == session.researcher
        # A researcher's sessions divide one share among them.
        session.used_s += cpu_s * (1 + siblings)
        session.meter.cpu_s += cpu_s
        self._queue.charge(cpu_s, session.meter.count_steps(session.position))
        return cpu_s

    def tick(self) -> None:
        now = self._host.now()
        for session in list(self.sessions.values()):
            try:
                session.tick(now, is_running=session is self._running)
            except Exception as error:
                self._abort(session, error)
        if self.is_waiting_for_room:
            self._host.room.serve()
        cpu_s = self._charge(self._running) if self._running else 0
        self._queue.tick(is_computing=cpu_s >= _COMPUTING_S_MIN)
        if now - self._pulsed_at >= orders.PULSE_S - TICK_S / 2:
            self._pulsed_at = now
            self._pulse()

    def _pulse(self) -> None:
        before_s, self._preempted_s = self._preempted_s, self._clock.preempted_s()
        cpu_s = sum(session.meter.cpu_s for session in self.sessions.values())
        for session in self.sessions.values():
            if session.meter.cpu_s > 0:
                part = session.meter.cpu_s / cpu_s
                session.meter.add_wait("core", (self._preempted_s - before_s) * part)
            self._read_meter(session)
        self._host.report(orders.Pulse(self._host.room.slot, self._unreported))
        self._unreported = {}

    def _read_meter(self, session: Session) -> None:
        earlier = self._unreported.get(session.researcher, Activity())
        self._unreported[session.researcher] = earlier + session.meter.take(self._host.now())

    def _pass_on(self, session: Session, order: orders.SessionOrder) -> None:
        match order:
            case orders.Arrive():
                session.arrivals.arrive(frames.decode_parcel(order.parcel))
            case orders.Deliver():
                session.deliver(order.command, order.received_at)
            case orders.Drained():
                session.replies.undrained_bytes -= order.size_bytes
            case orders.Compress():
                session.replies.compresses_until = order.until
            case orders.End():
                self._end(session, None)
                return
        session.answer_marks()

    def _abort(self, session: Session, error: Exception) -> None:
        """The session's state is in doubt, so it ends. Others are not affected."""
        name = self._host.config.name
        if isinstance(error, errors.FarpointError):
            self._end(session, Failure.of(type(error), f"{name} ended the session: {error}"))
        else:
            _log.error("session failed", exc_info=error, extra={"session": session.stream[:8]})
            message = f"{name} ended the session on an internal error: its log has the details"
            self._end(session, Failure.of(errors.ObjectLost, message))

    def _end(self, session: Session, failure: Failure | None) -> None:
        session.end()
        if self.sessions.pop(session.stream, None):
            self._read_meter(session)
            self._host.report(orders.Ended(session.stream, failure, self._running is not None))
