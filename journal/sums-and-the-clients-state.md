# A sum over records left the client's state wrong in two ways

A tester of the core found both. Neither fix has a cost that was measured.

| Script | What happened | Cause | Fix |
|---|---|---|---|
| `sum_keeps_unwritten_upload` | A function uploaded class weights, divided them in place and kept them. The second sum gave 5585 for 5.585 | The upload was issued, but the write ran only on each record's copy | Such an upload goes under another id. The function's own pointer never gets a value, like all else that it makes, so using it raises |
| `rng_state_misses_sums_draws` | `set_rng_state` and `fork_rng` did not undo a sum with dropout | The client did not note that the sum draws its records' seeds | It notes that, as for any other draw |

The last two tests of `tests/private/test_sums.py` show them.
