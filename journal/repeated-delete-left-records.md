# A repeated `delete` left the records in saves

**How it showed.** A tester's one-line report, reproduced by a developer in two forms. A `delete` or an overwrite was killed before the catalogue had
it, and was finished while one store was full. Or the catalogue took neither its intent nor its entry, and the second `delete` found no dataset.

**Cause.** Saves are held against the catalogue, and an entry that could not catch up was only logged. A deletion without an intent had no sequel.

**Fix.** A deletion's entry catches up from the reserve. An erasure fails, and stays to be finished, while the entry is behind the stores. A `delete`
of a deleted name erases and revokes before it says that there is no such dataset. In that last form the log still lacks the `delete` itself.

**Not chosen.** Finishing a half-made deletion at a start, which would erase a restored dataset.

**Tests.** `test_a_killed_erasure_is_not_taken_for_finished_while_a_store_is_full` and the next, in `tests/steward/test_unfinished_erasures.py`.
