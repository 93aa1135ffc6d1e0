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

The kernel and the cipher are half of a door's time, and no change to its Python removes them. A native data path could
at best halve the door, and would be a second implementation of the channel. Executors with connections of their own
would save the pipe and two of a site's five wakings, but would put TLS and the peers' leases in processes that compute.
