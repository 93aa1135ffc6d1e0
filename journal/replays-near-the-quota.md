# A replay needed more of the quota than op by op

`replay_passes_quota_that_op_by_op_fits` and `replay_passes_quota_with_a_dropped_result`: a replay kept its last outputs if a flat
tenth of the quota was left for workspace. It now counts the largest workspace of its kernels as well, and goes call by call while
one is unknown.

`recording_pushes_a_session_over_its_quota`: recordings were charged to the quota. They now have an allowance of a quarter of it, so
a session can take that much more of its site's memory. The client registers none beyond the allowance, and sends those calls op by op.
`Welcome` names the quota, and `wire/plan_costs.py` has the charge for both ends. The allowance is at least 4 MiB, so that a client can
register before it has been welcomed. Evicting at the site was not tried: a replay that is under way could not be run without its plan.

`tests/plans/test_quotas.py` shows both.

The fuzzer's `--tight` seed 82000 then showed a plan failing where op by op had passed its quota unnoticed. The heap skipped the check
for memory that was reserved already, and early arrivals and dropped plans leave more reserved than the quota. It now checks first,
at the cost of one sum for each call. The same file tests the dropped plan.
