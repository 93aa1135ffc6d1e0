# A replay sent more ahead than its receiver had room for

`planned_average_passes_quota`, `replay_floods_site_with_early_tensors` and `ring_replay_floods_neighbour_of_slow_site` raised
`QuotaExceeded` where op by op fits.

Op by op, credit bounds what can reach a site before it is needed. A segment left up to 680 MiB of an exchange out of that count,
and a skipped call was never cut at all. `Done` now says how much of the quota the session has not needed for 15 to 30 s. An
exchange goes uncounted only up to a quarter of that, rounded down to a power of two, and a call that would bring a site more is
matched in parts and not skipped. `tests/plans/test_quotas.py` shows it.

Turning the reordering off would not have cured the ring. The cost is one field in the protocol, and less overlap near a quota.
The figure lags by a round trip, and does not see other sessions' use of the site.
