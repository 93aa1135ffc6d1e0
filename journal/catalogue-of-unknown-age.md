# A catalogue of unknown age was outvoted, and then was not repaired

**How it showed.** `store/damaged_start_of_catalogue_undoes_a_revocation`, by a tester of the store. The first fix's own fault was found by
the `rot` scene of the independent fault run with seed 313, in which 29 saves failed.

**Cause.** A copy that had lost its watermark, or could not be read, counted as generation 1, and was written over. The first fix never
wrote such a copy, since it might be the newest. That broke the promise of repair from another store.

**Fix.** Each copy notes its generation and epoch in a second file, `catalogue/age`, which is synced before a change is acknowledged. A
damaged copy is rewritten if the others have reached that place in the same history. If they have not, reads and starts are refused. If
the note is lost too, the copy stops a start and counts as a failed disk, so that the stop switch still works. `site claim` sets it aside.

**Tests.** `tests/catalogue/test_unknown_age.py`.

**Not chosen.** Two copies that agree are no proof, since both may come from one backup. An age in a file's name would outlast any damage
to contents, but a name that changes with each commit makes `cp -a` of a running store fail. What a running site remembers does not help a start.

**Cost.** A commit syncs two files in each folder, where it synced one.

**The rerun.** With seed 313 no save failed for a damaged start, but one steward's command did, because a copy was removed in the middle of
its commit. Such a change, which has been taken back, is now tried once more. `tests/catalogue/test_mirrors.py` shows it.
