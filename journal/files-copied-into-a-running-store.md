# Files that were copied into a running site's store destroyed data

**How it showed.** By reading, as other forms of `store/running_site_deletes_a_store_that_is_being_restored`,
`store/cure_for_another_sites_disk_destroys_the_import` and `withdrawals/withdrawn_record_stays_in_an_unfinished_save`.

1. Another site's backup was copied in by mistake. Its manifest or deletion arrived before its stamp, outranked the import of the same
   name, and removed that from every store.
2. A backup was newer than the catalogue, or a withdrawal had been repeated on the only store. A segment that came before its manifest
   was removed, because the dataset was whole without it.
3. A data file of format 1 came after its head had been migrated. It stayed for ever, and withdrawals did not reach it.
4. A withdrawal returned while a save that held the record was being copied to a new disk.

**Fix.** Each commit first leaves a note in the run folder. After the start, a mark beyond the catalogue with no such note is not
believed: its dataset raises `ObjectLost`, and nothing is removed or spread. A segment that no manifest names goes at once only if there
is a note, if its time is before the current generation, or at a start, a commit or a withdrawal. Otherwise it goes after an hour without
a change. A lone file of format 1 goes likewise. Erasing from a save waits for a copy, as withdrawing from an import does.

**Test.** `tests/steward/test_copying_in.py`.

**Cost.** A commit makes and removes one empty file, with no sync. A backup that is newer than the catalogue needs a restart.

**A copy that stalls.** If an old manifest was erased before its segment arrived with a new time, that segment could not be told from one
of a newer backup. It stayed until a restart or for an hour: in 24 of 85 random copies with a stall, which the author ran. The catalogue now
remembers an import's superseded segments, and a save's if they are absent when their manifest goes. It also remembers that a head of format 1
came without its data. Such a file goes as soon as it appears. The keeper also looks again if a file came while it was erasing. That costs one
key for each superseded segment of an import.

A tester of the operator's tools found the same with a copy that keeps its times, in `operator-backup_with_its_times_keeps_a_withdrawn_record`.
