"""Finds the objects that the researcher's code can change, and that can change what it does."""

import argparse
import dis
import io
import itertools
import math
import random
import socket
import threading
import types
import weakref
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from functools import cache
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from farpoint.training import reachable
from farpoint.training.own_state import holders
from farpoint.training.own_state.holders import Holder

_SHARED = (torch.default_generator, np.random.mtrand._rand, random.random.__self__)  # type: ignore[attr-defined]
"""A run seeds these anew at each step."""
_INNER = "<within a library>"
"""Marks what the researcher's code does not name, but a library's may use."""
_OF_EVERY_MODULE = vars(nn.Module()).keys() - {"training"}
_NAMESPACES = (types.SimpleNamespace, argparse.Namespace)
_OF_OUTPUT = (
    io.IOBase,
    socket.socket,
    threading.Thread,
    type(threading.Lock()),
    type(threading.RLock()),
)
_OUTPUT_DEPTH = 3
_kept_by_trainers: "weakref.WeakSet[Any]" = weakref.WeakSet()


def leave_to_trainer(optimizer_or_scheduler: Any) -> None:
    """The researcher's code may keep what it made for a site, but a snapshot has its state."""
    _kept_by_trainers.add(optimizer_or_scheduler)


def is_left_to_trainer(value: Any) -> bool:
    return isinstance(value, Optimizer | LRScheduler) and value in _kept_by_trainers


class Search:
    def __init__(
        self,
        roots: Mapping[str, Any],
        skipped: set[int],
        logs: set[int],
        sites: Mapping[torch.device, str],
    ) -> None:
        """`skipped` has the ids of objects that are kept elsewhere.

        `logs` has those of sequences that the run has changed. A long one is not looked into.
        """
        self._sites, self._logs = sites, logs
        found = reachable.reachable(roots, self._edges)
        self._mentioned = reachable.mentioned_by(found)
        self.objects: dict[str, Any] = {}
        """By path. Those in `skipped` too, since other objects may refer to them."""
        self._globals: dict[int, set[str]] = {}
        self.writes_unseen = False
        """Whether the code writes through `.data`, which a tensor's version does not show."""
        self._inner: set[str] = set()
        seen = set(map(id, _SHARED))
        self._computes_names = bool({"setattr", "vars", "__dict__"} & self._mentioned)
        named = self._mentioned | {_INNER}
        for path, value, keys in found:
            counts = keys <= named or isinstance(value, holders.GENERATORS)
            is_new = id(value) not in seen and not isinstance(value, reachable.PLAIN)
            if counts and is_new:
                seen.add(id(value))
                self.objects[path] = value
                if _INNER in keys:
                    self._inner.add(path)
                if reachable.is_own_function(value):
                    names, writes_unseen = _read_code(value.__code__)
                    self.objects.setdefault(f"{value.__module__} globals", value.__globals__)
                    self._globals.setdefault(id(value.__globals__), set()).update(names)
                    self.writes_unseen |= writes_unseen
        self.changeable = {path: x for path, x in self.objects.items() if id(x) not in skipped}
        self.iterators = [
            path
            for path, value in self.changeable.items()
            if path not in self._inner and holders.is_opaque_iterator(value)
        ]

    def holder_of(self, value: Any, copied_max: float) -> Holder | None:
        if is_left_to_trainer(value):
            return None
        if id(value) in self._globals:
            return holders.Items(value, self._globals[id(value)])
        if holder := holders.holder_of_data(value, math.inf if self.writes_unseen else copied_max):
            return holder
        is_code = isinstance(value, type | types.FunctionType | types.ModuleType)
        is_own = reachable.is_own(value if is_code else type(value))
        is_closed = is_code or reachable.is_opaque(value) or holders.is_opaque_iterator(value)
        if is_closed and not is_own:
            return None
        counts_all = not is_code and (self._computes_names or _runs_library_code(value))
        left_out = _OF_EVERY_MODULE if isinstance(value, nn.Module) else ()

        def counts(name: str) -> bool:
            return name not in left_out and (counts_all or self._names(value, name))

        return holders.Attributes(value, counts, has_slots=is_own and not is_code)

    def may_be_cache(self, path: str, key: Any) -> bool:
        """Whether only a library uses this, which probably makes it again if it is missing."""
        owner = self.objects.get(path)
        is_attribute = key and not holders.holder_of_data(owner) and _runs_library_code(owner)
        return path in self._inner or bool(is_attribute and not self._names(owner, key))

    def _names(self, owner: Any, name: str) -> bool:
        is_code = isinstance(owner, type | types.FunctionType | types.ModuleType)
        is_setting = callable(owner) and not is_code and not name.startswith("_")
        return is_setting or name in self._mentioned

    def _edges(self, value: Any) -> Iterator[reachable.Edge]:
        if isinstance(value, list | tuple | deque):
            if len(value) <= holders.LOG_LENGTH_MIN or id(value) not in self._logs:
                for at, each in enumerate(value):
                    if not isinstance(each, reachable.PLAIN):
                        yield f"[{at}]", each, None
        elif isinstance(value, dict):
            # Code may compute its keys, so every one counts.
            for at, (key, each) in enumerate(list(value.items())):
                yield f"[{self._title(key, at)}]", each, None
        elif not is_left_to_trainer(value):
            edges = list(reachable.edges(value))
            is_entered = any(key for _, _, key in edges) and _runs_library_code(value)
            yield from ((step, x, _INNER if key and is_entered else key) for step, x, key in edges)
            yield from _containers_of(value)

    def _title(self, key: Any, position: int) -> str:
        if isinstance(key, torch.device):
            return self._sites.get(key, str(key))
        return repr(key) if reachable.is_plain(key) else f"#{position}"


def _containers_of(value: Any) -> Iterable[reachable.Edge]:
    if isinstance(value, nn.Module):
        return [("._buffers", value._buffers, None)]
    if not reachable.is_own_function(value):
        return []
    cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
    found: list[reachable.Edge] = [(f".{name} cell", cell, None) for name, cell in cells]
    return found + [(f".{name}", each, name) for name, each in vars(value).items()]


def _runs_library_code(value: Any) -> bool:
    """That code is not read, so all of the object's attributes count.

    Not those of a progress bar or a log's writer, though: what has been shown cannot be set back.
    """
    if isinstance(value, (type, *_NAMESPACES)):
        return False
    kind: Any = type(value)
    return _has_library_base(kind) and not _holds_output(value, _OUTPUT_DEPTH)


@cache
def _has_library_base(kind: Any) -> bool:
    bases = [base for base in kind.__mro__ if base is not nn.Module]
    plain = ("builtins", "abc", "typing")
    return any(base.__module__ not in plain and not reachable.is_own(base) for base in bases)


def _holds_output(value: Any, depth: int) -> bool:
    if isinstance(value, _OF_OUTPUT):
        return True
    if not depth or isinstance(value, type | nn.Module) or reachable.is_opaque(value):
        return False
    inside = list(vars(value).values()) if type(value).__dictoffset__ else ()
    return any(_holds_output(each, depth - 1) for each in inside)


@cache
def _read_code(code: types.CodeType) -> tuple[frozenset[str], bool]:
    """The globals that it uses, and whether it writes through an attribute named `data`."""
    instructions = list(dis.get_instructions(code))
    names = {each.argval for each in instructions if each.opname.endswith("_GLOBAL")}
    writes = any(
        each.opname == "STORE_ATTR" or _may_begin_write(following)
        for each, following in itertools.pairwise(instructions)
        if each.argval == "data" and each.opname.endswith("_ATTR")
    )
    inner = [_read_code(each) for each in code.co_consts if isinstance(each, types.CodeType)]
    return frozenset(names.union(*(x for x, _ in inner))), writes or any(x for _, x in inner)


def _may_begin_write(instruction: dis.Instruction) -> bool:
    """Anything but `.item()` and the like, or `["scans"]`. It may be written under another name."""
    if instruction.opname == "LOAD_CONST":
        return not isinstance(instruction.argval, str)
    is_attribute = instruction.opname in ("LOAD_ATTR", "LOAD_METHOD")
    return not is_attribute or instruction.argval.endswith("_")
