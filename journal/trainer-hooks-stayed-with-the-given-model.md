# Hooks stayed with the given model

Testers found it. `deepcopy` shares functions, so a hook that named `self` or a parameter went on using the researcher's model on the CPU.
A scalar parameter then never trained, a list of features stayed empty, and `model.training` never changed. The reverse held for a hook that
is an object: each site filled a copy, and `loss` read the empty original.

**Fix.** `held_functions.py` makes such a function anew for each copy, with new cells for just the variables that name the model's parts.
What it cannot rebind is refused. Globals are not rebound, since a function with its own globals would miss the script's later changes.

**Costs.** A hook that only reads a setting through a global `model` worked, and is now refused. Each copy of a model walks its objects once more, which was not measured.
Weak references to the model, and methods of its class that name a global model, are not looked at.

Tests: `test_hooks.py`.

## What the fix broke

A tester compared it with 0.3.0. These had run rightly there.

| Script | Cause | Now |
|---|---|---|
| `c_is_in` and `c_by_layer` trained as if without the hook. `c_masks` raised `KeyError` | The hook got the copy's parameter, and its set or dict had the given ones as keys | Refused |
| `c_given_penalty` and `c_stale_dict` lost a term. `c_names` raised `KeyError` | The hook wrote to the copy, and `loss` read the given model | Refused, for a metric too |
| `c_given_alpha` and `c_mask_buffer` ignored an edit | The script edited the given model, and the hook read the copy | Refused before and after each `fit`, and in `evaluate` |
| `c_task` was refused | Any object of both a hook and `loss` counted | It runs if the object holds only constants |

Undoing the fix would bring back the silent cases above, so the first three rows stay errors. Not seen: an edit that a report takes back within one `fit`,
an edit of a setting that the hook also assigns, a report that reads the given model, and the second and third rows with `fp.replicate` alone.

**Edits that were still missed.** A later tester trained as if there were no hook after editing a mask under a variable key, a parameter's attribute, a setting behind a
method, and one that was first set between fits (`j.py`). A script's logs in `model.norms` also stayed empty. 0.3.0 had all six right. The check of the given model followed
only names that the hook's own code spells, and passed new ones. It now follows the model's methods, whole dicts and parameters' attributes, and counts what is new. A hook
from outside the model's classes that would fill the model is refused at the start. So all six raise, which is the cost. Running the given model on the CPU between fits can
now be refused too, if its hook collects values. Tests: `test_an_edit_is_refused_however_the_hook_reaches_the_setting` and `test_a_script_s_hook_that_logs_into_the_model_is_refused`.
What a model's own hook logs to `self`, and edits of a hook's object, are still missed in silence, and have expected failures.

A later tester lost every `fill_` of a rate after resuming with `check_code=False` from `trainer.step` (`l.py`, `c_cure_nocheck`), as in 0.3.0. Always loading into the
script's tensor had overwritten rates that scripts assign, so it stays an expected failure.

That change had three faults of its own (`x.py`): it spared a setting that a method also assigns, crashed on a class's tensor, and refused a change to a key that the hook does
not read. All three are fixed, with the case `that_a_method_assigns` and `test_a_setting_that_no_hook_reads_may_change`.
The last of those then missed an entry that is read as an attribute beside a named key (`hooks.py`). Such entries are watched again: `beside_a_named_key`.
