# State in the researcher's Python

## How it showed

All in `trainer/`:

- Other weights after resuming: `attribute_of_optimizer_resumes_otherwise`, `event_resumes_otherwise`,
  `lru_cache_that_draws_resumes_otherwise`, `plateau_schedule_in_report_resumes_otherwise`, `resumed_epoch_loop_evaluates_a_later_model`,
  `rate_lowered_by_the_script_is_lowered_twice`, `hook_that_loss_installs_vanishes_on_resuming`, `state_keyed_by_parameter_is_dropped`.
- Going back did harm: `rate_set_between_fits_is_undone_by_evaluate`, `rate_set_by_report_is_lost_with_a_site`,
  `edit_is_applied_to_past_steps_if_state_cannot_be_copied`, `edit_is_applied_to_past_steps_with_a_memory_bank`,
  `model_after_nan_ignores_rates_set_by_report`, `ema_in_an_optimizers_hook_starts_again_at_evaluate`,
  `hidden_states_of_vit_vanish_after_going_back`, `evaluate_crashes_with_kornia_augmentations`,
  `trainer_writes_to_a_dataset_that_loss_only_reads`, `site_returns_where_loss_kept_a_tensor`.
- Lost reports: `report_cut_short_by_a_lost_site_is_dropped`, `stop_at_a_lost_site_keeps_a_later_model`.
- A sweep got its first run: `sweep_over_a_later_phase_gets_the_first_run`, `sweep_over_class_weights_in_the_model_gets_the_first_run`,
  `ablation_of_augmentations_gets_the_first_run_back`, `other_pretrained_weights_get_the_first_run_back`,
  `first_release_checkpoint_of_another_run_is_accepted`.

## Cause

`own_state/` searched Python for state, saved it and set it back, while models and optimizers were built anew. No search is complete.

## Fix

- `client/witness.py` digests what the marked sections of a step issue, records what they read, and learns which storages they keep. In a dry
  block nothing is sent. Plans still skip: a skipped call counts as the watched one that had the same guards.
- `journal.py` lists all that Python went through, dropped steps included. `resuming.py` takes the script through it again, and `looks.py`
  answers `evaluate` and `model`.
- Each step waits for its `report`, so a report never takes training back. `watch` is for logging at full speed.
- Going back keeps the same models and optimizers, and swaps storages under their tensors. Python goes on, and `SiteLost.extra_calls` says how far.
- `untouched.py` still walks objects, but only to undo one `evaluate`.

Tests: `test_resuming.py`, `test_going_back.py`, `test_own_state.py`, `test_privacy.py`, and `test_checkpoint_contents.py` with a file
that 9045a69 wrote for a counting loss.

## What was rejected

| Option | Why not |
|---|---|
| A dispatch mode, as in the prototype | It keeps every plan from skipping |
| A digest of whole steps | A mean's route changes with the links, and a skipped update has numbers that no Python saw |
| Running ahead of a report while steps are skipped | A report can read or set the optimizer, which skipped steps advance |
| Replaying sent operations after a lost site | The mean's operations change with the sites, and a loss that reads would have read other values |
| Refusing other initial weights or generator states | Unseeded scripts could not resume. They get a warning |

A dry step dropped the `SaveGenerator` that the client adds for a state which the script holds, and a later `set_rng_state` failed. It is now sent.

## Costs

An MLP of 13 layers with AdamW, at two sites and 40 ms, averaging every 50 steps, on 32 cores at a load of 30 to 44. Two runs each.

| | 9045a69 | Now |
|---|---|---|
| A step whose Python is skipped | 0.97 to 1.05 ms | 1.21 to 1.44 ms |
| A step of a loss that counts its calls | 16 to 17 ms | 38 to 43 ms, since watched operations take the client's Python path |
| A step with a `report` | 5.2 to 5.3 ms | 54 to 55 ms |
| Resuming at step 2,000, skipped | 0.5 s | 1.3 s |
| Resuming at step 300, counting | 0.3 s | 10 to 11 s |
| The checkpoint of step 2,000 | 285 kB | 378 kB |
