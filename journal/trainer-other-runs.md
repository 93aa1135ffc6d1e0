# A script got another run's results

## How it showed

The first three were known issues of 0.2.0, which the author found while reading. `trainer/other_pretrained_weights_get_the_first_run_back`
passed, since it accepts a warning. A tester of clients' scripts found the rest.

| Showed as | Cause | Fix |
|---|---|---|
| Other pretrained weights got the first run | Any other trained weights passed for unseeded ones | `unseeded.py` draws the process's numbers again, and finds each tensor among them. Both runs must have drawn it, at one scale |
| So did another seed of the script's generator | The same | The generator must show that it drew its own seed |
| So did another site tensor of over 16 MiB, one of an earlier fit, or one that may not leave | Only small ones were compared, and only at the last step | Each checkpoint adds their digests to the journal. The fingerprint has two sums of one that may not leave |
| `clients-evaluate_answers_with_another_metrics_result` | A metric's fingerprint left out a dict's entries, new paths and site tensors, and all with `check_code=False` | They all count |
| `clients-outer_rate_sweep_gets_the_first_run` | Only inner groups had a digest | So have outer ones |
| `clients-ablation_gets_the_first_run` | A report could leave out its writes, and an optimizer's state had no digest | Only a script that asks `is_catching_up` may leave them out. The state's form is compared |
| `clients-model_before_fit_is_the_trained_one` | A look without its result fell through to the checkpoint's model | It raises |
| `clients-opened_run_has_the_untrained_python_state` | The note about the model's Python looked one level deep | It covers all that the model reaches, and every `evaluate` heeds a loss's state |
| `clients-checkpoint_applies_optimizer_makers_edits_twice` | The trial of the maker edited the template | It gets a copy. A newcomer gets no copy of the makers' hooks |

Tests: `tests/training/test_other_runs.py`. `test_checkpoint_contents.py` opens the checkpoints that 174b1c1 wrote for `journalled.py`. The format is now 3.

## What was rejected

| Option | Why not |
|---|---|
| Asking only whether the process was seeded | A script that loads pretrained weights often sets no seed |
| A tensor's version, or a test of its distribution | A custom initialisation has the version of a load, and a lightly trained layer has the distribution of a new one |
| Hooks on `nn.init` or `load_state_dict` | The model may be older than the import, and many loaders use neither |
| Accepting the next draw of a seeded process | A loop over an ensemble's members looks like a notebook's cell that runs again, and it has bits of its own |

The first search did not find a bias of two values whose weight had been drawn again. Such a bias is now looked for at its layer's default scale.
A tester of the Trainer found that small normal tensors were missed (`trainer-unseeded_small_embedding_no_longer_resumes`). They are now found from four values
on. `trunc_normal_` whose bounds reject draws is still refused.

## Costs

An unseeded script with a checkpoint searches once for each Trainer. On one thread of a loaded machine that took 1.1 s for ResNet-50, and 7 s for
ViT-B/32. It grows with the numbers that the process has drawn. Orthogonal, NumPy's and float64 draws are not recognised, so such a script
needs a seed or `check_code=False`. A chosen seed of 2³² or more cannot be told from none.
