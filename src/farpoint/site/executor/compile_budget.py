"""When a session's plans get native steps. Until then their blocks call only kernels.

Checking and laying out native steps costs as much as running a plan many times. A step that
repeats earns that back at once, but sixty batch shapes in turn would stall for an epoch. So a plan
that comes round seldom waits until the session has saved the time. All amounts are in
instructions run one by one.
"""

from farpoint.site.executor.fusing import made_native
from farpoint.site.executor.plans import Plan
from farpoint.site.executor.program import Item

_COST = 6.0
_SAVED = 0.2
"""The part of what a block saves on an instruction that may be spent."""
_CREDIT_MAX = 100_000.0
_RECENT_REPLAYS = 8


class CompileBudget:
    def __init__(self) -> None:
        self._replays = 0
        self._credit = 1.0

    def program_for(self, plan: Plan) -> list[Item]:
        """What to run for one replay."""
        self._replays += 1
        last, plan.replayed_at = plan.replayed_at, self._replays
        if last is not None:
            self._credit += _SAVED * plan.length
        if plan.is_native:
            return plan.program
        if self._credit > 0:
            self._credit = min(self._credit, _CREDIT_MAX) - _COST * plan.length
        elif last is None or self._replays - last > _RECENT_REPLAYS:
            return plan.program
        plan.program, plan.is_native = made_native(plan.program), True
        return plan.program
