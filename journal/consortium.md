# Full load on one machine

300 researchers on 40 sites, with everything on 32 cores, so the rate is the machine's CPU divided
by the CPU of a step, times how fairly it is shared. All runs are `python -m benchmarks.consortium
full`, single runs unless said otherwise. "EPYC" is an otherwise idle sandbox whose speed varied
between sandboxes by 1.3 times or more; "Xeon" had other work on it.

## The door starved, and then sank

The first run at full size lost 148 of 300 researchers to "site-00 was silent for 28 s". The busiest
door needs most of a core, but it was one of 500 runnable processes and got a sixth of one. Callers
took it for dead and dialled afresh twice a second, each dial cost it a TLS handshake, and it never
caught up. Two changes, made together: the door runs ten nice levels ahead of its executors, and a
caller with a dial pending dials again only every 3 s until its lease is nearly over. No run since
has lost a lease. The simulation could not have found this, since its handshakes cost nothing.

## CPU of a replay at the site (Xeon, one session, ms)

| Change | ms |
|---|---|
| Baseline, step by step | 3.3 |
| Compiled blocks (`replay-*.md`) | 0.50 |
| `labels[rows]` no longer splits the block in two, with 38 activations crossing the split | 0.34 |
| `scans[rows]` by `index_select`, which copies rows where `index` copies elements | 0.28 |
| Gathers fused into the block, and the plan's frame kept between replays | 0.22 |

The wrong guess was that the 40 allocations a replay were gradients that the client failed to reuse.
The client reused them; they were the activations. At full load the same replay costs 0.37 ms on the
Xeon and 0.8 to 0.9 ms on the EPYC, averaging included. A profile of the whole Xeon at full load had
47% in the Python interpreter, 18% in the kernel and 15% in the arithmetic.

## Fairness: two things that did not help (EPYC, steps/s)

The slowest 1% get 0.7 to 0.83 of the mean.

| Sessions an executor | Slowest 1% | Mean | Sites' memory | All training after |
|---|---|---|---|---|
| 4 | 16.0 | 22.4 | 15.8 GB | 18.8 s |
| 8 (kept) | 19.0 | 23.2 | 13.1 GB | 21.8 s |
| 20 | 19.0 | 24.8 | 11.3 GB | 14.2 s |

Finer executors were expected to be fairer, and were not. Twenty is as good as eight here, but
leaves a busy site of a small cluster too few executors.

Credit is proportional to a session's own rate, which looked like a way for the slow to stay slow.
Commit 477fb1c weighed a replay by its cost, which raised the least window from 16 replays to about 100.

| Least window | Slowest 1% | Mean | Worst stall | All training after |
|---|---|---|---|---|
| 16 replays (kept) | 16.2 | 19.5 | 4.3 s | 18.1 s |
| about 100 | 15.6 | 20.2 | 12.1 s | 37.1 s |

The rate did not move, and those who started first crowded out those still starting, so it was
taken out. One part stayed: a free now goes round the stream only once its last use has been
executed, so a deep backlog no longer sends every free twice.

## Fairness: what did help (a 32-core AMD EPYC (Zen 5) virtual machine, with other work on it)

The guess was that the operating system shares 32 cores unevenly among 170 executors. It does not: the
busiest site's 26 executors each got 7 to 8% of a core, while their sessions' rates ran from 0.7 to 1.1 of
the mean. The spread was inside each executor. A session was charged its turn's elapsed time, and with so
small a share, a turn that lost the core cost ten times one that did not. That is fair on average, but
20 s hold only about 60 such draws for each session.

These runs had 96 researchers and 8 sites on five cores, for 20 s.

| A turn costs | Third slowest over the mean, seeds 1 to 3 | Worst stall | Commit |
|---|---|---|---|
| Its elapsed time | 0.68, 0.76, 0.64 | 3.2 s | |
| That, less the time in the run queue | 0.81, 0.54, 0.77 | 11.0 s | 864ac31 |
| Its CPU time, plus its other waits times the executor's share of a core (kept) | 0.81, 0.80, 0.79 | 4.0 s | 0a76d3e |

The long stall was probably a wait for the interpreter lock, held by a thread that had itself lost its
core: that is sleep, and was charged in full. CPU time alone would make waits for the disk or a GPU free.
On a machine with a core for each executor, the share is 1 and all three are the same. At full size the
slowest 1% went from 0.77 and 0.79 of the mean to 0.90, in single runs between which averaging also changed.

Two more ideas failed, on 47 researchers. Letting a waiting session save up 3 s in place of 0.1 gave the
third slowest 0.88 of the mean twice, against 0.93 and 0.90, with stalls of up to 5.4 s. Turns of 50 ms in
place of 10 gave a mean of 111 steps/s, against 106 and 110.

Start-up is not the executors' work: under a profiler, an executor's first session costs it 0.14 s up to
its fiftieth step, and each later one 0.02 s.

## Large values

A fetch or transfer was one message, copied whole at each hop before the next began: 280 MB took
2.0 and 2.4 times the link's floor. In pieces of 1 MB they took 1.12 and 1.01 times.

## Eight threads were slower than one

Found by timing the finished system, not the compiler alone: 1,500 intermediates of 4 MB ran at 3.4
steps/s on one thread and 1.2 on eight. Half the profile was the kernel's futex code. Executors had
been limited to one malloc arena, so that trimming returns everything, and MKL's `tanh` allocates in
every call, which the tape makes for each 2,048 elements. With an arena for each thread the rate is
17. The cost is that the top of a secondary arena, at most 64 MB, is not trimmed until the executor
is replaced. The door still has one arena.

## The final runs (Xeon, idle, commit 21d2589, seeds 31 to 33)

The slowest 1% completed 35.8, 28.3 and 34.6 steps/s. The medians were 41.2, 36.7 and 42.5.
At 1e35900, with the arenas changed, seed 34 gave 35.0 and 41.7.

## After the native repeats, pacing and the stricter guards

Three runs in a row on the Zen 5 machine gave the slowest 1% 95 to 101 steps/s, where cb28561 had given 145 to 158. We took that for a
regression. Ten minutes later, by turns, cb28561 gave 147 and 138 and the new code 152 and 157: the host had been slower. On the slow
machine, by turns, they gave 26, 33 and 33 against 26, 35 and 25. The start did get slower, from 8.4 and 8.5 s to 10.9 and 9.6, and from
18 to 25 s to 23 to 27 on the slow machine. The likely cause is that a recording now runs under the profile hook and costs twice as much.
