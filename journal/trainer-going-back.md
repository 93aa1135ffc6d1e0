# Stopping a Trainer at the right step

The client issues up to 256 steps ahead of the losses that come back. So whatever the researcher or the
Trainer learns about step 30, the sites are already past it. Three faults had this one cause:

- Raising from `report` at step 300 left the model of step 335, and no checkpoint.
- `evaluate()` inside `report` measured a later model than the event's, which misleads early stopping.
- One NaN at one site had reached every site's weights, and then the checkpoint, before any loss showed it.

## Options

| Option | Cost |
|---|---|
| Wait for each step when there is a `report` | A round trip a step: at most 25 steps/s at 40 ms, where averaging every 50 steps gives about 800 |
| Keep a copy of the state for every unreported step | Up to 256 copies. Copying at every step also raised the client's time from 2.6 to 16 ms a step ([trainer-failures](trainer-failures.md)) |
| Skip a bad update inside the step, with `where` | More operations in every step, no help with stopping, and training that goes on without a word |
| **Keep one copy, and take the steps since then again** | One copy, renewed every 10 s without waiting. Going back costs up to 10 s of training |

The last needs training to be deterministic, which is why a run now owns its generators. Under a `report`,
the client runs only about 2 s ahead, since slow steps would otherwise waste minutes. A report that looks
at the model makes training go back once. After that the Trainer waits at multiples of the greatest
common divisor of the steps at which it has looked, so looking every 50 steps costs one wait each time.

With the reference model at four sites and 40 ms, averaging at every step, stopping at step 300 took 7.9 s,
about as long as the 300 steps had. That is near the worst case, since no copy had been made yet.

## NaN

A loss of NaN is neither necessary nor sufficient. The square root of zero has a finite value and a bad
gradient, and a batch whose labels are all ignored has a loss of NaN and harms nothing. So such a loss only
triggers a look at the weights, which is also taken before each checkpoint, with each new copy and at
the end of `fit`. Nothing is added to a step. The first bad step and its site are found afterwards, by
taking the steps again with a check after each.

## Generators

A site's generator is installed once and stays until something else needs the session's own: a `report`,
another Trainer or the end of `fit`. Local generators are seeded from the step's number instead of being
saved, so checkpoints needed no new state and the earlier ones still resume. A lock is held while a step
is issued, since threads share all these generators.

The first version also saved and restored the local generators around every step. Those calls take 0.1 ms
in a loop of their own, mostly NumPy's. In training they lowered 850 steps/s to between 540 and 630, with
averaging every 50 steps. They are now set aside once, like the sites'.

## Telling runs apart

A sweep that kept `checkpoint=` got its first model back for every learning rate. The settings of
optimizers and schedules can be compared, but a sweep over dropout or a term of the loss changes only
code. Comparing code or closures would refuse a renamed function. Comparing a loss on real records would
refuse a run whose loss changes with time. So the checkpoint keeps the loss of made-up weights on made-up
records, computed before any training. It misses a change below 1 part in 10,000, and a loss that fails on
made-up records or has a generator of its own is not compared.

A checkpoint pins record ids, not a version to reopen. A withdrawal ends the old version, and the new one
has other row numbers, so `rows=range(800)` would silently have taken in a held-out record.
