"""How long a thread has been ready to run, but without a core."""

import os
from collections.abc import Callable

_STATISTICS_BYTES = 128


def clock_for_this_thread() -> Callable[[], float]:
    """In seconds. It stands still on a kernel that keeps no such count."""
    try:
        descriptor = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
    except OSError:
        return float
    return lambda: int(os.pread(descriptor, _STATISTICS_BYTES, 0).split()[1]) / 1e9
