"""Which of a recording's offsets and scalars are constants, and which come with each replay."""

import operator
from collections.abc import Iterable
from itertools import compress, count
from typing import Any

from farpoint.client.plans.matching.trace import decode_numbers
from farpoint.wire import frames
from farpoint.wire.instructions import Input


class Pattern:
    """Numbers are compared encoded, since `1 == 1.0`, `0.0 == -0.0` and a NaN has a payload."""

    def __init__(self, encoded: bytes, inputs: dict[int, int]) -> None:
        """`inputs` gives, by position, the index of each number that is no constant."""
        self._encoded, self._numbers, self._inputs = encoded, decode_numbers(encoded), inputs
        self._firsts = list({index: at for at, index in inputs.items()}.values())
        self._values = list(map(self._numbers.__getitem__, self._firsts))
        self.input_count = len(self._firsts)
        self.key = encoded, *inputs, *inputs.values()

    def numbers(self) -> list[Any]:
        """As a program has them."""
        numbers = self._numbers.copy()
        for at, index in self._inputs.items():
            numbers[at] = Input(index)
        return numbers

    def values_for(self, encoded: bytes) -> list[int | float] | None:
        """A replay's values, or None if no values would give these numbers."""
        if encoded == self._encoded:
            return self._values
        values = list(map(decode_numbers(encoded).__getitem__, self._firsts))
        expected = self._numbers.copy()
        for at, index in self._inputs.items():
            expected[at] = values[index]
        return values if _encode(expected) == encoded else None

    def widened(self, encoded: bytes, free: Iterable[int] = ()) -> "Pattern":
        """One that also covers these numbers, and any at all in the positions `free`.

        Numbers that have always changed together share an input.
        """
        old, new = (list(map(frames.encode, it)) for it in (self._numbers, decode_numbers(encoded)))
        changed = compress(count(), map(operator.ne, old, new))
        indices: dict[object, int] = {}
        inputs, free = {}, set(free)
        for at in sorted(free.union(changed, self._inputs)):
            course = at if at in free else (self._inputs.get(at), old[at], new[at])
            inputs[at] = indices.setdefault(course, len(indices))
        return Pattern(encoded, inputs)


def _encode(numbers: list[Any]) -> bytes:
    header_bytes = 1 if len(numbers) < 16 else 3 if len(numbers) < 1 << 16 else 5
    return frames.array_of(len(numbers), frames.encode(numbers)[header_bytes:])
