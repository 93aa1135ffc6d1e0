# The time of a private sum

## The problem

Noise hides values, and not how long they took. A record that fails stops early, and some kernels' speed
depends on their values. Sums with huge noise cost next to nothing, so the budget does not limit how often
a researcher can look.

## Padding alone is not enough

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

Only the chosen one was built. The padding doubles with every four overruns, so a function that is `r` times
slower on some records gets about `4 log2(r / 3)` of them. The count is in the catalogue, and falls by one
every ten minutes.

## Measured

The function above, on one record of random bits, one bit a sum, on a local site with no delay:

| Sums | Time for a 0 | Time for a 1 |
|---|---|---|
| 1 to 30, leaving out the first | 24 to 111 ms, rising | 53 to 280 ms: mostly four times a 0's, so most bits can be read |
| 31 to 200 | 80 to 140 ms | The same, but for two more overruns in one run |

Two runs ended with 14 and 16 overruns. Honest training of two MLPs, on a machine with a load of 20 on 32
cores, had no overrun in 2,412 sums.

## Two mistakes

Overruns were first recorded when the sum ended. But a researcher knows that a sum is late as soon as its
allowance has passed, and can close the session then. They are now recorded from the executor's tick and
at teardown too.

The made-up record was first timed on cold caches, and a step of about 5 ms was padded to 45. One untimed run
first brought that to between 18 and 28.

## What is left

Only overruns of the records' own processor time lengthen the padding. Counting the others would make one
busy hour slow everybody down. So a researcher who loads the site can still cause overruns, which are
logged, and one who probes the site during a sum can tell computing from sleeping, which is not. Closing
that needs a core set aside for each sum.
