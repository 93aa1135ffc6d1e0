# An erasure succeeded beside a save that the upgrade had not believed

**How it showed.** A tester of the store, in `store-upgrade_hides_a_save_from_withdrawal`: `withdraw` exited 0 with the record in format 1.

**Cause.** Such a save has no entry, so no listing shows it and the purge never saw it.

**Fix.** An erasure fails while a store has data under a name that the site neither lists nor believes, unless another site has signed it.
The error names the cure. For the owner's listing, see `unbelieved-save-was-unlisted.md`.

**Test.** `test_an_erasure_fails_beside_a_dataset_that_the_upgrade_did_not_believe`.
