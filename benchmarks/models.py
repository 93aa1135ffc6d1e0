"""Model families through one site, against plain PyTorch: `python -m benchmarks.models --help`.

Both sides take the same steps by turns, and must end with the same bits in every loss, weight and
buffer. Each line gives the median of the rounds, and the worst.
"""

import copy
import itertools
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Annotated

import torch
import typer
from torch import nn
from torch.nn import functional

import farpoint as fp
from benchmarks import harness

RECORDS, CLASSES, WARM_UP = 96, 4, 5


@dataclass
class Job:
    model: nn.Module
    record: tuple[int, ...]
    batch: int
    optimizer: Callable = torch.optim.AdamW
    criterion: Callable = functional.cross_entropy

    def data(self) -> dict[str, torch.Tensor]:
        records = max(RECORDS, 2 * self.batch)
        scans = torch.randn(records, *self.record)
        if self.criterion is functional.cross_entropy:
            return {"scans": scans, "targets": torch.randint(CLASSES, (records,))}
        return {"scans": scans, "targets": (scans > 0.5).float()}


def mlp(large: bool) -> Job:
    width = 1024 if large else 64
    hidden = [layer for _ in range(3) for layer in (nn.Linear(width, width), nn.ReLU())]
    model = nn.Sequential(*hidden, nn.Linear(width, CLASSES))
    return Job(model, (width,), 256 if large else 32, torch.optim.Adam)


def cnn(large: bool) -> Job:
    side, widths = (96, (1, 32, 64, 128)) if large else (32, (1, 16, 32, 32))
    layers: list[nn.Module] = []
    for before, after in itertools.pairwise(widths):
        layers += [nn.Conv2d(before, after, 3, padding=1), nn.BatchNorm2d(after)]
        layers += [nn.ReLU(), nn.MaxPool2d(2)]
    head = nn.Linear(widths[-1] * (side // 8) ** 2, CLASSES)
    model = nn.Sequential(*layers, nn.Flatten(), nn.Dropout(0.1), head)
    return Job(model, (1, side, side), 16, lambda weights: torch.optim.SGD(weights, 1e-3, 0.9))


def unet(large: bool) -> Job:
    """The small one is that of examples/unet.py."""
    from monai.losses import DiceCELoss
    from monai.networks.nets import UNet

    side, channels = (48, (16, 32, 64)) if large else (16, (4, 8, 16))
    model = UNet(3, in_channels=1, out_channels=1, channels=channels, strides=(2, 2))
    return Job(model, (1, side, side, side), 10, criterion=DiceCELoss(sigmoid=True))


def transformer(large: bool) -> Job:
    tokens, width, depth = (128, 256, 4) if large else (16, 64, 2)
    layers = [
        nn.TransformerEncoderLayer(width, 4, 4 * width, activation="gelu", batch_first=True)
        for _ in range(depth)
    ]
    model = nn.Sequential(*layers, nn.Flatten(), nn.Linear(tokens * width, CLASSES))
    return Job(model, (tokens, width), 16)


class Recurrent(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.lstm = nn.LSTM(width, width, 2, batch_first=True)
        self.head = nn.Linear(width, CLASSES)

    def forward(self, series: torch.Tensor) -> torch.Tensor:
        return self.head(self.lstm(series)[0][:, -1])


def lstm(large: bool) -> Job:
    length, width = (64, 256) if large else (16, 32)
    return Job(Recurrent(width), (length, width), 32, torch.optim.RMSprop)


FAMILIES = {maker.__name__: maker for maker in (mlp, cnn, unet, transformer, lstm)}


class Training:
    def __init__(self, job: Job, model: nn.Module, data, wrap: Callable) -> None:
        optimizer, criterion = job.optimizer(model.parameters()), job.criterion

        def step(rows):
            optimizer.zero_grad()
            loss = criterion(model(data["scans"][rows]), data["targets"][rows])
            loss.backward()
            optimizer.step()
            return loss.detach()

        self.model, self._step = model, wrap(step)
        self._losses: list[torch.Tensor] = []

    def step(self, rows: torch.Tensor) -> None:
        self._losses.append(self._step(rows))

    def results(self) -> list[torch.Tensor]:
        return [torch.stack(self._losses), *self.model.state_dict().values()]


def measure(cluster, name: str, job: Job, threads: int, plan: bool, seconds: float) -> str:
    data, (site_name,) = job.data(), cluster.site_names
    cluster.add_dataset(site_name, name, data)
    cluster.grant(site_name, name, release="aggregates")
    order = torch.Generator().manual_seed(0)

    def batches(count: int) -> list[torch.Tensor]:
        records = len(data["scans"])
        return [torch.randperm(records, generator=order)[: job.batch] for _ in range(count)]

    torch.manual_seed(1)
    with cluster.connect(threads=threads) as session:
        site = session.sites[site_name]
        site.manual_seed(1)
        model = copy.deepcopy(job.model).to(site.device)
        remote = Training(job, model, site.dataset(name), fp.plan if plan else lambda step: step)
        local = Training(job, job.model, data, lambda step: step)
        for rows in batches(WARM_UP):
            remote.step(rows)
            session.synchronize()
            began = time.perf_counter()
            local.step(rows)
        steps = max(2, round(seconds / (time.perf_counter() - began)))
        rounds = []
        for inputs in (batches(steps) for _ in range(3)):
            plain = harness.timed(local.step, inputs, 0)
            timing = harness.timed(remote.step, inputs, 0, session.synchronize, cluster)
            rounds.append((timing.steps_s / plain.steps_s, plain.steps_s, timing))
        harness.check_equal(remote.results(), local.results())
    ratio, plain_steps_s, timing = statistics.median_low(rounds)
    return (
        f"{ratio:5.2f} x plain (worst {min(rounds)[0]:.2f}); ms a step: plain "
        f"{1000 / plain_steps_s:.2f}, site {1000 / timing.steps_s:.2f}; "
        f"client's CPU {timing.client_cpu_ms:.2f}; bit-equal"
    )


def main(
    families: Annotated[list[str] | None, typer.Argument(help=", ".join(FAMILIES))] = None,
    sizes: str = "small,large",
    threads: int = 1,
    plan: bool = True,
    seconds: Annotated[float, typer.Option(help="of plain PyTorch in each round")] = 1.0,
    rtt_ms: float = 0,
) -> None:
    """Training steps a second, each family with its own optimizer."""
    torch.set_num_threads(threads)
    with fp.LocalCluster(sites=1, rtt_ms=rtt_ms) as cluster:
        for family in families or FAMILIES:
            for size in sizes.split(","):
                torch.manual_seed(0)
                name, job = f"{family}-{size}", FAMILIES[family](size == "large")
                print(f"{name:18}{measure(cluster, name, job, threads, plan, seconds)}", flush=True)


if __name__ == "__main__":
    typer.run(main)
