# A withdrawal that was repeated on a flawed backup replaced the true one

**How it showed.** A tester of the store, in `store-flawed_backup_destroys_the_current_store`. It is in 0.2.0 too.

**Cause.** The repeated withdrawal could not read the record's neighbours, and its manifest had the name of the true one. The first whose
files existed won, and the true one's segment was swept.

**Fix.** Among manifests of one name, the one that strands the fewest bytes wins.

**Test.** `test_a_withdrawal_that_was_repeated_on_a_flawed_backup_spares_the_current_store`.

## A further change on the flawed backup

**How it showed.** The author of that fix found it, and left it as an expected failure. A further withdrawal or an append on the flawed copy
outranked the store that was away. That store had erased the neighbours' old block, and its segment with their only copy went when it returned.

**Fix.** Keeping that segment would keep records that were withdrawn later, so the manifests are merged. Before anything is tidied, a cut that
cannot read a block takes the block's remaining records, by id, from a losing manifest of the same import (`_rivals.py`). They go to a new
segment, and the loser's is removed as before. If that cannot be written, or the loser's file is short or fails to read, nothing is removed,
the winner's holes are punched, and the dataset is refused with the cause and the cure.

**Limits, by reading.** Only a block that a withdrawal touched is borrowed. The loser must give the same ids to the same records. For an import
without batches, which an earlier release made, that is known only for its first segment and for those that the loser names. If a copy into a
running site brings the loser's manifest before its segment, it must be made again with the site stopped.

**Cost, counted.** One more listing at each look at a dataset that has stranded bytes or is behind the catalogue, and two at each erasure.

**Test.** `tests/steward/test_parted_stores.py`.
