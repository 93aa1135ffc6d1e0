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

Reads go through the page cache, with read-ahead off. Direct reads would have made a dataset that fits the machine, but not the site's cache,
as slow as its disk on every epoch. They were not compared.
