"""Undoes what the Trainer's own calls of `loss` change in Python, as those of `evaluate` do.

It is for one short stretch in one process, in which no object is replaced. Neither resuming nor
going back relies on it.
"""

import argparse
import contextlib
import copy
import functools
import gc
import io
import operator
import random
import re
import threading
import types
import weakref
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np
import torch
import xxhash
from torch import Tensor

import farpoint as fp
from farpoint.training.reachable import (
    PLAIN,
    Edge,
    Found,
    edges,
    is_opaque,
    is_own,
    is_own_function,
    names_in,
    reachable,
)

COPIED_BYTES_MAX = 64 << 20
_OF_THE_WORLD = (
    *(io.IOBase, threading.Thread, threading.Condition),
    *(type(threading.Lock()), type(threading.RLock())),
)
"""A library's object that holds one of these, such as a progress bar or a queue, is left alone."""
_DEPTH_OF_THE_WORLD = 3
_OF_THE_RESEARCHER = (types.SimpleNamespace, argparse.Namespace, torch.nn.Module)
_ABSENT = object()
DRAWS = re.compile("rand|rng|normal|uniform|choice|shuffle|perm|sample|bernoulli|nomial|poisson")

Undo = Callable[[], object]


class _LastingChangeError(Exception):
    pass


def found_from(roots: Mapping[str, Any]) -> list[Found]:
    return reachable(roots, all_edges)


@contextlib.contextmanager
def untouched(found: list[Found]) -> Iterator[None]:
    """Raises afterwards if something that training reads could not be set back."""
    undo = undoing(found)
    try:
        yield
    finally:
        undo()


def undoing(found: list[Found]) -> Callable[[], None]:
    """The function sets back whatever has changed since this call."""
    undos = [(x.path, y) for x in found if not isinstance(x.value, PLAIN) for y in _undos(x.value)]

    def undo_all() -> None:
        lasting = []
        for path, undo in undos:
            try:
                undo()
            except _LastingChangeError as change:
                lasting.append(f"{path} {change}")
        if lasting:
            raise fp.OperationFailed(
                f"a call of loss that is no step cannot be undone, so later steps may differ: "
                f"{lasting[0]}. Give evaluate a metric that leaves it alone"
            )

    return undo_all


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


def all_edges(value: Any) -> list[Edge]:
    if isinstance(value, dict):
        return [(f"[{_short(key)}]", each, None) for key, each in list(value.items())]
    if _keeps_a_gradient(value):
        return [] if value.grad is None else [(".grad", value.grad, None)]
    if isinstance(value, deque | set | frozenset):
        return [("[...]", each, None) for each in list(value)]
    if isinstance(value, functools._lru_cache_wrapper):
        return [*edges(value), *[("(...)", each, None) for each in _results_in(value)]]
    if _has_attributes(value):
        # All of them, so that a note of a hook is never set back without the hook.
        return [*edges(value), *[(f".{k}", each, None) for k, each in list(vars(value).items())]]
    is_worldly = hasattr(type(value), "__dict__") and _is_worldly(value)
    return [] if is_worldly else list(edges(value))


def _keeps_a_gradient(value: Any) -> bool:
    return isinstance(value, Tensor) and value.requires_grad and value.is_leaf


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
    elif isinstance(value, functools._lru_cache_wrapper):
        yield functools.partial(_take_out_of, value, dict(_entries_of(value)))
    if _keeps_a_gradient(value):
        yield from _of_names(value, ["grad"])
    if _has_attributes(value):
        yield functools.partial(_refill_mapping, vars(value), list(vars(value).items()))
    if is_own(type(value)):
        slots = (x for base in type(value).__mro__ for x in vars(base).values())
        yield from _of_names(value, [x.__name__ for x in slots if _is_slot(x)])


def _entries_of(cache: Any) -> dict[Any, Any]:
    """The cache's own dict, which has a result or a link to one for each key."""
    size, held = cache.cache_info().currsize, gc.get_referents(cache)
    # The results of a bounded one come before it.
    dicts = (x for x in reversed(held) if type(x) is dict and x is not vars(cache))
    return next(each for each in dicts if len(each) == size)


def _results_in(cache: Any) -> list[Any]:
    entries = _entries_of(cache)
    if cache.cache_info().maxsize is None:
        return list(entries.values())
    held = gc.get_referents(cache)
    return held[: next(at for at, each in enumerate(held) if each is entries)]


def _take_out_of(cache: Any, before: dict[Any, Any]) -> None:
    """A bounded cache copes with a key that has gone from its dict."""
    entries = _entries_of(cache)
    if not before:
        return cache.cache_clear()  # type: ignore[no-any-return]
    if cache.cache_info().maxsize is None:
        return _refill_mapping(entries, list(before.items()))
    is_whole = all(entries.get(key) is link for key, link in before.items())
    for key in entries.keys() - before.keys():
        del entries[key]
    if not is_whole and _may_draw(cache.__wrapped__):
        raise _LastingChangeError("has dropped a random entry to make room, and needs more")


def _may_draw(function: Any) -> bool:
    codes = [x.value.__code__ for x in reachable({"": function}) if is_own_function(x.value)]
    return any(DRAWS.search(name) for code in codes for name in code.co_names)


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
        if value.flags.writeable and value.nbytes <= COPIED_BYTES_MAX:
            yield functools.partial(np.copyto, value, copy.copy(value))
        elif (
            value.flags.writeable and not value.dtype.hasobject and not isinstance(value, np.memmap)
        ):
            yield _unchanged(lambda: value.ravel("K").view(np.uint8))
    elif value.is_cpu and value.layout is torch.strided and value.nbytes <= COPIED_BYTES_MAX:
        before = value.detach().clone()
        if not value.is_inference():
            yield (
                lambda: (
                    before.shape != value.shape or before.equal(value) or value.data.copy_(before)
                )
            )
    elif value.is_cpu and value.layout is torch.strided:
        yield _unchanged(lambda: value.new_empty(0).byte().set_(value.untyped_storage()).numpy())


def _unchanged(content: Callable[[], Any]) -> Undo:
    def check() -> None:
        if xxhash.xxh3_64_digest(content()) != before:
            raise _LastingChangeError("was written to, and is too large to keep a copy of")

    before = xxhash.xxh3_64_digest(content())
    return check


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
