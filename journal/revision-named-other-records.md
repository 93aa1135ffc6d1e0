# After a restore, a revision and a checkpoint meant other patients

**How it showed.** A tester of the operator's tools found it, with `revision_names_other_records_after_restore`. A site was restored whole from a
backup that lacked Monday's append, and Tuesday's was added. Monday's revision then opened Tuesday's records, and a Trainer resumed on them.

**Cause.** A revision was the import's name and two counts, and a run's pin was the import's name and the ids. A restored site gives ids out again.

**Fix.** A revision also has a digest of the appends' random tokens and of the withdrawn ids. A pin keeps the tokens. It is refused if they
differ, or if the site has a record that was withdrawn when the run began, which would have shifted its rows.

**Test.** `tests/system/test_restored_records.py`.

**Costs.** A revision that an earlier release gave out after a withdrawal, or after an append by 0.2.0, is refused. A checkpoint of an earlier
release has no tokens, so its first resuming cannot check them.
