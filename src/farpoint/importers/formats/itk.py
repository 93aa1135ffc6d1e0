"""NRRD and MetaImage files, which SimpleITK reads.

It drops a few header fields that change what the numbers mean, so those are read here.
"""

import contextlib
import functools
import itertools
import math
import os
import re
import zlib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import SimpleITK

from farpoint.errors import SetupError
from farpoint.importers import units
from farpoint.importers.grid import Array, Grid
from farpoint.importers.reading import reading
from farpoint.importers.scan import LPS_TO_RAS, Meaning, Scan, towards_ras
from farpoint.linux import memfd_create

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
        header, header_bytes = _text_header(path)
        name = _data_name(header)
        if "%" in name or name.split()[:1] == ["LIST"]:
            raise SetupError(
                f"{path} has its values in {name!r}, which ITK takes for a list of files: save it "
                "as one .nrrd or .mha file, or take any % out of that name"
            )
        with _reader(path, header, header_bytes) as reader:
            size, dimensions = reader.GetSize(), reader.GetDimension()
        channels = reader.GetNumberOfComponents() * math.prod(size[3:])
        meaning = Meaning(
            modality=units.modality_named(header.get("modality", "").removeprefix("MET_MOD_")),
            units=units.unit_named(header.get("sample units", "").strip('"')) or None,
            is_colour="RGB-color" in header.get("kinds", ""),
            class_names=_segment_names(header),
        )
        read = functools.partial(_read, path, header, header_bytes)
        is_rgb = reader.GetPixelID() == _itk.sitkVectorUInt8 and channels == 3
        made = functools.partial(Scan, may_be_colour=is_rgb and not meaning.is_colour)
        spacing = np.array(reader.GetSpacing()[:3]) * _unit_mm(header, path)
        if dimensions == 2:
            stated = {"elementspacing", "elementsize", "spacings", "space directions"} & {*header}
            grid = Grid.of_picture(size[::-1], spacing[::-1].tolist() if stated else None)
            directions = tuple(map(round, reader.GetDirection()))
            has_origin = {"offset", "origin", "position", "space origin"} & {*header}
            origin = (
                tuple(np.divide(reader.GetOrigin(), reader.GetSpacing())) if has_origin else None
            )
            return made(path, channels, grid, read, meaning, directions=directions, origin=origin)
        _check_orientation(reader, header, path)
        affine = np.eye(4)
        affine[:3, :3] = np.reshape(reader.GetDirection(), (dimensions, -1))[:3, :3] * spacing
        affine[:3, 3] = np.array(reader.GetOrigin()[:3]) * _unit_mm(header, path)
        grid = Grid(size[2::-1], LPS_TO_RAS @ affine[:, [2, 1, 0, 3]])
        return towards_ras(made(path, channels, grid, read, meaning))


def data_file(path: Path) -> Path | None:
    """The file with the values of a header that stands alone."""
    with reading(path):
        header, _ = _text_header(path)
    return path.parent / name if (name := _data_name(header)) else None


def _data_name(header: Mapping[str, str]) -> str:
    name = header.get("elementdatafile") or header.get("data file") or header.get("datafile", "")
    return "" if name.upper() == "LOCAL" else name


@contextlib.contextmanager
def _reader(path: Path, header: Mapping[str, str], header_bytes: int) -> Iterator[Any]:
    reader = _itk.ImageFileReader()
    reader.SetImageIO("NrrdImageIO" if _is_nrrd(path) else "MetaImageIO")
    with open(memfd_create("header"), "wb", buffering=0) as amended:
        reader.SetFileName(str(path))
        if _is_nrrd(path) and "time" in header.get("kinds", "").split():
            amended.write(_with_time_as_list(path, header, header_bytes))
            reader.SetFileName(f"/proc/self/fd/{amended.fileno()}")
        try:
            reader.ReadImageInformation()
        except RuntimeError as error:
            # The lines before the last trace ITK's own source files.
            raise ValueError(
                f"its header is not valid: {str(error).strip().splitlines()[-1]}"
            ) from None
        yield reader


def _with_time_as_list(path: Path, header: Mapping[str, str], header_bytes: int) -> bytes:
    """A header for the same values. ITK wants a direction in space for time, but not for a list."""
    with path.open("rb") as file:
        lines = file.read(header_bytes).splitlines()
    name = _data_name(header)
    own = {
        "kinds": header["kinds"].replace("time", "list"),
        "line skip": _skipped_lines(header) + (0 if name else len(lines)),
        "data file": (path.parent / (name or path.name)).absolute(),
    }
    replaced = (b"kinds:", b"line skip:", b"lineskip:", b"data file:", b"datafile:")
    kept = [each for each in lines if each and not each.lower().startswith(replaced)]
    return b"\n".join([*kept, *(os.fsencode(f"{key}: {own[key]}") for key in own), b""])


def _skipped_lines(header: Mapping[str, str]) -> int:
    return int(header.get("line skip") or header.get("lineskip", "0"))


def _is_nrrd(path: Path) -> bool:
    return path.suffix.lower() in (".nrrd", ".nhdr")


def _text_header(path: Path) -> tuple[dict[str, str], int]:
    """Its fields, with names in lower case, and its length."""
    header = {}
    with path.open("rb") as file:
        for line in itertools.islice(file, _HEADER_LINES_MAX):
            text = os.fsdecode(line.strip())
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


def _segment_names(header: Mapping[str, str]) -> dict[str, str]:
    """3D Slicer numbers each file's segments in the order in which they were drawn."""
    names = {}
    for key, name in header.items():
        if found := re.fullmatch(r"segment(\d+)_name", key):
            # Before it had layers, each segment was a channel.
            layer = int(header.get(f"segment{found[1]}_layer", found[1]))
            number = header.get(f"segment{found[1]}_labelvalue")
            layer = 0 if number and f"segment{found[1]}_layer" not in header else layer
            names[f"segment {int(number or 1)}" + (f" of layer {layer}" if layer else "")] = name
    return names


def _verify(path: Path, header: Mapping[str, str], header_bytes: int) -> None:
    """ITK stops short of the checksum, or prints a line and returns the damaged values."""
    is_gzip = header.get("encoding", "").lower() in ("gz", "gzip")
    if is_gzip or header.get("compresseddata", "").lower().startswith(("t", "1")):
        detached = data_file(path)
        content = detached.read_bytes() if detached else path.read_bytes()[header_bytes:]
        if is_gzip:
            _check_gzip(content.split(b"\n", _skipped_lines(header))[-1])
        else:
            zlib.decompress(content, zlib.MAX_WBITS | 32)


def _check_gzip(content: bytes) -> None:
    """A line break may follow the last member."""
    while content.strip(b"\0\r\n "):
        member = zlib.decompressobj(zlib.MAX_WBITS | 16)
        member.decompress(content)
        if not member.eof:
            raise ValueError("its compressed values are cut short")
        content = member.unused_data


def _read(path: Path, header: Mapping[str, str], header_bytes: int) -> Array:
    _verify(path, header, header_bytes)
    try:
        with _reader(path, header, header_bytes) as reader:
            image = reader.Execute()
    except RuntimeError:
        # For a MetaImage file that is cut short, ITK says that there is no such file.
        raise ValueError("its values are missing, cut short or damaged") from None
    spatial, components = image.GetSize()[2::-1], image.GetNumberOfComponentsPerPixel()
    values = _itk.GetArrayFromImage(image).reshape(-1, *spatial, components)
    values = np.moveaxis(values, -1, 1).reshape(-1, *spatial)
    slope = float(header.get("elementtointensityfunctionslope", 1))
    offset = float(header.get("elementtointensityfunctionoffset", 0))
    return np.asarray(values if (slope, offset) == (1, 0) else values * slope + offset)
