# A running site kept the withdrawn records that a backup brought back

**How it showed.** By restoring an older backup beneath a running site. The records stayed for an hour or more, until the scrub. If
every store was old, the scrub never erased them from saves.

**Fix.** While it rests, the keeper compares the sizes and times of each dataset's files. Once they have changed and then stopped
changing, it settles a dataset that may hold erased bytes, punches its holes again, and checks the labels of a save that is behind
the catalogue.

**Test.** `test_a_running_site_erases_what_an_older_backup_brings_back`, in `tests/store/test_withdrawal.py`.

**Cost.** It looks every 2 s, or less often if that would take more than a hundredth of a core.
