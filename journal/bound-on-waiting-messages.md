# The bound on waiting messages ends ordinary sessions (open)

**How it showed.** With `memory_bytes` at 2 GiB and a peer paused for 6 s, sessions of one researcher each sent that peer 64 MiB. All of 8
lived, but 1 of 16 and 9 of 24 ended with `QuotaExceeded`. A pause should cost only time. No value was wrong.

**Cause.** Each session has its own credit, 64 MiB in each direction, and fills it while the peer is silent. `site/door/holdings.py` bounds
the sum over a researcher's sessions at half of `memory_bytes`, and 1 GiB at least. The door cannot make those sessions wait instead,
so it ends the ones that hold most.

**Why the bound stays.** No quota counts these messages. Without the bound, one researcher could open sessions until they filled the door's
memory, which would end the whole site and everybody's sessions. With it, only that researcher's sessions end, with an error that says why.

**The cure, not tried.** A researcher's sessions would share their credit and wait for it. That is a change of protocol.

**Test.** `test_a_researchers_sessions_all_outlive_a_peers_pause`, in `tests/known_bugs/test_links.py`, is a strict expected failure. It
simulates six sessions and a bound of 4 MiB, and passes if either the pause or the lowered bound is taken out.
`tests/races/test_bounds.py` tests the bound itself.
