"""Reads files on every core. The format libraries spend their time in Python, so in processes.

Workers import only what their function needs, which is never PyTorch.
"""

import contextlib
import itertools
import multiprocessing
import os
import signal
import threading
import time
from collections import deque
from collections.abc import Callable, Generator, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from typing import TypeVar

from farpoint import config
from farpoint.errors import SetupError

Job = TypeVar("Job")
T = TypeVar("T")

WORKERS_MAX = 16
ALONE_S = 0.1
"""How long jobs run in this process, to see how long the rest would take."""
WORTH_WORKERS_S = 1.0
_MEMORY_BYTES_A_WORKER = 512 << 20
"""Each loads the format libraries anew, and most of the memory is for the scans and the site."""


def available() -> int:
    affordable = max(config.usable_memory_bytes() // _MEMORY_BYTES_A_WORKER, 1)
    return min(config.usable_cores(), affordable, WORKERS_MAX)


def in_order(
    work: Callable[[Job], T], jobs: Sequence[Job], workers: int
) -> Generator[T, None, None]:
    """Results or errors in turn. Job n begins only once result n - 2 * workers is used."""
    worked_s, done = 0.0, 0
    while done < len(jobs):
        left = len(jobs) - done
        is_slow = worked_s > ALONE_S and worked_s / done * left > WORTH_WORKERS_S
        if is_slow and min(workers, left) > 1:
            yield from _in_workers(work, jobs[done:], min(workers, left))
            return
        began = time.monotonic()
        result = work(jobs[done])
        worked_s, done = worked_s + time.monotonic() - began, done + 1
        yield result


def _in_workers(work: Callable[[Job], T], jobs: Sequence[Job], workers: int) -> Iterator[T]:
    # Not forked: this process has threads, and holds locks on the store's files.
    pool = ProcessPoolExecutor(workers, multiprocessing.get_context("spawn"), _follow_parent)
    try:
        futures = (pool.submit(work, job) for job in jobs)
        with _holding_interrupts():
            begun = deque(itertools.islice(futures, 2 * workers))
        while begun:
            yield begun.popleft().result()
            begun.extend(itertools.islice(futures, 1))
    except BrokenProcessPool:
        raise SetupError(
            "a process that was reading the files died: check that the machine has memory to "
            "spare, then import fewer at a time to find a file that crashes its reader"
        ) from None
    finally:
        # If a second Ctrl-C broke this off, Python would wait at its exit for the workers for ever.
        with _holding_interrupts():
            pool.shutdown(cancel_futures=True)


@contextlib.contextmanager
def _holding_interrupts() -> Iterator[None]:
    """Ctrl-C takes effect after the block, and never in a process that the block starts."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    held: list[int] = []
    handler = signal.signal(signal.SIGINT, lambda number, _: held.append(number))
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        signal.signal(signal.SIGINT, handler)
        if held:
            signal.raise_signal(signal.SIGINT)


def _follow_parent() -> None:
    """Leave Ctrl-C to the parent, and exit if it is killed."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)

    def exit_after_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    threading.Thread(target=exit_after_parent, daemon=True).start()
