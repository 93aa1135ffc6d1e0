"""The rule for each family of operations. One that is not listed keeps its records apart."""

import re

from farpoint.site.policy.labels import arithmetic, indexing, joining
from farpoint.site.policy.labels.arithmetic import (
    RuleFunction,
    broadcasting,
    layer,
    product,
    without_rule,
)
from farpoint.site.policy.labels.label import Role
from farpoint.wire import allow_list


def family_of(packet: str) -> str:
    packet = packet.removeprefix("_foreach_")
    return packet if packet.endswith("__") else packet.removesuffix("_")


_READING: list[tuple[str, RuleFunction]] = [
    ("index _unsafe_index index_select masked_select", indexing.index),
    ("index_put _index_put_impl _unsafe_index_put", indexing.index_put),
    ("index_add index_copy index_fill", indexing.index_put),
]

_ELEMENTWISE_LOSSES = (
    *("mse_loss", "smooth_l1_loss", "huber_loss", "soft_margin_loss"),
    "binary_cross_entropy",
)

_TABLE: list[tuple[str, RuleFunction]] = [
    # Later rows win, so the general ones come first.
    (" ".join(allow_list.LINEAR_ALGEBRA), arithmetic.matrices),
    (" ".join(map(family_of, allow_list.ELEMENTWISE)), arithmetic.elementwise),
    (" ".join(allow_list.LAYERS | allow_list.LOSSES), layer()),
    (" ".join(name for name in allow_list.REARRANGING if re.match("re.*_pad", name)), layer()),
    ("pixel_shuffle pixel_unshuffle channel_shuffle im2col col2im", layer()),
    ("log_sigmoid_forward log_sigmoid_backward", arithmetic.elementwise),
    ("_prelu_kernel _prelu_kernel_backward lift_fresh_copy alias_copy", arithmetic.elementwise),
    ("addcmul addcdiv", arithmetic.multiply_add),
    ("copy fill", arithmetic.overwrite),
    # Factories and noise.
    (" ".join(allow_list.FILLED_FACTORIES | allow_list.FACTORIES) + " zero", arithmetic.constant),
    ("rand rand_like randn randn_like randint randint_like random uniform", arithmetic.noise),
    ("normal log_normal bernoulli poisson cauchy exponential geometric", arithmetic.noise),
    ("native_dropout randperm", arithmetic.noise),
    ("multinomial", arithmetic.sample),
    # Reductions and scans.
    ("sum nansum prod mean var std var_mean std_mean logsumexp", arithmetic.summation),
    ("all any _is_all_true _is_any_true count_nonzero argmax argmin", arithmetic.reduction),
    ("powsum linalg__powsum", arithmetic.summation),
    ("norm linalg_vector_norm", arithmetic.norm),
    ("max min amax amin aminmax median nanmedian kthvalue mode", arithmetic.extreme),
    ("histc histogram trace dist", arithmetic.total),
    ("linalg_lstsq", arithmetic.least_squares),
    ("_unique _unique2 unique_consecutive", arithmetic.unique),
    ("_softmax _safe_softmax _log_softmax cumsum cumprod", arithmetic.scan),
    ("logcumsumexp _logcumsumexp", arithmetic.scan),
    ("sort", arithmetic.sort),
    ("searchsorted", arithmetic.ranks),
    ("bucketize", arithmetic.buckets),
    # Products.
    ("dot", product("", self="k", tensor="k")),
    ("vdot", product("", self="k", other="k")),
    ("mv", product("i", self="ik", vec="k")),
    ("addmv", product("i", mat="ik", vec="k")),
    ("addr", product("ij", vec1="i", vec2="j")),
    ("mm", product("ij", self="ik", mat2="kj")),
    ("addmm _addmm_activation", product("ij", mat1="ik", mat2="kj")),
    ("bmm", product("bij", self="bik", mat2="bkj")),
    ("baddbmm", product("bij", batch1="bik", batch2="bkj")),
    ("_trilinear", arithmetic.trilinear),
    ("_cdist_forward _euclidean_dist _cdist_backward", arithmetic.distances),
    # Layers whose results sum over the batch.
    ("convolution_backward", arithmetic.convolution_gradient),
    ("native_layer_norm_backward native_group_norm_backward", layer(1, 2)),
    ("embedding_dense_backward _embedding_bag_backward", indexing.embedding_gradient),
    ("_embedding_bag_dense_backward", indexing.embedding_gradient),
    ("mkldnn_rnn_layer_backward", layer(1, 2, 3, 4)),
    ("native_batch_norm _native_batch_norm_legit _batch_norm_with_update", arithmetic.batch_norm),
    ("_native_batch_norm_legit_no_training", arithmetic.batch_norm),
    ("native_batch_norm_backward batch_norm_backward", arithmetic.batch_norm_backward),
    ("multi_margin_loss nll_loss_forward nll_loss2d_forward", arithmetic.loss),
    (" ".join(_ELEMENTWISE_LOSSES), broadcasting(arithmetic.loss, Role.SUMMARY)),
    ("binary_cross_entropy_with_logits", broadcasting(arithmetic.loss, Role.SUMMARY)),
    (" ".join(f"{it}_backward" for it in _ELEMENTWISE_LOSSES), broadcasting(layer(), Role.DATA)),
    ("binomial _standard_gamma_grad _dirichlet_grad", broadcasting(without_rule, Role.DATA)),
    ("rrelu_with_noise_backward", broadcasting(layer(), Role.DATA)),
    # Moving elements.
    ("expand_copy", arithmetic.elementwise),
    ("t_copy transpose_copy permute_copy rot90", arithmetic.transposed),
    ("cat stack", joining.cat),
    ("diag_embed", arithmetic.diagonal),
    ("repeat", joining.repeat),
    ("slice_backward select_backward", joining.into_zeros),
    ("embedding", indexing.embedding),
    ("_embedding_bag _embedding_bag_forward_only", indexing.bags),
    ("masked_scatter", indexing.masked_scatter),
    ("gather", indexing.gather),
    ("scatter scatter_add scatter_reduce", indexing.scatter),
    ("nonzero", indexing.nonzero),
    ("bincount", indexing.bincount),
    *_READING,
    # Optimizers. The others are made of elementwise operations.
    ("_fused_adam _fused_adamw _fused_adagrad _fused_sgd", arithmetic.fused_update),
]

_IN_PLACE = (
    "flip roll constant_pad_nd tril triu narrow_copy slice_copy slice_scatter unfold_copy "
    "split_with_sizes_copy unfold_backward native_channel_shuffle topk cummax cummin renorm isin "
    "_softmax_backward_data _log_softmax_backward_data _fft_c2c _fft_c2r _fft_r2c linalg_cross "
    "rrelu_with_noise _standard_gamma _sample_dirichlet embedding_renorm "
    "_amp_foreach_non_finite_check_and_unscale"
)
"""These leave each axis where it was."""

RULES: dict[str, RuleFunction] = {name: rule for names, rule in _TABLE for name in names.split()}
READS_VALUES = frozenset(name for names, _ in _READING for name in names.split())
"""These mostly read their indices. Other rules read a mask or an index only now and then."""


def rule_of(family: str) -> RuleFunction:
    """An operation that is not listed may have put its records on any axis that fits them."""
    if family in _IN_PLACE.split():
        return without_rule
    return RULES.get(family, arithmetic.moving_axes)
