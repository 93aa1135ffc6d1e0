# The store: commit by name

Figures are from a shared 32-core Xeon virtual machine with ext4, under other load, with two store
folders on one disk. They are single runs unless a range is given.

## The problem

A save must be atomic on several disks, and no system call spans two. Any one disk may come back
empty, old or damaged. Several executors and a steward's command use the folders at once, so no one
process can own the truth. And 200 GB must not be read at each start.

## The layout

Three layouts were weighed on paper. Only the last was built.

| Layout | Why not |
|---|---|
| One file a dataset, renamed over the old one | A crash between two disks' renames leaves a whole dataset to copy. If the new file's header is then damaged, the other disk's old version looks current |
| A catalogue in SQLite | It is one more thing to copy across disks and to repair, and deleting needs free space |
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
its head too, so a cryptographic hash would buy nothing. The checksum leaves out chunks of zeros, so
holes are never read, and a backup tool that fills them in changes nothing.

Verification happens at the first open of a run, under a lock, and leaves a note with each copy's inode,
size and change time. Other sessions see the note. A copy that is swapped or written to changes it.

| | Time |
|---|---|
| Start a site: empty, then holding 200 GB of mostly holes | 2.5 s, 2.3 s |
| First open of those 200 GB | 7 ms |
| First open of 4.3 GB of real bytes: cold, then in the page cache | 5.0 s, 1.3 s |
| Any later open | 0.5 ms |
| Save 100 KB | 5 to 8 ms |
| Save 1 GiB; plain writes and syncs of the same bytes | 2.0 s; 3.3 s |

## Mapping

A private, writable mapping would make a stray write harmless, but Linux charges it against memory.
Mapping a 400 GB file that way failed with `ENOMEM` on this 125 GB machine, and the read-only mapping
worked. So mappings are read-only, and the interpreter must refuse writes. One mapping holds all of a
dataset's fields, because four checkpoints of 16,384 fields would pass Linux's default of 65,530.

## A quota for saves

Without one, a researcher's loop of saves could fill the disks under a whole site. A counter would be a
second truth to keep whole across crashes, so a save instead adds up its owner's heads: before it writes,
to refuse quickly, and again as it commits, under a lock for that owner, so that racing saves cannot share
the same room. Each sum took 0.08 ms with 2 datasets at the site, 3 ms with 100 and 51 ms with 1,000 (two
folders, medians of 9, on a busy machine). No counter was built to compare. Saves still being written do
not count, so several at once can pass the quota until all but those that fit are refused.

## What it does not do

- If every disk is rolled back together, nothing is left that knows better.
- Two copies damaged in different places are not merged.
- One failed disk fails requests until it is replaced or taken out of the settings.
- Each deleted name leaves an empty marker for good, and listing visits them all.
- 200 GB of real bytes, at the cold rate above, would keep a run's first open waiting four minutes.
  Checking chunks on demand would need a hook on page faults.
