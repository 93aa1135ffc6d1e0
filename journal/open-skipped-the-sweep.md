# An open during a withdrawal kept old pointers alive

**How it showed.** `withdrawals/open_during_a_withdrawal_keeps_old_pointers_alive`.

**Cause.** An open recorded the withdrawal as seen, so the sweep of the session's values never ran.

**Fix.** Only a finished sweep records that. An open that differs from the last sweep makes one due.

**Tests.** `test_opening_during_a_withdrawal_keeps_no_old_pointer_alive` in `tests/store/test_withdrawal.py`.
