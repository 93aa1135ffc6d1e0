# Sharing a site's cores

## The problem

A site had one executor process for each core, and placed sessions by count. One kernel or one recording stalled every
session of its executor for seconds, while other executors idled. A convolution's trial was charged to its session, which
then starved. Ten sessions took ten shares. On the mix, the third lowest researcher got a third of an equal share.

## Options

| Design | Verdict |
|---|---|
| Executors apart for long kernels, and sessions that move at a batch's end | Not built. The first long kernel still stalls its neighbours, who cannot move while it holds their process. A move must carry every tensor, label, plan, compiled block, generator and early parcel, and each is a way to free early or leak |
| A process for each researcher | Not built. A sweep of 16 sessions would get one core at an idle site, and a researcher's notebook would wait for their training run |
| A process for each session, and the door sets weights | Not possible. Without a privilege, a nice level only rises, and a thread cannot leave `SCHED_IDLE`. Control groups need delegation |
| A process for each session, and the operating system alone | Measured, with `may_run` always true. From 3a0a54a on, an `executors_max` above the number of sessions does the same |
| A process for each session, and a queue between turns (chosen) | 3a0a54a to the present |

A process for each session had been ruled out for its memory and its start. Measured, the start was 70 to 140 ms of
processor time and 16 MB, and most of that was `multiprocessing`'s. A fork server of our own, which freezes the collector's
objects, takes 20 ms and 9 MB. A session that trains on the mix has 16 to 63 MB.

## Measurements

`consortium mixed --sites 2 --researchers 44 --site-cores 2 --heavy 1 --no-capped`, one run each, on eight cores of a busy
machine. Some ran under a profiler. The first three rows had a window of 30 s and the rest 60 s, with cheaper steps, so compare within each group.

| Design | Third lowest over share | Median | Lowest | Stampede, 99% | A step's cost, to alone |
|---|---|---|---|---|---|
| Placed by count (before 3a0a54a) | 0.33 | 0.82 | 0.02 | 27 s | 1.43 |
| First queue (3a0a54a), three runs | 0.22 to 0.39 | 0.55 to 0.64 | 0.15 to 0.33 | 16 s | 1.73 to 1.95 |
| A cheap queue, and refunds (202ef10) | 0.42 | 0.70 | 0.36 | 9.3 s | 1.60 |
| The operating system alone | 0.49 | 0.84 | 0.44 | 14.2 s | 1.28 |
| The queue, with proofs shared (08bc6bb), two runs | 0.62 and 0.66 | 0.77 and 0.83 | 0.56 and 0.60 | 4.2 and 4.7 s | 1.21 and 1.30 |
| The queue kept in order (f2ca0b0) | 0.66 | 0.82 | 0.61 | 4.0 s | 1.19 |

The operating system forgets what a sleeper left unused, so whoever waits for means or losses falls short. It also gives a
newcomer only an equal share, and ten sessions ten.

## What failed

- **The first queue was worse than what it replaced.** Its own work took a sixth of the cores. A dozen NumPy calls took
  about 140 µs in a process that wakes with cold caches, and four ticks a second were a fifteenth of a
  share. The queue now uses lists and `bytes.find`, and a crowded executor ticks once a second.
- **An overdraft for dear steps**, repaid by instalments, left a stampede at 16 s. First steps take 0.2 to 0.7 s of processor
  time, which on 3.5% of a core is 6 to 20 s however it is repaid. So it is refunded, and everybody pays a little.
- **Caches that one executor's sessions had shared** were now filled by each. That added 165 ms to a start of 320, half of it in
  proofs. Their verdicts now go in a table that the fork server maps before it forks.
- **Holding back payments by the sum that the queue was owed** settled with every balance at its limit. The queue then had no
  order, and a trace showed gaps of 3 s for those with high slot numbers. The median saving now sets the payments.
- **Dividing a researcher's savings among their active sessions** cost one with nine trickling sessions three quarters of
  their share. They are now divided by recent use. A model machine, `tests/simulation/cores.py`, found that in seconds, and
  also that ten sessions with long steps got 40% more than one. It has no caches, so it could not find the rest.
- **Letting orders gather** while an executor queued or was bound by its share (d678677) was meant to save wakings. On five sites of
  one core it cut a step's cost from 1.48 to 1.41 times alone, but the third lowest fell from 0.54 to 0.50. It was taken out.
- **Each executor flushed the audit log every 3 s**, which 200 of them cannot do, since flushes go to disk one at a time. The period now grows with their number.
- **Sharing executors does not speed up the reference load.** With 20 sessions a site on four cores, a step cost the sites
  0.75 ms with a process each and 0.80 with five to a process. `LocalCluster` still shares above ten sites, to save memory.

## What bounds it

The target for the third lowest was 0.8, and it is missed. The cores are 98% busy, and a trace of every turn shows processor
time shared as intended: 36 to 56 ms a second for each researcher who is bound by them. But a step costs more in a crowd than
alone, and the cheapest steps most.

| Job | A step alone, ms | In the crowd | Wakings a second |
|---|---|---|---|
| ResNet, a mean every 8 steps | 4.1 | 5.1 | 4 |
| GRU, every 9 | 0.40 | 0.72 | 6 |
| Risk score, every 36 | 0.15 | 0.25 | 5 |
| GroupNorm net that reads every loss | 1.6 | 4.0 | 12 |

That is 1 to 3 ms for each waking. Part of it is the mean's own arithmetic, which the cost alone leaves out when means are rare.
The rest is probably caches, which 40 researchers' models do not fit in under any design: placed by count, the ratio was also well
above 1. Making the first 1.5 ms of a turn free spreads that cost, but the median of 0.82 is then the ceiling for the lowest.

On real machines, 08bc6bb with 180 researchers on 9 sites gave 0.31 for the third lowest and 0.76 for the median, at 1.36 times the
cost alone and with the full sites 93 to 96% busy. The lowest had cheap steps and means over six to eight sites.

With 300 researchers on 33 sites, bd94019 gave 0.39 and 0.70, a stampede of 8.5 s, and 94% busy.

Slowest first and equal shares compete at a full site, where nothing is spare. Paying the slowest twentieth twice gave them only 1.4
times the others' cores, since they were passed over while they waited for a mean. A run at full size with six shares raised the slowest
1% from 0.75 to 1.03 steps/s, and the two heavy jobs from 0.05 to 0.25, with the median at 0.69. The slowest were then bound by their
means' time on the wire. Four shares are kept (348f0cb), which leaves the others 87% of theirs even if all four are used.

## The reference load

`consortium full --sites 4 --researchers 20 --seconds 10 --settle-s 22` on four cores of a very busy machine, by turns. Plain PyTorch
ran at 66 to 188 steps/s meanwhile, so these cannot settle a target of 10%.

| Version | Median steps/s in each run | The sites' CPU ms a step |
|---|---|---|
| 2cdebb6 | 168, 148, 161, 159 | 0.81 to 0.89 |
| c213e67 | 109, 115, 105, 106, 156, 128 | 0.93 to 1.31 |
| The same with no queue | 149, 148 | 0.95 and 0.99 |
| The same, holding a core for 20 ms of processor time | 163, 150 | 0.90 and 0.96 |
| The same with no queue, and an executor for each core | 129, 138 | 1.05 and 1.09 |

A process for each session does not seem to be the cause, but the queue does. It held a core for 20 ms by the wall clock, which is
little work where sites share a machine. Holding it for 20 ms of processor time failed a test of fairness by a little. It is now
held for 20 ms and for at least 10 ms of processor time, which has not been timed.
The start is slower too, since each session compiles for itself. With 38 sessions a core, a window that opened after 12 s caught it:
10 steps/s before proofs were shared, against 45 just before 3a0a54a and 95 at 2cdebb6.

In the same conditions `frees churn --clients 4 --sites 1` gave 0.27 and 0.28 million a second against 0.33 and 0.34, for a cause that was
not looked for. At 08bc6bb, `frees bulk` gave 0.97, 2.08 and 1.03 million for each processor second against 0.85, 1.54 and 1.16.

## Limits

- A site is not told what a step is, so one who sends long kernels one by one looks slow, and gets spare cores first.
- A debt ends with its session. Whoever reconnects after every long kernel gets about one core.
- A kernel with several threads counts as one place in the queue, though all its time is charged.
- A trial's processor time is charged to nobody. A session has one trial at a time.
- Sites on one machine do not know of each other, so between them the operating system decides.
