"""What one site's part of a job's step costs: in plain PyTorch, and alone at a site."""

import math
import time
from collections.abc import Sequence

import msgspec

import farpoint as fp
from benchmarks.consortium.mixed import cores, models, training
from benchmarks.consortium.mixed.load import MIN_RECORDS, Job

MEASURED_S = 1.0
"""Processor time comes in ticks of 10 ms."""
WARM_UP_EPOCHS = 4
"""Enough for the short last batch to be replayed too."""
WARM_UP_STEPS = 12


class Cost(msgspec.Struct, frozen=True):
    """Processor seconds a step."""

    plain_s: float
    site_s: float


def _alone(job: Job) -> Job:
    """At one site, with no means and no waiting for losses."""
    return msgspec.structs.replace(job, sites=[0], average_every=2**40, reads_loss=False)


def plain_s(job: Job) -> float:
    loop = training.OnOneMachine(_alone(job))
    for _ in range(2):
        loop.advance()
    began, first = time.process_time(), loop.step
    while (used_s := time.process_time() - began) < MEASURED_S / 3:
        loop.advance()
    return used_s / (loop.step - first)


def measure(jobs: Sequence[Job]) -> dict[str, Cost]:
    """Runs the jobs one after another, at a site of their own on this machine."""
    with fp.LocalCluster(sites=1, rtt_ms=0) as cluster:
        (site,) = cluster.site_names
        for dataset in {job.dataset for job in jobs}:
            cluster.add_dataset(site, dataset, models.synthetic(dataset, 0))
            cluster.grant(site, dataset, release="aggregates", min_records=MIN_RECORDS)
        return {job.name: _cost(cluster, job) for job in jobs}


def _cost(cluster: "fp.LocalCluster", job: Job) -> Cost:
    plain, doors = plain_s(job), cluster.pids(cluster.site_names[0])[:1]
    epoch = 1 if job.uses_trainer else math.ceil(job.epoch_records / job.batch)
    steps = epoch * math.ceil(max(MEASURED_S / plain, 3) / epoch)
    with cluster.connect() as session:
        loop = training.at_sites(_alone(job), session, None, lambda step: None)
        loop.train_until(max(WARM_UP_EPOCHS * epoch, WARM_UP_STEPS, steps // 4))
        before_s = cores.executors_cpu_s(doors)
        loop.train_until(loop.step + steps)
        return Cost(plain, (cores.executors_cpu_s(doors) - before_s) / steps)
