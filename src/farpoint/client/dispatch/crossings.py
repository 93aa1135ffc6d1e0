"""What a tensor that has crossed to another device would have been, had it stayed on the CPU.

There `to` gives the tensor itself, unless it is told to copy. Autocast casts a weight once, and
anything else at each use, which decides the precision in which their gradients are added.
"""

import dis
import enum
import functools
import sys
from types import CodeType, FrameType
from typing import Any

import torch
from torch.utils.weak import WeakIdKeyDictionary

from farpoint.client import pytorch

_CALLS = ("CALL", "CALL_KW", "PRECALL")
_POSITIONS_BEFORE_COPY = 2


class Call(enum.Enum):
    MOVE = enum.auto()
    COPY = enum.auto()
    UNKNOWN = enum.auto()


calls: Any = WeakIdKeyDictionary()
"""What made each copy of a float32 tensor that needs a gradient."""
views: Any = WeakIdKeyDictionary()
"""The moved views."""


def noted(source: torch.Tensor, moved: torch.Tensor) -> torch.Tensor:
    """`moved` has the source's type and layout."""
    is_view = pytorch.is_view(source) or source in views
    if source.dtype is not torch.float32 or not (is_view or source.requires_grad):
        return moved
    call = _current_call()
    if source.requires_grad:
        calls[moved] = call
    if is_view and call is not Call.COPY:
        # The CPU's own autocast can be told in no other way.
        if moved.is_cpu and call is Call.MOVE and not source.requires_grad:
            return pytorch.tracked_view(moved)
        views[moved] = None
    return moved


def _current_call() -> Call:
    """PyTorch passes on the same arguments with and without `copy=True`, so the caller is read."""
    frame: FrameType | None = sys._getframe()
    while frame and str(frame.f_globals.get("__name__")).startswith("farpoint.client."):
        frame = frame.f_back
    return _call_at(frame.f_code, frame.f_lasti) if frame else Call.UNKNOWN


@functools.lru_cache(maxsize=4096)
def _call_at(code: CodeType, offset: int) -> Call:
    steps = [
        step
        for step in dis.get_instructions(code)
        if step.offset <= offset and step.opname != "EXTENDED_ARG"
    ]
    call = steps[-1]
    if call.opname not in _CALLS:
        return Call.UNKNOWN
    if call.opname == "CALL" and steps[-2].opname == "PRECALL":
        steps.pop()
    has_names = call.opname == "CALL_KW" or steps[-2].opname == "KW_NAMES"
    names = code.co_consts[steps[-2].arg or 0] if has_names else ()
    if "copy" not in names:
        is_short = (call.arg or 0) - len(names) <= _POSITIONS_BEFORE_COPY
        return Call.MOVE if is_short else Call.UNKNOWN
    values = steps[-2 - len(names) : -2][names.index("copy") :]
    if any(step.opname != "LOAD_CONST" or step.is_jump_target for step in values):
        return Call.UNKNOWN
    return Call.COPY if values[0].argval else Call.MOVE
