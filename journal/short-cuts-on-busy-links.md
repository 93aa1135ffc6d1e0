# A cut of under 25 s cost leases on a busy thin link

**How it showed.** A tester of the core found it, with `core-short_cut_loses_lease` and `core-short_cut_loses_lease.kernel`. The same tester's
`core-thin_link_loses_lease` lost a lease at 16 kbit/s with no fault at all.

**Cause.** A lease ran from the last stamp that the caller echoed, so the time that a beat waited behind a fetch came out of the 3 s that a cut of 25 s leaves.
After the cut, a renewal had to wait for a fresh beat, behind every other caller's handshakes and chunks. Uploads delayed renewals by 2 to 4 s in the
same way, since acknowledgements that come in bunches open a window too far.

**Fix.** A renewal says how old its stamp is known to be, so it needs no fresh beat. One goes with each `Hello` that resumes, and at any bytes while a beat
is overdue. The site never counts from later than the renewal's arrival. Beats that show late renewals put a ceiling on the caller's window. And when one
caller comes back with under 4 s left, the door gives the others the second of grace that it gives after a stall, which still ends within 30 s.

| Sessions lost | Before | After |
|---|---|---|
| Emulator, 0.3 Mbit/s, 24.5 s, 4 sessions fetch | 5 of 12 | 0 of 12 |
| Emulator, 1 Mbit/s, 24.8 s, 8 sessions fetch | 14 of 24 (the tester's) | 0 of 24 |
| Linux's TCP, 0.3 Mbit/s, 24.5 s, 4 sessions fetch | 5 of 12 (the tester's) | 0 of 12 |
| The same at 24.9 s, and they upload too | 6 of 28, with the stamp's age alone | 2 of 48 |
| Emulator, 16 kbit/s, a fetch beside an upload | 3 of 6 (the tester's) | 0 of 6 |

**Tests:** `tests/races/test_late_renewals.py`.

**Costs.** The lease now assumes that two clocks' rates agree within 0.1%. If they do not, a renewal that sat in a buffer can count from its arrival.
A window that was narrowed takes up to 5 s to open fully.

**Left.** The fourth row. A renewal still waits behind the caller's own chunks, and handshakes still lose packets on a link that thin.
`test_a_short_cut_early_in_an_upload_on_a_very_thin_link_loses_nothing` is the expected failure.
