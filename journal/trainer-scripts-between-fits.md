# Scripts of 9045a69 that could not resume

## How it showed

The author listed these as known issues of 0.2.0. The last is from `python -m history --seed 1 --scene losses`.

| Showed as | Cause | Fix |
|---|---|---|
| Using the run's tensors between fits raised | Only reports were watched | `Witness.Interval` watches the thread until the next fit. It holds the run weakly, and leaves at a plan, at another Trainer, or after 5,000 other instructions |
| A loop that keeps its best model raised, once the checkpoint was full | Its answers had no other place | `shelves.py` keeps them beside the checkpoint |
| A loop that begins at `trainer.step`, and sets a rate or a weight in each epoch, raised | The steps were repeated with the last epoch's values | It still raises, and names two cures. See below |
| The rule `trainer` of the fault run was broken | See below | None. That client must ask `is_catching_up` |

Tests: `tests/training/test_scripts.py`, and those of models without room in `test_resuming.py`.

## Why the fault run failed

Its client notes `trainer.step` as the start of a leg, and then notes every event that its report gets. A resumed leg began at step 60, say, and
was then told of steps 1 to 60. The judge never steps its reference back for such an event, so it compared step 1 with step 60.

It cannot pass unchanged without a silent wrong result. Its report counts its lines with `itertools.count`, so it has state, and nothing tells that from a
patience counter or a table of losses, which must be rebuilt. The Trainer did for a while leave out reports that seemed only to log, and the fault run then
held its 15 rules three times. But a tester showed that such a report lost its history in a table or a queue. With a list of only known objects and libraries,
the run's report was repeated again, and the judge ended with a `KeyError` for a site that an earlier leg had lost. So every report is repeated, as in 0.2.0.

`model()` does not go on without a site that was lost between fits. When it did, one fault run got another model than the reference, probably for that reason.

## What a tester of the Trainer then found

| Script | Cause | Fix |
|---|---|---|
| `trainer-step_decay_resumes_with_the_wrong_rate` | A rate that was lowered from its first value passed if it equalled the checkpoint's, and `beta += x` passed for an assignment | The mechanism is gone |
| `trainer-resumed_report_loses_its_history` | No visible change in a table or a queue counted as no change | Every report is repeated |
| `trainer-ablation_without_warm_up_gets_the_first_run`, `trainer-longer_run_with_a_set_rate_is_refused` | The journal of edits | It is gone |
| `trainer-pruning_sweep_gets_the_first_run` | The script's own operands were no part of an aside's digest, and asking `is_catching_up` turned off the comparison of resets | The work that made them counts, living ones are compared, and resets always are |
| `trainer-metric_with_a_cache_no_longer_resumes` | Recalled looks fill no cache, and `.values` passed for a loop over every dict | Paths that a metric has changed are left out, and only `items` counts |

## What was rejected

| Option | Why not |
|---|---|
| Keeping every fit's tensors, in place of watching | It takes a whole state for each epoch, whether or not the script looks |
| Giving the optimizers the checkpoint's settings when `trainer.step` is read | A script that prints the step, and then begins at its first epoch, would read wrong rates |
| Catching up when `trainer.step` is read | The report is not known yet |
| Marking the script's own numbers, as the optimizers' are marked | The marks would reach its configuration files and loggers |

## Loops that begin at their step

The first fix journalled each fit's edits of plain values, repeated them, and then made the script's own. It cannot be sound. A rate may come from
a variable of the script that the left-out epochs had lowered, and nothing tells that from a rate which is set from the epoch's number. It was removed.

0.2.0 also lost an edit in silence if it changed nothing at step 0, such as resetting a counter, or if it was due after the last fit. `loops.py` now refuses a
first fit past the end of an earlier one, if it is in a loop that has the means to edit. A script that only trains for longer has no such loop, and resumes.
A loop that edits by a way which that search does not follow, such as the environment, is still found only if the saved steps differ.

## Costs

With a checkpoint, up to 5,000 operations after each fit take the client's Python path. That was not measured.
