# Results had other strides, types or zeros than on the CPU

`pointers/max_pool1d_without_gradients_has_other_strides` and `pointers/masked_select_gradient_loses_channels_last` took PyTorch's
paths for subclasses, and now take the CPU's. `pointers/gradient_through_sgn_is_nan_instead_of_zero` lost the mark of a known zero
in a product, which now keeps it. `pointers/default_dtype_is_ignored_by_isin_and_bucketize` promoted to float32 at the site, and
is now refused.

Tests: `test_kernel_paths.py`.
