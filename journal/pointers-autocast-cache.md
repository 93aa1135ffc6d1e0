# Autocast's cached casts lost gradients, or gave other bits

`pointers/autocast_loses_gradients_after_no_grad` and `pointers/autocast_loses_gradients_after_reentrant_checkpoint` left weights
untrained: a cast made without a graph was cached and used again. `pointers/autocast_uses_old_weights_in_inference_mode` used the
cache where the CPU does not. `pointers/autocast_in_two_threads_gives_other_bits` had a cache for each thread, where the CPU has
one. `pointers/autocast_gradient_of_a_moved_view_differs` cached the copy of a view, which on the CPU is still a view and is not
cached.

Casts are now made under `enable_grad`, shared by threads, and not cached in inference mode. A moved view counts as a view, and a
moved leaf as a leaf. A module that moves inside a block drops its casts, which had stayed at the old device or blocked the move.

Tests: `test_autocast.py`. Costs: a weak reference for each upload of a view.

## Copies, repeated moves and fetched views

Found by the author, while reading; they had an expected failure and no script. `_to_copy` gets the same arguments with and without
`copy=True`, so for float32 views and tensors that need a gradient the caller's instruction is read. A copy is then no view, and a
copy of a leaf is cast at each use. Moves of one leaf that are certainly no copies share a cast at each device, unless they have
hooks. A fetched view is made a real view, since the CPU's cache is in C++.

Open: where `copy` is a variable, comes by position or is in `**options`, nothing shows its value, and the call is treated as before.
Wrapping `Tensor.to` would show it, but changes the function that modes and subclasses look up. Moves of a leaf to several devices
have a cast each: sharing one would send gradients from site to site. Raising would refuse ordinary programs over their last bits.
