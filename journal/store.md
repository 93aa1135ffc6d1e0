# The store: commit by name

Figures are from a shared 32-core Xeon virtual machine with ext4, under other load, with two store
folders on one disk. They are single runs unless a range is given. Those marked EPYC are from a 32-core
AMD EPYC (Zen 5) virtual machine under heavy other load, on four of its cores. [Write order](write-order.md)
has its own page.

## The problem

A save must be atomic on several disks, and no system call spans two. Any one disk may come back
empty, old or damaged. Several executors and a steward's command use the folders at once, so no one
process can own the truth. And 200 GB must not be read at each start.

## The layout

Three layouts were weighed on paper. Only the last was built.

| Layout | Why not |
|---|---|
| One file a dataset, renamed over the old one | A crash between two disks' renames leaves a whole dataset to copy. If the new file's header is then damaged, the other disk's old version looks current |
| A catalogue in SQLite | It is one more thing to copy across disks and to repair, and deleting needs free space. A catalogue later joined the marks as one more witness |
| Data files, and a head file named by its generation | chosen |

Data is synced everywhere before any head appears, so recovery copies only heads. The generation is in
the head's name, so a head that cannot be read still outranks an older one, and the answer is
`ObjectLost`. A deletion is an empty file with a higher generation: it outranks a restored backup and
needs no free block. On a real 2 MB tmpfs, a save that did not fit failed. With the last block then
filled, the old version opened and a delete worked.

Readers finish an interrupted commit before they answer. That is what keeps a version, once read, from
going back. `tests/store/test_faults.py` kills the process at each system call that changes a disk,
reads, and then checks that each disk alone gives the same answer. It does not cut the power; a separate
test checks the order of the syncs.

## Verifying

| Checksum, on 1 MiB in cache, best of 100 | GB/s |
|---|---|
| BLAKE2b | 0.9 |
| SHA-256 | 1.7 |
| CRC-32 (zlib) | 4.6 |
| XXH3-128 | 57 |

SHA-256 would spend two minutes of a core on each copy of 200 GB. Whoever can write the data can write
its manifest too, so a cryptographic hash would buy nothing.

Format 1 had a checksum for each 128 MiB, read every copy at a run's first open (1.3 to 1.5 s for 5 GB at best, with four
readers a copy), and then mapped the file and watched its modification time. That missed rot, and a writer who kept the time.
[Checked reads](checked-reads.md) replaced it, and [withdrawal](withdrawal.md) has the rest of format 2, which calls a head a manifest.

The scrub is a thread in each executor, one of which holds a lock, with a cursor in the run folder. A separate process would
have cost each site its memory.

## Writing

Each chunk was copied into a growing `bytearray` and written to one folder after the other through the cache, and the disks began
only at `fsync`. From 4 MiB on, each folder now has a thread that writes past the cache while the next chunks fill.

| EPYC, alternating runs | Before | After | Two bare synced copies |
|---|---|---|---|
| Import 6 GB from memory, 6 runs | 310 to 394 MB/s | 1,490 to 2,210 MB/s | about 2,500 MB/s |
| Save 20 MB, 3 runs | 108 to 235 ms | 20 to 22 ms | 12 to 24 ms |
| Save 1 GB | 645 to 1,060 ms | 420 to 560 ms | 370 to 430 ms |
| First open just after that save | 88 to 112 ms | 425 to 564 ms | |

The last row is the price: the data is no longer in the cache. Writing the first copy through the cache, in a trial that was
not committed, saved as fast and opened in 330 to 350 ms against 455 to 590. But a 200 GB import would then push out every scan
in use, and saves are mostly checkpoints that nobody opens.

A 3 KB save takes 4 ms against 0.8 bare. It has nine syncs in turn, with the audit log's, and no other large part.
16,000 tiny fields cost 26 µs each to save and 19 µs to open, spread over labels, layouts and tensors.

## A quota for saves

Without one, a researcher's loop of saves could fill the disks under a whole site. A counter would be a
second truth to keep whole across crashes, so a save at first added up its owner's heads: before it writes,
to refuse quickly, and again as it commits, under a lock for that owner, so that racing saves cannot share
the same room. That read every name at the site, deleted ones too, and each of a Trainer's checkpoints leaves one
more. With 1,000 names of someone else's, a save took 60 to 68 ms and a listing 95 to 104 (EPYC).

Now the run folder has an empty file for each save, named by its key and charge. It is rebuilt at each start, so it
needs no syncing, and it can only overstate: the heads are read before any refusal. The same calls take 4 to 7 ms and
1 ms. Saves still being written do not count, so several at once can pass the quota until all but those that fit
are refused.

## What it does not do

- If `state` and every store are rolled back together, nothing is left that knows better.
- One failed disk fails requests until it is replaced or taken out of the settings.
- Each deleted name leaves an empty marker and an entry in the catalogue for good. A start, a scrub and the steward's listing visit them all.
