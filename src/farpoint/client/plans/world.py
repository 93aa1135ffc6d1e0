"""A snapshot of the Python state that a function can reach, and a quick test that it still holds.

Values are compared by identity, in C loops, and most only once a tripwire has shown a write.
A replaced value, even by an equal one, only costs a new snapshot: variants are found by the
snapshot's fingerprint, and name pointers by position.
"""

import functools
import gc
import operator
from collections import Counter
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, field
from itertools import chain
from types import MappingProxyType
from typing import Any

import torch

from farpoint.client.plans import pytorch, tripwires
from farpoint.client.plans.exact import Fingerprint, Fingerprints
from farpoint.client.plans.leads import Coverage
from farpoint.client.plans.tripwires import Shortcut, Tripwires
from farpoint.client.plans.watches import (
    MAPPINGS,
    MISSING,
    Reading,
    Watch,
    are_same,
    attribute_of,
    views_of,
)
from farpoint.client.pointer import Location, Pointer
from farpoint.client.transport.storage import Storage

location_of = operator.attrgetter("_location")
requires_grad_of = operator.attrgetter("requires_grad")

_SHELL = "an object's class or __dict__"

StorageKey = tuple[int, object]


def storage_key(storage: Storage) -> StorageKey:
    """Equal for all handles on one storage."""
    return storage.id, storage.place.stream


def _have_shells(objects: list[Any], classes: list[type], dictionaries: list[Any]) -> bool:
    return are_same([*map(type, objects), *map(vars, objects)], classes + dictionaries)


def form_of_pointer(pointer: Pointer) -> Hashable:
    """What a fingerprint has of it, apart from its storage."""
    return *pointer._location[1:], pointer.requires_grad, pointer.is_leaf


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
    storage_uses: Counter[int] = field(default_factory=Counter)
    """By a storage's number: how many of the pointers share it."""
    revisits: Counter[int] = field(default_factory=Counter)
    """By a pointer's `id`: how many more ways than one lead to it."""
    leaves: list[Pointer] = field(default_factory=list)
    """The pointers whose `.grad` is followed."""
    local_tensors: list[torch.Tensor] = field(default_factory=list)
    optimizers: list[torch.optim.Optimizer] = field(default_factory=list)
    """PyTorch's own, whose settings and counters may change from one replay to the next."""
    generators: list[Callable[[], Hashable]] = field(default_factory=list)
    """Each gives the state of a local random generator."""
    coverage: Coverage = field(default_factory=Coverage)
    watches: list[Watch] = field(default_factory=list)
    containers: set[int] = field(default_factory=set)
    """The `id` of each mutable container."""
    obstacle: str | None = None
    """Something reachable that no guard can cover."""
    looks_at_types: bool = False
    is_complete: bool = True
    """False if an error or another thread's change spoilt the snapshot, which is taken again."""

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
    _readers: list[Callable[[], Hashable]] = field(default_factory=list)
    _contents: list[Hashable] = field(default_factory=list)
    _hook_tables: list[dict[Any, Any]] = field(default_factory=list)
    _objects: list[Any] = field(default_factory=list)
    _shells: tuple[list[type], list[Any]] = field(default_factory=lambda: ([], []))
    _hook_count: int = field(default_factory=lambda: getattr(*pytorch.HOOK_COUNTER))
    _graph_numbers: list[int] = field(default_factory=list)
    """Of the pointers that are no leaves."""
    _leaf_numbers: dict[int, int] = field(default_factory=dict)
    _leaves_and_bases: list[Any] = field(default_factory=list)
    _bare_watches: dict[int, tuple[int, Watch]] = field(default_factory=dict)
    """By a pointer's number: its place in `_bare`, and the watch on its attributes."""
    _bare: list[dict[str, Any]] = field(default_factory=list)
    _bare_sizes: list[int] = field(default_factory=list)
    _shortcuts: tuple[Shortcut, ...] = ()

    def add_pointer(self, pointer: Pointer, *, follows_grad: bool) -> Hashable:
        """Gives its part of the fingerprint."""
        location, position = pointer._location, len(self.pointers)
        storage, requires_grad, is_leaf = location[0], pointer.requires_grad, pointer.is_leaf
        self.pointer_numbers[id(pointer)] = position
        self.pointers.append(pointer)
        self.locations.append(location)
        number = self.storage_numbers.setdefault(storage_key(storage), len(self.storages))
        if number == len(self.storages):
            self.storages.append(storage)
        self.storage_uses[number] += 1
        if not is_leaf:
            self._graph_numbers.append(position)
        elif follows_grad:
            self._leaf_numbers[position] = len(self.leaves)
            self.leaves.append(pointer)
            self._flags.append(requires_grad)
        return storage.place.stream.id, number, *location[1:], requires_grad, is_leaf

    def add_contents(self, read: Callable[[], Hashable]) -> Hashable:
        """For state that is compared by value, as an array's. Gives its part of the fingerprint."""
        self._readers.append(read)
        self._contents.append(read())
        return self._contents[-1]

    def can_replace(self, number: int, new: Pointer) -> bool:
        """Whether neither pointer has attributes, hooks or a base that would need guards."""
        is_trained = new.requires_grad and new.is_leaf
        _, watch = self._bare_watches.get(number, (0, None))
        is_alike = watch is not None and watch.all_keys == tuple(vars(new))
        are_plain = all(pytorch.base_of(each) is None for each in (self.pointers[number], new))
        return is_alike and are_plain and not is_trained and id(new) not in self.pointer_numbers

    def replace(
        self, pointers: dict[int, Pointer], storages: dict[int, Storage], successors: dict[int, Any]
    ) -> None:
        """The first two are by number, and `successors` by the `id` of the values they follow."""
        self._expected = list(map(successors.get, map(id, self._expected), self._expected))
        for number, storage in storages.items():
            del self.storage_numbers[storage_key(self.storages[number])]
            self.storage_numbers[storage_key(storage)], self.storages[number] = number, storage
        for number, new in pointers.items():
            old, self.pointers[number] = self.pointers[number], new
            self.locations[number] = new._location
            if new is old:
                continue
            self.pointer_numbers[id(new)] = self.pointer_numbers.pop(id(old))
            if id(old) in self.revisits:
                self.revisits[id(new)] = self.revisits.pop(id(old))
            if (leaf := self._leaf_numbers.get(number)) is not None:
                self.leaves[leaf] = self._leaves_and_bases[leaf] = new
            position, watch = self._bare_watches[number]
            self._bare[position] = watch.target = vars(new)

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
        self._hook_tables.append(table)

    def watch_bare_pointer(self, pointer: Pointer) -> None:
        """For one that has no attributes of the user's yet."""
        attributes = vars(pointer)
        self.watches.append(Watch(attributes, [], [], len(attributes), all_keys=tuple(attributes)))
        self._bare_watches[self.pointer_numbers[id(pointer)]] = len(self._bare), self.watches[-1]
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
        values = [attribute_of(target, name) for name in names]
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
        if has_dictionary and tripwires.has_usual_shell(type(target)):
            self._objects.append(target)
            self._shells[0].append(type(target))
            self._shells[1].append(vars(target))
            return
        for part in (type, vars) if has_dictionary else (type,):
            self.watch_call(_SHELL, functools.partial(part, target))

    def probe_attribute(self, target: Any, name: str) -> None:
        """A change makes the snapshot stale, but is no effect of the function."""
        self._attributes[0].append(target)
        self._attributes[1].append(name)

    def seal(self, tokens: list[Hashable]) -> None:
        self.fingerprint = self.fingerprints.of(tokens)
        self.probe_attribute(*pytorch.HOOK_COUNTER)
        self._expected = list(self._probe())
        self._sizes, self._bare_sizes = list(map(len, self._sized)), list(map(len, self._bare))
        have_shells = functools.partial(_have_shells, self._objects, *self._shells)
        # The probes cover these two otherwise. A recording reads them for the function's effects.
        self.watches += [
            Reading(functools.partial(any, self._hook_tables), ["a module's hooks"], [False], None),
            Reading(have_shells, [_SHELL], [True], None),
        ]
        layouts = tripwires.layouts()
        if self._tables and layouts.entries:
            tables, watches = zip(*self._tables.values(), strict=True)
            self._table_wires = Tripwires(list(tables), layouts.entries)
            self._table_watches = list(watches)
        bases = [base for base in map(pytorch.base_of, self.leaves) if base is not None]
        self._leaves_and_bases = self.leaves + bases
        self._shortcuts = (
            Shortcut((self._objects, layouts.shell)),
            Shortcut((self.pointers, layouts.attributes)),
            Shortcut((self._leaves_and_bases, layouts.autograd)),
        )
        # The probes and wires start from now, and the fingerprint is of what the walk saw.
        if self._hook_count != getattr(*pytorch.HOOK_COUNTER) or not all(
            map(Watch.is_same, self.watches)
        ):
            self.is_complete = False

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
                and (not self._graph_numbers or self._are_graphs_kept())
                and (not self._readers or self._are_contents_same())
                and (not self._absent or all(attribute_of(*one) is MISSING for one in self._absent))
            )
        except (KeyError, AttributeError, ValueError):
            return False

    def has_altered_tensors(self) -> bool:
        """Whether a pointer was frozen or thawed, or an array written."""
        return not (self._are_flags_same() and self._are_contents_same())

    def _are_flags_same(self) -> bool:
        return list(map(requires_grad_of, self.leaves)) == self._flags

    def _are_graphs_kept(self) -> bool:
        return not any(self.pointers[number].is_leaf for number in self._graph_numbers)

    def _are_contents_same(self) -> bool:
        return list(map(operator.call, self._readers)) == self._contents

    def _are_pointers_same(self) -> bool:
        return (
            list(map(location_of, self.pointers)) == self.locations
            and list(map(len, self._bare)) == self._bare_sizes
        )

    def _are_shells_same(self) -> bool:
        return _have_shells(self._objects, *self._shells)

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
