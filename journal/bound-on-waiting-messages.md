# The bound on waiting messages ended ordinary sessions

**How it showed.** A reviewer of the bound found it. With `memory_bytes` at 2 GiB and a peer paused for 6 s, sessions of one researcher each
sent that peer 64 MiB. All of 8 lived, but 1 of 16 and 9 of 24 ended with `QuotaExceeded`. A pause should cost only time. No value was wrong.

**Cause.** Each session had its own credit, 64 MiB in each direction, and filled it while the peer was silent. `site/door/holdings.py` bounds
the sum over a researcher's sessions at half of `memory_bytes`, and 1 GiB at least, so that one researcher cannot fill the door. The door
could not make those sessions wait, so it ended the ones that held most.

**Fix.** The sessions share three quarters of that bound. At each tick, and when a session opens, the door divides what is left equally
and names each session's part. The executor waits for it as it did for its credit. The client holds its batches back. The bound still
ends callers who ignore their part.

**Tests.** `tests/races/test_shared_credit.py`, whose first test was the expected failure. In `tests/races/test_bounds.py`, the two cases in which
the site itself sends (answers and parcels) expected sessions to end. A second test now expects the same bound to hold with no session ending.
A tester showed that this alone would pass if the door miscounted, so the old test also runs as it was, with every session given its whole credit.

**Failed tries.** Lowering the credit that the issuing thread waits for made a program block on a site that it had not yet reached, and
failed `test_one_researchers_parked_parcels_leave_room_for_anothers`. So issuing is as before, and only sending waits. With a part of
one byte, each answer waited for its own ack, and 3 of 297 simulation seeds passed the limit on a wait. The least part is now 64 KiB.
With a part of 400 bytes, all 297 passed.

**Costs.** The protocol's version is 4. A new stream sends 4 MiB until its executor has answered. At a site of 2 GiB, each of six sessions of
one researcher may have 64 MiB under way while nothing waits, and less once something does. Speed was not measured.
