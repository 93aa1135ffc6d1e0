# Argument checks, found by mutation

**Problem.** Below autograd, many kernels are only ever called by PyTorch's own wrappers and
derivatives, and trust their indices and sizes. One crash was known beforehand, in
`max_pool2d_with_indices_backward`. A read out of bounds that does not crash is worse, since it
can copy a neighbouring scan into a tensor that may leave.

## Method

`python -m tests.operations.campaign` harvests up to ten valid calls of each of the 1,334 overloads
from `op_db`, `module_db` and `optim_db`, forward and backward, with a short list of extra calls for
what those miss. It mutates them singly and in pairs: shapes, strides, types, index values, options.

A preloaded allocator puts every operand, result and scratch tensor between inaccessible pages, in
junk. Each call runs twice, over different junk and at opposite ends of its pages. A finding is a
crash, damaged slack, a changed operand that the table does not call written, a moved generator, or
a difference between the two runs. So "crash" below includes stray reads that an ordinary process
would survive. An operation is abandoned after 40 crashes.

## Rounds

| Checks | Scope | Calls | Findings |
|---|---|---|---|
| none | all, 500 mutations each | 623,119 | 2,175 crashes in 104 overloads; junk in results of 15; 114 overloads in all |
| first version | the 616 not elementwise, 1,500 each | 730,584 | 80, in 15 overloads |
| second | the same, 3,000 each | 1,065,714 | 7, in 4 |
| third | the 718 elementwise, 1,500 each | 797,845 | 1: `gelu_backward` does not broadcast |
| fourth | all, 3,000 each | 1,999,761 | 1: `linalg_ldl_solve` broadcasts factors but not pivots |
| fifth | the 616, 3,000 each, new seed | 1,065,714 | none |

The expected faults were there: pooling indices, CTC targets, bag offsets, pivots, the sizes in
every norm's backward pass. These were not expected:

- Strides of 0 are as dangerous as bad indices. Fused optimizers, flash attention, `median`, group
  norm's weight and many `out=` forms walk an expanded operand as a flat array. One general rule
  refuses to write overlapping elements; the reads have rules of their own.
- Integer division checks for zero, but the least integer over -1 raises SIGFPE, in `div`, `lcm`,
  `arange` and the gradient of `smooth_l1_loss` on integers.
- Polynomials such as Legendre's return an indeterminate value for NaN, and `binomial` did not
  finish on it.
- `nll_loss_backward` follows its targets unchecked, so even the reference step has a value check.
  The checked call takes 15 µs, against 2 µs bare.

## Convolutions

Valid convolutions crash too, and no rule could be found for them. `convolution-trials.md` has that.

## Refusing what is valid

A check that is too strict breaks someone's training. In a separate sweep, the checks saw 259,478
calls from the three databases and 166,856 from MONAI and `torch.nn` networks, with autocast and
channels-last. They refused two, both by a rule for 16-bit convolutions that is now gone. The
sweep also removed a check: `op_db` passes `fractional_max_pool2d` samples outside 0 to 1, and the
campaign finds no fault without it.

One operation was dropped rather than checked. `as_strided_scatter` returned bytes from beside its
operand, by design.

## Limits

The campaign runs one thread, allocations up to 16 MB, and operands in separate storages. Overflow
in very large tensors, races between a kernel's threads and aliased operands are not covered, apart
from a rule that indices may not lie in what is written. Memory from plain `malloc` is not
guarded. A crash that remains costs an executor, which the site replaces. Run the campaign again for
each new PyTorch version: the rounds above are for 2.13.0 alone.

That warning came true. PyTorch 2.14 renamed `grad` to `grad_output` in the gradients of `cdist` and
`pdist`. A check passes over a name that a call lacks, so those two went unchecked, and crashed. A
comparison of all schemas in 2.11, 2.13 and 2.14 showed no other renaming. With that mended, 740,000
mutated calls on each of the three found no crash.
