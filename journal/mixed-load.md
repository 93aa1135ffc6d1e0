# A yardstick for a realistic mix

The full-load figure came from 300 copies of one tiny model. With unlike jobs, steps a second cannot be compared
between researchers, so `python -m benchmarks.consortium mixed` compares each with what they are owed. Its `--help`
has the method. This page has the reasons, and what the method leaves out.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The rate alone | Worked out from the step's cost, the delay and the bytes | Measured: 300 runs in a row, and a slower system would lower its own bar |
| A mean's bytes | 2(m-1)/m of its size on each link, each way, which all sites can reach at once | All to all takes up to four times that, and would excuse waste. One copy each way is possible for a crowded site, but not for all its partners too, so a system that spares crowded sites can pass 1 |
| Who counts in n | Those who are due, in periods of 5 s | Those still connected: a system that lets people go slowly would shrink everybody's share. A mean over the window misjudges those who see only the stampede |
| Cores left to executors | Their own time plus idle time, in the window | Cores less the door's time misses the kernel's network work, tunnels and other programs |
| Cores on one machine | One pool, with an equal part for each session | An equal part for each site: the operating system lets a busy site take more |
| A finished step | A mark after each step by hand, and `StepDone` with the Trainer | The old mark after every 25 steps comes once in 156 s at 0.16 steps/s |
| The best for the slowest 1% | A linear programme over each researcher's rate in each period, with a flag for each of the two who may be slower | Without the flags it gives the slowest of all, which the two 500 ms steps and the largest means decide |

With 300 researchers on 40 sites, and costs made up between 1 and 40 ms, the programme took 0.2 to 1.0 s for seeds 0 to 2.

One plain loop is the reference for all kinds. It takes its rows and seeds as the Trainer does, so the Trainer's jobs
need no second one. It refuses weights that are not finite, since those would compare equal and prove nothing.

## The jobs' costs

The seed fixes sizes and not times, so that every machine and commit runs the same jobs. For seed 0 on a busy machine,
plain steps took 0.7 to 48 ms, with each kind's median between 1.3 and 14 ms. The two heavy steps took 401 and 410 ms, after
which their batches were raised by a ninth. The first net with 4 MB intermediates pooled only at its end and took up
to 66 ms, so it now pools after its first layer. Every report lists the costs that it found.

## The harness timed itself at first

In the first run the smallest jobs made 18 to 26 steps/s, against 226 to 263 on 2cdebb6. Their step read two settings
from the job's description, a msgspec structure, and a plan that can reach one runs its Python at every call: 11 to 14 ms
of the client's time against 1.3 to 2.0. The step now names plain values, and the report has the client's time. A
researcher who keeps settings in such an object pays that cost, and the mix does not show it.

## First figures, from a busy machine

`mixed --sites 4 --researchers 12 --seconds 20 --checked 12 --seed 2`, once each, on six cores that other work also used,
with a load average of 50 to 60 on 32 cores. They show that the benchmark runs on both commits, and are no baseline.

| Commit | Third lowest over share | At plain cost | Slowest, steps/s | Best possible | Worst stall | Stampede | Bit-equal |
|---|---|---|---|---|---|---|---|
| 2cdebb6 | 0.52 | 0.91 | 7.0 | 17.6 | 6.3 s | 11.1 s | 12 of 12 |
| a798190 | 0.37 | 0.61 | 7.2 | 14.8 | 8.0 s | 13.0 s | 12 of 12 |

The commands for real machines have run only with two sites on loopback. Nothing has run at full size.

## Limits

- `LocalCluster` takes one cap for all links, so the mix of link speeds needs real machines. There the shares trust that
  the links are as `prepare` printed them.
- A step's cost is measured once, for about a second, after the run. On real machines that happens on the client
  machines, so it needs sites as fast as they are. On the busy machine one job's plain cost differed by up to 1.9 times.
- That cost is the commit's own, so a commit with slower steps is owed fewer. Compare commits by steps a second and by
  the figure at plain PyTorch's cost as well.
- A researcher whose round at an equal share is long is timed for few rounds, and can seem much faster or slower than
  they are. The report counts those with under three. A longer window cures it.
- The stampede's figure allows for five steps at an equal share, but not for the model's upload. On a slow, crowded link
  it is therefore too strict.
- The heavy researchers need 150 or more in all, so small runs have none.
- A leaver finishes the steps already issued and fetches their weights, which nobody's share allows for.
