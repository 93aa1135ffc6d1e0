# The simulation, and the bugs that it found

Figures are from a shared 32-core Xeon virtual machine, under other load.

## The problem

A test of the lease on real processes takes half a minute and tries one interleaving. The races that matter need a
restart inside a cut, or a tick inside a kernel. So `tests/simulation/` runs the production client, door and executors
on one thread, with real pointers and real kernels, and only the clock, the network and the disk's durability replaced.

## Choices

- **A wait drives the world.** The program is ordinary PyTorch code, and the session's `wait` runs the event queue until
  its answer comes. Threads with a baton would let two programs block at once, at the price of a scheduler. They were not
  built: most steps return futures, so several sessions still interleave.
- **A long kernel runs the queue from inside the executor's lock.** Its time passes after its work, not before, because
  all simulated sites share PyTorch's default generator.
- **Small limits, not large tensors.** In a random part of the runs, pieces, chunks, windows and credit shrink to tens or
  hundreds of bytes, so a 64-byte tensor meets them all.
- **An error needs an excuse.** "Right or an error" alone would pass a system that always fails. Each value carries the
  sites, links and streams that it depends on, and only a crash, or an outage of over 25 s, on one of those excuses an error.
- **Power loss keeps only what was synced.** The real store writes to a real folder; `fsync` takes a snapshot, and a
  power cut rebuilds the folder from the snapshots.
- **A seed must not depend on the seeds before it.** Signatures are numbered per process, and a number's width on the wire
  moves every later split and delay. The script starts the numbers at 65,536, and a test compares two orders of seeds.

## The run of 100,000 seeds

At commit 3a90ffd, `python -m tests.simulation --seeds 100000 --jobs 10` had **no failure**. It took 217 s, 18 ms of CPU
a seed, for 302 simulated hours. It checked 1,755,768 outcomes, of which 502,236 were justified errors, with 89,593 plan
replays and 17,750 confirmed saves.

| Fault | Scheduled | Fault | Scheduled |
|---|---|---|---|
| Cut, both ways or one | 41,341 | Power loss | 10,225 |
| Reset in mid-frame | 41,137 | Shutdown | 7,081 |
| Pause | 20,423 | Slow disk | 7,005 |
| Long kernel | 13,961 | Thin link | 6,701 |
| Door crash | 13,792 | Client death | 4,809 |
| Executor crash | 10,365 | | |

At the same commit, 20,000 seeds of `--fuzz` had no failure either. Each mutates a real session's instructions, beside a
bystander in the same executor: 8,545 ended their own session, and 11,455 ran to the end.

## The bugs

None gave wrong data. Most were suspected on reading the code, and each was shown by a failing run before its fix.

| Bug | Shown by | Fix |
|---|---|---|
| A site acknowledged a parcel for a stream that it had not yet accepted, and restarted. The stream opened at the new run and waited for ever | Hangs in 3 of the first 5,000 seeds | 96ab15e: the sender reports which run took the parcel |
| A tick during a kernel gave back the room reserved for its results, so the site could pass its quota | The books, in 25 of the first 400 seeds | 216e649: a busy session keeps what it last asked for |
| One session's 8 MiB of headroom got another refused 16 bytes at a small site | A scripted test | 216e649: headroom is 1/4,096 of the site at most |
| On a one-way cut, an expired peer link was retried, so a transfer failed after two leases | Race 22 | 1995613: only a restart is retried |
| A dead client's parked parcels stayed for 56 s | Race 22 | 1995613: 29 s |
| A link that turned thin under a full window held the beats back. Bytes kept coming, so the caller saw no silence, and lost its lease | Race 15 | 018fd65: dial again after 10 s with no beat |
| At 48 kbit/s and below, a chunk took longer than those 10 s, so the caller dialled again for ever, with no progress and no error | A sweep of link rates | e784eeb: 4 KiB chunks after a fruitless connection |
| After `reopen`, a draw from the unseeded generator poisoned its result, and `synchronize` raised nothing | Race 21 | 610a040: poison that no instruction caused is reported by its first reader |
| An executor left in a closed session's kernel had no sessions, so it was given the next one, which waited | A scripted test | d31f85e: it exits and is replaced |
| Saving one expanded number could fill the disks | A scripted test | cbd57b1: expansion counts against the quota |
| An empty message made no chunk, so later confirmations would have been off by one. Nothing sends one | The channel's property test | ed472ce |

For the lost parcel, the other cure was to hold each `Send` until the receiving stream is accepted. That would remove the
door's parking altogether, but one unreachable site would then stall a healthy site's stream for a lease. It was not built.

## What it missed, and a wrong guess

The fault run on real processes found that `reopen` over a broken connection left the old objects for a whole lease
(062b8b2). The simulation's leak check had excused every abandoned stream. It no longer does.

The first network let TCP's retry come up to 20 s after any cut, and reported a leak after a cut of 0.9 s. That was the
model's fault: TCP doubles its wait, so the retry is at most about as far off as the cut was long.

## The checks can fail

`tests/simulation/test_checkers.py` plants each bug and runs seeds from 0 until the named check fires.

| Planted | Check | First seed |
|---|---|---|
| A fetch frees its operand | Early free | 0 |
| An overdue free ignores the last use | Needless error | 12 |
| A batch is repeated after a reconnection | Wrong data | 66 |
| A skipped write poisons nothing | Wrong data | 4 |
| A skipped draw leaves the generator alone | Wrong data | 39 |
| A directory is not synced; a file is not | Lost save | 1; 1 |
| Frees are not applied; a reservation is kept | Leak | 0; 0 |
| The lease is 3 s too long | Leak | 14 |
| The lease is 3 s too short | Needless error | 49 |
| Receives from a lost site are not cancelled | Hang | 4 |

## What it does not cover

Threads, Ctrl-C, TLS, resident memory and the cycle collector's timer need real processes. There are no protected datasets
in it. A power cut loses everything unsynced, never a part of it. The 5 s bound is checked at the end of a random run, and
during stalls only by scripted tests.
