# What resuming by replay had left out

## How it showed

No script of `trainer/` showed these. About 65 ordinary scripts were killed, resumed and compared with their unbroken runs, and runs that
lost sites and records at random were resumed from a copy of their checkpoint.

| Showed as | Cause | Fix |
|---|---|---|
| A report that read a running total, logged a weight's norm or clamped a weight could not resume, as it could at 9045a69 | Only steps were witnessed | A report is an `Aside`: what it does with the run's tensors is recorded, and dry on resuming |
| A report that a lost site or a withdrawal had cut short ran to its end on resuming, so a plateau counted twice | It was given the answer of its second call | The journal says where it ended |
| `evaluate` twice, an edit, and `evaluate` again gave the third answer in the second place | Equal looks were kept once | Only a model is |
| A loss that counts its calls was some calls behind after a NaN and a resumption | The calls that find the site at fault were not in the journal | `Probed` |
| `evaluate` and `model` raised after resuming, for a model that keeps its last activations | They copied a hollow tensor | It stays where it is, as one that may not leave does |
| `evaluate` advanced a loss that holds a file, and refused one that names a `tqdm` bar | Any object with a file was left alone, and a weak proxy passes for an iterator | Only a library's objects are left alone |
| A checkpoint of format 1 lost a list that a report had changed, and raised if its loss read values or kept tensors | Its saved state was never read | `format_1_state.py` puts it back, and the journal repeats that |
| After passes that were paid for twice, a site could charge more than `Spending` said | The least cost of a sum was checked only in the plan | It is checked before each pass and evaluation |
| Without room for the copy at a fit's start, a withdrawal went back past the script's edits | The older copy stayed | It goes first, and the error says so |
| A fault in a run's first steps left a loss's running mean failed for good, so `test_a_run_outlives_a_site_at_which_its_loss_kept_a_tensor` failed by chance | The run went back to step 0, where that tensor had no value | A first round that leaves tensors is confirmed before the next |
| A replaced tensor did not go back if steps issued different numbers of operations | Its role is its number in the step | Those left over are paired in order, and are hollow if that is unclear |
| A script's edit of an outer optimizer was undone by a site that died between fits | It was loaded although no step was dropped | Its groups stay |
| A sweep over `torch.manual_seed` on one checkpoint got its first run, with a warning | It passed for an unseeded script | Other weights under another chosen seed are refused |

Tests: `test_resuming.py`, `test_going_back.py`, `test_own_state.py`, `test_privacy.py`, and `test_checkpoint_contents.py` with
`format_1/stateful.safetensors`, which 9045a69 wrote for `stateful.py`.

## What was rejected

| Option | Why not |
|---|---|
| Watching the script between fits too | The capture would stay on the thread after the last fit, and keep its plans from replaying |
| A hollow model where the checkpoint had no room for one | `torch.save` would have emptied the user's file before it raised |
| Probing with a yes or no whether a tensor may leave | A yes or no may leave where the tensor may not |
| Refusing all other initial weights and generator states | An unseeded script, or a notebook's cell that is run again, looks the same |
| Raising when `evaluate` adds to an `lru_cache` that is in use | A cache by shape does that harmlessly at every first evaluation |

What these left open was taken up again in [trainer-other-runs](trainer-other-runs.md),
[trainer-scripts-between-fits](trainer-scripts-between-fits.md) and [trainer-undoing](trainer-undoing.md).

## Costs

With a checkpoint, a report's own operations at a site take the client's Python path, and a plan inside a report runs op by op. That was not measured.
