# A loop over the columns gave an outlier's row

**How it showed.** The known issues listed column maxima that are taken one by one, and a central quantile in which all columns but one are one patient's.

**Cause.** Each call saw only [its own column](order-statistics.md). The rule for quantiles asked for the same record in every column.

**Failed try.** A column is a view of its table, so a rule read up to 64 of that table's columns. It refused the extreme if its record alone had that of most of them, and of five
at least. Quantiles got the same bound. That closed both expected failures, and was undone after a tester showed three faults.

- It refused one column's minimum or maximum, and the outer quantiles, in any table of repeated measures, such as weights at eight visits.
- The loop still passed with a cast or a mask on each column, which leaves no table to read.
- The extremes of 60 columns of 100,000 rows took 2.0 s against 0.43 s, on a busy machine.

`tests/gate/test_groups_and_extremes.py` keeps the table of repeated measures.

**State.** Both are open, in `tests/known_bugs/test_aggregates.py`. One request is harmless, so a fix needs a lasting count at the gate.
