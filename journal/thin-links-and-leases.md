# Thin links cost leases

**Showed:** `liveness/short_silence_costs_the_lease_on_a_thin_link` and `liveness/crowded_thin_link_loses_leases`.

**Causes.** Every stream could put 256 KiB and a chunk ahead of its beats and renewals, which is 2.6 s each way at 1 Mbit/s. And a
caller heard nothing while a TLS record was arriving, so on a slow share of a link it dialled again and sent everything again.

**Fix.** A stream's window starts at 32 KiB, and its floor rises to 256 KiB only as the link proves that fast. A window that stays
full and twice too wide for a second lowers its floor, down to 4 KiB. Chunks shrink with it. Part of a record counts as a sign of life.
The lease now has 27.3 s left at 1 and at 0.25 Mbit/s, and the 100 fetches end in 57 s, of which the link needs 41.

**Tests:** `test_race_15_a_busy_thin_link_leaves_the_lease_enough_for_a_silence` in `tests/races/test_leases.py`, and
`test_part_of_a_record_shows_that_the_connection_lives` in `tests/wire/test_sockets.py`.

**On the way.** `test_the_shares_follow_a_change_of_the_links_speed` then failed, as it did with the old window and 0.1 ms more delay.
A sender took its receiver's queue for its own, and held itself back. A receiver that names an allowance is no longer a witness
on its own. The test then passed at five delays.

**Costs.** A stream's first large message may take a round trip more. A link that turns thin under a full window still delays
renewals until that window has drained, and so do the first 32 KiB on a link of under about 100 kbit/s.
