# A reduction down the columns of a paged field never ended

**How it showed.** `liveness/paged_deviation_over_many_records_does_not_finish`, `liveness/paged_mean_of_permuted_field_never_ends` and
`liveness/paged_mean_over_two_axes_never_ends`.

**Cause.** These kernels take a few bytes from each of more places than the pager can keep. Each piece was dropped before its next use.

**Fix.** The pager counts the loads of each piece, and raises `QuotaExceeded` at the 49th. So no kernel reads more than 48 times its
operand, and a walk is found within its first column of pieces. Reductions that finish one output at a time (`std`, `var`, norms,
extremes along an axis) run on up to 32 bands of columns, each copied into memory, and give the same bits. So do sums and means over the
leading axes of a contiguous field, cut between the groups of columns that PyTorch adds together.

**Failed try.** With the limit alone, `mean(0)` of 3,000 by 5,000 numbers was refused only after 53 s, on a busy machine.

**Test.** `tests/store/test_column_walks.py`, with one thread and three.

**The fix's own bug.** The limit also refused to save a transposed field of 100 MB, as `liveness/neighbours_kernel_makes_a_save_fail` showed.
A save now reads a span of up to 256 MiB whole. It copies a larger one part by part, and the count begins again for each part.
`tests/store/test_transposed_saves.py` shows both.

**Not done.** Other sums and means are not cut, since a column's order of additions depends on its place among its neighbours.
The script for the permuted mean gets the refusal, which it accepts.

**Reductions over the records and the innermost axis.** A tester of the core found, with `slow.py`, that `sum((2, 0))` and `amax((2, 0))` of
80 MB under a quota of 32 MiB ran for minutes on a busy machine. The reads were bounded, but came a page at a time: 58 passes and 21 s for
2,000 by 100 by 100 numbers. These were thought to read straight through. On a dense operand they now run on bands too. That alone left a
field cast with `float()` at over 70 s, since a narrow band was also fetched page by page. So such a band's slabs are first touched in order.
The script's cases now take 6 to 10 s with one thread and 9 to 18 s with two, on a busy machine. `tests/system/test_paged_runs.py` shows the
passes, and compares the bits.
