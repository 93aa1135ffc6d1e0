# One caller could hang the door, or throttle everybody

**Showed:** `liveness/one_huge_want_hangs_the_door`, `liveness/false_stamps_and_a_want_hang_the_door` and
`liveness/false_stamps_throttle_other_researchers`.

**Causes.** A `Want` had no limit, and once the rate was lifted the door granted it a MiB at a time in one loop. Any caller's late
stamps were taken for a queue before the site's link.

**Fix.** A flow may want 256 MiB, and a client has one flow. A want that is no longer limited is granted whole, and the door serves
256 turns at a time. Each delay now counts under the name of its caller. A rate holds for everybody only if two callers met a long
queue within a second, and only down to 80% of what the link then carried. Otherwise it holds for its one witness.

**Tests:** the first three in `tests/races/test_bounds.py`.

**What went wrong on the way.** A link now goes unheld for longer at its first load, and echoes that came in bunches behind that
queue put its capacity 65% too high. The estimate took over 20 s to come down, which failed
`test_a_small_transfer_hardly_waits_on_a_full_link`. Emptying the queue for one more period did not help. A lower measurement now
outweighs the old ones.

**Left as it is.** One caller's word still counts towards how thin the site says its link is. That chooses routes and compression,
and holds nobody back. Two callers who lie together can still lower the rate.
Holding back only those who had themselves met a long queue in the last minute stopped that, but honest links became unfair: three tests
of `tests/simulation/test_fair_links.py` failed. `tests/known_bugs/test_links.py` shows what is left.
