"""Takes a snapshot: walks from a call's function and from the globals of the code that ran.

What the user's code can load is taken whole, and must be closed. What only listed code loads is
taken the same way if it is the user's, and otherwise by identity.
"""

import abc
import enum
import functools
import gc
import inspect
import sys
import types
import warnings
import weakref
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import torch

from farpoint.client.plans.skipping import closed_set, optimizers, pytorch
from farpoint.client.plans.skipping.bytecode import Path, loads_of
from farpoint.client.plans.skipping.closed_set import Author
from farpoint.client.plans.skipping.exact import (
    NUMPY_SCALARS,
    PLAIN,
    READING_ERRORS,
    Fingerprints,
    Identity,
    NotClosed,
    frozen,
    is_local_tensor,
)
from farpoint.client.plans.skipping.guards import MISSING
from farpoint.client.plans.skipping.snapshot import Snapshot
from farpoint.client.plans.skipping.tracer import Code, Ran, line_of
from farpoint.client.pointer import Pointer

VALUES_MAX, ITEMS_MAX = 2_000_000, 20_000
"""In all, and in one container. Comparing more would cost as much as running the function."""
LOCAL_BYTES_MAX = 1 << 16
"""A captured CPU tensor is compared at every call."""
_LIBRARY_ITEMS_MAX = 64
"""A larger table in listed code's globals is a registry or a cache."""
_IMMUTABLE_TYPE = 1 << 8
_COMPILED_BASES = (object, tuple, str, int, float, types.SimpleNamespace)
_METACLASSES = (type, abc.ABCMeta, enum.EnumType, type(torch.autograd.Function))
_ALWAYS_WHOLE = (torch.nn.Module, torch.optim.Optimizer)
_UNSAFE_METHODS = frozenset({"__getattribute__", "__del__", "__class__"})
_INERT = (
    *(types.MemberDescriptorType, types.GetSetDescriptorType, type(Ran.code)),
    *(type(vars(abc.ABC)["_abc_impl"]), type(Pointer.edits)),
)
"""Entries of a class that only lead to an instance's fields, or that nothing can read."""
_METHODS = (types.FunctionType, types.MethodDescriptorType, property)
_CLIENT_PARTS = {
    "Plan": ("_function",),
    "Site": (),
    "Session": (),
    "_Sites": (),
}
"""The client's objects that may be reached, with the private attributes that are followed."""


def take(roots: Iterable[Any], ran: Code, fingerprints: Fingerprints) -> Snapshot:
    """Raises `NotClosed`."""
    walk = _Walk(ran, fingerprints)
    try:
        with pytorch.plain_access():
            walk.run(roots)
    except NotClosed:
        raise
    except READING_ERRORS as error:
        raise NotClosed(f"its state could not be read: {error}") from None
    return walk.snapshot


class _Walk:
    def __init__(self, ran: Code, fingerprints: Fingerprints) -> None:
        self.snapshot = Snapshot(fingerprints)
        self._ran, self._guards = ran, self.snapshot.guards
        self._tokens: list[Any] = []
        self._pending: deque[tuple[Any, bool, object]] = deque()
        """Each value, whether the user's code can load it, and the name that leads to it."""
        self._whole: set[int] = set()
        self._hidden: set[str] = set()
        """Attributes that lead to unguarded state, which the user's code may not name."""
        texts = (text for each in ran.values() for text in each.code.co_names + each.code.co_consts)
        self._names = {text for text in texts if type(text) is str}
        users = (each.code for each in ran.values() if each.author is Author.USER)
        self._users_names = {name for code in users for name in code.co_names}
        self._referents: list[Any] = []
        self._modules: set[int] = set()
        self._counters: dict[int, int] = {}
        self._has_numpy = False

    def run(self, roots: Iterable[Any]) -> None:
        guards = self._guards
        guards.attribute(*pytorch.HOOK_COUNTER)
        self._tokens += guards.elements(guards.entry(vars(warnings), "filters"))
        self._push(roots, True, "its arguments")
        # The user's nearest values come first, since they are the likeliest not to be closed.
        self._follow(Author.USER)
        self._push([Pointer], False, "Tensor")
        self._follow(Author.LISTED)
        self._add_switches()
        self._check_hidden()
        # A snapshot must not be all that keeps a weak reference alive.
        numbers = [self.snapshot.visits.get(id(each)) for each in self._referents]
        if not self._whole.issuperset(map(id, self._referents)):
            raise NotClosed("it can reach an object only through a weak reference")
        self._tokens += numbers
        if self._has_numpy:
            self._tokens.append(guards.contents(lambda: tuple(np.geterr().values())))
        guards.seal()
        self.snapshot.fingerprint = self.snapshot.fingerprints.of(self._tokens)

    def _follow(self, author: Author) -> None:
        """Visit all that is pending, and the globals of this author's code, breadth first."""
        for ran in self._ran.values():
            if ran.author is author:
                self._add_globals(ran)
        while self._pending:
            self._visit(*self._pending.popleft())
            if len(self._tokens) > VALUES_MAX:
                raise NotClosed(f"it can reach over {VALUES_MAX} values")

    def _push(self, values: Iterable[Any], is_whole: bool, name: object) -> None:
        for value in values:
            self._add(value, is_whole, name)

    def _add(self, value: Any, is_whole: bool, name: object) -> None:
        kind = type(value)
        if kind is str or kind is bool or value is None:
            self._tokens.append(value)
        elif kind in PLAIN:
            self._has_numpy |= kind in NUMPY_SCALARS
            self._tokens.append(frozen(value) if is_whole else (kind, repr(value)))
        else:
            self._tokens.append(...)
            self._pending.append((value, is_whole, name))

    def _add_globals(self, ran: Ran) -> None:
        is_users = ran.author is Author.USER
        loads = loads_of(ran.code, is_users)
        self._tokens.append(id(ran.code))
        if is_users:
            named = {*ran.code.co_names, *["new"] * loads.assigns_data}
            self.snapshot.copies_unseen |= not named.isdisjoint(closed_set.UNSEEN_COPIES)
        for path in loads.paths:
            self._add(self._resolve(ran, path), is_users or path[0].startswith("_global_"), path)
        is_test = not loads.tested or self._resolve(ran, ("isinstance",)) is isinstance
        for path in loads.tested:
            if isinstance(value := self._resolve(ran, path), type) and is_test:
                self._tokens.append(weakref.ref(value))
            else:
                self._add(value, is_users, path)
        for module in filter(None, map(sys.modules.get, loads.imports)):
            for name in ran.code.co_names:
                if (value := self._guards.entry(vars(module), name)) is not MISSING:
                    self._add(value, False, name)

    def _add_switches(self) -> None:
        """Listed code asks helpers for settings that they keep in globals."""
        for ran in self._ran.values():
            if ran.author is Author.HELPER:
                for name, *_ in loads_of(ran.code, False).paths:
                    if type(ran.scope.get(name)) is bool:
                        self._add(self._guards.entry(ran.scope, name), False, name)

    def _resolve(self, ran: Ran, path: Path) -> Any:
        """The first value on the path that is no module."""
        is_users = ran.author is Author.USER
        value = self._guards.entry(ran.scope, path[0], is_busy=is_users)
        if value is MISSING:
            value = self._guards.entry(ran.builtins, path[0])
        for name in path[1:]:
            if not issubclass(type(value), types.ModuleType):
                break
            if is_users and type(value) is not types.ModuleType:
                return value
            if is_users and id(value) not in self._modules:
                self._modules.add(id(value))
                self._guards.attribute(value, "__class__")
            module = vars(value)
            is_busy = closed_set.author_of(module.get("__name__"), "") is Author.USER
            value = self._guards.entry(module, name, is_busy=is_busy)
            if value is MISSING and is_users and "__getattr__" in module:
                raise NotClosed(f"{line_of(ran.code)} uses {'.'.join(path)}, which is computed")
        return value

    def _visit(self, value: Any, is_whole: bool, name: object) -> None:
        visits, key, kind = self.snapshot.visits, id(value), type(value)
        is_known = key in visits
        self._tokens.append(visits.setdefault(key, len(visits)))
        if key in self._whole or (is_known and not is_whole) or value is MISSING:
            return
        if is_whole:
            self._whole.add(key)
        if visitor := _VISITORS.get(kind):
            visitor(self, value, is_whole, name)
        elif issubclass(kind, type):
            self._class(value, is_whole, name)
        elif closed_set.is_pure(value):
            self.snapshot.copies_unseen |= is_whole and value.__name__ in closed_set.UNSEEN_COPIES
            self._tokens.append(key)
        elif (author := closed_set.author_of_class(kind)) in (Author.USER, Author.LISTED):
            if author is Author.USER or issubclass(kind, _ALWAYS_WHOLE):
                self._whole.add(key)
            self._object(value, key in self._whole, name)
        elif author is Author.CLIENT and kind.__name__ in _CLIENT_PARTS:
            self._client_object(value, name)
        else:
            self._unknown(value, is_whole, name)

    def _unknown(self, value: Any, is_whole: bool, name: object) -> None:
        if is_whole or closed_set.is_foreign_method(value):
            where = ".".join(name) if isinstance(name, tuple) else name
            raise NotClosed(f"it can reach a {type(value).__qualname__}, through {where}")
        self._tokens.append(Identity(value))

    def _is_left_out(self, container: Any, is_whole: bool, name: object) -> bool:
        if is_whole and len(container) > ITEMS_MAX:
            raise NotClosed(f"it can reach a container of over {ITEMS_MAX} items, through {name}")
        is_left_out = not is_whole and len(container) > _LIBRARY_ITEMS_MAX
        self._tokens.append(is_left_out and id(container))
        return is_left_out

    def _sequence(self, value: Any, is_whole: bool, name: object) -> None:
        if self._is_left_out(value, is_whole, name):
            return
        kind = type(value)
        self._tokens += kind, len(value), getattr(value, "maxlen", None)
        self._push(
            value if kind in (tuple, frozenset) else self._guards.elements(value), is_whole, name
        )

    def _mapping(self, value: Any, is_whole: bool, name: object) -> None:
        if self._is_left_out(value, is_whole, name):
            return
        kind = type(value)
        pairs = self._guards.items(value)
        self._tokens += kind, len(pairs)
        for key, item in pairs:
            self._add(key, is_whole, name)
            self._add(item, is_whole, name)
        if kind is defaultdict:
            self._add(self._guards.attribute(value, "default_factory"), is_whole, name)
        elif kind is OrderedDict and name not in pytorch.MODULE_TABLES:
            self._add(self._guards.attributes(value), is_whole, name)

    def _parts(self, value: Any, is_whole: bool, name: object) -> None:
        """For the small compiled objects that only hold others."""
        self._tokens.append(type(value))
        if type(value) is weakref.ref:
            self._tokens.append((referent := value()) is None)
            self._referents += [] if referent is None else [referent]
        elif type(value) is types.MappingProxyType:
            self._push(gc.get_referents(value), is_whole, name)
        elif type(value) is functools.partial:
            parts = (self._guards.attribute(value, part) for part in _PARTS[type(value)])
            self._push(parts, True, name)
        else:
            self._push([getattr(value, part) for part in _PARTS[type(value)]], is_whole, name)

    def _function(self, function: Any, is_whole: bool, name: object) -> None:
        guards, code = self._guards, function.__code__
        ran = self._ran.get(id(code))
        self._tokens.append(id(function))
        if is_whole:
            self._tokens.append(guards.part(function, "__qualname__"))
            self._attributes(_readable(guards.items(guards.part(function, "__dict__"))), True)
        if ran is None:
            return
        is_users = ran.author is Author.USER
        if ran.author is Author.HELPER:
            return self._unknown(function, is_whole, name)
        if function.__globals__ is not ran.scope:
            raise NotClosed(f"{line_of(code)} has two sets of globals")
        self.snapshot.functions.add(id(code))
        self._tokens.append(id(guards.part(function, "__code__")))
        for part in ("__defaults__", "__kwdefaults__"):
            self._add(guards.part(function, part), is_users, code.co_qualname)
        for variable, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            if gc.get_referents(cell):
                # A listed decorator calls what it wraps for the user.
                self._add(guards.attribute(cell, "cell_contents"), is_users or is_whole, variable)
            else:
                self._tokens.append(guards.contents(functools.partial(_is_empty, cell)))

    def _attributes(self, pairs: Iterable[tuple[Any, Any]], is_whole: bool) -> None:
        for name, value in pairs:
            if type(name) is not str:
                raise NotClosed("it can reach an attribute whose name is no string")
            self._tokens.append(name)
            self._add(value, is_whole, name)

    def _class(self, kind: type, is_whole: bool, name: object) -> None:
        author = closed_set.author_of_class(kind)
        if closed_set.is_pure(kind) or kind in _COMPILED_BASES:
            return self._tokens.append(id(kind))
        is_tensor = issubclass(kind, torch.Tensor)
        is_known = author in (Author.USER, Author.LISTED) and type(kind) in _METACLASSES
        if (is_whole and is_tensor) or not (is_known or kind in Pointer.__mro__[:2]):
            return self._unknown(kind, is_whole, name)
        self.snapshot.copies_unseen |= is_whole and issubclass(kind, torch.autograd.Function)
        self._tokens.append(id(kind))
        (table,) = gc.get_referents(vars(kind))
        is_users = author is Author.USER
        pairs = [it for it in _readable(self._guards.items(table)) if type(it[1]) not in _INERT]
        if is_users:
            if not (_UNSAFE_METHODS.isdisjoint(table) and all(map(_is_closed_base, kind.__mro__))):
                raise NotClosed(f"it can reach {kind.__qualname__}, which is not a plain class")
            # Like an `except`, it would miss the errors of a skipped call.
            if "__exit__" in table and not self._is_idle(table["__exit__"]):
                raise NotClosed(f"it uses {kind.__qualname__}, which is a context manager")
            self._attributes(pairs, True)
            for part in ("__name__", "__qualname__", "__bases__"):
                self._add(self._guards.attribute(kind, part), False, name)
        else:
            self._library_attributes(pairs)
            self._push(self._guards.attribute(kind, "__bases__"), False, name)

    def _library_attributes(self, pairs: list[tuple[Any, Any]]) -> None:
        """The user may have added some, and those that the user's code names are taken whole."""
        for name, value in pairs:
            if name in self._names or not self._is_idle(value):
                is_whole = name in self._users_names and type(value) not in _METHODS
                self._attributes([(name, value)], is_whole)
            else:
                # Python calls special methods unnamed, so a new one may run where another did.
                self._tokens.append(name)

    def _is_idle(self, value: Any) -> bool:
        return type(value) is types.FunctionType and id(value.__code__) not in self._ran

    def _object(self, value: Any, is_whole: bool, name: object) -> None:
        kind, guards = type(value), self._guards
        if type(kind) not in _METACLASSES or not all(map(_is_plain_class, kind.__mro__)):
            return self._unknown(value, is_whole, name)
        self._tokens.append(id(value))
        self._add(kind, False, name)
        if issubclass(kind, _COMPILED_BASES[1:5]):
            base: Any = next(each for each in _COMPILED_BASES[1:5] if issubclass(kind, each))
            self._push(base.__getnewargs__(value), True, name)
        for slot in _slots_of(kind):
            self._tokens.append(slot)
            self._add(guards.attribute(value, slot), is_whole, slot)
        if not kind.__dictoffset__:
            guards.attribute(value, "__class__")
            return
        pairs = guards.items(guards.attributes(value))
        if issubclass(kind, torch.nn.Module):
            unread = pytorch.MODULE_TABLES - self._names
            pairs = [pair for pair in pairs if pair[0] not in unread]
        elif optimizers.is_stock(value):
            pairs = [pair for pair in pairs if pair[0] not in closed_set.OPTIMIZER_ATTRIBUTES]
            self._optimizer(value)
        self._attributes(pairs, is_whole)

    def _optimizer(self, optimizer: Any) -> None:
        """All but its tunable settings and its counters, which its shadow reads at each call."""
        guards = self._guards
        if (
            not inspect.unwrap(type(optimizer).step)
            .__globals__["__name__"]
            .startswith("torch.optim")
        ):
            raise NotClosed(f"the step of {type(optimizer).__name__} has been replaced")
        self.snapshot.optimizers.append(optimizer)
        self._hidden |= closed_set.OPTIMIZER_ATTRIBUTES
        for group in guards.elements(optimizer.param_groups):
            for key in guards.elements(group):
                self._tokens.append(key)
                if not optimizers.is_tunable(group[key]):
                    self._add(guards.entry(group, key, is_busy=True), True, key)
        for parameter, state in guards.items(optimizer.state):
            self._add(parameter, True, "state")
            for key, value in guards.items(state if type(state) is dict else {0: state}):
                self._add(key, True, "state")
                if is_local_tensor(value):
                    alias = self._counters.setdefault(value.data_ptr(), len(self._counters))
                    self._tokens.append((value.dtype, value.shape, alias))
                else:
                    self._add(value, True, "state")

    def _client_object(self, value: Any, name: object) -> None:
        self._tokens.append(id(value))
        if issubclass(type(value), dict):
            return self._push([item for _, item in self._guards.items(value)], True, name)
        pairs = self._guards.items(self._guards.attributes(value))
        self._hidden.update(key for key, _ in pairs if key.startswith("_"))
        self._hidden.update(_slots_of(type(value)))
        self._attributes([pair for pair in pairs if not pair[0].startswith("_")], True)
        self._push([getattr(value, it) for it in _CLIENT_PARTS[type(value).__name__]], True, name)

    def _pointer(self, pointer: Pointer, is_whole: bool, name: object) -> None:
        self._whole.add(id(pointer))
        pairs = self._guards.items(self._guards.attributes(pointer))
        if not pointer.is_leaf or pytorch.has_hooks(pointer):
            raise NotClosed(f"it can reach a tensor with a graph or hooks, through {name}")
        # PyTorch refuses such a view as soon as its base is written.
        base = pointer._base if pointer.requires_grad else None
        if base is not None and self._guards.contents(lambda: base.requires_grad):
            raise NotClosed(f"it can reach a view of a trained tensor, through {name}")
        self._tokens += (
            self.snapshot.add_pointer(pointer),
            self._guards.flag(pointer),
            pytorch.kind_of(pointer),
            getattr(pointer, "grad_dtype", None),
        )
        self._attributes([pair for pair in pairs if pair[0] != "_location"], True)

    def _local_tensor(self, tensor: torch.Tensor, is_whole: bool, name: object) -> None:
        if not is_local_tensor(tensor) or tensor.nbytes > LOCAL_BYTES_MAX:
            return self._unknown(tensor, True, name)
        self.snapshot.local_tensors.append(tensor)
        self._tokens.append(self._guards.contents(lambda: (frozen(tensor), tensor.data_ptr())))

    def _check_hidden(self) -> None:
        for ran in self._ran.values():
            is_users = ran.author is Author.USER
            if is_users or ran.scope.get("__name__", "").startswith("farpoint."):
                hidden = (
                    self._hidden if is_users else self._hidden & closed_set.OPTIMIZER_ATTRIBUTES
                )
                if named := hidden & loads_of(ran.code, is_users).attributes:
                    raise NotClosed(f"{line_of(ran.code)} uses .{min(named)}")


def _is_empty(cell: types.CellType) -> bool:
    return not gc.get_referents(cell)


def _readable(pairs: list[tuple[Any, Any]]) -> list[tuple[Any, Any]]:
    """Only Python itself reads special attributes of a class or function, to call or show them."""
    return [
        (name, value)
        for name, value in pairs
        if not (type(name) is str and name.startswith("__"))
        or (type(value) in PLAIN and name != "__doc__")
        or (name != "__wrapped__" and (callable(value) or hasattr(type(value), "__get__")))
    ]


def _is_closed_base(kind: type) -> bool:
    return _is_plain_class(kind) or closed_set.is_pure(kind) or kind is pytorch.FUNCTION_BASE


def _is_plain_class(kind: type) -> bool:
    """Whether all that it adds to an instance is in the instance's slots and dictionary."""
    if kind in _COMPILED_BASES:
        return True
    is_ours = closed_set.author_of_class(kind) in (Author.USER, Author.LISTED)
    is_compiled = kind.__flags__ & _IMMUTABLE_TYPE or closed_set.is_built_in(
        vars(kind).get("__new__")
    )
    return is_ours and not is_compiled


def _slots_of(kind: type) -> list[str]:
    own = (base for base in kind.__mro__ if "__slots__" in vars(base))
    members = (pair for base in own for pair in vars(base).items())
    return [name for name, each in members if type(each) is types.MemberDescriptorType]


_PARTS: dict[type, tuple[str, ...]] = {
    functools.partial: ("func", "args", "keywords", "__dict__"),
    types.MethodType: ("__func__", "__self__"),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
    property: ("fget", "fset", "fdel"),
    slice: ("start", "stop", "step"),
}
_VISITORS: dict[type, Callable[[_Walk, Any, bool, object], None]] = {
    **dict.fromkeys((tuple, frozenset, list, set, deque), _Walk._sequence),
    **dict.fromkeys((dict, OrderedDict, defaultdict), _Walk._mapping),
    **dict.fromkeys((*_PARTS, weakref.ref, types.MappingProxyType), _Walk._parts),
    types.FunctionType: _Walk._function,
    types.SimpleNamespace: _Walk._object,
    Pointer: _Walk._pointer,
    torch.Tensor: _Walk._local_tensor,
}
