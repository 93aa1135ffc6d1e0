"""How one site shares its cores: `python -m benchmarks.cores --help`.

The site gets the first `--cores` of those that the command may use, and the clients the rest.
"""

import contextlib
import itertools
import math
import multiprocessing
import os
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import torch
import typer

import farpoint as fp
from benchmarks import harness

SITE = "site-00"
SESSIONS_A_PROCESS = 100
app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
_processes = multiprocessing.get_context("spawn")


@contextlib.contextmanager
def _site(cores: int) -> Iterator[fp.LocalCluster]:
    usable = sorted(os.sched_getaffinity(0))
    if len(usable) <= cores:
        raise SystemExit(f"the clients need a core beside the site's {cores}")
    os.sched_setaffinity(0, usable[:cores])
    with fp.LocalCluster(1, 0) as cluster:
        for thread in os.listdir("/proc/self/task"):
            os.sched_setaffinity(int(thread), usable[cores:])
        yield cluster


def _products(size: int, count: int) -> Callable[[torch.device], Callable[[], object]]:
    def prepare(device: torch.device) -> Callable[[], object]:
        square = torch.ones(size, size, device=device)

        def multiply() -> None:
            total = sum((square @ square)[0, 0] for _ in range(count))
            harness.check_equal([total], [torch.tensor(1.0 * size * count)])

        return multiply

    return prepare


def _new_plans(device: torch.device) -> Callable[[], object]:
    sizes = itertools.count(8)

    def chain(values: torch.Tensor) -> torch.Tensor:
        for _ in range(10_000):
            values = (values * 0.5).add_(1)
        return values

    def record_and_compile() -> None:
        step, values = fp.plan(chain), torch.full((next(sizes),), 2.0)
        harness.check_equal([step(values.to(device)) for _ in range(4)], [values] * 4)

    return record_and_compile


WORK = {
    "short kernels": _products(600, 50),
    "long kernels": _products(5000, 1),
    "plans": _new_plans,
}


def _keep_busy(profiles: list[Path], work: str, is_started) -> None:
    """A session for each profile."""
    torch.set_num_threads(1)

    def repeat(profile: Path) -> None:
        with contextlib.closing(fp.connect(profile)) as session:
            step = WORK[work](session.sites[SITE].device)
            session.synchronize()
            is_started.set()
            while True:
                step()

    with ThreadPoolExecutor(len(profiles)) as threads:
        list(threads.map(repeat, profiles))


@contextlib.contextmanager
def _running(client: Callable[..., None], *arguments: object) -> Iterator[None]:
    process = _processes.Process(target=client, args=arguments)
    process.start()
    try:
        yield
        if not process.is_alive():
            raise SystemExit("WRONG: a client failed")
    finally:
        process.kill()
        process.join()


@contextlib.contextmanager
def _busy(profiles: list[Path], work: str) -> Iterator[None]:
    is_started = _processes.Event()
    with _running(_keep_busy, profiles, work, is_started):
        is_started.wait(60)
        time.sleep(3)
        yield


def _percentiles(times_s: list[float]) -> str:
    median, high, most = 1000 * np.percentile(times_s, [50, 99, 100])
    return f"median {median:.1f} ms, 99th percentile {high:.1f}, longest {most:.0f}"


@app.command()
def neighbours(cores: int = 2, others: int = 8, seconds: float = 10) -> None:
    """A light researcher's round trips, beside others who fill every core."""
    with _site(cores) as cluster, cluster.connect("light") as session:
        ones = torch.ones(4, device=session.sites[SITE].device)

        def round_trips() -> str:
            times_s, until = [], time.perf_counter() + seconds
            while (began := time.perf_counter()) < until:
                harness.check_equal([(ones + 1).sum()], [torch.tensor(8.0)])
                times_s.append(time.perf_counter() - began)
                time.sleep(0.02)
            return _percentiles(times_s)

        session.synchronize()
        print(f"idle: {round_trips()}")
        for work in WORK:
            # Recording takes the client longer than the site, so more would only queue there.
            count = 1 if work == "plans" else others
            with _busy([cluster.profile(f"r{number}") for number in range(count)], work):
                print(f"beside {work}: {round_trips()}", flush=True)


@app.command()
def sessions(cores: int = 2, others: int = 5, many: int = 10, seconds: float = 15) -> None:
    """The cores of a researcher with many sessions, and of others with one each."""
    names = ["many", *(f"r{number}" for number in range(others))]
    with _site(cores) as cluster, contextlib.ExitStack() as stack:
        sites = [stack.enter_context(cluster.connect(name)).sites[SITE] for name in names]
        profiles = [cluster.profile(name) for name in ["many"] * (many - 1) + names]
        with _busy(profiles, "short kernels"):
            time.sleep(seconds)  # Until the refunds of first steps are spent.
            before = [site.activity() for site in sites]
            time.sleep(seconds)
            added = [site.activity().since(then) for site, then in zip(sites, before, strict=True)]
    own, *rest = (each.cpu_s / each.at_s for each in added)
    print(f"{many} sessions: {own:.2f} cores; one: {min(rest):.2f} to {max(rest):.2f}")


def _arrive(profiles: list[Path], within_s: float, together, results) -> None:
    torch.set_num_threads(1)
    opened = list(map(fp.connect, profiles))
    together.wait()
    first_at = time.perf_counter()

    def first_answer_s(number: int) -> float:
        due_at = first_at + within_s * number / len(opened)
        time.sleep(max(due_at - time.perf_counter(), 0))
        ones = torch.ones(4, device=opened[number].sites[SITE].device)
        harness.check_equal([ones.sum()], [torch.tensor(4.0)])
        return time.perf_counter() - due_at

    with ThreadPoolExecutor(len(opened)) as threads:
        results.put(list(threads.map(first_answer_s, range(len(opened)))))
    signal.pause()


@app.command()
def arrivals(cores: int = 4, researchers: int = 250, within_s: float = 5) -> None:
    """The time to a first answer for researchers who arrive together, and the site's memory."""
    with _site(cores) as cluster, contextlib.ExitStack() as stack:
        profiles = [cluster.profile(f"r{number}") for number in range(researchers)]
        count = math.ceil(researchers / SESSIONS_A_PROCESS)
        together, results = _processes.Barrier(count), _processes.Queue()
        for part in range(count):
            stack.enter_context(
                _running(_arrive, profiles[part::count], within_s, together, results)
            )
        times_s = [each for _ in range(count) for each in results.get(timeout=120)]
        print(f"first answer: {_percentiles(times_s)}")
        time.sleep(3)
        processes = list(map(psutil.Process, cluster.pids(SITE)))
        before_s = cluster.cpu_seconds()["sites"]
        time.sleep(5)
        idle = (cluster.cpu_seconds()["sites"] - before_s) / 5
        size_bytes = sum(process.memory_full_info().pss for process in processes)
        print(f"idle in {len(processes)} processes: {size_bytes / 1e9:.2f} GB, {idle:.2f} cores")


if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
