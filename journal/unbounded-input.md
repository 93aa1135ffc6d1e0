# Callers and peers could fill memory outside every quota

**Showed:** `liveness/door_memory_grows_for_a_caller_who_never_reads`, `liveness/peer_fills_the_doors_memory` and
`liveness/refused_signatures_are_kept_outside_every_quota`.

| What had no bound | Now |
|---|---|
| A connection's unsent writes | It breaks at 40 MiB or 16,384 writes, and its stream resumes on the next |
| Unfinished handshakes, and connections with no hello | The oldest give way |
| A peer's message, its unfinished messages and its links | A parcel's size; half of `memory_bytes`; 256 |
| A failure's strings, and a parcel's names and header | Limited, and a message is cut |
| Parked parcels with no data, under any number of names | 96 MiB in all |
| Parcels that wait for a slow executor | Its quota and 128 MiB. Then their transfers fail |
| Tiny commands, replies and parcels | Each counts 512 bytes more against credit |
| Failures of one batch, and reports of undelivered parcels | They wait for credit, or hold it |
| A command once decoded | Its values are counted first, in `wire/weight.py` |
| Cancellations, unfinished and failed transfers, parcels' headers and marks in a session | Its quota and 128 MiB. Then it ends |
| The waiting messages of all a researcher's sessions, each within its credit | Half of `memory_bytes`, and 1 GiB at least |
| A message from a peer that was dialled, which could reach 2.25 GiB | Refused at its first byte |
| The causes of the last 65,536 endings | 400 characters each |
| Kernels' warnings in the site's log | They are not printed |
| A plan's held slots and long lists of operands | Charged to the plan |
| Signatures | 4 MiB each. They are charged past 128 MiB, while a table, a plan or a cache keeps them |

**Tests:** `tests/races/test_bounds.py`, `tests/races/test_kept_failures.py`, `tests/wire/test_sockets.py`, `tests/wire/test_executor_pipe.py`
and `test_kernels_warnings_do_not_fill_the_sites_log` in `tests/system/test_executor_processes.py`.

Parcels now travel in an envelope, so the first half of `peer_fills_the_doors_memory` is refused as malformed and shows nothing.
`test_parcels_with_no_data_are_bounded_under_any_number_of_names` and `test_a_parcel_with_a_long_header_is_refused` stand in for it.

**Costs.** A command of over 1.5 MiB is walked in Python before it is decoded. The charge for a signature is an estimate.
