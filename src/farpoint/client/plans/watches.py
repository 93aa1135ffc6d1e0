"""Single pieces of Python state, each with the values that a snapshot found in it."""

import operator
from collections import OrderedDict
from dataclasses import dataclass
from types import MappingProxyType, WrapperDescriptorType
from typing import Any

MISSING = object()
MAPPINGS = (dict, MappingProxyType)


def are_same(ones: list[Any], others: list[Any]) -> bool:
    return len(ones) == len(others) and all(map(operator.is_, ones, others))


def views_of(mapping: Any) -> tuple[Any, Any]:
    """The keys and values that are stored. A subclass's own methods may compute or load others."""
    bases = (OrderedDict, dict, MappingProxyType)
    base: Any = next(base for base in bases if issubclass(type(mapping), base))
    return base.keys(mapping), base.values(mapping)


@dataclass(slots=True)
class Watch:
    """Some entries of one container or object, with the values that they had."""

    target: Any
    keys: list[Any]
    values: list[Any]
    size: int | None
    """The container's length, or None if the keys are attribute names."""
    is_whole: bool = False
    all_keys: tuple[Any, ...] = ()
    """Of a mapping that is watched in part: an entry that the code names may yet appear."""

    def read(self) -> list[Any] | None:
        """The values now, or None if the container has other entries."""
        target = self.target
        if self.size is None:
            return [attribute_of(target, key) for key in self.keys]
        if self.is_whole and isinstance(target, MAPPINGS):
            keys, values = (target, target.values()) if type(target) is dict else views_of(target)
            return list(values) if are_same(list(keys), self.keys) else None
        if len(target) != self.size:
            return None
        if not self.is_whole:
            is_alike = tuple(target) == self.all_keys
            return list(map(target.__getitem__, self.keys)) if is_alike else None
        return list(target)

    def is_same(self) -> bool:
        values = self.read()
        return values is not None and are_same(values, self.values)

    def write(self, position: int, value: Any) -> None:
        if self.size is None:
            object.__setattr__(self.target, self.keys[position], value)
        else:
            self.target[self.keys[position]] = value

    @property
    def is_writable(self) -> bool:
        """A subclass's own `__setitem__` would run again, on what it has already converted."""
        setter = getattr(type(self.target), "__setitem__", None)
        is_stock = isinstance(self.target, dict | list) and type(setter) is WrapperDescriptorType
        return self.size is None or is_stock

    def describe(self, position: int | None = None) -> str:
        if position is not None and isinstance(self.keys[position], str):
            name = self.keys[position]
            return "a variable of an enclosing function" if name == "cell_contents" else repr(name)
        return f"a {type(self.target).__name__}"


class Reading(Watch):
    """What a call gives, for state that is no entry or attribute. `target` is that call."""

    __slots__ = ()

    def read(self) -> list[Any]:
        return [self.target()]

    @property
    def is_writable(self) -> bool:
        return False

    def describe(self, position: int | None = None) -> str:
        return str(self.keys[0])


def attribute_of(target: Any, name: str) -> Any:
    try:
        return getattr(target, name, MISSING)
    except ValueError:  # an empty cell
        return MISSING
