"""The functions that a model holds, such as hooks, and what they name.

`deepcopy` shares a function between the copies, so one that names `self` or a parameter would go
on using the given model. Such a function is made anew for each copy, or else it is refused.
"""

import contextlib
import copy
import dis
import functools
import types
import weakref
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer

from farpoint.training.fingerprint import of_tensor
from farpoint.training.kept_local import named_tensors
from farpoint.training.reachable import (
    PLAIN,
    Edge,
    Found,
    edges,
    is_own,
    is_own_function,
    mentioned_by,
    reachable,
)

_KEYED = (dict, set, frozenset, weakref.WeakKeyDictionary, weakref.WeakSet)


class Rebinding:
    """It adds the new functions to the memo of a `deepcopy`. Call `finish` after that."""

    def __init__(self, module: nn.Module, held: Iterable[Any], copies: dict[int, Any]) -> None:
        self._parts, self._copies = _parts_of(module), copies
        self._cells: dict[int, tuple[types.CellType, types.CellType]] = {}
        """Variables that name no part stay shared with the script."""
        self._functions: list[types.FunctionType] = []
        for each in _bound_by(x for x in held if isinstance(x, types.FunctionType)):
            if isinstance(each, types.FunctionType):
                self._remake(each)

    def finish(self) -> None:
        for given, cell in self._cells.values():
            cell.cell_contents = self._in_the_copy(given.cell_contents)
        for old in self._functions:
            new = self._copies[id(old)]
            new.__defaults__ = self._in_the_copy(old.__defaults__)
            keywords = old.__kwdefaults__
            new.__kwdefaults__ = keywords and {k: self._in_the_copy(x) for k, x in keywords.items()}
            vars(new).update({k: self._in_the_copy(x) for k, x in vars(old).items()})

    def _remake(self, old: types.FunctionType) -> None:
        if id(old) in self._copies or not self._leads_to_a_part(old):
            return
        cells = tuple(map(self._cell_for, old.__closure__ or ()))
        new = types.FunctionType(old.__code__, old.__globals__, closure=cells)
        for name in functools.WRAPPER_ASSIGNMENTS:
            setattr(new, name, getattr(old, name))
        self._copies[id(old)] = new
        self._functions.append(old)

    def _cell_for(self, cell: types.CellType) -> types.CellType:
        if not self._leads_to_a_part(cell):
            return cell
        return self._cells.setdefault(id(cell), (cell, types.CellType()))[1]

    def _in_the_copy(self, value: Any) -> Any:
        if not self._leads_to_a_part(value):
            return value
        if id(value) in self._parts or isinstance(value, types.FunctionType):
            return copy.deepcopy(value, self._copies)
        if isinstance(value, types.MethodType):
            return types.MethodType(*map(self._in_the_copy, (value.__func__, value.__self__)))
        if isinstance(value, functools.partial):
            keywords = {key: self._in_the_copy(each) for key, each in value.keywords.items()}
            function, *arguments = map(self._in_the_copy, (value.func, *value.args))
            return functools.partial(function, *arguments, **keywords)
        return tuple(map(self._in_the_copy, value))

    def _leads_to_a_part(self, value: Any) -> bool:
        return any(id(each) in self._parts for each in _bound_by([value]))


def _bound_by(values: Iterable[Any]) -> Iterator[Any]:
    """These, and all that functions, methods, partials and tuples among them hold."""
    seen, waiting = {}, list(values)
    while waiting:
        if id(value := waiting.pop()) not in seen:
            seen[id(value)] = value
            waiting += _bound_to(value)
            yield value


def _bound_to(value: Any) -> list[Any]:
    if isinstance(value, types.FunctionType):
        keywords = (value.__kwdefaults__ or {}).values()
        return [*(value.__closure__ or ()), *(value.__defaults__ or ()), *keywords]
    if isinstance(value, types.CellType):
        with contextlib.suppress(ValueError):
            return [value.cell_contents]
    if isinstance(value, types.MethodType):
        return [value.__func__, value.__self__]
    if isinstance(value, functools.partial):
        return [value.func, *value.args, *value.keywords.values()]
    return list(value) if type(value) is tuple else []


class Originals:
    """What the researcher's rebound functions named in the given model, and no longer see."""

    def __init__(self, given: nn.Module, held: Iterable[Any]) -> None:
        parts, self._names, stored = _parts_of(given), set[str](), {"training"}
        self._parts: dict[int, Any] = {}
        self._keys: set[str] = set()
        for function in filter(is_own_function, held):
            bound = list(_bound_by([function]))
            if named := {id(each): each for each in bound if id(each) in parts}:
                self._parts |= named
                for code in _codes_called(bound, given):
                    self._names.update(_names_in(code, "LOAD_ATTR", "LOAD_CONST"))
                    self._keys.update(_names_in(code, "LOAD_CONST"))
                for code in (each.__code__ for each in bound if is_own_function(each)):
                    stored.update(_names_in(code, "STORE_ATTR"))
                if not _is_made_by_a_layer(function, given):
                    _check_fills_none(function, named.values())
        self._names -= stored
        self._at_start = self._settings()

    def check_not_read(self, function: Any, name: str) -> None:
        for path, value, _ in _named_by({name: function}) if self._parts else ():
            if id(value) in self._parts:
                raise ValueError(
                    f"{path} belongs to the given model, but a hook that names it uses each "
                    f"site's copy. Let {name} use the model that it is called with"
                )

    def check_not_edited(self) -> None:
        for path, value in self._settings().items():
            if self._at_start.get(path) != value:
                raise ValueError(
                    f"the given {path} has changed, but the hook that reads it uses each site's "
                    "copy. Keep that setting outside the model"
                )

    def _settings(self) -> dict[str, str]:
        def read_of(value: Any) -> list[Edge]:
            if isinstance(value, dict) and self._keys.isdisjoint(value):
                return list(edges(value))
            own = vars(value).items() if isinstance(value, Tensor) else ()
            found = [*edges(value), *((f".{name}", each, None) for name, each in own)]
            steps = ((each, each[0].strip(".[]'")) for each in found)
            return [each for each, name in steps if name in self._names or name.isdigit()]

        roots = {f"{type(x).__name__} {at}": x for at, x in enumerate(self._parts.values(), 1)}
        return {
            path: of_tensor(value) if isinstance(value, Tensor) else repr(value)
            for path, value, _ in reachable(roots, read_of)
            if isinstance(value, PLAIN) or (type(value) is Tensor and value.is_cpu)
        }


def _codes_called(bound: Iterable[Any], given: nn.Module) -> list[types.CodeType]:
    """Of the researcher's functions among these, and of the model's methods that they name."""
    codes = [each.__code__ for each in bound if is_own_function(each)]
    for code in codes:
        for name in _names_in(code, "LOAD_ATTR", "LOAD_METHOD"):
            members = (vars(kind).get(name) for kind in _classes_in(given))
            methods: list[Any] = [x.fget if isinstance(x, property) else x for x in members]
            codes += {x.__code__ for x in methods if is_own_function(x)} - {*codes}
    return codes


def _classes_in(given: nn.Module) -> set[type]:
    return {base for kind in set(map(type, given.modules())) for base in kind.__mro__}


def _is_made_by_a_layer(function: types.FunctionType, given: nn.Module) -> bool:
    makers = tuple(f"{kind.__qualname__}." for kind in _classes_in(given))
    return function.__code__.co_qualname.startswith(makers)


def _check_fills_none(function: types.FunctionType, parts: Iterable[Any]) -> None:
    """A script that has its hook write to the model may look for that in the given one."""
    stored = set(_names_in(function.__code__, "STORE_ATTR"))
    read = set(_names_in(function.__code__, "LOAD_ATTR"))
    for part in parts:
        for name, value in vars(part).items():
            if name in stored or (name in read and _is_collector(value)):
                raise ValueError(
                    f"{function.__qualname__} would fill {name!r} in each site's copy, and not in "
                    "the given model. Keep it outside the model"
                )


def hooks_of_tensors(module: nn.Module) -> list[Any]:
    tensors = (each for _, each in named_tensors(module))
    tables = (
        x for each in tensors for x in (each._backward_hooks, each._post_accumulate_grad_hooks)
    )
    return [hook for table in tables for hook in (table or {}).values()]


def check_follows(made: nn.Module, given: nn.Module, copies: Mapping[int, Any]) -> None:
    """Raises if a function of the copy still names the given model, or a list that that fills."""
    layers = [each for each in given.modules() if next(each.parameters(), None) is not None]
    trained = {id(each) for each in (*layers, *given.parameters())}
    found, parts = _named_by({"model": made, "hooks": hooks_of_tensors(made)}), _parts_of(given)
    remade = {id(new) for old, new in copies.items() if id(new) != old}
    is_rebound = any(is_own_function(x.value) and id(x.value) in remade for x in found)
    for path, value, _ in found:
        if is_rebound and isinstance(value, _KEYED) and parts & set(map(id, value)):
            raise ValueError(
                f"{path} has the given model's layers or tensors as keys, but a hook that names "
                "one gets each site's copy. Use their names as keys, or give the hook its value"
            )
        if id(value) in trained or (_is_collector(value) and id(value) in copies):
            raise ValueError(
                f"{path} would stay with the given model, where the function that names it must "
                "use each site's copy. Make that function a method of the model, or let it use "
                "the layer that it is called with"
            )


def check_not_read(given: nn.Module, loss: Any) -> None:
    """Raises if `loss` names an object of which each site's hook would fill a copy."""
    parts, hooks = _parts_of(given), hooks_of_tensors(given)
    for layer in given.modules():
        tables = (x for name, x in vars(layer).items() if name.endswith("_hooks"))
        hooks += [hook for table in tables if isinstance(table, dict) for hook in table.values()]
    copied = {id(each) for hook in hooks for each in _filled_by(hook)} - parts
    for path, value, _ in _named_by({"loss": loss}, parts) if copied else ():
        if id(value) in copied:
            raise ValueError(
                f"{path} belongs to a hook, and is copied with the model, so loss would not see "
                "what the sites' hooks put there. Register a plain function that names it, or "
                "make it an attribute of the model and read it there"
            )


def _filled_by(hook: Any) -> list[Any]:
    if isinstance(hook, functools.partial):
        given = (*hook.args, *hook.keywords.values())
        return [*_filled_by(hook.func), *filter(_is_collector, given)]
    owner = hook.__self__ if isinstance(hook, types.MethodType) else hook
    if isinstance(owner, type) or not is_own(type(owner)) or _is_constant(owner):
        return []
    return [owner, *filter(_is_collector, getattr(owner, "__dict__", {}).values())]


def _is_constant(owner: Any) -> bool:
    """Whether it has only numbers and text, which none of its methods sets."""
    values = getattr(owner, "__dict__", {}).values()
    codes = (x.value.__code__ for x in reachable({"": type(owner)}) if is_own_function(x.value))
    is_set = any(any(_names_in(each, "STORE_ATTR")) for each in codes)
    return bool(values) and all(isinstance(each, PLAIN) for each in values) and not is_set


def _is_collector(value: Any) -> bool:
    """One that has entries from the start is taken to hold settings."""
    return isinstance(value, list | dict) and not value


def _parts_of(module: nn.Module) -> set[int]:
    return {id(each) for each in (*module.modules(), *module.parameters(), *module.buffers())}


def _named_by(roots: Mapping[str, Any], besides: Iterable[int] = ()) -> list[Found]:
    ends = set(besides)
    found = reachable(roots, lambda value: () if id(value) in ends else _edges(value))
    mentioned = mentioned_by(found)
    return [each for each in found if each.keys <= mentioned]


def _edges(value: Any) -> Iterable[Edge]:
    if isinstance(value, type):
        return ()
    if is_own_function(value):
        # `self.model` does not name a global `model`.
        code = value.__code__
        others = set(_names_in(code, "LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR", "LOAD_CONST"))
        others -= {*_names_in(code, "LOAD_GLOBAL"), *code.co_freevars, *code.co_varnames}
        return [each for each in edges(value) if each[0].split(".")[1] not in others]
    if isinstance(value, dict | nn.Module | Optimizer):
        return [(step, child, None) for step, child, _ in edges(value)]
    return edges(value)


def _names_in(code: types.CodeType, *operations: str) -> Iterator[str]:
    for each in dis.get_instructions(code):
        if isinstance(each.argval, types.CodeType):
            yield from _names_in(each.argval, *operations)
        elif each.opname in operations and isinstance(each.argval, str):
            yield each.argval
