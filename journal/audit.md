# The audit log and the grants: off the hot path

Figures are from a shared 32-core Xeon virtual machine with ext4, under other load.

## The problem

Every release must be checked against the grants and logged, at under 5% of a replay's time. A durable
entry costs 0.75 ms when one process writes, and 30 executors share one chain, which takes about 1,100
entries a second in all. Two hundred sessions releasing once a step would ask for several times that.

## What is paid for each release

So only the first release of a kind is written at once, and repeats are summed in memory. A grant that
was found is trusted for a second. A refusal always reads the database again, so a grant made a moment
ago counts, and only requests that are about to fail pay for it.

| Call, best of 5 runs of 5,000 | Time |
|---|---|
| `Audit.tally`, a repeat | 0.47 µs |
| `Grants.find`, cached | 0.27 µs |
| `Grants.releases_stopped`, cached | 0.10 µs |
| `Grants.find`, afresh | 7.5 µs |

A failed flush keeps its sums and forgets which kinds it has seen. The next release must then write
for itself, and fails while the log does. Otherwise a full disk would let releases go on unlogged.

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

A hash chain with its newest entries removed is still sound. An anchor file keeps the last number and
hash. It is written after the commit and not synced, so a crash leaves it behind the log and never ahead,
and causes no false alarm. A writer goes on from the anchor when that is ahead. If it went on from the
log, the next entry would move the anchor back and hide the cut.

Whoever can write both files can rewrite everything. A key on the same machine would not change that,
so there is none: the steward keeps a head hash elsewhere.

## Grants and names

A grant names a dataset, and names can be used again. Deleting a dataset revokes its grants, and an
import under a new name clears any that an interrupted deletion left. Overwriting keeps them, because
adding this month's scans should not mean granting 300 researchers again.

The first version revoked before it deleted. That writes to the state folder, so on a full disk that
also held the store, the one command that could make room would have failed. The data now goes first.
