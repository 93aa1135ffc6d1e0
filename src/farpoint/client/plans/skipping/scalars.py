"""Finds where a replay's values come from, by comparing observations that differ only in numbers.

All else was equal, so a value that varied must have followed one source in every observation: an
argument's offset, or a number of an optimizer. A source that never varied could be hiding in any
constant, so a replay requires it to have that value still. Two that always agreed must agree still.
"""

from collections.abc import Hashable, Sequence
from dataclasses import dataclass
from typing import Any

from farpoint.wire.frames import encode


@dataclass(frozen=True, slots=True)
class Rule:
    constants: list[Any]
    """For each value that follows a source, what is added to that, or None."""
    followed: list[tuple[int, int]]
    """Positions among the values, each with its source."""
    kinds: list[type]
    fixed: list[int]
    fixed_values: bytes
    twins: list[tuple[int, int, int | None]]
    """Two sources, and by how much the second exceeds the first if they are integers."""

    def values(self, sources: list[Any]) -> list[Any] | None:
        """None if the rule does not cover these sources."""
        try:
            if list(map(type, sources)) != self.kinds or (
                self.fixed
                and encode(list(map(sources.__getitem__, self.fixed))) != self.fixed_values
            ):
                return None
            for first, other, lead in self.twins:
                expected = sources[first] + lead if lead else sources[first]
                if expected is not sources[other] and encode(expected) != encode(sources[other]):
                    return None
            values = self.constants.copy()
            for position, source in self.followed:
                plus = values[position]
                values[position] = sources[source] + plus if plus else sources[source]
            encode(values)
        except OverflowError:
            return None
        return values


def infer_rule(values: list[list[Any]], sources: list[list[Any]]) -> Rule | None:
    """Both have a row for each observation. None if a value varies as no source did."""
    kinds = list(map(type, sources[-1]))
    if any(list(map(type, row)) != kinds for row in sources):
        return None
    by_course: dict[Hashable, int] = {}
    fixed, twins = [], []
    latest = sources[-1]
    for source, history in enumerate(zip(*sources, strict=True)):
        if (course := _course(history)) is None:
            fixed.append(source)
        elif (first := by_course.setdefault(course, source)) != source:
            twins.append((first, source, _lead(latest[source], latest[first])))
    constants, followed = list(values[-1]), []
    for position, history in enumerate(zip(*values, strict=True)):
        if (course := _course(history)) is not None:
            if course not in by_course:
                return None
            followed.append((position, by_course[course]))
            constants[position] = _lead(history[-1], latest[by_course[course]])
    return Rule(constants, followed, kinds, fixed, encode([latest[at] for at in fixed]), twins)


def _course(history: Sequence[Any]) -> Hashable:
    """None if it is constant. Integers are relative, as offsets inside an argument move with it."""
    if type(history[0]) is int:
        return None if len(set(history)) == 1 else tuple(each - history[0] for each in history)
    encoded = tuple(map(encode, history))
    return None if len(set(encoded)) == 1 else encoded


def _lead(value: Any, source: Any) -> int | None:
    return value - source if type(value) is int else None
