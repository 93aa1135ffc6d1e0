# A save that was lost during a withdrawal came back with the record

**How it showed.** A tester of the operator's tools restored it beneath a running site, in `operator-restored_save_keeps_withdrawn_record`.
The record stayed on disk, unserved, and was copied to the other store.

**Cause.** The keeper checked the labels only of a save that was behind the catalogue. One that had been lost came back level with it.

**Fix.** A start or an erasure that finds a save lost says so in its entry, and the keeper checks such a save whenever its files change.

**Test.** `test_a_save_that_was_lost_at_a_withdrawal_is_checked_when_it_returns`, in `tests/steward/test_copying_in.py`.

**Not chosen.** Checking every save whose files have changed would race a withdrawal for a fresh save, and log its erasure twice.
