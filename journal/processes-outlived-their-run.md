# A stopped process outlived its site's restart

**How it showed.** A tester of the core saw it while reading; no script showed it. With only the door killed, a stopped executor, keeper,
fork server or sum's process was still there after the next start, which empties the run folder: the order of writes and the marks that a
withdrawal waits for. Once resumed, an executor's save raced with its exit. The survival was reproduced. In the one run of the test without
the fix, the exit won that race, so no lost save was seen. A local cluster hides all this, since Linux hangs up on a process group's orphans.

**Fix.** The fork server takes a shared lock in the run folder, and all that it forks inherit it. A start waits 2 s for that lock, kills its
holders, and refuses to go on if it is still held after 30 s.

**Not taken.** A parent-death signal would end every session when the fork server is replaced, and lose the audit log's last counts.

**Test.** `tests/system/test_survivors.py`.

**Cost.** A start that finds such a process takes 2 s more. Processes of earlier releases hold no such lock.
