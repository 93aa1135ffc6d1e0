# A backup with a commit that was never confirmed parts the catalogues

**How it showed.** A tester saw it once, in the stewardship fault run with seed 77. A kill left a commit in `state` alone. That folder was backed up
and emptied, the site went on, and the backup was restored. The site refused to start: "were changed apart". Nothing was lost, and the cure works.

**Why it stays open.** A revocation that only one folder could take, and that was confirmed, leaves the same files. Dropping the commit could undo it.

**Test.** An expected failure in `tests/known_bugs/test_store.py`.
