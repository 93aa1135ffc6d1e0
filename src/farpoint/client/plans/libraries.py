"""Follows an installed package's code by name, to its own settings and to the user's options.

Names lead to far more code than ever runs. So a package's data is taken only to a small depth,
and what cannot be guarded there stops no plan. What the user's code names is taken in full, and
so is what the code that ran in a recording names.
"""

import contextvars
import functools
import math
import types
from collections import deque
from collections.abc import Callable, Hashable, Iterable
from typing import Any

import numpy as np
import torch

from farpoint.client.plans import opaque, source
from farpoint.client.plans.exact import ARRAYS, Identity, frozen, is_local_tensor, is_plain
from farpoint.client.plans.watches import MISSING, views_of
from farpoint.client.plans.world import World
from farpoint.client.pointer import Pointer

ENTRANCES = frozenset({"forward", "__call__"})
"""Methods that run without being named."""
_LAYERS = ("torch.nn.modules.", "torch.nn.functional")
"""The part of PyTorch whose functions are followed, since users replace some of them."""
_DEPTH_MAX = 3
_IN_FULL = -math.inf
"""A depth that never reaches that limit."""
_HOLDERS = frozenset({"types", "argparse", "_thread"})
"""The standard modules whose objects serve as settings."""
_HANDED_BACK = (Pointer, contextvars.ContextVar, *opaque.GENERATORS)


def is_third_party(module: str) -> bool:
    """For a library. Python, NumPy and PyTorch read no options from an object of the user's."""
    return not source.is_runtime(module) and module.partition(".")[0] not in ("torch", "numpy")


def module_of(owner: Any) -> str:
    """For a class, a module or a function."""
    if type(owner) is types.FunctionType:
        return owner.__globals__.get("__name__") or ""
    return source.module_of(owner) if isinstance(owner, type) else str(vars(owner).get("__name__"))


class Survey:
    def __init__(
        self,
        world: World,
        tokens: list[Hashable],
        handed_back: deque[Any],
        is_library: Callable[[str], bool],
    ) -> None:
        """`handed_back` receives what is to be guarded in full, such as the user's own objects."""
        self.names: set[str] = set()
        """All that third parties' code names."""
        self.names_that_ran: set[str] = set()
        self.lent: set[int] = set()
        """The `id` of each object of the user's that a package keeps."""
        self._ran: set[types.CodeType] = set()
        self._opened: set[types.FunctionType] = set()
        self._is_retracing = False
        self._world, self._tokens, self._handed_back = world, tokens, handed_back
        self._is_library = is_library
        self._taken: dict[tuple[int, str, float], Any] = {}
        self._entered: dict[tuple[int, bool], Any] = {}
        self._followed: set[tuple[types.FunctionType, type | None]] = set()
        self._pending: list[tuple[types.FunctionType, type | None]] = []

    def follow(self, function: types.FunctionType) -> None:
        self._enqueue(function, None)
        self._drain()

    def retrace(self, runs: list[tuple[types.CodeType, dict[str, Any], type | None]]) -> None:
        """Take what this code names. Whatever it called is in the list too."""
        self._ran.update(code for code, _, _ in runs)
        self._is_retracing = True
        for code, scope, kind in runs:
            self.names_that_ran |= names_in(code)
            self._take_named(names_in(code) | {code.co_name}, scope, kind, _IN_FULL)
        self._is_retracing = False

    def read(self, owner: Any, names: Iterable[str]) -> list[Any]:
        """Take these members of a class or module. Gives the classes and modules among them."""
        found = self._take_members(owner, frozenset(names), _IN_FULL)
        self._drain()
        return [each for each in found if isinstance(each, type | types.ModuleType)]

    def _enqueue(self, function: types.FunctionType, kind: type | None) -> None:
        module = module_of(function)
        if not self._is_library(module):
            self._handed_back.append(function)
            return
        if function.__code__ in self._ran and function not in self._opened:
            self._open(function)
        if not self._is_retracing and (function, kind) not in self._followed:
            self._followed.add((function, kind))
            if is_third_party(module) or module.startswith(_LAYERS):
                self._pending.append((function, kind))
            if type(inner := vars(function).get("__wrapped__")) is types.FunctionType:
                self._enqueue(inner, kind)

    def _open(self, function: types.FunctionType) -> None:
        """A decorator may keep its cache in a cell, a default or an attribute."""
        self._opened.add(function)
        values = [function.__defaults__, function.__kwdefaults__, vars(function)]
        for cell in function.__closure__ or ():
            values += self._world.watch_attributes(cell, ["cell_contents"])
        for value in values:
            self._enter(value, _IN_FULL)

    def _drain(self) -> None:
        while self._pending:
            function, kind = self._pending.pop()
            self._take_named(names_in(function.__code__), function.__globals__, kind, 0)

    def _take_named(
        self, names: frozenset[str], scope: dict[str, Any], kind: type | None, depth: float
    ) -> None:
        is_foreign = is_third_party(scope.get("__name__") or "")
        if is_foreign:
            self.names |= names
        if kind:
            self._take_members(kind, names, depth)
        own = sorted(scope.keys() & names)
        found = self._take(scope, scope, own, None, depth if is_foreign else _DEPTH_MAX)
        seen = set()
        while found:
            owner = found.pop()
            is_owner = issubclass(type(owner), types.ModuleType) or (
                is_foreign and issubclass(type(owner), type)
            )
            if is_owner and id(owner) not in seen:
                seen.add(id(owner))
                found += self._take_members(owner, names, depth)

    def _take_members(self, owner: Any, names: frozenset[str], depth: float) -> list[Any]:
        kind = owner if isinstance(owner, type) else None
        owners = [
            each
            for each in (kind.__mro__ if kind else (owner,))
            if self._is_library(module := module_of(each)) and not source.is_runtime(module)
        ]
        found, inherited = [], set[str]()
        # Bases first: a name that one of them has may later be set on its subclass.
        for each in reversed(owners):
            members = vars(each)
            inherited |= members.keys() & names
            if not (kind and _is_immutable(each)):
                own_depth = depth if is_third_party(module_of(each)) else _DEPTH_MAX
                found += self._take(each, members, sorted(inherited), kind, own_depth)
        return found

    def _take(
        self, owner: Any, members: Any, names: list[str], kind: type | None, depth: float
    ) -> list[Any]:
        found = []
        for name in names:
            value = members.get(name, MISSING)
            function = _function_in(value)
            if function:
                self._enqueue(function, kind)
            found.append(value)
            is_guarded = depth < _DEPTH_MAX or function or value is MISSING or callable(value)
            if is_guarded and (id(owner), name, depth) not in self._taken:
                self._taken[id(owner), name, depth] = owner
                self._world.watch_entry(members, name)
                self._enter(value, depth)
        return found

    def _enter(self, value: Any, depth: float) -> None:
        kind = type(value)
        if is_plain(value):
            self._tokens.append(frozen(value))
            return
        is_code = issubclass(kind, type | types.ModuleType | types.FunctionType)
        module, is_in_full = module_of(value if is_code else kind), depth == _IN_FULL
        self._tokens.append(Identity(value))
        if not self._is_library(module) or issubclass(kind, _HANDED_BACK) or _is_data(value):
            self._handed_back.append(value)
            self.lent.add(id(value))
        elif is_code:
            if kind is types.FunctionType and value.__code__ in self._ran and is_in_full:
                self._enqueue(value, None)
        elif is_in_full and _needs_the_whole_walk(kind, module):
            self._handed_back.append(value)
        elif depth < _DEPTH_MAX and (id(value), is_in_full) not in self._entered:
            self._entered[id(value), is_in_full] = value
            contents = self._contents(value, kind, module)
            self._tokens.append(len(contents))
            for each in contents:
                self._enter(each, depth + 1)

    def _contents(self, value: Any, kind: type, module: str) -> list[Any]:
        if issubclass(kind, dict):
            return [*views_of(value)[0], *self._world.watch_whole(value)]
        if kind in (list, set, deque):
            return self._world.watch_whole(value)
        if kind is tuple:
            return list(value)
        is_holder = module in _HOLDERS or is_third_party(module)
        if is_holder and (kind.__dictoffset__ or module == "_thread"):
            attributes = opaque.attributes_of(value)
            return self._contents(attributes, dict, module) if attributes is not None else []
        return []


def _needs_the_whole_walk(kind: type, module: str) -> bool:
    """Whether an object may keep state where `Survey._contents` does not look."""
    if opaque.hides_state(kind) or issubclass(kind, np.ndarray | functools.partial):
        return True
    if hasattr(kind, "__next__") or kind is opaque.MEMO:
        return True
    if is_third_party(module):
        return any(vars(base).get("__slots__") for base in kind.__mro__)
    is_standard = source.is_runtime(module) and module not in _HOLDERS | {"builtins", "typing"}
    return is_standard and not issubclass(kind, dict | deque)


def _is_data(value: Any) -> bool:
    is_small_array = type(value) in ARRAYS and opaque.is_small(value)
    return is_small_array or (type(value) is torch.Tensor and is_local_tensor(value))


def _is_immutable(kind: type) -> bool:
    return bool(kind.__flags__ & 1 << 8)  # Py_TPFLAGS_IMMUTABLETYPE


def _function_in(member: Any) -> types.FunctionType | None:
    if type(member) is property:
        member = member.fget
    elif type(member) in (staticmethod, classmethod):
        member = member.__func__
    return member if type(member) is types.FunctionType else None


@functools.lru_cache(maxsize=16384)
def names_in(code: types.CodeType) -> frozenset[str]:
    names = set(code.co_names)
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            names |= names_in(constant)
        elif isinstance(constant, str) and constant.isidentifier():
            names.add(constant)
    return frozenset(names)
