# A failure from before `reopen` stops a new Trainer

**How it showed.** In the stewards' fault run (`--schedule stops`, seed 310), a new Trainer raised `AccessDenied` after the grant had been
given again and the site reopened. 9045a69 does the same.

**Cause.** `reopen` forgets the loss of the old stream, but not its other failures that nobody has seen, and `fit` raises those of its sites.

**Still open.** No fix has been tried. Dropping them at `reopen` would hide a failure that `synchronize` promises to raise, so `fit` should pass
over those that are older than its Trainer. `tests/known_bugs/test_sessions.py` shows it.
