"""`python -m benchmarks.models --help`."""

import copy
import operator
import statistics
from collections import defaultdict
from dataclasses import dataclass
from typing import Annotated

import torch
import typer

import farpoint as fp
from benchmarks import harness
from benchmarks.models import plain
from benchmarks.models.architectures import ARCHITECTURES, FAMILIES, job_of

ROUNDS = 3


@dataclass
class Settings:
    is_large: bool
    seed: int
    threads: int
    plan: bool
    modes: list[str]
    seconds: float


def measure(cluster, workers, name: str, settings: Settings) -> tuple[float, float]:
    """Prints a line, and gives the gain over the best plain loop, in time and the site's CPU."""
    which = name, settings.is_large, settings.seed
    order = plain.load, settings.modes, settings.threads, *which
    modes, *_ = (load.result() for load in [worker.submit(*order) for worker in workers.values()])

    def fastest(mode: str, steps: int) -> float:
        pools = workers.values()
        return min(each.submit(plain.step_seconds, mode, steps).result() for each in pools)

    job, (site_name,) = job_of(*which), cluster.site_names
    data, steps = job.data(), max(2, round(settings.seconds / fastest("eager", 1)))
    cluster.add_dataset(site_name, name, data)
    cluster.grant(site_name, name, release="aggregates")
    times: defaultdict[str, list[float]] = defaultdict(list)
    with cluster.connect(threads=settings.threads) as session:
        site = session.sites[site_name]
        site.manual_seed(1)
        remote = plain.Training(job, copy.deepcopy(job.model).to(site.device), site.dataset(name))
        remote.run = fp.plan(remote.run) if settings.plan else remote.run
        warm_up, inputs = plain.batches(job, 2 * plain.WARM_UP), plain.batches(job, steps)
        harness.timed(remote.step, warm_up, 0, session.synchronize)
        for _ in range(ROUNDS):
            turns = defaultdict(list)
            for worker in workers.values():
                for mode in modes:
                    turns[mode].append(worker.submit(plain.step_seconds, mode, steps).result())
                timing = harness.timed(remote.step, inputs, 0, session.synchronize, cluster)
                turns["site"].append(1 / timing.steps_s)
                turns["site's CPU"].append(timing.sites_cpu_ms / 1000)
                turns["client's CPU"].append(timing.client_cpu_ms / 1000)
            for key, seconds in turns.items():
                times[key].append(min(seconds))
        times["library"].append(fastest("library", 0))
        torch.manual_seed(1)
        local = plain.Training(job, job.model, data)
        harness.timed(local.step, warm_up + inputs * ROUNDS * len(workers), 0)
        harness.check_equal(remote.results(), local.results())
    best = [*map(min, zip(*(times[mode] for mode in modes), strict=True))]
    ratios = [theirs / ours for theirs, ours in zip(best, times["site"], strict=True)]
    listed = ", ".join(f"{key} {1000 * statistics.median(each):.1f}" for key, each in times.items())
    ratio = statistics.median(ratios)
    print(f"{name:15}{ratio:5.2f} x (worst {min(ratios):.2f}); ms: {listed}", flush=True)
    return ratio, statistics.median(map(operator.truediv, best, times["site's CPU"]))


def main(
    names: Annotated[list[str] | None, typer.Argument(help=", ".join(ARCHITECTURES))] = None,
    large: bool = False,
    seed: int = 0,
    threads: int = 1,
    plan: bool = True,
    compiled: Annotated[bool, typer.Option(help="also time torch.compile")] = True,
    seconds: Annotated[float, typer.Option(help="of eager steps in each turn")] = 0.3,
) -> None:
    """Training steps through one site, against the faster of eager PyTorch and `torch.compile`.

    In each of three rounds the plain loops have a turn with each allocator, the site has as many,
    and each one's best turn counts. A line gives the median round's ratio, and the worst.
    "library" is an eager step's time inside convolutions and products. Every loss, weight and
    buffer must have eager PyTorch's bits.
    """
    torch.set_num_threads(threads)
    settings = Settings(large, seed, threads, plan, ["eager", "compiled"][: 1 + compiled], seconds)
    with plain.workers() as workers, fp.LocalCluster(sites=1, rtt_ms=0) as cluster:
        print(f"Allocators: {', '.join(workers)}")
        ratios = {
            name: measure(cluster, workers, name, settings) for name in names or ARCHITECTURES
        }
    for family, members in (FAMILIES | {"All": ARCHITECTURES}).items():
        if own := [ratios[name] for name in members if name in ratios]:
            speed, cpu = map(statistics.geometric_mean, zip(*own, strict=True))
            print(
                f"{family:15}{speed:5.2f} x, and {cpu:.2f} x by the site's CPU, as geometric means"
            )


if __name__ == "__main__":
    typer.run(main)
