"""An executor's turns, on a machine whose other processes keep taking its core."""

import os
import random
import subprocess
import sys
import time
from types import SimpleNamespace

import pytest

from farpoint.site.executor import run_queue
from farpoint.site.executor.executor import Executor


def test_sessions_get_equal_work_however_their_turns_are_interrupted():
    source, clock = random.Random(0), SimpleNamespace(worked_s=0.0, preempted_s=0.0)
    host = SimpleNamespace(now=lambda: clock.worked_s + clock.preempted_s)
    host.room = SimpleNamespace(waiting=[])
    executor, turns = Executor(host, lambda: (clock.worked_s, clock.preempted_s)), [0] * 8

    def session(number):
        def run(slice_end):
            turns[number] += 1
            clock.worked_s += 0.003
            clock.preempted_s += source.expovariate(1 / 0.04)

        disk = SimpleNamespace(is_on_disk=False)
        return SimpleNamespace(
            run=run, can_go_on=lambda: True, used_s=0.0, threads=1, is_ended=True, requests=disk
        )

    executor.sessions = {number: session(number) for number in range(8)}
    for _ in range(800):
        executor.run_turn()
    assert max(turns) - min(turns) <= 2


@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="the kernel keeps no count")
def test_the_clock_counts_time_lost_to_a_rival_and_not_sleep():
    cores, clock = os.sched_getaffinity(0), run_queue.clock_for_this_thread()
    os.sched_setaffinity(0, {min(cores)})
    try:
        with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as rival:
            try:
                began, (cpu_s, preempted_s) = time.monotonic(), clock()
                time.sleep(0.3)
                while clock()[0] < cpu_s + 0.2:
                    pass
                assert 0.02 < clock()[1] - preempted_s < time.monotonic() - began - 0.4
            finally:
                rival.kill()
    finally:
        os.sched_setaffinity(0, cores)
