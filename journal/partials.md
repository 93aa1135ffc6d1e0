# When a few records become enough

These are the rules of 2cdebb6.
[Labels that guard against accidents only](labels-for-accidents.md) says what replaced them.

## The problem

Three demands pull against each other. Batches of one must be able to train. A short batch must not
spoil a model for good. And `x[0] + 0 * x[1:10].sum(0)` must not leave, although it is a sum over ten
records. To the site, an optimizer's step and that request are the same operations.

## What was chosen

**Raw values add up only if they were made alike.** Each carries a recipe: its field and the steps
since. Any number that the researcher chose erases it. Equal recipes mean equal weights, so their sum
is counted with repeats.

**Values that have been through a layer add up whatever their weights.** We looked for a way round
this and found none. A learning rate of 0 on nine steps, or weights of zero, does what a mask does,
and both are legal training. Refusing a literal 0 would stop nobody who can type `1e-30`. The threat
model shows the attack instead.

**A total that has become enough stays enough.** The plain rule, that an aggregate plus a partial is a
partial, would let single-record training leave after 10 or 20 steps, and not after 12. A total that
was built from partials is marked as pooled and accepts more. An aggregate of one full batch does not.

**A single record is a partial.** A batch of one has no axis to find in its strides, so nothing marks
the moment at which it is reduced. The danger is then its activations: they meet pooled weights in
every layer, and must not pool with them. So state is marked when an update writes it, and adding
state to one record's values leaves them that record's.

**A full batch repays a short one.** Records computed with partial weights give an aggregate that is
marked as owing, and it turns those weights back into an aggregate.

## What failed

Each of these was a failure in `test_training.py`, which runs every optimizer through full, short and
single batches.

- With a plain mark, short, full, short let the second short batch out under AMSGrad: its running
  maximum still held the mark from the first. Debts now alternate between two laps.
- Rprop multiplies its state and adds nothing to it, so it stayed partial after a single record.
- A BatchNorm that comes first never sees the weights, so its statistics were never repaid.
- A loss on two records plus a weight penalty pooled with the weights, and could be fetched.

A Cox loss that loops over patients still fails. Its gradient pools before it is scattered back to the
rows, and a pooled vector along the records could be any mask. Sorted and pairwise forms work.

The gradient of the largest loss in a batch leaves. It is a mask computed from the data, and the same
operations are the gradient of the shift in a stable Cox loss.
