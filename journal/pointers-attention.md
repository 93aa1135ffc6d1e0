# Attention and dropout took other paths than on the CPU

`pointers/self_attention_on_a_view_has_other_bits` and `pointers/self_attention_on_a_later_batch_has_other_bits` came from a
kernel that asks whether query, key and value are one object, where the site made three. Equal views in one call are now one
object, and the client copies an input that is an equal view but another object.

`pointers/attention_under_vmap_differs` ran the composite's body, which has no fused kernel for a site. The client now asks the
CPU's choice and calls that kernel. Dropout under any `torch.func` transform had the opposite fault: it was fused, where the CPU's
is not.

Tests: `test_kernel_paths.py`. Cost: under `torch.func`, these two calls pass through Python on every device.
