"""Walks from a function to all the state that it can reach, and takes a `World` of it.

Containers, modules, optimizers and other libraries' objects are taken whole. Of globals, classes
and the user's other objects, only what the reachable code names is taken, so that a loop's own
counters and logs disturb no plan.
"""

import functools
import io
import random
import sys
import types
import weakref
from collections import deque
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import torch

from farpoint.client.plans import pytorch, source
from farpoint.client.plans.exact import (
    ARRAYS,
    PLAIN,
    Fingerprints,
    Identity,
    frozen,
    is_local_tensor,
    is_plain,
)
from farpoint.client.plans.optimizers import is_stock, is_tunable
from farpoint.client.plans.world import MAPPINGS, MISSING, World, storage_key
from farpoint.client.pointer import Pointer

OWN_ATTRIBUTE = "_farpoint_plans"
"""Where an instance keeps the plans of its methods."""
VALUES_MAX = 500_000
_ARRAY_BYTES_MAX = 1 << 20
_REFLECTION = frozenset({"getattr", "setattr", "vars", "attrgetter", "asdict", "__dict__"})
_NEVER_CALLED = frozenset({"__init__", "__repr__", "__new__", "__setstate__", "__getstate__"})
_WHOLE_RUNTIME_MODULES = frozenset({"collections", "queue"})
_OPEN_RUNTIME_MODULES = _WHOLE_RUNTIME_MODULES | {"types", "argparse", "_thread"}


@dataclass(slots=True)
class _Namespace:
    """An object of which only the named entries count."""

    target: Any
    taken: set[str] = field(default_factory=set)


def snapshot(
    function: Any, roots: Iterable[Any], package: str, fingerprints: Fingerprints
) -> World:
    """`package` counts as the user's code even if it is installed."""
    return _Walk(package, World(fingerprints)).run([function, *roots, *pytorch.GLOBAL_HOOK_TABLES])


class _Walk:
    def __init__(self, package: str, world: World) -> None:
        self._package = package
        self._world = world
        self._tokens: list[Hashable] = []
        self._pending: deque[Any] = deque()
        self._seen: dict[int, tuple[int, Any]] = {}
        self._names: set[str] = set()
        self._namespaces: list[_Namespace] = []

    def run(self, roots: list[Any]) -> World:
        self._pending.extend(roots)
        settled = 0
        while self._pending:
            while self._pending:
                self._visit(self._pending.popleft())
            for namespace in self._namespaces:
                self._take_named(namespace)
            if not self._pending:
                # Last, since it matters whether any reachable code looks at their settings.
                for optimizer in self._world.optimizers[settled:]:
                    self._take_optimizer(optimizer)
                settled = len(self._world.optimizers)
        if "param_groups" in self._names:
            for optimizer in self._world.optimizers:
                for group in optimizer.param_groups:
                    self._tokens += map(repr, self._world.watch_items(group, _tunables(group)))
        self._world.seal(self._tokens)
        return self._world

    def _visit(self, value: Any) -> None:
        kind: Any = type(value)
        if kind in PLAIN or is_plain(value):
            self._tokens.append(frozen(value))
        elif kind is tuple or kind is frozenset or kind is slice:
            items = (value.start, value.stop, value.step) if kind is slice else value
            self._tokens.append((kind, len(items)))
            self._pending.extend(items)
        elif seen := self._seen.get(id(value)):
            self._tokens.append(seen[0])
        elif len(self._tokens) + len(self._pending) > VALUES_MAX:
            self._world.obstacle = f"it can reach more than {VALUES_MAX} Python values"
        else:
            self._seen[id(value)] = len(self._seen), value
            self._tokens.append(kind)
            self._enter(value, kind)

    def _enter(self, value: Any, kind: type) -> None:
        if kind is Pointer:
            self._enter_pointer(value)
        elif issubclass(kind, torch.Tensor | np.ndarray) or kind in ARRAYS:
            self._enter_local_data(value)
        elif issubclass(kind, (*MAPPINGS, list, set, deque, tuple)):
            self._take_whole(value)
            if not source.is_runtime(kind.__module__):
                self._enter_instance(value, kind)
        elif kind is types.FunctionType:
            self._enter_function(value)
        elif kind is types.CellType:
            self._pending += self._world.watch_attributes(value, ["cell_contents"])
        elif issubclass(kind, type | types.ModuleType):
            self._enter_class_or_module(value)
        elif (parts := _parts_of_callable(value)) is not None:
            self._tokens.append(len(parts))
            self._pending += parts
        elif generator := _state_of_generator(value):
            self._world.generators.append(generator)
        else:
            self._enter_instance(value, kind)

    def _take_whole(self, container: Any) -> None:
        values = self._world.watch_whole(container)
        self._tokens.append(len(values))
        if isinstance(container, MAPPINGS):
            self._pending += container
        self._pending += values

    def _enter_pointer(self, pointer: Pointer, *, follows_grad: bool = True) -> None:
        world = self._world
        storage, layout, offset = pointer._location
        world.pointer_numbers[id(pointer)] = len(world.pointers)
        world.pointers.append(pointer)
        number = world.storage_numbers.setdefault(storage_key(storage), len(world.storages))
        if number == len(world.storages):
            world.storages.append(storage)
        is_leaf = pointer.is_leaf
        self._tokens.append(
            (storage.place.stream.id, number, layout, offset, pointer.requires_grad, is_leaf)
        )
        if is_leaf and follows_grad:
            world.leaves.append(pointer)
        if is_leaf and pointer.requires_grad:
            self._pending += [getattr(pointer, name) for name in pytorch.TENSOR_HOOKS]
        if any(not name.startswith("_") for name in vars(pointer)):
            self._namespaces.append(_Namespace(pointer))

    def _enter_local_data(self, value: Any) -> None:
        if is_local_tensor(value):
            self._world.local_tensors.append(value)
        elif type(value) in ARRAYS and np.asarray(value).nbytes <= _ARRAY_BYTES_MAX:
            self._world.arrays.append(value)
            self._tokens.append(frozen(value))
        elif type(value) in ARRAYS:
            self._world.obstacle = "it can reach a large array that is no tensor"
        else:
            self._world.obstacle = f"it can reach a local {type(value).__name__} of an unusual kind"

    def _enter_function(self, function: types.FunctionType) -> None:
        self._tokens.append(Identity(function.__code__))
        module = function.__globals__.get("__name__") or ""
        if source.is_runtime(module):
            self._pending.append(getattr(function, "__wrapped__", None))
            return
        self._pending += function.__closure__ or ()
        if self._is_library(module):
            return
        names = source.names_in(function.__code__)
        self._names |= names.of_attributes | _REFLECTION.intersection(names.of_globals)
        self._world.looks_at_types |= "type" in names.of_globals
        self._pending += self._world.watch_attributes(function, ["__defaults__", "__kwdefaults__"])
        self._world.probe_attribute(function, "__code__")
        self._namespaces.append(_Namespace(function))
        scope = function.__globals__
        named = scope if "globals" in names.of_globals else names.of_globals
        self._take_items(scope, [name for name in named if name in scope])
        self._pending += [sys.modules.get(name) for name in names.of_imports]

    def _enter_class_or_module(self, value: Any) -> None:
        self._tokens.append(Identity(value))
        is_class = isinstance(value, type)
        if not self._is_library(value.__module__ if is_class else value.__name__):
            self._namespaces.append(_Namespace(value))
            self._pending += value.__bases__ if is_class else ()

    def _enter_instance(self, value: Any, kind: type) -> None:
        module = kind.__module__
        if hasattr(kind, "__next__") and not issubclass(kind, io.IOBase):
            self._world.obstacle = f"it can reach an iterator, of type {kind.__name__}"
        self._pending.append(kind)
        if is_stock(value):
            self._world.optimizers.append(value)
        elif source.is_runtime(module) and module not in _OPEN_RUNTIME_MODULES:
            self._tokens.append(Identity(value))
            self._pending.append(getattr(value, "__dict__", {}).get("__wrapped__"))
        elif issubclass(kind, torch.nn.Module):
            self._take_module(value)
        else:
            slots = [
                name
                for base in kind.__mro__
                for name, member in vars(base).items()
                if type(member) is types.MemberDescriptorType and not name.startswith("__")
                if not source.is_runtime(base.__module__)
            ]
            if slots:
                self._pending += self._world.watch_attributes(value, slots)
            if hasattr(value, "__dict__"):
                self._namespaces.append(_Namespace(value))
            elif not slots and not isinstance(value, tuple):
                self._tokens.append(Identity(value))

    def _take_module(self, module: torch.nn.Module) -> None:
        attributes = vars(module)
        self._world.watch_whole(attributes)
        self._tokens.append(tuple(attributes))
        for name, value in attributes.items():
            if name in pytorch.HOOK_TABLES and not value:
                self._world.watch_hook_table(value)
            elif name in ("_parameters", "_buffers", "_modules") and type(value) is dict:
                self._tokens.append(tuple(value))
                self._pending += self._world.watch_whole(value)
            elif name not in (OWN_ATTRIBUTE, "_non_persistent_buffers_set"):
                self._pending.append(value)

    def _take_optimizer(self, optimizer: torch.optim.Optimizer) -> None:
        """All but its settings and local counters, which `optimizers.Shadow` reads each time."""
        world, attributes = self._world, vars(optimizer)
        world.watch_whole(attributes)
        self._tokens.append(tuple(attributes))
        apart = ("param_groups", "state", "defaults")
        self._pending += [value for name, value in attributes.items() if name not in apart]
        world.watch_whole(optimizer.state)
        for group in world.watch_whole(optimizer.param_groups):
            tunables = _tunables(group)
            self._take_items(group, [key for key in group if key not in tunables])
            for parameter in group["params"]:
                state = optimizer.state.get(parameter, {})
                self._tokens.append(tuple(state))
                for value in world.watch_whole(state):
                    if type(value) is Pointer and id(value) not in self._seen:
                        self._seen[id(value)] = len(self._seen), value
                        self._enter_pointer(value, follows_grad=False)
                    elif is_local_tensor(value):
                        self._tokens.append((value.dtype, value.shape))
                    else:
                        self._pending.append(value)

    def _take_named(self, namespace: _Namespace) -> None:
        target = namespace.target
        entries = vars(target)
        keys = [
            key
            for key in entries
            if key not in namespace.taken and key != OWN_ATTRIBUTE and self._is_named(target, key)
        ]
        is_first = not namespace.taken
        namespace.taken.update(keys, (OWN_ATTRIBUTE,))
        if keys or is_first:
            self._take_items(entries, keys)

    def _take_items(self, mapping: dict[Any, Any], keys: list[Any]) -> None:
        self._tokens.append(tuple(keys))
        self._pending += self._world.watch_items(mapping, keys)

    def _is_named(self, target: Any, key: str) -> bool:
        if isinstance(target, type):
            if key.startswith("__") and key.endswith("__"):
                return key not in _NEVER_CALLED and type(vars(target)[key]) is types.FunctionType
            # A library may call what overrides its own.
            if any(key in vars(base) for base in self._library_bases(target)):
                return key != "_abc_impl"
        elif type(target) is Pointer:
            return key in self._names and key != "_location"
        elif key.startswith("__") or type(target) is types.FunctionType:
            return key in self._names
        elif not isinstance(target, types.ModuleType) and any(
            base.__module__ in _WHOLE_RUNTIME_MODULES or not source.is_runtime(base.__module__)
            for base in self._library_bases(type(target))
        ):
            return True
        return key in self._names or not _REFLECTION.isdisjoint(self._names)

    def _library_bases(self, kind: type) -> list[type]:
        return [base for base in kind.__mro__ if self._is_library(base.__module__)]

    def _is_library(self, module: str) -> bool:
        return source.is_library(module) and module.partition(".")[0] != self._package


def _tunables(group: dict[str, Any]) -> list[str]:
    return [key for key, value in group.items() if is_tunable(value)]


def _parts_of_callable(value: Any) -> list[Any] | None:
    """What an immutable wrapper refers to."""
    if value is MISSING:
        return []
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


def _state_of_generator(value: Any) -> Any:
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
