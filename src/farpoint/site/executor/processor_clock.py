"""How long an executor has computed, and how long it has been ready to but without a core."""

import os
import time

from farpoint.site.executor.sum_process import SumProcess

_STATISTICS_BYTES = 128


class ProcessorClock:
    """Make it on the thread that runs the turns. Both times are in seconds."""

    def __init__(self) -> None:
        try:
            self._statistics: int | None = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        except OSError:
            self._statistics = None

    def used_s(self) -> float:
        return SumProcess.used_s + time.process_time()

    def preempted_s(self) -> float:
        """It stands still on a kernel that keeps no such count."""
        if self._statistics is None:
            return 0.0
        return int(os.pread(self._statistics, _STATISTICS_BYTES, 0).split()[1]) / 1e9
