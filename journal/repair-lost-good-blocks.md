# A repair threw away good blocks

**How it showed.** `store/repair_throws_away_the_only_good_blocks` and `store/one_bad_sector_keeps_a_dataset_off_the_new_disk`.

**Cause.** A file of the wrong size was deleted, and one other copy was copied whole, unchecked, or not at all.

**Fix.** Each block comes from any copy that has it, and its checksum may come from another. A missing file is built aside and renamed.
A short one is mended where it is: a rename would lose a block that one passing read error hid, or a file that `cp` is still writing.

**Tests.** `test_a_short_copy_gives_the_blocks_that_only_it_has` and the two of a new disk, in `tests/store/test_restoring.py`.

**Cost.** Filling a new disk checks every block. Reading the holes too took 227 s for a sparse 200 GB, so those are known by their checksums.
