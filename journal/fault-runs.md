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

## A fifth check

It came after matched replay, store format 2, the catalogue, turns at a full site, the new Trainer and the private grant. The run knew
of none of them: its plans could all be skipped, and no steward acted while it ran.

- **The main run** now has plans that count their calls, read values, loop, raise inside another plan or use a thread.
- **A second run, `tests/history/stewardship/`,** has a steward at each of two sites, who can be killed, and seven researchers.
  I kept it apart because the first checker takes every refusal for a violation, and its reference has one fixed dataset.

| Promise | What is recorded | Rule |
|---|---|---|
| Rows keep their meaning through appends and withdrawals | Sums by record id: direct, skipped, matched, moved, and from pointers, shares and saves | `right_sums` |
| A resumed run has an unbroken one's bits, takes each step once, and keeps its checkpoint | Weights after each `fit`, for three ways of averaging and both kinds of checkpoint | `right_training` |
| A private sum is the documented one, with fresh noise | Each result, and the site's kept keys | `right_private_sums` |
| Acknowledged appends and withdrawals last | The ids that stewards and researchers are shown | `lasting_records` |
| Nothing uses or holds a withdrawn record; a run never uses an appended one | Later results, a search of every file, and a model whose weights count each record's uses | `withdrawals` |
| Revoking, blocking and stopping hold from their return, and last | Calls within each act's span, and the terms after each restart | `access` |
| No budget is overspent or refunded, by a resumed Trainer either | The costs of the results received, and the ledger | `budgets` |
| The log never shows less than what left, and shows its own loss | Its totals, against the bytes that clients had received | `audit` |
| Sessions take turns at a full site | Four sessions whose steps of 48 MiB share 128 MiB | `room`, `justified_errors` |

Old folders are here real ones, from the previous such crash, so they lack all the work done under load since.

### What was run

On one busy 32-core machine. The code is the product's commit.

| Code | Run, seed | Seconds | Calls | Judged | Faults | Violations |
|---|---|---|---|---|---|---|
| 24046f0 | stewardship `faults`, 5 | 240 | 12,359 | 855 sums, 826 private, 73 fits | 876 | None |
| 2306385 | stewardship `leases`, 6 | 200 | 10,492 | 989 sums, 613 private, 103 fits | 162 | None |
| 8ebfee2 | stewardship `faults`, 7 | 200 | 10,321 | 562 sums, 660 private, 48 fits | 766 | Wrong guess 2 |
| 8ebfee2 | `storm` and `leases`, 71301 | 100 each | 57,559 | 5,608 values, 257 writes | 417 | None |
| 69e595c | `disks` and `old-folders`, 71302 | 90 each | 97,452 | 9,198 values, 451 writes | 601 | None |
| 8cd99c0 | stewardship `faults`, 11 | 150 | 9,533 | 917 sums, 519 private, 94 fits | 565 | Wrong guess 4 |
| 8cd99c0 | `storm` and `harmless`, 71411 | 100 each | 56,981 | 5,315 values, 260 writes | 570 | None |
| b672c8d | stewardship `faults`, 13 | 150 | 7,369 | 403 sums, 457 private, 46 fits | 552 | None |
| b672c8d | `storm`, 71521 | 75 | 17,040 | 1,759 values, 95 writes | 278 | None |
| 38748ca | `disks`, 71521; `storm`, 71601 | 75; 70 | 63,035 | 6,134 values, 290 writes | 642 | None |

Most faults are resets and flipped bytes. The five stewardship runs had 45 crashes, 88 killed clients, 33 killed executors and 15 killed
stewards, and 27 audit logs came back old or empty. The last row judged 2,948 matched replays and 2,848 skipped ones. A first attempt at its
`disks` was void: one lane of faults asked a site that another had killed.

On real machines: two sites and a client, each on 4 AMD EPYC cores, with both runs side by side. One site's disk was capped at 2,000
operations/s. Each power loss took a site and its steward, and dropped all that was not synced.

| Code | Power losses | Calls | Saves and deletes | Appends, withdrawals, revocations | Private sums | Fits | Readings of the log and ledger | Violations |
|---|---|---|---|---|---|---|---|---|
| 45258e1 | 25 | 147,818 | 7,733 | 300, 123, 304 | 1,218 | 6 | 310 | Wrong guesses 3 and 5; finding 17 |
| 7d35315 | 14 | 86,431 | 5,420 | 109, 37, 97 | 620 | 3 | 104 | Wrong guess 5; finding 17 |
| b672c8d | 12 | 46,740 | 2,249 | 77, 36, 89 | 409 | 152 | 105 | None |

A fourth machine upgraded copies of a site that 0.1.0 had written, at 45258e1, on a disk capped at 300 operations/s
(`tests/history/upgrade.py`). After 16 of its 22 power losses, the next start found the stores partly in each format. All 29 copies then had every import and save,
no deleted save, their grants and revocations, and a log that verified.

### Finding

17. **With PyTorch on `PYTHONPATH`, the Trainer searched all of it at every checkpoint.** No rule broke. I noticed that only 9 of the real
    machines' several hundred fits had finished before the next fault or steward's act: 12 tiny steps took 10 s on an idle machine. The search for the
    researcher's code and generators took everything outside the interpreter's own folders for theirs, as it would after
    `pip install --target` or with a cluster's modules. A file now also counts as a library's if an installer's `RECORD` lists it, or it lies under
    any `site-packages` (b672c8d). Taking any folder with a `dist-info` for a library would be simpler, but would hide changes to the
    researcher's own files beside it.

### The checker can fail

The suite forges 28 histories of the new run, and one more of the old. These bugs were also planted in the source, in two batches:

| Planted | Caught by |
|---|---|
| Withdrawn values are not poisoned; one store gets no holes | 28 `withdrawals`, from results and from the search of files |
| A pass is charged 90% | 121 `budgets` |
| Releases past their allowance are not logged | 38 `audit` |
| Repeated releases ignore the stop switch | 1 `access` |
| A full site refuses at once | 185 `justified_errors`, which shows that sessions do wait in this run |
| Noise keys repeat | 43 `right_private_sums` |
| A run resumed in mid-epoch reshuffles | 5 `right_training` |
| No `fsync`, on real machines, with two power losses at each site | 3,981 `durable_saves`, 12 `access`, 6 `budgets`, 6 `audit` |

### My wrong guesses

Each was a report of the checker's that the history itself explained. The same histories pass the corrected checker, except that the first needed other records.

1. That a withdrawn record's bytes were its own. Another dataset had been drawn from the same seed, so the search found them there.
2. That a session opened after an executor's death is safe. The door took 85 ms to notice, and put one there.
3. That `fit` can always be called again after a withdrawal. If a block or a crash interrupts the recovery, the Trainer asks to be made anew.
4. That a folder is gone when its crash begins. The steward read the log while the site was being killed.
5. That the machines' clocks agreed. One site's lost 32 µs a second against the client's and ended 56 ms behind, so 6 samples of memory
   and one reading of the ledger seemed to come before their causes. With the drift from two measurements taken out, none does.

Not checked: the bits of a private Trainer or of `on_site_loss="continue"`, full and hung disks in the stewardship run, partitions on real
machines, and a power loss at the client or one that tears a block.

## A sixth check

It came after a process for each session, the queue for cores, receiver grants, compression, direct reads, convolutions on the tape,
background checkpoints and coded means. The runs had no thin link, no Trainer that outlived a site with its bits judged, and no fault of one process but a killed executor.

**A third run, `tests/history/crowd/`,** has three sites of one core each, on links of 60, 150 and 400 Mbit/s. Two clients run the random programs, and four
train nine kinds of job with `on_site_loss="continue"`. A killed client's successor resumes its checkpoint. The checker plays the reported losses and returns of sites on one machine,
and compares every step's losses and every model. A checkpoint of a step with such events may be from before or after each, so it keeps all the programs that still fit.
The main run's odd seeds now share executors again, which the new default had silently ended.

### What was run

On one 32-core machine with a load of 40 to 180. "Steps" are Trainers' steps whose losses were compared.

| Code | Runs and seeds | Calls | Values; writes | Steps; lost sites | Faults | Violations |
|---|---|---|---|---|---|---|
| 492c429 and the next half hour's commits | All three runs, 81001 to 81009 | 277,096 | 23,906; 1,250 | 8,909; 213 | 3,888 | Finding 19 |
| 3a17bbe | All three runs, 82001 to 82011 | 267,986 | 23,081; 1,251 | 7,131; 181 | 3,795 | Finding 20 |
| 40d1905 | The crowd with models of 21 MB, 83001 and 83002 | 1,282 | | 634; 11 | 1,076 | None |
| 40d1905, real machines | The three runs' clients side by side, 82101 | 102,609 | 4,575; 8,499 | 7,423; 42 | 16 power losses | None |

The second and third rows had 2,058 resets, 2,031 flipped bytes, 390 killed and 16 stopped executors, 140 cuts, 101 killed clients, 52 crashes, and 11 killed and 4 stopped
fork servers. After each crowd's run every site was back at three processes, with under 20 MiB more than at its start. The simulation passed 10,000 new seeds at 3a17bbe.

The real machines were three sites and a client, each on 8 AMD EPYC cores, with one disk capped at 2,000 operations/s. Each power loss dropped all that was not synced.
That history also has 184 appends, 76 withdrawals, 895 private sums and 177 readings of the log and ledger. The clocks' offsets, 11 ms at most, were measured before and after, and taken out.

Single trials, with no violation:

- Thirty researchers computed on one core, while running executors were killed or stopped. All 28,044 products were right, only the killed sessions failed, and 15 drops were freed within 2.4 s.
- Forty private sums alternated between records that fail at the first operation and records that take a convolutional gradient. No field of `site.activity()` differed by
  more than its standard error: `cpu_s` was 0.64 ± 0.03 against 0.66 ± 0.05. So this excludes only a gross leak. Shared proofs and compressed sizes were judged by reading alone:
  proofs are made on made-up values when a function is compiled, and only released values are compressed.
- After a deletion, a saved mean opened only under a new aggregates grant. Saves of one or three records never did, and that grant did not open a later import.

### Findings

18. **A stopped fork server failed every new session, for good.** The door waited for its answer on the one thread that forks. I found it by reading, and then
    stopped one. A stopped trial server had the same shape. Both are now replaced after 8 s (5dc55d3).
19. **A site that had just returned was missing from the copy that the next loss went back to.** If another site was lost before the next round was confirmed, the newcomer
    copied a different site than the events said, so the bits were those of no documented program. If the lost site was the only one in the copy, `fit` raised although two sites lived.
    The other schedules' 23 lost sites showed nothing. `lost-sites`, which kills an executor every second, gave three wrong runs and one such error in 101.
    A return now confirms every site's state and copies it before it is announced. Taking an ordinary confirmed copy would have been shorter, but a large model has no room for
    two. `test_a_site_that_has_just_returned_outlives_the_one_that_it_copied` has both cases.
20. **A stopped executor could hold up other researchers until the door kills it.** One read of a save took 21 s, and ended, with the right value, 0.15 s after that kill.
    The executor was opening and summing a dataset, so it probably held the lock of the audit log or the catalogue. I did not find out which. Killing it sooner would break the promise that
    25 s of silence lose nothing, so a cure must take the lock out of executors or let others work around it. [A waiter now resumes it](stopped-lock-holders.md).

The runs at 40d1905 did not meet a deadlock of large exchanges that this commit had, which 2c43bef fixed.

Not checked: the bits of a private Trainer, checkpoints at the sites together with lost sites, links under 60 Mbit/s outside the simulation, more than three sites,
partitions or a client's power loss on real machines, and torn blocks.
