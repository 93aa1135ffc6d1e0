# Recorded histories, checked against the promises

A model that had written none of the fixes recorded these runs, with every node its own process, on a 32-core machine whose load
was between 25 and 85. Five scenes come from a second checker outside the repository, with 15 rules of its own. Its only change was
to pass over reports that a Trainer repeats while it catches up. The others are the three fault runs of `tests/history/`.

## What was run

| Code | Run, seed | Calls | Faults | Broken |
|---|---|---|---|---|
| 48e1608 | Scene `stops`, 101 | 5,399 | 61 | Finding 1 |
| 48e1608 | Scene `rot`, 102 | 4,672 | 232 | None |
| 48e1608 | Scene `disks`, 103 | 6,705 | 80 | None |
| 48e1608 | Scene `thin`, 104 | 550 | 56 | None |
| 8848fe2 | Scene `losses`, 105 | 1,354 | 230 | None |
| 8848fe2 | `mishaps`, 201 | 90,564 | 367 | None |
| 8848fe2 | `neighbours` on five sites, 204 | 53,951 | 80 | None |
| 8848fe2 | `storm`, 206 | 12,913 | 225 | None |
| 8848fe2 | Stewards: `stops`, 202 | 8,596 | 233, with 26 stops inside locks | None |
| 8848fe2 | Stewards: `faults`, 203 | 10,642 | 748 | Wrong guess 1 |
| 8dc9b7a | `mishaps`, 1 | Cut short | | Finding 2 |
| 618c2a3 | `leases` on four sites, 209 | 23,122 | 57 | None |
| 618c2a3 | Stewards: `harmless`, 210 | 7,483 | 1,107 | None |
| 618c2a3 | Crowd: `crashes`, 207, and `lost-sites`, 208 | 24,290 | 839 | None |
| 9553c36 | `disks`, 211, `old-folders`, 212, and `harmless`, 213 | 130,737 | 1,034 | None |
| 9553c36 | Stewards: `leases`, 214 | 9,545 | 119 | None |
| The new resuming, before it landed | Scene `losses`, 106 | 884 | 230 | Finding 3 |
| The same | Crowd: `lost-sites`, 215, and stewards: `faults`, 216 | 11,366 | 892 | None |
| a1282df | `mishaps`, 217 | 49,725 | 244 | Wrong guess 2 |
| bff9fd3 | Scenes `disks`, 107, and `losses`, 108 | 6,688 | 329 | None |
| bff9fd3 | Stewards: `faults`, 218, and crowd: `long-stops`, 219 | 31,033 | 683 | None |
| 94297a0 | Scene `stops`, 109 | 5,656 | 61 | None |

No run gave a wrong value, released a scan or lost an acknowledged save. Some of these commits were rebased afterwards. The scenes
`rot` and `thin` ran only on the first.

## Findings

1. **A dropped tensor stayed resident beside its successor.** The site's count was right, but 256 MiB stayed for as long as the session
   worked, since a small tensor took the start of the hole and the bytes in use never stayed low. 9045a69 has it too. It is fixed: see
   `memory-beside-its-successor.md`. The reproduction now takes 1.1 s.
2. **A site made its missing store again**, if the folder went in the middle of a write, and then confirmed saves into it.
   `make_directory` made all parents after the folder had been admitted. A reproduction showed it in 10 of 30 trials, and in none after the fix.
3. **`fit` raised although a site was left.** All of a checkpoint's holders were lost while the Trainer caught up, and the site that was
   left was a newcomer with no state yet. `Trainer.sites` then named a site outside the run. Nothing was lost. It was seen once, and no
   run has checked a fix.

## Wrong guesses of the new rules

1. A copy may be lost only with one of its own records. That holds for saves and shares. A pointer is not acknowledged, and may have
   been computed from a field that was lost already, so pointers keep the older rule.
2. An absent store's errors all say "mount its disk". One that goes in the middle of a commit gives "No such file or directory", which
   now passes only while the store is away.

## What the runs cover

| Promises | Runs |
|---|---|
| Right values, poison, lost pointers, shares, means and replays | The main run, the crowd, and every scene but `losses` |
| Saves, damage, repair, and full, old, empty and absent disks | `disks`, `old-folders`, `mishaps`, the stewards, and the scenes `disks` and `rot` |
| The 5 s and the 30 s, refusal after a lease, and harmless silences | `leases`, `harmless`, `neighbours` and the crowd by the sites' counts; the scenes in resident memory too |
| No hang, and no wait for a stopped neighbour | `neighbours`, the stewards' and the scene's `stops`, and `long-stops` |
| The Trainer's bits, checkpoints, and lost and returning sites | The crowd, the stewards, and the scenes `losses`, `disks` and `rot` |
| Scans stay, budgets, revocation, withdrawal and the audit log | The thefts of the main run, and the stewards |

They do not cover imports from files or upgrades, equal shares of cores and links, malformed frames, links of 16 kbit/s, dropped
sessions, what a plan keeps, skipped calls that reach only some sites, a report that raises, NaN, another run's checkpoint, the number of a
Trainer's copies, a private Trainer's bits, or whether a private sum's failures depend on values. No run had a power cut, a real `ENOSPC`,
a real mount point, a jump of the clock, or a holder of a lock that a debugger had frozen.

## Changes to `tests/history/`

- **The counting Trainer** had a weight for each patient, which the gate now rightly refuses. Each record has a dense field instead, of
  ones with a two in its slot. The weights still give each record's uses exactly, and the rules and their forgeries are unchanged.
- **New faults:** executors and stewards stopped inside locks, a flooded link, files cut short or removed, stray files, a store that goes
  away, and an old backup copied into a running store. **New requests:** autocast, checkpointing, three thefts, and saves beside withdrawals.
- **Stricter rules:** no file holds a record once `withdraw` returns, where the search waited 5 s; a withdrawal excuses only the loss of
  saves and shares that held its records; a neighbour waits for no stopped process; and a torn recovery from a withdrawal is no excuse.
- Of the five directed tests in `test_neighbours.py`, four fail on 9045a69. The drop on a link that strangers fill passes there too.
- The other changes since 9045a69 are as strict. Odd seeds no longer share executors, since no site does. A parcel for an ended session must
  now be gone after `close`, where it had a lease.

## A second check, after the last fixes

Another model that had written none of the fixes recorded these, with new seeds and every node its own process.

The copy of the scenes differs from the original in one place: it passes over reports that a Trainer repeats while it catches up. Its
15 rules are the same, but nothing judged those reports. So from seed 303 on they are recorded, and a sixteenth rule demands that each was
reported before, at or below the checkpoint's step, and that every later step is reported. It held, and has no forgery of its own.

| Code | Run, seed | Calls | Faults | Broken |
|---|---|---|---|---|
| 52d0dc6 | Scene `thin`, 301 | 419 | 52 | None |
| 52d0dc6 | Scene `rot`, 302 | 5,295 | 248 | None |
| 52d0dc6 | Scene `losses`, 303 | 804 | 209 | None |
| 34d31af | Scene `stops`, 304 | 5,392 | 63 | None |
| e37064c | Scene `losses`, 305 | 974 | 255 | None |
| e37064c | Scene `disks`, 306 | 6,634 | 78 | Finding 6 |
| fdd549f | `leases`, 307 | 39,200 | 38 | Finding 8 |
| fdd549f | The same again, to get the clients' exit codes | 38,920 | 38 | None |
| fdd549f | Crowd: `crashes`, 308 | 35,911 | 691 | None |
| fdd549f | Stewards: `faults`, 309 | 13,033 | 751 | None |
| 4ad5f7f | Stewards: `stops`, 310 | 10,629 | 223 | Finding 5 |
| 4ad5f7f | Crowd: `lost-sites`, 311 | 40,551 | 445 | None |
| 4ad5f7f | Scene `disks`, 312 | 7,856 | 87 | Finding 7 |
| 4ad5f7f | Scene `rot`, 313 | 5,611 | 238 | Finding 4 |
| c78371a | Scene `losses`, 314 | 1,017 | 231 | None |

No run gave a wrong value, released a scan or lost an acknowledged save. No rule was loosened, so the five runs with findings stay failed.
Finding 3 has a fix and a test (4dca81b), and did not show again.

4. **A store's catalogue with a damaged start is not repaired,** although the other copies are sound. After cuts and flips of that one file, 29
   calls and 3 of the steward's commands failed with "its start is damaged". Such a copy might be the newest, so since 316c4eb it is never
   written, and the site does not start until the steward restores or claims the folder. To reproduce it, write 8 KiB of junk over the file's start.
   9045a69 goes on saving and restarts. This breaks the promise of repair, to keep the one about old folders. It is open.
5. **A new Trainer raised `AccessDenied` 2.7 s after the grant was renewed,** and after `reopen`. The audit log shows no refusal on the new stream.
   The likely cause is that an unseen failure outlasts `reopen`. Revoking, adding to a pointer, granting, reopening and making a Trainer gives the
   same error, in 9045a69 too, and the second try works. The promise about unseen failures allows it, but the message misleads. It is open.
6. **Resuming refused a dataset that was imported again,** after all of a site's stores were emptied. That is meant, but 9045a69 accepted it, and the
   changelog lacked the upgrade step. It has it now (dbb70d6).
7. **Resuming raised `ObjectLost` ten times for a lost part of a checkpoint,** after all of that site's stores were emptied. The manual says so,
   and the scene's rule excuses only `SetupError` there.
8. **A frozen client vanished with an empty log.** The shell job that had started the run ended during the freeze. On that machine a stopped
   process then dies of SIGHUP, as a plain `sleep` showed. Six clients under a like cut, freeze and restart raised `LeaseExpired`, as they should.

## On 0.2.0 as released

A tester of the core ran these on 174b1c1, with every node its own process. `tests/history` passed too.

| Scene | Seed | Calls | Faults | Verdict |
|---|---|---|---|---|
| `disks` | 411 | 7,019 | 96 | The checker failed. The tester judged it a false alarm: both stores were emptied, and the Trainer rightly raised |
| `thin` | 412 | 392 | 61 | Holds |
| `stops` | 413 | 5,592 | 63 | Holds |
| `rot` | 414 | 4,867 | 239 | A catalogue with a damaged start was not repaired ([fixed](catalogue-of-unknown-age.md)) |
| `losses` | 415 | 634 | 270 | Holds |
| `storm`, `leases` | 811 | 14,010; 19,954 | 412; 39 | Holds |
| Stewards; crowd | 813; 814 | 7,763; 8,402 | 464; 344 | Holds |
| The tester's own, against the CPU | 502 to 505 | about 15,000 | 79 | Holds |
| The tester's own, on really full disks | 601 | about 1,350 | 62 | One failed save took effect, which is fixed |

Reading the code and probing it gave far more than the runs: ten bugs in the core, 18 in the Trainer and ten in the steward's tools. Each has its
own entry. The records did not check imports, equal shares, malformed frames, or most promises of the Trainer's checkpoints.

## On 0.3.0 as released

A tester of the core ran these on 158ee6e, with every node its own process, at a load average of 50 to 100 on 32 cores.

| Scene, seed | Calls | Faults | Verdict |
|---|---|---|---|
| `stops`, 71 and 102 | 4,879; 5,102 | 54; 57 | Holds |
| `disks`, 72 | 6,431 | 89 | Holds |
| `thin`, 73 | 389 | 49 | Holds |
| The tester's cuts of 24 to 33 s, 74 | 1,793 | 38 | Holds |
| `losses`, 75; `rot`, 76 | 598; 4,530 | 263; 257 | Each took a lost session for a lost checkpoint once, which is fixed |
| Stewards, 78 | 4,020 | 376 | Holds |
| Stewards, 77 | | | Not judged. A restored `state` held a commit that was never confirmed, and the site refused to start. It is open |

No run gave a wrong value, lost a save or freed early. `stops` 71 and `disks` 72 held only after the tester had changed the checker for three documented
behaviours: a stopped lock holder is resumed, reports repeat, and a checkpoint goes if every store is emptied. It then still caught all 101 forgeries.
Fuzzers and probes broke P1 and P10 (views' gradients, saved generator states, a deep copy), P5 and P33 (a call that keeps the interpreter lock), and P32 and P35
(a cut at 16 kbit/s). Each has its own entry or expected failure. P27, P42, P45, P51, P56 to P58, P62, P67 and P71 were not exercised, nor was a loss of power.

## On 0.4.0

Another tester ran each of these once on 80ebd6f, with that checker unchanged or the project's own. The project's runs lasted 90 to 120 s.

| Scene, seed | Calls | Faults | Verdict |
|---|---|---|---|
| `disks`, 9101 | 6,062 | 121 | Holds |
| `rot`, 9102 | 3,834 | 259 | Holds |
| `stops`, 9103 | 4,268 | 61 | Holds |
| `losses`, 9104 | 692 | 282 | Holds |
| Stewards, 9105 and 9110 | 13,343 | 879 | Holds |
| Crowd: `crashes`, `lost-sites` and `harmless`, 9106, 9108 and 9109 | 28,103 | 920 | Holds |

Probes broke P32, P44 and P47 in their known ways, and P62: with `"continue"`, a site's peak was 9, 30 and 96 times the model at delays of 0, 2 and 6, against 5, 9 and 18
with `"raise"` (`find_copies.py`). 0.3.0 does the same. By reading, each round's copy holds the means that are under way. No fix was tried, and it has an expected failure.
P35, P45 and P46 were not exercised, nor were power loss and interrupted upgrades. No rule judges all of P12, P39, P54 or P75.
