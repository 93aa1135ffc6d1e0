# One catalogue, mirrored to every folder

Figures are from `python -m benchmarks.catalogue calls` on a shared 32-core Xeon virtual machine with
ext4, under other load. All three mirrors were on one disk.

## The problem

At 2cdebb6 each folder knew only its own part. The stores knew versions and deletions, and `state` knew
grants, the stop switch and the audit log. So nothing could show up an old one. Putting back a backup of
`state` undid a revocation and the stop switch, and the log verified. Putting back both stores served an
old save and a deleted dataset. Privacy budgets would have had the same hole, and there it is a leak.

## The interface

Everything is now a key in one store, with `get`, `scan` and `update(change)`. A site of several machines
will need the same logic on etcd, so the interface asks nothing that etcd lacks. That is why a transaction
is a function and not a `with` block: an optimistic store has to run it again.

## A log of our own, not three SQLite files

SQLite was the obvious choice, and was rejected on paper, without being built:

- It has no checksums, and a flipped bit in a budget or a version must not be believed.
- It cannot promise room, and revoking and deleting must work on a full disk.
- Three databases have no common commit, so the code that compares and repairs copies is needed anyway.
  That is most of the 540 lines.
- The simulation's disk sees only `os.fsync`, so it could not cut the power under SQLite.

Each mirror is a snapshot and a chain of checksummed commits, and each process holds the items in memory.

| | 10,000 items | 100,000 items |
|---|---|---|
| A read, which looks at all three files | 22 µs | 22 µs |
| A change | 0.9 ms | 1.5 ms |
| A new process's first read | 8 ms | 82 ms |

The first read took 25 and 296 ms while every mirror's snapshot was decoded. A site with 300 researchers
and ten datasets has about 10,000 items. At a million, the memory of each executor would be the limit.

**Reads follow the newest mirror, and repair nothing.** The other way is to repair at the start and then
trust one file. But stewards' commands run without a site, and a revocation may reach only one mirror, so
every reader would need that repair, and the right to write. Reads take no lock either, so no executor
waits behind a writer's sync.

## Generations are not enough

Let every folder go back to generation 9, run on to 12, and then let a disk come back at 11 with a
revocation in it. "The highest wins" drops the revocation silently. So does a store that was unmounted for
a day, or another site's. Merging key by key would keep it, but would not add up two histories' spending.

So each start, each repair and each change in the set of writable mirrors adds an epoch, an item with a
random value. One copy precedes another only if their epochs agree up to its generation. Otherwise the site
refuses and names both folders. A backup taken in the middle of a write that a power cut then lost is
refused too, needlessly but safely.

A flipped byte in the middle of a log looks like an old copy, which is harmless while another is current.
If none is, it would be a silent rollback. So each file starts with a watermark, written after the sync,
and a file that ends before its watermark is damaged.

## Which changes need every mirror

| Change | Needs | Why |
|---|---|---|
| Grants, saves, spending | Every mirror | Any one folder that survives must know of it |
| The audit log's head | Any one | A failed store should not stop training |
| Revoking, blocking, stopping, deleting | Any one, and may use the reserve | A bad disk must never keep a door open |

The audit log's head was first to be urgent too. But SQLite reuses its write-ahead log, so on a full disk
the audit log can go on for a while, and its heads would have eaten the room kept for revocations.

Writers lock the mirrors' directories. A lock file in `state` would have made that one folder essential.

## A disk that hangs

At first a writer whose disk hung kept the lock, and a revocation waited behind it for ever.

| Option | Verdict |
|---|---|
| A time limit on taking the lock | Two writers could each hold some mirrors, and write two histories |
| A time limit on every call to a disk | A disk that is merely slow would fail every save |
| A limit of 1 s that applies only while a revocation, a block or the stop switch is waiting | Built |

A call that was left behind may complete at any time, and a late rewrite would put an old snapshot over
newer commits. So its mirror stays marked until it returns, and other writers treat that mirror as failed.
The last mirror that works is always waited for.

If even reading a mirror hangs, the steward's command waits. So does every check of a grant, and nothing
leaves meanwhile.
