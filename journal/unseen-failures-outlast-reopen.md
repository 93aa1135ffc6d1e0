# A failure from before `reopen` stops a new Trainer

**How it showed.** In the stewards' fault run (`--schedule stops`, seed 310), a new Trainer raised `AccessDenied` after the grant had been
given again and the site reopened. 9045a69 does the same.

**Cause.** `reopen` forgets the loss of the old stream, but not its other failures that nobody has seen, and `fit` raises those of its sites.

**Fix.** Dropping them at `reopen` would hide a failure that `synchronize` promises to raise. So a Trainer notes the unseen failures when it is made,
and passes over those. That fault run found it. The test is
`test_a_new_trainer_does_not_raise_a_failure_from_before_reopen`, in `tests/training/test_trainer.py`.
