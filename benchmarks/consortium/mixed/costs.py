"""What one site's part of a job's step costs: in plain PyTorch, and alone at a site."""

import contextlib
import math
import os
import statistics
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from types import SimpleNamespace

import msgspec
from msgspec.structs import astuple, replace

import farpoint as fp
from benchmarks.consortium import crowd
from benchmarks.consortium.mixed import cores, models, training
from benchmarks.consortium.mixed.load import MIN_RECORDS, Job

MEASURED_S = 1.0
"""Processor time comes in ticks of 10 ms."""
WARM_UP_EPOCHS = 4
"""Enough for the short last batch to be replayed too."""
WARM_UP_STEPS = 12
SITES_MAX = 3
PROBE_EVERY_S = 0.04
ROUND_S_MAX = 0.15
"""The means of longer rounds are left out: they add little, and whole rounds take long to time."""


class Cost(msgspec.Struct, frozen=True):
    """Processor seconds a step, for each of its sites."""

    plain_s: float
    site_s: float
    client_s: float
    probe_s: float

    def at_speed(self, probe_s: float) -> "Cost":
        return Cost(*(each * probe_s / self.probe_s for each in astuple(self)))


def _alone(job: Job, sites: int) -> Job:
    """At one site it takes no means."""
    job = replace(job, sites=list(range(sites)))
    return job if sites > 1 else replace(job, average_every=2**40, average_bits=None)


def plain_s(job: Job) -> float:
    loop, times = training.OnOneMachine(_alone(job, 1)), []
    loop.advance()
    while sum(times) < MEASURED_S / 3:
        began = time.thread_time()
        loop.advance()
        times.append(time.thread_time() - began)
    return statistics.median(times)


def measure(jobs: Sequence[Job], out: Path) -> None:
    """Time the jobs on this machine, and write their costs in a folder."""
    out.mkdir(parents=True, exist_ok=True)
    own = sorted(os.sched_getaffinity(0))[: len(jobs)]
    parts = [(core, jobs[number :: len(own)]) for number, core in enumerate(own)]
    for part in crowd.in_parallel(_measure, parts):
        for job, cost in part:
            (out / _file_name(job)).write_bytes(msgspec.json.encode(cost))


def costs_in(folder: Path, jobs: Iterable[Job]) -> dict[str, Cost]:
    """Those that have been measured, by their researchers' names."""
    paths = {path.name: path for path in folder.rglob("cost-*.json")}
    found = {job.name: paths[_file_name(job)] for job in jobs if _file_name(job) in paths}
    return {name: msgspec.json.decode(path.read_bytes(), type=Cost) for name, path in found.items()}


def _file_name(job: Job) -> str:
    """Advice changes a job's means, and so its cost."""
    return f"cost-{job.name}-{job.seed}-{job.average_every}-{job.average_bits or 32}.json"


def _measure(part: tuple[int, Sequence[Job]]) -> list[tuple[Job, Cost]]:
    """Runs the jobs one after another, with their sites and the probe all on one core."""
    core, jobs = part
    os.sched_setaffinity(0, [core])
    with fp.LocalCluster(sites=SITES_MAX, rtt_ms=0) as cluster:
        for number, site in enumerate(cluster.site_names):
            for dataset in {job.dataset for job in jobs}:
                cluster.add_dataset(site, dataset, models.synthetic(dataset, number))
                cluster.grant(site, dataset, release="aggregates", min_records=MIN_RECORDS)
        return [(job, _cost(cluster, job)) for job in jobs]


def _cost(cluster: "fp.LocalCluster", job: Job) -> Cost:
    with _probing() as probes:
        plain = plain_s(job)
    plain_probe_s = statistics.harmonic_mean(probes.times_s)
    has_means = job.average_every * plain <= ROUND_S_MAX
    sites = min(len(job.sites), SITES_MAX) if has_means else 1
    doors = [cluster.pids(site)[0] for site in cluster.site_names[:sites]]
    epoch = 1 if job.uses_trainer else math.ceil(job.epoch_records / job.batch)
    whole = job.average_every if has_means else epoch
    steps = whole * math.ceil(max(MEASURED_S / plain / sites**0.5, 3) / whole)
    warm_up = max(WARM_UP_EPOCHS * max(epoch, whole), WARM_UP_STEPS, steps // 2)
    with cluster.connect() as session:
        loop = training.at_sites(_alone(job, sites), session, None, lambda step: None)
        loop.train_until(warm_up)
        site_s, client_s = cores.executors_cpu_s(doors), time.process_time()
        with _probing() as probes:
            loop.train_until(loop.step + steps)
        client_s = time.process_time() - client_s - probes.used_s
        site_s = cores.executors_cpu_s(doors) - site_s
    parts, probe_s = steps * sites, statistics.harmonic_mean(probes.times_s)
    return Cost(plain * probe_s / plain_probe_s, site_s / parts, client_s / parts, probe_s)


@contextlib.contextmanager
def _probing() -> Iterator[SimpleNamespace]:
    """A virtual core's speed changes from one second to the next, so it is probed throughout."""
    probes, stop = SimpleNamespace(times_s=[cores.probe_s()], used_s=0.0), threading.Event()

    def probe() -> None:
        while not stop.wait(PROBE_EVERY_S):
            probes.times_s.append(cores.probe_s())
        probes.used_s = time.thread_time()

    thread = threading.Thread(target=probe)
    thread.start()
    try:
        yield probes
    finally:
        stop.set()
        thread.join()
