# A transfer to a full site failed without waiting, and was not reported

**How it showed.** A tester of the core found it, with `core-transfer_to_full_site`. While neighbours filled a site for 3 s, an upload waited its turn,
but a transfer of 32 MiB from another site was poisoned with `QuotaExceeded`. `synchronize` returned normally. No value was wrong.

**The report.** A failure that arose on the way had no origin, and only poisoned the receiver's result. The receiver now reports it.
`test_synchronize_raises_for_a_transfer_that_was_refused_on_its_way` shows that.

**The wait.** A sender's credit comes back when the receiving door has the bytes, so nothing held a sender back, and parcels had to be charged or
refused at once. Now the session keeps them as overflow, up to twice its credit, as an upload waits within its credit. The door names their flow in
its beats, and the sender pauses that flow alone. A flow is never held while it owes a value that has its room. Two full sites that send to each other can
each be out of credit before their `Receive`, so overflow is refused once its session has stood still for 25 s. The script's transfer now ends after 3.3 s.

**Tests:** `tests/races/test_transfers_to_full_sites.py`.

**On the way.** At first a waiting transfer's first parcels took the site's last bytes, and a neighbour's small step waited 7 s. Early parcels now leave that room.

**Costs.** Overflow is outside `memory_bytes`, within the limit on a researcher's waiting bytes. An exchange between two sites that stay full takes 25 s longer to fail.

**Open.** Parcels that come before their session has opened are still refused at a full site, with an error that says to use the site once first. The door
would have to keep overflow for a session that may never come. `test_a_transfer_ahead_of_its_session_waits_its_turn_at_a_full_site` is the expected failure.

**A second tester** found, with `first_transfer_to_full_site`, that a waiting parcel was refused after 25 s although its session was still receiving an
earlier tensor on a thin link. Each piece that arrives now counts as progress (`test_a_transfer_waits_for_room_while_an_earlier_one_is_still_coming`).
That script's other form, a transfer ahead of its session, is the one that stays open.
