# A run's records moved

In `trainer/returned_site_trains_on_the_held_out_fold`, `where` ran again with a loop's last fold. In
`trainer/split_moves_when_a_dataset_is_imported_again`, another import of the same size passed for the first.

The chosen rows may not leave their site, so they cannot be kept. `where` now runs once, and its operations are issued again
(`conditions.py`). Checkpoints hold their digest. A condition that draws at the site is refused, and one that compares records does not
outlive a withdrawal. Resuming on another import raises unless `check_code=False`.

Tests: `test_conditions.py` and `test_changing_datasets.py`.
