# A collection kept a call from being skipped

`test_the_python_of_plain_steps_is_skipped` failed by chance. A collection during an observed call ran a `gc.callbacks` hook or the
weak references' callbacks of other garbage, and the tracer took them for the function's code. Results were right.

Two callbacks, kept first and last, now pause the tracer for a collection. They stay once a plan has been traced, and cost each
collection four short calls. `tests/plans/test_side_effects.py` shows it.

The client's weak table of moved views also ran its callback inside the function, so no call that moved a view and dropped the copy was
skipped. The tracer lets that callback pass. `test_small_sends_bring_no_large_values_forward` shows it.
