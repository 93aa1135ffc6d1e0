"""Training on datasets that fit in memory: `python -m benchmarks.warm_training`.

It needs only the public names, so this file can also be run against an earlier release.
"""

import statistics
import time
from collections.abc import Callable, Sequence

import torch
import typer
from torch import nn

import farpoint as fp

SITE = "site-00"
WORKLOADS = {"slices": ((512, 512), 32), "volumes": ((128, 128, 128), 10), "table": ((256,), 32)}
"""The shape of a record, and the size of a batch."""
Step = Callable[[torch.Tensor], torch.Tensor]


def scans(count: int, shape: Sequence[int]) -> torch.Tensor:
    source = torch.Generator().manual_seed(0)
    return torch.randint(-1000, 2000, (count, *shape), dtype=torch.int16, generator=source)


def trainer(shape: Sequence[int], device: torch.device | str = "cpu") -> Step:
    """A light model, so that getting the records is as large a part of a step as it ever is."""
    torch.manual_seed(0)
    if len(shape) == 1:
        layers = [nn.Flatten(), nn.Linear(shape[0], 64), nn.ReLU(), nn.Linear(64, 2)]
    else:
        is_flat = len(shape) == 2
        conv = nn.Conv2d if is_flat else nn.Conv3d
        pool = nn.AdaptiveAvgPool2d if is_flat else nn.AdaptiveAvgPool3d
        layers = [conv(1, 16, 8, 8), nn.ReLU(), conv(16, 16, 3, 2), nn.ReLU()]
        layers += [pool(1), nn.Flatten(), nn.Linear(16, 2)]
    model = nn.Sequential(*layers).to(device)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)

    def step(batch: torch.Tensor) -> torch.Tensor:
        optimizer.zero_grad()
        loss = model(batch.unsqueeze(1) / 1000).square().mean()
        loss.backward()
        optimizer.step()
        return loss.detach()

    return step


def on_rows(step: Step, field: torch.Tensor, is_planned: bool = True) -> Step:
    def take(rows: torch.Tensor) -> torch.Tensor:
        return step(field[rows])

    return fp.plan(take) if is_planned else take


def steps_s(step: Step, batches: Sequence[torch.Tensor]) -> float:
    began = time.perf_counter()
    for rows in batches:
        loss = step(rows)
    loss.item()
    return len(batches) / (time.perf_counter() - began)


def shuffled(count: int, size: int, steps: int) -> list[torch.Tensor]:
    batches: list[torch.Tensor] = []
    while len(batches) < steps:
        batches += torch.randperm(count).split(size)[: count // size]
    return batches[:steps]


def main(only: str = "") -> None:
    runs = [
        ("slices", 2048, 30, True),
        ("volumes", 250, 15, True),
        ("table", 100_000, 3000, True),
        ("table", 100_000, 400, False),
    ]
    with fp.LocalCluster(1, rtt_ms=0) as cluster:
        for number, (name, count, steps, is_planned) in enumerate(runs):
            if only not in name:
                continue
            shape, size = WORKLOADS[name]
            cluster.add_dataset(SITE, str(number), {"x": scans(count, shape)})
            cluster.grant(SITE, str(number), release="aggregates")
            with cluster.connect() as session:
                site = session.sites[SITE]
                field = site.dataset(str(number))["x"]
                step = on_rows(trainer(shape, site.device), field, is_planned)
                rates = [steps_s(step, shuffled(count, size, steps)) for _ in range(7)]
            title = name if is_planned else f"{name}, op by op"
            warm = statistics.median(rates[2:])
            print(
                f"{title}: {warm:.1f} steps/s warm, {rates[0]:.1f} in the first {steps}", flush=True
            )


if __name__ == "__main__":
    torch.set_num_threads(1)
    typer.run(main)
