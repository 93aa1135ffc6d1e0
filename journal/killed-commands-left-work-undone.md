# A killed command left its work undone and unlogged

**How it showed.** `withdrawals/delete_again_leaves_the_scans_on_disk` and
`withdrawals/withdrawal_finished_by_a_start_is_not_in_the_audit_log`.

**Cause.** Erasing saves, ending grants and logging came after an act's commit, and nothing remembered that they were owed. A
second `delete` or `revoke` found nothing to do. A withdrawal also passed over a save that it could not read.

**Fix.** An act is first noted in the catalogue. Whoever finds a note whose lock is free looks whether the act took effect, and
then finishes and logs it, or else drops it. Repeating the act itself could have undone a later one. Revoking, blocking and
stopping finish only their own kind, so they never wait for the store. A save that has data but cannot be checked fails the
command until it is restored or deleted.

**Tests.** `tests/steward/test_killed_commands.py` kills 16 commands at a seeded sample of their disk writes, or at each with
`FARPOINT_KILL_POINTS=1000`. Also `tests/steward/test_unfinished_erasures.py`.

**Cost.** Two more catalogue commits an act: a stop took 115 ms against 109 ms, and a withdrawal 138 ms against 129 ms. A command
that had finished, or that logs before it acts, is logged again if it is run again.
