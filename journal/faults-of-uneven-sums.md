# Uneven sums and the count of classes still release some records and refuse ordinary work

**How it showed.** A tester of the [second fixes](faults-of-the-census.md) found all of these before they were released. The causes come from
reading. Each open one has a strict expected failure in `tests/known_bugs/test_aggregates.py`.

| Script | What happens | In 0.2.0 | Cause | State |
|---|---|---|---|---|
| `refused_sum_leaves_through_records.py` | Mean imputation releases the end of the longest series | Leaks too | `uneven.are_features` trusts the next sum over records to hide a value that is the same in every term | Fixed, except for the fitted parameter |
| `thin_group_plus_scaled_sum.py` | A group of one leaves beside a dwarfed uneven sum | Refused | `uneven.pooled` counts a sum's members whatever its weight | Fixed |
| `total_judged_along_one_axis.py` | A total shows one patient's extra leads | Leaks too | `terms._grouped` keeps one axis, for the first exposed record | Fixed |
| `average_bits_releases_a_rare_row.py` | `average_bits=8` releases the row of a class of one | Leaks too | Not traced. The mark of a table's gradient is probably lost when values are coded in blocks | Open |
| `common_classes_still_refused.py` | Embeddings of `day % 7`, or of a stacked table's common column, are refused | Passes | `census.carried` keeps rare records through calls that merge classes, and unites those of a table's columns | Fixed for `stack`, `cat` and `abs` |
| `totals_of_batches_still_refused.py` | Incremental, joined, flattened and masked totals of padded series are refused, and so is a model with a running mean of sparse units | Passes | `uneven` pools only in `add`, `lerp` and `stack`, with equal shapes. The model's case was not traced and has no test | Open |

The same tester suspected that a loss on one record leaves if the other targets become -100 through `scatter`, `cat` or `pad`. The tests confirm it.
The form with `scatter` is fixed, since its result no longer passes for counted classes.

**Fixes.** The tests are in `tests/gate/test_uneven_sums.py` and `tests/gate/test_census.py`.

- Rows that have met an uneven sum carry `repeats_sum` until a layer mixes their elements. Their sum is uneven too, and no batch can fill it.
  The destination of `copy_` no longer counts as an operand.
- An uneven sum fills a mask's group only where it is not dwarfed, and never through `lerp` or `alpha`.
- A batch's sum can be filled only if no record is exposed outside the thin groups along its axis.
- `stack`, `cat` and `abs` keep each column's count.

**Cost.** Totals of values that were centred with their own batch's uneven mean are refused, and so are totals with a batch that is thin along two
axes, even if other batches fill both. A model with a hand-written running variance of `(h - 0.8).relu()` left before and is now refused, at batches of
16 and 32. With a plain ReLU it leaves at 10, 16 and 32. Times were not measured.

**Later work.** See [coded means](rare-row-in-coded-means.md), [ignored targets](ignored-targets.md) and [fitted parameters](refused-sums-through-models.md).

**Not tried then.** To the labels, a parameter that is fitted to an uneven mean looks like a penalty on the means of sparse units, which must pass. Voiding
the count at `remainder` or at a cast would end those refusals, but would release a rare class that the call leaves apart. `average_bits`, the other
totals, and targets from `cat` and `pad` were only recorded.
