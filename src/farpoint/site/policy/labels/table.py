"""The rule for each family of operations. One that is not listed seals any records it is given."""

from farpoint.site.policy.labels import arithmetic, indexing, layers, rearranging
from farpoint.site.policy.labels.arithmetic import RuleFunction, mixing_last, product
from farpoint.site.policy.labels.layers import layer, per_record
from farpoint.wire import allow_list


def _both_ways(*names: str) -> str:
    return " ".join(f"{name} {name}_backward" for name in names)


def _resampling(axes: int) -> str:
    patterns = "reflection_pad{}d replication_pad{}d upsample_nearest{}d _upsample_nearest_exact{}d"
    return _both_ways(*patterns.replace("{}", str(axes)).split())


def _pooling(axes: int) -> str:
    patterns = (
        "avg_pool{}d _adaptive_avg_pool{}d adaptive_max_pool{}d max_pool{}d_with_indices "
        "fractional_max_pool{}d"
    )
    return f"max_unpool{axes}d " + _both_ways(*patterns.replace("{}", str(axes)).split())


def family_of(packet: str) -> str:
    packet = packet.removeprefix("_foreach_")
    return packet if packet.endswith("__") else packet.removesuffix("_")


_READING: list[tuple[str, RuleFunction]] = [
    ("index _unsafe_index index_select masked_select", indexing.index),
    ("index_put _index_put_impl _unsafe_index_put", indexing.index_put),
    ("index_add index_copy index_fill", indexing.index_put),
    ("nonzero", indexing.nonzero),
]

_TABLE: list[tuple[str, RuleFunction]] = [
    # Later rows win, so the general ones come first.
    (" ".join(map(family_of, allow_list.ELEMENTWISE)), arithmetic.elementwise),
    ("log_sigmoid_forward log_sigmoid_backward", arithmetic.elementwise),
    ("_prelu_kernel _prelu_kernel_backward lift_fresh_copy alias_copy", arithmetic.elementwise),
    ("bucketize", arithmetic.lookup("self")),
    ("isin", arithmetic.lookup("elements")),
    ("copy fill", arithmetic.overwrite),
    # Factories and noise.
    ("zeros zeros_like new_zeros zero empty empty_like empty_permuted", arithmetic.zeros),
    ("empty_strided new_empty new_empty_strided", arithmetic.zeros),
    ("full full_like new_full ones ones_like new_ones scalar_tensor", arithmetic.constant),
    ("rand rand_like randn randn_like randint randint_like random uniform", arithmetic.noise),
    ("normal log_normal bernoulli poisson cauchy exponential geometric", arithmetic.noise),
    ("native_dropout", arithmetic.noise),
    # Reductions and scans.
    ("sum nansum mean prod var std var_mean std_mean logsumexp", arithmetic.reduction),
    ("all any _is_all_true _is_any_true count_nonzero", arithmetic.reduction),
    ("max min amax amin aminmax argmax argmin", arithmetic.selection),
    ("median nanmedian kthvalue mode", arithmetic.selection),
    ("norm linalg_vector_norm powsum linalg__powsum", arithmetic.norm),
    ("histc", arithmetic.histogram),
    ("_softmax _safe_softmax _log_softmax cumsum cumprod", arithmetic.scan),
    ("_softmax_backward_data _log_softmax_backward_data", arithmetic.scan),
    ("logcumsumexp _logcumsumexp", arithmetic.scan),
    ("sort", arithmetic.sort),
    ("topk cummax cummin roll rot90 glu glu_backward", arithmetic.along_dim),
    ("_fft_c2c _fft_c2r _fft_r2c linalg_cross", arithmetic.along_dim),
    # Products.
    ("dot", product("", self="k", tensor="k")),
    ("mv", product("i", self="ik", vec="k")),
    ("addmv", product("i", mat="ik", vec="k")),
    ("mm", product("ij", self="ik", mat2="kj")),
    ("addmm _addmm_activation", product("ij", mat1="ik", mat2="kj")),
    ("bmm", product("bij", self="bik", mat2="bkj")),
    ("baddbmm", product("bij", batch1="bik", batch2="bkj")),
    ("_trilinear", arithmetic.trilinear),
    ("_cdist_forward _euclidean_dist _cdist_backward", arithmetic.distances),
    ("tril triu linalg_inv_ex linalg_cholesky_ex linalg_matrix_exp", mixing_last(2)),
    # Layers.
    ("convolution", layer("n", input="n", weight="", bias="")),
    ("convolution_backward", layer("n", "", grad_output="n", input="n", weight="")),
    ("native_batch_norm _native_batch_norm_legit _batch_norm_with_update", layers.batch_norm),
    ("_native_batch_norm_legit_no_training", layers.batch_norm),
    ("native_batch_norm_backward batch_norm_backward", layers.batch_norm_backward),
    (_both_ways("native_layer_norm"), layers.layer_norm),
    (_both_ways("native_group_norm"), layers.group_norm),
    (_both_ways("_scaled_dot_product_flash_attention_for_cpu"), layers.attention),
    ("_native_multi_head_attention _transformer_encoder_layer_fwd", layers.fused_attention),
    ("embedding embedding_dense_backward", layers.embedding),
    ("mkldnn_rnn_layer", layers.lstm),
    ("mkldnn_rnn_layer_backward", layers.lstm_backward),
    # Pooling, resampling and padding.
    *((_pooling(axes), mixing_last(axes)) for axes in (2, 3)),
    *((_resampling(axes), mixing_last(axes)) for axes in (1, 2, 3)),
    (_both_ways("upsample_linear1d"), mixing_last(1)),
    (_both_ways("upsample_bilinear2d", "_upsample_bilinear2d_aa"), mixing_last(2)),
    (_both_ways("upsample_bicubic2d", "_upsample_bicubic2d_aa"), mixing_last(2)),
    (_both_ways("_upsample_lanczos2d_aa"), mixing_last(2)),
    (_both_ways("upsample_trilinear3d"), mixing_last(3)),
    ("pixel_shuffle pixel_unshuffle", mixing_last(3)),
    ("im2col", mixing_last(2)),
    ("col2im", mixing_last(3)),
    ("channel_shuffle native_channel_shuffle", per_record("n", self="n")),
    ("affine_grid_generator", per_record("n", theta="n")),
    (
        _both_ways("grid_sampler_2d", "grid_sampler_3d"),
        per_record("n", input="n", grid="n", grad_output="n"),
    ),
    # Losses.
    (_both_ways("mse_loss", "smooth_l1_loss", "huber_loss"), layers.pointwise_loss),
    (_both_ways("soft_margin_loss", "binary_cross_entropy"), layers.pointwise_loss),
    ("binary_cross_entropy_with_logits", layers.pointwise_loss),
    ("nll_loss_forward nll_loss_backward", layers.class_loss),
    ("nll_loss2d_forward nll_loss2d_backward", layers.class_loss),
    (_both_ways("multi_margin_loss"), layers.class_loss),
    # Moving elements.
    ("cat stack", rearranging.cat),
    ("flip", rearranging.flip),
    ("repeat", rearranging.repeat),
    ("constant_pad_nd", rearranging.pad),
    ("slice_backward select_backward", rearranging.into_zeros),
    ("slice_scatter select_scatter", rearranging.scatter_slice),
    ("unfold_backward", rearranging.unfold_backward),
    ("gather", indexing.gather),
    ("scatter scatter_add scatter_reduce", indexing.scatter),
    *_READING,
    # Optimizers. The others are made of elementwise operations.
    ("_fused_adam _fused_adamw _fused_adagrad _fused_sgd", arithmetic.fused_update),
]

_GENERAL = (
    *(arithmetic.elementwise, arithmetic.overwrite, arithmetic.zeros, arithmetic.constant),
    *(
        arithmetic.reduction,
        arithmetic.norm,
        arithmetic.scan,
        arithmetic.noise,
        layers.pointwise_loss,
    ),
)

RULES: dict[str, RuleFunction] = {name: rule for names, rule in _TABLE for name in names.split()}
TAKES_PAIRS = frozenset(
    {name for name, rule in RULES.items() if rule in _GENERAL}
    | {"mm", "addmm", "mv", "addmv", "_cdist_backward"}
)
"""The only families whose operands may have two record axes, as a matrix of risk sets has."""
READS_VALUES = frozenset(name for names, _ in _READING for name in names.split())
