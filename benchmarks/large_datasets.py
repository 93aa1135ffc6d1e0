"""Datasets that do not fit in memory. `python -m benchmarks.store --help` has the commands."""

import contextlib
import itertools
import math
import mmap
import multiprocessing
import os
import statistics
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path

import psutil
import torch
import typer
from torch.utils.data import DataLoader, Dataset

import farpoint as fp
from benchmarks import harness
from benchmarks.calls import MB, median_s
from benchmarks.warm_training import (
    SITE,
    WORKLOADS,
    Step,
    on_rows,
    scans,
    shuffled,
    steps_s,
    trainer,
)
from farpoint.site.policy.steward import Steward
from farpoint.wire.layout import Layout

GB = 10**9
_BLOCK_RECORDS = 32
_DISK_READERS = 16
_STEPS = 60
app = typer.Typer()


def _import(cluster: "fp.LocalCluster", name: str, count: int, block: torch.Tensor) -> None:
    """Record n is row n % 32 of the block."""
    layouts = {"x": Layout.contiguous("int16", (count, *block.shape[1:]))}
    with Steward(cluster.config(SITE)).importing(name, layouts) as writer:
        for _ in range(count // len(block)):
            writer.write("x", block)
    cluster.grant(SITE, name, release="aggregates")


def _evict(cluster: "fp.LocalCluster") -> Path:
    """Empty the page cache of the site's data. It gives a copy of the largest segment."""
    paths = [path for store in cluster.config(SITE).stores for path in store.rglob("*.data")]
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return max(paths, key=lambda path: path.stat().st_size)


def _read_bytes(cluster: "fp.LocalCluster") -> int:
    return sum(psutil.Process(pid).io_counters().read_bytes for pid in cluster.executor_pids(SITE))


class _Records(Dataset):
    def __init__(self, path: Path, shape: Sequence[int]) -> None:
        self._descriptor, self._shape = os.open(path, os.O_RDONLY), shape
        os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_RANDOM)

    def __getitems__(self, rows: Sequence[int]) -> torch.Tensor:
        """Straight into shared memory, with no copy to collate or to pass on."""
        storage = torch.UntypedStorage._new_shared(2 * len(rows) * math.prod(self._shape))
        batch = torch.empty(0, dtype=torch.int16).set_(storage).view(len(rows), *self._shape)
        for record, row in zip(batch, rows, strict=True):
            os.preadv(self._descriptor, [record.numpy()], row * record.nbytes)
        return batch


def _reader(shape: Sequence[int], device: torch.device | str = "cpu") -> Step:
    """A step that costs less than reading its batch from a disk."""
    return torch.amax


def _load(
    work: Callable[..., Step],
    path: Path,
    shape: Sequence[int],
    batches: list[list[int]],
    workers: int,
) -> float:
    """Steps a second of plain PyTorch, from when the loader's first batch has come."""
    torch.set_num_threads(1)
    step = work(shape)
    for _ in range(3):
        step(scans(len(batches[0]), shape))
    loader = DataLoader(
        _Records(path, shape),
        batch_sampler=batches,
        num_workers=workers,
        collate_fn=torch.as_tensor,
        multiprocessing_context="fork",
    )
    loaded = iter(loader)
    step(next(loaded))
    began = time.perf_counter()
    for batch in loaded:
        step(batch)
    return (len(batches) - 1) / (time.perf_counter() - began)


def _loader_steps_s(*arguments: object) -> float:
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context) as process:
        return process.submit(_load, *arguments).result()


def _disk_steps_s(path: Path, record_bytes: int, batches: list[list[int]]) -> float:
    """Records read past the page cache, with nothing done to them."""
    rows = [row for batch in batches for row in batch]
    memory = mmap.mmap(-1, _DISK_READERS * record_bytes, mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    memory.write(bytes(len(memory)))
    buffers = [
        memoryview(memory)[at : at + record_bytes] for at in range(0, len(memory), record_bytes)
    ]

    def read(first: int) -> None:
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
        for row in rows[first::_DISK_READERS]:
            os.preadv(descriptor, [buffers[first]], row * record_bytes)
        os.close(descriptor)

    with ThreadPoolExecutor(_DISK_READERS) as pool:
        return len(batches) / median_s(lambda: list(pool.map(read, range(_DISK_READERS))), 1)


def _ping(profile: Path, pipe: Connection) -> None:
    with fp.connect(profile) as session:
        value = torch.zeros((), device=session.sites[SITE].device)
        while True:
            times = []
            while not pipe.poll(0.005):
                times.append(1000 * median_s(value.item, 1))
            if not pipe.recv():
                return
            pipe.send(times)


@contextlib.contextmanager
def _neighbour(cluster: "fp.LocalCluster") -> Iterator[Callable[[], str]]:
    """Another researcher's process. The function gives its round trips since the last call."""
    ours, theirs = multiprocessing.Pipe()
    arguments = (cluster.profile("neighbour"), theirs)
    process = multiprocessing.get_context("spawn").Process(target=_ping, args=arguments)
    process.start()

    def round_trips() -> str:
        ours.send(True)
        times = sorted(ours.recv()) or [math.nan]
        return f"{statistics.median(times):.1f} ms, 99% {times[int(0.99 * len(times))]:.1f}"

    try:
        round_trips()
        yield round_trips
    finally:
        ours.send(False)
        process.join()


@app.command()
def cold(gigabytes: float = 6, rounds: int = 3, only: str = "", train: bool = True) -> None:
    """Steps a second on random batches, each record once, with the page cache emptied first.

    The site's cache is under a quarter of the dataset.
    Without training, a step only finds its batch's largest value, so the disk sets the rate.
    """
    for name in (each for each in ("slices", "volumes") if only in each):
        settings = {"cache_bytes": int(gigabytes * GB / 4.2), "executors_max": 2}
        with fp.LocalCluster(1, rtt_ms=0, **settings) as cluster, _neighbour(cluster) as trips:
            _cold(cluster, name, int(gigabytes * GB), rounds, trips, trainer if train else _reader)


def _cold(
    cluster: "fp.LocalCluster",
    name: str,
    size_bytes: int,
    rounds: int,
    trips: Callable[[], str],
    work: Callable[..., Step],
) -> None:
    shape, size = WORKLOADS[name]
    block = scans(_BLOCK_RECORDS, shape)
    record_bytes, count = block[0].nbytes, size_bytes // block.nbytes * len(block)
    few, steps = count // 8 // len(block) * len(block), min(count // size // (rounds + 1), _STEPS)
    _import(cluster, "large", count, block)
    _import(cluster, "small", few, block)
    with cluster.connect() as session:
        site = session.sites[SITE]
        large, small = (site.dataset(each)["x"] for each in ("large", "small"))
        rows = torch.randperm(count)[:size]
        harness.check_equal([large[rows].sum(0)], [block[rows % len(block)].sum(0)])
        small.max().item()
        from_disk, warm = (on_rows(work(shape, site.device), each) for each in (large, small))
        for step in (from_disk, warm):
            steps_s(step, shuffled(few, size, 8))
        trips()
        time.sleep(2)
        print(f"{name}: the neighbour's idle round trip is {trips()}")

        def other_rows() -> list[list[int]]:
            """A virtual disk's host may cache what the site has just read."""
            return [rows.tolist() for rows in shuffled(count, size, steps)]

        epoch = shuffled(count, size, steps * rounds)
        for first in range(0, len(epoch), steps):
            warm_rate, warm_trips = steps_s(warm, shuffled(few, size, steps)), trips()
            path = _evict(cluster)
            disk, before_bytes = (
                _disk_steps_s(path, record_bytes, other_rows()),
                _read_bytes(cluster),
            )
            trips()
            rate, cold_trips = steps_s(from_disk, epoch[first : first + steps]), trips()
            excess = (_read_bytes(cluster) - before_bytes) / (steps * size * record_bytes)
            disk = (disk + _disk_steps_s(path, record_bytes, other_rows())) / 2
            loader = max(
                _loader_steps_s(work, _evict(cluster), shape, other_rows(), each) for each in (2, 6)
            )
            print(
                f"  cold {rate:.1f}, warm {warm_rate:.1f}, disk {disk:.1f}, loader {loader:.1f}: "
                f"{rate / min(warm_rate, disk):.2f} of the slower, {rate / loader:.2f} of the "
                f"loader, {excess:.3f} of the bytes; neighbour {cold_trips} (warm: {warm_trips})"
            )
            trips()


@app.command()
def cached(pairs: int = 24) -> None:
    """What the store adds to warm training: a cached save against the same tensor in the session.

    Neither is protected, so labels play no part. Short runs alternate, which cancels slow drift.
    """
    for name, count, steps in (("table", 100_000, 1000), ("slices", 1024, 4), ("volumes", 120, 3)):
        shape, size = WORKLOADS[name]
        with fp.LocalCluster(1, rtt_ms=0) as cluster, cluster.connect() as session:
            site = session.sites[SITE]
            held = scans(count, shape).to(site.device)
            site.save(name, {"x": held})
            stored = site.dataset(name)["x"]
            stored.max().item()
            both = [on_rows(trainer(shape, site.device), each) for each in (stored, held)]
            rates = [
                [steps_s(step, shuffled(count, size, steps)) for step in both]
                for _ in range(3 + pairs)
            ]
        quartiles = statistics.quantiles(ours / theirs for ours, theirs in rates[3:])
        print(f"{name}: the ratio's quartiles are", ", ".join(f"{each:.2f}" for each in quartiles))


@app.command()
def whole(gigabytes: float = 4, integers: bool = False) -> None:
    """Seconds for operations on a whole field that is 8 times the cache and the session's quota."""
    size_bytes, block = int(gigabytes * GB), scans(_BLOCK_RECORDS, (512, 512))
    block = block if integers else block.float()
    count = size_bytes // block.nbytes * len(block)
    values = block.repeat(count // len(block), 1, 1)
    settings = dict.fromkeys(("cache_bytes", "session_memory_bytes"), size_bytes // 8)
    with fp.LocalCluster(1, rtt_ms=0, **settings) as cluster, cluster.connect() as session:
        cluster.add_dataset(SITE, "large", {"x": values})
        cluster.grant(SITE, "large", release="aggregates")
        field = session.sites[SITE].dataset("large")["x"]
        executors = list(map(psutil.Process, cluster.executor_pids(SITE)))

        def resident_bytes() -> int:
            return sum(each.memory_info().rss for each in executors)

        idle_bytes = resident_bytes()
        operations = {"mean()": torch.mean, "std()": torch.std, "mean(0)": lambda x: x.mean(0)}
        if integers:
            operations = {"sum()": torch.sum, "float().std()": lambda x: x.float().std()}
        for title, operation in operations.items():
            plain_s = median_s(lambda op=operation: op(values), 1)
            _evict(cluster)
            with harness.peak_of(resident_bytes) as peak:
                began, result = time.perf_counter(), operation(field).cpu()
                took_s = time.perf_counter() - began
            harness.check_equal([result], [operation(values)])
            print(
                f"{title}: {took_s:.1f} s from the disk, {plain_s:.1f} s plain in memory; "
                f"the executor grew by {(peak() - idle_bytes) / MB:.0f} MB"
            )


@app.command()
def scale() -> None:
    """What a restart, a withdrawal and an append cost, up to 200 GB and 2 million records.

    The first 1,024 records are real and the rest are holes, which have checksums like any others.
    """
    shape = (200, 250)
    block = scans(1024, shape)
    for count in (2_000, 200_000, 2_000_000):
        with fp.LocalCluster(1, rtt_ms=0) as cluster:
            layouts = {"x": Layout.contiguous("int16", (count, *shape))}
            with Steward(cluster.config(SITE)).importing("large", layouts) as writer:
                writer.write("x", block)
                writer.write_zeros("x", (count - len(block)) * block[0].numel())
            cluster.grant(SITE, "large", release="aggregates")
            times = [_restart(cluster, count, shape) for _ in range(3)]
            start_s, open_s, step_s = map(statistics.median, zip(*times, strict=True))
            resident = sum(psutil.Process(pid).memory_info().rss for pid in cluster.pids(SITE))
            withdraw_s = median_s(lambda: cluster.withdraw(SITE, "large", [7]), 1)
            append_s = median_s(lambda: cluster.append(SITE, "large", {"x": block[:32]}), 1)
            print(
                f"{count * block[0].nbytes / GB:.1f} GB, {count} records: start {start_s:.2f} s, "
                f"open {open_s:.3f} s, first step {step_s:.3f} s, {resident / MB:.0f} MB resident; "
                f"withdraw {withdraw_s:.3f} s, append {append_s:.3f} s"
            )


def _restart(cluster: "fp.LocalCluster", count: int, shape: Sequence[int]) -> list[float]:
    cluster.kill(SITE)
    _evict(cluster)
    marks = [time.perf_counter()]
    cluster.restart(SITE)
    marks.append(time.perf_counter())
    with cluster.connect() as session:
        site = session.sites[SITE]
        field = site.dataset("large")["x"]
        marks.append(time.perf_counter())
        rows = torch.cat([torch.randperm(1024)[:16], torch.randint(1024, count, (16,))])
        trainer(shape, site.device)(field[rows]).item()
        marks.append(time.perf_counter())
    return [later - earlier for earlier, later in itertools.pairwise(marks)]
