# Moves of modules lost identity, ties and classes

`pointers/module_type_strands_the_optimizer` trained nothing, since only `to` and its like were wrapped.
`pointers/move_unties_shared_buffers_and_views`, `pointers/move_resets_grad_dtype_and_parameter_class` and
`pointers/moved_parameter_loses_its_subclass` moved each tensor by itself, as a new plain one.
`pointers/script_module_stays_put_when_moved` and `pointers/jit_load_gives_empty_weights` went through C++ that knows nothing of
pointers.

`_apply` itself is now wrapped, and shared bytes move once. Subclasses of `Parameter`, hooks on accumulators and `jit.load` at a
site are refused before anything moves. A move under the profiler names its cause.

Tests: `test_moves.py`, `test_combinations.py`. Buffers do not keep their identity: one that two replicas were both given would
follow the last of them.
