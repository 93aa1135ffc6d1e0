# Plans kept values together that op by op never meet

A review of the quota fixes found five more programs that fit op by op and raised `QuotaExceeded` as plans. They are of the kind of
`replay_floods_site_with_early_tensors` and `replay_passes_quota_with_a_dropped_result`.

| Cause | Fix |
|---|---|
| Sending a few bytes early brought forward the large values that they come from, for every turn of a loop | The client works out a program's peak. If that passes half of one site's spare quota, all sites keep the order of issue, and the call is not skipped |
| An upload that outlives its segment went ahead of the frees that make room for it | Without that room the segment goes op by op |
| After eight combinations of dropped inputs, their frees waited for the end of the replay | They do so only with that room |
| A skip that adds to one gradient kept the old values of the others until it ended | It is matched without that room |
| A snapshot or an observation kept a dropped tensor for up to 0.7 s, while the program made its successor | None is kept if the session holds over half of its quota and the tensors in reach pass half of the rest |

`tests/plans/test_quotas.py` shows each, and `tests/plans/test_transfer_orders.py` runs random transfers in the order of issue.

The cost is speed near the quota. The spare quota lags by a round trip, and a snapshot can still keep a small tensor for 0.7 s while
the program asks for nearly all the rest. `tests/known_bugs/test_plans.py` shows that. Guards compare by identity, so they cannot hold weakly
without a reference for each value, and making a site wait for late frees would slow every refusal.

Checking the snapshots whenever new storages had taken a quarter of the spare quota mended that test. It was not kept, since repeated calls
make their storages in native code, and were still refused.
