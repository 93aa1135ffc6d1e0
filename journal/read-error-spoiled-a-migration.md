# One read error in a migration lost the dataset

**How it showed.** `store/read_error_in_migration_destroys_the_dataset`.

**Cause.** A part that could not be read counted as damaged, got checksums that nothing has, and the old checksums were deleted.

**Fix.** A part is damaged only if every copy was read and is wrong. After a read error, or while the data is missing or short in every
copy, the dataset stays in format 1 and is listed as lost. The next look tries again. A head that cannot be read is kept too.

**Tests.** `test_a_read_error_stops_a_migration_and_the_next_look_finishes_it` and `test_a_head_that_cannot_be_read_is_kept`, in
`tests/store/test_restoring.py`.

**Cost.** A lasting bad sector in the only copy keeps the whole dataset closed until it is restored, where it cost 128 MiB before.
