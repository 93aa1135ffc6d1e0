"""Takes plain pointers out of the cycle collector's sight, so that millions cost it little.

A pointer is four objects, and a collection of a million takes over a second. But one with no
attribute or hook of the user's leads to nothing that could lead back to it. It can hang from a
cycle and never be part of one, so its reference count frees it. CPython untracks tuples of numbers
for the same reason.

Another thread may run between any two lines here, so what must be atomic is one chain of C calls.
"""

import ctypes
import gc
import itertools
import operator
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from farpoint.client.transport.courier import Release
from farpoint.client.transport.storage import Storage

_IS_POSSIBLE = sys.version_info < (3, 14)
"""Until then a dictionary that is given a container tracks itself again."""

_has_location = operator.methodcaller("__contains__", "_location")

_Switch = ctypes.PYFUNCTYPE(None, ctypes.py_object)
_track = _Switch(("PyObject_GC_Track", ctypes.pythonapi))
_untrack = _Switch(("PyObject_GC_UnTrack", ctypes.pythonapi))


def track(*objects: object) -> None:
    # Tracking an object twice would end the process.
    deque(map(_track, itertools.filterfalse(gc.is_tracked, objects)), 0)


def _every_tracked() -> Iterator[Any]:
    """Lazy, so that no Python code runs while the list holds other threads' unfinished tuples."""
    return itertools.chain.from_iterable(itertools.starmap(gc.get_objects, [()]))


def _of_types(kinds: Iterable[type], objects: Callable[[], Iterator[Any]]) -> list[Any]:
    """Filling, filtering and emptying the list of all objects happen within one call."""
    every: list[Any] = []
    is_wanted = frozenset(map(id, kinds)).__contains__
    selection = itertools.chain(
        filter(None, map(every.extend, [objects()])),
        itertools.compress(every, map(is_wanted, map(id, map(type, every)))),
        filter(None, itertools.starmap(every.clear, [()])),
    )
    # A collection would run finalizers, and so let other threads run.
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return list(selection)
    finally:
        every.clear()
        if was_enabled:
            gc.enable()


def instances_of(kind: type) -> list[Any]:
    """Those that the cycle collector sees."""
    return _of_types((kind,), _every_tracked)


def _every_referent() -> Iterator[Any]:
    return itertools.chain.from_iterable(map(gc.get_referents, _every_tracked()))


class Untracker:
    def __init__(self, pointer_type: type) -> None:
        self._pointer_type = pointer_type
        self._has_untracked = False

    def untrack_plain(self) -> None:
        """Also tracks again each pointer that has been given an attribute since."""
        if not _IS_POSSIBLE:
            return
        self._has_untracked = True
        found = _of_types((self._pointer_type, Release, dict), _every_tracked)
        pointers = _of_types((self._pointer_type,), found.__iter__)
        deque(map(_untrack, _of_types((Release,), found.__iter__)), 0)
        located = filter(_has_location, _of_types((dict,), found.__iter__))
        changed = {
            id(each) for each in located if len(each) > 1 and type(each.get("_location")) is tuple
        }
        del found
        while pointers:
            pointer = pointers.pop()
            attributes = vars(pointer)
            changed.discard(id(attributes))
            location = attributes.get("_location")
            if location is None or not self._is_plain(pointer):
                continue
            for part in (location[0], location, attributes, pointer):
                _untrack(part)
            if not self._is_plain(pointer):
                track(pointer, attributes)
        if changed:
            held = _of_types((self._pointer_type,), _every_referent)
            track(*(each for each in held if len(vars(each)) > 1))

    def track_all(self) -> None:
        """So that a search from the roots finds them again. It misses what only a frame holds."""
        if not self._has_untracked:
            return
        for each in _of_types((self._pointer_type, Storage, Release), _every_referent):
            track(each)
            if location := getattr(each, "_location", None):
                track(vars(each), location, location[0])

    def _is_plain(self, pointer: Any) -> bool:
        is_bare = type(pointer) is self._pointer_type and len(vars(pointer)) == 1
        return is_bare and not pointer.requires_grad
