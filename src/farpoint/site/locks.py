"""Waits for the locks that a site's processes and the steward's commands share.

A lock cannot be taken from a holder that does not run: it might go on later, in the middle of a
write. So a wait lasts as long as the holder has a pulse, and otherwise ends in an error.

Before that, whoever waits for a process of Farpoint's that is stopped, as by Ctrl-Z, sends it
SIGCONT, and it finishes what it was doing. A debugger's hold ignores that signal, so a holder that
stays in one is killed. No other program gets a signal.
"""

import contextlib
import contextvars
import fcntl
import logging
import os
import re
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil

from farpoint import linux
from farpoint.errors import OperationFailed
from farpoint.site import pulses
from farpoint.site.byte_locks import set_lock
from farpoint.site.durable import inode_of

PATIENCE_S = 0.5
TRACED_S_MAX = 5.0
STILL_S_MAX, HURRIED_STILL_S_MAX = 15.0, 1.5
"""How long a waiter bears a holder that has no pulse."""
_FEEL_S = 0.25
_POLL_S = 0.002
_LEFT_THREADS_MAX = 16
"""Each wait that is given up leaves one, until the holder goes on or ends."""
_LOOK_S_MAX = 2.0
_BADGE = "farpoint-lock-holder"
"""A process that has a memory file of this name open may be signalled."""
linux.memfd_create(_BADGE)
_log = logging.getLogger(__name__)


@dataclass
class Hurry:
    is_held_up: bool = False
    """Whether a wait has been given up. Later ones then end almost at once."""


_hurry: contextvars.ContextVar[Hurry | None] = contextvars.ContextVar("hurry", default=None)


@contextlib.contextmanager
def hurrying() -> Iterator[Hurry]:
    """For work that can do without a lock whose holder does not run."""
    token = _hurry.set(hurry := _hurry.get() or Hurry())
    try:
        yield hurry
    finally:
        _hurry.reset(token)


def file_lock(descriptor: int) -> contextlib.AbstractContextManager[None]:
    """Like `byte_lock`, for the whole file."""

    def take(own: int, waits: bool) -> None:
        fcntl.flock(own, fcntl.LOCK_EX if waits else fcntl.LOCK_EX | fcntl.LOCK_NB)

    return _Lock(descriptor, None, take, lambda own: fcntl.flock(own, fcntl.LOCK_UN)).held()


def byte_lock(descriptor: int, byte: int) -> contextlib.AbstractContextManager[None]:
    """If it raises `OperationFailed`, the descriptor is good only for closing."""
    return _Lock(
        descriptor,
        byte,
        lambda own, waits: set_lock(own, fcntl.F_WRLCK, byte, waits=waits),
        lambda own: set_lock(own, fcntl.F_UNLCK, byte),
    ).held()


@dataclass
class _Lock:
    descriptor: int
    byte: int | None
    take: Callable[[int, bool], None]
    release: Callable[[int], None]

    @contextlib.contextmanager
    def held(self) -> Iterator[None]:
        if not self._try():
            self._wait()
        try:
            with pulses.beating(self.descriptor, self.byte or 0):
                yield
        finally:
            # Closing would not do: a child forked meanwhile shares the open file.
            self.release(self.descriptor)

    def _try(self) -> bool:
        with contextlib.suppress(BlockingIOError):
            self.take(self.descriptor, False)
            return True
        return False

    def _wait(self) -> None:
        """Time is counted in looks, so that a pause of the whole machine counts for nothing."""
        hurry = _hurry.get()
        still_s_max = STILL_S_MAX if not hurry else 0 if hurry.is_held_up else HURRIED_STILL_S_MAX
        still_s, pulse = 0.0, pulses.feel(self.descriptor, self.byte or 0)
        with contextlib.ExitStack() as stack:
            stack.callback(pulses.still_own, False)
            is_taken_soon = stack.enter_context(self._queued())
            is_watched = False
            while not is_taken_soon():
                if not is_watched:
                    is_watched, inode = True, inode_of(self.descriptor)
                    stack.enter_context(resuming_holders(inode, self.byte, waited_s=_FEEL_S))
                before, pulse = pulse, pulses.feel(self.descriptor, self.byte or 0)
                pulses.still_own(pulse == before)
                still_s = still_s + _FEEL_S if pulse == before else max(still_s - _FEEL_S, 0)
                if still_s > still_s_max:
                    if hurry:
                        hurry.is_held_up = True
                    raise self._held_up()

    @contextlib.contextmanager
    def _queued(self) -> Iterator[Callable[[], bool]]:
        """Only a call that blocks gets its turn among many waiters, and none can be cancelled."""
        own, is_over, failures = os.dup(self.descriptor), threading.Event(), []
        is_decided, is_wanted = threading.Event(), False

        def queue() -> None:
            try:
                self.take(own, True)
            except OSError as error:
                failures.append(error)
            is_over.set()
            is_decided.wait()
            try:
                if not is_wanted:
                    self.release(own)
            finally:
                os.close(own)

        def is_taken_soon() -> bool:
            if is_over.wait(_FEEL_S) and failures:
                raise failures[0]
            return is_over.is_set() and not failures

        thread = threading.Thread(target=queue, name="lock", daemon=True)
        if sum(each.name == "lock left" for each in threading.enumerate()) < _LEFT_THREADS_MAX:
            # An executor may have no room for another stack.
            with contextlib.suppress(RuntimeError):
                thread.start()
        if thread.ident is None:
            os.close(own)
            yield self._poll
            return
        try:
            yield is_taken_soon
            is_wanted = True
        finally:
            thread.name = "lock left"
            is_decided.set()

    def _poll(self) -> bool:
        for _ in range(int(_FEEL_S / _POLL_S)):
            if self._try():
                return True
            time.sleep(_POLL_S)
        return False

    def _held_up(self) -> OperationFailed:
        path = os.readlink(f"/proc/self/fd/{self.descriptor}")
        _log.error("the process that holds the lock on %s does not run, or is not Farpoint's", path)
        return OperationFailed(
            "a frozen process, or another program, holds one of the site's locks: the steward "
            "must resume or end it. The site's log names the file"
        )


@contextlib.contextmanager
def resuming_holders(
    inode: tuple[int, int], byte: int | None = None, waited_s: float = 0
) -> Iterator[None]:
    """For a block that may wait for a lock in that file, or on that byte of it."""
    is_over = threading.Event()
    # An executor may have no room for another stack.
    with contextlib.suppress(RuntimeError):
        arguments = (inode, byte, is_over, PATIENCE_S - waited_s)
        threading.Thread(target=_watch, args=arguments, daemon=True).start()
    try:
        yield
    finally:
        is_over.set()


def _watch(
    inode: tuple[int, int], byte: int | None, is_over: threading.Event, rest_s: float
) -> None:
    traced_since: dict[object, float] = {}
    """By process and by how often it has run, since one under `strace` stops at every call."""
    while not is_over.wait(rest_s):
        rest_s = min(2 * max(rest_s, PATIENCE_S), _LOOK_S_MAX)
        if Path("/proc/self").resolve().name != str(os.getpid()):
            # It shows another namespace, whose numbers mean other processes here.
            return
        for pid in psutil.pids():
            with contextlib.suppress(psutil.Error, OSError):
                process = psutil.Process(pid)
                status = process.status()
                if status == psutil.STATUS_STOPPED and _holds_a_lock(process, inode):
                    process.resume()
                    _log.warning("resumed process %d, which was stopped inside a lock", pid)
                elif status == psutil.STATUS_TRACING_STOP and _holds_a_lock(process, inode, byte):
                    key, now = (process, process.num_ctx_switches()), time.monotonic()
                    if now - traced_since.setdefault(key, now) > TRACED_S_MAX:
                        process.kill()
                        _log.error("killed process %d, which a debugger held inside a lock", pid)


def _holds_a_lock(process: psutil.Process, inode: tuple[int, int], byte: int | None = None) -> bool:
    """`/proc/locks` names no process for a lock that belongs to an open file."""
    held = re.compile(" WRITE " if byte is None else f" WRITE .* {byte} {byte}$", re.MULTILINE)
    for about in Path(f"/proc/{process.pid}/fdinfo").iterdir():
        if held.search(about.read_text()):
            status = os.stat(f"/proc/{process.pid}/fd/{about.name}")
            if (status.st_dev, status.st_ino) == inode:
                return _is_ours(process)
    return False


def _is_ours(process: psutil.Process) -> bool:
    files = map(os.readlink, Path(f"/proc/{process.pid}/fd").iterdir())
    return any(each.startswith(f"/memfd:{_BADGE} ") for each in files)
