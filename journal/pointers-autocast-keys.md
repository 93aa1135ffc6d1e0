# Autocast did not reach composites, custom code or its older switch

`pointers/inference_mode_switches_autocast_off_inside_composites` and `pointers/custom_op_ignores_autocast_and_its_cpu_kernel` ran
bodies inside a handler, where PyTorch has excluded autocast's keys. `pointers/custom_fwd_does_not_cast_pointers` and
`pointers/legacy_and_scripted_autocast_stay_in_float32` named the CPU's device type, which left pointers out.

A body now runs with the keys that its caller had. The CPU's kernels and rules of custom operations, `custom_fwd`, the older
switch and TorchScript's casts treat the two device types as one. A rule that is registered inside the block raises.

Tests: `test_autocast.py`. Restoring the keys alone was not enough: a body that switched autocast off still saw its caller's
snapshot, so each call inside a body now counts as a new entry.
