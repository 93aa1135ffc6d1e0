"""An executor's clock, on a machine whose other processes keep taking its core."""

import os
import subprocess
import sys
import time

import pytest

from farpoint.site.executor.processor_clock import ProcessorClock


@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="the kernel keeps no count")
def test_time_lost_to_a_rival_counts_as_preempted_and_sleep_does_not():
    cores, clock = os.sched_getaffinity(0), ProcessorClock()
    os.sched_setaffinity(0, {min(cores)})
    try:
        with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as rival:
            try:
                began, preempted_s = time.monotonic(), clock.preempted_s()
                used_s, own_s = clock.used_s(), time.thread_time()
                time.sleep(0.3)
                while time.thread_time() < own_s + 0.2:
                    pass
                assert 0.02 < clock.preempted_s() - preempted_s < time.monotonic() - began - 0.4
                assert clock.used_s() - used_s > 0.19
            finally:
                rival.kill()
    finally:
        os.sched_setaffinity(0, cores)
