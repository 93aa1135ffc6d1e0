# A parked tensor outlasted its client

**Showed:** `liveness/dead_clients_transfer_outlives_the_lease`. Parking began a new lease. A tensor for a session that a restart
had ended stayed a lease too, even after `close`.

**Fix.** A parcel's envelope says when its sender's lease ends, and the link's stamps put that on the receiver's clock. The parcel
goes a second later. A stream that opens after its parcels have gone is refused, since it would wait for ever. When a session closes,
or its client says that it has lost another stream, the sending door recalls what it sent there.

**Tests:** the last four in `tests/races/test_lost_destinations.py`. The test of the restart in `tests/history/test_findings.py`
asserted that the tensor stayed, and now asserts that it is gone.

**Cost.** The message between sites has changed. A session's end sends one short message to each site that it sent to in its last 28 s.
