# A large cohort died with a neighbour's withdrawal

**How it showed.** `withdrawals/large_cohort_dies_with_a_neighbours_withdrawal`.

**Cause.** A cohort that is read from disk kept the extents from when its dataset was opened, and the withdrawal had moved its
block's other records.

**Fix.** A reader that finds a block gone looks its rows up in the current manifest. Withdrawn rows still raise `ObjectLost`.

**Tests.** `test_an_open_dataset_follows_the_neighbours_that_withdrawals_move` in `tests/store/test_records.py`.
