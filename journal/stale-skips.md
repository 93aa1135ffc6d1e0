# Skipped calls missed changes that no guard saw

| Script | Cause | Fix |
|---|---|---|
| `skipped_call_ignores_patched_layer_call`, `skipped_call_ignores_patched_operator` | A fingerprint left out a library class's methods that had not run, but Python calls special methods unnamed | It has the name of every method |
| `skipped_call_ignores_opt_einsum_switch` | Only globals of listed code were guarded, and `einsum` imports its switch | The switch is part of a case's key. What listed code names in a module that it imports is guarded, and so are the truth values in its helpers' globals |
| `skipped_call_misses_error_of_a_stale_view` | PyTorch refuses a view made under `no_grad` once its trained base is written | Such a view is outside the closed set |

`tests/plans/test_closed_set.py` has a case for each.
