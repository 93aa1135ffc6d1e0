# Group norm's second derivative was wrong with channels last

`pointers/group_norm_second_derivative_is_wrong` was 20 to 83% off, since the gradients of the mean and deviation were dropped.
They are now passed on. `pointers/group_norm_refused_on_strided_tensors` showed with PyTorch 2.14, whose callers no longer pack
the kernel's operands. The client packs them there.

Tests: `test_kernel_paths.py`.
