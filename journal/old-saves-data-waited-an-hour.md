# An old save's data stayed for an hour if its manifest never followed

**How it showed.** By the store's author, while reading: a copy of a backup that breaks off leaves erased records on the disk.

**Cause.** Without its time, nothing told the file from one of a backup that is newer than the catalogue.

**Fix.** A save's version, which names its data file, holds the time at which it began. One from before the current generation goes at once.
Files that earlier releases saved have random names and still wait. `tests/known_bugs/test_store.py` has that.

**Tests.** `test_an_old_saves_data_goes_though_its_manifest_never_follows`, and the one after it.
