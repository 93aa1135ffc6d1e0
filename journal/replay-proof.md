# Native steps: guess, prove, and decline

## The problem

A replay must give the bits of its calls run one by one. A native loop that computes `a + s * b`
can differ from PyTorch's in whether the multiplication is fused, in the order of a sum, in the sign
of a zero and in which NaN's payload survives. Each depends on how PyTorch was compiled, and the
vector loop and its scalar tail can differ within one kernel.

## The design

- `recipes.py` guesses instructions from a signature, sometimes in several variants.
- `proof.py` runs them beside the real kernel, at the same alignment, and any difference leaves the
  step with its kernel. The kernel runs first, so a false signature never reaches native code.
- At run time an instruction may decline, and the real kernel runs in its place. It declines on any
  NaN result, on an index out of range and on a scalar of 2^53 or more.

Declining settles NaN payloads and errors at once, with no error text or rule written twice. The
other way, weighed on paper only, was to pin each formula's operand order to that of PyTorch's
binary, which would hold for one build alone. The price is that steps whose data has NaNs run at
their kernels' speed (`lent-loops.md` has what that took). With the check for NaN switched off, 16 of 357 random
programs differed, so payloads do matter.

In a tiled chain each tile records how many steps it finished. The kernel then redoes each step on
the whole tensor, and tiles that had passed that step are put back.

## What the first proof missed

"Proof" means comparison on samples, and the first samples were too few. Random programs
(`tests/compiler/random_blocks.py`) found two differences that had passed it:

| Difference | Why the proof missed it | Fix |
|---|---|---|
| `lerp` at weight 1 gives `-0.0` in PyTorch's tail and `+0.0` in its vector loop | It needs one weight, one value and a place in the tail all at once | Formulas are compared on every combination of special values and scalars, once in the vector loop and once on short rows that are all tail. That proof rejected the old `lerp`, which now declines at weight 1 |
| `tanh_backward` with a broadcast operand rounds differently, as if its square were computed before the loop | Ten values of that operand were tried, and for those both roundings agreed | A broadcast operand is native only in formulas that round once |

Both came from rare cases, in 2 of 2,927 and 7 of 3,366 programs. The suite's own 120 programs had
passed, so each now has a test of its own. Products with a side of 1 failed some proofs and passed
others, and were taken out of the recipes. Most came back once the cause was found
([private-sums.md](private-sums.md)).

After the fixes, 18,402 programs of up to 40 calls showed no difference in outputs, inputs, generator
state or the failing step. They ran on 1 to 3 threads, 3,188 of them with PyTorch and MKL held to
AVX2, and 1,773 with PyTorch's unvectorised kernels. Those last fuse no multiplication, and the
proofs duly rejected the formulas that do. No other processor or release of PyTorch was tried.

The random programs also showed that PyTorch itself is not repeatable when an in-place call on
several threads overlaps a strided view of its own destination. It refuses such overlap only for
dense tensors. Those steps stay with their kernels, and the generator no longer makes them.

## More types, broadcasts and products

With float64, bfloat16, broadcasts, pooling and the routines of `own-kernels.md` added,
`python -m tests.compiler.campaign` ran about 45,000 programs on a 32-core AMD EPYC (Zen 5) virtual machine. Some
ran with PyTorch 2.11 and 2.14, with its kernels held to AVX2, and between guard pages. One differed,
and it was the race above again, through a broadcast view: the reference disagreed with itself.

Those programs missed a wrong value, which a review found. In bfloat16 PyTorch rounds a number before it adds it, but not
before it multiplies, and the proof chooses between the two. Every integer that it tried was exact in bfloat16 once it was a
float, and so were the programs', so `x + 257` replayed with other bits (from 2847e2c until 22caa9f). A test now checks that the proof's
scalars tell the roundings apart, and the programs draw scalars of any size. 15,600 more showed no difference.

A product's proof needs more care than a formula's. Two orders of a short sum often give the same bits,
and MKL treats a result's edges apart, so an edge of one element could pass by luck. Our product is
therefore offered only when both sides are multiples of 4. Three more trials make every sum a zero, whose
sign shows how it began. `python -m tests.compiler.random_products` then ran 25,000 shapes on 1 to 8
threads, each on six new sets of data. Our product passed the proof for 75% of them, and none differed.

A proof of a product or a layer runs at full size, on operands of its own that no quota counts. So
those recipes stop at operands of 64 MB. A product of 256 x 1024 x 1024 takes 40 ms to prove.
