# The operation table, and the cost of a checked call

**Problem.** A site runs kernels that a researcher names, beside scans that must not leave. ATen
has operations that read files (`from_file`), print, resize their operands or address a whole
storage, and each release adds more. The heap also needs each result alone in a new storage with
exactly the layout that the client predicted, and op by op there are 2,000 such calls a step.

## What is on the list

`wire/allow_list.py` names 749 operations, which give 1,334 overloads in PyTorch 2.13. Naming an
operation admits its dense CPU overloads, apart from those that only compilers generate and the
`out=` forms of layers, losses and backward kernels. Dropping those two groups took the count from
1,689 to about 1,340 and lost no sample. It also ended a segmentation fault in the harvest itself,
which builds `out=` calls from functional ones.

Of 688 operators in `op_db`, two need a dense kernel that is off the list: `as_strided_copy` and
`as_strided_scatter`, which address the storage behind their operand. All 114 modules and 14 dense
optimizers are covered. Two other samples reach kernels for tensors that are not dense: the zero
tensor in the gradient of `sgn`, and the nested tensor in `nn.Transformer`'s inference path.

The schemas miss two writes. `native_batch_norm` was known. The other was found by comparing
operands after each call: `mkldnn_rnn_layer_backward` overwrites its workspace.

Every harvested call is compared, bit for bit, between a site's inference mode and grad mode with
operands that want gradients. The one known dependence is `mkldnn_rnn_layer`, which gives its
workspace only in grad mode, so the site turns that on when the signature expects a workspace. The
comparison first failed for `_ctc_loss` and `linalg_lstsq` with `gelsy`. The fault was in the
reference: plain PyTorch leaves part of `log_alpha` unwritten, and both agree once its new memory
is zeroed too.

## No old contents

Patching `empty*` alone would have missed `log_alpha`. PyTorch's CPU allocator has a flag that
zeroes all it hands out, which covers kernels' scratch space too. Leaving it on is simplest, but on
4 MB tensors it took `add` from 345 to 543 µs, and a 3D convolution from 13.4 to 14.3 ms. So it is
on for every call except those of kernels listed as filling their results, with no empty operand.
An executor zeroes on all its threads (`tensor-memory.md`).
The mutation campaign (`argument-checks.md`) tests that list with two different junk patterns.

## A site never resizes an operand

An `out=` of the wrong shape makes PyTorch grow the storage or write over the view's neighbours.
Looking afterwards is too late. The first call of such a signature therefore runs on copies of what
it writes, with the generator forked, and is refused if a layout or a storage's size changed. The
second condition came later, when the campaign saw `fft_fftfreq.out` pass the first and still resize.

## Three speeds

Microseconds a call on 32 by 32 tensors, best of nine interleaved rounds, on one core of a shared
Xeon:

| Operation | Checked at every call (54bad00 did only this) | Bare `torch.ops` | Specialised |
|---|---|---|---|
| `add` | 8.6 | 1.35 | 0.90 |
| `mul` by a number | 10.6 | 2.70 | 2.34 |
| `add_` with `alpha` | 3.5 | 1.30 | 1.04 |
| `addmm` | 11.7 | 3.46 | 2.76 |
| `sum` over an axis | 9.7 | 2.42 | 1.50 |
| `tanh_backward`, which has no binding | 9.1 | 1.22 | 1.27 |
| `nll_loss_backward`, which checks its targets | 14.9 | 2.02 | not specialised |

A kernel that fills its results, checks no values and needed no correction gets a generated
function that only checks its scalars' types. Convolutions never do, because PyTorch picks their
backend partly by the thread count, and a kernel is shared by sessions.

A direct binding picks its overload by its own rules: `torch.mul(x, 2)` is `mul.Tensor`, not
`mul.Scalar`. In place of a table of bindings, each candidate is called under a dispatch hook that
stops it before the kernel, and is used only if the overload and all arguments are the same. The
guess was that bindings would be twice as fast. Against the overload's own entry with positional
arguments they gain 1.15 to 1.6 times. Specialising costs about 600 µs, against 40 µs to prepare a
signature, so it waits for the 32nd call; the first version did it at the third.

**Not solved here.** The quota trusts a signature's result layouts. A client that understates them
gets an error, but only after the kernel has allocated.
