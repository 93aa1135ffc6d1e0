"""Every other public call, small and large: `python -m benchmarks.calls --help`."""

import multiprocessing
import os
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import psutil
import torch
import typer

import farpoint as fp
from benchmarks import harness

MB = 1e6
app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


def median_s(action: Callable[[], object], repeats: int = 3) -> float:
    times = []
    for _ in range(repeats):
        began = time.perf_counter()
        action()
        times.append(time.perf_counter() - began)
    return statistics.median(times)


@app.command()
def moves(rtt_ms: float = 40, mbit_s: float = 1000, seed: int = 0) -> None:
    """Upload, fetch, transfer, save and share, against the link's limit or the bare disk."""
    source = torch.Generator().manual_seed(seed)
    with fp.LocalCluster(2, rtt_ms, mbit_s) as cluster, cluster.connect() as session:
        print(f"round trip {harness.round_trip_ms(session.sites['site-00']):.1f} ms")
        print("MB        ms (and times the floor)")
        for elements in (700, 300_000, 5_000_000, 70_000_000):
            value = torch.randn(elements, generator=source)
            link_s = rtt_ms / 1000 + 8 * value.nbytes / (mbit_s * MB)
            disk_s = rtt_ms / 1000 + median_s(lambda v=value: _write_twice(cluster.root, v))
            floors = [link_s, link_s, link_s + rtt_ms / 2000, disk_s, disk_s + rtt_ms / 1000]
            times = _time_moves(session, value)
            cells = [
                f"{name} {1000 * took:.0f} ({took / floor:.2f})"
                for (name, took), floor in zip(times.items(), floors, strict=True)
            ]
            print(f"{value.nbytes / MB:<9.3f}", "  ".join(cells))


def _time_moves(session: "fp.Session", value: torch.Tensor) -> dict[str, float]:
    near, far = session.sites.values()
    pointer = value.to(near.device)
    harness.check_equal([pointer.to(far.device)], [value])
    times = {
        "upload": median_s(lambda: (value.to(near.device), session.synchronize())),
        "fetch": median_s(pointer.cpu),
        "transfer": median_s(lambda: (pointer.to(far.device), session.synchronize())),
        "save": median_s(lambda: near.save("timed", {"value": pointer}, overwrite=True)),
        "share+adopt": median_s(lambda: session.adopt(fp.share(pointer))),
    }
    kept = [near.dataset("timed")["value"], session.adopt(fp.share(pointer))]
    harness.check_equal(kept, [value, value])
    return times


def _write_twice(folder: Path, value: torch.Tensor) -> None:
    for copy in range(2):
        with (folder / f"bare-{copy}").open("wb") as file:
            file.write(value.numpy().data)
            file.flush()
            os.fsync(file.fileno())


@app.command()
def frees(objects: int = 1_000_000) -> None:
    """Frees in bulk at one executor, with plans off."""
    with fp.LocalCluster(1, 0) as cluster, cluster.connect() as session:
        (site,) = session.sites.values()
        one = torch.ones(1, device=site.device)
        pointers = [one + number for number in range(objects)]
        harness.check_equal([pointers[-1]], [torch.tensor([float(objects)])])
        (executor,) = map(psutil.Process, cluster.executor_pids(site.name))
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


@app.command()
def dataset(root: Path, gigabytes: float = 20, sessions: int = 4, batches: int = 200) -> None:
    """Import real bytes, then draw random batches under a memory quota of a tenth of them."""
    side = 512
    records = int(gigabytes * 1e9 / (4 * side * side))
    root.mkdir(parents=True)
    path, noise = root / "scans.npy", np.random.default_rng(0).integers(0, 9, (side, side))
    scans = np.lib.format.open_memmap(path, "w+", np.float32, (records, side, side))
    for record in range(records):
        scans[record] = noise + record
    del scans
    quota = int(gigabytes * 1e8)
    with fp.LocalCluster(1, 40, root=root / "cluster", memory_bytes=quota) as cluster:
        config = cluster.config_path("site-00")
        farpoint = Path(sys.executable).with_name("farpoint")
        command = [farpoint, "site", "import", "big", f"scans={path}", "--config", config]
        import_s = median_s(lambda: subprocess.run(command, check=True), 1)
        print(f"imported {gigabytes} GB, as two copies, at {1000 * gigabytes / import_s:.0f} MB/s")
        path.unlink()
        cluster.grant("site-00", "big", release="aggregates")
        opened = [cluster.connect() for _ in range(sessions)]
        began = time.perf_counter()
        fields = [session.sites["site-00"].dataset("big")["scans"] for session in opened]
        print(f"opened in {time.perf_counter() - began:.1f} s")
        began, sums = time.perf_counter(), []
        for number in range(batches):
            rows = torch.randperm(records)[:32]
            sums.append((fields[number % sessions][rows].sum(0), rows.sum().item()))
        for session in opened:
            session.synchronize()
        rate = batches * 32 * 4 * side * side / (time.perf_counter() - began) / MB
        for total, row_sum in sums:
            harness.check_equal([total], [torch.from_numpy(32 * noise + row_sum).float()])
        infos = [psutil.Process(pid).memory_info() for pid in cluster.pids("site-00")]
        private = sum(info.rss - info.shared for info in infos)
        print(f"random batches at {rate:.0f} MB/s, all right; {private / MB:.0f} MB not mapped")
    shutil.rmtree(root)


if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
