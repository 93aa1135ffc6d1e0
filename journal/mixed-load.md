# A yardstick for a realistic mix

The full-load figure came from 300 copies of one tiny model. With unlike jobs, steps a second cannot be compared
between researchers, so `python -m benchmarks.consortium mixed` compares each with what they are owed. Its `--help`
has the method. This page has the reasons, and what the method leaves out. [The runs](mixed-runs.md) have their own.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The rate alone | Worked out from the step's cost at the site and the client, the delay and the bytes | Measured: 300 runs in a row, and a slower system would lower its own bar |
| A mean's bytes | 2(m-1)/m of its size on each link, each way, which all sites can reach at once | All to all takes up to four times that, and would excuse waste. One copy each way is possible for a crowded site, but not for all its partners too, so a system that spares crowded sites can pass 1 |
| Who counts in n | Those who are due, in periods of 5 s | Those still connected: a system that lets people go slowly would shrink everybody's share. A mean over the window misjudges those who see only the stampede |
| Cores left to executors | Their own time plus idle time, in the window | Cores less the door's time misses the kernel's network work, tunnels and other programs |
| Cores on one machine | With `--site-cores`, each site has its own. Otherwise one pool, with an equal part for each session | An equal part of a pool for each site: the operating system lets a busy site take more |
| A finished step | A mark after each step by hand, and `StepDone` with the Trainer | The old mark after every 25 steps comes once in 156 s at 0.16 steps/s |
| A rate | A step or mean that spans an end of the stay counts in part. The count of whole steps is printed too | Whole steps alone: a tenth of the rounds take over 8 s at an equal share, and a stay may be 15 s, so a fair scheduler could score 0 or 2 |
| Leaving | The session is closed, as by Ctrl-C. Only one researcher of each kind stays to fetch weights for the check | Everybody finishing the 16 steps issued ahead: on a thin link that takes minutes from those who stay |
| The best for the slowest 1% | A linear programme over each researcher's rate in each period, with a flag for each of the two who may be slower | Without the flags it gives the slowest of all, which the two 500 ms steps and the largest means decide |
| Who follows advice | Whoever `fp.advise` has advice for, given their step and mean at the equal share | The Trainer's own message: hand-written loops get none, and it would vary from run to run |

The two heavy jobs, and the twentieth whose means take longest, stay throughout. That makes the mix harder, and lets them be
timed at all. With 300 researchers the programme takes about a second.

One plain loop is the reference for all kinds. It takes its rows and seeds as the Trainer does, so the Trainer's jobs
need no second one. It refuses weights that are not finite, since those would compare equal and prove nothing. For advised
jobs it calls `fp.Averager` on the CPU, so it checks the sites and not the coding, which has tests of its own.

## The jobs' costs

The seed fixes sizes and not times, so that every machine and commit runs the same jobs. On the real machines plain steps
took 0.4 to 49 ms, with each kind's median between 0.9 and 17, and the heavy ones about 530. The first draw had only a tenth of its
means over 1 MB, so the ResNets now widen as real ones do, and the vocabulary has 4,000 words in place of 500.

Virtual cores differ twofold, between machines and from one second to the next. So a fixed probe of 1 ms runs every second on each
site's machine, and all times are converted to one speed. For a job's cost the probe first ran just before and after, on any core.
Two timings of the same plain steps then differed by 0.65 to 1.62 times (10th to 90th percentile). With the job, its sites and a
probe every 40 ms on one core, that is 0.74 to 1.22.

## The harness timed itself, three times

- The smallest jobs made 18 to 26 steps/s, against 226 to 263 on 2cdebb6. Their step read two settings from the job's description,
  a msgspec structure, and a plan that can reach one runs its Python at every call: 11 to 14 ms of the client's time against 1.3 to 2.0.
  The step now names plain values. A researcher who keeps settings in such an object pays that cost, and the mix does not show it.
- Researchers were dealt to five client machines by name, and kinds go round in tens, so one machine had every vision Transformer.
  When its host slowed it 2.6 times, it looked as if that model had regressed. Parts are now dealt by seed, and the report has the busiest one.
- With two cores for 48 clients, the stampede took 28 s and the clients were the limit. A start costs a client 0.5 to 2 s of CPU.

## Limits

- The third lowest of 300 ratios picks out the worst errors in the costs as well. With those errors, even perfect sharing would
  score well under 1, so read the median and the list of the lowest beside it.
- The rate alone assumes one one-way delay for a mean, and that a loss's round trip hides it. A split sum takes two, so the share of
  a light job that averages at every step is too high.
- A cost is measured with at most three sites, and without the means of rounds over 150 ms. Jobs on eight sites pay more.
- That cost is the commit's own, so a commit with slower steps is owed fewer. Compare commits by steps a second and by
  the figure at plain PyTorch's cost as well.
- Shares and the best possible count uncompressed bytes. The random labels are soon learnt by heart, and embeddings' gradients are
  mostly zeros, so the mix's means may compress better than real ones.
- A researcher whose step or mean at an equal share is long is timed for few of them. The report counts those with under three.
- The emulator shares a link fairly among connections and drops nothing. A real bottleneck is first in, first out, so designs for
  links must be compared on real machines. There the shares trust that the links are as `prepare` printed them.
- Release 0.1.0's `LocalCluster` takes one cap for all links, so its mix of link speeds needs real machines.
- Under 150 researchers there is no heavy one unless `--heavy` asks, and then it is the slowest 1%.
