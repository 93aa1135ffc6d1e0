"""A training step with 1,500 intermediates of 4 MB, and its plain loops in other processes."""

import contextlib
import ctypes
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil
import torch

from benchmarks import harness

LAYERS = 60
"""Each makes 10 intermediates in the forward pass, and 15 in the backward pass."""
MB = 1e6


def loss_of(gains: torch.Tensor, image: torch.Tensor) -> torch.Tensor:
    value = image
    for slope, shift, damping in gains:
        gate = torch.sigmoid(slope * value + shift)
        value = gate * value + (1 - gate) * torch.relu(image - damping * value)
    return (value - image).square().mean()


def training(
    device: torch.device | str, layers: int, seed: int, loss_of: Callable = loss_of
) -> tuple[Callable[[None], None], torch.Tensor]:
    """The step, and the weights that it trains."""
    source = torch.Generator().manual_seed(seed)
    image = torch.rand(1, 64, 128, 128, generator=source).to(device)
    gains = torch.rand(layers, 3, generator=source).to(device).requires_grad_()
    optimizer = torch.optim.SGD([gains], 0.1)

    def step(_: None) -> None:
        optimizer.zero_grad()
        loss_of(gains, image).backward()
        optimizer.step()

    return step, gains


def _anonymous_bytes(processes: list[psutil.Process]) -> int:
    """Pages of files are left out, since their shares change with every other process."""
    rollups = (Path(f"/proc/{each.pid}/smaps_rollup").read_text() for each in processes)
    return 1024 * sum(int(text.partition("Pss_Anon:")[2].split()[0]) for text in rollups)


@contextlib.contextmanager
def growth_of(processes: list[psutil.Process]) -> Iterator[Callable[[], float]]:
    """Gives a function for the peak over the start, in MB."""
    idle = _anonymous_bytes(processes)
    with harness.peak_of(lambda: _anonymous_bytes(processes)) as peak:
        yield lambda: (peak() - idle) / MB


_steps: dict[str, Callable] = {}
"""In a worker, by mode."""


def load(mode: str, threads: int, layers: int, seed: int) -> float:
    """Gives the MB that a step takes. That is right only under glibc, which can be trimmed."""
    torch.set_num_threads(threads)
    wrap = torch.compile if mode == "compiled" else lambda function: function
    step = _steps[mode] = training("cpu", layers, seed, wrap(loss_of))[0]
    step(None)
    ctypes.CDLL(None).malloc_trim(0)
    with growth_of([psutil.Process()]) as grown_mb:
        step(None)
        step(None)
    return grown_mb()


def steps_per_second(mode: str, steps: int) -> float:
    rate = harness.timed(_steps[mode], [None] * (steps + 1), 1).steps_s
    time.sleep(0.05)  # OpenMP's threads spin for a while, and would slow whoever comes next.
    return rate
