# A catalogue of unknown age was outvoted

**How it showed.** `store/damaged_start_of_catalogue_undoes_a_revocation`.

**Cause.** A copy that had lost its watermark, or could not be read, counted as generation 1, and was written over.

**Fix.** Unless its records are whole to the end, its age is unknown. It then stops a start, and is never written. Elsewhere it is logged
and counts as a failed disk, so that the stop switch still works. `site claim` sets it aside.

**Tests.** `tests/catalogue/test_unknown_age.py`.

**Cost.** Such damage used to mend itself when another copy was current, and now needs that command. Two copies that agree were not taken
for proof, since both may come from one backup.

**Still open.** That breaks the promise of repair from another store: in the `rot` scene with seed 313, 29 saves failed. The fix stays, since undoing a
revocation is worse. A running site knows how new that copy was, and could mend it. That has not been tried. `tests/known_bugs/test_store.py` shows it.
