# An executor served several researchers

**How it showed.** `leaks/stranger_gets_last_sessions_records`: a researcher with no grant read records that the executor's last
session had freed. `leaks/stranger_crashes_a_shared_executor` and `liveness/endless_kernel_hangs_a_shared_executor`: one call ended
or hung a neighbour. `liveness/reopen_lands_behind_its_abandoned_kernel`: a new session waited for the old one's kernel.

**Cause.** The pool kept a used executor for the next session, and put several sessions in one when `sessions_per_executor` or a
small `memory_bytes` said so. A process with another session in it could not be killed.

**Fix.** An executor serves one session and exits with it. The door kills one that lingers. `sessions_per_executor` still loads,
and does nothing. A session for which the site cannot afford a process gets `QuotaExceeded`. A process for each researcher would
have been enough against the leak, but could not be killed when one of their sessions ends.

**Tests.** `tests/races/test_executor_lives.py`.
