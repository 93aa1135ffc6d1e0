"""The `.grad` of every leaf in a snapshot, as one call finds them."""

import functools
import operator
import sys
import weakref
from collections.abc import Hashable, Iterator
from itertools import chain

import torch

from farpoint.client.plans.skipping import pytorch, tripwires
from farpoint.client.plans.skipping.exact import READING_ERRORS
from farpoint.client.plans.skipping.snapshot import Snapshot, StorageKey, storage_key
from farpoint.client.plans.skipping.tripwires import Shortcut
from farpoint.client.pointer import Location, Pointer
from farpoint.client.transport.storage import Storage

grad_of = operator.attrgetter("grad")
location_of = operator.attrgetter("_location")


@functools.cache
def _references_of_a_leaf() -> int:
    """What being a leaf's gradient adds to a pointer's two counts."""
    with pytorch.plain_access():
        leaf = torch.zeros((), device="cpu")
        gradient = torch.Tensor._make_subclass(Pointer, leaf.clone())
        before = sys.getrefcount(gradient) + pytorch.use_count(gradient)
        leaf.grad = gradient
        return sys.getrefcount(gradient) + pytorch.use_count(gradient) - before


class Gradients:
    def __init__(self, snapshot: Snapshot, fresh: dict[int, Pointer] | None = None) -> None:
        """`fresh` alone holds the gradients that these leaves are about to be given."""
        self.of_leaves: list[Pointer | None] = list(map(grad_of, snapshot.pointers))
        for leaf in (fresh := fresh or {}):
            self.of_leaves[leaf] = fresh[leaf]
        self.pointers: list[Pointer] = []
        self.pointer_numbers: dict[int, int] = {}
        self.storages: list[Storage] = []
        """Those that the snapshot lacks."""
        self.storage_numbers: dict[StorageKey, int] = {}
        self._locations: list[Location] = []
        self.fingerprint = snapshot.fingerprints.of(
            [self._note(one, snapshot) for one in self.of_leaves]
        )
        self.held: dict[object, list[tuple[int, ...]]] = {}
        """By a case's token: the ids to replay it with, for each of its sites."""
        self.form: Hashable = None
        """If a replay made them: equal for every case that makes gradients of the same kind."""
        self._own: list[Pointer] = []
        self._own_parts: list[object] = []
        self._least_references = 0
        self._leaves = snapshot.pointers
        # A tripwire needs the attributes in a dictionary, and `vars` makes sure that they are.
        self._attribute_counts = list(map(len, map(vars, self.pointers)))
        self.are_plain = self._are_bare() and set(self._attribute_counts) <= {1}
        layouts = tripwires.layouts()
        self._same_gradients = Shortcut((snapshot.pointers, layouts.gradient))
        self._same_attributes = Shortcut((self.pointers, layouts.attributes))
        self._same_flags = Shortcut(
            (self.pointers, layouts.autograd), (self.pointers, layouts.gradient)
        )
        self._same_references = Shortcut()
        if fresh:
            self._mark_unshared(list(fresh.values()))

    def is_current(self) -> bool:
        return (
            self._same_gradients.holds(lambda: all(self._compare_gradients()))
            and self._same_attributes.holds(lambda: all(self._compare_attributes()))
            and self._same_flags.holds(self._are_bare)
        )

    def is_all_reachable(self) -> bool:
        """Whether all that it holds is still where it was found. Any thread may ask."""
        # Reading the gradient of a tensor that is no longer a leaf would warn.
        are_leaves = map(operator.attrgetter("is_leaf"), self._leaves)
        try:
            return all(chain(are_leaves, self._compare_gradients(), self._compare_attributes()))
        except READING_ERRORS:
            return False

    def let_go(self) -> None:
        """Drop every reference to a gradient. It is of no more use."""
        for table in (self.of_leaves, self.pointers, self.storages, self._locations):
            table.clear()
        self._own.clear()
        self._own_parts.clear()

    def _are_bare(self) -> bool:
        return not any(each.requires_grad or each.grad is not None for each in self.pointers)

    def _compare_gradients(self) -> Iterator[bool]:
        return map(operator.is_, map(grad_of, self._leaves), self.of_leaves)

    def _compare_attributes(self) -> Iterator[bool]:
        """The locations must be the same objects, or the count of references would fall."""
        return chain(
            map(operator.is_, map(location_of, self.pointers), self._locations),
            map(operator.eq, map(len, map(vars, self.pointers)), self._attribute_counts),
        )

    def _mark_unshared(self, own: list[Pointer]) -> None:
        # No local variable may name one of them: its reference would be counted.
        self._own = own
        self._own_parts = [*own, *map(location_of, own), *[one._location[0] for one in own]]
        # Each will be held by its leaf, in place of `fresh`.
        self._least_references = self._count_references() + len(own) * (_references_of_a_leaf() - 1)
        layouts = tripwires.layouts()
        self._same_references = Shortcut(
            (self._own_parts, layouts.references), (own, layouts.tensor_references)
        )

    def own_storages(self) -> list[Storage]:
        """Those that a replay made, in its order."""
        return [each._location[0] for each in self._own]

    def may_be_unshared(self) -> bool:
        shortcut = self._same_references
        return shortcut.has_passed or shortcut.holds(lambda: all(self._compare_references()))

    def proofs_of_being_unshared(self) -> Iterator[bool]:
        """If all hold, nobody can tell new values in these storages from new gradients.

        Reading them with `plain_access` runs no Python code, so no other thread gets a turn.
        """
        return chain(
            self._same_gradients.recheck(self._compare_gradients),
            self._same_attributes.recheck(self._compare_attributes),
            self._same_references.recheck(self._compare_references),
        )

    def _compare_references(self) -> Iterator[bool]:
        """A sum will do: while each is still its leaf's `.grad`, no count can fall."""
        return map(operator.eq, map(sum, [self._references()]), [self._least_references])

    def _count_references(self) -> int:
        return sum(self._references())

    def _references(self) -> Iterator[int]:
        return chain(
            map(sys.getrefcount, self._own_parts),
            map(pytorch.use_count, self._own),
            map(weakref.getweakrefcount, self._own),
        )

    def _note(self, gradient: Pointer | None, snapshot: Snapshot) -> Hashable:
        if gradient is None:
            return None
        number = self.pointer_numbers.setdefault(id(gradient), len(self.pointers))
        if number == len(self.pointers):
            self.pointers.append(gradient)
            self._locations.append(gradient._location)
        storage, layout, offset = self._locations[number]
        key = storage_key(storage)
        captured = snapshot.storage_numbers.get(key)
        if captured is None and key not in self.storage_numbers:
            self.storage_numbers[key] = len(self.storages)
            self.storages.append(storage)
        return (
            (number, snapshot.pointer_numbers.get(id(gradient)), pytorch.kind_of(gradient)),
            (captured, self.storage_numbers.get(key), layout, offset),
        )
