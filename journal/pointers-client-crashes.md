# Calls that crashed the client or reached another site

`pointers/upload_of_a_tensor_without_memory_crashes` read a null address, and now raises.
`pointers/ldl_solve_corrupts_the_clients_heap` rehearsed LAPACK with pivots of zero, which are now ones. A convolution that leaves
its buffers corrupted the client's heap in its rehearsal, so the layouts of oneDNN's convolutions are now worked out without
running them. `pointers/closed_sessions_device_reaches_another_site` came from reusing indices. An index now stays with its site
while the program holds its device.

Tests: `test_moves.py`, `test_kernel_paths.py`.
