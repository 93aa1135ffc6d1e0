# After one restore, an older backup outranked the stores

**How it showed.** A tester of the operator's tools, in `operator-older_backup_outranks_the_current_stores`. If that backup's copy was cut
short, a start deleted the current data from the other store.

**Cause.** Three withdrawals that were repeated on an old store in one step raised its generation by one, where the originals had raised it by
three. The next withdrawal then lowered the catalogue's entry to that.

**Fix.** An entry's generation never falls. A repeated erasure that leaves a copy whole and level with the catalogue numbers it above the entry.
One that leaves it short of anything keeps its low number, so that a newer backup can still replace it.

**Test.** `test_a_backup_never_outranks_stores_on_which_its_withdrawals_were_repeated`, in `tests/steward/test_copying_in.py`.
