# Signals leaked graphs, overflowed the stack and hid writes

`pointers/signals_in_backward_leak_its_tensors` had a second signal land in the function that was holding back the first.
`pointers/sampling_timer_overflows_held_signals` queued every tick and delivered them recursively.
`pointers/interrupted_write_keeps_its_version` raised after a write was sent, and before PyTorch had counted it.

A signal is now judged by the frame in which the first one landed, and waits once however often it comes. A write that raises is
counted.

Tests: `test_signals.py`. The first script aborted once on a loaded machine, while the guard still had a method in Python and the
extensions were being rebuilt. The cause was not found, and it has not come back in 39 runs since.
