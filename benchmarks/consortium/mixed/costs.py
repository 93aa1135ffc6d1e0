"""What one site's part of a job's step costs: in plain PyTorch, and alone at a site."""

import math
import os
import statistics
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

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
COSTLY_MEANS_EVERY = 8
"""Means that are rarer than this are left out, since timing whole rounds would take long."""


class Cost(msgspec.Struct, frozen=True):
    """Processor seconds a step, for each of its sites."""

    plain_s: float
    site_s: float
    client_s: float
    probe_s: float

    def at_speed(self, probe_s: float) -> "Cost":
        return Cost(*(each * probe_s / self.probe_s for each in astuple(self)))


def _alone(job: Job, sites: int) -> Job:
    """With no waiting for losses, and at one site no means."""
    job = replace(job, sites=list(range(sites)), reads_loss=False)
    return job if sites > 1 else replace(job, average_every=2**40, average_bits=None)


def plain_s(job: Job) -> float:
    loop, times = training.OnOneMachine(_alone(job, 1)), []
    loop.advance()
    while sum(times) < MEASURED_S / 3:
        began = time.process_time()
        loop.advance()
        times.append(time.process_time() - began)
    return statistics.median(times)


def measure(jobs: Sequence[Job], out: Path) -> None:
    """Time the jobs on this machine, and write their costs in a folder."""
    out.mkdir(parents=True, exist_ok=True)
    count = min(max(len(os.sched_getaffinity(0)) // 2, 1), len(jobs))
    for part in crowd.in_parallel(_measure, [jobs[part::count] for part in range(count)]):
        for job, cost in part:
            (out / _file_name(job)).write_bytes(msgspec.json.encode(cost))


def costs_in(folder: Path, jobs: Iterable[Job]) -> dict[str, Cost]:
    """Those that have been measured, by their researchers' names."""
    paths = {path.name: path for path in folder.rglob("cost-*.json")}
    found = {job.name: paths[_file_name(job)] for job in jobs if _file_name(job) in paths}
    return {name: msgspec.json.decode(path.read_bytes(), type=Cost) for name, path in found.items()}


def _has_costly_means(job: Job) -> bool:
    return job.average_every <= COSTLY_MEANS_EVERY and job.model != models.HEAVY


def _file_name(job: Job) -> str:
    """Advice changes a job's means, and so can change its cost."""
    means = f"-{job.average_every}-{job.average_bits}" * _has_costly_means(job)
    return f"cost-{job.name}-{job.seed}{means}.json"


def _measure(jobs: Sequence[Job]) -> list[tuple[Job, Cost]]:
    """Runs the jobs one after another, at sites of their own."""
    with fp.LocalCluster(sites=SITES_MAX, rtt_ms=0) as cluster:
        for number, site in enumerate(cluster.site_names):
            for dataset in {job.dataset for job in jobs}:
                cluster.add_dataset(site, dataset, models.synthetic(dataset, number))
                cluster.grant(site, dataset, release="aggregates", min_records=MIN_RECORDS)
        return [(job, _cost(cluster, job)) for job in jobs]


def _cost(cluster: "fp.LocalCluster", job: Job) -> Cost:
    plain = plain_s(job)
    has_means = _has_costly_means(job)
    sites = min(len(job.sites), SITES_MAX) if has_means else 1
    doors = [cluster.pids(site)[0] for site in cluster.site_names[:sites]]
    epoch = 1 if job.uses_trainer else math.ceil(job.epoch_records / job.batch)
    whole = job.average_every if has_means else epoch
    steps = whole * math.ceil(max(MEASURED_S / plain, 3) / whole)
    warm_up = max(WARM_UP_EPOCHS * max(epoch, whole), WARM_UP_STEPS, steps // 2)
    with cluster.connect() as session:
        loop = training.at_sites(_alone(job, sites), session, None, lambda step: None)
        loop.train_until(warm_up)
        probes_s = [cores.probe_s() for _ in range(5)]
        site_s, client_s = cores.executors_cpu_s(doors), time.process_time()
        loop.train_until(loop.step + steps)
        client_s, site_s = time.process_time() - client_s, cores.executors_cpu_s(doors) - site_s
        probes_s += [cores.probe_s() for _ in range(5)]
    parts = steps * sites
    return Cost(plain, site_s / parts, client_s / parts, statistics.median(probes_s))
