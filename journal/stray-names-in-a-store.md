# A stray folder stopped a store, and one folder under two names hung it

**How it showed.** `store/stray_folder_in_a_store_stops_the_site` and `store/one_folder_under_two_names_hangs`.

**Cause.** The sweep unlinked every name under `incoming`. Two stores with one lock file made a process wait for itself.

**Fix.** Only names of the store's own forms are touched. Locks are compared by inode: the catalogue takes its lock once, and stores that
share their files are refused, since they are no copies.

**Tests.** `test_names_that_are_not_the_stores_are_passed_over` in `tests/store/test_restoring.py`, and
`test_stores_that_share_their_files_are_refused` in `tests/steward/test_folders.py`.
