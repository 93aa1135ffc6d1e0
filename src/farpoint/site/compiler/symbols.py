"""Finds functions that PyTorch's CPU library holds but does not export, in its ELF symbol table."""

import ctypes
import mmap
import struct
from collections.abc import Collection

import numpy as np

from farpoint.site.kernels.internals import library

_MAGIC = b"\x7fELF\x02\x01"
_SECTION = np.dtype("<u4, <u4, <u8, <u8, <u8, <u8, <u4, <u4, <u8, <u8")
_SYMBOL = np.dtype("<u4, u1, u1, <u2, <u8, <u8")
_SYMBOL_TABLE = 2
_EXPORTED = "cblas_sgemm_batch"
_COMPARED_BYTES, _PREFIX_LENGTH = 256, 5


def addresses(names: Collection[str]) -> dict[str, int]:
    """All of them, or none if the library is stripped or lacks one."""
    loaded = library("libtorch_cpu")
    if not (exported := getattr(loaded, _EXPORTED, None)):
        return {}
    with open(loaded._name, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        found = _functions(data, [_EXPORTED, *names]) if data[: len(_MAGIC)] == _MAGIC else {}
    if not found:
        return {}
    start = (ctypes.cast(exported, ctypes.c_void_p).value or 0) - found[_EXPORTED][0]
    # An upgrade may have replaced the file since it was loaded.
    if any(ctypes.string_at(start + at, len(code)) != code for at, code in found.values()):
        return {}
    return {name: start + found[name][0] for name in names}


def _functions(data: mmap.mmap, names: Collection[str]) -> dict[str, tuple[int, bytes]]:
    """Each one's address in the library, and the start of its code."""
    start, count = struct.unpack_from("<Q12xH", data, 0x28)
    sections = np.frombuffer(data[start : start + count * _SECTION.itemsize], _SECTION).tolist()
    tables = [section for section in sections if section[1] == _SYMBOL_TABLE]
    if not tables:
        return {}
    start, size, link = tables[0][4:7]
    symbols = np.frombuffer(data[start : start + size], _SYMBOL)
    start, size = sections[link][4:6]
    name_offsets, found = symbols["f0"].copy(), {}
    for name, offset in _offsets(data, start, start + size, names).items():
        for section, address, length in symbols[name_offsets == offset][
            ["f3", "f4", "f5"]
        ].tolist():
            at = address - sections[section][3] + sections[section][4]
            found[name] = address, data[at : at + min(length, _COMPARED_BYTES)]
    return found if len(found) == len(names) else {}


def _offsets(data: mmap.mmap, start: int, end: int, names: Collection[str]) -> dict[str, int]:
    """In a table of strings. One pass from its end finds all with the same first letters."""
    offsets: dict[str, int] = {}
    for prefix in {name[:_PREFIX_LENGTH] for name in names}:
        missing, at = {name for name in names if name.startswith(prefix)}, end
        while missing and (at := data.rfind(b"\0" + prefix.encode(), start, at)) >= 0:
            if (name := data[at + 1 : data.find(b"\0", at + 1)].decode()) in missing:
                missing.remove(name)
                offsets[name] = at + 1 - start
    return offsets
