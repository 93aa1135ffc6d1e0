# A withdrawal wiped a block that it could not read

**How it showed.** `withdrawals/read_error_in_withdraw_destroys_other_patients` and
`withdrawals/withdrawing_a_damaged_record_spoils_the_restored_copy`.

**Cause.** A failed read was taken for a lost block, which became a hole in every copy, and in any that was restored later.

**Fix.** The block stays, and the manifest lists the withdrawn bytes as stranded. They are zeroed only in a copy that is read
whole and fails its checksum. Once any copy is sound, the neighbours move out and the block becomes a hole. While a copy cannot be
read, `withdraw` fails, with the records out of use. Zeroing a sound copy in place would need a new checksum, which cannot be
written atomically with it.

**Tests.** The tests of read errors, of a backup and of a half-restored file in `tests/store/test_records.py`.

**Cost.** Each look at the dataset reads its stranded blocks.
