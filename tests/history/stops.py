"""Stops a process at the worst moment: while it holds one of a site's locks."""

import contextlib
import itertools
import os
import signal
import time
from pathlib import Path

import psutil

LOCKS = {"audit.lock", "catalogue", "lock", "shares"}
"""The files that a site's processes take turns at. `lock` is a store's."""


def send(process, number):
    """The site may have killed it meanwhile."""
    with contextlib.suppress(psutil.NoSuchProcess):
        process.send_signal(number)


def locks_of(process):
    names = set()
    with contextlib.suppress(OSError):
        for about in Path(f"/proc/{process.pid}/fdinfo").iterdir():
            with contextlib.suppress(OSError):
                if " WRITE " in about.read_text():
                    names.add(Path(os.readlink(f"/proc/{process.pid}/fd/{about.name}")).name)
    return names & LOCKS


def stop_inside(processes, patience_s, wanted=LOCKS):
    """Stops the first that is found with such a lock, or else any. Gives it, and its locks."""
    deadline = time.monotonic() + patience_s
    for process in itertools.cycle(processes):
        is_late = time.monotonic() > deadline
        if is_late or locks_of(process) & wanted:
            send(process, signal.SIGSTOP)
            time.sleep(0.01)
            if (held := locks_of(process)) & wanted or is_late:
                return process, sorted(held)
            send(process, signal.SIGCONT)
        time.sleep(0.001)
    raise ValueError("there is no process to stop")
