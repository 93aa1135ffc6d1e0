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

**Cost.** These compare 9045a69 with this change and [the executor for each session](executors-served-several-researchers.md). The
machine was busy, with a load of 25 to 85 on 32 cores, so times are rough. Processor time of one step in ms, from `benchmarks.private`:

| Model, batch | Private, before | Private, after | Exact, before | Exact, after |
|---|---|---|---|---|
| MLP 64-128-10, 32 | 13 | 234 | 3 | 131 |
| MLP 64-128-10, 2048 | 243 | 2000 | 68 | 460 |
| Reference MLP, 256 | 69 | 1655 | 19 | 460 |
| CNN on 256 x 256, 16 | 565 | 2270 | 270 | 630 |

Memory is the proportional set size of the sites' processes. The new figures include the keeper, which is one more process for each site.

| | Before | After |
|---|---|---|
| One idle site | 189 MiB | 193 MiB |
| With 32 sessions | 475 MiB | 492 MiB |
| To connect and fetch one result, median | 30 ms | 78 ms |
| The site's processor time for such a session | 10 ms | 64 ms |
| A private sum of 32 rows, median | 15 ms | 176 ms |
| What a running sum adds | 3 MiB | 17 MiB |
| A `LocalCluster` of 40 sites: start | 7.1 s | 8.8 s |
| Idle | 7,371 MiB, 120 processes | 7,699 MiB, 160 processes |
| With one session | 7,513 MiB | 7,861 MiB |
| With two, after some sums | 7,686 MiB | 8,386 MiB |
| A private sum of 256 rows at all 40 | 0.12 s, 1.0 s of processor time | 0.76 s, 10.3 s of processor time |

**Three faults of this design, since mended.** No release had them.

| Fault | Fix | Test |
|---|---|---|
| All of a captured storage was copied and charged, so a slice of a 300 MB tensor did not fit in 512 MiB | Only the spans that the function's views cover are copied, at the same alignment. A strided view still costs its span | `tests/private/test_excerpts.py` |
| A sum computed outside the queue for cores | Its executor keeps the core of the turn that began it, as for a long kernel | `test_it_keeps_its_executors_place_on_a_core` |
| A failed or cancelled sum was not charged | It is charged by the clock, since its processor time would tell of records | `test_a_cancelled_one_is_charged_its_time` |
