# The door's data path

With averaging at every step, a door took as much CPU as its executor: about 1 ms a step, to pass on six parcels of
110 KB. The target of 1.5 times plain leaves about 1.1 ms for the two together.

Figures are from a 32-core AMD EPYC (Zen 5) virtual machine with other work on it. One version's CPU moved by a third
from minute to minute, so two versions ran at the same time on the same eight cores, three times. CPU is for four
sites at 40 ms, read from the scheduler's counts for each process.

## Where it went

By `perf`: the kernel 32%, Python 25%, the cipher 18%, copies and `malloc` 15%, uvloop 4%. A door woke four times a
step and made about 15 system calls. We guessed that asyncio's layers and the copies were the cost, and that a third
could go. **Both guesses were wrong.** A copy of a parcel takes about 4 microseconds. With no delay, and so with warm
caches, a door still needs 0.6 ms a step. The rest comes from starting cold after each sleep.

## What was tried

| Change | Doors' CPU a step, ms | Outcome |
|---|---|---|
| A loop of our own, and TLS in buffers that all connections share (e73af64) | 4.02, 3.90, 4.04 against 4.12, 4.05, 4.31 | Kept |
| With that: one buffer for all of a parcel's destinations, no copy into the pipe's frame, fewer acknowledgements, and no trim while parcels flow (4c4dd08) | 3.99, 4.10, 3.65 against 4.21, 4.55, 3.90 | Kept. With no delay, 781 steps/s against 659, in one run each |
| Shared memory between door and executor (30e111c, removed in 6717326) | 3.42, 3.49, 2.84 against 3.48, 3.56, 2.88; executors 1 to 6% less | Not kept |
| OpenSSL 3.6 in place of 3.0 | 2.50, 2.77 against 2.86, 3.07 | It comes with the Python build |
| Busy loops at idle priority, so that no core halts | No clear change | |

Shared memory saved 18% of the sites' CPU in averaging 85 MB, but no time, since the links bound that. It would keep up
to 8 MB more in each executor, and a parcel's bytes would be valid only until the next one.

Two more were not built. `SSLSocket` on the descriptor makes one or two system calls for each record of 16 KiB, where
memory buffers make one a parcel. `cryptography` encrypts records of that size at 9.5 GB/s against OpenSSL 3.0's 5.5,
but using it means writing TLS's record layer ourselves.

The loop stays for more than its speed. All that one round has for a socket leaves in one write, so parcels that arrive
together wake the executor once. An idle connection holds no buffer. And asyncio took an `OSError` from a handler for a
broken connection, which lost a message and left its future waiting. Now any exception from a handler is a bug: a door
drops that connection, and a client fails every wait and future.

## The window

It began at 256 KiB and doubled with each round trip. Now the first acknowledgements after a pause give a least rate,
and the window opens to half a second of that. It grows eightfold at most, since a thin link may let one burst pass.

| 20 MB after a pause of 1.6 s, at 40 ms and 1 Gbit/s, to the floor | Upload | Fetch | Transfer |
|---|---|---|---|
| Doubling | 1.80 to 1.85 | 1.78 to 1.82 | 1.72 to 1.76 |
| By the rate | 1.47 to 1.50 | 1.37 to 1.39 | 1.32 to 1.33 |

With no pause they took 1.01 to 1.05 before. Keeping the window through a pause would close the gap on the emulator
alone: Linux restarts its own after a pause.

**A mistake.** 4c4dd08 asked for acknowledgements only when half the window was in use. Wide windows never were, so a
session with 64 MiB undelivered waited for the next beat, and 85 MB on 8 sites went from 1.10 to 1.17 times the floor.
Asking every MiB as well brought it to 1.08 (d57aa36).

**A steady sender stalled.** In one run of averaging at 80 ms, 2 steps of 400 took twice the median. Each half second the
window shrank to what had been acknowledged in the last, and that depends on when the beats fall. Now a window that was
never full keeps three quarters, and at its floor it asks for an acknowledgement sooner. These are one link's stalls, in
two channels joined in memory. A step waits for twelve links.

| A message for each one-way delay | 30 KB, 40 ms | 110 KB, 80 ms | 60 KB, 160 ms | Lost after a pause: 110 KB, 80 ms |
|---|---|---|---|---|
| Before | 0.26% | 0.17% | 6.2% | 31 ms |
| Keeping half | 0.10% | 0.17% | 6.2% | 31 ms |
| Keeping three quarters | none | none | none | 31 ms |
| With the earlier request (2249dfa) | none | none | none | none |

## Wakings and cold caches

On the Zen 5, client and sites take 3.7 ms a step on one core with no delay, about 5.5 at 20 ms, and 6 to 9 at 80 ms,
from minute to minute. An idle session costs 1.1 ms in the time of that last step. The profile is flat: a site's step is
about 1,000 calls, and the first use of any code after a sleep costs several times the next. Versions ran side by side,
three to six times, at 80 ms unless marked. Two copies of one version differ by up to 2%.

| Change | CPU | Outcome |
|---|---|---|
| Parcels go from the tensor to the pipe with no copy. A block waits once for all its arrivals. The executor's second thread sleeps until a tick is late, and a tick reads `/proc` once. Both ticks follow a step's departures (e34df0f to 1272121) | 4% less; 1% at 20 ms; 11% when idle, in one run | Kept |
| With that, arrivals land in the memory of the last replay's (e34df0f, removed in 1272121) | Under 2% less | It held memory that no quota counted |
| Arrivals' memory allocated with the receive, at 40 ms | 1% less | Not kept, for the same reason |
| A site's door and executor pinned to one core | 4 to 9% less | Not kept: under load each would wait for the other |
| Huge pages for the heaps | From 3% less to 2% more | Not kept |
| The 300 KB of hottest machine code prefetched at each waking | From 5% less to 2% more | Not kept |
| Each site sends first to the site after it, at 20 ms | No change, nor in the step's time, with or without a cap | Not kept |
| Scheduler slices of 0.3 ms, at 20 ms | No change. On saturated cores, steps 2 to 4% shorter | Not kept |

We guessed that the cipher could be had cheaper. Decrypting three parcels after a sleep takes 191 microseconds with
AES-256-GCM, 188 with AES-128-GCM, and 228 through pyOpenSSL, although its OpenSSL is newer. The private bindings under
pyOpenSSL take 135. Kernel TLS was not tried, since these machines lack it.

**A mistake.** The first early tick ran every timer that was due within 50 ms. The pacer's, which sets itself again each
20 ms, then spun. Now only the tick's timer is moved.

## Early parcels

They were bounded by one cap of 2.25 GiB that any researcher could fill, and counted against no quota. Charging them to
the session's objects would let a sender's timing fail an unrelated operation. So they have books of their own in the
site's ledger, and may take what the session has left plus its credit. A session can thus hold twice its quota for a
while, which a second session would allow anyway. The door publishes what it parks from another thread, since a write to
the mapped ledger can wait for the disk.

## What bounds the result

Which target is missed depends on the machine, since machines differ more in plain PyTorch than in waking and copying.
These runs of `benchmarks.researcher averaging` include the same period's changes to client and executor.

| At 20, 40 and 80 ms | Steps/s (targets 80, 45, 23.5) | CPU to plain (1.5) |
|---|---|---|
| The busy Zen 5, plain at 220 to 255 steps/s; e79384f, one run with `fp.average` and one by hand | 86 to 89, 46.0 to 46.6, 23.6 to 23.8 | 1.4 to 1.8, 1.9 to 2.1, 2.1 to 2.4 |
| A quiet EPYC, plain at 82 to 104; e082341, three runs | 68 to 74, 41.5 to 41.7, 22.4 to 22.5 | 1.4 to 1.8, 1.6 to 1.7, 1.8 to 2.0 |
| The same, in turn; 2d76ef2 | 74 to 75, 41.8 to 42.8, 22.6 to 22.7 | 1.2 to 1.3, 1.2 to 1.4, 1.2 to 1.4 |
| Another like it, plain at 80 to 102; a5d8db2 | 73 to 76, 41.3 to 42.1, 22.6 to 22.8 | 1.3, 1.2 to 1.3, 1.2 to 1.5 |
| The same, in turn, with the wakings and the window above. The sites use 7 to 11% less CPU, by medians | 74 to 76, 42.2 to 42.5, 22.7 to 23.0 | 1.1 to 1.2, 1.3, 1.2 to 1.4 |

The kernel and the cipher are half of a door's time, and no change to its Python removes them. A native data path could
at best halve the door, and would be a second implementation of the channel. Executors with connections of their own
would save the pipe and two of a site's five wakings, but would put TLS and the peers' leases in processes that compute.
