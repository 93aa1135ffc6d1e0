# An accepted loss covered any earlier entries

**How it showed.** `store/audit_verifies_after_entries_before_an_accepted_loss_go`.

**Cause.** Verification took up the chain afresh at an accepted loss, whatever came before it.

**Fix.** The acceptance holds the hash of the entry before the gap, and accepting again does not change it. Those of earlier releases are
bound at the next start.

**Test.** `test_an_accepted_loss_covers_no_other_entries`, in `tests/steward/test_audit.py`.
