"""What the sightings of one outline at one site have shown, and the programs made from that.

None of it bears on the results: a program is only ever sent the ids and numbers of the very trace
that it stands in for. It decides how little the site has to look at again.
"""

from collections.abc import Callable

import numpy as np

from farpoint.client.plans.matching.pattern import Pattern
from farpoint.client.plans.matching.program import Program
from farpoint.client.plans.matching.schedule import Placement
from farpoint.client.plans.matching.trace import Mask, Trace

_WIDENINGS_TO_FREE_SCALARS, _WIDENINGS_TO_FREE_ALL = 4, 12
"""Each widening has the site compile again, so numbers that keep surprising all become inputs."""
_SURPRISE, _PATIENCE = 4, 12
"""A sighting whose lasting slots are not the held ones adds the first. A usual one takes off 1."""
_PROGRAMS_MAX = 8


class Recording:
    def __init__(self, trace: Trace) -> None:
        self.size = len(trace.outline.rows)
        self.used_at = 0
        """The matcher's count of segments."""
        self.is_too_large = False
        self.programs: dict[tuple[Placement, bytes], Program] = {}
        self.last_held: tuple[int, ...] = ()
        self._first_numbers, self._last_ids = trace.numbers, trace.ids
        self._pattern: Pattern | None = None
        self._is_held: Mask | None = None
        self._always_lasting: Mask = trace.is_output
        self._widenings = self._variations = self._surprise = 0
        self._patience = _PATIENCE

    def take(self, trace: Trace) -> list[int | float]:
        """Adapt to another sighting, and give the values to replay it with."""
        pattern = self._pattern = self._pattern or Pattern(self._first_numbers, {})
        while (values := pattern.values_for(trace.numbers)) is None:
            pattern = self._pattern = pattern.widened(trace.numbers, self._free_positions(trace))
            self.programs = {}
        return values

    def follow_ids(self, trace: Trace) -> None:
        """A slot is lasting if its id stays, or if it is an output that replaces the last one."""
        is_lasting = (trace.ids == self._last_ids) & ~(trace.outline.is_created | trace.is_spent)
        if trace.dropped:
            replaced = self._last_ids[trace.is_output].tolist()
            is_lasting[trace.is_output] = list(map(set(trace.dropped).__contains__, replaced))
        self._last_ids = trace.ids
        if self._is_held is None:
            self.hold(is_lasting)
        elif np.array_equal(is_lasting, self._is_held):
            self._surprise = max(self._surprise - 1, 0)
        else:
            self._always_lasting = (
                is_lasting & self._always_lasting if self._surprise else is_lasting
            )
            self._surprise += _SURPRISE
            if self._surprise >= self._patience:
                self._surprise, self._patience = 0, 2 * self._patience
                self.hold(self._always_lasting)

    def hold(self, is_held: Mask) -> None:
        if self._is_held is None or not np.array_equal(is_held, self._is_held):
            self._is_held, self.programs = is_held, {}

    def program(
        self, trace: Trace, placement: Placement, order: Callable[[], list[int]]
    ) -> Program:
        """It may raise `TooLarge`."""
        if self._variations >= _PROGRAMS_MAX:
            # Inputs that are freed in ever new combinations wait for the end of the replay.
            program = self._program(trace, placement, order, np.zeros_like(trace.is_spent))
            if program.fits():
                return program
        return self._program(trace, placement, order, trace.is_spent)

    def _program(
        self, trace: Trace, placement: Placement, order: Callable[[], list[int]], is_spent: Mask
    ) -> Program:
        if (key := (placement, is_spent.tobytes())) not in self.programs:
            assert self._pattern and self._is_held is not None
            if len(self.programs) >= _PROGRAMS_MAX:
                del self.programs[next(iter(self.programs))]
            self._variations += any(other[0] == placement for other in self.programs)
            masks = self._is_held, is_spent
            self.programs[key] = Program(trace, self._pattern, *masks, placement, order)
        return self.programs[key]

    def _free_positions(self, trace: Trace) -> list[int]:
        self._widenings += 1
        is_free = trace.outline.is_scalar & (self._widenings >= _WIDENINGS_TO_FREE_SCALARS)
        positions: list[int]
        positions = np.flatnonzero(is_free | (self._widenings >= _WIDENINGS_TO_FREE_ALL)).tolist()
        return positions
