# A checkpoint answered for another metric

The loop over a dict's keys was a known issue, and testers found the rest. Tests: `test_recalled_metrics.py`.

| Showed as | Fix |
|---|---|
| An entry that the metric reached by a loop over keys, by `get` or by `**` was not compared | All entries of a dict count if the code walks it or looks a variable up in it |
| Nor was a slice, a fraction, an `itemgetter`, a deque or a pandas object | Their text is compared |
| A metric's own generator was not compared, and stood still while answers were recalled, so later evaluations drew other numbers | A look keeps a digest of its state before, and its state after |

**Format.** A look has one further field, and its new paths begin with `+`. Earlier checkpoints lack both, and are compared as before. A state takes
up to 10 KB a look.

**Open.** A metric's counters and lists still stand still. Setting more of Python's state back was tried, and gave new wrong results. Refusing
would stop every metric that logs. `test_a_metric_that_counts_its_calls_goes_on_counting` is the expected failure.
