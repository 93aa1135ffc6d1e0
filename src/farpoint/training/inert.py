"""Tells a report that only writes a log from one that a resumed run has to call again.

An inert report names only known kinds of objects and libraries, and has changed none of them. It
shares nothing with training, and cannot stop it.
Whatever is in doubt is called again.
"""

import argparse
import dis
import functools
import io
import itertools
import os
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch
import xxhash
from torch import Tensor, nn

from farpoint.training.fingerprint import of_tensor
from farpoint.training.kept_local import named_tensors
from farpoint.training.owned_generators import states_of
from farpoint.training.reachable import (
    PLAIN,
    is_opaque,
    is_own,
    is_own_function,
    is_plain,
    mentioned_by,
    reachable,
)
from farpoint.training.timeline import Timeline
from farpoint.training.untouched import DRAWS, found_from

_SEEN_THROUGH = (
    *(*PLAIN, list, tuple, dict, set, frozenset, types.SimpleNamespace, argparse.Namespace),
    *(type, types.FunctionType, types.MethodType, types.BuiltinFunctionType, functools.partial),
    *(staticmethod, classmethod, property, os.PathLike, torch.device),
)
_FOR_LOGS = frozenset(
    name
    for names in (
        "builtins io _io os posixpath pathlib sys time datetime json csv logging",
        "math statistics contextlib types argparse farpoint",
    )
    for name in names.split()
)
"""Libraries that keep nothing of what a report gives them."""
_OF_TRAINING = (nn.Module, torch.optim.Optimizer)


def state_of(report: Callable[..., Any]) -> list[Any]:
    """It is equal before and after calls that change nothing."""
    found = found_from({"report": report})
    return [states_of(found), *((path, _outline(value)) for path, value, _ in found)]


def python_of(model: nn.Module) -> list[Any]:
    """All that it reaches, besides its mode and the values of parameters and buffers."""
    weights = {id(each) for _, each in named_tensors(model)}
    found = [
        x
        for x in found_from({"model": model})
        if not x.path.endswith((".training", "['training']"))
    ]
    return [states_of(found), *(_outline(x.value) for x in found if id(x.value) not in weights)]


def may_act(report: Callable[..., Any], timeline: Timeline) -> bool:
    found = reachable({"report": report})
    mentioned = mentioned_by(found)
    named: list[Any] = [each.value for each in found if each.keys <= mentioned]
    line_numbers = {id(x) for each in named for x in _line_numbers_of(each)}
    groups = [x for each in timeline.members.values() for x in each.learner.optimizer.param_groups]
    of_steps = {id(each.value) for each in found_from(timeline.roots() | {"groups": groups})}
    return any(
        isinstance(each, _OF_TRAINING)
        or (_may_hide_state(each) and id(each) not in line_numbers)
        or (is_own_function(each) and any(_acts_of(each.__code__)))
        or (id(each) in of_steps and _is_mutable(each))
        for each in named
    )


def _may_hide_state(value: Any) -> bool:
    """A library's object, such as a table or a queue, may change where no search looks."""
    if isinstance(value, io.IOBase):
        return not isinstance(getattr(value, "name", None), str | int | os.PathLike)
    if isinstance(value, types.ModuleType | types.FunctionType | type) and not is_own(value):
        name = value.__name__ if isinstance(value, types.ModuleType) else value.__module__
        return name.partition(".")[0] not in _FOR_LOGS
    is_known = isinstance(value, _SEEN_THROUGH) or is_opaque(value) or is_own(type(value))
    return not is_known


def _line_numbers_of(value: Any) -> list[Any]:
    """The private counters of an object that writes a file."""
    own = vars(value) if is_own(type(value)) and hasattr(value, "__dict__") else {}
    files = [x for x in own.values() if isinstance(x, io.IOBase) and not _may_hide_state(x)]
    return [x for k, x in own.items() if files and k[0] == "_" and type(x) is itertools.count]


def _acts_of(code: types.CodeType) -> Iterator[bool]:
    for each in dis.get_instructions(code):
        yield each.opname == "RAISE_VARARGS" and bool(each.arg)
        yield each.opname == "STORE_GLOBAL"
        yield each.opname == "STORE_DEREF" and each.argval in code.co_freevars
    yield any(
        name in ("environ", "exit", "setattr") or DRAWS.search(name) for name in code.co_names
    )
    for inner in code.co_consts:
        yield from _acts_of(inner) if isinstance(inner, types.CodeType) else ()


def _is_mutable(value: Any) -> bool:
    if isinstance(value, Tensor | list | set):
        return True
    is_code = isinstance(value, type | types.FunctionType | types.BuiltinFunctionType)
    is_fixed = isinstance(value, tuple | torch.device | torch.dtype) or is_plain(value)
    return not (is_code or is_fixed or is_opaque(value))


def _outline(value: Any) -> Any:
    if isinstance(value, Tensor) and value.is_cpu:
        return of_tensor(value)
    if isinstance(value, np.ndarray | bytearray):
        return xxhash.xxh3_64_digest(np.asarray(value).tobytes())
    if isinstance(value, PLAIN):
        return repr(value)
    return type(value), sys.getsizeof(value) if type(value).__module__ == "array" else None
