# A silent peer cost a lease for each 64 MiB

**Showed:** `liveness/silent_peer_stalls_sender_for_many_leases` and `liveness/trainer_stalls_many_leases_after_silent_site`.

**Cause.** A failed link gave its session's credit back, and the next 64 MiB waited a whole lease on a new link.

**Fix.** The door remembers the streams that a link failed to reach for a lease, and keeps dialling their site twice a second. Until
it answers, the rest of a backlog fails at once, and a later parcel waits 2 s. Parcels for a stream that the client has given up
fail at once too. The scripts now take 28 s and 34 s.

**Tests:** the first two in `tests/races/test_lost_destinations.py`.

**Cost.** If a cut heals within a second of a large transfer's failure, a transfer in that moment may fail with it.
