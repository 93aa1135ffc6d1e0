"""Reads scans, resamples and crops or pads them, and hands them over through shared memory."""

import contextlib
import dataclasses
import functools
import math
import mmap
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import psutil

from farpoint import config
from farpoint.errors import SetupError
from farpoint.importers import masks, workers
from farpoint.importers.grid import Array, Grid, resample
from farpoint.importers.reading import reading
from farpoint.importers.scan import Placed, Scan
from farpoint.importers.screening import screened
from farpoint.linux import memfd_create

_VOXEL_BYTES_MAX = 16
"""Room is set aside for the widest type. Only what is written takes memory."""
_JOB_VOXELS = 1 << 20
_JOB_SCANS_MAX = 16
_WORKER_BYTES_A_VOXEL = 40
"""At most: the file, its values as float64, and two places in the shared memory."""
_MEMORY_SHARE = 0.25
_LUMA = np.array([0.299, 0.587, 0.114])

_Job = list[tuple[Sequence[Placed], int]]
"""Records, each with its offset in the shared memory."""


@dataclasses.dataclass(frozen=True)
class Fit:
    """How each record of one field is made from its scans."""

    field: str
    shape: tuple[int, ...]
    pad_value: float = 0.0
    is_mask: bool = False
    may_be_mask: bool = False
    classes: Sequence[int] | None = None
    non_finite: float | None = None
    colour: str | None = None
    frames: int | None = None
    is_measured: bool = False
    """The steward says that it is no mask."""
    has_units: bool = False
    """A mask with units, such as probabilities, may have fractions."""
    has_mask: bool = False
    """Another field is known to be the mask."""


def channels_of(scan: Scan, colour: str | None, frames: int | None) -> int:
    if colour and scan.may_be_colour:
        raise SetupError(
            f"{scan.path} could hold colours or three channels: leave --colour out, or save it as "
            "PNG or TIFF"
        )
    samples = 3 if scan.meaning.is_colour else 1
    if frames is not None and scan.channels < frames * samples:
        raise SetupError(
            f"{scan.path} has {scan.channels // samples} frames: give no more as --frames"
        )
    return (frames or scan.channels // samples) * {"rgb": 3, "grey": 1, None: samples}[colour]


def fitted(records: Sequence[Sequence[Placed]], fit: Fit) -> Iterator[tuple[Path, Array]]:
    """Each record's first path and its values, which are valid until the next."""
    voxels = math.prod(fit.shape)
    sizes = (
        each.scan.channels * math.prod(grid.shape)
        for record in records
        for each in record
        for grid in (each.scan.grid, each.target)
    )
    largest = max(voxels, _JOB_VOXELS, *sizes)
    spare_bytes = min(psutil.virtual_memory().available, config.usable_memory_bytes())
    affordable = spare_bytes * _MEMORY_SHARE / _WORKER_BYTES_A_VOXEL
    count = max(min(workers.available(), int(affordable / largest)), 1)
    a_job = max(min(_JOB_VOXELS // max(voxels, 1), _JOB_SCANS_MAX), 1)
    places, place_bytes = 2 * count * a_job if count > 1 else a_job, voxels * _VOXEL_BYTES_MAX
    placed = [(record, number % places * place_bytes) for number, record in enumerate(records)]
    jobs = [placed[start : start + a_job] for start in range(0, len(placed), a_job)]
    # It has no name, so no crash can leave a scan behind in it.
    with open(memfd_create("scans"), "r+b") as file:
        file.truncate(max(places * place_bytes, 1))
        shared = mmap.mmap(file.fileno(), 0)
        read = functools.partial(_read, f"/proc/{os.getpid()}/fd/{file.fileno()}", fit)
        with contextlib.closing(workers.in_order(read, jobs, count)) as results:
            for job, dtypes in zip(jobs, results, strict=True):
                for (record, offset), dtype in zip(job, dtypes, strict=True):
                    yield record[0].scan.path, np.ndarray(fit.shape, dtype, shared, offset)


def _read(shared_path: str, fit: Fit, job: _Job) -> list[str]:
    """Gives the type in which it wrote each record: float32, where that changes no value."""
    with open(shared_path, "r+b") as file:
        shared = mmap.mmap(file.fileno(), 0)
    with np.errstate(over="ignore"):
        least = np.float32 if float(np.float32(fit.pad_value)) == fit.pad_value else np.float64
    dtypes = []
    for record, offset in job:
        parts = [_values(each, fit) for each in record]
        dtype = np.result_type(*parts, least)
        if dtype.type not in (np.float32, np.float64, np.complex64, np.complex128):
            raise SetupError(f"{record[0].scan.path} holds {dtype.name}: export it as float64")
        ends = np.cumsum([len(each) for each in parts])
        places = np.split(np.ndarray(fit.shape, dtype, shared, offset), ends[:-1])
        for each, values, place in zip(record, parts, places, strict=True):
            kept = _fit(values, place, fit.pad_value)
            if fit.may_be_mask and kept.shape != values.shape and not kept.any() and values.any():
                raise SetupError(
                    f"--shape would crop every labelled voxel out of {each.scan.path}: "
                    "give a larger shape, or move that record out"
                )
        dtypes.append(dtype.name)
    return dtypes


def _values(placed: Placed, fit: Fit) -> Array:
    scan = placed.scan
    with reading(scan.path):
        values = scan.read()
    if values.shape != scan.shape:
        raise SetupError(f"{scan.path} does not match its own header: export it again")
    values = _coloured(values, scan.meaning.is_colour, fit)
    values = screened(values, scan.path, fit.field, fit.non_finite, fit.classes)
    if fit.is_mask and not fit.has_units:
        masks.require_whole(values, scan.path, fit.field)
    if placed.target is scan.grid:
        return values
    has_classes = fit.is_mask or (not fit.is_measured and _may_have_classes(values, scan, fit))
    if values.dtype.kind == "c":
        raise SetupError(f"{scan.path} holds complex values, which --spacing cannot resample")
    if fit.is_mask and placed.within is not None:
        _check_labels_inside(values, placed.scan, placed.within)
    with reading(scan.path):
        moved = resample(values, scan.grid, placed.target, has_classes)
    if fit.is_mask and not moved.any() and values.any():
        raise SetupError(
            f"--spacing would lose every labelled voxel of {scan.path}: give a finer spacing"
        )
    return moved


def _may_have_classes(values: Array, scan: Scan, fit: Fit) -> bool:
    """The nearest voxel suits a phantom and a mask alike. Any other doubt is refused."""
    if not masks.looks_like_a_mask(values):
        return False
    field = fit.field
    is_the_scan = field == "scans" and fit.has_mask and len(values) == fit.shape[0]
    if is_the_scan and masks.may_be_a_phantom(values):
        return True
    raise SetupError(
        f"{scan.path} looks like a mask, whose classes --spacing would blend: give --mask "
        f"{field}, or if it is none, its --modality, such as {field}=MR"
    )


def _coloured(values: Array, is_colour: bool, fit: Fit) -> Array:
    if fit.colour is None and fit.frames is None:
        return values
    frames = values.reshape(-1, 3 if is_colour else 1, *values.shape[1:])[: fit.frames]
    if fit.colour == "rgb" and not is_colour:
        frames = frames.repeat(3, axis=1)
    elif fit.colour == "grey" and is_colour:
        # By its differences from green, so that a grey pixel keeps its exact value.
        green = frames[:, 1:2].astype(np.float64)
        frames = green[:, 0] + np.tensordot(frames - green, _LUMA, (1, 0))
    return frames.reshape(-1, *values.shape[1:])


def _check_labels_inside(values: Array, mask: Scan, within: Grid) -> None:
    affine = mask.grid.indices_in(within)[:-1]
    for first, plane in enumerate(np.asarray(values.any(0))):
        others = np.argwhere(plane)
        places = others @ affine[:, 1:-1].T + affine[:, 0] * first + affine[:, -1]
        if ((places < -1) | (places > np.asarray(within.shape))).any():
            raise SetupError(
                f"{mask.path} has labelled voxels outside its scan, so one of their headers is "
                "wrong or they do not belong together: register them, or move that record out"
            )


def _fit(values: Array, record: Array, pad_value: float) -> Array:
    """Gives the values kept. Of an odd difference, the far end takes the extra voxel."""
    common = tuple(map(min, values.shape, record.shape))
    if common != record.shape:
        record.fill(pad_value)

    def centre(array: Array) -> Array:
        starts = [(size - kept) // 2 for size, kept in zip(array.shape, common, strict=True)]
        return array[tuple(slice(at, at + kept) for at, kept in zip(starts, common, strict=True))]

    _copy(centre(values), centre(record))
    return centre(record)


def _copy(source: Array, target: Array) -> None:
    """A volume whose axes were swapped goes plane by plane, so that it stays in the cache."""
    fastest = min(range(1, source.ndim), key=lambda axis: abs(source.strides[axis]))
    if source.ndim < 4 or fastest == 3 or source.size < _JOB_VOXELS:
        target[...] = source
        return
    across = 3 - fastest
    for plane, place in zip(source.swapaxes(0, across), target.swapaxes(0, across), strict=True):
        place[...] = plane.copy("K")
