# A transfer to a full site fails without waiting (open), and was not reported

**How it showed.** A tester of the core found it, with `transfer_to_full_site`. While neighbours filled a site for 3 s, an upload waited its turn,
but a transfer of 32 MiB from another site was poisoned with `QuotaExceeded`. `synchronize` returned normally. No value was wrong.

**Fixed: the report.** A failure that arose on the way had no origin, and only poisoned the receiver's result. The receiver now reports it.
`test_synchronize_raises_for_a_transfer_that_was_refused_on_its_way` shows that.

**Open: the wait.** A sender's credit comes back when the receiving door has the bytes, so nothing holds a sender back for a receiver that
waits for room. The bytes must then be kept or refused. Keeping them in memory passes `memory_bytes`, and keeping them on the disk of `state`
could stop the audit log. Neither was built. The cure is credit that comes back only when the receiver has room, which changes how sessions share a link.
`test_a_transfer_waits_its_turn_at_a_full_site` is the expected failure.
