# Labels that guard against accidents only

## The problem

The first labels (2cdebb6) tried to prove that every record weighs the same in a sum, and sealed whatever they could
not follow. They never stopped a researcher who tried: one release gave 64 scans. They did stop the main job. Weights
trained with Adam on single volumes, weights after a short last batch, sliding windows and most augmentation were
refused. They also missed a real accident, a mean under a mask that keeps one patient.

With the private grant as the default, the labels have one job left: catch mistakes and plain requests.

## How designs were compared

Programs were written as researchers write them, before looking at what the rules would make of them, and run on a
local cluster. The first set was written once the new design passed the old training tests, and the second once it
passed the first. All are model-written, by the author of the rules, so they are not an independent sample.

| | 2cdebb6 | New, at first sight | New, now |
|---|---|---|---|
| First set of honest programs, of 57 | 14 | 48 | 57 |
| Second set, of 31 | 14 | 25 | 29 |
| Accidents refused, of 68 | 54 | 65 | 68 |
| Lines in `labels/` | 3,470 | 2,430 | 2,610, and 190 elsewhere |
| Labels of one call; of the reference block | 0.70 µs; 2.3 µs | | 0.70 µs; 2.1 µs |

So expect about one new program in six to be refused, often because a library copies a record to the CPU. The
two that still fail do so: MONAI's coarse dropout, and its `CumulativeAverage` on a batch of one. All 14 accidents that
the old labels missed are tiny subgroups. Five of the first set use torchvision and timm. They pass, but are not in
`tests/gate/honest/`, because PyPI's torchvision does not load beside the CPU build of PyTorch.

## Options

**Patch the old rules.** Not built. Their refusals came from about ten separate mechanisms: evenness, recipes, blanks,
split rows, uneven and rescaled pieces, noise, pooling, and debts with two laps. Each exists to stop a weight of zero,
which a learning rate gives anyway. Loosening each would have kept all their code.

**Drop the record axis, and count only which records went in.** Not built: it cannot tell `x.sum(0)` from `x.sum(1)`,
and a value for each record must stay refused.

**Let the client say what is a parameter.** Not built. It needs a change of protocol, and misses weights that are
updated by hand or restored from a save.

**Keep the tiling and the tracing, and turn the default round.** Chosen (fac2992).

## The design

**An operation keeps records apart unless a rule says that it sums them.** Where the records lie afterwards is a guess:
the same axis, else one of the same size. A wrong guess refuses nothing by itself, since a reduction over every axis
is an aggregate wherever they lay. Pooling, resampling, attention and all unlisted operations need no rule, and nothing
is sealed.

**Roles tell `weights + gradient` from `scan + mean`.** Both are an aggregate plus one record. Autograd starts with
`ones_like(loss, memory_format=...)`, so a site can see where gradients begin. Weights take in gradients, summaries
take in summaries, and anything else stays as individual as its most individual operand. That replaced debts and laps,
and is why a short batch changes nothing. The seed has the loss's label, so a loss on two records has gradients on two.

**Masks are read.** A product, `where` or `masked_fill` with one raw value a record blanks the rows that it drops, and
a sum gives them back, so `y * log(p) + (1 - y) * log(1 - p)` counts the whole batch. Three things are exempt, or honest
work would fail at random: noise drawn at the site (stochastic depth), products of only zeros and ones (true
positives), and rows that already depend on the whole batch (a Cox loss with three events).

**Small facts may steer code.** MONAI's Dice asks `if y.sum() > 0` of every scan, so no loosening of sums could pass
it. A yes or no about a reduction may leave, but not `y[7] == 0`. Shapes and a few coordinates may too.

**Some library functions are replaced on the client.** MONAI's AUROC fetches every score. Letting sorted scores out
would release a value for each record, so the number is computed at the site instead.

**Counting and holding are kept apart.** Guesses may undercount, but a withdrawal must find every record that a value
holds. Rows therefore carry a second set, of records that may be anywhere in the value.

## Masks in a replay

A block is labelled before it runs, and a mask is usually computed inside it. These are the site's CPU times for the
reference model with a hand-written binary cross-entropy, over 2cdebb6's in the same run, on a busy machine.

| Design | Cost |
|---|---|
| Cut the block at the mask (fac2992): every activation becomes an output | 1.8 to 3.4 |
| Run the calls behind the mask first (d020add) | 1.5 to 2.0 |
| And try first the memoised program that fitted last | 1.1 to 1.3 |

The same model with no mask gave 1.1 to 1.7 in that last run, with all other changes since 2cdebb6, so what is left is
within the noise. Cutting at every product with a vector was rejected unbuilt, since it would slow every model.

## What failed, and wrong guesses

- We expected the cut to be the whole cost. Much was the memo: one rare count put its program first for good, and
  every later step read the mask for that program before it failed.
- The generated half of a critic's batch looked like blank rows, so its mean rested on no record and spoiled the weights.
- A spectral norm's vectors stayed partial for ever, since they are multiplied by weights and never updated.
- Weights restored from a version 1 save have no role, and would not leave after one step on a single record. Only a
  test on labels that 2cdebb6 really wrote showed it.
- Writes by index moved records between rows unnoticed. 16 of 3,000 contrived programs hid a record from a withdrawal;
  after the fix none of 6,000 programs did.

## What is left

`test_random_programs.py` changes each record in turn to see which move each released element. In 3,000 ordinary
programs, five released a sum over 9 records that was counted as 10 or 11, after the order of rows had been lost. One
released a sum for each record of an input's gradient, through a buffer whose record axis was guessed wrongly. A mask is
not counted where a record has several rows, nor is `ignore_index`.

The tests of deliberate attacks went with the rules that they pinned. They are in 2cdebb6, as `test_attacks.py`,
`test_soundness.py`, `test_layer_soundness.py` and `test_table.py`.
