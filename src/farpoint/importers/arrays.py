"""Arrays whose axis 0 is already the records: `.npy` and safetensors files."""

import json
import math
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import safetensors
import torch

from farpoint.errors import SetupError
from farpoint.importers.field import Field
from farpoint.importers.reading import reading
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


def read_npy(path: Path) -> Field:
    def rows(start: int, stop: int) -> torch.Tensor:
        # Mapped anew for each piece, so that the pages read so far leave this process.
        array = np.lib.format.open_memmap(path, mode="r")[start:stop]
        return torch.from_numpy(np.array(array, array.dtype.newbyteorder("="), order="C"))

    with reading(path):
        array = np.lib.format.open_memmap(path, mode="r")
    return _in_pieces(path, array.shape, array.dtype.name, rows)


def read_safetensors(path: Path) -> dict[str, Field]:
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


def _in_pieces(
    path: Path, shape: tuple[int, ...], dtype: str, rows: Callable[[int, int], torch.Tensor]
) -> Field:
    if dtype not in DTYPES:
        raise SetupError(f"{path} holds values of type {dtype}: save it as plain numbers")
    if not shape or 0 in shape:
        raise SetupError(f"{path} holds an array of shape {list(shape)}: axis 0 must hold records")
    step = max(PIECE_BYTES // (math.prod(shape[1:]) * DTYPES[dtype].itemsize), 1)

    def pieces() -> Iterator[tuple[Path, torch.Tensor]]:
        for start in range(0, shape[0], step):
            with reading(path):
                piece = rows(start, min(start + step, shape[0]))
            yield path, piece

    return Field(shape, DTYPES[dtype], pieces)
