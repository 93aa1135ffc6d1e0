"""The snapshots that a plan keeps between calls: one for each set of object arguments."""

import weakref
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Any, TypeVar

from farpoint.client.plans import opaque, pytorch, reach
from farpoint.client.plans.exact import Fingerprints
from farpoint.client.plans.gradients import Gradients
from farpoint.client.plans.leads import Leads
from farpoint.client.plans.optimizers import Shadow
from farpoint.client.plans.world import World
from farpoint.client.pointer import Pointer

SCOPES_MAX = 64

T = TypeVar("T")


def remember(table: dict[Any, T], key: Hashable, value: T, size_max: int) -> T:
    """Set an entry as the newest, and forget the oldest beyond a limit."""
    table.pop(key, None)
    table[key] = value
    if len(table) > size_max:
        del table[next(iter(table))]
    return value


@dataclass(slots=True)
class Binding:
    """What a variant has looked up in one world."""

    shadows: list[Shadow]
    written: list[Pointer]
    held: list[tuple[int, ...]] | None = None
    """The ids to replay with, if it leaves the gradients alone."""


class Scope:
    """A world, and what is cached for as long as it is current."""

    def __init__(self, world: World, roots: list[Any], shells: list[tuple[type, int]]) -> None:
        self.world = world
        self.gradients: Gradients | None = None
        """Kept only after a replay that uses them, since it holds them."""
        self.bindings: weakref.WeakKeyDictionary[object, Binding] = weakref.WeakKeyDictionary()
        self.roots = roots
        """Its key has their ids, so it must hold them or go when they do."""
        self.shells = shells
        """The class of each, and the `id` of its dictionary."""
        self.is_torn = False
        """Set while it is being updated, which Ctrl-C could leave half done."""
        self._ties = [root for root in roots if type(root) is weakref.ref]

    def is_current(self) -> bool:
        """Ctrl-C can stop a dead root's callback, and a new object can take the root's id."""
        if self.is_torn or (self._ties and any(tie() is None for tie in self._ties)):
            return False
        return self.world.is_complete and self.world.is_current()


class Scopes:
    def __init__(self, function: Callable[..., Any], package: str) -> None:
        self._function, self.package = function, package
        self.leads = Leads()
        self._fingerprints = Fingerprints()
        self._scopes: dict[Hashable, Scope] = {}

    def current(self, key: Hashable, roots: list[Any]) -> tuple[Scope, Gradients]:
        """With a key of None, the scope is not kept."""
        with pytorch.plain_access():
            scope = self._scope(key, roots)
            gradients, scope.gradients = scope.gradients, None
            if gradients is None or not gradients.is_current():
                gradients = Gradients(scope.world)
        return scope, gradients

    def clear(self) -> None:
        self._scopes.clear()

    def _scope(self, key: Hashable, roots: list[Any]) -> Scope:
        scope = self._scopes.get(key)
        shells = [(type(root), id(opaque.attributes_of(root))) for root in roots]
        if scope is None or scope.shells != shells or not scope.is_current():
            self._scopes.pop(key, None)
            world = reach.snapshot(
                self._function, roots, self.package, self._fingerprints, self.leads
            )
            scope = Scope(world, [self._tie(root, key) for root in roots], shells)
            if key is not None:
                remember(self._scopes, key, scope, SCOPES_MAX)
        return scope

    def _tie(self, root: Any, key: Hashable) -> object:
        own = weakref.ref(self)

        def forget(_: object) -> None:
            if scopes := own():
                scopes._scopes.pop(key, None)

        # PyTorch refuses to move a module whose parameters have weak references.
        is_weak = type(root).__weakrefoffset__ and type(root) is not Pointer
        return weakref.ref(root, forget) if is_weak else root
