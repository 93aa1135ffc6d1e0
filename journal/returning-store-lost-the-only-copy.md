# A returning store had the only good copy of some records erased

**How it showed.** A tester's one-line report, reproduced by a developer in a second reading of `store/_rivals.py`. A withdrawal moved a record's
neighbours to a new segment while a store was away. That segment was then damaged or lost. The store came back with the neighbours, in their old
block or in a segment of its own, and they were erased.

**Cause.** Holes were punched and losing segments removed once the winner's files existed. Nothing read them. A losing manifest that could not
be read counted as absent, so its segment went too.

**Fix.** While there is a losing manifest, the winner's runs of one block that the loser lacks are read first. One that cannot be read is borrowed
and moved again. If that cannot be written, or another manifest cannot be read, the dataset is refused and nothing is erased.

**Left, by reading.** A data file that comes back with no manifest lends nothing. Nor does an old block that fails to read at that moment.

**Tests.** `test_a_returning_store_gives_the_records_whose_new_place_is_damaged` and the two after it, in `tests/steward/test_other_histories.py`.

**Cost, counted.** Each look at an import lists its folders four more times, and reads its manifests again. It was not timed.
