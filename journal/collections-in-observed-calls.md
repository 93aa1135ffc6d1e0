# Collections in observed calls

`test_the_python_of_plain_steps_is_skipped` failed by chance. A collection during an observed call ran a `gc.callbacks` hook or the
weak references' callbacks of other garbage, and the tracer took them for the function's code. Results were right.

**A first fix gave wrong data.** Two callbacks paused the tracer for a collection. What a finalizer then issued, or did to a gradient, was
taken for the call's own work and replayed: 40 finalizers that each added one gave 76. The callbacks also stayed for good, and Python
drops an exception that a signal's handler raises in one. No release had this.

**Fix.** Automatic collections are off while a call is traced and sampled. They come back on as soon as the tracer objects, and after 10 s.
If one comes all the same, the tracer sees its code and the call is not learnt from. A call that finds them off leaves them alone, or it could
turn them off for good just after another thread's call had turned them on. The last four tests of `tests/plans/test_side_effects.py` show it.

**Cost.** During one of a plan's few traced calls `gc.isenabled()` is false, and a `gc.disable()` made just then is undone.

The client's weak table of moved views also ran its callback inside the function, so no call that moved a view and dropped the copy was
skipped. The tracer lets that callback pass. `test_small_sends_bring_no_large_values_forward` shows it.
