# Overruns spelt out a record for free

**How it showed.** `leaks/overruns_read_a_record_for_free`: 66 bits in 15 s at ε = 0. `leaks/parallel_sessions_pass_the_overrun_bound`: 24
overruns where 3 were allowed.

**Cause.** An overrun only lengthened the padding, and was forgotten in an hour. Sums with huge noise were free, parallel sessions each read
the count before any had raised it, and `zeta` loops as often as its operand says.

**Fix.** A grant allows four overruns or crashes in its life. A file lock lets one sum run at a time for each researcher and dataset. A pass
costs at least 1e-6 for each sum. `zeta` is, with the orders of `polygamma` that use it, refused. Timing every other elementwise kernel and sampler on extreme values showed
none over 0.04 ms an element. The threat model derives the bound of 150 bits.

So small a limit needs honest overruns to vanish. Turns of 5 ms with a multiple of 2 overran once in 1,302 sums on a busy machine. With a process of its
own a sum needs no short turns, so a turn is now 8 MiB of records, with a multiple of 4 and 50 ms of slack. In 1,540 sums of four
models over 15 minutes, on 32 cores under a load of 25 to 85, none overran, and the slowest turn used 48% of its allowance.

Charging an overrun ahead and refunding it was not chosen: four restarts of the site would have locked an honest researcher out.

**Tests.** `tests/private/test_timing.py`, `test_no_noise_makes_a_sum_free`, and the deaths in `tests/private/test_own_process.py`. Both scripts
now stop at the refusal of `zeta`, so the tests use a slow eigenvalue problem to reach the limit, from eight sessions at once.

**Cost.** The padding is about twice as long, and at least 0.2 ms a row: a trivial sum over 50,000 rows took 15 s, and 1.7 s before.
A researcher's parallel sums on one dataset wait for each other.
