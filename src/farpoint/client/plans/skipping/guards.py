"""A quick test that nothing in a snapshot has been replaced, added or removed.

Values are compared by identity, in C loops, and most only once a tripwire has shown a write. One
that is replaced by an equal one costs only a new snapshot, which has the same fingerprint.
"""

import operator
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterable, Iterator
from itertools import chain, repeat
from typing import Any

from farpoint.client.plans.skipping import tripwires
from farpoint.client.plans.skipping.exact import READING_ERRORS
from farpoint.client.plans.skipping.tripwires import Shortcut
from farpoint.client.pointer import Pointer

MISSING = object()
requires_grad_of = operator.attrgetter("requires_grad")


class _Readings:
    """What was read, and how to read it again. Each reading is taken once, as it is added."""

    def __init__(self) -> None:
        self.sized: list[Any] = []
        self.sizes: list[int] = []
        self.views: list[Iterable[Any]] = []
        self.items: list[Any] = []
        self.lookups: tuple[list[Any], list[Any]] = ([], [])
        self.entries: list[Any] = []
        self.targets: tuple[list[Any], list[str]] = ([], [])
        self.attributes: list[Any] = []

    def are_same(self) -> bool:
        return (
            list(map(len, self.sized)) == self.sizes
            and _are_same(chain.from_iterable(self.views), self.items)
            and _are_same(map(dict.get, *self.lookups, repeat(MISSING)), self.entries)
            and _are_same(map(getattr, *self.targets), self.attributes)
        )


def _are_same(now: Iterator[Any], before: list[Any]) -> bool:
    return all(map(operator.is_, now, before))


class Guards:
    def __init__(self) -> None:
        self._always, self._wired = _Readings(), _Readings()
        self._tables: dict[int, dict[Any, Any]] = {}
        self._functions: dict[int, Any] = {}
        self._objects: list[Any] = []
        self._pointers: list[Pointer] = []
        self._flagged: list[Pointer] = []
        self._flags: list[bool] = []
        self._readers: list[Callable[[], Hashable]] = []
        self._contents: list[Hashable] = []
        self._shortcuts: tuple[Shortcut, ...] = ()

    def items(self, mapping: dict[Any, Any]) -> list[tuple[Any, Any]]:
        """All of a dictionary. Reordering an `OrderedDict` trips no wire."""
        pairs = list(mapping.items())
        is_ordered = type(mapping) is OrderedDict and len(pairs) > 1
        readings = self._always if is_ordered else self._wire(mapping)
        readings.sized.append(mapping)
        readings.sizes.append(len(pairs))
        if pairs:
            readings.views += mapping.keys(), mapping.values()
            readings.items += chain.from_iterable(zip(*pairs, strict=True))
        return pairs

    def elements(self, collection: Any) -> list[Any]:
        """All of a list, a deque or a set, or the keys of a dictionary."""
        elements = list(collection)
        self._always.sized.append(collection)
        self._always.sizes.append(len(elements))
        self._always.views.append(collection)
        self._always.items += elements
        return elements

    def entry(self, mapping: dict[Any, Any], key: Any, *, is_busy: bool = False) -> Any:
        """One value, or `MISSING`. In a busy dictionary, others change between most calls."""
        readings = self._always if is_busy else self._wire(mapping)
        readings.lookups[0].append(mapping)
        readings.lookups[1].append(key)
        readings.entries.append(dict.get(mapping, key, MISSING))
        return readings.entries[-1]

    def attribute(self, target: Any, name: str) -> Any:
        """One that compiled code gives, as the same object for as long as it is unchanged."""
        return self._attribute(self._always, target, name)

    def part(self, function: Any, name: str) -> Any:
        """One of a function's `tripwires.FUNCTION_PARTS`."""
        self._functions[id(function)] = function
        return self._attribute(self._wired, function, name)

    def attributes(self, target: Any) -> dict[str, Any]:
        """An object's class and its `__dict__`, which can both be assigned. Gives the latter."""
        readings = self._wired
        if type(target) is Pointer:
            self._pointers.append(target)
        elif tripwires.has_usual_shell(type(target)):
            self._objects.append(target)
        else:
            readings = self._always
        self._attribute(readings, target, "__class__")
        attributes: dict[str, Any] = self._attribute(readings, target, "__dict__")
        return attributes

    def flag(self, pointer: Pointer) -> bool:
        """Its `requires_grad`."""
        self._flagged.append(pointer)
        self._flags.append(pointer.requires_grad)
        return self._flags[-1]

    def contents(self, read: Callable[[], Hashable]) -> Hashable:
        """State that is compared by value."""
        self._readers.append(read)
        self._contents.append(read())
        return self._contents[-1]

    def seal(self) -> None:
        layouts = tripwires.layouts()
        tables = list(self._tables.values())
        # A view's flag is its base's.
        bases = [each._base for each in self._flagged if each._base is not None]
        self._shortcuts = (
            Shortcut(
                (tables, layouts.entries),
                (list(self._functions.values()), layouts.function),
                (self._objects, layouts.shell),
                (self._pointers, layouts.attributes),
            ),
            Shortcut((self._flagged + bases, layouts.autograd)),
        )

    def hold(self) -> bool:
        state, flags = self._shortcuts
        try:
            return (
                self._always.are_same()
                and state.holds(self._wired.are_same)
                and flags.holds(self._are_flags_same)
                and list(map(operator.call, self._readers)) == self._contents
            )
        except READING_ERRORS:  # an attribute or a cell was emptied, or another thread is at work
            return False

    def is_all_reachable(self) -> bool:
        """Whether all that they hold is still where it was found. Any thread may ask."""
        try:
            return self._always.are_same() and self._wired.are_same()
        except READING_ERRORS:
            return False

    def _are_flags_same(self) -> bool:
        return list(map(requires_grad_of, self._flagged)) == self._flags and all(
            each.is_leaf for each in self._flagged
        )

    def _wire(self, mapping: dict[Any, Any]) -> _Readings:
        self._tables[id(mapping)] = mapping
        return self._wired

    @staticmethod
    def _attribute(readings: _Readings, target: Any, name: str) -> Any:
        readings.attributes.append(getattr(target, name))
        readings.targets[0].append(target)
        readings.targets[1].append(name)
        return readings.attributes[-1]
