# Pacing a large mean

**Problem.** Averaging 85 MB took 1.1 times the links' floor on the emulator, and 1.4 to 1.9 with one machine a site.
The emulator only delays bytes, so TCP's congestion control never acts there.

Figures are times to the floor, from `benchmarks.training large --profile`. Each site had a Zen 5 virtual machine of 4
cores, with 40 ms between them and a cap that drops packets. The tunnels carry packets of 60,000 bytes and use the same cores.
"Before" is a5d8db2. Every run of that benchmark was bit-equal.

## Where the time went

Doors used 0.4 of a core at most and the client 0.25 s a round, and six times the credit gained nothing. Each link's
`TCP_INFO`, read every 40 ms at 16 sites, showed the cause. The first burst filled the queue, round trips rose from 40 to
110 ms, and 3 to 5% of the bytes were lost. Some links were left with half of the others' windows or less. Those others
ran dry and waited, while Cubic was far too slow to give the stragglers the empty line.

## Options

These were patches to a copy, switched on running sites for 2 to 10 rounds each, so each inherited the last one's windows.

| 16 sites, 1 Gbit/s | Most rounds |
|---|---|
| As it was | 1.6 to 2.0 |
| The largest tensors first, so that copying out overlaps the last pieces (kept, and in all rows below) | 1.5 to 2.0; about 0.1 less once paced |
| Cubic, paced by the kernel | 1.2 to 1.3 |
| That with pieces of 2 or 4 MiB, or with 40 MiB ahead | 1.2 to 1.3 |
| That with each link held to the slowest one's rate, or to finish with it | 1.2 to 1.4 |
| A fixed window of 800 KB a link | 1.16 to 1.24 |
| A fixed rate of 66 Mbit/s a link, which needs the line's rate to be known | 1.09 to 1.12 |
| An equal part of the measured rate, aiming at a queue of 8 to 15 ms | 1.2 to 1.9, and one of 9.8: jitter drove the rate down |
| **The same, aiming at 30 ms** (chosen) | 1.10 to 1.13 |

BBR, tried before the tensors were sorted, gave 1.8 and 2.0, and a site without privileges may not be allowed to choose it.
Pacing was found by accident: setting any `SO_MAX_PACING_RATE` switches it on, so the control run was paced too.

## Three mistakes

**Bulk on a second link** (070d796). Pacing spreads a small parcel over much of a round trip, and Linux has no call that
ends it. A paced link beside the plain one was as fast (1.09 to 1.17), but later transfers overtook earlier ones and took
their room at a busy site, which a race test caught. Now the session's own link is paced, and moves to a fresh connection
when small parcels take over. The channel keeps the order across that.

**Yielding to other traffic.** With bare TCP filling the same four lines, the mean took 4.8 against 2.85 unpaced. The pacer
was to give up after 2 s of a long queue, but each dip reset that clock. It now gives up when it has lost a quarter of its
rate (1f18d8d): 2.95 against 2.84, after two slower rounds (5.8 and 4.9 s, where the rest took 3).

**Counting packets as a queue.** At 100 Mbit/s one large packet from each link outlasts the aim, and four sites took 1.16
and 1.19. The aim is now five packets a link if that is longer.

## Result

At 1 Gbit/s a run is the median of five or more rounds, and at 100 Mbit/s one round. A process's first round is left out: it
takes 0.6 to 1.1 s longer. Bare TCP is `benchmarks.bare_tcp`, with Cubic.

| Sites, link | Before | Now | Bare TCP |
|---|---|---|---|
| 4, 1 Gbit/s | 1.52, 1.43, 1.44 | 1.09, 1.09, 1.09 | 1.11, 1.11, 1.12 |
| 16, 1 Gbit/s | 1.89, 1.75, 1.85 | 1.13, 1.14, 1.14 | 1.29, 1.26, 1.25 |
| 4, 100 Mbit/s * | 1.24 | 1.14, 1.09, 1.08 | 1.10 |
| 16, 100 Mbit/s * | 1.19 | 1.15, **1.20, 1.20** | 1.24 |
| 4 and 16, 1 Gbit/s, with 3 s between rounds * | 1.44, 1.72 | 1.18, 1.16 | |
| 4, 100 Mbit/s, packets of 1,500 bytes, sites of 3 cores | 1.47 | 1.09 | 1.15 |
| 16, the same | 1.31 | **1.29, 1.23** | 1.15 |

\* Before the last changes to the pacer: at d452325, and for the pauses at 3b31afc.

16 sites at 100 Mbit/s gained nothing, and sit at the limit of 1.2. That line holds eight of these packets a round trip, for
15 links. With ordinary packets, whose headers alone take 3.6%, that case **misses**, and the cause was not traced.
About one round in twenty at 1 Gbit/s took 0.6 to 1 s longer, which was not traced.

On the emulator, run alternately, four sites took 1.07 three times against 1.19, 1.08 and 1.08. Averaging every step made 46.7 to
47.0 steps/s against 44.2 to 47.2, with other commits between the two.

Unequal round trips, routers with less than 30 ms of buffer, and several large means at once were not tried.
