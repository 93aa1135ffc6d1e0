# Tests that failed by chance

| How it showed | Cause | Fix |
|---|---|---|
| Errors in `gate/test_bindings.py` when a worker came back to it | A module's fixture added a dataset to the cluster, which outlives it | The fixture has the cluster's scope |
| `test_no_buffer_grows_by_an_integer_a_round[C++]` failed once in five runs | `mallinfo2` counts each thread's cache, and the threads of earlier tests | The same rounds and limit, in a client of its own with no such caches |
| 121 tests drew unseeded numbers | Nothing seeded them | `tests/conftest.py` seeds PyTorch, NumPy and `random` before shared fixtures and again before each test |
| `gate/test_table.py` depended on the order of sets | It took a row for one record's, although the label said that others may lie there too | It leaves such rows out, as its docstring says. `make test` also fixes `PYTHONHASHSEED` |

No limit changed, and the product pays nothing.

`tests/simulation/test_old_folders.py` once failed on a busy machine with "the disk does not answer". The catalogue's one second of
patience is real time. The simulation now waits without limit, and `tests/catalogue/test_hung_disks.py` still tests the limit.
