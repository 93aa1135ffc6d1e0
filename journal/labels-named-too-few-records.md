# Labels named too few records

**How it showed.** `withdrawals/reshaped_save_keeps_a_withdrawn_record`,
`withdrawals/layers_along_the_records_hide_a_withdrawn_record` and `withdrawals/gather_by_a_paged_index_keeps_a_withdrawn_record`.
Changing each record under about 190 operations found three more: a mean of a few records that meets those records, `renorm`, and
class weights. Doing so for every sample of every operation, on every axis, added `cdist`, `glu`'s gradient and the batch
normalisation of a few records.

**Cause.** A view's list of rows was cut at 65,536. Every layer was taken to leave rows in place. A rule got zeros in place of a
paged index.

**Fix.** A cut list also holds every row in the view's reach. A layer keeps rows apart only if it is known to, and the records are
its batch. Every index that a rule reads is read from disk for it. A value of a few records is held by every row that it
meets, and records on an axis that a rule does not name may reach any row.

Random programs of four operations, with each record changed in turn, found one more kind. A batch's extremes, and weights that had seen too few
records, reached other records' rows without being named, so a row of `x / x.amax(0)` outlived the brightest record. They are named now.

**Tests.** `tests/gate/test_named_records.py`, the last test of `tests/gate/test_table.py`, and `test_a_gather_by_a_paged_index_names_the_records_that_it_took` in
`tests/store/test_withdrawal.py`.

**Cost.** Some rows of a recurrent layer's result now go with any record of its batch.
