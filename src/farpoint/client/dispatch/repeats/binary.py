"""Where things lie in the installed PyTorch's C++, from its own headers and from live objects."""

import ctypes
import operator
import re
import sys
from pathlib import Path
from typing import Any

import torch

from farpoint.client import pytorch

RELEASES = ("2.11", "2.12", "2.13", "2.14")
"""Those on which the classes in `_pytorch.h` have been tested."""

_TAGS = ("None", "Tensor", "Double", "Int", "Bool", "String", "GenericList")
_FLAGS = (
    "userEnabledMkldnn",
    "deterministicMkldnn",
    "userEnabledNNPACK",
    "allowFP16ReductionCPU",
    "deterministicAlgorithms",
    "deterministicAlgorithmsWarnOnly",
    "deterministicFillUninitializedMemory",
)
_PRECISION = "_ZNK2at7Context16float32PrecisionENS_14Float32BackendENS_9Float32OpE"
_TENSOR_WORDS_MAX = 24


def is_known() -> bool:
    release = ".".join(torch.__version__.split(".")[:2])
    return sys.platform == "linux" and release in RELEASES and torch.compiled_with_cxx11_abi()


def library() -> int:
    """A handle that finds the symbols of all PyTorch's libraries."""
    return ctypes.CDLL(torch._C.__file__)._handle


def tags() -> list[int]:
    listed = _header("ATen/core/ivalue.h").partition("#define TORCH_FORALL_TAGS(_)")[2]
    return list(map(re.findall(r"_\((\w+)\)", listed.partition("\n\n")[0]).index, _TAGS))


def interpreter_methods() -> list[str]:
    """In the order of their table, where a destructor has two places."""
    declared = re.findall(r"\bvirtual [^(]*?(~?\w+)\(", _header("c10/core/impl/PyInterpreter.h"))
    return [name for name in declared for _ in range(1 + name.startswith("~"))]


def switch_getters() -> list[tuple[str, int, int]]:
    """The methods of `at::Context` behind `switches.snapshot`, each with two arguments."""
    context = _header("ATen/Context.h")

    def number(enumeration: str, member: str) -> int:
        listed = context.partition(f" {enumeration} {{")[2].partition("}")[0]
        return re.findall(r"\w+", listed).index(member)

    backend = number("Float32Backend", "MKLDNN")
    return [(f"_ZNK2at7Context{len(name)}{name}Ev", 0, 0) for name in _FLAGS] + [
        (_PRECISION, backend, number("Float32Op", kind)) for kind in ("MATMUL", "CONV", "RNN")
    ]


def offsets(tensor: torch.Tensor) -> tuple[int, int]:
    """Those of a `TensorImpl`'s Python object and of its dispatch keys."""
    words = (ctypes.c_uint64 * _TENSOR_WORDS_MAX).from_address(tensor._cdata)
    keys = pytorch.key_bits_of(tensor)
    return 8 * operator.indexOf(words, id(tensor)), 8 * operator.indexOf(words, keys)


def slot_offset(kind: type, name: str) -> int:
    probe: object = object.__new__(kind)
    setattr(probe, name, name)
    words = (ctypes.c_uint64 * (kind.__basicsize__ // 8)).from_address(id(probe))
    return 8 * operator.indexOf(words, id(name))


def dtype_number(dtype: Any) -> int:
    return ctypes.c_int8.from_address(id(dtype) + object.__basicsize__).value


def _header(path: str) -> str:
    package = Path(torch.__file__).parent
    header = package / "include" / path
    if not header.exists():
        # Conda keeps the headers beside the libraries, to which the package only links.
        header = (package / "lib" / "libc10.so").resolve().parents[1] / "include" / path
    return re.sub(r"//.*", "", header.read_text())
