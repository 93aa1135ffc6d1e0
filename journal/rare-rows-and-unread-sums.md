# Rare categories, and sums whose terms are not read

**How it showed.** The known issues listed these, and [the checks by value](terms-and-census.md) had not tried them.

**Fixed.** A rare category in an `EmbeddingBag` left, since its gradient gets the columns flattened. They are now read as columns. `tests/gate/test_any_spelling.py` shows it.

**Failed tries.** Each closed its expected failure in `tests/known_bugs/test_aggregates.py`, and was dropped.

| Leak | Try | Why it was dropped |
|---|---|---|
| A rare category in batches of under four | Look for columns from two records on | It refused an embedding of three random words a record, in batches of two |
| A rare indicator in a field of features | Count each column of zeros and ones | It refused a classifier on 96 records with 20 flags of 15% each |
| A row for each patient, picked by small drawn batches | Trust four rising draws, not twelve | It refused 11 of 20 embeddings of random time steps |
| Totals over whole images | Read their terms | It refused the Dice loss of a batch of 16 in which 8 have a lesion |
| Classes in over four million elements | Count any field | 64 million took 3.2 s of processor time, in which a rule holds Python's lock |
| Sums of over 524,288 rows | Read any sum | Four million rows of 8 values took 207 MiB outside the quota |

Rare words, and units that one patient turns on, were not tried again.

**False refusals.** Three more have an expected failure now: totals that were centred with each batch's own mean, totals with a batch that is thin along two axes, and a mean of records
that were written into zeros by one index each, which the developer found. Mending them would loosen a rule, so it was not tried.

A tester also released one record through a loss that is weighted by a field, after attention or `cumsum` across the batch, with all other targets ignored
(`g2.py`, `i_att` and `i_cum`). 0.3.0 does the same. No fix was tried, and it has an expected failure.
