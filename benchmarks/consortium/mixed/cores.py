"""How many of a machine's cores executors use, and how many all else leaves to them."""

import contextlib
import os
import time
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
import psutil


class Sample(msgspec.Struct, frozen=True):
    """Processor seconds so far, on the cores that this process may use."""

    at: float
    idle_s: float
    executors_s: float


def executors_cpu_s(doors: Iterable[int]) -> float:
    """The time of all that these sites' first processes have started, living or dead."""
    total = 0.0
    for door in map(psutil.Process, doors):
        times = door.cpu_times()
        total += times.children_user + times.children_system
        for process in door.children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                times = process.cpu_times()
                total += times.user + times.system + times.children_user + times.children_system
    return total


def sample(doors: Iterable[int]) -> Sample:
    cores = psutil.cpu_times(percpu=True)
    idle_s = sum(cores[number].idle + cores[number].iowait for number in os.sched_getaffinity(0))
    return Sample(time.time(), idle_s, executors_cpu_s(doors))


def used_and_idle(samples: Sequence[Sample], begin: float, end: float) -> tuple[float, float]:
    """The executors' cores and the idle ones. Their sum is what was left to executors."""
    if not samples or samples[0].at > begin or samples[-1].at < end:
        raise SystemExit("a machine's processor samples do not cover the window: gather them later")
    times = [each.at for each in samples]

    def cores(totals: list[float]) -> float:
        first, last = np.interp([begin, end], times, totals)
        return float(last - first) / (end - begin)

    return cores([s.executors_s for s in samples]), cores([s.idle_s for s in samples])
