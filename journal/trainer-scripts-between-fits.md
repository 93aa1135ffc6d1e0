# Scripts of 9045a69 that could not resume

## How it showed

The author listed these as known issues of 0.2.0. The last is from `python -m history --seed 1 --scene losses`.

| Showed as | Cause | Fix |
|---|---|---|
| Using the run's tensors between fits raised | Only reports were watched | `Witness.Interval` watches the thread until the next fit. It holds the run weakly, and leaves at a plan, at another Trainer, or after 5,000 other instructions |
| A loop that keeps its best model raised, once the checkpoint was full | Its answers had no other place | `shelves.py` keeps them beside the checkpoint |
| A loop that begins at `trainer.step`, and sets a rate or a weight in each epoch, raised | The steps were repeated with the last epoch's values | It still raises, and names two cures. See below |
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

- A checkpoint was refused by the journal of edits, which has since been removed.
- One `model()` differed from the reference. It had been made to go on without a site that was lost between fits, and a model does not show
  its sites. That is the likely cause, though that run's history was not kept. `model()` raises again.

The next run, with the same seed and no change to the test, held all 15 rules.

## What a tester of the Trainer then found

| Script | Cause | Fix |
|---|---|---|
| `trainer-step_decay_resumes_with_the_wrong_rate` | A rate that was lowered from its first value passed if it equalled the checkpoint's, and `beta += x` passed for an assignment | The mechanism is gone |
| `trainer-resumed_report_loses_its_history` | No visible change in a table or a queue counted as no change | Only known kinds of objects and libraries are inert. The one counter allowed is a private one beside a file |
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
