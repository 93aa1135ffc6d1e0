"""Waits for the locks that a site's processes and the steward's commands share.

A lock cannot be taken from a holder that is stopped, as by Ctrl-Z: it might go on later, in the
middle of a write. Killing it would lose a session or a command. So whoever has to wait for it
sends it SIGCONT, and it finishes what it was doing. A debugger's hold ignores that signal, so a
holder that stays in one is killed after all. Other programs, such as a backup that takes a lock,
get no signal.
"""

import contextlib
import fcntl
import logging
import os
import re
import struct
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from farpoint.site.durable import inode_of

PATIENCE_S = 0.5
TRACED_S_MAX = 5.0
_LOOK_S_MAX = 2.0
_BYTE = struct.Struct("hhqqi4x")
"""Linux's struct flock: type, whence, start, length, pid."""
_log = logging.getLogger(__name__)


@contextlib.contextmanager
def file_lock(descriptor: int) -> Iterator[None]:
    def take(waits: bool) -> None:
        fcntl.flock(descriptor, fcntl.LOCK_EX if waits else fcntl.LOCK_EX | fcntl.LOCK_NB)

    _acquire(descriptor, take)
    try:
        yield
    finally:
        # Closing would not do: a child forked meanwhile shares the open file.
        fcntl.flock(descriptor, fcntl.LOCK_UN)


@contextlib.contextmanager
def byte_lock(descriptor: int, byte: int) -> Iterator[None]:
    def take(waits: bool, kind: int = fcntl.F_WRLCK) -> None:
        command = fcntl.F_OFD_SETLKW if waits else fcntl.F_OFD_SETLK
        fcntl.fcntl(descriptor, command, _BYTE.pack(kind, os.SEEK_SET, byte, 1, 0))

    _acquire(descriptor, take, byte)
    try:
        yield
    finally:
        take(False, fcntl.F_UNLCK)


@contextlib.contextmanager
def resuming_holders(inode: tuple[int, int], byte: int | None = None) -> Iterator[None]:
    """For a block that may wait for a lock in that file, or on that byte of it."""
    is_over = threading.Event()
    # An executor may have no room for another stack.
    with contextlib.suppress(RuntimeError):
        threading.Thread(target=_watch, args=(inode, byte, is_over), daemon=True).start()
    try:
        yield
    finally:
        is_over.set()


def _acquire(descriptor: int, take: Callable[[bool], None], byte: int | None = None) -> None:
    with contextlib.suppress(BlockingIOError):
        return take(False)
    with resuming_holders(inode_of(descriptor), byte):
        take(True)


def _watch(inode: tuple[int, int], byte: int | None, is_over: threading.Event) -> None:
    rest_s = PATIENCE_S
    traced_since: dict[object, float] = {}
    """By process and by how often it has run, since one under `strace` stops at every call."""
    while not is_over.wait(rest_s):
        rest_s = min(2 * rest_s, _LOOK_S_MAX)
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
    if not Path(process.exe()).name.startswith("python"):
        return False
    held = re.compile(" WRITE " if byte is None else f" WRITE .* {byte} {byte}$", re.MULTILINE)
    for about in Path(f"/proc/{process.pid}/fdinfo").iterdir():
        if held.search(about.read_text()):
            status = os.stat(f"/proc/{process.pid}/fd/{about.name}")
            if (status.st_dev, status.st_ino) == inode:
                return True
    return False
