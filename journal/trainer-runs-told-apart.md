# More runs that passed for each other

A tester of the clients found all but the last, which a developer found by comparing random coded runs with one machine. Tests: `test_same_run.py`.

| Showed as | Cause | Fix |
|---|---|---|
| A run on another label field got the first run's model | A digest numbers tensors by first use, so two fields of one shape and type were alike | With a checkpoint, each step first uses such fields in the order of their names. A run that an earlier release began does not, and is not protected |
| So did one that put another buffer or `data` into a site's model | Members' tensors had no digests | Those that no step has used are digested before the next step, at the cost of two round trips |
| So did one with another outer optimizer's attribute, or another global hook | No witness sees the outer step, and `is_stock` ignored global hooks | The outer optimizer's maker has a fingerprint, and global hooks make a step's update count |
| A private script made its edit twice | `evaluate` wrote a checkpoint that had the edit, and a journal that lacked it | That journal has the turn so far |
| No saved dataset could be trained on | A save has no record ids | Its rows serve |
| `model()` before the first `fit` was wrong with coded, overlapped means | Its view laid out parameters that the optimizer's maker had frozen | It takes the member's flags |

An outer optimizer with a tensor in an attribute still cannot resume, which is an error and an expected failure.

## What these fixes broke

A tester compared them with 0.3.0. Its checkpoint of a script with a global optimizer hook was refused (`c_global_hook`), so such a run now ignores global hooks, as it did then.
An unseeded script that puts new random weights into a site's model (`c_unseeded_head`) stays refused, since it looks like a sweep over them. So does a private script that
writes, evaluates and then reads (`c_p_clamp`). 0.3.0 resumed both.
