"""An executor: it runs one session in turns, and is finished when that ends. It does no I/O.

Its caller holds `host.lock`. While a kernel has let that go, another thread may call `handle`
and `tick`, but never `run_turn`.
"""

import dataclasses
import logging
import math
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, Protocol

import torch

from farpoint import errors
from farpoint.site import orders
from farpoint.site.cores.queue import CoreQueue
from farpoint.site.executor.host import Host
from farpoint.site.executor.session import Session
from farpoint.wire import frames
from farpoint.wire.limits import TICK_S
from farpoint.wire.replies import Failure

_TURN_S = 0.01
_COMPUTING_S_MIN = 0.005
"""Between two ticks."""

_log = logging.getLogger(__name__)


class Clock(Protocol):
    def used_s(self) -> float: ...

    def preempted_s(self) -> float: ...


class Executor:
    def __init__(self, host: Host, clock: Clock, queue: CoreQueue) -> None:
        self.session: Session | None = None
        """None before it begins and after it ends."""
        self._host = host
        self._clock, self._queue = clock, queue
        self._used_s, self._preempted_s = clock.used_s(), clock.preempted_s()
        self._has_begun = self._is_stopping = self._is_running = False
        self._disk_work: set[Future[Any]] = set()
        self._pulsed_at = float("-inf")

    @property
    def sessions(self) -> dict[str, Session]:
        return {self.session.stream: self.session} if self.session else {}

    @property
    def is_finished(self) -> bool:
        if self.session:
            return self._is_stopping and not self.session.requests.is_on_disk
        if self._has_begun:
            # An abandoned save removes its files, and the audit log gets the exact sums.
            return all(work.done() for work in self._disk_work.copy())
        return self._is_stopping

    @property
    def is_waiting_for_room(self) -> bool:
        """Other executors free it with no word, so the caller should soon try a turn again."""
        return bool(self._host.room.waiting)

    @property
    def is_in_step(self) -> bool:
        """Whether the session has work that it waits to go on with."""
        return bool(self.session and self.session.meter.cause)

    def handle(self, order: orders.Order) -> None:
        if isinstance(order, orders.Stop):
            self._is_stopping = True
        elif isinstance(order, orders.Begin):
            assert not self._has_begun, "an executor serves one session"
            self._has_begun = True
            self._queue.start_afresh()
            self.session = Session(dataclasses.replace(self._host, offload=self._offload), order)
        elif session := self.session:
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
        self._rest()
        return math.inf

    def run_turn(self) -> bool:
        """False if the session cannot run."""
        if self.is_waiting_for_room:
            self._host.room.serve()
        if not (session := self._ready()):
            self._rest()
            return False
        if not (self._is_stopping or self._queue.may_run()):
            return False
        if torch.get_num_threads() != session.threads:
            torch.set_num_threads(session.threads)
        began, self._is_running = self._host.now(), True
        session.meter.wait_for(None, began)
        try:
            session.run(began if self._is_stopping else began + _TURN_S)
            if not session.is_ended:
                session.report()
        except Exception as error:
            self._abort(session, error)
        self._is_running = False
        self._charge(session)
        session.meter.wait_for(session.waits_for, self._host.now())
        return True

    def tick(self) -> None:
        now, cpu_s = self._host.now(), 0.0
        if session := self.session:
            try:
                session.tick(now, is_running=self._is_running)
            except Exception as error:
                self._abort(session, error)
            if self._is_running:
                cpu_s = self._charge(session)
        if self.is_waiting_for_room:
            self._host.room.serve()
        self._queue.tick(is_computing=cpu_s >= _COMPUTING_S_MIN or self._is_summing)
        if now - self._pulsed_at >= orders.PULSE_S - TICK_S / 2:
            self._pulsed_at = now
            self._pulse()

    @property
    def _is_summing(self) -> bool:
        return self.session is not None and self.session.requests.sums.is_computing

    def _rest(self) -> None:
        """A sum begins in a turn, and keeps that turn's core as a long kernel does."""
        if not self._is_summing:
            self._queue.rest()

    def _offload(self, work: Callable[[], Any]) -> Future[Any]:
        future = self._host.offload(work)
        self._disk_work.add(future)
        future.add_done_callback(self._disk_work.discard)
        return future

    def _ready(self) -> Session | None:
        session = self.session
        if not (session and session.can_go_on()) or self.is_finished:
            return None
        if session.meter.cause != "core":
            session.meter.wait_for("core", self._host.now())
        return session

    def _charge(self, session: Session) -> float:
        """With all the processor time since the last charge, of whichever thread."""
        before_s, self._used_s = self._used_s, self._clock.used_s()
        cpu_s = self._used_s - before_s
        session.meter.cpu_s += cpu_s
        self._queue.charge(cpu_s, session.meter.count_steps(session.position))
        return cpu_s

    def _pulse(self) -> None:
        before_s, self._preempted_s = self._preempted_s, self._clock.preempted_s()
        activity = {}
        if session := self.session:
            if session.meter.cpu_s > 0:
                session.meter.add_wait("core", self._preempted_s - before_s)
            activity[session.researcher] = session.meter.take(self._host.now())
        self._host.report(orders.Pulse(self._host.room.slot, activity))

    def _pass_on(self, session: Session, order: orders.SessionOrder) -> None:
        match order:
            case orders.Arrive():
                session.arrivals.arrive(frames.decode_parcel(order.parcel))
            case orders.Deliver():
                session.deliver(order.command, order.received_at)
            case orders.Free():
                session.free_ahead(order.frees)
            case orders.Drained():
                session.replies.undrained_bytes -= order.size_bytes
            case orders.Credit():
                session.replies.credit_bytes = order.size_bytes
            case orders.Compress():
                session.replies.compresses_until = order.until
            case orders.End():
                self._end(session, None)
                return
        session.answer_marks()

    def _abort(self, session: Session, error: Exception) -> None:
        """The session's state is in doubt, so it ends."""
        name = self._host.config.name
        if isinstance(error, errors.FarpointError):
            self._end(session, Failure.of(type(error), f"{name} ended the session: {error}"))
        else:
            _log.error("session failed", exc_info=error, extra={"session": session.stream[:8]})
            message = f"{name} ended the session on an internal error: its log has the details"
            self._end(session, Failure.of(errors.ObjectLost, message))

    def _end(self, session: Session, failure: Failure | None) -> None:
        session.end()
        if self.session:
            self._charge(session)
            self._pulse()
            self.session = None
            self._host.report(orders.Ended(session.stream, failure))
