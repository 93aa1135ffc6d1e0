# A sum left traces of records in its session's process

**How it showed.** `leaks/library_cache_tells_a_records_bits`: 16 of 16 bits, from which kernels oneDNN had kept.

**Cause.** Records ran in the process that also ran the researcher's open operations, so every cache and heap was a channel.

**Fix.** For each sum the door has the fork server fork an overseer, which forks a worker. The overseer reads the records and pads. The worker
runs the function with every allocation zeroed, and only its noised result reaches the executor. Both end when the session, its executor
or the grant does. Exact sums take the same path. Reading rows straight into the worker's memory also
fixed `liveness/private_sum_fails_on_a_field_of_no_bytes`.

| Choice | Why |
|---|---|
| Two processes | One alone could not hide the moment of its own crash, or count an overrun after its executor was killed |
| No native steps | They reuse memory that is not zeroed. They also fall back to kernels on NaN, so honest records would overrun |
| The door relays the request | It already replaces a fork server that is dead or stopped |

**Tests.** `tests/private/test_own_process.py`, which searches the processes' memory for a record.

**Cost.** Processor time of one step in ms, on a machine with a load of 30 on 32 cores:

| Model, batch | Private, before | Private, after | Exact, before | Exact, after |
|---|---|---|---|---|
| MLP 64-128-10, 32 | 22 | 261 | 6 | 144 |
| MLP 64-128-10, 2048 | 286 | 2415 | 66 | 583 |
| Reference MLP, 256 | 92 | 1947 | 24 | 668 |
| CNN on 256 x 256, 16 | 808 | 3090 | 340 | 978 |

MEMORY A sum computes outside the executors' queue for cores. Its session is charged for that time when it finishes.
