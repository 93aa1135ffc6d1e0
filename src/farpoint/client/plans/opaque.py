"""The way into the objects, written in C, that wrap or hide other state."""

import functools
import gc
import operator
import random
import types
import weakref
from collections import deque
from collections.abc import Hashable
from typing import Any

import numpy as np
import torch

from farpoint.client.plans.exact import Identity, frozen
from farpoint.client.plans.world import MAPPINGS, MISSING

CONTAINERS = (*MAPPINGS, list, set, deque, tuple)
GENERATORS = (torch.Generator, random.Random, np.random.RandomState, np.random.Generator)
UNTRACEABLE_DRAWS = frozenset(
    {"default_rng", "RandomState", "SeedSequence", "Random", "SystemRandom", "urandom", "secrets"}
    | {"fork_rng", "set_rng_state", "setstate"}
)
"""Names that make a generator or restore one, so that a draw changes no state that lasts."""
READERS = frozenset({operator.attrgetter, operator.methodcaller})
_VIEWS = frozenset({type({}.keys()), type({}.values()), type({}.items())})


def parts_of_wrapper(value: Any) -> list[Any] | None:
    """What an immutable wrapper refers to."""
    if value is MISSING:
        return []
    if type(value) in _VIEWS or type(value) is memoryview:
        return [value.obj] if type(value) is memoryview else gc.get_referents(value)
    match value:
        case types.MethodType():
            return [value.__func__, value.__self__]
        case types.BuiltinMethodType() | types.MethodWrapperType():
            return [value.__name__, value.__self__]
        case functools.partial():
            return [value.func, value.args, value.keywords]
        case staticmethod() | classmethod():
            return [value.__func__]
        case property():
            return [value.fget, value.fset]
        case functools.cached_property() | functools.partialmethod():
            return [value.func]
        case weakref.ref():
            return [value()]
    return None


def built_in_part(value: Any) -> Hashable:
    """What an instance holds outside its attributes, as a subclass of `float` does."""
    kind: Any = type(value)
    for base in (float, int, complex, str, bytes):
        if issubclass(kind, base):
            return base.__repr__(value)
    is_open = kind.__new__ is object.__new__ or issubclass(
        kind, (*CONTAINERS, types.SimpleNamespace)
    )
    return None if is_open else Identity(value)


def state_of_generator(value: Any) -> Any:
    match value:
        case torch.Generator():
            return lambda: frozen(value.get_state())
        case random.SystemRandom():
            return object
        case random.Random():
            return value.getstate
        case np.random.RandomState():
            return lambda: tuple(map(frozen, value.get_state()))
        case np.random.Generator():
            return lambda: repr(value.bit_generator.state)
    return None
