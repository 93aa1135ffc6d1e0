# Sums by group and parameters for each patient released records

**How it showed.** Under an aggregates grant, `group_sums_release_one_patient` got a class of one patient from honest class means.
`per_patient_parameters_release_each_record` got all 64 records from one step on an embedding.

**Cause.** Only `one_hot` in a matrix product counted as groups, and only `mul`, `where` and `masked_fill` as masks. The gradient of a
lookup always counted as a sum over the batch, and an optimizer folded a small batch's gradient into weights whatever its axes.

**Fix.** `labels/groups.py` reads any raw or chosen factor that has an axis of its own beside the records', and counts each group. If one
is small, the records lie along that axis too, so a sum over everything still leaves. `addcmul` is a product and then a sum.
`lerp` and `baddbmm` count their masks, and `diag_embed` puts the records on both axes. A label now knows its dataset's size, and a lookup's
gradient stays a value for each record if the table has more rows than the dataset can fill. That includes a one-hot matrix that was
made from row numbers, whose values are read.
`tests/gate/test_groups_and_extremes.py` shows it, for seven kinds of lookup and batches of 1 to 96.

**Failed tries.** Counting a lookup's groups within each batch would refuse every class embedding, whose groups fill over many batches.
Taking every `one_hot` of an `argmax` for groups refused MONAI's VQ-VAE, so only one class for each record counts.

**Cost.** `x.T @ x` reads `x` once more, and is refused if a column has 1 to 9 records that are not zero. With batches under
`min_records`, the other weights of a model with such a table may be refused too. The time was not measured.

**Limit.** Labels keep no count for each row across batches. So a rare class in a small table passes unless one batch is the whole
dataset (`tests/known_bugs/test_aggregates.py`). A count for each row would have to hold the table back until every class had enough
records, so no class embedding could be averaged at each step. It would not end the leak either: an ordinary classifier's row for a rare class
shows that patient's features in the same way.
