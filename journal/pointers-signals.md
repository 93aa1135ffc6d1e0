# Signals leaked graphs, overflowed the stack and hid writes

`pointers/signals_in_backward_leak_its_tensors` had a second signal land in the function that was holding back the first.
`pointers/sampling_timer_overflows_held_signals` queued every tick and delivered them recursively.
`pointers/interrupted_write_keeps_its_version` raised after a write was sent, and before PyTorch had counted it.

A signal is now judged by the frame in which the first one landed, and waits once however often it comes. A write that raises is
counted.

Tests: `test_signals.py`.

The first script once aborted with "terminate called without an active exception". Python ends a daemon thread at exit, which aborts
if the collector is then freeing a tensor, and the interrupted passes leave it many cycles. A program that exits during such a
collection gave that same message in 4 of 6 runs without `Collector.stop`, which came after the abort, and in none of 6 with it.
Test: `test_exit.py`.
