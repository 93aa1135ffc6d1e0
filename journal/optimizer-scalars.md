# An optimizer's scalars at each replay

## The problem

Adam works out its step size in Python, from a step count on the client and a rate that a scheduler changes.
The numbers reach the site as scalars of ordinary operations. A replay needs the same numbers to the last bit,
and the client's counts must stay right. A copy of each optimizer's formulas would drift from PyTorch's, so the
optimizer's own code has to run, within a budget of about 100 µs.

## Options

AdamW with 40 parameters, least of 300 runs on a shared Xeon virtual machine. The first two were trials of a
few lines and have no commit.

| Running `step` on | Time |
|---|---|
| A one-element CPU tensor for each parameter, logged by a dispatch mode | 4,600 µs |
| One such tensor for all the parameters whose counts are equal | 188 µs |
| One stand-in that is no tensor, with the profiler's wrapper skipped, and the 40 real counts updated | 23 µs |

The stand-in logs each method's name and numbers and returns itself. The counts stay real CPU tensors, since
`step += 1` in float32 is part of the result, and are copied to the real state through memory views. So
`state_dict` is right at any time, and a count that the user changes is noticed. If no setting was replaced and
the optimizer has no counts, as with SGD, the last log stands.

## Matching numbers to scalars

The log is not aligned with the recorded calls, which differ with `foreach` and by parameter. They are matched by
their values over several recordings. A scalar that varied must equal one logged number in every recording. A
logged number that never varied may hide in any constant, so a replay requires it to be unchanged; two that were
always equal must stay equal. So a constant rate stays a constant in the site's compiled code, and its first
change, at step 1,000, costs one recording. The sequence of logged names is a guard too: RAdam's branch at its
sixth step, or a weight decay switched on, selects another variant.

## Limits, and faults found

- Only PyTorch's own optimizers get a shadow. Running a stranger's `step` twice could step an inner optimizer or
  draw a random number twice. Their settings are guarded like any other state.
- ASGD keeps `step`, `eta` and `mu` on the parameter's device and reads them in Python, and `load_state_dict`
  moves NAdam's `mu_product` there. A recording brings them to the CPU, where the same kernels give the same
  bits. Adafactor and LBFGS read norms of the weights, so they cannot be replayed.
- The shadow first started at the step's pre-hook. With `step(closure)` there are no gradients yet, so it would
  have covered no parameter, and SGD's rate would have frozen. It now starts after the closure, and the real
  step must have updated the same parameters.
- Muon reports its module as `torch.optim`, unlike the others, and at first went unrecognised. It ran op by op
  under a schedule, which is how a test found it.
