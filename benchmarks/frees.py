"""Frees with plans off: `python -m benchmarks.frees --help`."""

import multiprocessing
import time
from pathlib import Path

import psutil
import torch
import typer

import farpoint as fp
from benchmarks import harness

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command()
def bulk(objects: int = 1_000_000) -> None:
    """Frees in bulk at one executor, with plans off."""
    with fp.LocalCluster(1, 0) as cluster, cluster.connect() as session:
        (site,) = session.sites.values()
        one = torch.ones(1, device=site.device)
        pointers = [one + number for number in range(objects)]
        harness.check_equal([pointers[-1]], [torch.tensor([float(objects)])])
        (executor,) = map(psutil.Process, cluster.executor_pids(site.name))
        time.sleep(3)  # The executor tidies up when idle, which is no part of a free.
        cpu_s, began = sum(executor.cpu_times()[:2]), time.perf_counter()
        del pointers
        session.synchronize()
        elapsed, cpu_s = time.perf_counter() - began, sum(executor.cpu_times()[:2]) - cpu_s
        if cluster.stats(site.name).objects != 1:
            raise SystemExit("WRONG: objects were left")
        print(f"{objects / elapsed / 1e6:.2f} million frees/s from `del` to the site's answer")
        print(f"{objects / cpu_s / 1e6:.2f} million for each CPU second of the executor")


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
