"""DICOM series. Slices are ordered by their position in the patient, never by name or number."""

import dataclasses
import functools
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pydicom
from pydicom.pixels.processing import apply_color_lut, apply_modality_lut

from farpoint.errors import SetupError
from farpoint.importers.reading import reading
from farpoint.importers.scan import Array, Scan, towards_ras

# Scanners round positions and direction cosines, but a missing slice doubles a gap.
GAP_TOLERANCE = 0.1
COSINE_TOLERANCE = 0.01

_LPS_TO_RAS = np.diag([-1.0, -1.0, 1.0])


@dataclasses.dataclass(frozen=True, slots=True)
class Slice:
    path: Path
    frame: int
    series: str
    shape: tuple[int, int, int]
    position: tuple[float, ...]
    cosines: tuple[float, ...]


def read_slices(path: Path) -> list[Slice]:
    """Where each frame of a file lies, from its header alone."""
    with reading(path):
        if not pydicom.misc.is_dicom(path):
            raise SetupError(f"{path} is neither NIfTI nor DICOM: move it out of the folder")
        header = pydicom.dcmread(path, stop_before_pixels=True)
        if "Rows" not in header or "DoseGridScaling" in header:
            raise SetupError(f"{path} is DICOM but not a scan: move it out of the folder")
        if "MOSAIC" in (header.get("ImageType") or ()):
            raise SetupError(f"{path} is a mosaic of slices: convert the series to NIfTI first")
        is_palette = header.PhotometricInterpretation == "PALETTE COLOR"
        shape = (3 if is_palette else header.SamplesPerPixel, header.Rows, header.Columns)
        return [
            Slice(
                path,
                frame,
                str(header.SeriesInstanceUID),
                shape,
                _numbers(_about(header, frame, "PlanePositionSequence"), "ImagePositionPatient"),
                _numbers(
                    _about(header, frame, "PlaneOrientationSequence"), "ImageOrientationPatient"
                ),
            )
            for frame in range(int(header.get("NumberOfFrames") or 1))
        ]


def read_series(name: str, path: Path, slices: Sequence[Slice]) -> Scan:
    """A volume, or a flat picture if it is a single image with no position, such as an X-ray."""
    first = slices[0]
    if len(slices) == 1 and not first.cosines:
        return Scan(name, path, first.shape, functools.partial(_read_picture, first))
    for each in slices:
        if each.series != first.series:
            raise SetupError(
                f"{first.path} and {each.path} belong to different series: "
                "give each series a folder of its own, directly inside the imported folder"
            )
        if len(each.cosines) != 6 or len(each.position) != 3:
            raise SetupError(
                f"{each.path} states no position, so the order of the images is unknown: "
                "give each image a folder of its own, or convert the series to NIfTI"
            )
        turned = np.abs(np.subtract(each.cosines, first.cosines)).max() > COSINE_TOLERANCE
        if turned or each.shape != first.shape:
            raise SetupError(
                f"{each.path} and {first.path} differ in {'orientation' if turned else 'size'}, "
                "so they are not slices of one volume: move localisers and projections out"
            )
    along_row, along_column = first.cosines[:3], first.cosines[3:]
    normal = np.cross(along_row, along_column)
    ordered = sorted(slices, key=lambda each: float(normal @ each.position))
    _check_gaps(ordered, normal)
    affine = np.eye(4)
    affine[:3, :3] = _LPS_TO_RAS @ np.column_stack([normal, along_column, along_row])
    shape = (first.shape[0], len(ordered), *first.shape[1:])
    with reading(path):
        scan = Scan(name, path, shape, functools.partial(_read_volume, ordered))
        return towards_ras(scan, affine)


def _check_gaps(ordered: Sequence[Slice], normal: Array) -> None:
    gaps_mm = np.diff([normal @ each.position for each in ordered])
    for before, after, gap_mm in zip(ordered, ordered[1:], gaps_mm, strict=False):
        if gap_mm < 1e-3:
            raise SetupError(
                f"{before.path} and {after.path} hold slices at one position: remove the "
                "duplicate, or convert a series of several times or echoes to NIfTI"
            )
        if gap_mm > gaps_mm.min() * (1 + GAP_TOLERANCE) and gaps_mm.min() >= 1e-3:
            raise SetupError(
                f"{before.path} and {after.path} are {gap_mm:.2f} mm apart, but other slices are "
                f"{gaps_mm.min():.2f} mm: add the missing slices, or resample the series to NIfTI"
            )


def _read_picture(only: Slice) -> Array:
    return _read_volume([only])[:, 0]


def _read_volume(ordered: Sequence[Slice]) -> Array:
    """[channels, slices, rows, columns]. Each file is decoded once, however many frames it has."""
    channels, rows, columns = ordered[0].shape
    volume: Array = np.empty((channels, len(ordered), rows, columns), np.float32)
    by_file: dict[Path, list[tuple[int, int]]] = {}
    for index, each in enumerate(ordered):
        by_file.setdefault(each.path, []).append((index, each.frame))
    for path, places in by_file.items():
        with reading(path):
            dataset = pydicom.dcmread(path)
            frames = dataset.pixel_array.reshape(-1, rows, columns, dataset.SamplesPerPixel)
            for index, frame in places:
                values = np.moveaxis(_real_values(dataset, frame, frames[frame]), -1, 0)
                volume[:, index] = values
                # Most scans are whole numbers, for which half the memory will do.
                if volume.dtype == np.float32 and not np.array_equal(volume[:, index], values):
                    volume = volume.astype(np.float64)
                    volume[:, index] = values
    return volume


def _real_values(dataset: pydicom.Dataset, frame: int, stored: Array) -> Array:
    """One frame in real units (Hounsfield for CT), with higher always brighter."""
    if dataset.PhotometricInterpretation == "PALETTE COLOR":
        return apply_color_lut(stored[..., 0], dataset)[..., :3]
    values = _rescale(dataset, frame, stored)
    if dataset.PhotometricInterpretation == "MONOCHROME1":
        least = -(1 << dataset.BitsStored - 1) if dataset.PixelRepresentation else 0
        ends = np.array([least, least + (1 << dataset.BitsStored) - 1])
        values = _rescale(dataset, frame, ends).sum() - values
    return values


def _rescale(dataset: pydicom.Dataset, frame: int, stored: Array) -> Array:
    if dataset.get("ModalityLUTSequence"):
        return apply_modality_lut(stored, dataset).astype(np.float64)
    # pydicom's own function misses the scale of an enhanced file's frames.
    about = _about(dataset, frame, "PixelValueTransformationSequence")
    (slope,) = _numbers(about, "RescaleSlope") or (1.0,)
    (intercept,) = _numbers(about, "RescaleIntercept") or (0.0,)
    if slope == 0:
        raise ValueError("its rescale slope is zero")
    return stored.astype(np.float64) * slope + intercept


def _about(dataset: pydicom.Dataset, frame: int, macro: str) -> Any:
    """Where a frame's attributes are: an enhanced file nests them, per frame or for all frames."""
    places = {"PerFrameFunctionalGroupsSequence": frame, "SharedFunctionalGroupsSequence": 0}
    for keyword, index in places.items():
        if (groups := dataset.get(keyword)) and (items := groups[index].get(macro)):
            return items[0]
    return dataset


def _numbers(about: pydicom.Dataset, keyword: str) -> tuple[float, ...]:
    value = about.get(keyword)
    numbers = () if value in (None, "") else tuple(map(float, np.ravel(value)))
    if not np.isfinite(numbers).all():
        raise ValueError(f"its {keyword} is not a number")
    return numbers
