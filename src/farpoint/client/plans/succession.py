"""Keeps a snapshot current through a replay's own assignments, such as `self.loss = loss`.

A new pointer takes an old one's place only where a new snapshot would have the same fingerprint:
it is alike, and it replaces the old one, and the old one's storage, wherever they were reached.
"""

from collections import Counter
from typing import Any

from farpoint.client.plans.results import Results
from farpoint.client.plans.world import World, form_of_pointer, storage_key
from farpoint.client.pointer import Pointer
from farpoint.client.transport.storage import Storage

Renewals = dict[object, dict[int, int]]
"""By stream, since each session counts its own: the new id for each replaced storage's."""


def follow(world: World, results: Results, assigned: list[Any]) -> Renewals | None:
    """`assigned` are the values of the stores.

    With None, the world is as it was, and so stale.
    """
    successors: dict[int, Any] = {}
    visits: Counter[int] = Counter()
    for (watch, position, _), new in zip(results.stores, assigned, strict=True):
        if not _pair(world.watches[watch].values[position], new, successors, visits):
            return None
    pointers = {number: world.pointers[number] for number, _ in results.moves}
    for identity, count in visits.items():
        number = world.pointer_numbers.get(identity)
        if number is None or number in pointers or count != 1 + world.revisits[identity]:
            return None
        if not world.can_replace(number, successors[identity]):
            return None
        pointers[number] = successors[identity]
    storages = _storages(world, pointers)
    if storages is None or len(set(map(id, pointers.values()))) < len(pointers):
        return None
    ids: Renewals = {}
    for number, new in storages.items():
        ids.setdefault(new.place.stream, {})[world.storages[number].id] = new.id
    for (watch, position, _), new in zip(results.stores, assigned, strict=True):
        world.watches[watch].values[position] = new
    world.replace(pointers, storages, successors)
    return ids


def _pair(old: Any, new: Any, successors: dict[int, Any], visits: Counter[int]) -> bool:
    """By the `id` of each old value, note the new one, and how often a pointer was replaced."""
    if type(old) is not type(new) or successors.setdefault(id(old), new) is not new:
        return False
    if type(old) is Pointer:
        visits[id(old)] += 1
        return form_of_pointer(old) == form_of_pointer(new)
    return (
        type(old) is tuple
        and len(old) == len(new)
        and all(_pair(*each, successors, visits) for each in zip(old, new, strict=True))
    )


def _storages(world: World, pointers: dict[int, Pointer]) -> dict[int, Storage] | None:
    """The new storages by number, if the pointers share them exactly as they did the old."""
    storages: dict[int, Storage] = {}
    uses: Counter[int] = Counter()
    for number, pointer in pointers.items():
        (old, *old_view), (new, *new_view) = world.locations[number], pointer._location
        index = world.storage_numbers[storage_key(old)]
        uses[index] += 1
        if (
            storages.setdefault(index, new) is not new
            or new_view != old_view
            or new.place.stream is not old.place.stream
            or storage_key(new) in world.storage_numbers
        ):
            return None
    are_distinct = len(set(map(id, storages.values()))) == len(storages)
    are_all = all(count == world.storage_uses[index] for index, count in uses.items())
    return storages if are_distinct and are_all else None
