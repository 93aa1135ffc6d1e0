# What `evaluate` and going back left changed

## How it showed

The cache, the first round and `evaluate` at a lost site were known issues of 0.2.0, which the author found. The author found the large array while reading.
A tester of imports found the restored site, and a tester of clients' scripts found the rest.

| Showed as | Cause | Fix |
|---|---|---|
| An entry that `evaluate` added to a `functools.cache` changed later steps | The cache has no method that removes one | It is taken out of the cache's own dict, and the cached objects are set back too. A random entry that a full cache has dropped raises |
| A write to an array of over 64 MiB stayed | It had no copy | A digest finds it, and `evaluate` raises |
| `clients-evaluate_before_fit_changes_training` | Only tensors that a step had written were copied | `named.py` copies those that variables name |
| `clients-going_back_swaps_running_statistics`, `clients-going_back_misses_a_logged_running_total` | A new tensor was paired with a dropped one by its number in the step | They are paired by the variable that holds them, and otherwise by order |
| A fault in the first round left a kept tensor without a value | It had no earlier one | The variables go back to the start too, and the journal says so |
| `clients-going_back_wipes_a_wrapped_optimizer` | Moments went into the wrapper's own state, and the groups came apart | An optimizer with its own `load_state_dict` loads them, and wrapped ones keep their groups |
| `clients-lost_site_small_forms` | Besides the pairing and the makers' hooks: `requires_grad` went back, and a repeated `model()` was not journalled | It goes on, and a repeat names the earlier look |
| `clients-checkpoint_after_a_lost_site_is_refused` | A seed counted once for each open stream | It counts once |
| `clients-ctrl_c_drops_a_report` | The next fit issued a step before it reported the last | It reports first |
| `clients-nan_buffer_replaces_the_good_checkpoint` | Only BatchNorm's buffers were checked | So are all that steps change, for NaN alone |
| `clients-watch_draws_from_the_runs_generator` | The run's generators stayed installed | They are put away |
| `clients-private_runs_side_by_side_overspend` | A site counts passes for a session, and each run counted its own | A run whose pass another has interrupted pays again, or is refused |
| `evaluate` between fits raised for a lost site under `"continue"` | Only `fit` recovered | It leaves the site out |
| `imports-restored_site_ends_a_continuing_run` | The refusal of a returning site's records ended the fit | That site stays out |

Tests: the last ones in `test_own_state.py`, `test_going_back.py`, `test_stopping.py`, `test_privacy.py` and `test_changing_datasets.py`.

## Costs

A run whose steps keep tensors walks its variables at each snapshot. With `watch`, each step swaps the sites' generators. Neither was measured.
