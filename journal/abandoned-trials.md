# A trial went on after its session

**How it showed.** `liveness/trial_run_outlives_its_session`: a core stayed busy. `liveness/abandoned_trials_block_other_researchers`: two
such trials kept a small site's only places.

**Cause.** The trial server never looked at whether anybody still waited for a verdict.

**Fix.** It watches each asker's pipe, which closes with its executor, and kills a trial that has no asker left. A trial also dies with the server.

**Test.** `test_a_trial_is_killed_once_nobody_waits_for_it`.
