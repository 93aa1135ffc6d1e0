# The checks of terms and classes released some records and refused ordinary work

**How it showed.** A tester of the [checks](terms-and-census.md) found all of these before they were released.

| Script | Cause | Fix | Test in `tests/gate/` |
|---|---|---|---|
| `labels-newly_released_records.py` | A counted field was excused from the rule for long tables, although a cohort may hold one patient of a common class. A median was refused only if every column was one patient's | Both are taken back, and so are the allowances for codebooks and for many small feature maps | `test_any_spelling.py`, `test_groups_and_extremes.py` |
| `labels-uint16_mean_refused.py` | `take` has no kernel for the type, and a rule's error counts as a bad call | The sample is taken as bits | `test_any_spelling.py` |
| `labels-common_class_embedding_refused.py` | One set of rare records stood for all of a table's columns, and outlived operations that merge classes | A set for each column, of which a view keeps those that it crosses. A merge voids it | `test_census.py` |
| `labels-batch_totals_and_sparse_training_refused.py` | A batch's uneven sum had records along an axis, which nothing but sums by group could fill, and which spread into the gradients | `labels/uneven.py` fills it from any batch's sum, and treats it as a plain sum where it meets records or a gradient | `test_uneven_sums.py` |
| `labels-checks_pass_the_quota.py` | Whole fields were converted to 64 bits | `labels/pieces.py`. Sums of over 524,288 rows are not read | `test_memory_of_checks.py` |
| `labels-trainer_releases_a_rare_row.py` | Packing with `cat` lost the mark of a table's gradient, which then passed for a small batch's | Joins and partial writes keep the mark | `test_census.py` |
| `labels-rare_class_escapes_the_census.py` | A saved or shared slice was never counted, a mask made a whole column look like a part, and repeated or sampled indices were not judged | Each is counted now | `test_census.py` |

The same tester suspected three more. Terms of float64 beyond the range of float32 all looked like zeros, and columns that share a table were
known only if their ranges rose. Both are fixed, and `test_any_spelling.py` shows them. A dataset that is opened after a withdrawal is counted afresh,
but a save of some of its records keeps the earlier count.

**Failed try.** Leaving out dwarfed terms when a gradient's rows are counted refused a model that picks each series' last step with a one-hot
mask, in batches of four. The author found that by comparing 40 ordinary losses with 0.2.0.

**Cost.** The executor grew by 11 to 27 MiB in the quota script's cases, where it had grown by 54 to 641 MiB. Saving or sharing a part of a field of
classes reads that field once, up to four million elements.

**Limits.** `tests/known_bugs/test_aggregates.py` has these.

- Dummy columns for several categories at once, which the last script still shows. They are made as a bag of words is, whose rare words must pass.
- A rare class that survives a merge in each batch, as in `g[rows] > 2`. The site would have to repeat the merge on the whole column to tell it
  from a band of ages.
- A class that is common in the dataset and rare among the records that are trained on. The site does not know which batches are still to come.
