# A checkpoint answered for another metric

The loop over a dict's keys was a known issue, and testers found the rest. Tests: `test_recalled_metrics.py`.

| Showed as | Fix |
|---|---|
| An entry that the metric reached by a loop over keys, by `get` or by `**` was not compared | All entries of a dict count if the code walks it or looks a variable up in it |
| Nor was a slice, a fraction, an `itemgetter`, a deque or a pandas object | Their text is compared |
| A metric's own generator was not compared, and stood still while answers were recalled, so later evaluations drew other numbers | A look keeps a digest of its state before, and its state after |

**Format.** A look has one further field, and its new paths begin with `+`. Earlier checkpoints lack both, and are compared as before. A state takes
up to 10 KB a look.

A tester of the clients then found these. Their tests are in `test_same_run.py`, and each adds a field to a look or a path to its code.

| Showed as | Fix |
|---|---|
| A metric that pools in a list or with `update` pooled nothing, and the script chose another best epoch | `metric_state.py` sees the change, and the saved answer is refused. Setting more of Python's state back was tried earlier, and gave new wrong results |
| A look that was left out gave its answer to the next one, after an edit | A look knows the writes before it, and the lines that called it |
| A distribution, `vars(args)`, the environment or autocast had changed | They are compared |

**Costs.** A metric that only counts its calls now needs `check_code=False` to resume. With a checkpoint, `evaluate` searches the metric's objects several more times, which was not measured.

**Open.** A setting that the script changes between fits, and that `loss` reads only in `evaluate()`. Comparing all of `loss` at each look would refuse its logs.
A library's metric that is called, and whose total the script reads, is not seen either.

## What these fixes broke

A tester compared them with 0.3.0.

| Showed as | Cause | Fix |
|---|---|---|
| A new comment swapped two evaluations' answers (`swap`) | A look's place was a line's number, and came before order | It is the line's text, and counts only once the script has asked `is_catching_up` |
| A longer run was refused, since a dict of settings had its length (`c_metric_cfg2`, `c_metric_cfg3`) | A loop over any argument made every dict count whole | Not one that the code uses only by keys that it spells |
| A metric that moves its criterion to the site was refused (`c_metric_to`, `c_metric_alpha`) | A new tensor passed for a new value | Their values are compared, if they may leave |

A getter that takes any key (`c_metric_cfg`), and `reset` and `update` in one call (`c_metric_reset`), stay refused, and 0.3.0 resumed them.
Each looks like a case that got a wrong answer in silence. Both have expected failures.
