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

**Other forms.** A review of about 230 spellings found more. Masks passed through `repeat`, `vdot`, `lstsq`, `lerp` by group, an identity
embedding and writes into zeros. Tables passed if `unique`, `searchsorted` or `bucketize` found their rows, if an index was repeated or one of
two, if the patients lay along the columns, or if the batch was drawn at the site. Drawn numbers count where they rise with the batch's
records, which time steps do not.

The first fix also refused honest work: `x.T @ x` added up over small or sparse batches, sparse features with a weight for each record, one-hot
tokens, and a table of positions when a small batch was as long as its sequences. Now a product's thin groups list their records, and
sums of such products become an aggregate once every group is full. A group that has all of a small batch is not thin.

**Failed tries.** Counting a lookup's groups within each batch would refuse every class embedding, whose groups fill over many batches.
Taking every `one_hot` of an `argmax` for groups refused MONAI's VQ-VAE, so only one class for each record counts.
Marking the gradient of a table's first rows as blended let the gradient of `losses[0]` leave, so it has a mark of its own.

**Cost.** `x.T @ x` reads `x` once more, and is refused if a column has 1 to 9 records that are not zero. With batches under
`min_records`, the other weights of a model with such a table may be refused too. The time was not measured.

**Limit.** These rules knew spellings, and others passed: see [terms-and-census.md](terms-and-census.md).

A second try counted each batch's groups in every table, however small. That holds the rare class back, but it also refuses a table of four
even classes at batches of 12, in `test_a_parameter_with_a_row_for_each_class_leaves`. Listing each row's records, as for sums by
group, would not mend that for a gradient that is sent on at each step. Only a count over the whole dataset tells the two apart, and a rule sees one batch.
