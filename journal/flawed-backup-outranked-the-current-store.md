# A withdrawal that was repeated on a flawed backup replaced the true one

**How it showed.** A tester of the store, in `store-flawed_backup_destroys_the_current_store`. It is in 0.2.0 too.

**Cause.** The repeated withdrawal could not read the record's neighbours, and its manifest had the name of the true one. The first whose
files existed won, and the true one's segment was swept.

**Fix.** Among manifests of one name, the one that strands the fewest bytes wins.

**Open.** A further withdrawal or an append on the flawed copy outranks the store that is away, whose segment then goes when it returns.
Keeping that segment would keep records that were withdrawn later, so a cure must merge two manifests. It was not tried.
`tests/known_bugs/test_store.py` has the withdrawal.

**Test.** `test_a_withdrawal_that_was_repeated_on_a_flawed_backup_spares_the_current_store`.
