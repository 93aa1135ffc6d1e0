"""Every other public call, small and large: `python -m benchmarks.calls --help`."""

import contextlib
import os
import shutil
import statistics
import time
from collections.abc import Callable
from pathlib import Path

import psutil
import torch
import typer

import farpoint as fp
from benchmarks import harness
from farpoint.site.policy.steward import Steward
from farpoint.wire.layout import Layout

MB = 1e6
SITE = "site-00"
NOISE = torch.randint(9, (512, 512), generator=torch.Generator().manual_seed(0)).float()
"""Record n is this plus n. Small whole numbers add up exactly."""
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
def dataset(root: Path, gigabytes: float = 20, sessions: int = 4, batches: int = 200) -> None:
    """Random batches under a memory quota of a tenth of the data, then a start with 200 GB more.

    ROOT is a new folder, with room for two copies. The quota does not bound the kernel's cache.
    """
    root.mkdir(parents=True)
    try:
        with fp.LocalCluster(1, 40, root=root, memory_bytes=int(gigabytes * 1e8)) as cluster:
            _import_scans(cluster, gigabytes)
            _draw_batches(cluster, sessions, batches)
            _start_with_holes(cluster, gigabytes=200)
    finally:
        shutil.rmtree(root)


def _scans_layout(gigabytes: float) -> Layout:
    return Layout.contiguous("float32", (int(gigabytes * 1e9 / NOISE.nbytes), *NOISE.shape))


def _import_scans(cluster: "fp.LocalCluster", gigabytes: float) -> None:
    layout, began = _scans_layout(gigabytes), time.perf_counter()
    with Steward(cluster.config(SITE)).importing("big", {"scans": layout}) as writer:
        for record in range(layout.shape[0]):
            writer.write("scans", NOISE + record)
    rate = layout.span_bytes / (time.perf_counter() - began) / MB
    print(f"imported {gigabytes} GB, as two copies, at {rate:.0f} MB/s")
    cluster.grant(SITE, "big", release="aggregates")


def _empty_the_cache(cluster: "fp.LocalCluster") -> None:
    for path in cluster.root.rglob("*.data"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _draw_batches(cluster: "fp.LocalCluster", sessions: int, batches: int) -> None:
    with contextlib.ExitStack() as stack:
        opened = [stack.enter_context(cluster.connect()) for _ in range(sessions)]
        _empty_the_cache(cluster)
        fields = []
        for session in opened:
            began = time.perf_counter()
            fields.append(session.sites[SITE].dataset("big")["scans"])
            print(f"session {len(fields)} opened it in {time.perf_counter() - began:.2f} s")
        _empty_the_cache(cluster)
        source = torch.Generator().manual_seed(0)
        draws = [torch.randperm(len(fields[0]), generator=source)[:32] for _ in range(batches)]
        # The second pass gives each batch to another session, which finds it in the shared cache.
        for shift, where in enumerate(("an emptied cache", "another session's pages")):
            began = time.perf_counter()
            sums = [fields[(n + shift) % sessions][rows].sum(0) for n, rows in enumerate(draws)]
            for session in opened:
                session.synchronize()
            rate = batches * 32 * NOISE.nbytes / (time.perf_counter() - began) / MB
            harness.check_equal(sums, [32 * NOISE + rows.sum() for rows in draws])
            print(f"random batches from {where}: {rate:.0f} MB/s, all right")
        _print_memory(cluster)


def _print_memory(cluster: "fp.LocalCluster") -> None:
    maps = [each for pid in cluster.pids(SITE) for each in psutil.Process(pid).memory_maps()]
    data = [each for each in maps if each.path.endswith(".data")]
    other_bytes = sum(each.pss for each in maps) - sum(each.pss for each in data)
    print(
        f"{len(data)} executors map {len({each.path for each in data})} file and have touched "
        f"{sum(each.rss for each in data) / MB:.0f} MB, "
        f"which takes {sum(each.pss for each in data) / MB:.0f} MB of cache; "
        f"all else at the site takes {other_bytes / MB:.0f} MB"
    )


def _start_with_holes(cluster: "fp.LocalCluster", gigabytes: float) -> None:
    layout = _scans_layout(gigabytes)
    with Steward(cluster.config(SITE)).importing("sparse", {"scans": layout}) as writer:
        writer.write_zeros("scans", layout.elements - NOISE.numel())
        writer.write("scans", NOISE)
    cluster.grant(SITE, "sparse", release="aggregates")
    cluster.kill(SITE)
    _empty_the_cache(cluster)
    start_s, began = median_s(lambda: cluster.restart(SITE), 1), time.perf_counter()
    with cluster.connect() as session:
        harness.check_equal([session.sites[SITE].dataset("sparse")["scans"][-32:].sum(0)], [NOISE])
        print(f"with {gigabytes} GB of sparse data more, the site starts in {start_s:.1f} s")
        print(f"and answers from that data {time.perf_counter() - began:.1f} s later")


if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
