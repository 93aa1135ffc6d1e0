# Sharing a link among researchers

**Problem.** Sessions shared first-in, first-out connections, four to each. A 1 KB mean fell from 15.3 a second to 0.4 beside ten
of 4 MB, and ten sessions took ten shares. The scarce link is a site's incoming one, which its peers fill without knowing of
each other, and nobody can be asked for its speed.

## Two designs

**A connection for each session** (a472a8f) leaves the sharing to TCP. **Receiver grants** (d9d6bc3 and after) follow Homa: short
messages go at once, long ones as the receiver grants them, and the door sends in the same fair turns. Grants were kept.

The link emulator cannot tell them apart, since it is fair to each connection and lets sparse ones pass. A real link has one queue.
So there are three other yardsticks. In the first and the third, the rivals were today's code with grants switched off.

| Real TCP through one dropping queue: `benchmarks.packet_links -- benchmarks.links`, 100 Mbit/s, 40 ms, a figure for each run | Four sessions a connection | One each | Grants |
|---|---|---|---|
| Two sites: a 1 KB mean beside ten of 4 MB, % of its rate alone | 11, 11, 9 | 50, 52, 46 | 91, 87, 90 |
| Useful bytes, % of the link | 87, 84, 77 | 91, 90, 92 | 95, 95, **65** |
| Four sites, packets of 9,000 bytes: the small mean | | 26, 30 | 75, 77 |
| Useful bytes | | 97, 94 | 89, 90 |
| Means a second of one session, and of a rival's ten | | 0.23 and 2.47 | 1.23 and 1.31 |

Six more runs of the first case, three at a time on a busy machine, gave 80 to 84% with the link 86 to 93% full. The run at 65% was not traced.

| The mix on real machines: 9 sites, 180 researchers, caps that drop, one seed, one run each | 2cdebb6 | One each | Grants (84cc21b) |
|---|---|---|---|
| Third lowest rate over equal share | 0.08 | 0.11 | 0.45 |
| Slowest 1%, steps/s, and % of the best possible | 0.24, 24 | 0.22, 23 | 0.65, 70 |
| Researchers past their stall limit | 48 | 30 | 8 |

| The mix's means alone, in simulated time, with free cores and no loss: `tests.simulation.measure_links --sites 12 --researchers 75 --seconds 25`, seeds 0 to 3 | Four | One each | Grants (bd94019) |
|---|---|---|---|
| Third lowest over share | 0.08 to 0.16 | 0.11 to 0.17 | 0.67 to 0.77 |
| Slowest, % of the best possible | 33 to 45 | 28 to 40 | 83 to 97 |

The columns with grants also have the routes below, and the real one has [compression](compression.md). Those seeds were used for tuning.

## Choices within grants

- **Flows within a connection**, not a connection each. The busiest site would hold about 1,800, with their beats and handshakes. With
  real TCP, thirty cold ones took 9 s to settle. Three classes of size keep a small parcel out of a large one's socket buffer.
- **An allowance that is granted afterwards.** Asking first costs a round trip, which a researcher under their share cannot spare.
  Granting afterwards still holds a stream of short messages to its share. The allowance shrinks as the link fills.
- **A rate, not a window.** Round trips differ fourfold, and a sender with a thin link of its own would sit on a window.
  Every granted byte comes in the end, so nothing limits how many are outstanding.
- **A share is saved up for 3 s**, since a researcher computes and then sends. What is left goes strictly to the fewest steps a
  second. All sites see the same rates, so they favour the same mean without talking.
- **One session alone** is left to TCP and the [pacer](pacing.md), as before. 85 MB on four emulated sites took 1.10, 1.12 and 1.09
  times the floor, against 1.09, 1.10 and 1.10 at 2cdebb6.

## Finding the speed: what went wrong

The signal is the one-way delay that all but 30% of the bytes met. The least delay would not do, since a fair queue shows some sender none.

| Mistake | How it showed | Cure |
|---|---|---|
| A peer's queue was taken for one's own | A 1 Gbit/s site held itself to 119 Mbit/s | A capacity is dropped if the link has lately carried twice that with no queue |
| The limit was measured in place of the link | With a delay that was other traffic's, the rate fell to a tenth | Samples count only if the queue then drains. If it will not, the site stands down |
| A capacity put too high left a steady queue | The site stood down from its own queue | The rate falls by 1% for each period in which the queue is no shorter |
| A short queue was taken to confirm the capacity | On real machines jitter kept one in every period. A 100 Mbit/s site stayed at the 68 that it had measured with its cores swamped | The least rate creeps up until a long queue stops it (2deb223). That site then carried 88, not 66 |

Probing has a price: in simulation the third lowest fell from 0.74–0.81 to 0.66–0.77. Where one pair of sites carries nearly all of
both ends' bytes, neither can tell whose link is full. Both then hold to the same rate, until other traffic shows the fast one otherwise.

## Routes

A thin site's sessions now count for more in `fp.link_sharers`, so it sends and receives one copy and others add up. In simulation that
raised the third lowest from 0.35 to 0.63. Three details mattered.

- Thinness was first a power of ten. Equal links then fell on either side of a step, and one took all the sums: 5.5 s a round in
  place of 3.2. It is now continuous, and an uneven route must gain a fifth. One noisy reading still moved a lone ResNet-18
  to three summers for good, so links within a factor of two count as equal, and equal links always get equal shares.
- In a stampede every site looked quiet, and first means went through the busiest. One took over 25 s. Newcomers now count before they send.
- Routes wandered between equally quiet sites, and each move records a plan again: 250 moves among 120 researchers in 42 s. Keeping
  a route until another is a fifth better left 58, all but one in the first 10 s.

Choosing the nearest summer gained 0.02, and would need each site's distance at the client. Halving or doubling the size at which a sum
is split, or a smaller allowance, moved the third lowest by less than the seeds do. These were patches of a few lines, and were not committed.

## What bounds the result

**The third lowest misses 0.8, even with free cores.** The lowest are means of 3 to 30 KB, taken every few steps over many sites. Their equal
share assumes one one-way delay and the bytes of a split sum, and no route has both. All to all takes up to four times the bytes,
which a full link refuses, and a split sum takes two delays. On real machines four of the six lowest had their share set by cores, and a
split sum waits for a core twice.

**A small mean over four sites** waits for the worst of twelve paths, each with two queues, so 80% of its rate and a link 90% full do not quite go together there.

**A capacity is found only from bursts of about 150 KB or more** on a link of 2 Mbit/s, since a stamp comes once in 64 KiB.

**Swamped cores can look like a full link.** With no caps, the busiest of 40 sites, its cores 94% busy, held itself to between 620 and 1,250 Mbit/s
while it carried 315 to 750. Its users with the largest means got 0.5 to 0.7 of their share, where its median was 0.66. With the limit
switched off, in one run each, the slowest 1% went from 1.03 to 1.19 steps/s, and those past their stall limit from 18 to 7. A fast link
with room now lets whole parcels come without a grant (1124508), which has not been measured. The kernel's arrival times
would take the door's own lateness out of the delay, and were not tried.

## What it costs

`consortium full --sites 6 --researchers 24`, with the doors' time read from `/proc`, run alternately with 4c42dff, which has no grants.

| Links | Slowest, steps/s: before; after | Doors' CPU ms a step: before; after |
|---|---|---|
| 1 Gbit/s, never full (2deb223) | 128, 133; 117, 140 | 0.20, 0.21; 0.28, 0.22 |
| The same on four overloaded cores (1b7fb82) | 30, 60, 35; 67, 60, **5** | 0.32, 0.25, 0.35; 0.30, 0.34, 0.24 |
| 60 Mbit/s, full (2deb223) | 40, 40; 73, 57 | 0.67, 0.67; 0.47, 0.59 |

Clients' CPU moved with the doors' from run to run, and against it the doors took about 8% more on free links. Letting a message skip its flow's queue
on such a link, and seldom stamping small ones, lie between the first two rows and changed nothing that these runs can show.
Other work lies between the commits too. The run in which one researcher stalled for 9 s was not traced.
