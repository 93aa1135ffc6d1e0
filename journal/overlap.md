# Sending gradients during the backward pass

ResNet-18 at four sites and 1 Gbit/s took 2.1 s a step, for 1.2 s of computing and 0.54 s on the link. The target was to come within
15% of the *bound*: the forward pass, plus the longer of the rest and the link's floor. **It is not met at 1 Gbit/s.**

## Why the two added up

A plan already sent each value as soon as it was written. Five things kept that from helping.

| Cause | Change |
|---|---|
| `fp.average` packs its pieces with `cat` after the backward pass, and a send only followed its own `cat` | A send takes the instructions that it needs with it |
| The largest tensors went first, whatever their layer | The last go first, in pieces of 4 MiB. `training large` takes 1.11 s either way |
| Half of a split sum's bytes are means, which waited for all other sends | They move into the pass too, and so do the updates |
| A segment ended after 16 MiB of transfers, and a large replay took all the credit | Neither counts most of an exchange. The order instead keeps a site from running over 48 MiB ahead of its peers |
| A first call, which infers its shapes, overran its 0.7 s twice. Every later call was then cut each 512 operations | Only two slow calls in a row count, and a whole call is tried again after 16, 256 and so on |

The last two matter only if a plan's Python runs, as that of MONAI's ViT does. A call whose Python always takes over 0.7 s still gets no overlap.

Hooks on the gradients, as in PyTorch's `DistributedDataParallel`, were not built. The client issues one site's pass after another, so the first site's
hook could not add up what the last has not yet sent. They would also do nothing for a hand-written `fp.average`.

## When to wait for an arrival

The order is fixed when a plan is registered, and speeds are not known then. Waiting too early stalls the pass, and waiting too late idles the link.

- **A fixed lag** (e6c28d2) adds up a piece once 8 MiB more have been sent. ResNet-18 makes three quarters of its gradients in the first part of the pass,
  so the pass waited for the link. Its last means then waited for the end of the pass.
- **Pacing** (2d9c4b3, kept) supposes that the pass and the link take equally long, which is the case with the most to gain, and waits when that model says.

All figures are from `python -m benchmarks.large_models overlap` or the same model in a loop, at 40 ms. The machine had 32 cores and a load of 20 to 120, and
a version's step moved by a third from one run to the next. So only versions that ran side by side compare.

| ResNet-18, 160 × 160, side by side | Seconds a step | Of which waiting for transfers |
|---|---|---|
| 1 Gbit/s: fixed lag; pacing | 1.64; 1.43 | 0.33; 0.25 |
| 1 Gbit/s: before; pacing; pacing with a margin of 20 MiB, not 8 | 1.66 to 2.10; 1.40 to 1.68; 1.18 to 1.85 | 0.47; 0.23; 0.24 |
| 100 Mbit/s: before; pacing | 5.14 to 5.22; 5.33 to 5.42 | 3.9; 4.1 |

| Single runs, to the bound | Before | After |
|---|---|---|
| ResNet-18, 1 Gbit/s | 1.73, 2.14, 2.35 | 1.26, 1.42, 1.65, 1.68, 2.09, 2.19, 2.50 |
| ResNet-18, 100 Mbit/s | 1.07, 1.08 | 1.11, 1.28, 2.31 |
| ViT-B, 48 × 48, 1 Gbit/s | 1.54 | 1.27; before the fifth change, 1.55 and 2.13 |
| ViT-B, 100 Mbit/s | not measured | 1.20, before the fifth change |

The fixed lag's best runs were 1.15 for ResNet-18 and 1.16 for ViT-B, and its worst 3.32. At 100 Mbit/s the floor is that of the compressed bytes. There the
change loses 3%, and we did not find why. The old order was not as bad as we had thought: a share that lay within one tensor needed no `cat`, and so left early.

## What bounds it

- **The executor's own thread.** It packs, sends, receives, adds and unpacks between its kernels. A ResNet-18 step took it 1.21 and 1.24 s where computing alone took
  1.25 and 1.14 s in the same runs, and 1.0 s at best. The bound has no room for that work.
- **Waiting**, about 0.23 s a step. The last piece makes two trips of 20 ms after the pass has ended, and every site waits for the one that had the least of a core.
- **Changes of route.** On the busy machine, equal links were measured up to 1.7 times apart. `fp.average` then chose three summers, recorded and compiled
  again, and stayed at 1.2 s a step where four took 0.8 s. We suspect that of the worst runs above. The last two rows of the first table had the route held still.
  Links within a factor of 2 now count as equal, and no figure here was taken since.

An executor that ran whichever instruction had its arrivals would need no model of speeds. It was not built: blocks, labels and frees all assume one order.

## A stalled site was flooded

The whole suite, run on an overloaded machine, failed the test of a long exchange with `QuotaExceeded`. Stopping one executor
again and again reproduced it. Both sites read arrivals 48 MiB behind their sends, as if those were means, so one could be 104 MiB
ahead of the other. Shortening that lag was our first fix, and the original test still failed. We then saw a second way: a reader that
needs the lead was never due, while sends that need nothing all went first. Now an arrival of the first round is read once 24 MiB
of later sends have gone, with whatever it needs of the lead.
