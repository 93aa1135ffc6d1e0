# A loop over the columns gave an outlier's row

**How it showed.** The known issues listed column maxima that are taken one by one, and a central quantile in which all columns but one are one patient's.

**Cause.** Each call saw only [its own column](order-statistics.md). The rule for quantiles asked for the same record in every column.

**Fix.** A column is a view of its table, so the rule reads up to 64 of that table's columns. The extreme stays if its record alone has that of most of them, and of five at least.
It may still scale other records. Only raw values are judged, since one record often leads all of a layer's outputs. Quantiles use the same bound.
`tests/gate/test_groups_and_extremes.py` shows both.

**Cost.** One harmless request is refused with the loop. In a table of 128 records by 20 columns whose logarithms correlate at 0.8, the minima were refused,
while the maxima and medians left. With independent columns all left. Times were not measured.

**Limit.** A column that is copied first, or is a field of its own, has no table to read. That would take a lasting count at the gate. `tests/known_bugs/test_aggregates.py` has it.
