# Frees and ends waited behind arriving bytes

**How it showed.** `liveness/crashed_client_outlasts_lease_at_crowded_site`: a dead client's memory stayed for over a minute.
`liveness/free_waits_behind_arrivals_in_long_kernel`: a drop took 18 s. `liveness/crowded_site_frees_cycles_late`: dropped memory
stayed resident for over 5 s.

**Cause.** All orders shared one queue to the executor, which read one socket buffer for each look during a long kernel, and looked
once a second in a crowd. Freed memory was trimmed after a number of those slow ticks, and not while the session's claim lasted.

**Fix.** Batches and parcels wait apart at the door, so that other orders pass them. The executor reads for up to 0.1 s at a time,
and waits for the rest of a frame. It does not slow its ticks while its session has a backlog. It trims by the clock, from what the
objects take. An end needs no help from the executor, since the door kills it.

**Tests.** `tests/system/test_prompt_frees.py`.

**Cost.** A session that pauses for over 0.75 s between steps faults its step's memory in again, also in a crowd.
