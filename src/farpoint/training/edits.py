"""The plain values that a script sets between fits, such as a rate or the weight of a term.

A script that begins at `trainer.step` leaves out the fits before it, and their edits. The journal
has those, so they are made for it, and the steps' digests show whether that was all. The script's
own edits wait for the checkpoint's step, unless they may have built on those that it left out.
"""

import functools
import operator
import re
import types
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

from farpoint.training.journal import Value
from farpoint.training.reachable import (
    PLAIN,
    is_opaque,
    is_own_function,
    mentioned_by,
    names_in,
    reachable,
)
from farpoint.training.timeline import Timeline

Edits = dict[str, Value]
_GROUP = "optimizer at "
_ARITHMETIC = "add radd sub rsub mul rmul truediv rtruediv pow rpow lt le gt ge float"


class _Slot(NamedTuple):
    value: Any
    put: Callable[[Any], None]


class _First(float):
    """An optimizer's first setting, of which the script may believe that it is the checkpoint's."""

    is_used = False

    def __reduce__(self) -> tuple[type, tuple[float]]:
        return float, (float(self),)


def _noting(name: str) -> Callable[..., Any]:
    def method(self: _First, *others: Any) -> Any:
        self.is_used = True
        return getattr(float, name)(self, *others)

    return method


for _name in (f"__{each}__" for each in _ARITHMETIC.split()):
    setattr(_First, _name, _noting(_name))


class Editor:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._before: Edits = {}
        self._sites: list[str] = []
        self._marks: dict[str, _First] = {}

    def remember(self) -> None:
        """Before the script has its turn."""
        self._before, self._sites = self._values(), list(self._timeline.members)

    def changes(self) -> Edits:
        """As text, so that NaN equals itself, and 1 is not 1.0."""
        before, newcomers = self._before, self._newcomers()
        return {
            path: value
            for path, value in self._values().items()
            if repr(before.get(path, ())) != repr(value) and _site_in(path, newcomers) is None
        }

    def apply(self, edits: Mapping[str, Value]) -> None:
        slots = self._slots() if edits else {}
        for path in edits.keys() & slots.keys():
            value = edits[path]
            slots[path].put(np.float64(value[0]) if isinstance(value, list) else value)

    def mark_settings(self) -> None:
        """So that `unmark` can tell what the script has done with the optimizers' groups."""
        for path, slot in self._slots().items():
            if path.startswith(_GROUP) and type(slot.value) is float:
                self._marks[path] = _First(slot.value)
                slot.put(self._marks[path])

    def unmark(self) -> tuple[set[str], set[str]]:
        """The settings that it has assigned, and those of them whose old values it has used."""
        marks, self._marks = self._marks, {}
        slots = self._slots() if marks else {}
        assigned = {
            path for path in marks.keys() & slots.keys() if slots[path].value is not marks[path]
        }
        # One group's rate may have served for all.
        used = {path.rpartition("[")[2] for path, each in marks.items() if each.is_used}
        for slot in slots.values():
            if isinstance(slot.value, _First):
                slot.put(float(slot.value))
        return assigned, {path for path in assigned if path.rpartition("[")[2] in used}

    def _newcomers(self) -> list[str]:
        return [name for name in self._timeline.members if name not in self._sites]

    def _values(self) -> Edits:
        return {path: _written(slot.value) for path, slot in self._slots().items()}

    def _slots(self) -> dict[str, _Slot]:
        members = self._timeline.members.items()
        roots: dict[str, Any] = {_GROUP + k: x.learner.optimizer.param_groups for k, x in members}
        roots |= {f"outer {_GROUP}{k}": x.outer[0].param_groups for k, x in members if x.outer}
        found = reachable(roots | self._timeline.roots())
        mentioned = mentioned_by(found)
        return {
            path + step: slot
            for path, owner, keys in found
            if keys <= mentioned and not isinstance(owner, PLAIN)
            for step, key, slot in _slots_of(owner)
            if key is None or key in mentioned or _GROUP in path
            if type(slot.value) in (bool, int, float, str, type(None), np.float64, _First)
        }


class Leap:
    """For a script that has left out the fits before the checkpoint."""

    def __init__(self, editor: Editor) -> None:
        self._editor = editor
        self._assigned, self._built_on = editor.unmark()
        self._own, self._first = editor._values(), dict(editor._before)
        self._edited = self._assigned | editor.changes().keys()
        self._earlier: list[Edits] = []
        self._sites = editor._sites
        editor.apply({path: self._first[path] for path in self._edited & self._first.keys()})

    def repeat(self, edits: Edits) -> None:
        self._earlier.append(edits)
        self._editor.apply(edits)

    def land(self, *, is_between_fits: bool) -> str | None:
        """Makes the script's edits. Gives the path of one that may be wrong instead."""
        now, due = self._editor._values(), {}
        self._extend_to_newcomers(now)
        paths = self._edited.union(*self._earlier) & now.keys() & self._own.keys()
        for path in sorted(paths):
            # An edit that builds on the first value may arrive at the checkpoint's by chance.
            is_settled = path not in self._built_on and (
                path.startswith(_GROUP) or not any(path in each for each in self._earlier[1:])
            )
            if self._own[path] == now[path] and (is_settled or not is_between_fits):
                continue
            if is_between_fits:
                if not self._is_new(path, now[path]):
                    return path
                due[path] = self._own[path]
                continue
            # The fit that was under way goes on, so it must be set as it was then.
            is_set = path in self._edited or not path.startswith(_GROUP)
            if is_set and self._own[path] != self._values_of(path)[-1]:
                return path
        self._editor.apply(due)
        return None

    def _is_new(self, path: str, now: Value) -> bool:
        """Whether the script has set it for the next fit, and from nothing that it lacks."""
        own, later = self._own[path], self._earlier[1:]
        if not path.startswith(_GROUP):
            # Nothing shows whether it was assigned or added to, so the two must come to the same.
            values = [self._earlier[0].get(path, self._first.get(path))] if later else [()]
            is_reset = all(each == own for each in [*values, *(x.get(path) for x in later)])
            return is_reset or (now == self._first.get(path) and len(self._values_of(path)) == 1)
        is_stale = path in self._built_on and now != self._first.get(path)
        # It may be the edit that came before the first fit, in a script that now trains for longer.
        is_first = own == self._values_of(path)[-1] and not any(path in each for each in later)
        return path in self._edited and not is_stale and not is_first

    def _values_of(self, path: str) -> list[Value]:
        return [self._first.get(path), *(each[path] for each in self._earlier if path in each)]

    def _extend_to_newcomers(self, paths: Iterable[str]) -> None:
        """The script has not met their objects, and would treat them as the first site's."""
        joined = [name for name in self._editor._timeline.members if name not in self._sites]
        for path in paths:
            if site := _site_in(path, joined):
                like = path.replace(f" at {site}", f" at {self._sites[0]}", 1)
                for table in (self._own, self._first):
                    table.update({path: table[like]} if like in table else {})
                self._edited |= {path} if like in self._edited else set()
                self._built_on |= {path} if like in self._built_on else set()


def _site_in(path: str, sites: list[str]) -> str | None:
    """The one of these whose model or optimizer the path begins at."""
    rest = (
        match[1]
        if (match := re.match("(?:model|hooks|(?:outer )?optimizer) at (.*)", path))
        else ""
    )
    return next((x for x in sites if rest.startswith((f"{x}.", f"{x}["))), None)


def _written(value: Any) -> Value:
    """A list stands for NumPy's float, since a digest of settings tells it from Python's."""
    if isinstance(value, np.float64):
        return [float(value)]
    is_huge = isinstance(value, int) and value.bit_length() > 63
    return None if is_huge else float.__float__(value) if isinstance(value, float) else value


def _slots_of(owner: Any) -> Iterator[tuple[str, str | None, _Slot]]:
    """Each with the name that code must mention for it to count."""

    def of(table: Any, key: Any) -> _Slot:
        return _Slot(table[key], functools.partial(operator.setitem, table, key))

    if isinstance(owner, dict):
        for key in [each for each in owner if isinstance(each, PLAIN)]:
            yield f"[{key!r}]", key if isinstance(key, str) else None, of(owner, key)
    elif isinstance(owner, list):
        yield from ((f"[{at}]", None, of(owner, at)) for at in range(len(owner)))
    elif is_own_function(owner):
        scope, code = owner.__globals__, owner.__code__
        yield from ((f".{x}", None, of(scope, x)) for x in names_in(code) if x in scope)
        for name, cell in zip(code.co_freevars, owner.__closure__ or (), strict=True):
            if cell != types.CellType():
                put = functools.partial(setattr, cell, "cell_contents")
                yield f".{name}", None, _Slot(cell.cell_contents, put)
    elif type(owner).__dictoffset__ and not (isinstance(owner, type) or is_opaque(owner)):
        for name in list(vars(owner)):
            counts = callable(owner) and not name.startswith("_")
            yield f".{name}", None if counts else name, of(vars(owner), name)
