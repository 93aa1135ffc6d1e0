# One run destroyed another's checkpoint

It showed in `trainer/second_run_overwrites_the_first_ones_checkpoint`,
`trainer/second_run_deletes_the_first_ones_checkpoint_at_sites` and `trainer/abandoned_checkpoint_wins_at_sites`. Ownership was checked
only when a Trainer was made, and saves were ordered by their steps.

A file is now replaced only if it has the checksum that this run last read or wrote, under a lock on its folder. At the sites, format 2
gives each save its line of descent (`lineage.py`). A run deletes only saves that it has found or written, and looks for others before
and after it stores its own, which costs two round trips. Lines that have parted are refused. A save of step 0 with nothing spent
belongs to nobody, or merely making a second Trainer would stop the first.

`store/trainer_starts_afresh_when_its_checkpoint_is_lost` and `store/trainer_starts_afresh_after_a_late_mount` have a half here: every
listed save is opened, so a lost one raises, and one that appears later is another run's.

Tests: `test_lineage.py`, and `test_checkpoint_contents.py` for format 1.
