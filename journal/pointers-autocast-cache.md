# Autocast's cached casts lost gradients, or gave other bits

`pointers/autocast_loses_gradients_after_no_grad` and `pointers/autocast_loses_gradients_after_reentrant_checkpoint` left weights
untrained: a cast made without a graph was cached and used again. `pointers/autocast_uses_old_weights_in_inference_mode` used the
cache where the CPU does not. `pointers/autocast_in_two_threads_gives_other_bits` had a cache for each thread, where the CPU has
one. `pointers/autocast_gradient_of_a_moved_view_differs` cached the copy of a view, which on the CPU is still a view and is not
cached.

Casts are now made under `enable_grad`, shared by threads, and not cached in inference mode. A moved view counts as a view, and a
moved leaf as a leaf. A module that moves inside a block drops its casts, which had stayed at the old device or blocked the move.

Tests: `test_autocast.py`. Costs: a weak reference for each upload of a view. A view that is moved with `copy=True` cannot be told
from one moved without, so it counts as a view too.

## Copies, repeated moves and fetched views (open; a fix was undone)

Found by the author, while reading. These are cast another number of times than on the CPU, which changes the last bits of gradients.

A try read the caller's bytecode to learn `copy`, and cast a leaf's first move in place of its later ones. A tester of the pointers
showed with `pointers-autocast_swaps_a_move_for_an_earlier_one.py` that a later move then had no gradient, skipped its hooks, and
could compute with old weights. Wrong values are worse than other last bits, so all of it was undone, the reading of bytecode too.
`test_autocast.py` holds those cases, and `tests/known_bugs/test_pointers.py` what is open.
