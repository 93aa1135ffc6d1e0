"""Sets apart the few calls that are new every time, so that those around them can be replayed.

A rate of dropout that follows a schedule, say, is part of its call's signature.
"""

from farpoint.client.transport import holding
from farpoint.client.transport.holding import Held, Part
from farpoint.wire import instructions as ins
from farpoint.wire.limits import DEFINITIONS_MAX

_SHARE_MAX = 1 / 4
"""With more new signatures than this, as for a new batch shape, little is left to replay."""
_SUSPICION, _SUSPICION_MAX = 4, 16
"""A segment with a few new signatures adds the first, and any other takes off 1."""


class Novelty:
    """For one plan at one site."""

    def __init__(self) -> None:
        self._known: set[int] = set()
        self._suspicion = 0

    def split(self, parts: list[Part]) -> list[tuple[list[Part], Held | None]]:
        """Stretches, each with the new call that follows it. The last has all the transfers."""
        numbers = holding.definitions_in(parts).keys()
        new = numbers - self._known
        if len(self._known) > DEFINITIONS_MAX:
            self._known = set(numbers)
        self._known |= new
        is_few = 0 < len(new) <= _SHARE_MAX * len(numbers)
        is_habit = is_few and self._suspicion > _SUSPICION
        change = _SUSPICION if is_few else -1
        self._suspicion = min(max(self._suspicion + change, 0), _SUSPICION_MAX)
        if not is_habit:
            return [(parts, None)]
        stretches: list[tuple[list[Part], Held | None]] = []
        stretch: list[Part] = []
        for part in holding.one_by_one(parts):
            item = None if isinstance(part, int) else part.instruction
            if isinstance(item, ins.Send | ins.Receive):
                new = set()
            if isinstance(part, Held) and isinstance(item, ins.Call) and item.definition in new:
                stretches.append((stretch, part))
                stretch = []
            else:
                stretch.append(part)
        return [*stretches, (stretch, None)]
