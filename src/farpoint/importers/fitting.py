"""Reads scans, crops or pads them to one shape, and hands them over through shared memory."""

import contextlib
import functools
import math
import mmap
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import psutil

from farpoint.errors import SetupError
from farpoint.importers import workers
from farpoint.importers.reading import reading
from farpoint.importers.scan import Array, Scan
from farpoint.linux import memfd_create

_VOXEL_BYTES_MAX = 16
"""Room is set aside for the widest type. Only what is written takes memory."""
_JOB_VOXELS = 1 << 20
_JOB_SCANS_MAX = 16
_WORKER_BYTES_A_VOXEL = 40
"""At most: the file, its values as float64, and two places in the shared memory."""
_MEMORY_SHARE = 0.25

_Job = list[tuple[Scan, int]]
"""Scans, each with its offset in the shared memory."""


def fitted(
    scans: Sequence[Scan], shape: tuple[int, ...], pad_value: float
) -> Iterator[tuple[Path, Array]]:
    """Each scan's path and values, which are valid until the next."""
    voxels = math.prod(shape)
    largest = max(voxels, _JOB_VOXELS, *(math.prod(scan.shape) for scan in scans))
    affordable = psutil.virtual_memory().available * _MEMORY_SHARE / _WORKER_BYTES_A_VOXEL
    count = max(min(workers.available(), int(affordable / largest)), 1)
    a_job = max(min(_JOB_VOXELS // max(voxels, 1), _JOB_SCANS_MAX), 1)
    places, place_bytes = 2 * count * a_job if count > 1 else a_job, voxels * _VOXEL_BYTES_MAX
    placed = [(scan, number % places * place_bytes) for number, scan in enumerate(scans)]
    jobs = [placed[start : start + a_job] for start in range(0, len(placed), a_job)]
    # It has no name, so no crash can leave a scan behind in it.
    with open(memfd_create("scans"), "r+b") as file:
        file.truncate(max(places * place_bytes, 1))
        shared = mmap.mmap(file.fileno(), 0)
        read = functools.partial(_read, f"/proc/{os.getpid()}/fd/{file.fileno()}", shape, pad_value)
        with contextlib.closing(workers.in_order(read, jobs, count)) as results:
            for job, dtypes in zip(jobs, results, strict=True):
                for (scan, offset), dtype in zip(job, dtypes, strict=True):
                    yield scan.path, np.ndarray(shape, dtype, shared, offset)


def _read(shared_path: str, shape: tuple[int, ...], pad_value: float, job: _Job) -> list[str]:
    """Gives the type in which it wrote each scan: float32, where that changes no value."""
    with open(shared_path, "r+b") as file:
        shared = mmap.mmap(file.fileno(), 0)
    with np.errstate(over="ignore"):
        least = np.float32 if float(np.float32(pad_value)) == pad_value else np.float64
    dtypes = []
    for scan, offset in job:
        with reading(scan.path):
            values = scan.read()
        if values.shape != scan.shape:
            raise SetupError(f"{scan.path} does not match its own header: export it again")
        dtype = np.result_type(values, least)
        if dtype.type not in (np.float32, np.float64, np.complex64, np.complex128):
            raise SetupError(f"{scan.path} holds {values.dtype.name}: export it as float64")
        _fit(values, np.ndarray(shape, dtype, shared, offset), pad_value)
        dtypes.append(dtype.name)
    return dtypes


def _fit(values: Array, record: Array, pad_value: float) -> None:
    """Where the difference is odd, the far end loses or gains the extra voxel."""
    common = tuple(map(min, values.shape, record.shape))
    if common != record.shape:
        record.fill(pad_value)

    def centre(array: Array) -> Array:
        starts = [(size - kept) // 2 for size, kept in zip(array.shape, common, strict=True)]
        return array[tuple(slice(at, at + kept) for at, kept in zip(starts, common, strict=True))]

    _copy(centre(values), centre(record))


def _copy(source: Array, target: Array) -> None:
    """A volume whose axes were swapped goes plane by plane, so that it stays in the cache."""
    fastest = min(range(1, source.ndim), key=lambda axis: abs(source.strides[axis]))
    if source.ndim < 4 or fastest == 3 or source.size < _JOB_VOXELS:
        target[...] = source
        return
    across = 3 - fastest
    for plane, place in zip(source.swapaxes(0, across), target.swapaxes(0, across), strict=True):
        place[...] = plane.copy("K")
