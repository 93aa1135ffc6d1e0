# A review of the gate by someone who did not write it

The rules and tests are those of 2cdebb6.
[Labels that guard against accidents only](labels-for-accidents.md) says what replaced them.

## The problem

The rules had been tested by their author, against the cases that the author thought of and against
random programs without layers. The review asked what else gets a record out, through the public
interface, on a local cluster with 96 synthetic records and `min_records=10`.

## What was tried

| Method | Result |
|---|---|
| Reading each rule for a claim that its kernel does not keep | All but three of the programs that leaked, and now are refused |
| 155 one-line attacks on layers, losses, gradients and masks made at the site, each checked by changing one record at a time | The other three, and the limits listed below |
| 4,500 random programs with layers, forward and backward, after the first fixes | No leak |
| 3,000 random programs with masks and several indices added, after the fixes | No leak |
| The attacks under `fp.plan`, and replays with another norm order, `alpha`, offset, upload or index | No leak |
| With a plain grant: shapes, `one_hot`, `equal`, transfers, adoption, the generator, `empty` in a plan | No value left |

`tests/gate/test_attacks.py` keeps 34 programs that leaked. Each is first run on plain tensors, to show
that it gives a record's values, and must then be refused by a site.

## What leaked, and the fix

| Kind | Example | Fix |
|---|---|---|
| A mask gives each record its own place, but had no axis in the rules, so the records passed for summed | `ones.index_put((mask,), x, accumulate=True)` gave **the whole dataset in one fetch**, as did `table[octets, mask]` | A mask beside records on the new axes seals, and a mask may put only one record in a row |
| A stride longer than all the rows was taken modulo their count | The diagonal of an upload that is even along one axis passed for even | Such a view cuts across records |
| An index into a merged axis chose another part of each record | `cat([x, 0 * x])[[0, 97, 98, ...]].sum(0)` | A chosen index must take the same parts of each. Rows that hold different parts of a record are marked, and cannot be sliced |
| Equal recipes hid different steps | `x[0] != x[0].flip(0)` had the recipe of `x[i] != x[i]` | Steps hold axes, order, offsets, types and batch size |
| One record carried into other rows, and then cut off | `x[[0] * 50_000 + others].cumsum(0)[-10:]` | No selection may raise a count that was too low. Mixing within a batch erases the recipe |
| Records met another batch's partial and took its label | `x + p + q`, with five records in each, gave the whole dataset | Sealed |
| Blank rows were not zero | A constant beside them, or `threshold_backward` with blanks as its input | Blanks pass only through operands in which the kernel is linear |
| A kernel does not line operands up as its rule did | `binary_cross_entropy` squeezes; `_foreach_addcmul` takes a scalar for each tensor | No rule for those uses |
| A kernel reads what it has written | `ones[:, 0].sub_(ones[0, 0].expand(96))` passed for even | An aliased operand is even only along rows that it shares with the target |
| A flag outlived a change of type | The high halves of `argsort` passed for a permutation | Positions are `int64` |
| A share kept its strides, but its label described a contiguous copy | A transposed mask came back even along the wrong axis | A strided open value is shared as not even |

Sealing the sixth kind refuses few-shot prototypes over fewer than `min_records` records. None of the
training families needed the old rule. One fix allowed more: the gradient of `scores[mask]` on a merged
axis had been sealed. A block's labels still take 2.1 µs, and a call's 0.67 µs (0.65 before).

## Grants named a dataset, not its records

After a delete and a new import, a new grant opened the old saves, and a reordered import would have
let five patients count as ten. Labels and grants now hold the store's version. The other choice was to
ask the store at each release, which puts the disk on the path of every fetch. The price is that
`import --overwrite` makes old checkpoints unusable. That is the safe side: the usual reason to replace
a dataset is that something in it should not have been there.

## What still leaks

These are in the threat model, and `test_known_limits.py` runs the first three.

- `(x * 0 + 1).cumsum(0) == 1` is a mask by position. The sorted Cox loss needs the same scan, and the
  labels cannot know that a value computed from records is constant.
- One draw of noise is enough, where the threat model had said "enough sums". The rule against thinning
  raw records compares sizes, so `expand` passes it. A stricter one would fall to `x @ eye`, after which
  the same mask is stochastic depth.
- `cat([x[:1] @ eye, x[1:] @ zeros])` is the zero learning rate in another form.
- The length of a `bincount` is a batch's largest value.

## Refusals that stay

- **A model fed `rand_like(scans)`** is open while its loss is. With protected targets its gradient is
  `targetsᵀ @ noise`, and least squares gave all 12 targets of a batch back. Only the message changed.
- **A Cox loss that loops over patients** subtracts one record's score from the others', which is the
  same operation as `x * 0 + x[0]`.
- **Label smoothing with class weights** works on full batches. On a short one, PyTorch's formula needs
  the count of a mask over too few records.

## Wrong guesses

Backward kernels that read an expanded operand as a flat array looked promising, but the argument checks
refuse those layouts. Plans, saves, revocation, expiry and the stop switch held in every test.
