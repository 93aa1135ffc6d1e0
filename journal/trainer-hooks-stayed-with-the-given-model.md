# Hooks stayed with the given model

Testers found it. `deepcopy` shares functions, so a hook that named `self` or a parameter went on using the researcher's model on the CPU.
A scalar parameter then never trained, a list of features stayed empty, and `model.training` never changed. The reverse held for a hook that
is an object: each site filled a copy, and `loss` read the empty original.

**Fix.** `held_functions.py` makes such a function anew for each copy, with new cells for just the variables that name the model's parts.
What it cannot rebind is refused. Globals are not rebound, since a function with its own globals would miss the script's later changes.

**Costs.** A hook that only reads a setting through a global `model` worked, and is now refused. Each copy of a model walks its objects once more, which was not measured.
Weak references to the model, and methods of its class that name a global model, are not looked at.

Tests: `test_hooks.py`.
