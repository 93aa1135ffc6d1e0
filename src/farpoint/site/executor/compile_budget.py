"""When a session's plans start to run as compiled blocks. Until then they run call by call.

Compiling costs as much as running a plan many times. A step that repeats earns that back at once,
but sixty batch shapes in turn would stall for an epoch. So a plan that comes round seldom waits
until the session has saved the time. All amounts are in instructions run one by one.
"""

from farpoint.site.executor.plans import Plan
from farpoint.site.executor.program import Item

_COST = 10.0
_SAVED, _SPARED = 0.5, 0.05
"""What a compiled instruction saves, and what one that is not compiled may lose."""
_CREDIT_MAX = 100_000.0
_RECENT_REPLAYS = 8


class CompileBudget:
    def __init__(self) -> None:
        self._replays = 0
        self._credit = 1.0

    def program_for(self, plan: Plan) -> list[Item]:
        """What to run for one replay."""
        self._replays += 1
        if plan.may_compile:
            self._credit += _SAVED * plan.length
            return plan.program
        last, plan.replayed_at = plan.replayed_at, self._replays
        if self._credit > 0:
            self._credit = min(self._credit, _CREDIT_MAX) - _COST * plan.length
        elif last is None or self._replays - last > _RECENT_REPLAYS:
            self._credit += _SPARED * plan.length
            return plan.call_by_call
        plan.may_compile = True
        return plan.program
