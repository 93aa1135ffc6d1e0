# A reduction down the columns of a paged field never ended

**How it showed.** `liveness/paged_deviation_over_many_records_does_not_finish`, `liveness/paged_mean_of_permuted_field_never_ends` and
`liveness/paged_mean_over_two_axes_never_ends`.

**Cause.** These kernels take a few bytes from each of more places than the pager can keep. Each piece was dropped before its next use.

**Fix.** The pager counts the loads of each piece, and raises `QuotaExceeded` at the 49th. So no kernel reads more than 48 times its
operand, and a walk is found within its first column of pieces. Reductions that finish one output at a time (`std`, `var`, norms,
extremes along an axis) run on up to 32 bands of columns, each copied into memory, and give the same bits.

**Test.** `tests/store/test_column_walks.py`, with one thread and three.

**Not done.** Sums and means are not cut into bands. A column's order of additions depends on its place among its neighbours, so their
bits could change. The two scripts for means now get the refusal, which they accept.
