"""The client's handle on a storage at a site. Every view of it shares the one handle."""

import weakref
from typing import NamedTuple, Protocol

import numpy as np
import torch

from farpoint.client.transport.courier import Courier
from farpoint.client.transport.stream import Stream

OUTGROWN = -1
"""The size of an empty storage that one of its tensors has left for a larger one."""
_POINTER_LIFE, _PLAN_LIFE = np.dtype(np.float64), np.dtype(np.bool_)


class Place(NamedTuple):
    """One stream at one site. A pointer keeps its place, so it stays dead after a `reopen`."""

    courier: Courier
    stream: Stream
    device: torch.device


class Storage:
    """When the last reference to this goes, the site frees the storage."""

    __slots__ = ("__weakref__", "_life", "id", "place", "size_bytes")

    def __init__(
        self, place: Place, size_bytes: int, object_id: int | None = None, *, is_plan: bool = False
    ) -> None:
        courier = place.courier
        self.place = place
        self.size_bytes = size_bytes
        self.id = courier.new_id() if object_id is None else object_id
        # Python clears weak references to a garbage cycle before it runs the cycle's finalizers,
        # which may use a pointer or keep it. It cannot see an array, so that dies only with this.
        self._life = np.empty(0, _PLAN_LIFE if is_plan else _POINTER_LIFE)
        courier.own(self._life, place.stream, self.id)


class Cache(Protocol):
    """It holds storages for a plan's sake, where the program may hold none."""

    def let_go(self) -> None:
        """Any thread may ask."""


_caches: set[weakref.ref[Cache]] = set()


def add_cache(cache: Cache) -> None:
    _caches.add(weakref.ref(cache, _caches.discard))


def empty_caches() -> None:
    """Afterwards the references to a storage are the program's own."""
    for reference in _caches.copy():
        if cache := reference():
            cache.let_go()


def has_pointers(place: Place) -> bool:
    """A plan's recordings do not count: they keep neither a session open nor a device taken."""
    lives = (release() for release in list(place.stream.live.values()))
    return any(it is not None and getattr(it, "dtype", None) is not _PLAN_LIFE for it in lives)
