# Losses across records passed as losses of each

`trainer/private_run_drops_class_weights` and `trainer/private_run_accepts_a_cox_loss` spent their budgets, because a trial on
made-up records passed whatever it could not tell. `trainer/summary_gives_a_wrong_cox_loss` was not checked at all.

All three now go through the tracer of `means.py`, and doubt refuses. It also learnt class weights, batch statistics, rolls and
shuffles. A doubted summary runs as one batch, which is right for any metric, or raises if that does not fit. A right loss that cannot
be traced is now refused too.

Tests: `test_means.py`, `test_privacy.py` and `test_evaluation.py`.
