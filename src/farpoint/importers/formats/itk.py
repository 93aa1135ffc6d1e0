"""NRRD and MetaImage files, which SimpleITK reads.

It drops a few header fields that change what the numbers mean, so those are read here.
"""

import functools
import itertools
import math
import re
import zlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import SimpleITK

from farpoint.errors import SetupError
from farpoint.importers import units
from farpoint.importers.grid import Array, Grid
from farpoint.importers.reading import reading
from farpoint.importers.scan import LPS_TO_RAS, Meaning, Scan, towards_ras

_itk: Any = SimpleITK

_HEADER_LINES_MAX = 10_000
_FIELD = re.compile(r"([^:=#]+?)\s*(?::=|:|=)\s*(.*)")
_MILLIMETRES = {
    "": 1.0,
    "?": 1.0,
    "mm": 1.0,
    "cm": 10.0,
    "m": 1000.0,
    "um": 0.001,
    "microns": 0.001,
}


def read_itk(path: Path) -> Scan:
    with reading(path):
        reader = _reader(path)
        header, header_bytes = _text_header(path)
        size, dimensions = reader.GetSize(), reader.GetDimension()
        channels = reader.GetNumberOfComponents() * math.prod(size[3:])
        meaning = Meaning(
            modality=units.modality_named(header.get("modality", "").removeprefix("MET_MOD_")),
            units=units.unit_named(header.get("sample units", "").strip('"')) or None,
            is_colour="RGB-color" in header.get("kinds", ""),
            class_names=_segment_names(header),
        )
        read = functools.partial(_read, path, header, header_bytes)
        spacing = np.array(reader.GetSpacing()[:3]) * _unit_mm(header, path)
        if dimensions == 2:
            stated = {"elementspacing", "elementsize", "spacings", "space directions"} & {*header}
            grid = Grid.of_picture(size[::-1], spacing[::-1].tolist() if stated else None)
            return Scan(path, channels, grid, read, meaning)
        _check_orientation(reader, header, path)
        affine = np.eye(4)
        affine[:3, :3] = np.reshape(reader.GetDirection(), (dimensions, -1))[:3, :3] * spacing
        affine[:3, 3] = np.array(reader.GetOrigin()[:3]) * _unit_mm(header, path)
        grid = Grid(size[2::-1], LPS_TO_RAS @ affine[:, [2, 1, 0, 3]])
        return towards_ras(Scan(path, channels, grid, read, meaning))


def data_file(path: Path) -> Path | None:
    """The file with the values of a header that stands alone."""
    with reading(path):
        header, _ = _text_header(path)
    name = header.get("elementdatafile") or header.get("data file") or header.get("datafile")
    return path.parent / name if name and name.upper() != "LOCAL" else None


def _reader(path: Path) -> Any:
    reader = _itk.ImageFileReader()
    reader.SetImageIO("NrrdImageIO" if _is_nrrd(path) else "MetaImageIO")
    reader.SetFileName(str(path))
    try:
        reader.ReadImageInformation()
    except RuntimeError as error:
        # The lines before the last trace ITK's own source files.
        raise ValueError(
            f"its header is not valid: {str(error).strip().splitlines()[-1]}"
        ) from None
    return reader


def _is_nrrd(path: Path) -> bool:
    return path.suffix.lower() in (".nrrd", ".nhdr")


def _text_header(path: Path) -> tuple[dict[str, str], int]:
    """Its fields, with names in lower case, and its length."""
    header = {}
    with path.open("rb") as file:
        for line in itertools.islice(file, _HEADER_LINES_MAX):
            text = line.decode("latin-1").strip()
            if field := _FIELD.fullmatch(text):
                header[field[1].lower()] = field[2]
            if "elementdatafile" in header or (not text and _is_nrrd(path)):
                break
        return header, file.tell()


def _unit_mm(header: Mapping[str, str], path: Path) -> float:
    text = header.get("space units") or header.get("units") or header.get("distanceunits", "")
    stated = set(text.replace('"', " ").split()) or {""}
    if len(stated) > 1 or not stated <= {*_MILLIMETRES}:
        raise SetupError(f"{path} measures its axes in {text}: save it in millimetres")
    return _MILLIMETRES[stated.pop()]


def _check_orientation(reader: Any, header: Mapping[str, str], path: Path) -> None:
    if _is_nrrd(path):
        # ITK turns each anatomical space into this one, and takes any other to be this one.
        space = reader.GetMetaData("NRRD_space") if reader.HasMetaDataKey("NRRD_space") else ""
        is_stated = space.startswith("left-posterior-superior") and "space directions" in header
    else:
        # With no matrix, ITK takes the axes to be those that MetaImage calls RAI.
        has_matrix = bool({"transformmatrix", "orientation", "rotation"} & {*header})
        is_stated = has_matrix or header.get("anatomicalorientation", "RAI") in ("RAI", "???")
    if not is_stated:
        raise SetupError(
            f"{path} states no directions in the patient, so left and right are unknown: "
            "set them, or convert it from DICOM again"
        )


def _segment_names(header: Mapping[str, str]) -> dict[int, str]:
    """3D Slicer numbers each file's segments in the order in which they were drawn."""
    return {
        int(number): header.get(key.replace("_labelvalue", "_name"), "")
        for key, number in header.items()
        if re.fullmatch(r"segment\d+_labelvalue", key)
        and header.get(key.replace("_labelvalue", "_layer"), "0") == "0"
    }


def _read(path: Path, header: Mapping[str, str], header_bytes: int) -> Array:
    if header.get("compresseddata", "").lower() == "true":
        # When the checksum fails, MetaImage's reader prints a line and returns the damaged values.
        detached = data_file(path)
        content = detached.read_bytes() if detached else path.read_bytes()[header_bytes:]
        zlib.decompress(content, zlib.MAX_WBITS | 32)
    try:
        image = _reader(path).Execute()
    except RuntimeError:
        # For a MetaImage file that is cut short, ITK says that there is no such file.
        raise ValueError("its values are missing, cut short or damaged") from None
    spatial, components = image.GetSize()[2::-1], image.GetNumberOfComponentsPerPixel()
    values = _itk.GetArrayFromImage(image).reshape(-1, *spatial, components)
    values = np.moveaxis(values, -1, 1).reshape(-1, *spatial)
    slope = float(header.get("elementtointensityfunctionslope", 1))
    offset = float(header.get("elementtointensityfunctionoffset", 0))
    return np.asarray(values if (slope, offset) == (1, 0) else values * slope + offset)
