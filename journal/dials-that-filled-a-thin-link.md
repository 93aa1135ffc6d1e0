# After a cut, a caller's own dials filled a very thin link, and a fetch hung

**How it showed.** A tester of the core found it, with `find_thin_fetch`. After a cut of 20 s at 16 kbit/s, a fetch of 28 kB gave neither a value nor an error for
over four minutes on the emulator.

**Cause.** Near a lease's end a caller dials twice a second, until a beat shows a renewal. It believed no beat while a dial was pending, and on such a link one always
was: the handshakes took the whole link, and each new connection's `Hello` kept the lease alive.

**Fix.** A beat is younger than its connection, so it now counts from the connection's opening even while dials are pending. That cured the emulator, but not a link with
a long queue, where the beat itself waits behind the handshakes. So the hurry also ends when the lease that it could save is over, and begins again 22 s after the last `Hello`.

| 16 kbit/s, one run each | Before | After |
|---|---|---|
| Emulator, a cut of 20 s | No end (the tester's) | 48 s |
| A proxy with one queue, 10 s | 95 s, 60 connections | 56 s, 16 |
| The same, 20 s | 102 s, 145 | 69 s, 26 |
| The same, 24 s | No end in 110 s, 163 | 77 s, 37 |

**Tests:** `tests/wire/test_redialling.py`.

**Costs.** If a second cut takes a new connection's `Hello`, and an earlier renewal arrived that no beat has shown, dials near that lease's end come only every 3 s.
