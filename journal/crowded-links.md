# A mean over a crowded link

**Problem.** Once replays were cheap, full load stopped being bound by CPU on a fast machine. The 207 users of the
busiest site got about 85 steps/s and the other 93 got 150 to 260, while that site's executors stood idle for 30% of the
time. Each of the 207 sent 110 KB to three sites every 50 steps, which fills 1 Gbit/s at 91 steps/s. `fp.average` split a
sum only when that saved 2 MiB, as if each researcher had the link alone.

## Who adds up

With n sites and a value of size S, a site that adds up the share f of it carries S(1 + (n - 2)f) each way.

| Scheme, four sites | One-way delays | Parcels | Busiest link carries | Its ceiling, steps/s |
|---|---|---|---|---|
| All to all | 1 | 12 | 3 S | 91 |
| Equal shares | 2 | 24 | 1.5 S | 182 |
| **The quietest sites take the shares** (chosen) | 2 | 6 to 24 | S | 273 |

The bits are the same in all three, so the choice is free to change from one call to the next. The rule is the old one
with each link's bytes multiplied by the sessions that share it, so a lone researcher is served as before.

Fixed equal shares were tried too: the slowest 1% got 65 steps/s on 20 free cores, bound by CPU again. They need a keyword,
since averaging at every step cannot afford the second delay, and a researcher cannot know when others will come.

| Full load, seed 41, 30 s, run alternately on a slow 32-thread EPYC | Slowest 1% | Sites' CPU ms a step |
|---|---|---|
| All to all (63295ec) | 19.2, 24.2, 25.0 | 2.55, 2.32, 2.31 |
| Quietest sites (e05603b) | 25.0, 26.7, 29.2 | 2.30, 2.16, 2.12 |

That machine is bound by CPU, so this was meant to show the price, and showed a gain: one summer means half the parcels.

With one machine a site, as in `real-machines.md`, seeds 101 and 111 gave the slowest 1% 204.2 and 202.5 steps/s at
4f05586. The same seeds had given 58.8 and 70.0, before this change and before cheaper replays. The busiest site's link
was still full, at 996 Mbit/s inwards with 28% of its CPU idle, and its users averaged 239 steps/s. One researcher from
each client machine was repeated on one machine, and all 12 were bit-equal.

## What counts as crowded

These were weighed on paper only.

| Measure | Why not |
|---|---|
| Open sessions | Twenty idle notebooks would halve the rate of one researcher who averages at every step |
| Parcels' queueing delay | The remedy removes the signal, so the choice would swing |
| **Sessions with parcels on their way** (chosen) | It stays high after the change. It is smoothed over 2 s and rounded to a power of two |

The rule assumes 1 Gbit/s, and on a faster link takes the second delay too early. [A thinner link's sharers now count for more](fair-links.md#routes).

## A busy link is not a full one

The first rule counted all sharers' bytes as time saved. But they pass while a mean is on its way, so until the link is
full the second delay is pure loss. Now they count only when a round of all to all would outlast both delays, taken as
8 MiB (eb86d52). These are single runs of `consortium full --average-every 1`, 30 s each, on an 8-core Zen 5 machine.

| Researchers (at the busiest site) | Third slowest, to the rate that its delay allows: before | After |
|---|---|---|
| 12 (6) | 91% | 90%, 89% |
| 18 (9) | 86% | 87% |
| 24 (13) | 45% | 74%, 77% |
| 36 (21) | 43% | 51% |
| 48 (30) | | 40% |

## Plans

A recorded mean would keep its first route for good, and in a stampede that is chosen before anyone else has sent. Putting
the sites' counts among every plan's guards would record all plans again whenever one count moved. `fp.consult` guards the
decision alone, through the checks that a plan's tape already had, so only a plan whose route changes is recorded again.
