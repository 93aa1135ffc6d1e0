"""An executor as a process: its pipe to the door, its clock and its threads.

The main thread reads orders between turns. When one turn lasts long, a second thread does so in
its place, so that frees, teardown and the door's death are noticed during any kernel.
"""

import gc
import logging
import os
import select
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NoReturn

import torch

from farpoint import linux
from farpoint.config import SiteConfig
from farpoint.errors import SetupError
from farpoint.site import compiler, orders
from farpoint.site.catalogue import Embedded
from farpoint.site.cores.queue import CoreQueue
from farpoint.site.cores.table import CoreTable
from farpoint.site.executor import keeper
from farpoint.site.executor.doorbell import Doorbell
from farpoint.site.executor.executor import Executor
from farpoint.site.executor.host import Host
from farpoint.site.executor.processor_clock import ProcessorClock
from farpoint.site.memory.allocator import Allocator, GrowthLimit
from farpoint.site.memory.ledger import Ledger
from farpoint.site.memory.reservations import RoomQueue
from farpoint.site.memory.share_folder import ShareFolder
from farpoint.site.memory.shares import Shares
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.budgets import Budgets
from farpoint.site.policy.grants import Grants
from farpoint.site.policy.sweeps import SweepMark
from farpoint.wire import frames
from farpoint.wire.limits import KIB, MIB, TICK_S

_READ_BYTES = 512 * KIB
_READING_S_MAX = 0.1
"""Between two turns, or at a time beside a long kernel."""
_REST_OF_FRAME_MS = 20
_DISK_THREADS = 64
_IDLE_S, _IDLE_IN_STEP_S = 1.0, 3.0
_CACHED_BYTES_MIN = 16 * MIB
_UNUSED_BYTES_MAX, _UNUSED_S_MAX = 12 * MIB, 0.75
"""More freed memory than this goes back to the system once it has been unused for this long."""
_BEHIND_S = 0.5
"""With work this old, urgent frees may soon come, and ticks are not slowed."""
_ROOM_POLL_S = 0.002
_QUICK_POLLERS = 8
"""If more executors wait for room, each looks less often."""
_CROWD = 16
"""With more executors than this, ticks four times a second would take much of each one's share."""
_CROWDED_TICK_S = orders.PULSE_S
_LATE_S = TICK_S / 5
_AUDIT_FLUSH_S, _AUDIT_FLUSH_S_MAX = 3.0, 60.0
_AUDIT_FLUSHERS = 8
"""Flushes go to disk one at a time, so if there are more executors, each flushes less often."""

_log = logging.getLogger(__name__)


class _Process:
    def __init__(
        self, config: SiteConfig, slot: int, pipe: socket.socket, cores: CoreTable
    ) -> None:
        self._pipe, self._cores = pipe, cores
        self._reader = frames.FrameReader(orders.decode_order, orders.PIPE_FRAME_BYTES_MAX)
        self._lock = threading.Lock()
        self._wake = os.eventfd(0, os.EFD_NONBLOCK)
        self._disk = ThreadPoolExecutor(_DISK_THREADS, "disk")
        self._allocator = Allocator(has_kernel_threads=True)
        self._tick_due_at = self._worked_at = time.monotonic()
        self._is_tidy = True
        self._peak_bytes = 0
        """The most that a session has needed since memory was last given back."""
        self._held_bytes, self._held_at = 0, 0.0
        """The most that the objects were seen to take since then, and when they last took that."""
        self._readable = select.poll()
        self._readable.register(pipe, select.POLLIN)
        self._late_tick = linux.Alarm()
        self._growth = GrowthLimit(config.session_memory_bytes)
        ledger = Ledger.open(config.run_dir, config.memory_bytes)
        catalogue = Embedded.of(config)
        self.host = Host(
            config=config,
            now=time.monotonic,
            report=self.report,
            offload=self._offload,
            lock=self._lock,
            room=RoomQueue(ledger, slot, time.monotonic),
            catalogue=catalogue,
            grants=Grants(catalogue),
            budgets=Budgets(catalogue),
            audit=Audit(config.state, catalogue),
            store=keeper.open_store(config, catalogue),
            shares=Shares(ShareFolder(config.run_dir, ledger, config.session_memory_bytes)),
            note_swept=SweepMark(config.run_dir, slot).move_to,
        )
        self._clock = ProcessorClock()
        self._doorbell = Doorbell(cores, slot)
        self._queue = CoreQueue(
            cores, slot, config.executors_max, time.monotonic, self._doorbell.ring
        )
        self._executor = Executor(self.host, self._clock, self._queue)

    def run(self) -> NoReturn:
        for duty in (self._stand_in, self._flush_audit):
            threading.Thread(target=duty, daemon=True).start()
        readable = select.poll()
        readable.register(self._pipe, select.POLLIN)
        readable.register(self._wake, select.POLLIN)
        readable.register(self._doorbell, select.POLLIN)
        with self._lock, torch.inference_mode():
            self._tick()
            while not self._executor.is_finished:
                has_run = self._executor.run_turn()
                if has_run:
                    self._note_work()
                else:
                    self._tidy_when_idle()
                # After a turn, so that it delays no departure that an arrival has just allowed.
                self._tick()
                for descriptor, _ in readable.poll(self._rest_s() * 1000):
                    if descriptor == self._wake:
                        os.eventfd_read(self._wake)
                    elif descriptor == self._doorbell.fileno():
                        self._doorbell.silence()
                    else:
                        self._read_orders()
        self._exit()

    def report(self, report: orders.Report, *tail: bytes | memoryview) -> None:
        try:
            if not tail:
                self._pipe.sendall(frames.framed(report))
                return
            parts = (frames.framed_lead(report, tail_bytes := sum(map(len, tail))), *tail)
            sent_bytes = self._pipe.sendmsg(parts)
            if sent_bytes < len(parts[0]) + tail_bytes:
                self._pipe.sendall(b"".join(parts)[sent_bytes:])
        except OSError:
            self._exit()

    def _note_work(self) -> None:
        self._worked_at, self._is_tidy = time.monotonic(), False
        self._peak_bytes = max(self._peak_bytes, self._footprint_bytes())

    def _rest_s(self) -> float:
        rest_s = min(self._executor.rest_s(), max(self._tick_due_at - time.monotonic(), 0))
        if self._executor.is_waiting_for_room:
            return min(rest_s, _ROOM_POLL_S * max(self.host.room.length / _QUICK_POLLERS, 1))
        return rest_s

    def _offload(self, work: Callable[[], Any]) -> Future[Any]:
        future = self._disk.submit(work)
        future.add_done_callback(lambda _: os.eventfd_write(self._wake, 1))
        return future

    def _read_orders(self) -> None:
        """It waits a moment for the rest of a frame. Otherwise each long kernel would let only a
        socket's buffer through, and a free or the session's end would wait for many kernels."""
        until = time.monotonic() + _READING_S_MAX
        while time.monotonic() < until:
            try:
                data = self._pipe.recv(_READ_BYTES, socket.MSG_DONTWAIT)
            except BlockingIOError:
                if self._reader.is_inside_frame and self._readable.poll(_REST_OF_FRAME_MS):
                    continue
                return
            except OSError:
                data = b""
            if not data:
                self._exit()
            self._worked_at, self._is_tidy = time.monotonic(), False
            for order in self._reader.feed(data):
                self._executor.handle(order)
            if len(data) < _READ_BYTES and not self._reader.is_inside_frame:
                return

    def _tick(self) -> None:
        now = time.monotonic()
        if now >= self._tick_due_at:
            period_s = _CROWDED_TICK_S if self._may_tick_slowly(now) else TICK_S
            self._tick_due_at = now + period_s
            self._late_tick.ring_every(TICK_S / 2, after_s=period_s + _LATE_S)
            needed_bytes = self._footprint_bytes()
            self._executor.tick()
            self._allocator.tick(needed_bytes)
            self._allocator.age(now)
            if self._executor.session:
                self._growth.renew()
        self._trim_unused(now)

    def _may_tick_slowly(self, now: float) -> bool:
        session = self._executor.session
        is_behind = session is not None and now - session.backlog_since > _BEHIND_S
        # Sessions that wait for memory need the others' claims back promptly.
        return self._cores.executors > _CROWD and not (is_behind or self.host.room.is_contended)

    def _trim_unused(self, now: float) -> None:
        """By the clock, since ticks may be slow and a session's claim may outlast its objects."""
        used_bytes = self._used_bytes()
        if session := self._executor.session:
            used_bytes += session.arrivals.take_peak_bytes()
        if used_bytes >= self._held_bytes - _UNUSED_BYTES_MAX:
            self._held_bytes, self._held_at = max(self._held_bytes, used_bytes), now
        elif now - self._held_at >= _UNUSED_S_MAX:
            self._allocator.trim()
            self._held_bytes, self._held_at = used_bytes, now

    def _tidy_when_idle(self) -> None:
        idle_s = _IDLE_IN_STEP_S if self._executor.is_in_step else _IDLE_S
        if not self._is_tidy and time.monotonic() - self._worked_at > idle_s:
            self._is_tidy = True
            gc.collect()
            self._give_back_memory()
        elif self._peak_bytes > _CACHED_BYTES_MIN:
            # Far more executors than cores may each keep a step's worth.
            cached_bytes = self._peak_bytes - self._used_bytes()
            if cached_bytes > _CACHED_BYTES_MIN and not self.host.room.may_keep(cached_bytes):
                self._give_back_memory()

    def _give_back_memory(self) -> None:
        compiler.release_scratch()
        self._allocator.trim()
        self._peak_bytes = 0
        self.host.room.may_keep(0)

    def _used_bytes(self) -> int:
        return session.heap.used_bytes() if (session := self._executor.session) else 0

    def _footprint_bytes(self) -> int:
        return session.heap.footprint_bytes if (session := self._executor.session) else 0

    def _stand_in(self) -> None:
        while True:
            self._late_tick.wait()
            if self._lock.acquire(False):
                try:
                    self._read_orders()
                    self._tick()
                except BaseException:
                    _log.exception("executor failed")
                    self._exit()
                if self._executor.is_finished:
                    self._exit()
                self._lock.release()

    def _flush_audit(self) -> None:
        while True:
            crowding = max(self._cores.executors / _AUDIT_FLUSHERS, 1)
            time.sleep(min(_AUDIT_FLUSH_S * crowding, _AUDIT_FLUSH_S_MAX))
            try:
                self.host.audit.flush()
            except Exception:
                _log.exception("the audit log cannot be written")

    def _exit(self) -> NoReturn:
        try:
            self.host.audit.flush(closing=True)
        finally:
            os._exit(0)


def _refuse_to_start(pipe: socket.socket, error: SetupError) -> NoReturn:
    pipe.sendall(frames.framed(orders.Ready(str(error))))
    # The door exits on a first executor's refusal, and would report an earlier exit as a crash.
    time.sleep(_IDLE_S)
    os._exit(0)


def main(config: SiteConfig, fork: orders.Fork, pipe: socket.socket, core_table: int) -> None:
    pipe.setblocking(True)
    if fork.slot is None:
        keeper.main(config, pipe, recovers=fork.recovers)
    try:
        process = _Process(config, fork.slot, pipe, CoreTable.mapped(core_table))
    except SetupError as error:
        _refuse_to_start(pipe, error)
    process.report(orders.Ready())
    process.run()
