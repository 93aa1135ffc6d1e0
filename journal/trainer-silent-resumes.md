# Scripts that resume with another run's results

The author found these while reading. Each was then reproduced by a test in `tests/known_bugs/test_trainer.py`, and each is as wrong in 0.2.0.

| Showed as | Cause | Why it is open |
|---|---|---|
| A sweep over seeds of 2³² or more gets the first run | `unseeded.py` tells a chosen seed from a drawn one by its size | PyTorch keeps no note of having been seeded. Refusing large seeds would refuse every unseeded script |
| An ablation of a report's writes gets the first run, if the script asks `is_catching_up` | Asking lets every report leave out its writes | A write that is gone looks like one under that condition, which the manual asks for |
| A sweep over a protected tensor that `loss` first names after the Trainer is made gets the first run | Sums are taken when the Trainer is made, and checkpoints digest only what may leave | It needs sums at each checkpoint |
| A loop that begins at `trainer.step` loses an edit that was due after the last fit | `loops.py` does not follow every route, such as the environment | The saved steps are the same, so only refusing every such loop would end it |

A fifth suspicion was that a fresh run deletes `PATH.models` when only the checkpoint was moved away. 19d5153 had removed that deletion, and 0.2.0 has no such folder.
`test_a_fresh_run_leaves_the_models_of_a_checkpoint_that_was_moved`, in `tests/training/test_resuming.py`, now covers it.

Six routes of editing, before or after the fit and after one or two epochs, gave the same outcome here as in 0.2.0 in all 24 cases. The edit was lost only if it followed the
first epoch's fit. Otherwise the saved steps differed, and resuming raised.

## What a tester of the Trainer then found

The tests of the fixes are in `tests/training/test_scripts.py`. What is open has an expected failure.

| Script | Cause | Outcome |
|---|---|---|
| `wrapped_optimizer_now_raises` | `Timeline.roots` read tables of hooks that only `Optimizer.__init__` makes | Fixed. They may be absent |
| `changed_metric_gets_the_old_answer` | `values` had stopped counting as a loop over a dict, because of `topk(...).values` | Fixed. A call of it counts. A loop over the keys, in a metric that also spells one, stays open |
| `edit_after_fit_still_lost` | The loop and `loss` had two names for one dict. A script of stages has no loop | Containers are now matched by identity, so a loop that only passes one on is refused too. Stages stay open |
| `loop_that_edits_nothing_is_refused` | Naming a variable counts as editing it | The loop's own reads of plain attributes and entries no longer count. `evaluate(loss)` and reads in a function that it calls stay refused, and 0.2.0 resumed them. Counting only stores would miss edits that calls make |
| `reset_left_out_while_catching_up_now_raises` | Resets are always compared | Open, and 0.2.0 resumed it. Excusing it would give an ablation the first run. The manual says so |
| `look_then_printing_report_now_raises` | After a look has caught up, no report can be repeated | Open, and 0.2.0 resumed it. A report that prints looks like one with state |
| `logged_nan_stops_training` | Every buffer that steps write must stay finite | Open, and 0.2.0 trained on. The check keeps the last good checkpoint |
| `best_model_copy_fails_on_resume` | By the tester's reading, `decoded_model` passes on loose site tensors with their graphs | Open, as in 0.2.0. No fix was tried |

## What has been fixed since

These were known issues. Their tests have moved to `test_scripts.py` and `test_resuming.py`.

| Showed as | Fix |
|---|---|
| A sweep over a late protected tensor | `kept.Sums` adds its sums to each checkpoint's digests, once for each version of the tensor |
| A skipped stage lost its edit | A branch that names `fit`, and that the script has passed by, counts as a loop does. It is refused if it could edit |
| An edit of the environment was lost | It is refused if the loop and training both name the environment |
| A pruned model could not be copied while catching up | The saved answer also has the tensors that are its layers' attributes. They take room, and earlier checkpoints lack them |
| Testers saw the crowd's `stateful` job refused for `loss.calls`, whenever its checkpoint was at the end of a fit | Its loop led to the class of the loss, whose `__call__` names `calls`. That method now counts only if the loop leads to an instance |

Large seeds stay open: the Trainer is imported after a script has seeded, so it cannot see the seed that the process drew.

A tester then found that `if verbose: fit(...) else: fit(...)` passed for a skipped stage (`c_branch`), which 0.3.0 had resumed. A branch with one `fit` no longer counts
if the present call is in its `else`. A skipped stage that only prints the dict that `loss` reads (`c_branch3`) stays refused, as such a loop is.
