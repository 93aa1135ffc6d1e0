# The Trainer when a site dies

The client issues steps ahead of the sites. When one site dies, the others have already updated their
weights in place with a mean that never arrived, so those weights are poisoned, and the sites may have
stopped at different steps. Carrying on needs a copy from before that.

## Snapshots

| Option | Verdict |
|---|---|
| Go back to the last checkpoint | Costs nothing while all is well, and loses up to `checkpoint_every` steps. It is the default, by way of an error |
| Recompute from an older copy | Impossible: the dead site's gradients cannot be had again |
| A copy at each site after each round, dropped once a later one is confirmed | Built, for `on_site_loss="continue"` |

A step's loss cannot confirm a round, since it is computed before the update. `session.mark()` cannot
either: it completes when failed operations have run too. So a site's state is packed into one storage
for each part and type, and one element of each is fetched. A failure poisons a whole storage, so that
element vouches for all of it, and shows that the gate would let it go to a returning site.

Resuming, going back and taking a site back are all one operation: build every site's model, optimizer
and plans anew from a snapshot. Nothing poisoned is ever repaired in place. Delayed gradients go into a
snapshot as their means, so they do not depend on which sites remain.

With the reference model at four sites and 40 ms, on a shared 32-core machine at a load of 16 to 25
(`python -m benchmarks.training trainer [--outlive-sites]`):

| | Without snapshots | With |
|---|---|---|
| Averaging every step | 40.9 steps/s, client 2.6 ms a step | 37.0 steps/s, client 16 ms |
| Averaging every 50 steps | 742 steps/s | 538 steps/s |

In three kills, with AdamW, the loss was reported after 0.3 s, and the next step's losses after 0.9 to
1.1 s. Training went on from 1 to 3 steps behind the last that was issued. A restarted site took part
again 0.5 to 1.1 s after it was ready.

## What went wrong

- **A site that never came back.** Calls to an absent site must end with `fit`, or the session would
  wait for them. Only the start of a `fit` waited for an answer, and only between rounds, so short fits
  that began in mid-round always hung up first. A run that restarted two of three sites at random found
  it. Now the first call of each `fit` is waited for, wherever it falls.
- **Stale failures.** One wrong metric fails at every site. `evaluate` raised the first, and the next
  `fit` raised the second from `synchronize`. Both now look at every failure before they raise.

## Checkpoints

`Optimizer.load_state_dict` moves all state but `step` to the parameter's device and type. NAdam keeps
`mu_product` in the researcher's process and reads it at each step, so the Trainer puts each tensor back
where it was by itself.

A checkpoint at the sites cannot be written atomically. Each gets a new name, lists its sites, and counts
only if they all have it. That leaves one doubt: a first write that was cut short looks like a checkpoint
that one site has lost, and starting afresh would delete the rest of it. So a run first saves its step 0.
After that, having no whole checkpoint is an error.

## One copy of a large state

With `on_site_loss="continue"`, ResNet-18 with AdamW took 2.35 times the memory of the same loop written by hand. A copy is three
times the model, and a site held the confirmed one, those not yet confirmed, and the [restore point](trainer-going-back.md).

| Option | Verdict |
|---|---|
| Each site keeps a share of the common state | Not built. Two sites that die together would take a share with them |
| One old copy, and the means since then | Not built. Each mean is a third of a copy, and private runs and local state cannot be taken again |
| Run one round ahead instead of four | Not built. It still needs two copies, which is over twice the loop's memory |
| **Confirm the live state, free the copy, then make the next** | Built for parameters of 16 MiB or more. The copy is also the restore point |

Two copies looked unavoidable, since a site may die while the others are copying. But copying is local. Once every site has
confirmed its live state, no loss can spoil a survivor's copy of it, so the old one can go first.

| `python -m benchmarks.large_models memory`: peak that a run adds to a site | By hand | `"raise"` | `"continue"` |
|---|---|---|---|
| Before | 351 MB | 510 MB, 1.45 times | 825 MB, 2.35 times |
| After, three runs | 312 to 383 MB | 438 to 572 MB | 469 to 485 MB: 1.22, 1.40 and 1.55 times |

The price is two round trips a round, during which the client issues nothing. A step of 0.38 s took 0.56 s, where the old copies
made one of 0.51 s take 0.59 s, on a busy machine. At a load of over 100, one of 0.72 s took 1.98 s. That is why small models still run ahead. The check for NaN used to copy all the
weights, and now takes each large tensor's extremes. Going on from a copy first clears the old optimizer's state, which plans kept alive in a cycle.

## Room for the first step after a loss

The test of one copy passed its quota now and then, in the first step after a site was lost. Freeing the old model's weights at once
was not enough, nor was a collection. We then also cleared the frames of the interrupted step and waited for the frees. With a quota of
ten times the model, where the test allows twelve, 5 of 24 runs failed before those and none of 24 after, side by side.
