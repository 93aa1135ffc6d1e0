# Gradients that outlast a step

Testers found the first three, and a developer the last. Tests: `test_kept_gradients.py`.

| Showed as | Cause | Fix |
|---|---|---|
| `evaluate` changed a run whose loss has an inner optimizer | That optimizer's `zero_grad` was not undone | `untouched.py` follows and restores `grad` |
| A sweep over the inner optimizer's rate got the first run, and resuming raised `ObjectLost` | A skipped call hides its numbers and the gradients that it leaves | `inner_training.py` keeps such a loss from being skipped |
| An optimizer that accumulates resumed to other weights | No snapshot held the gradients that it had kept | They are a part of the member's state, if there are any |
| A report's backward pass on a site's model was added to the next step | Gradients were cleared only after a step | They are also dropped before one |

**Costs.** A loss with an inner optimizer runs its Python at every step, which was not measured. A checkpoint has a further part, `gradients`, only for an
optimizer that keeps some. An earlier checkpoint whose inner optimizer was skipped may need `check_code=False`, since its digests are those of other steps.

A tester found that a teacher under `no_grad` passed for inner training (`c_speed`). A tensor now counts only if it has a gradient or an optimizer. On a loaded machine
the client's CPU time for a step fell from the tester's 36.8 ms to 2.0 ms, against 1.6 ms without the teacher.
