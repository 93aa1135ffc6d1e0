# A running site deleted a store that was being restored

**How it showed.** `store/running_site_deletes_a_store_that_is_being_restored`: each data file that came before its manifest was deleted.

**Cause.** Any segment that the newest manifest did not name counted as left over, also when there was no manifest, or only an old one.

**Fix.** Such a segment goes only when the dataset is deleted, or is whole under a manifest that is as new as the catalogue's entry.
Until then only what an older manifest names goes. A name's first commit marks its segment as pending, so that a crash's leavings can
still be told apart. A file in format 1 waits for its head likewise. Of two manifests with one name, the one with its segments wins.

**Tests.** `test_a_store_is_restored_file_by_file_in_any_order` and its neighbours, in `tests/store/test_restoring.py`.

**Cost.** One more sync of a directory in each store, at a name's first save.

**Open.** Files from another site's backup, copied into a store while the site runs, or without their stamp and catalogue, are believed.
