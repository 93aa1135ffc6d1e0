"""Sends libraries that choose an algorithm by `tensor.device.type` down their branch for the CPU.

In their code, and in that expression alone, a pointer's device is the CPU. The device itself, with
which they make new tensors, stays the site's.
"""

import dis
import functools
import itertools
import sys
from types import CodeType, ModuleType
from typing import Any

import torch
import wrapt

from farpoint.client import pytorch
from farpoint.client.pointer import Pointer

_LIBRARIES = ("kornia", "torchvision")
_CHECKING_LABELS = "_check_class_labels"
"""On the CPU it reads the extreme labels. The operation that follows fails on a bad one anyway."""
_CPU = torch.device("cpu")


def adapt_on_import() -> None:
    for library in _LIBRARIES:
        wrapt.register_post_import_hook(_adapt, library)


def _adapt(library: ModuleType) -> None:
    """Not before, since it makes every reading of a pointer's device slower."""
    Pointer.device = property(_device)  # type: ignore[assignment]


def _device(pointer: Pointer) -> Any:
    reader = sys._getframe().f_back
    is_library = reader and str(reader.f_globals.get("__package__")).startswith(_LIBRARIES)
    if reader and is_library and reader.f_lasti in _readings_of_type(reader.f_code):
        return _CPU
    return pytorch.TENSOR_DEVICE.__get__(pointer)


@functools.cache
def _readings_of_type(code: CodeType) -> frozenset[int]:
    """The offsets at which the code reads `.device`, only to read `.type` of it."""
    if code.co_name == _CHECKING_LABELS:
        return frozenset()
    steps = (step for step in dis.get_instructions(code) if step.opname != "EXTENDED_ARG")
    return frozenset(
        offset
        for one, following in itertools.pairwise(steps)
        if (one.argval, following.opname, following.argval) == ("device", "LOAD_ATTR", "type")
        # A frame's position may be that of the instruction's inline cache.
        for offset in range(one.offset, following.offset)
    )
