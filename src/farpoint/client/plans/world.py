"""A snapshot of the Python state that a function can reach, and a quick test that it still holds.

Values are compared by identity, in C loops, and most only once a tripwire has shown a write.
A replaced value, even by an equal one, only costs a new snapshot: variants are found by the
snapshot's fingerprint, and name pointers by position.
"""

import functools
import gc
import operator
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, field
from itertools import chain
from types import MappingProxyType, WrapperDescriptorType
from typing import Any

import torch

from farpoint.client.plans import pytorch, tripwires
from farpoint.client.plans.exact import Fingerprint, Fingerprints, frozen
from farpoint.client.plans.tripwires import Shortcut, Tripwires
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

    _tables: dict[int, tuple[dict[Any, Any], list[Watch]]] = field(default_factory=dict)
    """By `id`: the dictionaries whose watches are read only once they have been written."""
    _table_watches: list[list[Watch]] = field(default_factory=list)
    _table_wires: Tripwires | None = None
    _unread: set[int] | None = field(default_factory=set)
    """Tables that were written and may differ. None if Ctrl-C has lost some."""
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
    _objects: list[Any] = field(default_factory=list)
    _shells: list[Any] = field(default_factory=list)
    _bare: list[dict[str, Any]] = field(default_factory=list)
    _bare_sizes: list[int] = field(default_factory=list)
    _shortcuts: tuple[Shortcut, ...] = ()

    def watch_whole(self, container: Any) -> list[Any]:
        is_dict = isinstance(container, MAPPINGS)
        views = views_of(container) if is_dict else (container,)
        values = list(views[-1])
        keys = list(views[0] if is_dict else range(len(values)))
        self.watches.append(Watch(container, keys, values, len(values), is_whole=True))
        self.containers.add(id(container))
        if self._wire(container):
            return values
        if values:
            self._sized.append(views[0])
            self._views += views
        else:
            self._empties.append(container if type(container) is dict else views[0])
        return values

    def watch_hook_table(self, table: dict[Any, Any]) -> None:
        """For an empty one. The hook counter tells when it may have been filled."""
        self.watches.append(Watch(table, [], [], 0, is_whole=True))

    def watch_bare_pointer(self, pointer: Pointer) -> None:
        """For one that has no attributes of the user's yet."""
        attributes = vars(pointer)
        self.watches.append(Watch(attributes, [], [], len(attributes), all_keys=tuple(attributes)))
        self._bare.append(attributes)

    def watch_items(self, mapping: dict[Any, Any], keys: list[Any]) -> list[Any]:
        values = [mapping[key] for key in keys]
        self.watches.append(Watch(mapping, keys, values, len(mapping), all_keys=tuple(mapping)))
        is_new = id(mapping) not in self.containers
        self.containers.add(id(mapping))
        # Globals change at every turn of a loop, and each function that is reached watches them.
        if "__builtins__" in mapping or not self._wire(mapping):
            self._items[0].extend([mapping] * len(keys))
            self._items[1].extend(keys)
            if is_new:
                self._sized.append(mapping)
                self._views.append(mapping)
        return values

    def watch_entry(self, mapping: Any, name: str) -> None:
        """It may be absent. The mapping's other entries may come and go."""
        read = functools.partial(mapping.get, name, MISSING)
        self.watches.append(Reading(read, [repr(name)], [read()], None))
        if not self._wire(mapping):
            self._calls.append(read)

    def _wire(self, container: Any) -> bool:
        """Read the last watch only when its dictionary has been written, if that can be seen."""
        if type(container) is MappingProxyType:
            (container,) = gc.get_referents(container)
        if type(container) is not dict or not tripwires.layouts().entries:
            return False
        self._tables.setdefault(id(container), (container, []))[1].append(self.watches[-1])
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

    def watch_shell(self, target: Any, has_dictionary: bool) -> None:
        """An object's class and its `__dict__`, which can both be assigned."""
        is_usual = has_dictionary and tripwires.has_usual_shell(type(target))
        for part in (type, vars) if has_dictionary else (type,):
            self.watch_call("an object's class or __dict__", functools.partial(part, target))
            if is_usual:
                self._calls.pop()
        if is_usual:
            self._objects.append(target)

    def probe_attribute(self, target: Any, name: str) -> None:
        """A change makes the snapshot stale, but is no effect of the function."""
        self._attributes[0].append(target)
        self._attributes[1].append(name)

    def seal(self, tokens: list[Hashable]) -> None:
        self.fingerprint = self.fingerprints.of(tokens)
        self.probe_attribute(*pytorch.HOOK_COUNTER)
        self._expected = list(self._probe())
        self._sizes, self._bare_sizes = list(map(len, self._sized)), list(map(len, self._bare))
        self._shells = self._read_shells()
        self.locations = list(map(location_of, self.pointers))
        self._flags = list(map(_requires_grad, self.leaves))
        self._contents = list(map(frozen, self.arrays))
        layouts = tripwires.layouts()
        if self._tables and layouts.entries:
            tables, watches = zip(*self._tables.values(), strict=True)
            self._table_wires = Tripwires(list(tables), layouts.entries)
            self._table_watches = list(watches)
        bases = [base for base in map(pytorch.base_of, self.leaves) if base is not None]
        self._shortcuts = (
            Shortcut((self._objects, layouts.shell)),
            Shortcut((self.pointers, layouts.attributes)),
            Shortcut((self.leaves + bases, layouts.autograd)),
        )

    def is_current(self) -> bool:
        shells, attributes, flags = self._shortcuts
        try:
            return (
                list(map(len, self._sized)) == self._sizes
                and not any(self._empties)
                and self._are_tables_same()
                and are_same(list(self._probe()), self._expected)
                and shells.holds(self._are_shells_same)
                and attributes.holds(self._are_pointers_same)
                and flags.holds(self._are_flags_same)
                and (not self.arrays or self._are_arrays_same())
                and (not self._absent or all(_attribute(*one) is MISSING for one in self._absent))
            )
        except (KeyError, AttributeError, ValueError):
            return False

    def has_altered_tensors(self) -> bool:
        """Whether a pointer was frozen or thawed, or an array written."""
        return not (self._are_flags_same() and self._are_arrays_same())

    def _are_flags_same(self) -> bool:
        return list(map(_requires_grad, self.leaves)) == self._flags

    def _are_arrays_same(self) -> bool:
        return list(map(frozen, self.arrays)) == self._contents

    def _are_pointers_same(self) -> bool:
        return (
            list(map(location_of, self.pointers)) == self.locations
            and list(map(len, self._bare)) == self._bare_sizes
        )

    def _read_shells(self) -> list[Any]:
        return [*map(type, self._objects), *map(vars, self._objects)]

    def _are_shells_same(self) -> bool:
        return are_same(self._read_shells(), self._shells)

    def _are_tables_same(self) -> bool:
        if self._table_wires is None:
            return True
        unread, self._unread = self._unread, None
        if unread is None:
            return False
        unread.update(self._table_wires.tripped())
        self._unread = unread
        for index in unread:
            if not all(watch.is_same() for watch in self._table_watches[index]):
                return False
        unread.clear()
        return True

    def _probe(self) -> Iterator[Any]:
        return chain(
            *self._views,
            map(operator.getitem, *self._items),
            map(getattr, *self._attributes),
            map(operator.call, self._calls),
        )
