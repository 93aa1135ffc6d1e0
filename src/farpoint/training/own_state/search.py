"""Finds the objects that the researcher's code can change, and that can change what it does."""

import dis
import itertools
import math
import random
import types
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from functools import cache
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from farpoint.training import reachable
from farpoint.training.own_state import holders
from farpoint.training.own_state.holders import Holder

_SHARED = (torch.default_generator, np.random.mtrand._rand, random.random.__self__)  # type: ignore[attr-defined]
"""A run seeds these anew at each step."""


class Search:
    def __init__(
        self, roots: Mapping[str, Any], skipped: set[int], sites: Mapping[torch.device, str]
    ) -> None:
        """`skipped` has the ids of objects that are kept elsewhere."""
        self._sites = sites
        found = reachable.reachable(roots, self._edges)
        self._mentioned = reachable.mentioned_by(found)
        self.objects: dict[str, Any] = {}
        """By path. Those in `skipped` too, since other objects may refer to them."""
        self._globals: dict[int, set[str]] = {}
        self.writes_unseen = False
        """Whether the code writes through `.data`, which a tensor's version does not show."""
        seen = set(map(id, _SHARED))
        for path, value, keys in found:
            counts = keys <= self._mentioned or isinstance(value, holders.GENERATORS)
            is_new = id(value) not in seen and not isinstance(value, reachable.PLAIN)
            if counts and is_new:
                seen.add(id(value))
                self.objects[path] = value
                if reachable.is_own_function(value):
                    names, writes_unseen = _read_code(value.__code__)
                    self.objects.setdefault(f"{value.__module__} globals", value.__globals__)
                    self._globals.setdefault(id(value.__globals__), set()).update(names)
                    self.writes_unseen |= writes_unseen
        self.changeable = {path: x for path, x in self.objects.items() if id(x) not in skipped}
        self.iterators = [
            path
            for path, value in self.changeable.items()
            if {"next", "__next__"} & self._mentioned and holders.is_opaque_iterator(value)
        ]

    def holder_of(self, value: Any, copied_max: float) -> Holder | None:
        if id(value) in self._globals:
            return holders.Items(value, self._globals[id(value)])
        if holder := holders.holder_of_data(value, math.inf if self.writes_unseen else copied_max):
            return holder
        is_code = isinstance(value, type | types.FunctionType | types.ModuleType)
        is_own = reachable.is_own(value if is_code else type(value))
        is_closed = is_code or reachable.is_opaque(value) or holders.is_opaque_iterator(value)
        if is_closed and not is_own:
            return None
        mentioned, is_called = self._mentioned, callable(value) and not is_code
        is_stateful = _is_stateful(value)

        def counts(name: str) -> bool:
            is_public = not name.startswith("_")
            return is_stateful or name in mentioned or (is_called and is_public)

        return holders.Attributes(value, counts, has_slots=is_own and not is_code)

    def _edges(self, value: Any) -> Iterator[reachable.Edge]:
        if isinstance(value, list | tuple | deque):
            if len(value) <= holders.ENTERED_LENGTH_MAX:
                yield from ((f"[{at}]", each, None) for at, each in enumerate(value))
        elif isinstance(value, dict):
            # Code may compute its keys, so every one counts.
            for at, (key, each) in enumerate(list(value.items())):
                yield f"[{self._title(key, at)}]", each, None
        else:
            is_stateful = _is_stateful(value)
            for step, each, key in reachable.edges(value):
                yield step, each, None if is_stateful else key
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


def _is_stateful(value: Any) -> bool:
    """Schedules and optimizers, all of whose attributes count."""
    return hasattr(type(value), "load_state_dict") and not isinstance(value, nn.Module | Tensor)


@cache
def _read_code(code: types.CodeType) -> tuple[frozenset[str], bool]:
    """The globals that it uses, and whether it writes through an attribute named `data`."""
    instructions = list(dis.get_instructions(code))
    names = {each.argval for each in instructions if each.opname.endswith("_GLOBAL")}
    writes = any(
        each.opname == "STORE_ATTR" or _begins_write(following)
        for each, following in itertools.pairwise(instructions)
        if each.argval == "data" and each.opname.endswith("_ATTR")
    )
    inner = [_read_code(each) for each in code.co_consts if isinstance(each, types.CodeType)]
    return frozenset(names.union(*(x for x, _ in inner))), writes or any(x for _, x in inner)


def _begins_write(instruction: dis.Instruction) -> bool:
    """As in `.add_(`, `[:]` and `[...]`."""
    if instruction.opname == "LOAD_CONST":
        return instruction.argval in (None, ..., slice(None))
    return instruction.opname in ("LOAD_ATTR", "LOAD_METHOD") and instruction.argval.endswith("_")
