# Scripts of 9045a69 that could not resume

## How it showed

The author listed these as known issues of 0.2.0. The last is from `python -m history --seed 1 --scene losses`.

| Showed as | Cause | Fix |
|---|---|---|
| Using the run's tensors between fits raised | Only reports were watched | `Witness.Interval` watches the thread until the next fit. It holds the run weakly, and leaves at a plan, at another Trainer, or after 5,000 other instructions |
| A loop that keeps its best model raised, once the checkpoint was full | Its answers had no other place | `shelves.py` keeps them beside the checkpoint |
| A loop that begins at `trainer.step`, and sets a rate or a weight in each epoch, raised | The steps were repeated with the last epoch's values | `edits.py` journals each fit's edits of plain values, repeats them, and then makes the script's own |
| The rule `trainer` of the fault run was broken | See below | `inert.py` |

Tests: `tests/training/test_scripts.py`, and those of models without room in `test_resuming.py`.

## Why the fault run failed

Its client notes `trainer.step` as the start of a leg, and then notes every event that its report gets. A resumed leg began at step 60, say, and
was then told of steps 1 to 60. The judge never steps its reference back for such an event, so it compared step 1 with step 60.

A report is now given only new events if all of these hold. The script has read `trainer.step` before its first fit. No report of the saved
run changed anything that it reaches, or used the run's tensors. And the report has no means to act on state that compiled code hides: it names no
optimizer, model or mutable object of the loss, sets no outer variable, draws nothing and raises nothing. The fault run's report counts its lines with
`itertools.count`, so showing that a report has no state at all would not have served. A plateau schedule fails the second and third conditions, and is repeated.

The first run after that change broke two rules:

- A checkpoint was refused, because a newcomer's settings had been journalled as the script's edits. They are now left out.
- One `model()` differed from the reference. It had been made to go on without a site that was lost between fits, and a model does not show
  its sites. That is the likely cause, though that run's history was not kept. `model()` raises again.

The next run, with the same seed and no change to the test, held all 15 rules.

## What a tester of the Trainer then found

| Script | Cause | Fix |
|---|---|---|
| `trainer-step_decay_resumes_with_the_wrong_rate` | A rate that was lowered from its first value passed if it equalled the checkpoint's, and `beta += x` passed for an assignment | The first is refused. So is any variable that earlier epochs changed, unless each set it to one value |
| `trainer-resumed_report_loses_its_history` | No visible change in a table or a queue counted as no change | Only known kinds of objects are inert |
| `trainer-metric_with_a_cache_no_longer_resumes` | Recalled looks fill no cache, and `.values` passed for a loop over every dict | Paths that a metric has changed are left out, and only `items` counts |

## What was rejected

| Option | Why not |
|---|---|
| Keeping every fit's tensors, in place of watching | It takes a whole state for each epoch, whether or not the script looks |
| Giving the optimizers the checkpoint's settings when `trainer.step` is read | A script that prints the step, and then begins at its first epoch, would read wrong rates |
| Catching up when `trainer.step` is read | The report is not known yet |
| Marking the script's own numbers, as the optimizers' are marked | The marks would reach its configuration files and loggers |

## Still open

A loop that begins at `trainer.step` can make an edit that changes nothing at step 0, such as setting a counter to 0 or clearing Adam's state. If the
checkpoint is of the end of the first fit, no earlier edit gives it away, and the run goes on without it. A script that only trains for longer looks the same, and
must not be refused. `tests/known_bugs/test_trainer.py` shows it. The first edit that follows a `fit` is lost in the same way, since the script never makes it.

## Costs

With a checkpoint, up to 5,000 operations after each fit take the client's Python path, and each fit walks the variables of the loss and the models twice. Neither was measured.
