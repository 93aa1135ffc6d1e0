"""When a session's plans start to run as compiled blocks.

Compiling costs as much as running a plan many times. A step that repeats earns that back at once,
but sixty batch shapes in turn would stall for an epoch. So a plan that comes round seldom waits
until the session has saved the time. Meanwhile it runs call by call, but for an end that it shares
with a compiled plan, such as an optimizer's update. All amounts are in instructions run one by one.
"""

from farpoint.site.executor.plans import Plan
from farpoint.site.executor.program import Item
from farpoint.wire import instructions as ins

_COST = 10.0
_SAVED, _SPARED = 0.5, 0.05
"""What a compiled instruction saves, and what one that is not compiled may lose."""
_CREDIT_MAX = 100_000.0
_RECENT_REPLAYS = 8
_SHARED_CALLS_MIN = 32


class CompileBudget:
    def __init__(self) -> None:
        self._replays = 0
        self._credit = 1.0
        self._compiled: set[int] = set()
        """The definitions of the plan that was compiled last."""

    def program_for(self, plan: Plan) -> list[Item]:
        """What to run for one replay."""
        self._replays += 1
        last, plan.replayed_at = plan.replayed_at, self._replays
        if plan.fused_from:
            is_recent = last is not None and self._replays - last <= _RECENT_REPLAYS
            if self._credit > 0:
                self._credit = min(self._credit, _CREDIT_MAX) - _COST * plan.length
                self._compile(plan)
            elif is_recent:
                self._compile(plan)
            elif last is None:
                self._share_end(plan)
        if last is not None:
            waiting = plan.fused_from / (len(plan.call_by_call) or 1)
            self._credit += plan.length * (_SPARED * waiting + _SAVED * (1 - waiting))
        return plan.program

    def _compile(self, plan: Plan) -> None:
        plan.fuse_from(0)
        self._compiled = set(plan.definitions)

    def _share_end(self, plan: Plan) -> None:
        """Those calls have been checked, and their block is mostly the compiled plan's own."""
        start, calls = len(plan.call_by_call), 0
        for at in reversed(range(start)):
            if type(item := plan.call_by_call[at]) is ins.Call:
                if item.definition not in self._compiled:
                    break
                start, calls = at, calls + 1
        if calls >= _SHARED_CALLS_MIN:
            plan.fuse_from(start)
