# A running site left an erased save that a backup brought back

**How it showed.** A tester of the operator's tools, in `erased_save_back` and `no_second_try`. The records stayed on disk, unserved.

**Cause.** An erasure left the save's entry at the old generation, so the backup looked current. And an erasure that a disk failed counted as done.

**Fix.** The entry catches up at once. After a disk's error the keeper tries again every 10 seconds.

**Test.** `test_a_running_site_erases_a_save_again_that_a_backup_brings_back`. The older test of an erasure that the catalogue has yet to hear of
now holds the entry back itself.

**Cost.** One more commit of the catalogue for each erased save.
