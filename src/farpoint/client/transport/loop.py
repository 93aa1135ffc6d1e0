"""A session's I/O thread, and the two that complete its futures and run their callbacks."""

import logging
import os
import queue
import threading
import time
import weakref
from collections.abc import Callable

import torch

from farpoint import errors
from farpoint.client.transport.stream import Waiter
from farpoint.config import Profile
from farpoint.sockets.loop import Loop
from farpoint.sockets.network import TlsNetwork
from farpoint.trust import tls
from farpoint.wire.replies import Failure

_POLL_S = 0.25
_TURN_S = 0.0004
"""How long a burst of replays may keep the interpreter from answers that have arrived."""
_BURST_S_MAX = 0.1
"""A thread that has not waited for this long is what limits the speed, and gives way no more."""
_GIVING_WAY_S_MAX = 0.002
_CALLING_BACK = "farpoint-callbacks"

Actions = queue.SimpleQueue[Callable[[], object] | None]
"""None ends them."""

_role = threading.local()
"""On a thread that completes futures, `callbacks` is the queue for theirs."""
_log = logging.getLogger(__name__)
_loops: "weakref.WeakSet[ThreadLoop]" = weakref.WeakSet()


def stop_all() -> None:
    """Python ends a daemon thread at exit, which aborts the process if it is inside PyTorch."""
    for loop in _loops.copy():
        loop.stop()


def call_back(action: Callable[[], object]) -> None:
    """Run a future's callback, but not where futures are completed, since it may wait for one."""
    if (callbacks := getattr(_role, "callbacks", None)) is not None:
        callbacks.put(action)
    else:
        action()


def is_calling_back() -> bool:
    return threading.current_thread().name == _CALLING_BACK


def _run_each(actions: Actions) -> None:
    while action := actions.get():
        try:
            # A thread takes up `set_num_threads` only when it asks, which MKL's routines do not.
            torch.get_num_threads()
            action()
        except BaseException:
            # Even `SystemExit`, since without this thread no later one would run.
            _log.exception("a future's callback failed")
        # The future, and any pointer that its callbacks hold, must not wait for the next one.
        del action


class ThreadLoop(TlsNetwork):
    def __init__(self, profile: Profile) -> None:
        context = tls.client_context(profile.credentials)
        super().__init__(Loop(), context, profile.sites)
        self._pid = os.getpid()
        self._crash: BaseException | None = None
        self._on_exit: Callable[[Failure], None] = lambda _: None
        self._woken_at = self._turn_ends_at = 0.0
        self._notices: Actions = queue.SimpleQueue()
        self._callbacks: Actions = queue.SimpleQueue()
        self._thread = threading.Thread(target=self._run, name="farpoint-io", daemon=True)
        self._thread.start()
        threading.Thread(target=self._run_notices, name="farpoint-futures", daemon=True).start()
        self._caller = threading.Thread(
            target=_run_each, name=_CALLING_BACK, args=[self._callbacks], daemon=True
        )
        self._caller.start()
        _loops.add(self)

    @staticmethod
    def now() -> float:
        """Unlike `time.monotonic` it runs while this machine sleeps, as the sites' clocks do."""
        return time.clock_gettime(time.CLOCK_BOOTTIME)

    def post(self, action: Callable[[], None]) -> None:
        if os.getpid() == self._pid:
            # A closed loop drops the action, and `wait` reports that.
            self._loop.post(action)

    def wait(self, waiter: Waiter, timeout_s: float = -1) -> None:
        if threading.current_thread() is self._thread:
            raise errors.FarpointError("a finalizer on the session's own thread cannot wait")
        deadline = time.monotonic() + timeout_s if timeout_s >= 0 else float("inf")
        while not waiter.latch.acquire(timeout=_POLL_S) and time.monotonic() < deadline:
            if not self._thread.is_alive() and timeout_s >= 0:
                return
            if not self._thread.is_alive():
                raise self._ending().error() from self._crash
        self._woken_at = time.monotonic()
        self._turn_ends_at = self._woken_at + _TURN_S

    def give_way(self) -> None:
        now = time.monotonic()
        if self._turn_ends_at < now < self._woken_at + _BURST_S_MAX:
            if self._loop.has_work() or not (self._notices.empty() and self._callbacks.empty()):
                # Python would make each of the other threads' system calls wait 5 ms for a turn.
                served = threading.Lock()
                served.acquire()
                self.post(lambda: self.notify(lambda: call_back(served.release)))
                served.acquire(timeout=_GIVING_WAY_S_MAX)
            self._turn_ends_at = time.monotonic() + _TURN_S

    def notify(self, action: Callable[[], None]) -> None:
        self._notices.put(action)

    def on_exit(self, action: Callable[[Failure], None]) -> None:
        self._on_exit = action

    def stop(self) -> None:
        self.post(self._loop.stop)
        self._thread.join(_POLL_S)
        # A callback that closes a session must wait neither for itself nor for one that closes its.
        if not is_calling_back():
            self._caller.join()

    def _ending(self) -> Failure:
        if self._crash is None:
            return Failure.of(errors.ObjectLost, "the session is closed")
        message = f"the session is closed: its I/O thread failed with {self._crash!r}"
        return Failure.of(errors.ObjectLost, message)

    def _run(self) -> None:
        try:
            self._loop.run()
        except BaseException as error:
            # After a bug on this thread a stream may have a gap, so nothing more is sent.
            self._crash = error
            _log.exception("the session's I/O thread failed")
        try:
            self._loop.close()
        finally:
            self._on_exit(self._ending())
            self._notices.put(None)

    def _run_notices(self) -> None:
        _role.callbacks = self._callbacks
        _run_each(self._notices)
        self._callbacks.put(None)
