"""What the benchmarks share: a cluster with data, timing, and the check against one machine."""

import contextlib
import statistics
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass

import torch

import farpoint as fp
from farpoint import reference


@contextlib.contextmanager
def cluster_with_scans(sites: int, rtt_ms: float, **settings) -> Iterator["fp.LocalCluster"]:
    with fp.LocalCluster(sites=sites, rtt_ms=rtt_ms, **settings) as cluster:
        for number, name in enumerate(cluster.site_names):
            cluster.add_dataset(name, "chest", reference.synthetic_scans(number))
            cluster.grant(name, "chest", release="aggregates")
        yield cluster


def federation_at(sites: Sequence["fp.Site"], seed: int) -> reference.Federation:
    models = fp.replicate(reference.Classifier(seed), sites)
    return reference.Federation(models, [site.dataset("chest") for site in sites], fp.average)


def schedule(steps: int, seed: int) -> list[torch.Tensor]:
    batches = reference.shuffled_batches(seed)
    return [batches[step % len(batches)] for step in range(steps)]


def round_trip_ms(site: "fp.Site") -> float:
    value = torch.zeros((), device=site.device)
    times = []
    for _ in range(7):
        began = time.perf_counter()
        value.item()
        times.append(time.perf_counter() - began)
    return 1000 * statistics.median(times)


@dataclass
class Timing:
    steps_s: float
    client_cpu_ms: float
    sites_cpu_ms: float = 0.0
    emulator_cpu_ms: float = 0.0

    def against(self, plain: "Timing") -> str:
        cpu_ms = self.client_cpu_ms + self.sites_cpu_ms
        return (
            f"{self.steps_s:.1f} steps/s; plain {plain.steps_s:.1f} steps/s; "
            f"speed {self.steps_s / plain.steps_s:.2f} x plain\n"
            f"  CPU ms a step: client {self.client_cpu_ms:.2f}, sites {self.sites_cpu_ms:.2f}, "
            f"together {cpu_ms / plain.client_cpu_ms:.2f} x plain's {plain.client_cpu_ms:.2f}; "
            f"link emulator {self.emulator_cpu_ms:.2f}"
        )


def timed(
    step: Callable,
    inputs: Sequence,
    warm_up: int,
    finish: Callable[[], None] = lambda: None,
    cluster: "fp.LocalCluster | None" = None,
) -> Timing:
    """Completed steps a second over all inputs but the first few."""
    for item in inputs[:warm_up]:
        step(item)
    finish()
    before = cluster.cpu_seconds() if cluster else {}
    began, began_cpu = time.perf_counter(), time.process_time()
    for item in inputs[warm_up:]:
        step(item)
    finish()
    elapsed, cpu = time.perf_counter() - began, time.process_time() - began_cpu
    steps = len(inputs) - warm_up
    after = cluster.cpu_seconds() if cluster else {}
    others = [1000 * (after[role] - before[role]) / steps for role in after]
    return Timing(steps / elapsed, 1000 * cpu / steps, *others)


def check_equal(got: Iterable[torch.Tensor], expected: Iterable[torch.Tensor]) -> None:
    for pointer, value in zip(got, expected, strict=True):
        if not torch.equal(pointer.detach().cpu(), value.detach()):
            raise SystemExit("WRONG: the result differs from one machine's")


@contextlib.contextmanager
def peak_of(measure: Callable[[], int]) -> Iterator[Callable[[], int]]:
    """Samples a figure ten times a second, and gives a function for its largest value."""
    samples, stop = [measure()], threading.Event()

    def sample() -> None:
        while not stop.wait(0.1):
            samples.append(measure())

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        yield lambda: max(samples)
    finally:
        stop.set()
        sampler.join()
