# Five resets during a first dial gave `AccessDenied`

**How it showed.** A tester of the core saw it while reading; no script showed it.

**Cause.** Five connections that ended after their handshakes were taken for a rejected certificate. But a site that rejects one sends an alert.

**Fix.** That alert gives `AccessDenied` at once. Other hang-ups are dialled through for a whole lease, and then give `SiteUnreachable`.

**Test.** The last two of `tests/races/test_connections.py`, and `test_a_rejected_certificate_is_told_from_a_reset` in `tests/wire/test_sockets.py`.

**Cost.** Where a reset overtakes the alert every time, a bad certificate is reported only after a lease.
