"""Follows which of the researcher's values a run changes, and sets them back.

Only those belong to the run. What the script changes between two fits is the script's, which
changes it again when it is run again.
"""

import contextlib
import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import torch
from torch import Tensor

from farpoint.training.own_state.holders import ABSENT, WHOLE, Holder, Numbers
from farpoint.training.own_state.search import Search
from farpoint.training.reachable import PLAIN

Values = dict[Any, Any]
Changes = dict[int, tuple[Holder, Values]]
"""By the owner's id."""
Place = tuple[str, Any]
"""A given object's path, and a key in it."""

_COPIED_ELEMENTS_MAX = 1 << 20
"""Up to this size, a tensor is copied in case that the run changes it."""


class Captured(NamedTuple):
    """The changed values at one moment. They are shared with the code, but for copied contents."""

    changes: Changes
    given: Mapping[str, Any]
    """By path, the objects that were there before the run. A new process has them too."""
    initial: Mapping[Place, float]
    iterators: list[str]


@dataclass
class _Watch:
    holder: Holder
    stamp: Any
    seen: Values
    before: Values = field(default_factory=dict)
    """For each key that the run has changed, its value before that."""


class OwnState:
    def __init__(
        self,
        roots: Mapping[str, Any],
        skipped: Iterable[Any],
        sites: Mapping[torch.device, str],
        *,
        goes_back: bool = True,
    ) -> None:
        """`skipped` are objects whose changes something else keeps.

        A site's model never goes back itself: a new copy takes its place.
        """
        self.sites = sites
        self._roots, self._skipped = roots, {id(each): each for each in skipped}
        self._watches: dict[int, _Watch] = {}
        self._made: set[int] = set()
        """Ids of the objects that the run has made."""
        self.given: dict[str, Any] = {}
        self._copied_max = _COPIED_ELEMENTS_MAX if goes_back else -1
        self._find(is_of_run=False)
        self._copied_max = _COPIED_ELEMENTS_MAX
        self.initial = self.numbers()

    @property
    def can_go_back(self) -> bool:
        return not self._search.iterators

    @property
    def objects(self) -> Iterable[Any]:
        return self._search.objects.values()

    def skip(self, objects: Iterable[Any]) -> None:
        for each in objects:
            self._skipped[id(each)] = each
            self._watches.pop(id(each), None)

    def numbers(self) -> dict[Place, float]:
        """Those in the given objects, as last seen."""
        watches = {path: self._watches.get(id(each)) for path, each in self.given.items()}
        return {
            (path, key): value
            for path, watch in watches.items()
            for key, value in (watch.seen.items() if watch else ())
            if type(value) in (int, float) and isinstance(key, str)
        }

    def may_be_cache(self, path: str, key: Any) -> bool:
        return self._search.may_be_cache(path, key)

    def sees(self, changes: Changes) -> bool:
        """Whether this state's code can name any of another's changed values."""
        watches = [(self._watches.get(key), values) for key, (_, values) in changes.items()]
        return any(x and not x.holder.read().keys().isdisjoint(values) for x, values in watches)

    def holder_at(self, path: str) -> Holder | None:
        watch = self._watches.get(id(self.given.get(path)))
        return watch.holder if watch else None

    def note_changes(self) -> Changes:
        """Take what has changed since the last look as the run's doing, and give it."""
        return self._look(is_of_run=True)

    def accept_edits(self) -> bool:
        """Take it as the script's doing instead. True if anything has changed."""
        return bool(self._look(is_of_run=False))

    def capture(self) -> Captured:
        self._look(is_of_run=True, is_thorough=True)
        changes = {
            key: (watch.holder, {each: watch.seen.get(each, ABSENT) for each in keys})
            for key, watch in self._watches.items()
            if (keys := {**watch.seen, **watch.before} if key in self._made else watch.before)
        }
        # A snapshot should not keep a model alive that has been replaced.
        given = self.given if changes else {}
        return Captured(changes, given, self.initial, self._search.iterators)

    def go_back(self, captured: Captured | None) -> None:
        """None is the run's start. A capture may be of another copy of the same model."""
        self._look(is_of_run=True, is_thorough=True)
        changes = {key: (x.holder, dict(x.before)) for key, x in self._watches.items() if x.before}
        own = {} if captured is None else self._counterparts(captured)
        for holder, values in captured.changes.values() if captured else ():
            owner = own.get(id(holder.owner), holder.owner)
            holder = self._watches[id(owner)].holder if id(owner) in self._watches else holder
            values = {own.get(id(k), k): _swapped(value, own) for k, value in values.items()}
            # An object that the run made and has dropped since may have gained keys meanwhile.
            extra = () if id(owner) in self._watches else holder.read()
            changes.setdefault(id(owner), (holder, dict.fromkeys(extra, ABSENT)))[1].update(values)
        self.write(changes.values())

    def mend(self, captured: Captured) -> None:
        """After going back because a site was lost. It waits for each tensor at a site."""
        own = self._counterparts(captured)
        for holder, values in captured.changes.values():
            watch = self._watches.get(id(own.get(id(holder.owner), holder.owner)))
            if watch and isinstance(watch.holder, Numbers):
                watch.holder.mend(values[WHOLE])
        self.note_changes()

    def write(self, changes: Iterable[tuple[Holder, Values]]) -> None:
        for holder, values in changes:
            watch = self._watches.get(id(holder.owner))
            for key, value in values.items():
                if not watch or watch.seen.get(key, ABSENT) is not value:
                    holder.write(key, value)
                    if watch:
                        watch.before.setdefault(key, watch.seen.get(key, ABSENT))
        self.note_changes()

    @contextlib.contextmanager
    def edited_by_script(self) -> Iterator[None]:
        """What the code changes inside stays, as when it makes an optimizer and keeps it."""
        self.note_changes()
        yield
        self.accept_edits()

    @contextlib.contextmanager
    def untouched(self) -> Iterator[None]:
        """What the code changes inside is changed back."""
        captured = self.capture()
        kept = {key: set(watch.before) for key, watch in self._watches.items()}
        try:
            yield
        finally:
            self.go_back(captured)
            for key, watch in self._watches.items():
                watch.before = {k: v for k, v in watch.before.items() if k in kept.get(key, ())}

    def _look(self, *, is_of_run: bool, is_thorough: bool = False) -> Changes:
        changes, has_new_objects = {}, False
        distrusts = is_thorough and self._search.writes_unseen
        for key, watch in self._watches.items():
            holder = watch.holder
            stamp = holder.stamp()
            if stamp == watch.stamp and not (distrusts and isinstance(holder.owner, Tensor)):
                continue
            seen, now = watch.seen, holder.read()
            values = {k: now.get(k, ABSENT) for k in {**seen, **now}}
            values = {k: v for k, v in values.items() if not _is_same(v, seen.get(k, ABSENT))}
            watch.stamp, watch.seen = stamp, now
            if values:
                changes[key] = holder, values
                objects = holder.objects_among(values)
                has_new_objects |= not all(isinstance(each, PLAIN) for each in objects)
            if is_of_run:
                watch.before = {k: seen.get(k, ABSENT) for k in values} | watch.before
        if has_new_objects:
            self._find(is_of_run=is_of_run)
        return changes

    def _find(self, *, is_of_run: bool) -> None:
        logs = self._made | {key for key, watch in self._watches.items() if watch.before}
        search = self._search = Search(self._roots, set(self._skipped), logs, self.sites)
        given = set(map(id, self.given.values()))
        found = set(map(id, search.objects.values()))
        self._made = found - given if is_of_run else found & self._made
        if not is_of_run:
            earlier = {id(x) for watch in self._watches.values() for x in watch.before.values()}
            replaced = {p: x for p, x in self.given.items() if id(x) in earlier}
            own = {p: x for p, x in search.objects.items() if id(x) not in self._made}
            self.given = replaced | own
        kept = found | set(map(id, self.given.values()))
        self._watches = {key: watch for key, watch in self._watches.items() if key in kept}
        for value in search.changeable.values():
            if id(value) not in self._watches:
                is_tensor = isinstance(value, Tensor) and not value.is_inference()
                is_written = is_of_run and is_tensor and value._version
                if holder := search.holder_of(value, math.inf if is_written else self._copied_max):
                    self._watches[id(value)] = _Watch(holder, holder.stamp(), holder.read())

    def _counterparts(self, captured: Captured) -> dict[int, Any]:
        pairs = [(x, self.given[path]) for path, x in captured.given.items() if path in self.given]
        return {id(theirs): ours for theirs, ours in pairs if theirs is not ours}


def _is_same(one: Any, other: Any) -> bool:
    is_plain = type(one) is type(other) and isinstance(one, PLAIN)
    return one is other or (is_plain and repr(one) == repr(other))


def _swapped(value: Any, counterparts: Mapping[int, Any]) -> Any:
    if counterparts and type(value) is tuple and id(value) not in counterparts:
        return tuple(_swapped(each, counterparts) for each in value)
    return counterparts.get(id(value), value)
