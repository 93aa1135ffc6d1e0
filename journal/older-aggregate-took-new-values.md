# An older aggregate made new values count as withdrawn

**How it showed.** `withdrawals/older_aggregate_makes_new_values_count_as_withdrawn`.

**Cause.** Labels held row numbers, and were tested against every source's numbering, even one that had supplied only weights.

**Fix.** Labels hold lasting ids. A saved label with row numbers is judged by those while it is on disk, and converted when it is
opened. A source still notes how many withdrawals it has seen, since two datasets share their ids in a label. Dropping the
numbering from aggregates alone would have left an old cohort and new rows in two numberings.

**Tests.** `test_an_older_aggregate_takes_no_later_value_with_it` in `tests/store/test_withdrawal.py`, and
`test_the_map_and_the_saves_of_the_second_release_still_work` in `tests/steward/test_record_map.py`.

**Cost.** After a withdrawal, a session's first open lists the ids: 0.13 s against 0.03 s for a million records, on a busy
machine. Batches took no longer.
