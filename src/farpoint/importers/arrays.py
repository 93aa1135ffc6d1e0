"""Arrays whose axis 0 is already the records: `.npy`, `.npz` and safetensors files."""

import dataclasses
import fnmatch
import json
import math
import zipfile
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import IO, Any

import numpy as np
import safetensors
import torch

from farpoint.errors import SetupError
from farpoint.importers.field import Field, convert
from farpoint.importers.field_names import require_plain_array_names, require_plain_file_name
from farpoint.importers.grid import Array
from farpoint.importers.masks import require_whole
from farpoint.importers.options import Sources
from farpoint.importers.reading import reading
from farpoint.importers.screening import screened
from farpoint.wire.tensors import DTYPES

PIECE_BYTES = 16 << 20

_SAFETENSORS_TYPES = {
    "BOOL": "bool",
    "BF16": "bfloat16",
    "C64": "complex64",
    **{f"F{bits}": f"float{bits}" for bits in (16, 32, 64)},
    **{f"I{bits}": f"int{bits}" for bits in (8, 16, 32, 64)},
    **{f"U{bits}": f"uint{bits}" for bits in (8, 16, 32, 64)},
}


def read_arrays(sources: Sources, known: Collection[str] = ()) -> list[tuple[str, Field]]:
    """`known` has the fields of the dataset that the arrays are appended to."""
    named: list[tuple[str, Field]] = []
    for name, path in sources.paths:
        arrays = _arrays_in(path)
        unstated = [] if name else sorted(arrays.keys() - {*known, *sources.fields_named()})
        if unstated and path.suffix.lower() == ".npy":
            require_plain_file_name(path.stem, path)
        require_plain_array_names(unstated, path)
        keys = list(arrays)
        for pattern in sources.patterns.get(name or "", ()):
            keys = fnmatch.filter(keys, pattern)
        if not keys or (name and len(keys) > 1):
            raise SetupError(
                f"{path} holds {len(arrays)} arrays ({', '.join(arrays):.200}): give a file that "
                "has some, and to name a field pick just one with --match FIELD=NAME"
            )
        named += [(name or key, _screened(arrays[key], name or key, sources)) for key in keys]
    return named


def _arrays_in(path: Path) -> dict[str, Field]:
    match path.suffix.lower():
        case ".npy":
            return {path.stem: _read_npy(path)}
        case ".npz":
            return _read_npz(path)
        case ".safetensors":
            return _read_safetensors(path)
    raise SetupError(
        f"{path} is not a .npy, .npz or .safetensors file: give scans as the folder that holds "
        "them, and a table with --labels"
    )


def _screened(field: Field, name: str, sources: Sources) -> Field:
    non_finite, classes = sources.non_finite.get(name), sources.class_values(name)

    def pieces() -> Iterator[tuple[Path, torch.Tensor]]:
        for path, piece in field.pieces():
            values = (piece.float() if piece.dtype == torch.bfloat16 else piece).numpy()
            kept = screened(values, path, name, non_finite, classes)
            if name in sources.masks and name not in sources.units:
                require_whole(kept, path, name)
            given = piece if kept is values else torch.from_numpy(kept)
            if name in sources.inherited:
                _require_no_rounding(given, sources.dtypes[name], path, name)
            yield path, given

    return dataclasses.replace(field, pieces=pieces)


def _require_no_rounding(values: torch.Tensor, dtype: str, path: Path, name: str) -> None:
    """A dataset's type is not the steward's word that whole numbers may be rounded."""
    wanted = DTYPES[dtype]
    if values.dtype == wanted or values.is_complex() or not wanted.is_floating_point:
        return
    changed = values.double()[convert(values, wanted, path).to(values.dtype) != values]
    if (changed % 1 == 0).any():
        raise SetupError(
            f"{dtype}, the dataset's type, would round whole numbers in {path}: import the dataset "
            f"with --dtype {name}=int64 or float64, or give --dtype {name}={dtype} if that is meant"
        )


def _read_npz(path: Path) -> dict[str, Field]:
    # NumPy's own reader would load each array whole.
    with reading(path), zipfile.ZipFile(path) as archive:
        return {
            name.removesuffix(".npy"): _member(path, archive, name) for name in archive.namelist()
        }


def _member(path: Path, archive: zipfile.ZipFile, name: str) -> Field:
    with archive.open(name) as file:
        shape, is_fortran, dtype = _npy_header(file)
    step = _rows_a_piece(path, shape, dtype.name)

    def pieces() -> Iterator[tuple[Path, torch.Tensor]]:
        with reading(path):
            archive = zipfile.ZipFile(path)
        with archive, archive.open(name) as file:
            _npy_header(file)
            # In Fortran order no record is whole before the end.
            for start in range(0, shape[0], rows := shape[0] if is_fortran else step):
                part = (min(rows, shape[0] - start), *shape[1:])
                with reading(path):
                    flat = np.frombuffer(file.read(math.prod(part) * dtype.itemsize), dtype)
                    piece = _native(flat.reshape(part, order="F" if is_fortran else "C"))
                yield path, piece

    return Field(shape, DTYPES[dtype.name], pieces)


def _npy_header(file: IO[bytes]) -> tuple[tuple[int, ...], bool, np.dtype[Any]]:
    if np.lib.format.read_magic(file) == (1, 0):
        return np.lib.format.read_array_header_1_0(file)
    return np.lib.format.read_array_header_2_0(file)


def _native(array: Array) -> torch.Tensor:
    return torch.from_numpy(np.array(array, array.dtype.newbyteorder("="), order="C"))


def _read_npy(path: Path) -> Field:
    def rows(start: int, stop: int) -> torch.Tensor:
        # Mapped anew for each piece, so that the pages read so far leave this process.
        return _native(np.lib.format.open_memmap(path, mode="r")[start:stop])

    with reading(path):
        array = np.lib.format.open_memmap(path, mode="r")
    if path.stat().st_size > array.offset + array.nbytes:
        raise SetupError(
            f"{path} holds more than its first array, as after several saves to one open file: "
            "join the arrays, and save them once"
        )
    return _in_pieces(path, array.shape, array.dtype.name, rows)


def _read_safetensors(path: Path) -> dict[str, Field]:
    """Every tensor in the file, under its own name. The file's metadata is left behind."""
    with reading(path):
        # The library checks the header. It cannot stream: it gives NumPy no bfloat16, and its
        # mapping for PyTorch is writable, which the kernel refuses for a file larger than memory.
        with safetensors.safe_open(path, "numpy") as checked:
            names = checked.keys()
        with path.open("rb") as file:
            header = json.loads(file.read(int.from_bytes(file.read(8), "little")))
            start = file.tell()
    return {
        name: _tensor(path, entry["dtype"], tuple(entry["shape"]), start + entry["data_offsets"][0])
        for name in names
        for entry in [header[name]]
    }


def _tensor(path: Path, code: str, shape: tuple[int, ...], offset_bytes: int) -> Field:
    dtype = _SAFETENSORS_TYPES.get(code, code)

    def rows(start: int, stop: int) -> torch.Tensor:
        row_bytes = math.prod(shape[1:]) * DTYPES[dtype].itemsize
        count, offset = (stop - start) * row_bytes, offset_bytes + start * row_bytes
        content = torch.from_numpy(np.fromfile(path, np.uint8, count, offset=offset))
        return content.view(DTYPES[dtype]).view(stop - start, *shape[1:])

    return _in_pieces(path, shape, dtype, rows)


def _rows_a_piece(path: Path, shape: tuple[int, ...], dtype: str) -> int:
    if dtype not in DTYPES:
        raise SetupError(f"{path} holds values of type {dtype}: save it as plain numbers")
    if not shape or 0 in shape:
        raise SetupError(f"{path} holds an array of shape {list(shape)}: axis 0 must hold records")
    return max(PIECE_BYTES // (math.prod(shape[1:]) * DTYPES[dtype].itemsize), 1)


def _in_pieces(
    path: Path, shape: tuple[int, ...], dtype: str, rows: Callable[[int, int], torch.Tensor]
) -> Field:
    step = _rows_a_piece(path, shape, dtype)

    def pieces() -> Iterator[tuple[Path, torch.Tensor]]:
        for start in range(0, shape[0], step):
            with reading(path):
                piece = rows(start, min(start + step, shape[0]))
            yield path, piece

    return Field(shape, DTYPES[dtype], pieces)
