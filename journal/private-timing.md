# The time of a private sum

## The problem

Noise hides values, and not how long they took. A record that fails stops early, and some kernels' speed
depends on their values. Sums with huge noise cost next to nothing, so the budget does not limit how often
a researcher can look.

## The first design: sleep at the end

The first design timed made-up records, padded each sum to 3, 12, 48... times that, and audited overruns.
Writing the test for an overrun showed how little that stops. A function indexes a table with one bit of
the record, so that it fails at once on the made-up record and on a 0, and computes for tens of milliseconds
on a 1. Each sum then gives a bit, without end, and the log only watches.

| Option | Why not |
|---|---|
| Charge overruns to the budget | A run that spends exactly its ε would fail by chance on a busy site |
| Refuse sums after some number of overruns | The same, and it needs a steward to undo |
| A least cost for each pass | It changes the stated cost, and ten thousand passes are still ten thousand bits a record |
| Pad by computing instead of sleeping | It would also hide the work from a second session, but triples every private run's processor time |
| **Lengthen the padding at each overrun** | Chosen. An honest researcher can lose only time |

Only the chosen one was built then. The padding doubled with every four overruns, so a function that was `r` times
slower on some records got about `4 log2(r / 3)` of them. The count is in the catalogue, and fell by one
every ten minutes.

### Measured

The function above, on one record of random bits, one bit a sum, on a local site with no delay:

| Sums | Time for a 0 | Time for a 1 |
|---|---|---|
| 1 to 30, leaving out the first | 24 to 111 ms, rising | 53 to 280 ms: mostly four times a 0's, so most bits can be read |
| 31 to 200 | 80 to 140 ms | The same, but for two more overruns in one run |

Two runs ended with 14 and 16 overruns. Honest training of two MLPs, on a machine with a load of 20 on 32
cores, had no overrun in 2,412 sums.

### Two mistakes

Overruns were first recorded when the sum ended. But a researcher knows that a sum is late as soon as its
allowance has passed, and can close the session then. They are now recorded from the executor's tick and
at teardown too.

The made-up record was first timed on cold caches, and a step of about 5 ms was padded to 45. One untimed run
first brought that to between 18 and 28.

### What it left open

Only overruns of the records' own processor time lengthened the padding, since counting the others would make one
busy hour slow everybody down. And a second session could tell computing from sleeping. The review measured both
with `benchmarks/private_timing.py` at commit d2536dd, which still has this design, for a minute each:

| What is read | Sums | Bits wrong | Bits a second | Overruns logged |
|---|---|---|---|---|
| Waits at the same executor | 1,138 | 19% | 5.6 | 2 |
| Load on the same executor | 790 | 12% | 6.1 | 0 |
| A kernel's speed on both cores | 343 | 41% | 0.14 | 0 |
| The memory's speed on the other core | 339 | 47% | 0.02 | 0 |

Each run cost about 1e-9 of a budget of 2.78. At that rate a record of 64 floats takes six minutes.

The first readers found nothing, and that was nearly taken for safety. One kept only the longest wait, which the
made-up record's run causes whatever the bit. Another had an executor to itself, as every session does until the site
is full. A classifier over the whole series of waits, on a site of two cores, found the leak at once.

## The second design: pad each turn by computing

| Option | Why |
|---|---|
| A least cost for each pass | No bound: a function of many parts signals a bit with each part, in one pass |
| Sleep while holding the executor | It frees the core, and a busy neighbour sees that |
| Serve none of the researcher's other sessions during a sum | Any colleague could probe instead |
| Only kernels whose time ignores values | `exp` is not one |
| **A fixed number of steps in a fixed processor time** | Chosen |

The thread's own clock is what makes it work. Load and other sessions' turns do not move it, so every overrun can count
against its researcher, and a turn looks the same to the scheduler whatever its records did. Three things followed.

- A record that fails must still take a step for each of its parts, or the turns' number would show it.
- A sum uses one thread. No filler could copy how a function spreads over several.
- If both made-up records fail, the later steps are timed on zeros. Otherwise an honest function that happens to fail on them
  would overrun until its padding was a thousand times too long, and that is now processor time.

Honest overruns were rare: none in 1,794 sums of three models at a load of about 20 on 32 cores, and one in 1,302 at a
load of 45 to 90. So the site now forgets one an hour, and not six. The price is processor time: the site used to sleep
for twice the work's time, and now computes for about three times. The threat model has the readers' rates.
