# A `grant` that failed was in force

**How it showed.** A tester of the operator's tools, in `failed_grant_in_force`, with every copy of the catalogue failing to sync.

**Cause.** The record was written and readable, and the one that takes it back went only to copies that had not failed.

**Fix.** If all have failed, it goes to those that hold the record. A disk that takes one write and not the next can still leave the change in force.

**Test.** `test_a_change_that_no_copy_could_sync_is_taken_back`.
