# A disk that came back carried out a write that had failed

**How it showed.** The store's author listed it by reading: release 0.2.0 noted no attempt, so its failed overwrite's manifest was believed
when the disk returned. A tester of the store showed the same for a deletion, in `store-mended_disk_still_deletes_the_dataset`, once the
mended disk had lost a data file or a byte of its manifest. The reading in `what-destroys-files.md` found that too.

**Cause.** A signed mark beyond the catalogue was believed at a start, whichever disk brought it. A deletion counted as begun if its own
disk lacked a file.

**Fix.** A store whose catalogue is from an earlier epoch was away while the site ran. Before that copy is brought up to date, the store's
newest marks are listed in `catalogue/came-back-with`. Such a mark replaces nothing: the dataset raises `ObjectLost` until the steward removes
the mark or claims the store. It is not removed, because a backup that was taken during a commit looks the same. A deletion that some folder
lacks is dropped if the dataset is whole across the folders, and its own folder was away or still has a manifest, readable or not.

A failed write of a new name is in `failed-writes-were-believed.md`.

**Tests.** `tests/steward/test_returning_disks.py`.

**Cost.** One listing of a store and one synced file when it returns.

**A regression.** A tester of the store showed, in `finished_erasure_taken_for_a_failed_write`, that an erasure was refused in this way
if a store missed one change to the catalogue before the entry had caught up. The error's cure then removed the only manifest. An erasure
removes what it replaces first, so a manifest that only erases what the entry allows is never a failed write. Nor is a mark whose dataset has
no data left. The test is `test_an_erasure_is_no_failed_write_though_the_catalogue_has_yet_to_hear`. It was in no release.
