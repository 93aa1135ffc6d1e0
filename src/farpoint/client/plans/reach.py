"""Walks from a function to all the state that it can reach, and takes a `World` of it.

Containers, modules, optimizers and other libraries' objects are taken whole. Of globals, classes
and the user's other objects, only what the reachable code names is taken, so that a loop's own
counters and logs disturb no plan.
"""

import contextlib
import contextvars
import enum
import importlib
import io
import os
import sys
import types
from collections import deque
from collections.abc import Hashable, Iterable
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from pathlib import PurePath
from typing import Any

import numpy as np
import torch

from farpoint.client.device import autocast
from farpoint.client.plans import libraries, opaque, outside, pytorch, source
from farpoint.client.plans.exact import (
    ARRAYS,
    PLAIN,
    Fingerprints,
    Identity,
    frozen,
    is_local_tensor,
    is_plain,
)
from farpoint.client.plans.leads import Leads, shape_of
from farpoint.client.plans.optimizers import is_stock, is_tunable
from farpoint.client.plans.watches import MAPPINGS, MISSING, views_of
from farpoint.client.plans.world import World
from farpoint.client.pointer import Pointer
from farpoint.client.pytorch import TENSOR_HOOKS

OWN_ATTRIBUTE = "_farpoint_plans"
"""Where an instance keeps the plans of its methods."""
VALUES_MAX = 500_000
_BUILT_IN_READERS = {"open": open, "input": input}
_MODULE_FINDERS = frozenset({"import_module", "__import__", "f_globals"})
_CONSTRUCTORS = frozenset({"__init__", "__new__"})
_NEVER_CALLED = frozenset({"__repr__", "__setstate__", "__getstate__"})
_METHODS = (types.FunctionType, property, staticmethod, classmethod)


@dataclass(slots=True)
class _Namespace:
    """An object of which only the named entries count."""

    target: Any
    taken: set[str] = field(default_factory=set)
    is_standard: bool = False
    """An object of the standard library's, which leads to much that no function can observe."""
    is_exposed: bool = False


def snapshot(
    function: Any, roots: Iterable[Any], package: str, fingerprints: Fingerprints, leads: Leads
) -> World:
    """`package` counts as the user's code even if it is installed."""
    try:
        return _Walk(package, World(fingerprints), leads).run(function, list(roots))
    except Exception as error:  # from some object's own code, or another thread's change to it
        world = World(fingerprints, obstacle=f"it can reach an object that raises {error!r}")
        world.is_complete = False
        world.seal([])
        return world


class _Walk:
    def __init__(self, package: str, world: World, leads: Leads) -> None:
        self._leads = leads
        self._is_library = partial(_is_library, package)
        self._arguments: set[int] = set()
        self._world = world
        self._tokens: list[Hashable] = []
        self._pending: deque[Any] = deque()
        self._seen: dict[int, tuple[int, Any]] = {}
        self._names: set[str] = set()
        self._namespaces: list[_Namespace] = []
        self._libraries: list[_Namespace] = []
        self._survey = libraries.Survey(world, self._tokens, self._pending, self._is_library)
        """Its names count for data only: a method that shares one is not taken to be called."""
        self._outside = outside.Outside()
        self._lent = self._survey.lent
        """The `id` of each object that a third party's object holds."""
        self._calls_any_type = False
        self._constructed: set[type] = set()
        """Classes that the code has in hand, and not only as the types of its objects."""
        self._self_constructing: set[str] = set()
        """The names of classes with a method that calls `type(self)`."""

    def run(self, function: Any, roots: list[Any]) -> World:
        self._arguments.update(map(id, roots))
        self._pending += [function, *roots, *pytorch.GLOBAL_HOOK_TABLES, torch.Tensor]
        self._pending += self._world.watch_whole(autocast.cached_casts())
        self._follow_leads()
        settled = 0
        while self._pending:
            while self._pending:
                self._visit(self._pending.popleft())
            for library in self._libraries:
                self._read_library(library)
            for namespace in self._namespaces:
                self._take_named(namespace)
            if not self._pending:
                # Last, since it matters whether any reachable code looks at their settings.
                for optimizer in self._world.optimizers[settled:]:
                    self._take_optimizer(optimizer)
                settled = len(self._world.optimizers)
        if "param_groups" in self._names or "param_groups" in self._survey.names:
            for optimizer in self._world.optimizers:
                for group in optimizer.param_groups:
                    self._tokens += map(repr, self._world.watch_items(group, _tunables(group)))
        self._take_environment()
        asked = self._outside.settings(self._names | self._survey.names_that_ran)
        self._tokens += map(self._world.add_contents, asked)
        self._note_coverage()
        if draws := opaque.NEW_GENERATORS & self._survey.names:
            self._world.obstacle = f"a library can draw random numbers locally, with {min(draws)}"
        self._world.obstacle = self._world.obstacle or self._outside.obstacle(self._names)
        self._world.seal(self._tokens)
        return self._world

    def _follow_leads(self) -> None:
        self._pending += [*self._leads.loggers, *self._leads.closures]
        self._world.coverage.runs.update(self._leads.code)
        runs = []
        for (code, module, kind), scope in self._leads.code.items():
            if self._is_library(module):
                runs.append((code, scope, kind))
            else:
                self._names.add(code.co_name)
                self._enter_code(code, scope)
        self._survey.retrace(runs)

    def _note_coverage(self) -> None:
        coverage = self._world.coverage
        coverage.reached.update(self._seen)
        for namespace in self._namespaces:
            if namespace.is_standard:
                coverage.standard_names_left_out |= vars(namespace.target).keys() - namespace.taken
            elif not namespace.is_exposed:
                coverage.taken_in_part.add(id(namespace.target))

    def _visit(self, value: Any) -> None:
        kind: Any = type(value)
        if kind in PLAIN or is_plain(value):
            self._tokens.append(frozen(value))
            if issubclass(kind, enum.Enum):
                self._enter_type(kind)
                self._pending.append(value._value_)
            elif issubclass(kind, PurePath):
                self._outside.meet(value)
        elif issubclass(kind, type):
            self._constructed.update(value.__mro__)
            self._enter_type(value)
        elif kind is tuple or kind is frozenset or kind is slice:
            items = (value.start, value.stop, value.step) if kind is slice else value
            self._tokens.append((kind, len(items)))
            self._pending.extend(items)
        elif seen := self._seen.get(id(value)):
            self._tokens.append(seen[0])
            if kind is Pointer:
                self._world.revisits[id(value)] += 1
        elif len(self._tokens) + len(self._pending) > VALUES_MAX:
            self._world.obstacle = f"it can reach more than {VALUES_MAX} Python values"
        else:
            self._seen[id(value)] = len(self._seen), value
            self._tokens.append(kind)
            self._enter(value, kind)

    def _enter_type(self, kind: type) -> None:
        if id(kind) not in self._seen:
            self._seen[id(kind)] = len(self._seen), kind
            self._enter_class_or_module(kind)
        self._tokens.append(self._seen[id(kind)][0])

    def _enter(self, value: Any, kind: type) -> None:
        if kind is Pointer:
            self._enter_pointer(value)
        elif issubclass(kind, torch.Tensor | np.ndarray) or kind in ARRAYS:
            self._enter_local_data(value)
        elif issubclass(kind, opaque.CONTAINERS):
            self._take_whole(value)
            if not source.is_runtime(source.module_of(kind)):
                self._enter_instance(value, kind)
        elif kind is types.FunctionType:
            self._enter_function(value)
        elif kind is types.CellType:
            self._pending += self._world.watch_attributes(value, ["cell_contents"])
        elif issubclass(kind, types.ModuleType):
            self._enter_class_or_module(value)
        elif kind is contextvars.ContextVar:
            self._tokens.append(Identity(value))
            read = partial(value.get, MISSING)
            self._pending.append(self._world.watch_call(f"the variable {value.name!r}", read))
            with contextlib.suppress(LookupError):
                self._pending.append(contextvars.Context().run(value.get))  # its default
        elif (parts := opaque.parts_of_wrapper(value)) is not None:
            self._outside.meet(value)
            self._tokens.append(len(parts))
            self._pending += parts
        elif generator := opaque.state_of_generator(value):
            self._world.generators.append(generator)
        else:
            self._enter_instance(value, kind)

    def _take_whole(self, container: Any) -> None:
        values = self._world.watch_whole(container)
        self._tokens.append(len(values))
        if isinstance(container, MAPPINGS):
            self._pending += views_of(container)[0]
        self._pending += values

    def _enter_pointer(self, pointer: Pointer, *, follows_grad: bool = True) -> None:
        world = self._world
        self._tokens.append(world.add_pointer(pointer, follows_grad=follows_grad))
        if pointer.requires_grad and pointer.is_leaf:
            self._pending += [getattr(pointer, name) for name in TENSOR_HOOKS]
        if vars(pointer).keys() <= pytorch.POINTER_ATTRIBUTES:
            world.watch_bare_pointer(pointer)
        else:
            self._namespaces.append(_Namespace(pointer))

    def _enter_local_data(self, value: Any) -> None:
        if is_local_tensor(value):
            self._world.local_tensors.append(value)
        elif type(value) in ARRAYS and opaque.is_small(value):
            self._tokens.append(self._world.add_contents(partial(frozen, value)))
            if (array := np.asarray(value)).dtype.hasobject:
                self._pending += array.ravel().tolist()
        elif type(value) in ARRAYS:
            self._world.obstacle = "it can reach a large array that is no tensor"
        else:
            self._world.obstacle = f"it can reach a local {type(value).__name__} of an unusual kind"

    def _enter_function(self, function: types.FunctionType) -> None:
        self._tokens.append(Identity(function.__code__))
        module = function.__globals__.get("__name__") or ""
        if self._is_library(module):
            self._outside.meet(function)
        if source.is_runtime(module):
            self._pending.append(getattr(function, "__wrapped__", None))
            self._pending.append(getattr(function, "registry", None))  # of `singledispatch`
            return
        for name, cell in zip(
            function.__code__.co_freevars, function.__closure__ or (), strict=True
        ):
            if name == "__class__":  # for `super()`
                self._enter_type(cell.cell_contents)
            else:
                self._pending.append(cell)
        if self._is_library(module):
            self._survey.follow(function)
            return
        self._pending += self._world.watch_attributes(function, ["__defaults__", "__kwdefaults__"])
        self._world.probe_attribute(function, "__code__")
        self._namespaces.append(_Namespace(function))
        self._enter_code(function.__code__, function.__globals__)

    def _enter_code(self, code: types.CodeType, scope: dict[str, Any]) -> None:
        names, module = source.names_in(code), scope.get("__name__") or ""
        self._world.coverage.add_code(code)
        if draws := opaque.UNTRACEABLE_DRAWS & names.of_attributes.union(names.of_globals):
            self._world.obstacle = f"it can draw random numbers locally, with {min(draws)}"
        self._names |= names.of_attributes | source.REFLECTION.intersection(names.of_globals)
        # Farpoint's own code takes types only to rebuild containers and to word errors.
        is_the_users = not module.startswith("farpoint.")
        self._world.looks_at_types |= is_the_users and "type" in names.of_globals
        if names.calls_a_type:
            self._calls_any_type |= is_the_users
            self._self_constructing.add(code.co_qualname.rpartition(".")[0])
        named = scope if "globals" in names.of_globals else names.of_globals
        self._take_items(scope, [name for name in named if name in scope])
        for name in sorted(_BUILT_IN_READERS.keys() & names.of_globals - scope.keys()):
            self._outside.meet(_BUILT_IN_READERS[name])
        for name in names.of_imports:
            self._take_import(source.imported(name, scope))
        if is_the_users and _looks_modules_up(names, scope):
            self._take_users_modules()

    def _take_users_modules(self) -> None:
        """Code that asks for a module by a string may get any."""
        self._world.watch_whole(sys.modules)
        for name, module in sys.modules.copy().items():
            # By its package, since the parts of a compiled one have no file.
            is_the_users = not self._is_library(name.partition(".")[0])
            if is_the_users and issubclass(type(module), types.ModuleType):
                self._pending.append(module)

    def _take_import(self, name: str | None) -> None:
        """The first call may be the one that loads it."""
        if name in sys.modules:
            self._pending.append(sys.modules[name])
        elif name:
            self._world.watch_entry(sys.modules, name)

    def _take_environment(self) -> None:
        names = (self._names, self._outside.names, self._survey.names)
        if any(map(outside.ENVIRONMENT.intersection, names)) or id(os.environ) in self._seen:
            table = vars(os.environ)["_data"]
            self._world.watch_whole(table)
            self._tokens.append(frozenset(table.items()))

    def _enter_class_or_module(self, value: Any) -> None:
        self._tokens.append(Identity(value))
        self._outside.meet(value)
        is_class = isinstance(value, type)
        module = libraries.module_of(value)
        if not self._is_library(module):
            self._namespaces.append(_Namespace(value))
            if is_class:
                self._world.probe_attribute(value, "__bases__")
        elif source.is_runtime(module):
            if not is_class and _is_standard(module):
                self._libraries.append(_Namespace(value, is_standard=True))
            return
        else:
            self._libraries.append(_Namespace(value))
            members = vars(value).values() if libraries.is_third_party(module) else ()
            self._pending += [each for each in members if issubclass(type(each), opaque.GENERATORS)]
        for base in value.__bases__ if is_class else ():
            self._enter_type(base)

    def _read_library(self, library: _Namespace) -> None:
        """Follow those of its members that the code may use."""
        if named := (self._names | libraries.ENTRANCES) - library.taken:
            library.taken |= named
            if library.is_standard:
                self._read_standard_module(vars(library.target), named)
                return
            found = self._survey.read(library.target, named)
            self._pending += () if isinstance(library.target, type) else found

    def _read_standard_module(self, members: dict[str, Any], names: set[str]) -> None:
        """Its settings, such as `sys.argv`, and whether its functions have been replaced."""
        for name in sorted(members.keys() & names):
            value = members[name]
            if is_plain(value) or type(value) is list:
                self._world.watch_entry(members, name)
                self._pending.append(value)
            elif callable(value):
                self._world.watch_entry(members, name)
                self._tokens.append(Identity(value))

    def _enter_hidden_state(self, value: Any, kind: type) -> None:
        if opaque.is_cython_function(value):
            if libraries.is_third_party(value.__module__ or ""):
                self._world.obstacle = f"it can call the compiled function {value.__name__}"
        elif read := opaque.reader_of(value):
            self._tokens.append(self._world.add_contents(read))
        else:
            self._world.obstacle = f"it can reach a {kind.__name__}, whose state cannot be compared"

    def _enter_memo(self, memo: Any) -> None:
        """An `lru_cache`. What it holds may be older than what its function reads."""
        table, contents = opaque.contents_of_memo(memo)
        self._world.watch_whole(table)
        self._tokens.append(len(contents))
        self._pending += contents

    def _watch_class_and_dictionary(self, value: Any, kind: type) -> None:
        """Not for an argument, which these probes would keep alive. Its scope does that."""
        if kind.__flags__ & source.HEAP_TYPE and id(value) not in self._arguments:
            self._world.watch_shell(value, opaque.attributes_of(value) is not None)

    def _enter_instance(self, value: Any, kind: type) -> None:
        self._watch_class_and_dictionary(value, kind)
        module = source.module_of(kind)
        if hasattr(kind, "__next__") and not issubclass(kind, io.IOBase):
            self._world.obstacle = f"it can reach an iterator, of type {kind.__name__}"
        elif opaque.hides_state(kind):
            self._enter_hidden_state(value, kind)
        self._enter_type(kind)
        if kind in opaque.READERS:
            self._names.add(kind.__name__)
        if is_stock(value):
            self._world.optimizers.append(value)
        elif source.is_runtime(module) and module not in opaque.OPEN_RUNTIME_MODULES:
            self._tokens.append(Identity(value))
            if "__wrapped__" in getattr(value, "__dict__", ()):
                self._pending.append(value.__wrapped__)
                if kind is opaque.MEMO and self._may_be_impure(value.__module__ or ""):
                    self._enter_memo(value)
                self._namespaces.append(_Namespace(value))
            elif _has_standard_attributes(value, module):
                self._namespaces.append(_Namespace(value, is_standard=True))
        elif issubclass(kind, torch.nn.Module):
            self._take_module(value)
        else:
            slots = [
                name
                for base in kind.__mro__
                for name, member in vars(base).items()
                if type(member) is types.MemberDescriptorType and not name.startswith("__")
                if not source.is_runtime(source.module_of(base))
            ]
            self._tokens.append(opaque.built_in_part(value))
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
        if self._is_third_party(type(module)):
            self._lent.update(map(id, attributes.values()))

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
        is_first = not namespace.taken
        if is_first and not namespace.is_standard and shape_of(target) in self._leads.exposed:
            self._take_exposed(namespace)
        is_named = self._is_named_of_standard if namespace.is_standard else self._is_named
        keys = [
            key
            for key in entries
            if key not in namespace.taken and key != OWN_ATTRIBUTE and is_named(target, key)
        ]
        namespace.taken.update(keys, (OWN_ATTRIBUTE,))
        if keys or is_first:
            self._take_items(entries, keys)
            if id(target) in self._lent or self._is_third_party(type(target)):
                self._lent.update(id(entries[key]) for key in keys)

    def _take_exposed(self, namespace: _Namespace) -> None:
        """All its data. A method is followed only once it has run, which makes it a lead."""
        entries, namespace.is_exposed = vars(namespace.target), True
        ours = ("__", "_abc_", OWN_ATTRIBUTE, *pytorch.POINTER_ATTRIBUTES)
        keys = [key for key in entries if not key.startswith(ours)]
        is_code = isinstance(namespace.target, type | types.ModuleType)
        methods = [key for key in keys if is_code and _is_a_named_method(entries[key])]
        self._tokens += ("exposed", tuple(methods))
        self._tokens += map(Identity, self._world.watch_items(entries, methods))
        data = [key for key in keys if key not in methods]
        namespace.taken.update(data)
        self._take_items(entries, data)

    def _is_named_of_standard(self, target: Any, key: str) -> bool:
        ran = self._leads.standard_names, self._survey.names_that_ran
        return any(key in names for names in (self._names, *ran))

    def _may_be_impure(self, module: str) -> bool:
        return not self._is_library(module) or libraries.is_third_party(module)

    def _take_items(self, mapping: dict[Any, Any], keys: list[Any]) -> None:
        self._tokens.append(tuple(keys))
        self._pending += self._world.watch_items(mapping, keys)

    def _is_named(self, target: Any, key: str) -> bool:
        if isinstance(target, type):
            if key in _CONSTRUCTORS:
                if self._calls_any_type and not source.module_of(target).startswith("farpoint."):
                    return True
                return target in self._constructed or any(
                    base.__qualname__ in self._self_constructing for base in target.__mro__
                )
            if key.startswith("__") and key.endswith("__"):
                return key not in _NEVER_CALLED and type(vars(target)[key]) is types.FunctionType
            # A library may call what overrides its own.
            if any(key in vars(base) for base in self._library_bases(target)):
                return key != "_abc_impl"
        elif type(target) is Pointer:
            is_named = key in self._names or key in self._survey.names
            return is_named and key not in pytorch.POINTER_ATTRIBUTES
        elif key.startswith("__") or type(target) is types.FunctionType:
            return key in self._names
        elif not isinstance(target, types.ModuleType) and (
            key in self._survey.names
            or (id(target) in self._lent and not source.REFLECTION.isdisjoint(self._survey.names))
            or any(
                source.module_of(base) in opaque.WHOLE_RUNTIME_MODULES
                or not source.is_runtime(source.module_of(base))
                for base in self._library_bases(type(target))
            )
        ):
            return True
        return key in self._names or not source.REFLECTION.isdisjoint(self._names)

    def _is_third_party(self, kind: type) -> bool:
        return any(map(libraries.is_third_party, map(source.module_of, self._library_bases(kind))))

    def _library_bases(self, kind: type) -> list[type]:
        return [base for base in kind.__mro__ if self._is_library(source.module_of(base))]


def _is_library(package: str, module: str) -> bool:
    return source.is_library(module) and module.partition(".")[0] != package


def _looks_modules_up(names: source.Names, scope: dict[str, Any]) -> bool:
    in_hand = {id(scope.get(name)) for name in names.of_globals}
    has_sys = id(sys) in in_hand or "sys" in names.of_imports
    return (
        id(importlib.import_module) in in_hand
        or not _MODULE_FINDERS.isdisjoint(names.of_attributes.union(names.of_globals))
        or (has_sys and "modules" in names.of_attributes)
    )


def _is_standard(module: str) -> bool:
    """For a module of the runtime."""
    return not module.startswith("farpoint")


def _has_standard_attributes(value: Any, module: str) -> bool:
    """The environment has a guard of its own."""
    is_standard = _is_standard(module) or issubclass(type(value), Future)
    return is_standard and opaque.attributes_of(value) is not None and value is not os.environ


def _is_a_named_method(member: Any) -> bool:
    return type(member) in _METHODS and getattr(member, "__name__", "") != "<lambda>"


def _tunables(group: dict[str, Any]) -> list[str]:
    return [key for key, value in group.items() if is_tunable(value)]
