"""Plans: functions whose operations their sites replay by reference.

`matching/` is the general case, and needs no guard. The function runs, what it issues is held back,
and a segment that equals an earlier one goes as one replay.

`skipping/` spares the client the function's Python too, for a small closed set of code and state.
Whatever it does not know is left to matching.
"""

from farpoint.client.plans.planned import Plan, PlanWarning, consult, plan

__all__ = ["Plan", "PlanWarning", "consult", "plan"]
