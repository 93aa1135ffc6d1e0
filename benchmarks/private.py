"""What a private step costs a site, before padding, beside what it costs with Opacus.

Run it with `python -m benchmarks.private`. The figures are processor time on one thread, for the
gradients, clipping, noise and an SGD step. The site's is that of all its processes, so it includes
the door and the checks. No setting turns padding off, so the time before padding is that of the
same clipped and noised sum under an aggregates grant. That leaves out the charge, once a pass.
"""

import argparse
import statistics
import time
import warnings
from collections.abc import Callable
from dataclasses import dataclass

import torch
from opacus import GradSampleModule
from opacus.optimizers import DPOptimizer
from torch import Tensor, nn

import farpoint as fp
from farpoint import reference

SITE, CLIP, NOISE, LEARNING_RATE = "site-00", 1.0, 50.0, 0.01
ROUNDS, ROUND_S = 3, 1.0


@dataclass(frozen=True)
class Case:
    name: str
    build: Callable[[], nn.Module]
    shape: tuple[int, ...]
    batch: int
    records: int


def mlp() -> nn.Module:
    return nn.Sequential(nn.Linear(64, 128), nn.ReLU(), nn.Linear(128, 10))


def cnn() -> nn.Module:
    layers: list[nn.Module] = []
    for before, after in ((1, 16), (16, 32), (32, 64), (64, 64)):
        layers += [nn.Conv2d(before, after, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2)]
    return nn.Sequential(*layers, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(64, 4))


CASES = (
    Case("MLP 64-128-10", mlp, (64,), 32, 512),
    Case("MLP 64-128-10", mlp, (64,), 256, 512),
    Case("MLP 64-128-10", mlp, (64,), 2048, 2048),
    Case("reference MLP", reference.Classifier, (reference.FEATURES,), 32, 512),
    Case("reference MLP", reference.Classifier, (reference.FEATURES,), 256, 512),
    Case("CNN, 256 x 256", cnn, (1, 256, 256), 16, 16),
)
Step = Callable[[Tensor], None]


def opacus_step(case: Case, data: dict[str, Tensor]) -> Step:
    model = GradSampleModule(case.build())
    optimizer = DPOptimizer(
        torch.optim.SGD(model.parameters(), lr=LEARNING_RATE),
        noise_multiplier=NOISE,
        max_grad_norm=CLIP,
        expected_batch_size=case.batch,
    )

    def step(rows: Tensor) -> None:
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(data["x"][rows]), data["y"][rows]).backward()
        optimizer.step()

    return step


def site_step(case: Case, site: fp.Site, name: str) -> Step:
    model, data = case.build().to(site.device), site.private(name)
    parameters = list(model.parameters())
    optimizer = torch.optim.SGD(parameters, lr=LEARNING_RATE / case.batch)

    def gradient(record: dict[str, Tensor]) -> tuple[Tensor, ...]:
        loss = nn.functional.cross_entropy(model(record["x"][None]), record["y"][None])
        return torch.autograd.grad(loss, parameters)

    def step(rows: Tensor) -> None:
        sums = data.sum(gradient, rows, clip=CLIP, noise=NOISE)
        for parameter, total in zip(parameters, sums, strict=True):
            parameter.grad = total
        optimizer.step()

    return step


def processor_s(
    step: Step, case: Case, wait: Callable[[], object], clock: Callable[[], float]
) -> float:
    """For a step, over whole passes."""
    steps, began_s, used_s = 0, time.perf_counter(), clock()
    while time.perf_counter() - began_s < ROUND_S:
        for rows in torch.randperm(case.records).split(case.batch):
            step(rows)
            steps += 1
        wait()
    return (clock() - used_s) / steps


def measure(cluster: fp.LocalCluster, case: Case, name: str) -> str:
    data = {"x": torch.randn(case.records, *case.shape), "y": torch.randint(4, (case.records,))}
    with cluster.connect() as session:
        ours, theirs = [], opacus_step(case, data)
        for release in ("aggregates", "private"):
            cluster.add_dataset(SITE, f"{name}-{release}", data)
            cluster.grant(SITE, f"{name}-{release}", release=release)
            ours.append(site_step(case, session.sites[SITE], f"{name}-{release}"))
        at_site = (case, session.synchronize, lambda: cluster.cpu_seconds()["sites"])
        rounds = [
            (
                *(processor_s(step, *at_site) for step in ours),
                processor_s(theirs, case, lambda: None, time.process_time),
            )
            for _ in range(ROUNDS + 1)
        ][1:]
    site_ms, padded_ms, opacus_ms = (
        1000 * statistics.median(column) for column in zip(*rounds, strict=True)
    )
    return (
        f"| {case.name} | {case.batch} | {site_ms:.1f} | {opacus_ms:.1f} "
        f"| {site_ms / opacus_ms:.2f} | {padded_ms:.1f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", type=int, default=range(len(CASES)))
    chosen = parser.parse_args().cases
    torch.set_num_threads(1)
    warnings.filterwarnings("ignore", "Full backward hook")
    print("| Model | Batch | Site, ms | Opacus, ms | Ratio | With padding, ms |")
    print("|---|---|---|---|---|---|")
    with fp.LocalCluster(sites=1, rtt_ms=0) as cluster:
        for number in chosen:
            print(measure(cluster, CASES[number], f"case-{number}"), flush=True)


if __name__ == "__main__":
    main()
