# One error ended the collector for good

**How it showed.** The author saw it while reading; no script showed it. An exception in one round, such as a passing `MemoryError` or a
thread that cannot start, ended the collector's thread. After that, pointers in reference cycles and dropped sessions were freed only when
Python chose to collect.

**Fix.** Each duty's error is logged, and the next round runs. It costs nothing.

**Test.** `tests/system/test_collector_errors.py`.
