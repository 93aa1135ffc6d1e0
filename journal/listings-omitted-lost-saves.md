# Listings omitted saves that were lost or came late

**How it showed.** `store/trainer_starts_afresh_after_a_late_mount` and `store/trainer_starts_afresh_when_its_checkpoint_is_lost`.
The steward's listing failed altogether in `withdrawals/withdraw_on_a_full_disk_breaks_the_listing`.

**Cause.** A researcher's listing came from an index that was built at the start, and left out whatever could not be read.
The steward's had to finish an interrupted withdrawal first, which needs room.

**Fix.** It comes from the catalogue. A dataset that the stores lack is listed with `is_lost`, and opening it raises `ObjectLost`. One
that only cannot be repaired, as on a full disk, is listed as it is. The index now serves the disk quota alone.

**Test.** `test_a_listing_shows_what_is_lost_and_what_came_late`, in `tests/store/test_restoring.py`, and
`test_a_start_finishes_and_logs_a_withdrawal_that_met_a_full_disk`, in `tests/steward/test_unfinished_erasures.py`.

**Cost.** A listing decodes every entry of the catalogue, and lists each store's datasets.
