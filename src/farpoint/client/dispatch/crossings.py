"""What a tensor that has crossed to another device would have been, had it stayed on the CPU.

There `to` gives the tensor itself, unless it is told to copy. Autocast casts a weight once, and
anything else at each use, which decides the precision in which their gradients are added.
"""

import dis
import enum
import functools
import sys
import weakref
from types import CodeType, FrameType

import torch

from farpoint.client import pytorch

_CALLS = ("CALL", "CALL_KW", "PRECALL")
_POSITIONS_BEFORE_COPY = 2


class Call(enum.Enum):
    MOVE = enum.auto()
    COPY = enum.auto()
    UNKNOWN = enum.auto()


_Tensors = weakref.WeakValueDictionary[int, torch.Tensor]
"""By id."""

moved_views: _Tensors = weakref.WeakValueDictionary()
made_by: dict[Call, _Tensors] = {call: weakref.WeakValueDictionary() for call in Call}
"""The copies of float32 tensors that need a gradient."""


def noted(source: torch.Tensor, moved: torch.Tensor) -> torch.Tensor:
    """`moved` has the source's type and layout."""
    is_view = pytorch.is_view(source) or id(source) in moved_views
    if source.dtype is not torch.float32 or not (is_view or source.requires_grad):
        return moved
    call = _current_call()
    if source.requires_grad:
        made_by[call][id(moved)] = moved
    if is_view and call is not Call.COPY:
        # The CPU's own autocast can be told in no other way.
        if moved.is_cpu and call is Call.MOVE and not source.requires_grad:
            return pytorch.tracked_view(moved)
        moved_views[id(moved)] = moved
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
