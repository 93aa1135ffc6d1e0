"""Frees with plans off: `python -m benchmarks.frees --help`."""

import multiprocessing
import time
from pathlib import Path

import psutil
import torch
import typer

import farpoint as fp
from benchmarks import harness

RECLAIMED_WITHIN_S = 5
KEPT_SHARE_MAX = 0.2
app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


def _cpu_seconds(process: psutil.Process) -> float:
    return sum(process.cpu_times()[:2])


@app.command()
def bulk(objects: int = 1_000_000, elements: int = 1) -> None:
    """Frees in bulk at one executor, with plans off, until their memory is back."""
    with fp.LocalCluster(1, 0) as cluster, cluster.connect() as session:
        (site,) = session.sites.values()
        one = torch.ones(elements, device=site.device)
        harness.check_equal([one + 1], [torch.full((elements,), 2.0)])
        (executor,) = map(psutil.Process, cluster.executor_pids(site.name))
        idle_bytes = executor.memory_info().rss
        pointers = [one + number for number in range(objects)]
        harness.check_equal([pointers[-1]], [torch.full((elements,), float(objects))])
        time.sleep(3)  # The executor tidies up when idle, which is no part of a free.
        held_bytes = executor.memory_info().rss - idle_bytes
        cpu_s, began = _cpu_seconds(executor), time.perf_counter()
        del pointers
        session.synchronize()
        answered_s = time.perf_counter() - began
        if cluster.stats(site.name).objects != 1:
            raise SystemExit("WRONG: objects were left")
        while executor.memory_info().rss - idle_bytes > KEPT_SHARE_MAX * held_bytes:
            if time.perf_counter() - began > RECLAIMED_WITHIN_S:
                raise SystemExit("WRONG: the memory did not go back")
            time.sleep(0.01)
        returned_s = time.perf_counter() - began
        time.sleep(2)  # What the executor does once idle counts too.
        cpu_s = _cpu_seconds(executor) - cpu_s
        print(f"{objects / answered_s / 1e6:.2f} million frees/s from `del` to the site's answer")
        print(f"{held_bytes / 1e6:.0f} MB were back with the system after {returned_s:.1f} s")
        print(f"{objects / cpu_s / 1e6:.2f} million for each CPU second of the executor, in all")


def _count_up(profile: Path, site_name: str, start, seconds: float) -> float:
    torch.set_num_threads(1)
    with fp.connect(profile) as session:
        device = session.sites[site_name].device
        total = torch.zeros(16, dtype=torch.int64, device=device)
        group = [total + 0 for _ in range(64)]
        start.wait()
        began, rounds = time.perf_counter(), 0
        while time.perf_counter() - began < seconds:
            for _ in range(100):
                group = [value + 1 for value in group]
            rounds += 100
        harness.check_equal([torch.stack(group)], [torch.full((64, 16), rounds)])
        return 64 * rounds / (time.perf_counter() - began)


@app.command()
def churn(clients: int = 18, sites: int = 4, seconds: float = 10) -> None:
    """Frees a second from real operations across this machine, with plans off."""
    spawn = multiprocessing.get_context("spawn")
    with fp.LocalCluster(sites, 40) as cluster, spawn.Manager() as manager:
        start, names = manager.Barrier(clients), cluster.site_names
        jobs = [(cluster.profile(), names[n % sites], start, seconds) for n in range(clients)]
        with spawn.Pool(clients) as pool:
            rates = pool.starmap(_count_up, jobs, chunksize=1)
    print(f"{sum(rates) / 1e6:.2f} million operations and frees a second, all answers checked")


if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
