# One crash ends a resumed run that has a newcomer

**How it showed.** A tester's fault run found it (`losses`, seed 1203), and `newcomers_source_lost_ends_a_continuing_run` repeats it. A run with
`"continue"` resumed from the sites, with one site that its checkpoint lacked. The first site died before the newcomer had its copy, and `fit`
raised although another site held the whole checkpoint. No value was wrong.

**Cause, by reading.** Resuming issues the newcomer's copy without waiting, and then takes it as part of the last confirmed round.

**Fix.** Before training goes on, a copy that failed together with its source is made again from the next site. That costs a round trip for each newcomer.

**Test.** `test_a_resumed_run_outlives_the_site_that_a_newcomer_is_copying`, in `test_site_loss.py`.
