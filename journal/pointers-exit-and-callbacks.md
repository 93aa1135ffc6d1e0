# An exit cut callbacks off, and a callback could stop every future

`pointers/exit_aborts_or_drops_fetch_callbacks` and `pointers/exit_with_unread_fetches_aborts` ended while a daemon thread was
inside PyTorch. `pointers/waiting_for_futures_in_a_callback_hangs` waited on the one thread that completes futures.
`pointers/worker_process_exit_frees_nothing` ended through `multiprocessing`, which skips `atexit`.
`pointers/connect_breaks_backward_in_forked_children` came from autograd starting a thread for the new device.

Futures are completed on one thread and their callbacks run on another, and a close or an exit drains and joins both. An exit also
waits for the collector's round, which can be freeing tensors. A worker closes its sessions as it ends. One backward pass on the
CPU comes before the device is registered.

Tests: `test_exit.py`. Cost: one more thread for each session.
