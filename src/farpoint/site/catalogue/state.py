"""The catalogue's content in memory, and how to tell an old copy from a different one.

Generations alone cannot tell: two copies that were written apart count through the same numbers.
So whenever a copy may have been left behind, the writer starts an epoch, which is an item with a
random value. One state precedes another only if the other had the same epochs at its generation.
"""

import bisect
import itertools
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from farpoint.site.catalogue.interface import Changes

EPOCHS = "catalogue/epoch/"
_EMPTY_ID = 1
_decode_changes = msgspec.msgpack.Decoder(Changes).decode
_decode_items = msgspec.msgpack.Decoder(dict[str, bytes]).decode


class Commit(NamedTuple):
    """One transaction, with a random id. A snapshot of all up to it has the parent 0."""

    generation: int
    id: int
    parent: int
    changes: bytes
    """Left encoded, since every mirror gives the same commit and only one is applied."""


class Age(NamedTuple):
    """A place in one history."""

    generation: int
    epoch: bytes


def epoch_key(generation: int) -> str:
    return f"{EPOCHS}{generation:020}"


class State:
    def __init__(self, commits: Iterable[Commit] = ()) -> None:
        self.generation, self.id = 0, _EMPTY_ID
        self._items: dict[str, bytes] = {}
        self._keys: list[str] = []
        for commit in commits:
            self.apply(commit)

    def get(self, key: str) -> bytes | None:
        return self._items.get(key)

    def scan(self, prefix: str) -> dict[str, bytes]:
        keys = self._keys
        following = (keys[at] for at in range(bisect.bisect_left(keys, prefix), len(keys)))
        matching = itertools.takewhile(lambda key: key.startswith(prefix), following)
        return {key: self._items[key] for key in matching}

    def apply(self, commit: Commit) -> None:
        self.generation, self.id = commit.generation, commit.id
        if not commit.parent:
            self._items = _decode_items(commit.changes)
            self._keys = sorted(self._items)
            return
        for key, value in _decode_changes(commit.changes).items():
            if value is not None:
                if key not in self._items:
                    bisect.insort(self._keys, key)
                self._items[key] = value
            elif self._items.pop(key, None) is not None:
                del self._keys[bisect.bisect_left(self._keys, key)]

    def snapshot(self) -> Commit:
        return Commit(self.generation, self.id, 0, msgspec.msgpack.encode(self._items))

    def age_at(self, generation: int) -> Age:
        """The age that this state had then."""
        at = bisect.bisect_right(self._keys, epoch_key(generation)) - 1
        is_epoch = at >= 0 and self._keys[at].startswith(EPOCHS)
        return Age(generation, self._items[self._keys[at]] if is_epoch else b"")

    def has_epoch_after(self, generation: int) -> bool:
        return self.age_at(self.generation).epoch != self.age_at(generation).epoch

    def has_reached(self, age: Age) -> bool:
        return age.generation <= self.generation and self.age_at(age.generation) == age

    def precedes(self, later: "State") -> bool:
        """Whether `later` is this state, or was reached from it."""
        if self.generation >= later.generation:
            return self.id == later.id
        last = epoch_key(self.generation)
        shared = {key: value for key, value in later.scan(EPOCHS).items() if key <= last}
        return self.scan(EPOCHS) == shared
