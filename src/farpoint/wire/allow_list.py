"""The ATen operations that a site runs, by name. A name stands for all its dense CPU overloads.

Adding a name is a security decision: `tests/operations/` must find calls of it and fail to break
it. A name that the installed PyTorch lacks is simply never found.
"""


def _names(text: str) -> frozenset[str]:
    return frozenset(text.split())


def _with_in_place(text: str) -> frozenset[str]:
    return _names(text) | {f"{name}_" for name in text.split()}


ELEMENTWISE = _with_in_place("""
    abs acos acosh add addcdiv addcmul asin asinh atan atan2 atanh bitwise_and bitwise_left_shift
    bitwise_not bitwise_or bitwise_right_shift bitwise_xor ceil celu clamp clamp_max clamp_min
    conj_physical copysign cos cosh deg2rad digamma div elu eq erf erfc erfinv exp exp2 expm1 fill
    floor floor_divide fmod frac gcd ge gelu gt hardsigmoid hardswish hardtanh heaviside hypot i0
    igamma igammac lcm ldexp le leaky_relu lerp lgamma log log10 log1p log2 logical_and logical_not
    logical_or logical_xor logit lt masked_fill mish mul mvlgamma nan_to_num ne neg nextafter
    polygamma pow rad2deg reciprocal relu remainder round rsqrt sgn sigmoid sign silu sin sinc sinh
    sqrt sub tan tanh threshold trunc xlogy
""") | _names("""
    __ilshift__ __irshift__ __lshift__ __rshift__ _conj_physical _to_copy angle clone complex copy_
    elu_backward fmax fmin frexp gelu_backward hardshrink hardshrink_backward hardsigmoid_backward
    hardswish_backward hardtanh_backward isinf isnan isneginf isposinf leaky_relu_backward
    logaddexp logaddexp2 logit_backward maximum minimum mish_backward native_dropout_backward polar
    rsub sigmoid_backward signbit silu_backward softplus softplus_backward softshrink
    softshrink_backward tanh_backward threshold_backward where zero_
    special_airy_ai special_bessel_j0 special_bessel_j1 special_bessel_y0 special_bessel_y1
    special_chebyshev_polynomial_t special_chebyshev_polynomial_u special_chebyshev_polynomial_v
    special_chebyshev_polynomial_w special_entr special_erfcx special_hermite_polynomial_h
    special_hermite_polynomial_he special_i0e special_i1 special_i1e special_laguerre_polynomial_l
    special_legendre_polynomial_p special_log_ndtr special_modified_bessel_i0
    special_modified_bessel_i1 special_modified_bessel_k0 special_modified_bessel_k1 special_ndtri
    special_scaled_modified_bessel_k0 special_scaled_modified_bessel_k1
    special_shifted_chebyshev_polynomial_t special_shifted_chebyshev_polynomial_u
    special_shifted_chebyshev_polynomial_v special_shifted_chebyshev_polynomial_w
    special_spherical_bessel_j0 special_xlog1py special_zeta
""")

FOREACH_ELEMENTWISE = frozenset(
    f"_foreach_{name}"
    for name in _with_in_place("""
        abs acos add addcdiv addcmul asin atan ceil clamp_max clamp_min cos cosh div erf erfc exp
        expm1 floor frac lerp lgamma log log10 log1p log2 maximum minimum mul neg pow reciprocal
        round rsqrt sigmoid sign sin sinh sqrt sub tan tanh trunc
    """)
    | _names("clone copy_ zero_")
)

FOREACH = FOREACH_ELEMENTWISE | _names("_foreach_max _foreach_norm _foreach_powsum")

OPTIMIZERS = _names("""
    _amp_foreach_non_finite_check_and_unscale_ _amp_update_scale_ _fused_adagrad_ _fused_adam_
    _fused_adamw_ _fused_sgd_
""")

FILLED_FACTORIES = _names("""
    full full_like new_full new_ones new_zeros ones ones_like scalar_tensor zeros zeros_like
""")

FACTORIES = _names("""
    arange bartlett_window blackman_window empty empty_like empty_permuted empty_strided eye
    fft_fftfreq fft_rfftfreq hamming_window hann_window kaiser_window linspace logspace new_empty
    new_empty_strided range tril_indices triu_indices
""")

VALUE_DEPENDENT_DRAWS = _names("""
    _sample_dirichlet _standard_gamma binomial poisson rrelu_with_noise rrelu_with_noise_
""")

RANDOM = VALUE_DEPENDENT_DRAWS | _names("""
    bernoulli bernoulli_ cauchy_ exponential_ geometric_ log_normal_ multinomial native_dropout
    normal normal_ rand rand_like randint randint_like randn randn_like random_ randperm uniform_
""")

VALUE_DEPENDENT_SHAPES = _names("""
    _pack_padded_sequence _unique _unique2 bincount linalg_lstsq masked_select nonzero
    unique_consecutive unique_dim unique_dim_consecutive
""")

REDUCTIONS = _with_in_place("cumprod cumsum renorm") | _names("""
    _histogramdd_bin_edges _histogramdd_from_bin_cts _histogramdd_from_bin_tensors _is_all_true
    _is_any_true _log_softmax _log_softmax_backward_data _logcumsumexp _safe_softmax
    _segment_reduce_backward _softmax _softmax_backward_data all amax amin aminmax any argmax
    argmin bucketize count_nonzero cummax cummin dist hash_tensor histc histogram isin kthvalue
    linalg__powsum linalg_vector_norm logcumsumexp logsumexp max mean median min mode nanmedian
    nansum norm prod searchsorted segment_reduce sort std std_mean sum topk trace var var_mean
""")

INDEXING = _with_in_place("""
    index_add index_copy index_fill index_put index_reduce masked_scatter put scatter scatter_add
    scatter_reduce
""") | _names("""
    _embedding_bag _embedding_bag_backward _embedding_bag_dense_backward
    _embedding_bag_forward_only _embedding_bag_per_sample_weights_backward _index_put_impl_
    _unsafe_index _unsafe_index_put _unsafe_masked_index _unsafe_masked_index_put_accumulate
    embedding embedding_dense_backward embedding_renorm_ gather index index_select
    masked_scatter_backward nonzero_static repeat_interleave take
""")

REARRANGING = _with_in_place("tril triu") | _names("""
    _chunk_cat alias_copy block_diag cat channel_shuffle col2im constant_pad_nd
    diag_embed diagonal_backward diagonal_copy diagonal_scatter expand_copy flip im2col
    lift_fresh_copy narrow_copy native_channel_shuffle permute_copy pixel_shuffle pixel_unshuffle
    reflection_pad1d reflection_pad1d_backward reflection_pad2d reflection_pad2d_backward
    reflection_pad3d reflection_pad3d_backward repeat replication_pad1d replication_pad1d_backward
    replication_pad2d replication_pad2d_backward replication_pad3d replication_pad3d_backward roll
    rot90 select_backward select_copy select_scatter slice_backward slice_copy slice_scatter
    split_with_sizes_copy squeeze_copy stack t_copy transpose_copy unbind_copy unfold_backward
    unfold_copy unsqueeze_copy view_copy
""")

LINEAR_ALGEBRA = _with_in_place("addbmm addmm addmv addr baddbmm") | _names("""
    _addmm_activation _cdist_backward _cdist_forward _euclidean_dist _fft_c2c _fft_c2r _fft_r2c
    _linalg_check_errors _linalg_det _linalg_eigh _linalg_eigvals _linalg_slogdet _linalg_solve_ex
    _linalg_svd _pdist_backward _pdist_forward _trilinear bmm cholesky cholesky_inverse
    cholesky_solve dot geqrf linalg_cholesky_ex linalg_cross linalg_eig linalg_householder_product
    linalg_inv_ex linalg_ldl_factor_ex linalg_ldl_solve linalg_lu linalg_lu_factor_ex
    linalg_lu_solve linalg_matrix_exp linalg_pinv linalg_qr linalg_solve_triangular lu_unpack mm mv
    ormqr triangular_solve vdot
""")

LAYERS = _names("""
    _adaptive_avg_pool2d _adaptive_avg_pool2d_backward _adaptive_avg_pool3d
    _adaptive_avg_pool3d_backward _assert_async _batch_norm_with_update _dirichlet_grad
    _native_batch_norm_legit _native_batch_norm_legit_no_training _native_multi_head_attention
    _prelu_kernel _prelu_kernel_backward _scaled_dot_product_flash_attention_for_cpu
    _scaled_dot_product_flash_attention_for_cpu_backward _standard_gamma_grad
    _transformer_encoder_layer_fwd _upsample_bicubic2d_aa _upsample_bicubic2d_aa_backward
    _upsample_bilinear2d_aa _upsample_bilinear2d_aa_backward _upsample_lanczos2d_aa
    _upsample_lanczos2d_aa_backward _upsample_nearest_exact1d _upsample_nearest_exact1d_backward
    _upsample_nearest_exact2d _upsample_nearest_exact2d_backward _upsample_nearest_exact3d
    _upsample_nearest_exact3d_backward _weight_norm_interface _weight_norm_interface_backward
    adaptive_max_pool2d adaptive_max_pool2d_backward adaptive_max_pool3d
    adaptive_max_pool3d_backward affine_grid_generator avg_pool2d avg_pool2d_backward avg_pool3d
    avg_pool3d_backward batch_norm_backward convolution convolution_backward fractional_max_pool2d
    fractional_max_pool2d_backward fractional_max_pool3d fractional_max_pool3d_backward glu
    glu_backward grid_sampler_2d grid_sampler_2d_backward grid_sampler_3d grid_sampler_3d_backward
    log_sigmoid_backward log_sigmoid_forward max_pool2d_with_indices
    max_pool2d_with_indices_backward max_pool3d_with_indices max_pool3d_with_indices_backward
    max_unpool2d max_unpool3d mkldnn_rnn_layer mkldnn_rnn_layer_backward native_batch_norm
    native_batch_norm_backward native_group_norm native_group_norm_backward native_layer_norm
    native_layer_norm_backward rrelu_with_noise_backward upsample_bicubic2d
    upsample_bicubic2d_backward upsample_bilinear2d upsample_bilinear2d_backward upsample_linear1d
    upsample_linear1d_backward upsample_nearest1d upsample_nearest1d_backward upsample_nearest2d
    upsample_nearest2d_backward upsample_nearest3d upsample_nearest3d_backward upsample_trilinear3d
    upsample_trilinear3d_backward
""")

LOSSES = _names("""
    _ctc_loss _ctc_loss_backward binary_cross_entropy binary_cross_entropy_backward
    binary_cross_entropy_with_logits huber_loss huber_loss_backward mse_loss mse_loss_backward
    multi_margin_loss multi_margin_loss_backward multilabel_margin_loss_backward
    multilabel_margin_loss_forward nll_loss2d_backward nll_loss2d_forward nll_loss_backward
    nll_loss_forward smooth_l1_loss smooth_l1_loss_backward soft_margin_loss
    soft_margin_loss_backward
""")

ALLOWED = frozenset().union(
    ELEMENTWISE,
    FOREACH,
    OPTIMIZERS,
    FILLED_FACTORIES,
    FACTORIES,
    RANDOM,
    VALUE_DEPENDENT_SHAPES,
    REDUCTIONS,
    INDEXING,
    REARRANGING,
    LINEAR_ALGEBRA,
    LAYERS,
    LOSSES,
)

FILLS_RESULTS = ELEMENTWISE | FOREACH_ELEMENTWISE | FILLED_FACTORIES
"""Kernels that write every element of their results, which therefore need no zeroing first.

`tests/operations` holds each to that, over types, options, sizes and values together."""

STEADY_LAYOUTS = (
    FILLS_RESULTS
    | FOREACH
    | _names("""
        _log_softmax _log_softmax_backward_data _prelu_kernel _prelu_kernel_backward _safe_softmax
        _softmax _softmax_backward_data addmm all amax amin any argmax argmin avg_pool2d avg_pool3d
        baddbmm bernoulli_ bmm cat constant_pad_nd dot flip gather index index_select
        linalg_vector_norm max max_pool2d_with_indices max_pool2d_with_indices_backward
        max_pool3d_with_indices max_pool3d_with_indices_backward mean min mm mse_loss
        mse_loss_backward mv native_batch_norm native_batch_norm_backward native_group_norm
        native_layer_norm native_layer_norm_backward nll_loss_forward normal_ rand randn
        select_backward slice_backward stack sum uniform_ upsample_nearest2d upsample_nearest3d
    """)
)
"""Kernels whose results' layouts depend on the signature alone. A convolution's also depend on the
thread count, which chooses its library."""

UNBOUNDED_TIME = frozenset(name for name in ELEMENTWISE if "polynomial" in name) | _names("""
    polygamma polygamma_ special_zeta
""")
"""They loop as often as an operand says, so no padding of a private sum could cover them."""

FIXED_SCALARS = _names("arange range")

WITHOUT_OUT = LAYERS | LOSSES | VALUE_DEPENDENT_SHAPES
"""Their `out=` forms would have to resize an operand, or no public function leads to them."""
