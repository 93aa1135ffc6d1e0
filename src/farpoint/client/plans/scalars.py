"""Decides which scalars of a plan are inputs, by comparing recordings that differ only in numbers.

A scalar that never varied is a constant. One that varied must have equalled one source in every
recording, and then follows it. A source that never varied could be hiding in any constant, so a
replay requires it to have that value still; two that always agreed must agree still.
"""

from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec

from farpoint.wire.instructions import Input

_encode = msgspec.msgpack.Encoder().encode
_INTEGERS = range(-(2**63), 2**63)


class Sample(NamedTuple):
    scalars: list[Any]
    sources: list[Any]


@dataclass(frozen=True, slots=True)
class Rule:
    scalars: list[Any]
    """Numbers and `Input`s."""
    followed: list[int]
    """The source behind each `Input`."""
    kinds: list[type]
    fixed: list[int]
    fixed_values: bytes
    twins: tuple[list[int], list[int]]

    def inputs(self, sources: list[Any]) -> list[Any] | None:
        """None if the rule does not cover these values."""
        source = sources.__getitem__
        inputs = list(map(source, self.followed))
        try:
            holds = (
                _encode(list(map(source, self.fixed))) == self.fixed_values
                and list(map(type, inputs)) == self.kinds
                and _encode(list(map(source, self.twins[0])))
                == _encode(list(map(source, self.twins[1])))
                and all(type(value) is float or value in _INTEGERS for value in inputs)
            )
        except OverflowError:
            return None
        return inputs if holds else None


def infer_rule(samples: list[Sample], first_index: int) -> Rule | None:
    """None if a scalar varies in a way that no source explains."""
    last = samples[-1]
    by_history: dict[tuple[str, ...], int] = {}
    fixed = []
    twins: tuple[list[int], list[int]] = ([], [])
    for source, history in enumerate(_histories([sample.sources for sample in samples])):
        if len(set(history)) == 1:
            fixed.append(source)
        elif (first := by_history.setdefault(history, source)) != source:
            twins[0].append(first)
            twins[1].append(source)
    indices: dict[int, int] = {}
    scalars = list(last.scalars)
    for position, history in enumerate(_histories([sample.scalars for sample in samples])):
        if history in by_history:
            scalars[position] = Input(
                indices.setdefault(by_history[history], first_index + len(indices))
            )
        elif len(set(history)) > 1:
            return None
    kinds = [type(last.sources[source]) for source in indices]
    fixed_values = _encode([last.sources[source] for source in fixed])
    return Rule(scalars, list(indices), kinds, fixed, fixed_values, twins)


def have_same_sources(one: Sample, other: Sample) -> bool:
    return repr(one.sources) == repr(other.sources)


def _histories(rows: list[list[Any]]) -> list[tuple[str, ...]]:
    """Each position's values, as text, since `1 == 1.0` and `0.0 == -0.0`."""
    return list(zip(*[map(repr, row) for row in rows], strict=True))
