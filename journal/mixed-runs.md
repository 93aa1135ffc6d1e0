# The mix on real machines

[The yardstick](mixed-load.md) has the method, and `docs/performance.md` the final figures. This page has every run, what each
showed, and what bounds the targets that were missed.

## Set-up

Virtual Zen 5 machines, one a site, in four zones at round trips of 60, 20, 80 and 40 ms from the clients. Between two sites it is
the mean of theirs. Caps drop packets. Traffic passes through tunnels with packets of up to 60,000 bytes, which take about 0.4 of a core
at a busy site. Each window is 60 s, and each row is one run.

Forty sites were planned, but only 33 machines of 8 cores could be had, beside 7 for the clients. The busiest then has 177 to 213 sessions,
and with 40 it would have about 150 to 210. The small cluster had 180 researchers on 9 sites, four of them with only 4 cores, and 158 sessions
at the busiest. All this took about 400 core-hours, of which two clusters that failed to start took 67.

## Every run

"Stalled" counts the researchers who passed their limit. The stampede is its 99th percentile, beyond each one's own needs.

| Sites, seed | Links | Commit | Slowest 1%, steps/s | Best | Third lowest over share | Median steps/s | Stalled | Stampede, s |
|---|---|---|---|---|---|---|---|---|
| 9, 2 | Capped | 2cdebb6 | 0.24 | 1.00 | 0.08 | 5.0 | 48 | 39.5 |
| | | 08bc6bb | 0.50 | 0.94 | 0.47 | 6.2 | 15 | 9.8 |
| | | 84cc21b | 0.65 | 0.92 | 0.45 | 6.4 | 8 | 9.1 |
| | | The same, with a connection a session and no grants | 0.22 | 0.93 | 0.11 | 5.3 | 30 | 9.7 |
| | | 84cc21b, advised | 1.16 | 5.43 | 0.38 | 8.3 | 6 | 10.7 |
| | Uncapped | 2cdebb6 | 0.00 | 3.04 | 0.04 | 5.7 | 55 | 56.3 |
| | | 08bc6bb | 0.79 | 3.47 | 0.31 | 6.0 | 24 | 12.8 |
| | | Just after cca5b3c, with a client machine overloaded | 0.11 | 5.00 | 0.02 | 6.2 | 20 | 54.4 |
| | | The same, with losses fetched five times a second | 0.07 | 4.81 | 0.06 | 6.4 | 23 | 49.6 |
| 33, 2 | Uncapped | bd94019 | 0.75 | 5.17 | 0.39 | 8.4 | 17 | 8.5 |
| | | The same, with six shares of the cores for the slowest 5% | 1.03 | 5.05 | 0.40 | 8.1 | 18 | 8.1 |
| | | That, and doors never limiting their links | 1.19 | 4.92 | 0.41 | 7.9 | 7 | 8.3 |

The runs with seeds 101 and 102 are those of the docs. Five more are void. In one no site started, for want of a new dependency. In a
capped one of bd94019, four researchers were ended before they wrote their records, and the slowest others, the heavy jobs aside, got 0.19 to
0.21 steps/s. Three with seed 102 lost two client machines' output unread: the two capped ones were run again, and 2cdebb6's uncapped one was not.

Each run of the mix checked 6 to 11 researchers against one machine, and all were bit-equal. The rest of the 11 had not fetched their weights when the sites
were stopped, which twice gave one of them an error. No researcher had an error while the load lasted.

## What the runs found

- **A thin link's capacity was put too low, and stayed there.** At 08bc6bb a link of 100 Mbit/s carried 66, which the emulator had not
  shown. With [probing](fair-links.md) it carried 88, and later 91 to 93.
- **Most stalls were the Trainer's reports, not the sites.** Steps arrived 14 at once, every 5 s, but only with the Trainer. Its thread
  slept until half of its 16 replays of credit were free, and credit comes back a batch at a time, so each burst made the next. A slow
  session's thread now wakes as soon as it has room. The next capped run had 8 stalled researchers in place of 15, with other changes too.
- **Equal shares alone leave the slowest far from the best.** The best gives them a fifth of the cores, and they had 1.4 times a share.
  Paying the slowest twentieth more cost the median 4% and the third lowest nothing, and four shares [were kept](sharing-cores.md).
- **Fetching the Trainer's losses in groups of 0.2 s did not help.** We guessed that each fetch's way through the gate was most of a cheap
  step's extra cost. Jobs with the Trainer gained no more than hand-written ones, which it does not touch, so 0.02 s stayed.

## What bounds the misses

**The third lowest over share is 0.40 to 0.49, against 0.8.** The cores are shared equally: at the busiest site, researchers who always had
work used 0.024 to 0.027 of a core each. But there a step cost 1.2 to 1.6 times what it costs alone for most, and up to 2.4 times with a large
mean at every step. A profile of twelve cheap sessions had no single cause, and the compiled kernels were its largest part, so cold caches are
the likely one. The lowest are of two kinds. Some have a mean every 1 to 4 steps over 5 to 8 sites, and wait for a core or a turn at each site in each
round, which their share does not allow for. Others have the costs that were measured furthest too low. Against plain PyTorch's cost the median
is 1.4 to 2.3 shares, but the third lowest stays at 0.37 to 0.53, since waiting binds the first kind.

**With uncapped links the slowest 1% get 30 to 35% of the best, against 80%.** The best lifts every job at the busiest site to 6 or 7 steps/s,
which for steps of 10 to 20 ms takes two to five shares each. Only the slowest twentieth get more than one, the two heavy jobs among them. Six shares
in place of two gave 37% more. A door whose cores are full also takes its own delays for a full link, and switching that limit off gave another 16%.

**With capped links they get 48% and 85% of the best.** With seed 101 the slowest have 7 to 13 times their share of a link of 100 Mbit/s that
carries 91. The best would take a fifth from everybody else on it, where the door gives the slowest only what others leave.

**One or two researchers in each run pass their limit for stalls**, by 2 to 34%, with stalls of 3.0 to 4.0 s. In the advised run one passed it threefold, in
their own checkpoint and evaluation. The heavy jobs wait 14 to 42 s for a step, within their limit.

**The reference load runs at 0.74 of 2cdebb6's rate, against 0.9.** With seed 103 and 203 sessions at the busiest site, that site was 94% busy, with 16% in the
kernel. Its link carried 560 Mbit/s of 1,000 and was not limited. These two runs were stopped before their checks against one machine.
