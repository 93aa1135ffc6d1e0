# One failed spawn wedged the door

**How it showed.** `liveness/descriptor_shortage_wedges_site`: after a moment without descriptors no lease expired, the steward got
no report, and SIGTERM was ignored.

**Cause.** The pool listed a worker before it had a pipe. Every later tick and the shutdown raised on it, and skipped their rest.

**Fix.** The pool spawns first, and a failure, also of the fork itself, refuses the session with `QuotaExceeded`. Each lease and each
duty of a tick, and each executor of a shutdown, is handled apart from the others' failures.

**Tests.** `test_a_failed_start_refuses_one_session_and_leases_still_end` and `test_one_failure_skips_nothing_else_in_a_tick`, in
`tests/races/test_executor_lives.py`.
