# Rules for spellings let other spellings release one patient

**How it showed.** After the fixes for `group_sums_release_one_patient` and `per_patient_parameters_release_each_record`, three expected failures
remained: a rare class's row of an embedding, dummy columns among features, and sums by group added up one record at a time. A review of 0.2.0 added
joined masked copies, a softmax of a masked constant, `triu`, `xlogy`, a one-hot matrix times a table, a group mask times repeated records and a
computed index. The author, while probing about 95 more, found fillings other than zero, dwarfed weights, dummy channels of a convolution,
a parameter times a rare flag, a second index, and `index_add` of single records. No script showed these.

**Cause.** A mask or a group was recognised by the call that applied it, and a table by its length.

**Fix.** Two checks go by values.

- `labels/terms.py` reads the terms of every sum or product over records that is no gradient and gives five or more values, and counts the records that
  show in each element. A sum in which none shows is marked, so that it hides nothing that is added to it.
- `labels/census.py` counts the classes of any storage with a row for each of the dataset's records, once for each label. The rare records stay in the
  labels of batches. A gradient that gives them a row of their own stays at the site.

`ignore_index` blanks the records that it leaves out, a field that serves as an embedding table is indexed, and any protected index counts, however it
was computed. `tests/gate/test_any_spelling.py` shows all of it, op by op, and the tables and one sum in plans too.

**Failed tries.** Calling every sum of zeros a sum of no records refused a count of missing values that ended in a short batch. Calling a record exposed if it is
alone in any element refused the mean of sparse images.

**Rejected unbuilt.** Asking for 10 records in every element would refuse the mean of a ReLU's output over 12. Judging gradients by their terms would refuse
ordinary networks at random, and would cut every training block at each layer. A list of records for each row of the weights would hold back a gradient that
is averaged at every step, and every language model for good.

**Still refused, since they are not safe.** `x.T @ x` with a rare column holds those patients' rows, and `lstsq` their residuals. A logit of a batch of one is
a value of one record. Time steps from the CPU cannot be told from patients' numbers. A codebook of 10 or more rows with one code for each record passes
only if the dataset has 10 records a row.

**Cost.** These are the best of 7, in each of two runs on a local cluster and a busy machine, for a field of 4,096 by 256.

| Work | 0.2.0 | Now |
|---|---|---|
| A planned step of a small classifier on 32 records | 0.34 to 0.40 ms | 0.35 to 0.45 ms |
| `x[:32].mean(0)` | 0.08 to 0.10 ms | 0.50 to 0.59 ms |
| `x.mean(0)` | 0.6 to 1.1 ms | 8 to 14 ms |
| `x.T @ x` | 13 to 14 ms | 37 to 40 ms |

A plan's block is cut where it reads terms. A byte for each of up to four million terms is held outside the session's quota while they are counted.
A model with a row for a rare class is refused, and so is an atlas of sparse masks that is added up batch by batch.

**Limits.** `tests/known_bugs/test_aggregates.py` has these.

- A rare word's row, and a unit that one patient turns on. Every language model and ReLU network has them, so refusing them refuses training.
- A rare class that comes from the CPU or is computed batch by batch. The site never sees the whole column, and in one batch common classes look as rare.
- A parameter times a rare flag, in batches of one. Each gradient looks like any other record's, and those that are zero are not read.
- A sum of up to four values under a mask that no rule knows. Its terms are those of a hinge loss that few records miss.
- A covariance or running statistics under such a mask. Centring fills the zeros before the product, and a normalisation's input is a ReLU's output.
