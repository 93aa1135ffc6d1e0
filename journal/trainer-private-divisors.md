# Private training divided by another number than the loss did

Testers found wrong denominators, and a developer reproduced these two kinds. Tests: `test_what_does_not_fit_is_named_before_anything_is_spent`.

| The loss | What a private run computed | Fix |
|---|---|---|
| Has a term that is summed over the batch, or a penalty divided by its length | The term with its weight changed by the batch's size | `check_scale` repeats made-up records, and refuses a loss that moves |
| Adds a mean over a rare class to a cross-entropy | That mean with a divisor of 1 or 0. The allowance for smoothed labels let any one count pass | Only the count of labels that smoothing makes passes |

The first check is evidence and no proof: it misses a term under 2% of the loss, or under five times the spread of its draws. A run that has a checkpoint is not given it, since its budget is spent.
