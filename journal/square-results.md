# A square result hid its records along the wrong axis

**How it showed.** `tests/gate/test_table.py` failed on PyTorch 2.11, whose samples include a `binary_cross_entropy_with_logits`
with a weight vector. With a value for each of 32 records as the weight of a 32 by 32 loss, `mean(0)` left the site with all 32 values.
The ordinary mistake `mse_loss(column, row, reduction="none")` did the same. No script showed it. It is so on every release of PyTorch.

**Cause.** A rule that does not know a kernel's axes leaves the records' axis where it was in the first operand that fits. A kernel
that broadcasts or transposes puts it elsewhere, and the guess stood whenever the two axes had the same length.

**Fix.** The elementwise losses, their gradients, `binomial`, `_standard_gamma_grad` and `_dirichlet_grad` broadcast their operands'
labels unless those agree. `addr`, `expand_copy`, `t_copy`, `transpose_copy`, `permute_copy` and `rot90` have rules.
The other copies that change the number of axes, `select_scatter`, `diagonal_scatter`, `take`, `addbmm`, the inverse of one matrix, and a
layer whose weight or bias holds records now put the records on both axes of that length.

**Test.** `tests/gate/test_square_results.py`. Of its first 30 cases 26 failed before, and a probe saw each of the doubted operations leak.

**Cost.** For the doubted operations, the right mean is refused too when the lengths coincide.

**Not taken.** Doubting every axis of equal length in every guess would refuse a batch of 16 matrices of 16 by 16. So the operations
were found by reading the list of those without a rule, and by probing some 55 calls.

**The default.** A review of 0.2.0 pointed out that others remained, such as `linalg.solve` and `put`. So doubt is now the default for an operation without a
rule, and those that leave each axis in place are listed instead. In linear algebra, only records along a batch axis are trusted.
