"""Undoes what the Trainer's own calls of `loss` change in Python, as those of `evaluate` do.

It is for one short stretch in one process, in which no object is replaced. Neither resuming nor
going back relies on it.
"""

import argparse
import contextlib
import copy
import functools
import io
import operator
import random
import threading
import types
import weakref
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor

from farpoint.training.reachable import (
    PLAIN,
    Edge,
    Found,
    edges,
    is_opaque,
    is_own,
    names_in,
    reachable,
)

_COPIED_BYTES_MAX = 64 << 20
_OF_THE_WORLD = (
    *(io.IOBase, threading.Thread, threading.Condition),
    *(type(threading.Lock()), type(threading.RLock())),
)
"""A library's object that holds one of these, such as a progress bar or a queue, is left alone."""
_DEPTH_OF_THE_WORLD = 3
_OF_THE_RESEARCHER = (types.SimpleNamespace, argparse.Namespace, torch.nn.Module)
_ABSENT = object()

Undo = Callable[[], object]


def found_from(roots: Mapping[str, Any]) -> list[Found]:
    return reachable(roots, _edges)


@contextlib.contextmanager
def untouched(found: list[Found]) -> Iterator[None]:
    undos = [
        undo for each in found if not isinstance(each.value, PLAIN) for undo in _undos(each.value)
    ]
    try:
        yield
    finally:
        for undo in undos:
            undo()


def iterator_among(found: list[Found]) -> str | None:
    """The path of one whose position can be neither read nor set."""
    paths = (
        each.path
        for each in found
        if isinstance(each.value, Iterator)
        and not (isinstance(each.value, (io.IOBase, *weakref.ProxyTypes)))
        and not is_own(type(each.value))
    )
    return next(paths, None)


def _edges(value: Any) -> list[Edge]:
    if isinstance(value, dict):
        return [(f"[{_short(key)}]", each, None) for key, each in list(value.items())]
    if isinstance(value, deque | set | frozenset):
        return [("[...]", each, None) for each in list(value)]
    if _has_attributes(value):
        # All of them, so that a note of a hook is never set back without the hook.
        return [*edges(value), *[(f".{k}", each, None) for k, each in list(vars(value).items())]]
    is_worldly = hasattr(type(value), "__dict__") and _is_worldly(value)
    return [] if is_worldly else list(edges(value))


def _short(key: Any) -> str:
    return repr(key) if isinstance(key, PLAIN) else "..."


def _is_worldly(value: Any, depth: int = _DEPTH_OF_THE_WORLD) -> bool:
    if isinstance(value, _OF_THE_WORLD):
        return True
    kind = type(value)
    is_other = isinstance(value, (type, *_OF_THE_RESEARCHER)) or is_opaque(value) or is_own(kind)
    if not depth or not kind.__dictoffset__ or is_other:
        return False
    return any(_is_worldly(each, depth - 1) for each in list(vars(value).values()))


def _has_attributes(value: Any) -> bool:
    is_special = isinstance(value, type | types.MethodType) or is_opaque(value)
    return bool(type(value).__dictoffset__) and not is_special and not _is_worldly(value)


def _undos(value: Any) -> Iterator[Undo]:
    if isinstance(value, dict):
        yield functools.partial(_refill_mapping, value, list(value.items()))
    elif isinstance(value, list | deque | set):
        yield functools.partial(_refill, value, list(value))
    elif isinstance(value, types.FunctionType) and is_own(value):
        yield from _of_function(value)
    elif isinstance(value, type) and is_own(value):
        for base in filter(is_own, value.__mro__):
            yield from _of_names(base, [name for name in vars(base) if not name.startswith("__")])
    elif isinstance(value, np.ndarray | Tensor):
        yield from _of_numbers(value)
    elif isinstance(value, torch.Generator):
        yield functools.partial(value.set_state, value.get_state())
    elif isinstance(value, np.random.RandomState):
        yield functools.partial(value.set_state, value.get_state(legacy=False))
    elif isinstance(value, np.random.Generator):
        yield functools.partial(setattr, value.bit_generator, "state", value.bit_generator.state)
    elif type(value) is random.Random:
        yield functools.partial(value.setstate, value.getstate())
    elif isinstance(value, functools._lru_cache_wrapper) and not value.cache_info().currsize:
        yield value.cache_clear
    if _has_attributes(value):
        yield functools.partial(_refill_mapping, vars(value), list(vars(value).items()))
    if is_own(type(value)):
        slots = (x for base in type(value).__mro__ for x in vars(base).values())
        yield from _of_names(value, [x.__name__ for x in slots if _is_slot(x)])


def _is_slot(member: Any) -> bool:
    return isinstance(member, types.MemberDescriptorType) and not member.__name__.startswith("__")


def _of_function(function: types.FunctionType) -> Iterator[Undo]:
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):
            yield functools.partial(setattr, cell, "cell_contents", cell.cell_contents)
    names, scope = set(names_in(function.__code__)), function.__globals__
    modules = [x for name in names if isinstance(x := scope.get(name), types.ModuleType)]
    for each in [scope, *map(vars, filter(is_own, modules))]:
        yield functools.partial(each.update, {name: each[name] for name in names & each.keys()})


def _of_names(owner: Any, names: list[str]) -> Iterator[Undo]:
    def read(name: str) -> Any:
        return vars(owner).get(name) if isinstance(owner, type) else getattr(owner, name, _ABSENT)

    def undo(name: str, value: Any) -> None:
        if read(name) is not value:
            delattr(owner, name) if value is _ABSENT else setattr(owner, name, value)

    return (functools.partial(undo, name, read(name)) for name in names)


def _of_numbers(value: Any) -> Iterator[Undo]:
    if isinstance(value, np.ndarray):
        if value.flags.writeable and value.nbytes <= _COPIED_BYTES_MAX:
            yield functools.partial(np.copyto, value, copy.copy(value))
    elif value.is_cpu and value.layout is torch.strided and value.nbytes <= _COPIED_BYTES_MAX:
        before = value.detach().clone()
        if not value.is_inference():
            yield (
                lambda: (
                    before.shape != value.shape or before.equal(value) or value.data.copy_(before)
                )
            )


def _refill_mapping(mapping: dict[Any, Any], items: list[tuple[Any, Any]]) -> None:
    now = list(mapping.items())
    if not _are_same([x for pair in now for x in pair], [x for pair in items for x in pair]):
        for key, _ in now:
            # Past a subclass's own methods, some of which refuse.
            _base_of(mapping).__delitem__(mapping, key)
        for key, value in items:
            _base_of(mapping).__setitem__(mapping, key, value)


def _base_of(mapping: dict[Any, Any]) -> Any:
    return next(each for each in type(mapping).__mro__ if each in (OrderedDict, dict))


def _refill(container: Any, items: list[Any]) -> None:
    if not _are_same(list(container), items):
        container.clear()
        (container.update if isinstance(container, set) else container.extend)(items)


def _are_same(some: list[Any], others: list[Any]) -> bool:
    return len(some) == len(others) and all(map(operator.is_, some, others))
