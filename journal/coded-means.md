# Means in few bits

**Problem.** With links shared fairly, a researcher at a busy 100 Mbit/s site has about 2 Mbit/s. An exact mean of 220 KB then takes
1.3 s, beside steps of 1 ms. No scheduler helps with that. The tasks and the full table are in [the manual](../docs/thin-links.md).

## Where the error goes

These are accuracies with 1 bit and rounds of 20 steps, from a script in plain PyTorch with two seeds.

| | Digits | Tumours | Texts |
|---|---|---|---|
| Exact | 96.6 | 97.1 | 41.6 |
| **Each sender keeps its error in a buffer**, blocks of 256 | 96.6 | 97.4 | 40.6 |
| The same, blocks of 1,024 | 96.6 | 97.1 | 40.7 |
| The error stays in the site's weights, which needs no buffer | 94.6 | 97.1 | 40.4 |
| No error feedback | 93.3 | 96.8 | 34.6 |
| A buffer, and the root mean square as the scale | 96.5 | | 40.4 |
| A buffer, and a Hadamard rotation of 64 values before the signs | 96.3 | | 40.3 |

I expected the weights to be the best place, since a site then trains on what it has not yet sent. But the sites' drift stays in their weights
too, and that cost two points where their classes differ. I also blamed 1 bit's lag on heavy tails, and the rotation showed that to be wrong. Block size
hardly matters, so it is 512, at which the scales add 3% to one bit.

One bit delays a change by a few rounds. So it keeps the accuracy every 10 steps, loses 2.1 points on texts every 50, and 6.3 every 200. An outer
optimizer's momentum acts on those late changes and diverges: 62.0 against 82.7 on photos. Four bits were within 0.8 points at every interval.

## At every step, gradients

The first version (7f5573e) coded the change of weights even with `average_every=1`. But the exact run that a user compares with averages
gradients, and Adam on each site's own gradients is a worse optimizer when sites differ. So 94969a0 codes the gradients there.

| Every step | Digits | Tumours | Photos | Texts |
|---|---|---|---|---|
| Exact gradients | 97.1 | 97.4 | 83.8 | 45.6 |
| The change of weights in 4 bits; in 1 | 96.7; 96.5 | 97.1; 97.1 | 83.2; 82.1 | 41.6; 40.7 |
| **Gradients in 4 bits**; in 1 | 97.0; 96.0 | 97.3; 97.4 | 83.7; 81.4 | 45.2; 39.5 |

## The route must not change the bits

The error of the mean lies at the site that adds that share up, and `fp.average` gives the shares to the quietest sites.

| Option | Verdict |
|---|---|
| Fixed equal shares | Simplest, but the thinnest link carries up to 1.75 times more at eight sites |
| The adder puts the mean's error into its own next change | One buffer less, but the bits would depend on who else is using a link |
| Every site keeps its change less the coded mean | No state at the adder, but the sites' drift is then never dropped |
| **The error moves when the route does** | Blocks are independent, so the bits stay. A move costs 32 bits a value, so a route is kept for 64 / bits rounds |

The first three were weighed on paper. When a site is lost, which errors go with it would depend on the route, so all are dropped.

## Overlap

A split sum makes two trips, and a site's instructions run in order. So the adding is issued halfway through the next round, which is why
`Averager.step` is called at every step. A snapshot holds each site's own code, not the mean. It therefore waits for nothing, and after a loss the
remaining sites simply send again. `evaluate` at first took an exact mean of the sites' weights, as costly as 31 rounds. It now uses the coded one.

Overlap can at best halve the time, and the late mean takes some of that back in steps: 950 against 750 on photos. It also lost 1.3 points on texts at
1 bit every 10 steps, and 2.2 on photos at 4 bits every 50. So it is never advised.

## What is advised

Four bits every 10 steps with Nesterov momentum matched exact gradients on all four tasks, with 79 times fewer bytes, and I nearly made it the advice for
runs that average at every step. But momentum multiplies the learning rate, and the tasks' rates were not tuned. So the candidates were run again at four times the rates.

| At four times the learning rates | Digits | Photos | Texts |
|---|---|---|---|
| Exact gradients | 97.7 | 85.4 | 47.9 |
| Every 10: exact; 1 bit; 4 bits with momentum | 98.1; 97.5; 97.6 | 83.9; 85.0; 86.3 | 46.1; 45.4; **38.9** |
| Every 50: exact; 4 bits; 4 bits with momentum | 96.0; 96.8; 97.7 | 81.1; 81.3; 85.2 | 42.4; 42.3; 41.9 |

The Trainer's advice therefore leaves the optimizer alone. The manual recommends momentum only for rounds of 50, where it did no harm. Part of its
gain in time is that of a higher rate, and exact means share that gain: against those with the same momentum every 200 steps, the calculated gain is 2.7 to 3.8 times.
Rounds of 2 to 9 steps were not run. They lie between the changes at every step above and rounds of 10, and 1 bit every 10 steps is within a point of both.

The first detector named the site whose bytes had queued longest. That was often a fast peer of the thin site, which sees the same queue. Sites now
count only their own link. With one site at 2 Mbit/s, the Trainer promised 5.7 and 177 steps/s, and the advised runs gave 5.9 and 196. On the
mixed load it promised too much where cores became the limit, since a session that mostly waits hardly sees their queue.

## The aims that were missed

**Ten times sooner** leaves little room for any link. The recommended setting's steps alone take 0.65, 0.15, 0.66 and 1.8 s, so a free link would give 41, 10, 14 and 7 times.
One bit every 50 steps gives 11 times on digits by calculation, and 2.0 to 2.5 on the others, where its lag costs steps.

**Coding under 10% of a round** holds for rounds of 10 steps on nine of the mixed load's ten kinds of model, and at every step only for convolutional nets.
Coding is about 17 passes over the parameters, and a perceptron's whole step with AdamW is not many more.

At a site, the perceptron's coding takes 4.8 ns a parameter, and its step 5.0.

| Coding and decoding 616,000 values in a plain process, three runs on a busy machine, ns a value | 1 bit | 4 bits |
|---|---|---|
| The decoded values are made, then subtracted or added (7f5573e) | 7.6 to 9.2 | 4.4 to 7.4 |
| **Fused with `addcmul_`, and the signs found in the magnitudes' memory** (07bff60) | 5.8 to 7.6 | 4.5 to 6.3 |

The gain is small beside the noise. Much less would need one fused kernel, and so more native code.

A comparison that gives booleans took 0.82 ns a value and `where` 5.4, so the signs are found in place, and packed by folding halves of a row.

## What went wrong

- The first task on photographs asked where a patch came from. Its accuracy swung by three points from one look to the next, which hid every effect.
- The outer optimizer first had views of the common weights as its parameters. A plan that writes to one of several views is never skipped.
