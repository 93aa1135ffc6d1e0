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

`test_fast_paths_side_by_side_are_right_or_lost` once ended with objects left at a site. Its signal's handler had raised inside a collection's
callback, where Python ignores exceptions. pytest keeps such an exception until the test ends, and with it every frame of the program and their
pointers. One exception injected into a weak reference's callback failed the test under pytest's hook, and not under Python's own. That
collection's callback is gone, but any finalizer can do the same, so `tests/conftest.py` drops the frames once pytest has written its warning.
Test: `tests/test_harness.py`.

`test_records_that_fail_at_once_keep_the_site_as_busy` once saw 0.1 s of processor time. A sum's process is reaped just after it answers, which is
when the test reads the tree. `cpu_seconds` missed that process if it had read the parent first, and counted it twice if it had read the
child first, as it does once process ids wrap around. It now repeats a reading during which a member went. The padding had no gap: read one by one, three
such sums' processes each used 5 to 6 s. Test: `tests/cluster/test_processes.py`.

`test_values_of_several_pieces_are_right_or_lost_and_leave_no_memory` could read a site's memory between two executors. A developer sampled a site every
10 ms: for about 0.1 s after a session closes it has a process fewer, and reads 339 MiB in place of 497. A first reading in that gap fails the test, and a
last reading in it passes whatever the door has kept. The test itself was wrong. It now takes both readings at rest: no session, one spare executor, and the same
processes half a second later. Its limits, workload and seed are unchanged. Three such runs of faults left each door within 3 MiB of its start, where 32 are allowed.

`test_a_fault_run_keeps_every_promise_and_no_forgery_of_it_passes` failed on a busy machine although the run broke no promise. One forgery needed a save,
a read and another save of one name in a row, and that run's 21 saves had none, so nothing was forged. The test itself was wrong. That forgery and the lost save
now add the calls that they need. The run, its seed, the checker and its rules are unchanged, and the failed run's record passes with all 16 forgeries caught.
A tester showed that the first rewrite was weaker: it kept the earlier read, so a checker that lets an unreturned save land late passed (`mutant.py`). The forgery
now drops the earlier reads, and that checker misses it again.

`test_stewards_acts_and_faults_break_no_promise_and_no_forgery_passes` failed on a busy machine with no promise broken: no `fit` had finished between the faults,
so there was none to forge. Another busy run had one. Nothing promises progress under those faults, so the test itself was wrong. After its last fault the run now
goes on until one call of each kind has succeeded. The faults, their times, the seed and the checker are unchanged, and the added calls are judged too. The crowd's run, which had as few as two fits, does the same.
A second reader judged this slightly weaker: those successes may now come up to 120 s after the faults, where the old tests needed them during the faults by accident.

Both cases of `test_fast_paths_side_by_side_are_right_or_lost` missed their 5 s in one whole run, at a load average of about 90 on 32 cores. Its programs leave
pointers in cycles. At a load of about 60 one collection of a worker's heap took 0.8 to 2.7 s, and the frees 2.3 to 3.6 s. So the likely cause is
[the time of a collection](large-heaps.md), which is open. The test is unchanged.

Two tests each failed once under Python 3.13 on a busy machine, and their causes are not known. In `test_it_equals_one_machine_with_its_python_skipped[overlap-outer_optimizer]`
the values were right, but a plan had under four skips. 455 repeats of its loop, and runs with pauses and collections, all had seven.
`test_a_plan_changes_its_route_while_a_link_is_crowded` failed in one of three runs side by side, and its output was not kept. Both are unchanged.
