# The audit log and the grants: off the hot path

Figures are from a shared 32-core Xeon virtual machine with ext4, under other load.

## The problem

Every release must be checked against the grants and logged, at under 5% of a replay's time. A durable
entry costs 0.75 ms when one process writes, and 30 executors share one chain, which takes about 1,100
entries a second in all. Two hundred sessions releasing once a step would ask for several times that.

## Summing in memory lost releases

The first design wrote only the first release of a kind at once, and summed repeats in memory for 3 s. A
repeat cost 0.47 µs. But a site killed after 100 fetches showed 1, and its log still verified. The docs
admitted it, which made it no less wrong: a steward reads the log to learn the most that can have left.

| Design | One release | After a kill at 100 releases |
|---|---|---|
| Sum in memory (2cdebb6) | 0.47 µs | 1 |
| Write each (`Audit.record`, which opens and saves still use) | 2.6 to 2.8 ms | 100, by construction |
| Allowances | 1.2 to 1.8 µs | 130 |

The last two times are medians from `python -m benchmarks.catalogue calls`, with three mirrors on one disk.
Writing each would cap a whole site near 370 releases a second.

An allowance is a count and a number of bytes, on disk before anything draws on it. It starts at four
releases, doubles whenever it runs out, and each flush renews it at twice its use. So a new session waits
for about ten writes, and a steady one for none. In a loop of fetches with no delay, a protected value
took 1.04 to 1.05 times as long as an open one over the first 8 s, where 2cdebb6 took 1.02. One run with
the machine's load at 20 gave 1.11.

That a steady session waits for none was wrong at first. A renewal counted only the use since the last write, so an allowance that had grown between two flushes was
halved again, and ran out in every period. One that closed in a pause also started over at four. We found both by logging commits under the reference
load, where they took [up to a quarter of the executors' CPU](site-replay-cost.md). A renewal now counts the whole period, and a pause keeps the size.

- **Allowances are in the catalogue, not in the chain.** Putting them in the chain as releases, and giving
  the rest back as negative ones, would make every plain sum an upper bound. But a steward would read two
  entries of noise for each true one. The chain gets one only when a crash forfeits it.
- **One allowance serves all of a session's destinations**, or a mean over 40 sites would warm up 40 times.
- **While a renewal is being written, a release must fit both the old allowance and the new**, since a
  crash can leave either. `test_releases_during_a_slow_flush_are_covered_before_and_after_it` pins that.

A failed flush keeps its sums and forgets which kinds it has seen. The next release must then write
for itself, and fails while the log does. Otherwise a full disk would let releases go on unlogged.

## Waiting for the log

A release used to write from the executor's main thread, so a slow log stopped every session there. Now
the gate first tries from memory. If it cannot, the session gives up its turn and a disk thread decides.
A neighbour's round trip was 0.76 ms when idle and 0.87 ms beside a session that waited for a locked log
(`python -m benchmarks.catalogue neighbour`). The gate checks the grants again after the write, since a
steward may have acted during a wait of any length.

A found grant was trusted for a second, and now for 0.1 s, which costs a few reads of 22 µs. The steward's
command waits that long before it returns. So "revoked" means revoked, with no message to any executor.

## Taking turns

Thirty processes each wrote 100 entries, twice each way. The SQLite variant replaced the file lock with
`BEGIN IMMEDIATE` and a busy timeout; it was a five-line patch at run time, so it has no commit.

| Waiting by | Entries a second | Median | 99th percentile | Worst |
|---|---|---|---|---|
| SQLite's busy handler | 1,100 and 1,360 | 0.6 to 0.7 ms | 530 ms | 1.8 and 2.5 s |
| `flock` around the transaction | 1,120 and 910 | 19 to 24 ms | 116 to 136 ms | 0.3 and 0.4 s |

SQLite's waiters sleep for longer and longer while the last writer goes again, which gives a fine median
and a bad tail. Farpoint is judged by its slowest researchers, so it takes the lock.

## A cut end

A hash chain with its newest entries removed is still sound. The last number and hash were first kept in
an anchor file beside the log, which went back in time with it: a wiped `state` verified. They are now in
[the catalogue](catalogue.md), written after the log's commit, so a crash leaves them behind and never
ahead. A writer goes on from that head when the log lacks it. If it went on from the log, the next entry
would move the head back and hide the cut.

A head proves a loss, but the log would still show less than what left. Mirroring the whole log would fix
that, at a second copy of an unbounded file in every store. The catalogue keeps totals for each researcher
and dataset instead, and a log that comes back short is given the difference. When and where those releases
went is lost. A log that could never verify again would hide later tampering, so a steward can accept a
recorded loss, and only that.

Whoever can write every folder can rewrite everything. A key on the same machine would not change that,
so there is none: the steward keeps a head hash elsewhere.

## Grants and names

A grant names a dataset, and names can be used again. Deleting a dataset revokes its grants, and an
import under a new name clears any that an interrupted deletion left. Overwriting keeps them, because
adding this month's scans should not mean granting 300 researchers again.

The first version revoked before it deleted. That writes to the state folder, so on a full disk that
also held the store, the one command that could make room would have failed. The data now goes first.
