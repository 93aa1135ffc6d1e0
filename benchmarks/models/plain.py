"""The training loop, and processes that time it in plain PyTorch, one for each allocator."""

import ctypes.util
import multiprocessing
import os
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from unittest import mock

import torch
from torch import Tensor, nn

from benchmarks import harness
from benchmarks.models.architectures import Job, job_of

WARM_UP = 5
_LIBRARY_KERNELS = ("convolution", "addmm", "mm", "bmm", "mkldnn_rnn_layer", "_scaled_dot_product")


class Training:
    def __init__(
        self, job: Job, model: nn.Module, data: Mapping[str, Tensor], mode: str = "eager"
    ) -> None:
        optimizer, criterion = job.optimizer(model.parameters()), job.criterion

        def loss_of(scans, targets):
            return criterion(model(scans), targets)

        if mode == "compiled":
            loss_of, optimizer.step = torch.compile(loss_of), torch.compile(optimizer.step)

        def run(rows):
            optimizer.zero_grad()
            loss = loss_of(data["scans"][rows], data["targets"][rows])
            loss.backward()
            optimizer.step()
            return loss.detach()

        self.model, self.run = model, run
        self._losses: list[Tensor] = []

    def step(self, rows: Tensor) -> None:
        self._losses.append(self.run(rows))

    def results(self) -> list[Tensor]:
        return [torch.stack(self._losses), *self.model.state_dict().values()]


def batches(job: Job, count: int) -> list[Tensor]:
    order = torch.Generator().manual_seed(count)
    return [torch.randperm(job.records, generator=order)[: job.batch] for _ in range(count)]


def library_seconds(step: Callable[[Tensor], None], rows: Tensor) -> float:
    """The time that a step spends inside convolutions, products, attention and LSTM layers."""

    def inside(event) -> float:
        if event.name.removeprefix("aten::").startswith(_LIBRARY_KERNELS):
            return event.cpu_time_total
        return sum(map(inside, event.cpu_children))

    with torch.profiler.profile() as profile:
        step(rows)
    return sum(inside(event) for event in profile.events() if not event.cpu_parent) / 1e6


_loops: dict[str, tuple[Job, Training]] = {}
"""In a worker, by mode."""


def load(modes: list[str], threads: int, *which) -> list[str]:
    """Gives the modes that work, since `torch.compile` fails on some models."""
    _loops.clear()
    torch.set_num_threads(threads)
    torch.compiler.reset()
    for mode in modes:
        job = job_of(*which)
        loop = Training(job, job.model, job.data(), mode)
        with suppress(*[AssertionError] * (mode == "compiled")):
            harness.timed(loop.step, batches(job, WARM_UP), 0)
            _loops[mode] = job, loop
    return list(_loops)


def step_seconds(mode: str, steps: int) -> float:
    """Mode "library" gives the least of the eager steps' times inside the library's kernels."""
    job, loop = _loops["eager" if mode == "library" else mode]
    if mode == "library":
        return min(library_seconds(loop.step, rows) for rows in batches(job, 2))
    seconds = 1 / harness.timed(loop.step, batches(job, steps), 0).steps_s
    time.sleep(0.05)  # OpenMP's threads spin for a while, and would slow whoever comes next.
    return seconds


@contextmanager
def workers() -> Iterator[dict[str, ProcessPoolExecutor]]:
    """By allocator: glibc told to keep freed memory, and the others that are installed."""
    settings = {"glibc": {f"MALLOC_{name}_THRESHOLD_": str(2**32) for name in ("TRIM", "MMAP")}}
    for name in ("tcmalloc_minimal", "jemalloc"):
        if library := ctypes.util.find_library(name):
            keep = "dirty_decay_ms:-1,muzzy_decay_ms:-1,oversize_threshold:0"
            settings[name.partition("_")[0]] = {"LD_PRELOAD": library, "MALLOC_CONF": keep}
    with ExitStack() as stack:
        pools = {}
        for name, variables in settings.items():
            pool = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
            pools[name] = stack.enter_context(pool)
            with mock.patch.dict(os.environ, variables, KINETO_LOG_LEVEL="6"):
                pool.submit(int).result()
        yield pools
