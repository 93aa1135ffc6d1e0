"""A snapshot of the Python state that a function can reach, and a quick test that it still holds.

Values are compared by identity, in C loops. A replaced value, even by an equal one, only costs
a new snapshot: variants are found by the snapshot's fingerprint, and name pointers by position.
"""

import operator
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, field
from itertools import chain, compress
from types import MappingProxyType, WrapperDescriptorType
from typing import Any

import torch

from farpoint.client.plans import pytorch
from farpoint.client.plans.exact import Fingerprint, Fingerprints, frozen
from farpoint.client.pointer import Location, Pointer
from farpoint.client.storage import Storage

MISSING = object()
MAPPINGS = (dict, MappingProxyType)
location_of = operator.attrgetter("_location")
_requires_grad = operator.attrgetter("requires_grad")

StorageKey = tuple[int, object]


def storage_key(storage: Storage) -> StorageKey:
    """Equal for all handles on one storage."""
    return storage.id, storage.place.stream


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
            return [_attribute(target, key) for key in self.keys]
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


def _attribute(target: Any, name: str) -> Any:
    try:
        return getattr(target, name, MISSING)
    except ValueError:  # an empty cell
        return MISSING


@dataclass(slots=True, eq=False)
class World:
    fingerprints: Fingerprints
    fingerprint: Fingerprint = field(default_factory=Fingerprint)
    pointers: list[Pointer] = field(default_factory=list)
    locations: list[Location] = field(default_factory=list)
    pointer_numbers: dict[int, int] = field(default_factory=dict)
    """Positions in `pointers`, by `id`."""
    storages: list[Storage] = field(default_factory=list)
    storage_numbers: dict[StorageKey, int] = field(default_factory=dict)
    leaves: list[Pointer] = field(default_factory=list)
    """The pointers whose `.grad` is followed."""
    local_tensors: list[torch.Tensor] = field(default_factory=list)
    optimizers: list[torch.optim.Optimizer] = field(default_factory=list)
    """PyTorch's own, whose settings and counters may change from one replay to the next."""
    generators: list[Callable[[], Hashable]] = field(default_factory=list)
    """Each gives the state of a local random generator."""
    arrays: list[Any] = field(default_factory=list)
    watches: list[Watch] = field(default_factory=list)
    containers: set[int] = field(default_factory=set)
    """The `id` of each mutable container."""
    obstacle: str | None = None
    """Something reachable that no guard can cover."""
    looks_at_types: bool = False

    _versioned: list[Watch] = field(default_factory=list)
    _dictionaries: list[dict[Any, Any]] = field(default_factory=list)
    _versions: list[int] = field(default_factory=list)
    _views: list[Any] = field(default_factory=list)
    _empties: list[Any] = field(default_factory=list)
    _sized: list[Any] = field(default_factory=list)
    _items: tuple[list[Any], list[Any]] = field(default_factory=lambda: ([], []))
    _attributes: tuple[list[Any], list[str]] = field(default_factory=lambda: ([], []))
    _calls: list[Callable[[], Any]] = field(default_factory=list)
    _absent: list[tuple[Any, str]] = field(default_factory=list)
    _expected: list[Any] = field(default_factory=list)
    _sizes: list[int] = field(default_factory=list)
    _flags: list[bool] = field(default_factory=list)
    _contents: list[Hashable] = field(default_factory=list)

    def watch_whole(self, container: Any) -> list[Any]:
        is_dict = isinstance(container, MAPPINGS)
        views = views_of(container) if is_dict else (container,)
        values = list(views[-1])
        keys = list(views[0] if is_dict else range(len(values)))
        self.watches.append(Watch(container, keys, values, len(values), is_whole=True))
        self.containers.add(id(container))
        if not values:
            self._empties.append(container if type(container) is dict else views[0])
        elif not self._follow_version(container):
            self._sized.append(views[0])
            self._views += views
        return values

    def watch_hook_table(self, table: dict[Any, Any]) -> None:
        """For an empty one. The hook counter tells when it may have been filled."""
        self.watches.append(Watch(table, [], [], 0, is_whole=True))

    def watch_size(self, mapping: dict[Any, Any]) -> None:
        """For a dictionary that only grows, and whose present entries are followed otherwise."""
        self.watches.append(Watch(mapping, [], [], len(mapping), all_keys=tuple(mapping)))
        self._sized.append(mapping)

    def watch_items(self, mapping: dict[Any, Any], keys: list[Any]) -> list[Any]:
        values = [mapping[key] for key in keys]
        self.watches.append(Watch(mapping, keys, values, len(mapping), all_keys=tuple(mapping)))
        is_new = id(mapping) not in self.containers
        self.containers.add(id(mapping))
        # Globals change at every turn of a loop, and each function that is reached watches them.
        if "__builtins__" in mapping or not self._follow_version(mapping):
            self._items[0].extend([mapping] * len(keys))
            self._items[1].extend(keys)
            if is_new:
                self._sized.append(mapping)
                self._views.append(mapping)
        return values

    def _follow_version(self, container: Any) -> bool:
        """Check the last watch only when its dictionary has been written, if that can be seen."""
        if pytorch.dict_version is None or type(container) is not dict:
            return False
        self._versioned.append(self.watches[-1])
        self._dictionaries.append(container)
        self._versions.append(pytorch.dict_version(container))
        return True

    def watch_attributes(self, target: Any, names: list[str]) -> list[Any]:
        values = [_attribute(target, name) for name in names]
        self.watches.append(Watch(target, names, values, None))
        for name, value in zip(names, values, strict=True):
            if value is MISSING:
                self._absent.append((target, name))
            else:
                self.probe_attribute(target, name)
        return values

    def watch_call(self, what: str, read: Callable[[], Any]) -> Any:
        """`read` must give the same object for as long as nothing changes."""
        self.watches.append(watch := Reading(read, [what], [read()], None))
        self._calls.append(read)
        return watch.values[0]

    def probe_attribute(self, target: Any, name: str) -> None:
        """A change makes the snapshot stale, but is no effect of the function."""
        self._attributes[0].append(target)
        self._attributes[1].append(name)

    def seal(self, tokens: list[Hashable]) -> None:
        self.fingerprint = self.fingerprints.of(tokens)
        self.probe_attribute(*pytorch.HOOK_COUNTER)
        self._expected = list(self._probe())
        self._sizes = list(map(len, self._sized))
        self.locations = list(map(location_of, self.pointers))
        self._flags = list(map(_requires_grad, self.leaves))
        self._contents = list(map(frozen, self.arrays))

    def is_current(self) -> bool:
        try:
            return (
                list(map(len, self._sized)) == self._sizes
                and not any(self._empties)
                and self._are_dictionaries_same()
                and are_same(list(self._probe()), self._expected)
                and list(map(location_of, self.pointers)) == self.locations
                and not self.has_altered_tensors()
                and all(_attribute(*absent) is MISSING for absent in self._absent)
            )
        except (KeyError, AttributeError, ValueError):
            return False

    def has_altered_tensors(self) -> bool:
        """Whether a pointer was frozen or thawed, or an array written."""
        return (
            list(map(_requires_grad, self.leaves)) != self._flags
            or list(map(frozen, self.arrays)) != self._contents
        )

    def _are_dictionaries_same(self) -> bool:
        if pytorch.dict_version is None:
            return True
        versions = list(map(pytorch.dict_version, self._dictionaries))
        if versions != self._versions:
            written = compress(self._versioned, map(operator.ne, versions, self._versions))
            if not all(map(Watch.is_same, written)):
                return False
            self._versions = versions
        return True

    def _probe(self) -> Iterator[Any]:
        return chain(
            *self._views,
            map(operator.getitem, *self._items),
            map(getattr, *self._attributes),
            map(operator.call, self._calls),
        )
