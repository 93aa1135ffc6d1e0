# Uneven sums and the count of classes still release some records and refuse ordinary work

**How it showed.** A tester of the [second fixes](faults-of-the-census.md) found all of these before they were released. The causes come from
reading. Each open one has a strict expected failure in `tests/known_bugs/test_aggregates.py`.

| Script | What happens | In 0.2.0 | Cause | State |
|---|---|---|---|---|
| `labels2-refused_sum_leaves_through_records.py` | Mean imputation releases the end of the longest series | Leaks too | `uneven.are_features` trusts the next sum over records to hide a value that is the same in every term | Open |
| `labels2-thin_group_plus_scaled_sum.py` | A group of one leaves beside a dwarfed uneven sum | Refused | `uneven.pooled` counts a sum's members whatever its weight | Open |
| `labels2-total_judged_along_one_axis.py` | A total shows one patient's extra leads | Leaks too | `terms._grouped` keeps one axis, for the first exposed record | Open |
| `labels2-average_bits_releases_a_rare_row.py` | `average_bits=8` releases the row of a class of one | Leaks too | Not traced. The mark of a table's gradient is probably lost when values are coded in blocks | Open |
| `labels2-common_classes_still_refused.py` | Embeddings of `day % 7`, or of a stacked table's common column, are refused | Passes | `census.carried` keeps rare records through calls that merge classes, and unites those of a table's columns | Open |
| `labels2-totals_of_batches_still_refused.py` | Incremental, joined, flattened and masked totals of padded series are refused, and so is a model with a running mean of sparse units | Passes | `uneven` pools only in `add`, `lerp` and `stack`, with equal shapes. The model's case was not traced and has no test | Open |

The same tester suspected that a loss on one record leaves if the other targets become -100 through `scatter`, `cat` or `pad`. The tests confirm it.
