"""How long an executor has computed, and how long it has been ready to but without a core."""

import os
import threading
import time

from farpoint.site.executor.sum_process import SumProcess

_STATISTICS_BYTES = 128


class ProcessorClock:
    """Make it on the thread that runs the turns. Both times are in seconds."""

    def __init__(self) -> None:
        self._left_out: list[int] = []
        try:
            self._statistics: int | None = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        except OSError:
            self._statistics = None

    def leave_out(self, thread: threading.Thread) -> None:
        """For a thread that works for the whole site, and never ends."""
        assert thread.ident
        self._left_out.append(time.pthread_getcpuclockid(thread.ident))

    def used_s(self) -> float:
        return (
            SumProcess.used_s + time.process_time() - sum(map(time.clock_gettime, self._left_out))
        )

    def preempted_s(self) -> float:
        """It stands still on a kernel that keeps no such count."""
        if self._statistics is None:
            return 0.0
        return int(os.pread(self._statistics, _STATISTICS_BYTES, 0).split()[1]) / 1e9
