"""How long a thread has run, and how long it has been ready to run but without a core."""

import os
import time
from collections.abc import Callable

_STATISTICS_BYTES = 128

Clock = Callable[[], tuple[float, float]]


def stopped() -> tuple[float, float]:
    return 0.0, 0.0


def clock_for_this_thread() -> Clock:
    """In seconds. It stands still on a kernel that keeps no such count."""
    try:
        descriptor = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
    except OSError:
        return stopped

    def read() -> tuple[float, float]:
        return time.thread_time(), int(os.pread(descriptor, _STATISTICS_BYTES, 0).split()[1]) / 1e9

    return read
