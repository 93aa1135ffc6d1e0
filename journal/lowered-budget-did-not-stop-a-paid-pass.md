# `--epsilon 0` and `cap 0` did not stop a pass that was paid for

**How it showed.** The store's author suspected it by reading, and a test showed it for both.

**Decision.** `docs/privacy.md` says that a sum which the budget cannot cover is refused, and the steward's guide that each command is in
force when it returns. So a limit below what is spent stops the pass. One that still covers it does not.

**Fix.** Each private sum compares what is spent with both limits before its result is opened, and one of a paid pass also before it runs.

**Test.** `test_a_limit_that_falls_below_what_is_spent_stops_a_pass_that_is_paid_for`.

**Cost.** Up to eight more reads of the catalogue for a sum.
