"""A sum's own process, forked afresh from the fork server. It runs none of the function's kernels.

It reads the records, has a worker sum them in turns, and pads each turn of a private sum. Nothing
that the function or the session does can end it before it has counted an overrun.
"""

import contextlib
import fcntl
import hashlib
import os
import resource
import select
import signal
import socket
import time

import msgspec
import numpy as np

from farpoint import errors
from farpoint.config import SiteConfig
from farpoint.site.catalogue import Embedded
from farpoint.site.executor.keeper import open_store
from farpoint.site.executor.sum_messages import Done, Failed, Go, Link, Order, Ready, Started
from farpoint.site.executor.sum_worker import Worker
from farpoint.site.policy import sweeps
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.privacy import noise, overruns, padding

_LOCK_PAUSE_MS = 5
_FILLER = bytes(16 << 10)


class _Abandoned(BaseException):
    """The executor has gone, or has cancelled the sum."""


class _Overseer:
    def __init__(
        self, config: SiteConfig, order: Order, executor: Link, worker: Worker, lock: int
    ) -> None:
        self._config, self._order, self._executor, self._worker = config, order, executor, worker
        self._lock = lock
        catalogue = Embedded.of(config)
        self._store = open_store(config, catalogue)
        self._overruns = overruns.Overruns(
            catalogue, Audit(config.state, catalogue), order.researcher, order.dataset, lock
        )
        steps = [order.signatures[call.definition] for call in order.request.calls]
        self._function = hashlib.sha256(msgspec.msgpack.encode(steps)).hexdigest()[:16]
        self._used_s = 0.0
        """The worker's processor time when it last waited."""
        self._hang_up, self._either = select.poll(), select.poll()
        for events in (self._hang_up, self._either):
            events.register(executor.pipe, select.POLLRDHUP)
        self._either.register(worker.link.pipe, select.POLLIN)

    def run(self) -> None:
        order, worker = self._order, self._worker
        if order.is_private:
            self._take_lock()
            self._overruns.require_some_left()
        stored = self._store.open(order.dataset, order.revision)
        if stored.version != order.version:
            raise errors.ObjectLost(f"the steward has replaced {order.dataset!r}")
        sweeps.mark_sum(self._config.run_dir, stored.description)
        readers = [stored.readers[name] for name in order.request.fields]
        worker.link.send(Go())
        timing = self._answer()
        if not isinstance(timing, Ready):
            raise timing.error() if isinstance(timing, Failed) else _died()
        self._used_s = timing.used_s
        self._executor.send(Ready())
        self._executor.receive()
        rows, turns = np.frombuffer(order.request.rows, "<i8"), order.turns()
        for turn in turns:
            for reader, field, memory in zip(readers, order.fields, worker.records, strict=True):
                size = field.span_bytes
                for at, row in enumerate(rows[turn].tolist()):
                    reader.read(row * size, memory[at * size : (at + 1) * size])
            if order.is_private:
                self._padded_turn(timing, len(rows[turn]), is_last=turn is turns[-1])
            else:
                self._plain_turn()
        if order.request.noise and self._config.keep_noise_keys:
            noise.keep_key(self._config.state, order.researcher, order.dataset, worker.key)
        self._executor.send(Done(worker.end() + time.process_time()))
        self._executor.connection.send_bytes(worker.result)

    def _take_lock(self) -> None:
        """Otherwise any number of sums could overrun before the first was counted."""
        while True:
            with contextlib.suppress(BlockingIOError):
                return fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self._require_executor(_LOCK_PAUSE_MS)

    def _plain_turn(self) -> None:
        self._begin_turn()
        if not isinstance(answer := self._answer(), Done):
            raise answer.error() if isinstance(answer, Failed) else _died()

    def _padded_turn(self, timing: Ready, records: int, is_last: bool) -> None:
        """It takes a fixed amount of processor time, whatever the records hold.

        What the worker leaves of that is computed away, since others could tell if it slept. Time
        off the core does not count, so no load on the site brings the worker's own time to light.
        """
        worker, began_s = self._worker, self._used_s
        expected_s = records * timing.record_s
        if is_last:
            expected_s += timing.noising_s + padding.freeing_s(self._order.size_bytes)
            # Wait for its exit, not its answer. If a cancellation had to wait in `end` while the
            # memory is freed, the delay to the next sum would tell when the work was over.
            self._either.modify(worker.link.pipe, select.POLLRDHUP)
        stretch = self._overruns.stretch(self._function)
        allowed_s = stretch * padding.allowance_s(expected_s, records)
        own_began_s = time.thread_time()
        self._begin_turn()
        is_late = self._runs_past(began_s + allowed_s)
        if is_late:
            self._count_overrun()
        answer = self._answer()
        is_alive = isinstance(answer, Done)
        self._used_s = answer.used_s if isinstance(answer, Done) and not is_last else worker.end()
        taken_s = self._used_s - began_s
        if not is_late and taken_s > allowed_s:
            is_late = True
            self._count_overrun()
        multiple = padding.multiple(allowed_s, taken_s) if is_late else 1
        try:
            self._compute_until(own_began_s + multiple * allowed_s + padding.MARGIN_S - taken_s)
        finally:
            # Only now, so that nothing tells how far the worker had come.
            if not (is_alive or is_late):
                self._overruns.add(overruns.DIED)
        if not is_alive:
            raise _died()
        if is_late:
            self._overruns.set_stretch(self._function, multiple * stretch)

    def _begin_turn(self) -> None:
        with contextlib.suppress(ConnectionError):  # Its death shows in its answer.
            self._worker.link.send(Go())

    def _runs_past(self, until_s: float) -> bool:
        """Returns once the worker has used that much, or it or the executor has spoken or gone."""
        while (left_s := until_s - self._worker.used_s()) >= 0:
            if self._either.poll(left_s * 1000):
                return self._worker.used_s() > until_s
        return True

    def _count_overrun(self) -> None:
        """The worker stands still meanwhile, so the disk's time hides none of its own."""
        self._worker.signal(signal.SIGSTOP)
        self._overruns.add(overruns.SLOW)
        self._overruns.require_some_left()
        self._worker.signal(signal.SIGCONT)

    def _answer(self) -> object:
        """The worker's next message, or None if it has died."""
        if self._worker.link.pipe.fileno() not in dict(self._either.poll()):
            raise _Abandoned
        try:
            return self._worker.link.receive()
        except (EOFError, OSError):
            return None

    def _compute_until(self, until_s: float) -> None:
        while time.thread_time() < until_s:
            hashlib.sha256(_FILLER)
            self._require_executor(0)

    def _require_executor(self, patience_ms: int) -> None:
        if self._hang_up.poll(patience_ms):
            raise _Abandoned


def _died() -> errors.OperationFailed:
    return errors.OperationFailed("the sum's process died")


def main(config: SiteConfig, pipe: socket.socket) -> None:
    # A crash must not write records to a file.
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    executor = Link(pipe)
    with contextlib.suppress(_Abandoned, EOFError, ConnectionError):
        executor.send(Started(os.getpid()))
        if not (descriptors := socket.recv_fds(pipe, 1, 2)[1]):
            return
        (captured, lock), order = descriptors, executor.receive()
        assert isinstance(order, Order)
        others = [pipe.fileno(), executor.connection.fileno(), lock]
        worker = Worker(config, order, captured, others)
        try:
            _Overseer(config, order, executor, worker, lock).run()
        except Exception as error:
            executor.send(Failed.of(error))
        finally:
            # Before the worker's end, whose time would tell the next sum whether it was running.
            fcntl.flock(lock, fcntl.LOCK_UN)
            worker.end()
