# The extremes of repeated rows left the site

**How it showed.** `extremes_of_repeated_rows_leave_the_site`: `x.amax(0)` was refused, but after `repeat`, `cat`, `stack` or a reshape it
gave the brightest scan, and a save of it outlived that scan's withdrawal. `kthvalue` and `quantile` always passed.

**Cause.** The rule compared the result's size with exactly one row's. A refused extreme also counted as one record, so ten made a total.

**Fix.** `labels/extremes.py` asks what each value of the result spans within a record. Unless that is an image, the result is refused.
The rule covers medians, modes, `kthvalue`, quantiles, norms of infinite order, `scatter_reduce` and running maxima. Such a value holds
all its records and counts as none. `tests/gate/test_groups_and_extremes.py` shows it.

**Cost.** `x.median(0)` and a median scan are refused now.

**Central quantiles.** `tests/gate/honest/` needs `x.quantile(0.5, 0)` of a table, so central quantiles of under 64 columns still leave. Where one
patient was in the middle of every column, that gave this patient's row. The rule for `sort` now reads such a table and remembers the ranks at
which that is so, and a quantile that takes one is refused. It sorts the table a second time.

**False refusals.** The first fix refused each channel's extremes of a short series, running extremes of over four channels, and the quartiles
of 12 records. A short series is now told from repeated rows by its values.

**Many copies.** A review of 0.2.0 found that 64 or more copies on a new axis passed for an image. Such an operand is now read, and refused if each
record has at most four kinds of rows, and the records differ.
`tests/gate/test_any_spelling.py` shows it.

**Limit.** A loop that takes each column's maximum on its own still gets them all, and so may be one patient's row
(`tests/known_bugs/test_aggregates.py`). Each call is the one that a cohort's table needs for its oldest patient, and each result can be fetched
before the next exists, so no label can tell them apart. It would take a lasting count for each researcher and record at the gate.
