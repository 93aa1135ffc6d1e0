# Nothing opened while one of two stores was missing

**How it showed.** By reading the promise that damage gives the right value from another copy.

**Cause.** Every look at a dataset takes its lock in every folder.

**Fix.** If that fails, or its holder has no pulse, a running site answers from the other folders (`store/_reading.py`). It does so only
if their newest manifest is exactly the catalogue's entry, and no commit has left its note. Otherwise the error stands. A start and the
steward's commands still need every store, since the missing one may be the only current folder.

**Test.** `tests/steward/test_missing_store.py`.

**Cost.** None while the disks work. A dataset that is opened this way is not repaired, and its pointers read only the stores that were there.

**Another form.** A tester of the operator's tools suspected that a store whose listing fails would crash each new executor. It did, in the
check for a later format, which now passes over such a store.
