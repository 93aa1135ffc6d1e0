# An unfinished save kept a withdrawn record

**How it showed.** `withdrawals/withdrawn_record_stays_in_an_unfinished_save`.

**Cause.** A withdrawal looked only at committed saves.

**Fix.** A save puts its labels beside its file in `incoming/`, and checks them before it writes a value. A withdrawal unlinks and
empties the files that hold its records, without waiting for their writers, whose commits then fail with `ObjectLost`.

**Tests.** `test_a_save_under_way_is_cancelled_only_if_it_holds_the_record` in `tests/steward/test_unfinished_erasures.py`.

**Cost.** One more small file in each store while a save is written. It is not synced.
