# A refused sum left through a parameter, a layer or a covariance

**How it showed.** The known issues listed all four forms. [The earlier fix](faults-of-uneven-sums.md) had left the first two open.

| Form | Cause | Fix |
|---|---|---|
| A parameter that is fitted to a mean that shows one patient | Beside a gradient, an uneven sum counts as a plain one, so that penalties on sparse units can train | A gradient that meets such a sum of the whole dataset before it has met any records gets `fits_sum`, and passes it to the weights. A penalty's gradient goes back through records, which ends the mark |
| The mean of imputed series after a layer | `repeats_sum` ends at a layer | The weaker `may_repeat` outlives layers. A sum of such rows stays if nearly all share five distinct values |
| A covariance in which one patient has terms | Centring filled the others' zeros | A sum of too few terms has `may_repeat` |
| A mean of rows that one record has overwritten | A write keeps the old rows' count | A record that is written into several rows gives them `may_repeat` |

`tests/gate/test_uneven_sums.py` shows them, with models that must still leave.

**Rejected.** Marking every batch that meets one record would judge `x - x[0]` and buffers that are filled record by record, whose background is shared.
Only writes and `where` are marked.

**Failed try.** At first any batch's uneven sum set the mark. A tester found that this refused a sparse autoencoder whose penalty weighs the units' means by the decoder's norms,
feature matching, and a learnt variance for each feature, although other batches filled those sums.

**Cost.** Such models may still be refused if each batch is the whole dataset. Labels have three more fields, which are left out
unless set, so earlier saves open as they did. Weights that were fitted and saved before have no mark. Times were not measured.

**Limits.** `tests/known_bugs/test_aggregates.py` has these.

- A parameter that is fitted to a cohort's mean, which looks like one batch of many.
- A layer whose output is fitted to the mean. Keeping the mark through products would hold back every generator that is trained by matching the means of sparse features.
- A parameter that is fitted to the series themselves. Its last rows are units that one patient turns on.
- Running statistics of imputed series, whose terms are not read.
