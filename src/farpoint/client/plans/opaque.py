"""The way into the objects, written in C, that wrap or hide other state."""

import functools
import gc
import io
import operator
import pickle
import random
import threading
import types
import weakref
from collections import deque
from collections.abc import Callable, Hashable
from typing import Any

import numpy as np
import torch

from farpoint.client.plans import source
from farpoint.client.plans.exact import Identity, frozen
from farpoint.client.plans.watches import MAPPINGS, MISSING

CONTAINERS = (*MAPPINGS, list, set, deque, tuple)
GENERATORS = (torch.Generator, random.Random, np.random.RandomState, np.random.Generator)
NEW_GENERATORS = frozenset(
    {"default_rng", "RandomState", "SeedSequence", "Random", "SystemRandom", "urandom", "secrets"}
)
UNTRACEABLE_DRAWS = NEW_GENERATORS | {"fork_rng", "set_rng_state", "setstate"}
"""Names that make a generator or restore one, so that a draw changes no state that lasts."""
READERS = frozenset({operator.attrgetter, operator.methodcaller})
MEMO: type = type(functools.cache(id))
WHOLE_RUNTIME_MODULES = frozenset({"collections", "queue", "configparser"})
OPEN_RUNTIME_MODULES = WHOLE_RUNTIME_MODULES | {"types", "argparse", "_thread"}
"""Their objects hold the user's values, and are guarded as the user's own are."""
_INERT_MODULES = frozenset(
    {"builtins", "types", "typing", "abc", "functools", "operator", "collections", "re", "struct"}
    | {"datetime", "zoneinfo", "json", "contextvars", "thread", "io", "queue", "socket", "select"}
    | {"sqlite3", "torch"}
)
"""Their compiled objects never change, or tell of it only through calls that a recording sees."""
_INERT_CLASSES = frozenset({"Decimal", "ufunc", "_ArrayFunctionDispatcher"})
_ARRAY_BYTES_MAX = 1 << 20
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


def is_small(array: Any) -> bool:
    """Whether its contents can be compared at each call."""
    return np.asarray(array).nbytes <= _ARRAY_BYTES_MAX


@functools.lru_cache(maxsize=4096)
def hides_state(kind: type) -> bool:
    """Whether its objects have a compiled part that may change."""
    compiled = [base for base in kind.__mro__ if _is_compiled(base)]
    if not compiled:
        return False
    base = kind if compiled[0].__name__ == "pybind11_object" else compiled[0]
    module = source.module_of(base).partition(".")[0].lstrip("_")
    if module == "builtins" and base.__flags__ & source.HEAP_TYPE:
        return True  # an extension's class that names no module
    is_scripted = module == "torch" and base.__name__ in ("ScriptModule", "ScriptObject")
    return is_scripted or not (module in _INERT_MODULES or base.__name__ in _INERT_CLASSES)


def _is_compiled(kind: type) -> bool:
    return kind.__basicsize__ > object.__basicsize__ and any(
        (type(member) is types.BuiltinFunctionType and member.__self__ is kind)
        or (
            type(member) in (types.WrapperDescriptorType, types.MethodDescriptorType)
            and member.__objclass__ is kind
        )
        for member in vars(kind).values()
    )


def is_cython_function(value: Any) -> bool:
    """The profile hook is not told of its calls."""
    return "cython_function" in type(value).__name__


def reader_of(value: Any) -> Callable[[], Hashable] | None:
    """For an object that hides state: a function that gives it all, if it is small."""
    for read in (_buffer_of, _pickle_of):
        try:
            if read(value) == read(value):
                return functools.partial(_or_unequal, read, value)
        except Exception:
            continue
    return None


def _or_unequal(read: Callable[[Any], bytes], value: Any) -> Hashable:
    try:
        return read(value)
    except Exception:
        return object()


def _buffer_of(value: Any) -> bytes:
    with memoryview(value) as view:
        # The names of a structure's fields lie between colons.
        has_addresses = not set("&PXOzZ").isdisjoint("".join(view.format.split(":")[::2]))
        if has_addresses or view.nbytes > _ARRAY_BYTES_MAX:
            raise BufferError
        return view.tobytes()


class _SmallFile(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > _ARRAY_BYTES_MAX:
            raise BufferError
        return super().write(data)


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if issubclass(type(value), torch.Tensor):
            raise pickle.PicklingError  # A pointer would be fetched.
        return NotImplemented


def _pickle_of(value: Any) -> bytes:
    _Pickler(file := _SmallFile(), pickle.HIGHEST_PROTOCOL).dump(value)
    return file.getvalue()


def attributes_of(value: Any) -> dict[str, Any] | None:
    """Its dictionary, found without running any code of its class."""
    base: Any = threading.local if isinstance(value, threading.local) else object
    try:
        attributes = base.__getattribute__(value, "__dict__")
    except AttributeError:
        return None
    return attributes if type(attributes) is dict else None


def contents_of_memo(memo: Any) -> tuple[dict[Any, Any], list[Any]]:
    """An `lru_cache`'s table, and its keys and results. With a size limit, the table holds links.

    The collector's view of it is its type, then each link's key, result and type, and last the
    table, the function, a marker, two types and its attributes, in an order that has varied.
    """
    parts, own = gc.get_referents(memo)[1:], vars(memo)
    table = next(each for each in reversed(parts) if type(each) is dict and each is not own)
    if memo.cache_info().maxsize is None:
        return table, [*table, *table.values()]
    links = parts[: 3 * len(table)]
    results = dict(zip(map(id, links[::3]), links[1::3], strict=True))
    return table, [*table, *(results[id(key)] for key in table)]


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
