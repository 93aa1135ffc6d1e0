# A session outlived its certificate

**Showed:** `leaks/session_outlives_its_certificate`. Only the handshake checked the date.

**Fix.** An identity carries the earlier of its certificate's and its authority's end. The door refuses a hello after it, and ends
any session or peer's link with `AccessDenied` at the next tick, connected or not. A dialled connection ends at the first bytes
after the site's certificate has, and the next dial says why.

**Tests:** `test_a_stream_ends_when_its_certificate_expires` in `tests/races/test_bounds.py`, and
`test_a_dialled_connection_ends_with_the_sites_certificate` in `tests/wire/test_sockets.py`.

**Cost.** A running client does not load a renewed certificate, so its session ends with the old one.
