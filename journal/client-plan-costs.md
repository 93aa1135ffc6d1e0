# What plans cost the client

Figures are from a 32-core AMD EPYC virtual machine that other work kept at a load of 25 to 80. Most runs were pinned to cores of their own,
but those share caches and hyperthreads, and one program's CPU time moved by a third from run to run. Compare only figures of one row or table.

## The reference load

Its clients had used 1.47 times the CPU of 2cdebb6, and we had [guessed](round-two-timings.md) at calls that let go of the interpreter. That was wrong:
one researcher alone took 0.24 to 0.33 ms a step, against 0.24 to 0.29. Samples of three clients inside a load put 37% of their time in the collector's wide search.

A plan that had been idle for 0.7 s kept its snapshot, but let go of its gradients. The [search](collector.md) does not follow `.grad`, so it went through the whole
process in vain, and a full collection followed. The next replay then made new gradients, for which the sites bound their blocks afresh. So a stall made work
that lengthened it. An idle plan now keeps the gradients for as long as each is still its parameter's.

| Both versions at once on the same five cores, 5 sites and 16 researchers each: clients' CPU ms a step | 2cdebb6 | New |
|---|---|---|
| Before | 0.53 | 0.80 |
| After, in a window that opened while some were still starting | 0.62 | 0.64 |
| After, twice, with 30 s to settle | 0.35, 0.34 | 0.36, 0.34 |

The sites took 1.16 ms a step in those last two runs, against 0.98 and 0.93.

**That did not carry over to the load on 10 sites with 75 researchers**, run by turns on eight cores at e344e29:

| Two pairs | Median steps/s | Sites' CPU ms a step | Emulator's | Clients' |
|---|---|---|---|---|
| 2cdebb6 | 73, 92 | 0.96, 0.77 | 0.07, 0.05 | 0.36, 0.29 |
| New | 29, 54 | 2.15, 1.32 | 0.13, 0.09 | 1.06, 0.50 |

In the second pair all three rose by 1.7 to 1.8 times, which points to a common cause and not to plans. We did not find it. The new version has 300 executor processes there, which may leave every
process colder caches, and fixed costs weigh more at a lower rate: at 15 steps/s, four sites spent 86 ms a second on one session, against 55, and the client 16 against 11. The machine's other load also differed from run to run.

One skipped step alone, alternated three times with 2cdebb6, took the client 0.057, 0.077 and 0.087 ms against 0.054, 0.098 and 0.075. With AdamW and
a schedule it took 0.148, 0.127 and 0.171 against 0.140, 0.155 and 0.134.

## The mix

All 30 jobs that we drew from the mix were skipped from their fifth call, by hand and in the Trainer. But the loops by hand end each epoch with a short batch, which is a
case of its own, and a case refilled only the gradients that it had made. One job made new gradients in 167 of 500 steps, and such a step costs the client nine times a usual one.
Now any case refills gradients whose places, sizes and layouts are those that it would make.

We widened the closed set by nothing. None of these would be right by construction:

| Not skipped | What skipping it would need |
|---|---|
| A number argument that changes | To see every use of a `float`. Only a stand-in can, and one [changed NumPy's results](closed-set.md) |
| A batch of one, as CPU rows | To see PyTorch's argument parser read a tensor of one element as an integer, which asks no override |
| A loss that the function stores | To repeat an effect on Python's state, which is where 0.1.0 went wrong most often |
| `fused=True` | Stand-ins for the optimizer's list kernels. We did not try |

## A plan's first calls

The target is 1.5 times the call op by op. A call that is recorded meets it, and so do the first calls of a plan that stays matched, since its snapshot now goes
breadth first and fails early. The two observed calls of a skipped plan do not.

| `plans first-calls`, to op by op, median of three runs | Call 1 | 2 | 3 | 4 | 5 | Sum |
|---|---|---|---|---|---|---|
| Matched; with AdamW | 0.92; 1.14 | 1.31; 1.35 | 0.94; 1.22 | 1.37; 1.45 | 0.93; 1.01 | |
| Skipped, **chosen** | 0.99; 1.13 | 1.33; 1.38 | 2.05; 3.21 | 1.87; 2.22 | 0.30; 0.35 | 6.5; 8.3 |
| Skipped, with the snapshot on a call of its own (056328d) | 0.98; 1.09 | 1.47; 1.20 | 1.52; 2.03 | 1.84; 2.05 | 1.73; 2.18 | 7.5; 8.6 |

Spreading lowers the peak, still misses, and raises the sum. The bound is call 4, which takes no snapshot and builds no program. In one profile with AdamW, op by op took 13 ms.
That call took 18 ms under the trace hook, 2 to match, 3 to find its case's key and note the state, and 4 to describe what it did. Python 3.11 runs no specialised bytecode under the hook.
Cheaper tests in the hook, for version counters and for an optimizer's cohorts gave nothing that showed above the noise, and were left out.

In a fresh process, a job of the mix took 0.5 to 1.5 s of the client's CPU up to its sixth step. Connecting was 17% of the samples and inferring layouts 15%. Keys and snapshots were 5%.

## Forty-eight sites

A Trainer that averages 110 KB at every step makes 4,512 transfers there. Building programs was 13% of the client's samples, nearly all in full collections, since five
lists for each instruction were alive at once. Instructions are now encoded as they are made, and sites with an equal outline share the bytes. Building them all takes 0.07 to 0.2 s, so recording once
has no more to give. Full collections still take a fifth to a third of the client's time.

| Five steps, on links of 100 Mbit/s, unpinned, twice each | Seconds | Client's CPU | Sites' CPU | Later steps/s |
|---|---|---|---|---|
| Every site adds up a share, **chosen** | 6.9, 8.1 | 5.4, 6.4 | 72, 58 | 5.9, 6.2 |
| Six sites do (the route of db10850) | 4.4, 3.6 | 3.5, 2.7 | 29, 23 | 6.1, 6.0 |

The target of 3 s is missed by both. The four calls whose Python runs take 3.1 to 3.3 s by themselves, and each is too long to be held whole, so the sites run them mostly op by op.
With six summers they take 1.5 to 2.1 s. But those carry 4.4 times the bytes, and their later steps are bound by the links, while the first row's are bound by this machine's CPU. With a machine for each site,
we calculate 0.12 s more at every step, to save 4 s once. With uncapped links eight summers were faster throughout (6.0 and 9.5 steps/s, against 3.8 and 7.4), so a client that knew the links' rates could choose better.

Tracing the first call would save one of the four. We did not build it: an optimizer with state makes tensors in that call, so its snapshot would have to wait just as long.

## Matched calls

`plans steps` gave matched calls 0.92, 0.97 and 1.06 of op by op's CPU for the reference step, and 1.07, 1.10 and 1.10 with AdamW. Alternated call by call, with timers in the code, AdamW gave 1.15 to 1.23.
The Python and the dispatch are the same either way. The loop then spends 1.4 to 1.5 ms on a segment, where sending it takes 0.4 to 0.5. That is mostly cold caches: renumbering takes 0.6 ms there, and 0.12 in a tight loop.

Comparing with the last outline before sorting the ids (35cec8a) took 0.17 ms off, and gave 1.13 to 1.22. That did not pay for a second path.

Sixty shapes meet the same bound, since a shape that comes once an epoch stays matched. In `plans shapes` the medians were 25, 23, 9.2 and 15 ms a step, against 19, 13, 8.3 and 7.7. In a run where the site set
op by op's pace, they were 18, 23, 7.8 and 7.7 against 25, 16, 13 and 9.5. In that second epoch the client spent 4 ms on each program and its numbers, and the site took 23 ms in all.
[Earlier designs](matched-replay.md) were slower.

## Size

`client/plans/` has about 5,000 lines, against a target of 3,500. Matching is 1,100 of them. We switched off the two largest parts that only add speed:

| A skipped reference step, three runs | Lines, about | Client's CPU ms | Sites' |
|---|---|---|---|
| As it is | | 0.17 to 0.29 | 0.40 to 0.64 |
| Without tripwires | 350 | 0.54 to 0.62 | 0.47 to 0.54 |
| Without refilling gradients | 150 | 1.8 to 3.0 | 1.7 to 3.0 |

Either would put the reference step far outside 10% of 2cdebb6, and both together leave 4,500 lines. The rest of skipping is the closed set itself.

## The U-Net again

One run at about e344e29 gave 0.87 to 1.17 of plain's speed. Three runs of five rounds at 552a6e7, on two reserved cores of a busy
machine, gave 1.46 to 3.11, 1.31 to 3.20 and 1.44 to 2.43.
