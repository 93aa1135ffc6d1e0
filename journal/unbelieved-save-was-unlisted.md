# A save that the upgrade did not believe was missing from its owner's listing

**How it showed.** An earlier fix left it open. A Trainer looks for its checkpoint in that listing.

**Cause.** Listings show what the catalogue has, and such a save has no entry.

**Fix.** Its owner's listing shows it as lost, and opening it gives the owner the error with the cure. Others learn nothing. If the catalogue has
its name as deleted, it is still unlisted.

**Test.** `test_a_save_that_the_upgrade_did_not_believe_is_lost_to_its_owner_alone`.
