"""Saves, imports and their like, on few and many, small and large: `python -m benchmarks.store`."""

import gzip
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import nibabel
import numpy as np
import pydicom
import safetensors.numpy
import torch
import typer
from pydicom.data import get_testdata_file

import farpoint as fp
from benchmarks import harness, large_datasets
from benchmarks.calls import MB, SITE, median_s

SHAPES = {
    "1 x 3 KB": (1, 750),
    "300 x 40 KB": (300, 10_000),
    "16,000 x 40 B": (16_000, 10),
    "1 x 20 MB": (1, 5_000_000),
    "1 x 1 GB": (1, 250_000_000),
}
app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
app.add_typer(large_datasets.app)


def bare_s(folder: Path, size_bytes: int) -> float:
    """The floor: two synced copies, written side by side from memory."""
    block = memoryview(os.urandom(min(size_bytes, 4 << 20)))

    def write(path: Path) -> None:
        with path.open("wb", buffering=0) as file:
            for start in range(0, size_bytes, len(block)):
                file.write(block[: size_bytes - start])
            os.fsync(file.fileno())

    def both() -> float:
        paths = [folder / "bare-0", folder / "bare-1"]
        with ThreadPoolExecutor(2) as pool:
            took_s = median_s(lambda: list(pool.map(write, paths)), 1)
        for path in paths:
            path.unlink()
        return took_s

    return min(both() for _ in range(3))


def _print(title: str, times: dict[str, float]) -> None:
    print(f"{title:<26}", "  ".join(f"{name} {1000 * s:.1f}" for name, s in times.items()))


@app.command()
def fields(seed: int = 0) -> None:
    """Milliseconds for each call on one dataset, with no delay on the link."""
    source = torch.Generator().manual_seed(seed)
    with fp.LocalCluster(1, 0) as cluster, cluster.connect() as session:
        for title, shape in SHAPES.items():
            values = torch.rand(shape, generator=source)
            floor_s = bare_s(cluster.root, values.nbytes)
            _print(title, {"floor": floor_s, **_time_dataset(session, values)})


def _time_dataset(session: "fp.Session", values: torch.Tensor) -> dict[str, float]:
    site = session.sites[SITE]
    whole = values.to(site.device)
    rows = {f"layer.{number}.weight": row for number, row in enumerate(whole)}
    session.synchronize()
    actions: dict[str, Callable[[], object]] = {
        "save": lambda: site.save("timed", rows),
        "overwrite": lambda: site.save("timed", rows, overwrite=True),
        "first open": lambda: site.dataset("timed"),
        "open": lambda: site.dataset("timed"),
        "list": site.datasets,
        "delete": lambda: site.delete("timed"),
        "share+adopt": lambda: session.adopt(fp.share(whole, lifetime_s=2)),
    }
    rounds = [[median_s(action, 1) for action in actions.values()] for _ in range(3)]
    site.save("checked", rows, overwrite=True)
    harness.check_equal([torch.stack(list(site.dataset("checked").values())[-9:])], [values[-9:]])
    return dict(zip(actions, np.median(rounds, axis=0).tolist(), strict=True))


@app.command()
def crowd(saves: int = 2000) -> None:
    """Milliseconds for each call as a site fills with another's saves, half of them deleted."""
    with fp.LocalCluster(1, 0) as cluster, cluster.connect("other") as other:
        theirs, made = other.sites[SITE], 0
        value = torch.ones(750, device=theirs.device)
        for count in (0, saves // 10, saves):
            for number in range(made, count):
                theirs.save(f"save-{number}", {"x": value})
                if number % 2:
                    theirs.delete(f"save-{number}")
            made = count
            with cluster.connect() as session:
                times = _time_dataset(session, torch.ones(1, 750))
            times["owner's save"] = median_s(lambda: theirs.save("again", {"x": value}, True))
            times["owner's list"] = median_s(theirs.datasets)
            _print(f"{count} names", times)


@app.command()
def checkpoints(rtt_ms: float = 40, mbit_s: float = 1000) -> None:
    """Milliseconds that a checkpoint adds to a Trainer's step on two sites, and to its start."""
    with fp.LocalCluster(2, rtt_ms, mbit_s) as cluster, cluster.connect() as session:
        for title, layers, width in (("small", 2, 32), ("deep", 200, 32), ("wide", 2, 2048)):
            for site in cluster.site_names:
                cluster.add_dataset(site, title, {"x": torch.randn(64, width)})
                cluster.grant(site, title, release="aggregates")
            model = torch.nn.Sequential(*(torch.nn.Linear(width, width) for _ in range(layers)))
            # The weights and Adam's two moments.
            size_bytes = 3 * sum(weight.nbytes for weight in model.parameters())
            plain = _time_trainer(session, model, title)
            for where, floor_s in (
                ("researcher", 8 * size_bytes / (mbit_s * MB)),
                ("sites", bare_s(cluster.root, 2 * size_bytes)),
            ):
                name = str(cluster.root / title)
                kept = _time_trainer(session, model, title, checkpoint=name, checkpoint_at=where)
                added = {key: kept[key] - plain[key] for key in kept}
                _print(f"{title}, at {where}", {"floor": floor_s + rtt_ms / 1000, **added})


def _time_trainer(
    session: "fp.Session", model: torch.nn.Module, dataset: str, **settings: Any
) -> dict[str, float]:
    def start() -> "fp.Trainer":
        trainer = fp.Trainer(
            session,
            model,
            dataset,
            loss=lambda net, batch: net(batch["x"]).square().mean(),
            optimizer=lambda net: torch.optim.AdamW(net.parameters()),
            batch_size=32,
            **settings,
        )
        session.synchronize()
        return trainer

    trainer = start()
    trainer.fit(6, progress=False)
    write_s = median_s(lambda: trainer.fit(trainer.step + 1, progress=False), 5)
    return {"write": write_s, "resume": median_s(start)}


def _noise(*shape: int) -> np.ndarray:
    return np.random.default_rng(shape).integers(-1000, 1000, shape, np.int16)


def _write_nifti(folder: Path, count: int, shape: tuple[int, ...], suffix: str) -> None:
    content = nibabel.Nifti1Image(_noise(*shape), np.diag([-1.0, 1, 1, 1])).to_bytes()
    content = gzip.compress(content, 1) if suffix.endswith(".gz") else content
    for number in range(count):
        (folder / f"{number:05}{suffix}").write_bytes(content)


def _write_dicom(folder: Path, count: int, slices: int, side: int) -> None:
    image = pydicom.dcmread(get_testdata_file("CT_small.dcm"))
    image.Rows = image.Columns = side
    image.PixelData = _noise(side, side).tobytes()
    for number in range(count):
        (folder / f"{number:05}").mkdir()
        for index in range(slices):
            image.ImagePositionPatient = [0, 0, index]
            image.save_as(folder / f"{number:05}" / f"{index}.dcm")


def _inputs(folder: Path) -> Iterator[tuple[str, Path, int]]:
    """Each one's title, path and bytes once imported."""
    array = np.tile(_noise(64, 512, 512).astype(np.float32), (30, 1, 1))
    np.save(folder / "a.npy", array[:1, :1, :3])
    yield "npy, 12 B", folder / "a.npy", 12
    np.save(folder / "a.npy", array)
    yield "npy, 2 GB", folder / "a.npy", array.nbytes
    safetensors.numpy.save_file({"x": array}, folder / "a.safetensors")
    yield "safetensors, 2 GB", folder / "a.safetensors", array.nbytes
    scans: list[tuple[str, Callable[[Path], None], int]] = [
        ("60 nii", lambda at: _write_nifti(at, 60, (240, 240, 155), ".nii"), 60 * 240**2 * 155),
        (
            "60 nii.gz",
            lambda at: _write_nifti(at, 60, (240, 240, 155), ".nii.gz"),
            60 * 240**2 * 155,
        ),
        ("5,000 nii.gz", lambda at: _write_nifti(at, 5000, (28, 28, 28), ".nii.gz"), 5000 * 28**3),
        ("12 x 150 DICOM", lambda at: _write_dicom(at, 12, 150, 512), 12 * 150 * 512**2),
        ("250 x 20 DICOM", lambda at: _write_dicom(at, 250, 20, 64), 250 * 20 * 64**2),
    ]
    for title, write, voxels in scans:
        (folder / title).mkdir()
        write(folder / title)
        yield title, folder / title, 4 * voxels


@app.command()
def imports(only: str = "") -> None:
    """Seconds for `farpoint site import`, its start included, from files in the page cache."""
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)

        def farpoint(*arguments: object) -> None:
            command = [sys.executable, "-m", "farpoint.cli", "site", *map(str, arguments)]
            subprocess.run(command, cwd=folder, check=True, stdout=subprocess.DEVNULL)

        stores = ("--store", "one", "--store", "two")
        farpoint("init", ".", "--name", "timed", "--listen", "127.0.0.1:7440", *stores)
        for command in ("--help", "grants", "datasets"):
            print(f"site {command:<16} {median_s(lambda c=command: farpoint(c)):.2f} s")
        for title, path, size_bytes in _inputs(folder):
            if only in title:
                os.sync()
                took_s = median_s(lambda p=path: farpoint("import", "timed", p), 1)
                farpoint("delete", "timed", "--yes")
                rate, floor_s = size_bytes / took_s / MB, bare_s(folder, size_bytes)
                print(
                    f"{title:<21} {took_s:.2f} s, {rate:.0f} MB/s; the disk takes {floor_s:.2f} s"
                )
            shutil.rmtree(path) if path.is_dir() else path.unlink()


if __name__ == "__main__":
    torch.set_num_threads(1)
    app()
