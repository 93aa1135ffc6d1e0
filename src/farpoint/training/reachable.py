"""Finds what the researcher's functions can reach: their own code, its values, and generators.

It follows closures, defaults, named globals, attributes and containers. It does not read
libraries' code, or enter a session.
"""

import csv
import functools
import importlib.metadata
import inspect
import logging
import site
import sys
import sysconfig
import types
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor, nn

_OBJECTS_MAX = 200_000
"""The search goes breadth first, and ends after this many."""
PLAIN = (bool, int, float, complex, str, bytes, type(None), range, np.generic)
_LIBRARIES = (sysconfig.get_path("stdlib"), site.getusersitepackages(), *site.getsitepackages())
_LIBRARY_FOLDERS = frozenset(("site-packages", "dist-packages"))
_NOT_IN_A_STEP = frozenset(
    f"__{name}__"
    for names in (
        "init post_init new del init_subclass repr str getstate setstate",
        "eq lt le gt ge hash setattr delattr replace",
    )
    for name in names.split()
)
"""Special methods that make or describe an object. Dataclasses' own name every field."""
_HOOKS = ("_forward_pre_hooks", "_forward_hooks", "_backward_pre_hooks", "_backward_hooks")


class Found(NamedTuple):
    path: str
    value: Any
    keys: frozenset[str]
    """Names on the way to it that matter only if code mentions them, as a setting's does."""


Edge = tuple[str, Any, str | None]


def reachable(
    roots: Mapping[str, Any], edges_of: Callable[[Any], Iterable[Edge]] | None = None
) -> list[Found]:
    """Paths are the same in every process that runs the same program.

    By default a sequence of plain values is one value. With `edges_of` it is looked into.
    """
    found = [Found(name, root, frozenset()) for name, root in roots.items()]
    waiting, seen = deque(found), {id(root) for root in roots.values()}
    while waiting and len(found) < _OBJECTS_MAX:
        path, value, keys = waiting.popleft()
        for step, child, key in (edges_of or edges)(value):
            is_leaf = isinstance(child, PLAIN) if edges_of else is_plain(child)
            if is_leaf or id(child) not in seen:
                found.append(Found(path + step, child, keys | {key} if key else keys))
                if not is_leaf:
                    seen.add(id(child))
                    waiting.append(found[-1])
    return found


def mentioned_by(found: list[Found], given: Iterable[str] = ()) -> set[str]:
    """These names, and those in the researcher's functions that are themselves named."""
    functions = [each for each in found if is_own_function(each.value)]
    mentioned = set(given)
    while used := [each for each in functions if each.keys <= mentioned]:
        functions = [each for each in functions if not each.keys <= mentioned]
        mentioned.update(name for each in used for name in names_in(each.value.__code__))
    return mentioned


def is_plain(value: Any) -> bool:
    if type(value) in (list, tuple, set, frozenset):
        return all(map(is_plain, value))
    return isinstance(value, PLAIN)


def is_own(value: Any) -> bool:
    """Whether the researcher wrote this function, class or module."""
    name = value.__name__ if isinstance(value, types.ModuleType) else value.__module__
    if name == "__main__" or name not in sys.modules:
        return True
    file = getattr(sys.modules[name], "__file__", None)
    return bool(file) and not _is_installed(str(file)) and not _is_farpoint(name)


def is_own_function(value: Any) -> bool:
    return isinstance(value, types.FunctionType) and is_own(value)


def is_opaque(value: Any) -> bool:
    """Whether the search leaves this object's attributes alone."""
    is_ours = _is_farpoint(type(value).__module__)
    return is_ours or isinstance(value, Tensor | types.ModuleType | logging.Logger)


def names_in(code: types.CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from names_in(constant)
        elif isinstance(constant, str):
            yield constant


@functools.cache
def _is_installed(file: str) -> bool:
    """Libraries also come by PYTHONPATH: from `pip install --target`, or a cluster's modules."""
    path = Path(file)
    return file.startswith(_LIBRARIES) or any(
        folder.name in _LIBRARY_FOLDERS or path.relative_to(folder).as_posix() in _recorded(folder)
        for folder in path.parents
    )


@functools.cache
def _recorded(folder: Path) -> frozenset[str]:
    """The files that installers put under a folder. An editable project's are not among them."""
    packages = importlib.metadata.distributions(path=[str(folder)])
    lines = (line for each in packages for line in (each.read_text("RECORD") or "").splitlines())
    return frozenset(row[0] for row in csv.reader(lines) if row)


def _is_farpoint(module: str) -> bool:
    return module.partition(".")[0] == "farpoint"


def edges(value: Any) -> Iterable[Edge]:
    if isinstance(value, types.FunctionType):
        return _of_function(value)
    if isinstance(value, types.MethodType):
        return [(".__self__", value.__self__, None), (".__func__", value.__func__, None)]
    if isinstance(value, types.BuiltinMethodType):
        return [(".__self__", value.__self__, None)]
    if isinstance(value, functools.partial):
        keywords = [(f".{key}", each, None) for key, each in value.keywords.items()]
        return [(".func", value.func, None), (".args", value.args, None), *keywords]
    if isinstance(value, staticmethod | classmethod):
        return [(".__func__", value.__func__, None)]
    if isinstance(value, property):
        return [(".fget", value.fget, None)]
    if isinstance(value, list | tuple):
        return [(f"[{at}]", each, None) for at, each in enumerate(value)]
    if isinstance(value, dict):
        items = [(key, each) for key, each in list(value.items()) if is_plain(key)]
        return [(f"[{key!r}]", each, key if isinstance(key, str) else None) for key, each in items]
    if isinstance(value, type):
        return _of_class(value)
    return [] if is_opaque(value) else _of_object(value)


def _of_function(function: types.FunctionType) -> Iterator[Edge]:
    code = function.__code__
    named = dict(function.__kwdefaults__ or {})
    named |= zip(
        code.co_varnames[: code.co_argcount][::-1],
        (function.__defaults__ or ())[::-1],
        strict=False,
    )
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        try:
            named[name] = cell.cell_contents
        except ValueError:
            continue
    names = list(names_in(code)) if is_own(function) else []
    named = {key: function.__globals__[key] for key in names if key in function.__globals__} | named
    for name, value in named.items():
        yield f".{name}", value, None
        if isinstance(value, types.ModuleType) and is_own(value):
            members = vars(value)
            yield from ((f".{name}.{key}", members[key], None) for key in names if key in members)


def _of_class(kind: type) -> Iterator[Edge]:
    for base in kind.__mro__:
        own = is_own(base)
        for name, member in vars(base).items():
            is_called = name == "forward" or (
                name.startswith("__") and inspect.isfunction(member) and name not in _NOT_IN_A_STEP
            )
            if own and (is_called or not name.startswith("__")):
                yield f".{base.__name__}.{name}", member, None if is_called else name
            # MONAI's transforms share a generator that belongs to their base class.
            elif isinstance(member, np.random.RandomState | np.random.Generator):
                yield f".{name}", member, name


def _of_object(value: Any) -> Iterator[Edge]:
    kind = type(value)
    yield ".__class__", kind, None
    slots = [name for name, slot in vars(kind).items() if inspect.ismemberdescriptor(slot)]
    attributes: dict[str, Any] = {
        name: getattr(value, name, None) for name in slots if is_own(kind)
    }
    attributes |= vars(value) if kind.__dictoffset__ else {}
    if isinstance(value, nn.Module):
        for group in _HOOKS:
            hooks = enumerate(attributes.get(group, {}).values())
            yield from ((f".{group}[{at}]", hook, None) for at, hook in hooks)
        attributes = {key: each for key, each in attributes.items() if not key.endswith("hooks")}
        for group in ("_modules", "_buffers", "_parameters"):
            attributes |= attributes.pop(group, {})
    for name, each in attributes.items():
        # A library's code is not read, so all the public settings of what it calls count.
        counts = callable(value) and not name.startswith("_")
        yield f".{name}", each, None if counts else name
