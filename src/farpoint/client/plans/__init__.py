"""Plans: functions that are recorded while they run, and later replayed by reference.

A recording really runs the function, op by op, so refusing to replay is always right. A call is
replayed only when all that the function could observe equals what two recordings saw:

    arguments   their structure and layouts          `reach`, `world`  what the code can name
    gradients   the `.grad` of every reachable leaf  `tape`            numbers and CPU tensors
    optimizers  their own code, run on stand-ins     `variant`         which numbers are inputs

`witness` sees what a recording really calls, and gives the next snapshot `leads` to it.
`tripwires` spare most of those checks, and `succession` keeps a snapshot through assignments.
"""

from farpoint.client.plans.planned import Plan, PlanWarning, consult, plan

__all__ = ["Plan", "PlanWarning", "consult", "plan"]
