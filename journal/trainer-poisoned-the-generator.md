# A fix for restored bytes made a Trainer poison the session's generator

**How it showed.** 24 of the Trainer's tests failed with `ObjectLost`, before any release. The author found it in a whole run of them.

**Cause.** A load no longer cleared the note that a thread had drawn at a site. A Trainer draws with a generator of its own and then puts the
session's back, so its draws stayed on record. Restoring a CPU generator's state between fits then left that site behind, and a `fork_rng` poisoned it.

**Fix.** Loading a state that was taken before the thread's first draw clears the note again. It costs nothing.

**Test.** `test_losses_that_travel_together_are_reported_one_by_one` and `test_training_goes_on_without_a_site_and_takes_it_back`, unchanged.
