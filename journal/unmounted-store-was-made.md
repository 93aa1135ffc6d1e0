# A store was made beneath its mount point

**How it showed.** `store/save_is_confirmed_while_the_disk_is_not_mounted` and `store/scans_are_copied_beneath_an_unmounted_disk`.

**Cause.** Taking a lock made the store's folder and all its parents.

**Fix.** Only `site init` makes folders. A missing one stops the start, and is a failed disk to a running site. Where the store is the
mount point itself, it looks like a new, empty disk. So the catalogue notes each folder's file system, and an empty folder on another
one waits for `site claim`.

**Tests.** `test_a_missing_store_is_never_made_and_stops_no_revocation` and `test_a_mount_point_without_its_disk_is_refused_until_claimed`,
in `tests/steward/test_folders.py`. The second stands in for the file system's id, since tests cannot mount.

**Later.** A fault run showed that a folder which went *during* a write was still made again, as a parent of the write's directories, and
then believed. Now no write makes a site's folder, and the file system is compared whenever the stamp is missing. The test is
`test_a_disk_that_goes_during_a_save_takes_no_later_one`.

**Cost.** A replaced disk needs one command. Each lock and each commit lists the top of each folder.
