# A failed append stood in for a confirmed one, and a failed new name appeared

**How it showed.** A tester's one-line report and the known issues, reproduced by a developer. An append failed after one disk had its manifest. The
site confirmed another without that disk. Alone, the first disk served the failed append's records. A withdrawal there then outranked the confirmed append.

**Cause.** A manifest was current if it had as many records as the entry. And a start never looked at a name that only an attempt knew of.

**Fix.** A manifest must have the entry's batches. Appends of 9045a69 have none, so it must also be within half a gap of the entry's generation.
A start abandons the attempts on new names too. A signed new name that a store brings back without an attempt, as 0.2.0 left it, waits for the steward.

**Failed try.** Refusing unsigned new names as well hid every dataset after an upgrade from 0.1 that was killed in its first commit.

**Tests.** `test_a_failed_append_never_stands_in_for_a_later_one` and the two after it, in `tests/steward/test_other_histories.py`.
