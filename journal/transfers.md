# The path of a transfer

Averaging at every step costs one one-way delay, and then whatever the sites take to turn three arrivals into three
departures. The targets of 80, 45 and 23.5 steps/s at 20, 40 and 80 ms leave 2.5, 2.2 and 2.6 ms for that.

All figures are from `python -m benchmarks.researcher averaging` on a shared 32-core Xeon virtual machine with other
work on it. One version's median step moved by up to 0.7 ms from minute to minute, which is more than any change below.
So versions ran at the same time, side by side, and only figures within one table compare.

## Where a step goes

Timestamps were taken around the door's and the executor's entry points. This is one step at one site at 20 ms, after
the first change below, from the last arrival to the last departure.

| Stage | Microseconds |
|---|---|
| The door decodes the last parcel and writes it to the executor | 140 |
| The executor reads it, and copies it into a tensor | 100 |
| The block that averages and descends: 44 calls, checks included | 250 |
| The next replay's frame, two uploads and three receives | 90 |
| The block that computes the gradient: 195 calls, checks included | 390 |
| The gate three times, and encoding | 100 |
| The write to the door, and the door's waking | 270 |
| Three parcels framed, encrypted and written | 600 |

That is 1.9 ms. The rest of a 12.3 ms step is the delay, the emulator's error, and the door's waking and decrypting,
which were not stamped. The two blocks take about 0.12 ms in a hot loop and 0.43 ms here. The first of three equal
operations often takes two to six times as long as the others, which fits cold caches.

No one function is the cost. By `perf`, before the changes, a door spent 32% in the kernel, 28% in Python, 13% in
`memmove` and 11% in the cipher. An executor spent 49% in Python and 14% in the kernel.

## Kept

**One message to the door for a value that goes to several sites** (0f62fa8). Each send used to be encoded, framed and
written by itself. The three filled more than one read at the door, which joined them again. Now a plan's consecutive
sends of one value form a `Spread`. The gate decides on each, and the door addresses the copies. A spread has 16 sends
at most, since credit is checked only between pieces. The same commit compares a parcel's layout as bytes, frames a
message's chunks into one buffer, and drops a copy from the executor's read.

**Longer chunks on a fast link.** A parcel of 110 KB was cut in two and joined again. Fixed chunks of 128 KiB saved
0.5 ms of the sites' CPU a step, but would let more wait ahead of a renewal on a thin link. So a chunk is a quarter of
the window, between 64 and 192 KiB, and a link at the smallest window behaves as before.

| Both changes, medians of two or three runs | Median step before, ms | After | Sites' CPU a step before, ms | After |
|---|---|---|---|---|
| 20 ms | 12.76 | 12.49 | 15.9 | 13.7 |
| 40 ms, a busier time | 23.21 | 23.11 | 19.1 | 17.2 |
| 80 ms, a busier time | 43.83 | 43.65 | 23.7 | 21.5 |

## Tried, and not kept

These were patches of a few lines to a copy, and were not committed.

| Option | Result |
|---|---|
| `aiofastnet` 1.2.0 in place of uvloop's TLS, in `create_connection` and `create_server` | The sites' CPU fell by 5 to 8% and the median step by 0.05 to 0.15 ms. In `benchmarks.training large` CPU fell by 9 to 14%. The tests of races, failures and trust passed. Its price is a second native library that handles TLS |
| Parcels written to the pipes with `writelines` and `sendmsg`, and a frame reader that joins only the frame that was split | Nothing at 110 KB: 13.2 against 13.0 ms of CPU. In `large`, 4.35 to 5.03 s a round against 4.63 to 5.12 s, and on a quieter machine 3.6 s against 3.9 and 5.2 s. It needs a MessagePack header made by hand |
| The frame reader's part alone | `large`: 4.60 to 4.81 s against 4.63 to 5.12 s |
| A timer slack of 1 ns in the emulator | Median step 12.62 against 12.65 ms |

The timestamps ruled out two more before they were built. Moving a replay's receives behind its sends would take about
20 microseconds off the path. Allocating an arrival's tensor early would save part of a fill that takes 25 to 70 for the
last arrival. Waking the executor once for all three arrivals was not built either: it would save two wakings, but put
all three copies on the critical path.

## Transfers written by hand

`--by-hand` takes the sites in a shuffled order, and adds each term before it transfers the next. The plan reorders
that. It gave 78.7 and 77.1 steps/s at 20 ms and 41.8 at 40 ms, bit-equal, as `fp.average` did at those times.

## The slowest steps

The suspects were the sites' ticks, trimming and the audit flush. That guess was wrong: in a trace of 300 steps the
longest tick took 1.1 ms in the door and 0.4 ms in the executor. At a site, the 99th-percentile gap between replays was
1.23 times the median in one trace at 20 ms, and 1.36 times in a busier one at 40 ms. In the slow steps that were looked
at, a process with data to read did not run for 2 to 3 ms.

The benchmark times completions at the client, where the figure is 2.6 to 9 times. With the client's cycle collector
switched off, as an experiment, it fell from 2.8 to 2.1 at 20 ms and from 6.6 to 1.65 at 40 ms. The rate did not change,
since the sites have work queued. The collector is also half of the client's CPU at 20 ms: 2.2 against 1.05 ms a step.
The rest was the issuing thread holding the interpreter. [Both are now gone](collector.md).

## What bounds the result

On that Xeon the rates missed by up to 8%, and CPU was 1.8 to 3.8 times plain against a target of 1.5. The same work
costs more CPU the longer the sites sleep between steps: 16, 17 and 21 ms in consecutive runs. [The door's data
path](door-path.md) has what was tried next, and today's bounds.
