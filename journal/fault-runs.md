# Fault runs on real processes

**The problem.** The simulation runs the production logic, but not TLS, TCP, signals, the fork server,
Python's collector or a disk, and it was written with the code in view. `tests/history/` was written from
the promises and the public names. Its checker never imports Farpoint.

## Choices

- **Record, then judge.** A client that compared as it went would be simpler, but it dies with what it
  knows, and cannot say whether a fault explains an error. Each call is written before and after; the
  checker runs the programs again in plain PyTorch and tracks which sites and links each value rests on.
- **Errors need a reason.** "Right or an error" is met by a system that always fails. So a loss passes only
  after a crash of that site, the death of that session's executor, a `reopen`, or over 25.5 s of silence.
- **Ballast.** A busy session's byte count cannot be predicted, so it holds and drops 16 MiB, more than all
  its other objects. One number then shows both early and late frees, under load.
- **One writer a dataset**, so versions have one order and no search is needed. Any thread reads.

## What was run

Three sites; four clients of one to three threads here, and three on real machines. Resets come in bursts.
"Writes" are acknowledged saves and deletes.

| Code | Schedule, seed | Seconds | Calls | Values | Writes | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 4c31e03 | leases, 1 and 2 | 150 each | 139,268 | 13,704 | 815 | 94 | Finding 1; my wrong guesses |
| e7b4386 | leases, 3 and 4 | 150 each | 185,343 | 18,773 | 1,125 | 98 | None |
| 007797b | all three, 5 | 150 each | 163,333 | 15,192 | 904 | 950 | Finding 3 |
| db972ef | all three, 8 | 420 each | 325,904 | 31,061 | 1,671 | 2,682 | None |
| A changing tree, after db972ef | all three, 10 | 300 each | 355,633 | 33,376 | 1,713 | 1,957 | None |
| b1ba721 and the rest of fix 4 | all three, 11 | 180 each | 199,086 | 18,706 | 966 | 1,155 | None |

Seed 8's faults were 2,281 resets, 158 cuts, 78 killed executors, 59 killed or stopped sites, 47 frozen
and 15 killed clients, and 44 pauses.

On four 2-core AMD EPYC virtual machines, with sites set up by the `farpoint` commands. Partitions dropped
packets silently, and a power loss dropped all that was not synced.

| Code | Faults | Calls | Writes | Violations |
|---|---|---|---|---|
| 4c31e03 | 2 partitions of 25 s, 2 of 36 s, 6 power losses | 150,055 | 9,353 | Finding 2. Values not judged: see below |
| 6afbbe6, saves only | 10 power losses at each site, 6 of them on a disk capped at 400 operations/s | 13,517 | 1,852 at the two sound sites | None there. The third had a planted bug |
| ca0fc96 | 3 partitions of 25 s (one of them one-way), 2 of 36 s, 2 power losses (one inside a partition) | 95,217 | 6,898 | Finding 2 |
| db972ef | The same partitions, 10 power losses | 112,328 | 7,423 | None |

After the store's rewrite for speed, on three such machines at 2a0ad60: two clients of three threads, saves only, with 6 MB
added to the sizes so that some writes bypass the cache. Only `durable_saves` was judged, and the errors were counted by kind.

| Faults | Acknowledged writes | Reads | Outcome |
|---|---|---|---|
| 16 power losses | 13,751 | 7,676 | No violation, no damage, and no error but refused or lost connections and absent names |
| 10 more, on a disk capped at 600 operations/s | 3,735 | 2,195 | The same |

A second site on the same disk ran with `fsync` disabled, and lost datasets in both runs. The rule had passed that: it
took "every copy is damaged" for an ordinary loss, and now refuses it. A first attempt was void, because both clients
crashed on a use after free in the collector's search (fixed in a3bfe0b).

## Findings

None was a wrong value. `tests/history/test_findings.py` has the smallest cases of 2 to 4.

1. **A transfer whose session never opened stayed 56 s.** 1995613 had just bounded it by one lease.
2. **A busy client's pointers in an old reference cycle stayed over 5 s.** The collector ran only when
   the client was idle, its object count was at a new peak, or that took under 2% of the time. It now runs
   every 2 s while any pointer lives (8164014). A collection took 0.18 to 0.23 s on the busy machine, so a
   client can lose a tenth of its time, against a fiftieth before. The effect on steps a second was not
   measured. `gc.freeze` was rejected untried: a cycle through a model built before it would never go.
3. **`reopen` just after a reset left the old session for a whole lease**, because its one `Close` had no
   connection. An abandoned stream now dials until the site has heard (062b8b2).
4. **An acknowledged save could be overwritten by an older one.** No run hit this; I asked what else a
   late `Close` allows. A save waits for a transfer, Ctrl-C ends the wait, the session reopens and saves
   again, and then the transfer arrives. In the simulation, 19 of 140 timings lost the newer save before
   the fix for 3, and none after it. That was luck: with the old connection in TCP's backoff it failed
   again. A new stream now names its predecessor, and the door ends that one first (288502a).
   Two cases stayed open: an old executor that is slow to hear of the end, and a crashed client. See 5.

## The checker can fail

The suite forges 13 kinds of history. These bugs were also planted in the source, once each:

| Planted | Caught by |
|---|---|
| A skipped write poisons nothing | 16 `right_values` |
| The last batch is repeated after a reconnection | 23 `right_values`, 1,183 `justified_errors`, 5 others |
| Every 500th id is freed 0.3 s after it is made | 2 `justified_errors`, 1 `cleanup` |
| The gate lets any transfer through | 2 `scans_stay` |
| No `fsync` of a saved file, at one of three real sites | 1,072 `justified_errors`, all at that site: "every copy is damaged" |

## My wrong guesses

- That `fp.average` lays its results out as the formula does. Each has its own input's strides, the values
  are equal, and later sums then differ in their last bit. The programs now make means contiguous.
- That a plan with a poisoned operand must poison the generator. A draw that only sits beside a failed
  operation runs, op by op too.
- That a history can be checked anywhere. On a Xeon, 5,900 of the EPYC sites' 12,668 values differed; on an
  EPYC, none of the next runs' did.
- That `synchronize` raises only its own thread's failures. It once raised another thread's refused open,
  which that thread had not yet seen.

## A second, independent check

It came after transfers went into pieces, and after changes to frees, redialling, gathers, the gate and
the plans' guards. All of it ran on one busy 32-core machine, with no power losses.

| Code | Schedule, seed | Seconds | Calls | Values | Writes | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 5cb9289 | all three, 7141 | 300 each | 327,317 | 30,530 | 1,711 | 1,904 | None |
| 0bcfab8, with fixes 5 and 6 | all three, 8253 | 240 each | 225,650 | 21,817 | 1,158 | 1,456 | None |

Reading the checker against the manual showed what it could not see. Its largest transfer was exactly
1 MiB, so one piece; it is now two. One writer a dataset hides every race between sessions. It has no
quotas, revocations, resident memory or Trainer. `tests/history/test_beyond_the_run.py` adds those four,
and larger values. On 86e1ca0, with `FAULT_SEED=71 FAULT_SECONDS=45`:

| Test | Faults | Outcome |
|---|---|---|
| Values of 1 to 9 MB fetched, moved and averaged | 71 resets, cuts and pauses | 455 right, none lost |
| The same | 52, of which 16 kills | 342 right, 264 losses, none wrong |
| A transfer past the quota | 52, of which 16 kills | Refused 124 times, with held values intact; the quota was whole afterwards |
| A revocation during a cut, a pause or a crash | 3 | No fetch, transfer, replay, adoption or opening got through |
| The Trainer, resumed from either kind of checkpoint | 69, of which 19 kills | The bits of an unbroken run |

One-off programs, not kept, ran under resets, cuts and pauses: 1,242 replays of a gather with good, negative,
repeated and out-of-range rows, and 105 of a plan that averages 3.6 MB. All were right or rightly refused.
A cut of over a lease in the middle of a 24 MB transfer failed it after 28.2 s. `on_site_loss="continue"`
lost and took back a site 10 times in 700 steps; its bits were not compared.

5. **Both open cases of 4 lost an acknowledged save, at the first try, and so did a queued delete.** The
   door now stamps each command with its clock, and the store refuses a write whose stamp is older than the
   dataset's last (c759af4). I did not build the alternatives. Making the door wait for the old executor
   does nothing for a crash, and hangs the new session behind a stopped process. Reporting the overtaken save as
   done would confirm data that never reached the disk. The price: of two live sessions that write one name
   at once, the earlier may get an error; and each name leaves a small file in the run folder until a restart.
   That left a dead client's bytes which a cut link delivers after its successor's save:
   see [write order](write-order.md).
6. **A door kept a lost link's parcels.** With every session closed, the sending site stayed 23 and 33 MB above
   its start in two runs, while the counters said 0. A link and its caller are a reference cycle, and a quiet
   door allocates too little to run the collector. It is 5 MB in both after 3309a4e. With no lost link, a door
   stayed 2 to 7 MB above its start over five rounds of large transfers.

## Not covered

Full disks, Ctrl-C and forks have their own tests and are not among these faults.
The fault run reads memory from the sites' counters, not from the kernel. Long silences block the clients, so `leases`
carries little load for much of its time; `storm` is the answer to that.

## After the last change

The executors' malloc arenas changed after that check, so the run was repeated at 1e35900 (seed 9377,
180 s, beside the whole test suite): 207,518 calls, and no violation.

## A third check

It came after the new event loop, ordered writes, the native shortcuts, the new collector and means that change their route.
It covered the six promises, "nothing hangs", the rule that a silence of 25 s costs nothing, and the order of writes. All ran on one
32-core machine, with no real power loss.

| Code | Schedule, seed | Seconds | Calls | Values | Writes | Faults | Violations |
|---|---|---|---|---|---|---|---|
| d968179 | storm, 40117 | 150 | 82,687 | 8,435 | 387 | 573 | None |
| c99585c, with fix 7 | all three, 40231 | 240 each | 267,633 | 26,076 | 1,349 | 1,521 | None |
| f10c163 | all three, 41873 | 300 each | 373,507 | 36,158 | 1,866 | 1,962 | None |
| 45a3617 | all three, 42659 | 270 each | 350,223 | 33,278 | 1,807 | 1,768 | None |
| c4f8e3d | all three, 43301 | 100 each | 204,207 | 18,990 | 1,202 | 626 | None |

The simulation ran 138,000 seeds and its fuzzer 161,000. They found 8 to 10, each about once in 10,000 to 100,000 seeds, so the
suite's few hundred would not have.

`test_under_load.py` and `test_late_bytes.py` add what the run lacks. On 45a3617, with `FAULT_SEED=4261 FAULT_SECONDS=45`:

| Test | Outcome |
|---|---|
| A plan of means and their products, while the route changes between none, one and three summers | 5,273 right and none wrong, in 1,626 replays |
| The Trainer under the same changes, and 37 kills | 12 runs had the bits of an unbroken one |
| Cached calls from four threads of one session | 866 programs of 300 calls right, and none wrong |
| Nine kinds of cycle in a busy client | Freed 0.6 to 2.3 s after the drop |
| A killed or frozen client's write behind a cut | It never undid its successor's save |
| An upload, a fetch and a transfer at once on 1 Mbit/s, for 35 s | Right, and no lease lost |

`test_findings.py` has the smallest cases of 7 and of 9 to 11.

7. **An acknowledged save could still be undone**, by a retry that a second cut held back, or by an older write behind a cut.
   I found it by reading. Of 3,000 simulated races of three writers under cuts, 12 lost the later save, and none after
   4f05586. See [write order](write-order.md).
8. **An empty layout with too many elements to count** was an internal error. It is now refused (aa8d72a).
9. **A cut of 25 s and a reset could cost a lease.** Old beats, delivered as the cut ended, made the lease look fresh, so the next dial
   waited 3 s. Dating a beat by the site's clock (45a3617) failed where the first beat was itself held back (seed 9313884).
   Now no beat counts for this while dials are pending.
10. **A saved generator state asked for no room**, so many of them could pass the quota. It now does.
11. **A parcel for a session that a restart ended took the site's quota for a lease.** The site cannot tell it from one that is
    ahead of its session. It always stayed that long, but is now charged. So the test of quotas under faults, which refills the site as soon
    as the sessions have gone, failed 2 of 11 runs of 45 s. The test is unchanged. Naming the site's run in the parcel would not cure it,
    since a first transfer is issued before the client knows that run. So parked parcels left the ledger, and now give way
    to living sessions at the door's next tick.

Not checked under these faults: damage to open copies and the scrub, a GPU, and the bits of `on_site_loss="continue"`.

## After the third check's fixes

| Code | Schedule, seed | Seconds | Calls | Simulation seeds | Violations |
|---|---|---|---|---|---|
| ec7299b | all three | 45 each | 122,356 | 30,000 | None |
| 24a982b | all three, 51787 | 150 each | 219,811 | 5,000 from 21700000, and 5,000 fuzzed from 22700000 | None |

The second run judged 20,908 values and 1,126 writes, under 988 faults. At that commit the unchanged test of quotas under faults
passed 12 runs of 12 (seeds 5201 to 5212, 45 s each). At its old rate of failure, that would happen by luck one time in 11.

12. **At 24a982b, a client whose machine slept could undo a later save.** A monotonic clock stands still during a suspend, so the
    site's clock seems to jump ahead, and a retry dates its call too late. I found it by reading. In the simulation, a sleep of 10 s
    and a redial undid an acknowledged save. No fault run would find it, since a frozen process's clock keeps going.
    The call is now dated once. We thought that a call dated too early could only be refused, but a second reader showed that one
    begun between waking and the next beat could land, and be replaced by an earlier call still waiting behind a cut. So the client
    now reads `CLOCK_BOOTTIME`, which makes a suspend the same as a freeze. A virtual machine whose pause stops that clock too keeps
    the gap, for half a second after waking. The order is linearizable even then, and a dead client's write cannot do it.

At cb28561, the run (seed 90417, 70 s each) had 136,005 calls and no violation, but one simulation seed in 4,000 failed.

13. **Each wait for an arrival left a reference cycle in the executor** (seed 31000835). The handler that turns errors into poison
    raised the wait again, so the exception held a frame that held it, and with it every caller's variables. A simulated site runs
    beneath its client's frames, so three dropped pointers stayed. A real executor kept the batch until its collector ran. We first
    suspected the two fixes before it. Listing the garbage cycles of 500 seeds showed 849 of these, and 8 from expired tokens. Both
    kinds are gone, `simulation/test_cycles.py` looks for any other, and 60,000 seeds from 31000000 then passed.
14. **Parked parcels could take a site past its quota**, since the door subtracted only sessions' objects, and not shares, plans or early
    parcels. It now reads the ledger. We had kept the ledger off the door's loop, but only a write to that mapping waits for the disk.

## A fourth check

It came after native repeats, reused gradients, paced links, the small-block allocator and chains in a spent input's memory.

| Code | Schedule, seed | Seconds | Calls | Values | Writes | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 5a28a9c | all three, 60811 | 100 each | 185,180 | 17,123 | 938 | 677 | None |
| 44dcd33 | all three, 60953 | 180 each | 229,063 | 21,916 | 1,120 | 1,206 | None |

At 44dcd33, 10,000 simulation seeds from 62900000 passed, and 10,000 fuzzed from 63900000.

The run's plans are too small to spend an input, its transfers are rarely bulk, it holds no gradient and it sends no signal.
`test_fast_paths.py` runs five programs for those and for backlogs of repeated calls, side by side in one process. At 44dcd33, with
`FAULT_SEED=6095 FAULT_SECONDS=45`, 7,954 values were right and none wrong, after 5,481 replays and 776,806 repeated calls. All 92
losses were in the run with kills. It caught three planted bugs: reusing a held gradient, spending a live input, and queueing a full run
out of order. A counter showed that paced links did take fresh connections in it.

On four 2-core AMD EPYC virtual machines, at 3c15c9c:

| Load | Faults | Outcome |
|---|---|---|
| Two clients of saves and one of all steps, judged by every rule | 22 power losses, 15 of them on a disk capped at 600 operations/s; partitions of 24 s and 35 s; a one-way one of 10 s around a power loss | 86,995 calls, 5,964 values, 7,667 writes, no violation |
| At each site, two sessions that save one name in turn, at up to 6.4 MB (not kept) | The same | 8,330 saves and 8,522 reads: none stale, torn or refused |
| The five programs, on lines of 200 Mbit/s | 4 partitions of 3 to 23 s; 20 s at 50 Mbit/s with 2% loss | 16,315 values right, none lost |

Neither finding was a wrong value. Both needed a signal.

15. **A signal during a process's first operation could hang it, or break it for good.** PyTorch then imports `DTensor`, for 0.6 s and
    under a C++ lock. A handler that used a pointer waited for that lock, and Ctrl-C could leave SymPy half imported. I first took the
    hang for threads starving an import, but the stacks were the same after 35 s and 60 s. `connect` now does the import, with
    signals held (3c15c9c), so it takes the time that the first operation took. `test_first_calls.py` has both cases.
16. **A handler's pointers could stay for good.** If it raised while a backward pass was putting the handlers back, the other signals kept
    their stand-ins, and those held every old handler. I first blamed plans, but only the signalled session had objects left. Of 169 short
    runs 15 leaked, and after 44dcd33 none of 112. `test_held_signals.py` raises after each native call of the swap.

Not checked: a real suspend, or a reboot that resets a site's clock, since these power losses leave the kernel running. The pacer's
limit was in force in only 2 of 542 samples of paced sockets on the real lines, so its holding back was barely tried under faults.
