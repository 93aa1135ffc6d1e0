"""An executor: several sessions taking fair turns on one thread. It does no I/O of its own.

Its caller holds `host.lock`. While a kernel has let that go, another thread may call `handle`
and `tick`, but never `run_turn`.
"""

import logging
import operator

import torch

from farpoint import errors
from farpoint.site import orders
from farpoint.site.executor import run_queue
from farpoint.site.executor.host import Host
from farpoint.site.executor.session import Session
from farpoint.wire import frames
from farpoint.wire.replies import Failure

_TURN_S = 0.01
_SAVED_UP_S_MAX = 0.1
"""How far a session that has waited may get ahead of those that kept working."""
_MEMORY = 0.98
"""The weight that earlier turns keep, at each turn, in an executor's share of its core."""

_log = logging.getLogger(__name__)
_used_s = operator.attrgetter("used_s")


class Executor:
    def __init__(self, host: Host, clock: run_queue.Clock = run_queue.stopped) -> None:
        self._clock = clock
        self.sessions: dict[str, Session] = {}
        self._host = host
        self._is_stopping = False
        self._fair_s = 0.0
        self._recent_kept_s = self._recent_s = _TURN_S
        self._share = 1.0
        """The part of recent turns' time that other processes did not take from this one."""
        self._running: Session | None = None
        self._pulsed_at = float("-inf")

    @property
    def is_finished(self) -> bool:
        return self._is_stopping and not any(s.requests.is_on_disk for s in self.sessions.values())

    @property
    def is_waiting_for_room(self) -> bool:
        """Other executors free it with no word, so the caller should soon try a turn again."""
        return bool(self._host.room.waiting)

    def handle(self, order: orders.Order) -> None:
        if isinstance(order, orders.Stop):
            self._is_stopping = True
        elif isinstance(order, orders.Begin):
            self.sessions[order.stream] = Session(self._host, order)
        elif session := self.sessions.get(order.stream):
            try:
                self._pass_on(session, order)
            except Exception as error:
                self._abort(session, error)

    def can_run(self) -> bool:
        return bool(self._ready())

    def run_turn(self) -> bool:
        """Give a turn to the session that has had the least time. False if none can run."""
        if self.is_waiting_for_room:
            self._host.room.serve()
        ready = self._ready()
        if not ready:
            return False
        session = min(ready, key=_used_s)
        session.used_s = max(session.used_s, self._fair_s - _SAVED_UP_S_MAX * self._share)
        self._fair_s = max(self._fair_s, session.used_s)
        if torch.get_num_threads() != session.threads:
            torch.set_num_threads(session.threads)
        clock = self._clock if len(self.sessions) > 1 else run_queue.stopped
        before, began, self._running = clock(), self._host.now(), session
        try:
            session.run(began if self._is_stopping else began + _TURN_S)
            if not session.is_ended:
                session.report()
        except Exception as error:
            self._running = None
            self._abort(session, error)
        self._running = None
        after, elapsed_s = clock(), self._host.now() - began
        session.used_s += self._cost_s(elapsed_s, after[0] - before[0], after[1] - before[1])
        return True

    def _ready(self) -> list[Session]:
        return [
            session
            for session in self.sessions.values()
            if session.can_go_on() and (session.requests.is_on_disk or not self._is_stopping)
        ]

    def _cost_s(self, elapsed_s: float, cpu_s: float, preempted_s: float) -> float:
        """On a crowded machine most of a turn is spent off the core, and by chance.

        A wait for the disk, a GPU or another thread costs what could have been computed meanwhile.
        """
        kept_s = max(elapsed_s - preempted_s, 0)
        if elapsed_s > 0:
            self._recent_kept_s = _MEMORY * self._recent_kept_s + kept_s
            self._recent_s = _MEMORY * self._recent_s + elapsed_s
            self._share = self._recent_kept_s / self._recent_s
        return cpu_s + max(kept_s - cpu_s, 0) * self._share

    def tick(self) -> None:
        now = self._host.now()
        for session in list(self.sessions.values()):
            try:
                session.tick(now, is_running=session is self._running)
            except Exception as error:
                self._abort(session, error)
        if self.is_waiting_for_room:
            self._host.room.serve()
        if now - self._pulsed_at >= orders.PULSE_S:
            self._pulsed_at = now
            self._host.report(orders.Pulse(self._host.room.slot))

    def _pass_on(
        self, session: Session, order: orders.Deliver | orders.Arrive | orders.Drained | orders.End
    ) -> None:
        match order:
            case orders.Arrive():
                session.arrivals.arrive(frames.decode_parcel(order.parcel))
            case orders.Deliver():
                session.deliver(order.command, order.received_at)
            case orders.Drained():
                session.replies.undrained_bytes -= order.size_bytes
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
            self._host.report(orders.Ended(session.stream, failure, self._running is not None))
