# Computing only on checked bytes

[Performance](../docs/performance.md#large-datasets) has the figures of the result.

## The problem

Kernels read mapped files through page faults. A flipped byte was computed on, fetched and saved for good. A first open read every
copy, which is 33 minutes for 200 GB. A cold batch read 13 times the bytes that it needed, and held the executor meanwhile.

Three needs pull apart. A warm step of 150 µs has no time for a checksum of each row. A cold one must read little and wait outside
its turn. And `x.mean()` must give PyTorch's bits on a field that fits nowhere.

## The options

These were weighed on paper, and were not built.

| Option | Why not |
|---|---|
| Keep mapping the file, and check before and after the kernel | A page can be evicted and read wrongly in between, or be changed and changed back |
| A shared cache of blocks, in slots | Every warm gather pays Python for each row, and can no longer be fused. Eviction needs pins that a paused executor could hold |
| A sparse shared image of each field, filled by blocks | The same pins. A kernel that reads more than was predicted gets zeros, silently |
| Reductions in chunks | The bits depend on how PyTorch orders its additions, for each kernel, layout and thread count |
| A checked scratch copy on disk | It needs 200 GB more, and comes back from the disk unchecked |

No one of them serves all three needs, so there are three mechanisms.

**Whole fields in sealed memory.** A `memfd` with the write seal cannot be changed by any process, and needs no pins or eviction: it goes
when its last holder lets go or dies. A cached field's cell is an ordinary one, so warm steps run as before. A large field enters only
once reading it piecemeal has cost half its size, so that one batch does not load 20 GB. The price is that an idle holder keeps its place.
Others then read by rows, from the page cache.

**Rows read into the result.** A gather only copies, so its kernel can be skipped with no risk to the bits. Reading ahead looks along the
queued instructions. Its reads are keyed by their bytes' places, so a wrong guess wastes a read and can change no value. Indices that
the site computes in the same step cannot be guessed, and are read on demand.

**`userfaultfd` for the rest.** Format 1 had ruled it out as something that a site cannot count on. It has needed no privilege since
Linux 5.11, and it is the only way found to run PyTorch's own kernel on an operand larger than memory. A short trial, with one
thread and no disk, fed `mean` at 1.5 GB/s. The handlers are Python threads, which works because PyTorch's operations let go of Python's
lock. Label rules call `tolist`, which does not, so they get a copy or a stand-in.

## Walking down columns

`mean(0)` visits a few hundred bytes of every record before it moves on. With large windows each visit would load megabytes, so the pager's piece
is the budget divided by the records, and streaks of faults widen it again.

| 1 GB, with 125 MB of quota, on a busy machine | `mean()` | `mean(0)` |
|---|---|---|
| A quarter of the quota, pieces of a quarter of each record's share | 3.9 s | 63 s |
| Half of the quota, pieces of up to two thirds, 12 records read ahead | 2.4 s | 12 s |

Each thread of a kernel walks columns of its own. Sized for one thread, the pieces thrashed under four, and 300 MB did not finish in
90 s. The piece is now divided by the threads too, and 150 MB with the same quota takes 9 s.

Each small piece still costs a whole block's read and check. That is the weak spot: with millions of records and little memory such a
reduction is right but very slow, and a loop over slices is far quicker.

## The size of a block

A block is a record, or an equal part of one up to 256 KiB, so that a slice of a volume reads only itself. Records under 8 KiB share one. The
first guess was 64 KiB, but XXH3 called from Python made 9.8 GB/s on those and no more with four threads, against 10.9 and 18.5 GB/s on 256 KiB.
Each checksum is mixed with its segment and place, or a whole file in the wrong place would pass.

## A disk that is faster than the reader

With a step that only takes its batch's maximum, random batches reached 0.41 to 0.72 of the disk's rate. The target was 0.9, and **it is
missed on this machine's disk**, which its host's memory serves at up to 6 GB/s. With a light CNN in the step it is met, in five runs of six.

All rates are batches of 16 MB a second, on three or four cores of a busy EPYC virtual machine. They are medians of runs in shuffled order, and
compare only within a column.

| Design | In a running site (7 runs) | Its CPU ms a batch | Reader alone (14 runs) |
|---|---|---|---|
| Through the page cache, with read-ahead off | 114 | 19 | 73 |
| Direct, into buffers of small pages (2206eba) | | | 77 |
| Direct into huge pages, copied out by NumPy, which lets go of Python's lock | 129 | 14 | 85 |
| The same, copied with the lock held (chosen, 5a5c89d) | 115 | 12 | |
| 16 bare direct readers | 272 | | 164 |

Direct reads gain little rate. They stay for the third of the CPU that they save, and because a neighbour's 99th percentile beside volumes fell
from between 7 and 17 ms to between 3 and 8. They would make a dataset that fits the machine as slow as its disk on every epoch, so such a field bypasses
the page cache only for its first pass. More jobs, more buffers and a shorter look ahead changed nothing.

What bounds it, by leaving work out of the reader alone (9 runs):

| | Rate | CPU ms |
|---|---|---|
| All of it, with NumPy's copy | 110 | 15.8 |
| With the checksums already in memory | 125 | 14.0 |
| Those, and no check | 171 | 9.2 |
| No check and no copy | 175 | 5.8 |
| Bare readers, which touch no byte and run no step | 230 | 1.9 |

So a reader that breaks the promise to check still reaches only 0.76, and on tmpfs the whole reader made about 100. Each record passes Python's lock
between threads about five times, which we take to be the rest. Asynchronous reads with the check in native code should pass it. We did not
build that, or keep checksums in memory: the gain is only on disks above about 1 to 2 GB/s, with steps lighter than any model's.

We first took the target for met, at 0.85 to 1.09. The bare readers had small pages too, and huge ones about doubled their rate.

## What a neighbour pays

A neighbour's wait of 48 ms was for another session's kernels, and each session now has its own executor. These are its round trips in ms with no
such kernel, as the median and the 99th percentile, in three runs each.

| Meanwhile, another session | Own executor | Same executor |
|---|---|---|
| Is idle | 0.8 to 2.2; 1.9 to 6.1 | 1.1 to 2.1; 3.2 to 4.9 |
| Waits for a locked audit log | 1.0 to 1.7; 2.3 to 6.2 | 1.2 to 1.5; 2.0 to 2.9 |
| Loads 1.5 GB into the cache, on two cores | 1.5 to 1.9; 10.1 to 11.8 | 1.5 to 1.7; 10.4 to 11.6 |

The last row hid a wait of 280 to 340 ms in the same executor, which only the maximum showed. The cached image was mapped with `MAP_POPULATE`.
Mapped lazily, the maximum is 14 ms (8fb6d83).

## Warm training

Whole runs by turns could not settle 5%: the old version alone ranged from 5,800 to 9,800 steps a second. So both sites stayed up, and took 24 turns of
about 0.15 s in shuffled order. A tensor of the session's own, an unprotected save and a granted dataset separate the store from the labels.

| Median ratio of each series | Granted dataset, to 2cdebb6 | Save to own tensor, now |
|---|---|---|
| Slices; volumes | 1.01; 1.05 | 0.97, 1.01; 0.98, 0.99 |
| A table, as a plan | 0.92 at 5a5c89d; 1.01, 1.01 at d6b2f79 | 1.02; 0.95, 0.89, 0.92 |
| A table, op by op | 0.95 at 5a5c89d; 0.99 at d6b2f79 | 1.00; 0.93 |

The target is met at d6b2f79, and the earlier 0.92 was there with no store too (0.91). A series' median is good to about 0.06. The table's
last four in the right column are all below 1, although a cached field runs the same code as any tensor. We did not find out why.
