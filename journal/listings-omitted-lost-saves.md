# Listings omitted saves that were lost or came late

**How it showed.** `store/trainer_starts_afresh_after_a_late_mount` and `store/trainer_starts_afresh_when_its_checkpoint_is_lost`.

**Cause.** A researcher's listing came from an index that was built at the start, and left out whatever could not be read.

**Fix.** It comes from the catalogue. A dataset that the stores lack is listed with `is_lost`, and opening it raises `ObjectLost`. One
that only cannot be repaired, as on a full disk, is listed as it is. The index now serves the disk quota alone.

**Test.** `test_a_listing_shows_what_is_lost_and_what_came_late`, in `tests/store/test_restoring.py`.

**Cost.** A listing decodes every entry of the catalogue, and lists each store's datasets.
