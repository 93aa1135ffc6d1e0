# A save that failed on a full disk had replaced the old version

**How it showed.** A tester of the core's promises overwrote one small save on a tmpfs with 40 KiB free, in `core-full_disk_loses_old_version`.
Save 348 raised "written, but not confirmed", and version 347 was gone.

**Cause.** A commit published its manifest first, and only then asked for room in the catalogue.

**Fix.** It first makes room for its entry and 32 KiB more in every copy. That also finds a failed copy or a frozen writer in time.

**Test.** `test_a_catalogue_that_cannot_grow_keeps_the_old_version`, in `tests/store/test_faults.py`.

**Cost.** One more turn at the catalogue's lock for each commit, with no sync.

**Left.** A disk that fails between those steps, or an audit log that cannot take the save's entry, still gives an error that says that the
save has taken effect.
