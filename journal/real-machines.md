# The consortium on real machines

## Set-up

Virtual machines, one a site, all AMD EPYC (family 26, model 2). All gave the same bits for 300 plain steps, so any
researcher could be checked on a client machine. Their speed differed: plain PyTorch made 123 to 262 steps/s on one
core, median 209, and 235, 133, 212 and 223 on the four busiest sites. That was measured once, on all at the same time.

Sites sit in four zones at round trips of 60, 20, 80 and 40 ms from the clients, dealt out in that order from the busiest
down. Between two sites the round trip is the mean of their zones'. Delay is per packet, and each site has 1 Gbit/s each
way. Traffic passes through tunnels that use the machines' own cores, with packets of up to 60,000 bytes and no added loss.
TCP on an ordinary network has more packets to handle, and its window grows more slowly.

| Sites | Cores of the sites, busiest first | Client machines |
|---|---|---|
| 40 | 137: 4 of 8, 2 of 6, 2 of 5, 5 of 4, 9 of 3, 18 of 2 | 6 of 8 cores (7 in the first two runs) |
| 20 | 65: 2 of 5, 5 of 4, 9 of 3, 4 of 2 | 3 of 8 |
| 10 | 29: 9 of 3, 1 of 2 | 2 of 8 |

That is 21 to 26 sessions a core at the busiest site. The smaller runs used some of the same machines, so their busiest
sites were in other zones (80 ms for 20 sites, 40 ms for 10). The commands are `prepare`, `serve`, `work` and
`summarize` of `benchmarks.consortium`. Each window is 60 s.

## Every run

Rates are completed steps/s. "Slowest 1%" is the third slowest of 300, the second of 150 and the slowest of 75.

| Sites | Commit | Seed | Slowest 1% | Median | All together | Worst stall | Busiest site: sessions, cores busy, Mbit/s in |
|---|---|---|---|---|---|---|---|
| 40 | 8074512, one link a peer | 101 | **22.5** | 84.3 | 57,243 | 4.3 s | 210, 6.3 of 8, 991 |
| 40 | 5206790 with 4404dad's links | 102 | 64.2 | 94.2 | 55,632 | 5.3 s | 205, 6.7 of 8, 1,000 |
| 40 | 6248172 | 101 | 58.8 | 92.5 | 51,608 | 6.6 s | 210, 6.9 of 8, 1,000 |
| 40 | c759af4 | 111 | 70.0 | 96.7 | 53,267 | 3.5 s | 196, 7.1 of 8, 991 |
| 40, links not capped | 583ab4a | 107 | 90.8 | 102.9 | 55,304 | 2.3 s | 203, 7.4 of 8, 1,160 |
| 20 | 5206790 with 4404dad and 14ab065 | 103 | 114.8 | 128.2 | 25,691 | 1.8 s | 114, 4.7 of 5, 819 |
| 20 | c759af4 | 112 | 104.6 | 116.0 | 21,970 | 2.0 s | 112, 4.7 of 5, 728 |
| 10 | cc8f2ff | 109 | 100.8 | 110.8 | 10,487 | 1.7 s | 68, 2.8 of 3, 427 |
| 10, on the ten largest machines (62 cores) | 5206790 with both | 106 | 239.2 | 257.5 | 22,715 | 0.9 s | 67, 6.4 of 8, 985 |

No researcher had an error, and all were training within 10 s of the first connection. One researcher from each client
machine was repeated on one machine: 41 were bit-equal, none differed, and one check was stopped early. Three more runs are void, because a client
machine was still importing at the start time. Two of them reported on the rest as if nothing were missing (238.5 steps/s
with 37 of 75 researchers, 74.2 with 250 of 300), so `summarize` now refuses a run that lacks records.

With seed 111 a step cost 1.20 ms of CPU in executors, 0.13 ms in doors and 0.29 ms in the client. The busiest door used
0.52 of a core. About 105 of the 185 cores were busy, tunnels included.

## A full link is shared by connection, not by session

**Problem.** The first run missed 48 steps/s by half, with cores to spare everywhere. The busiest door used 0.43 of a
core. The links of the three busiest sites were full, and the rate depended on the partner:

| Researchers at the busiest site, by their next busiest | Count | Median, one link a peer | Median, a link for four sessions |
|---|---|---|---|
| Second | 82 | 27 | 72 |
| Third | 40 | 43 | 82 |
| Fourth | 26 | 102 | 95 |
| Sixth | 9 | 212 | 100 |
| Mean of all | 210 | 82.6 | 83.3 |

The site had one connection to each peer. TCP gives connections about equal shares, so 82 sessions divided what three
had to themselves elsewhere.

**Options.** (a) The door paces its links and serves sessions in turn. It would have to know the link's capacity, and could
not govern what comes in. (b) One connection for each session and peer: 630 outgoing at the busiest site, and a handshake
for each. (c) One connection for every four sessions that have parcels on their way, opened on demand. Only (c) was built
(4404dad), and only four was tried. With the same seed the third slowest went from 22.5 to 58.8 steps/s, and the total fell
by a tenth; other commits lie between those two runs.

One connection for each session was tried later, with the emulator, on 10 sites of 60 Mbit/s with 60 researchers. The
slowest made 45, 35 and 35 steps/s against 40, 27.5 and 30. But the handshakes made the start 1.2 to 1.9 s longer, and
the machine's cores bound the full load now, so four stayed. [Grants](fair-links.md) have since replaced this.

**What is left.** Averaging sends 109 KB to each of three peers every 50 steps, so 1 Gbit/s carries about 17,400 steps/s:
83 to 88 each at the busiest site. The third slowest gets 70 to 80% of that.

## Doubling

From 10 sites to 20 the slowest 1% went from 101 to 105 and 115 steps/s, within 15%. **From 20 to 40 it fell by about 40%,
to between 59 and 70, which misses the target of 15%.** The median fell by about 20%. With Zipf popularity the busiest
site's sessions grow 1.8 times with each doubling. Its cores grew with them, and its link did not: at 10 and 20 sites its
cores are the limit, and at 40 its link. With the cap off, 40 sites reached 90.8, bound by that site's cores.

A split sum would halve these bytes for a second one-way delay. `fp.average` chooses it by the tensor's size alone, since it
cannot see that a link is full. That was not tried here.

## One researcher, averaging at every step

Four sites of 2 cores, with 40 ms between all of them and the client. TCP measured 39.9 ms at least and 42 to 44 on average.

| Links | Steps/s |
|---|---|
| Emulator, no cap, on one 8-core machine (`benchmarks.researcher averaging`) | 44.9 and 45.0; earlier, at 5206790, 43.7 and 41.1 |
| Per-packet delay, no cap (cc8f2ff, 60 s) | 42.5 |
| Per-packet delay, 1 Gbit/s (5206790, 30 s) | 39.0 |

All were bit-equal. 42.5 is 5.6% under 45, **just outside the target of 5%**. The 1.3 ms a step were not traced; the tunnels
are the likely cause. At 1 Gbit/s the three gradients take 2.6 ms to leave, and the cap cost 2.1 ms.

Those figures were measured again at d57aa36, on sites of 4 cores with no cap. Each cell has two runs of `fp.average`, and
then one with the transfers written by hand. All were bit-equal, and within 5% of the targets.

| Round trip | Target | Steps/s | Median step, ms |
|---|---|---|---|
| 20 ms | 80 | 81.4, 79.9; 80.8 | 12.2 to 12.3 |
| 40 ms | 45 | 44.2, 44.1; 43.8 | 22.4 to 22.6 |
| 80 ms | 23.5 | 22.9, 23.4; 23.0 | 42.4 to 42.5 |

## Averaging 85 MB

`benchmarks.training large --profile`, at d57aa36, with a machine of 4 cores for each site and 40 ms between them. Here the
cap drops packets, up to 5% of a connection's bytes, where the emulator's only delays them. Bare TCP is a script that sends
the same bytes from all to all at once, with no TLS and no sums. Times are to the floor.

| Sites, link | Farpoint: median (range) | Bare TCP, after its first round | Emulator |
|---|---|---|---|
| 4, 1 Gbit/s | **1.29** (1.23 to 1.37) | 1.06 to 1.11 | 1.09 |
| 16, 1 Gbit/s | **1.61** (1.41 to 1.87) | 1.17 to 1.33 | 1.11 |
| 16, 100 Mbit/s | 1.13, one round | | |

Both at 1 Gbit/s missed the aim of 1.2. We guessed that too little was sent ahead to ride out a loss. But 32 or 48 MiB ahead,
in pieces of 8 or 16, gave 1.8 to 2.3 s at 16 sites against 1.7 to 2.1 as built. Every piece waits for the slowest of 240
connections twice, where bare TCP waits once in all. [Pacing](pacing.md) confirmed that, and cured it.

## The soak

`soak --sites 10 --researchers 60 --minutes 30` on one 8-core machine, which it kept full. This is a fifth of the full load's
researchers. Memory is the sites' proportional set size, and growth is the slope over the last 20 minutes.

| Commit | Seed | Sessions ended, crashed | Under load | Growth in 10 minutes | Idle before | After |
|---|---|---|---|---|---|---|
| 654e43d | 11 | 1,478, 338 | 4.42 GB | +0.38% | 2.14 GB | 2.39 GB, **+11.5%** |
| 5206790 with 4404dad and 14ab065 | 12 | 1,423, 376 | 4.33 GB | +0.74% | 2.14 GB | 2.23 GB, +4.3% |
| 93e1e4e | 13 | 1,462, 349 | 4.21 GB | +0.38% | 2.02 GB | 2.05 GB, +1.5% |

The first missed the 10% limit. A trial of one minute had already ended at +9.7%, so most of it was no leak. Of the 25 MB a
site, 10 were in the door, and the rest in the fork server and the one executor that is kept: a used executor has copied pages that
the two shared. A fresh one now replaces it after 10 idle seconds (14ab065). That hid a planted leak from the simulation,
since an executor's exit clears its ledger entry, so the simulation now reads the entry first.

No run had an error, and the 8, 6 and 8 researchers checked were bit-equal. Growth is under the limit of 1%, but above zero
in all: half an hour does not show whether it levels off. The doors kept 9 MB each, and the rest went back to its first size.

## On paper: 1,000 sites

With 7.5 researchers a site, the same draw puts about 440 sessions on the busiest of 100 sites, 800 of 200 and 3,300 of 1,000.
Everything that breaks is at that site, in this order. The figures are extrapolated from the run with seed 111.

| What | Breaks at | At 1,000 sites, for 48 steps/s |
|---|---|---|
| Its 1 Gbit/s link | 360 sessions (80 sites) for a mean of 48; about 60 sites for the slowest 1% | 9 Gbit/s. As it is, each gets 5 steps/s |
| Its executors, 0.32 ms a step | 400 sessions on 8 cores | 51 cores |
| Its door, one thread, 0.03 ms a step | 700 sessions (170 sites) | 4.7 cores |
| `sessions_max`, 1,024 by default | 270 sites, with a clear refusal | 3,300 |
| Its incoming peer links, at most 16,384 | Not reached | Up to 3,400, each with two beats a second |

A faster link and a larger machine cure the first two. The door is the first limit of the design: it would have to become
several processes. Each site also lists every peer in its settings, and one client process can use 128 sites at a time.
