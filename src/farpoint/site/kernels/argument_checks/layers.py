"""Normalisation, attention, recurrent layers and fused optimizers."""

import functools
import math

import torch

from farpoint.site.kernels.argument_checks.arguments import (
    LOW_PRECISION_TYPES,
    Arguments,
    ValueCheck,
    rule,
)
from farpoint.wire.tensors import DTYPES

_LSTM_MODE = 2
_LSTM_GATES = 4


@rule("""
    _batch_norm_with_update _native_batch_norm_legit _native_batch_norm_legit_no_training
    batch_norm_backward native_batch_norm native_batch_norm_backward
""")
def _batch_norm(a: Arguments) -> None:
    a.require(len(a.input.shape) >= 2, "input must have at least 2 dimensions")
    a.not_empty("input")
    channels = (a.input.shape[1],)
    a.shaped("weight bias running_mean running_var", channels)
    a.shaped("grad_out", a.input.shape)
    a.typed("grad_out", a.input.dtype)
    if a.grad_out is not None:
        a.contiguous("weight running_mean running_var save_mean save_invstd save_var")
    both = (a.running_mean is None) == (a.running_var is None)
    a.require(both, "running_mean and running_var must be given together")
    if not (a.training or a.train or a.update or "with_update" in a.operation):
        a.require(a.running_mean is not None, "evaluation needs running statistics")
    elif a.grad_out is not None:
        saved = "save_mean save_var" if a.update else "save_mean save_invstd"
        a.given(saved)
        a.shaped(saved, channels)


@rule("native_layer_norm native_layer_norm_backward")
def _layer_norm(a: Arguments) -> None:
    a.shaped("grad_out", a.input.shape)
    a.typed("grad_out", a.input.dtype)
    a.sized("mean rstd", math.prod(a.input.shape[: -len(a.normalized_shape)]))
    a.contiguous("mean rstd")
    if a.grad_out is not None:
        for name, wanted in zip(("weight", "bias"), a.output_mask[1:], strict=False):
            a.require(a.by_name[name] is not None or not wanted, f"a gradient needs its {name}")


@rule("native_group_norm native_group_norm_backward")
def _group_norm(a: Arguments) -> None:
    shape = a.input.shape
    described = (*shape[:2], math.prod(shape[2:])) == (a.N, a.C, a.HxW)
    a.require(described, "N, C and HxW must describe the input")
    a.require(a.group > 0 and a.C % a.group == 0, "the groups must divide the channels")
    a.shaped("weight bias", (a.C,))
    a.shaped("grad_out", shape)
    a.typed("grad_out", a.input.dtype)
    a.sized("mean rstd", a.N * a.group)
    a.dense("input grad_out")
    a.contiguous("weight bias mean rstd")
    if a.grad_out is not None and a.N:
        a.not_empty("input")


@rule("_weight_norm_interface _weight_norm_interface_backward")
def _weight_norm(a: Arguments) -> None:
    direction = a.v or a.saved_v
    rank = len(direction.shape)
    a.require(rank and a.dim in (0, rank - 1), "dim must be the first or the last")
    a.not_empty("v saved_v")
    a.shaped("grad_w", direction.shape)
    a.sized("g saved_g saved_norms", direction.shape[a.dim])
    a.dense("v g grad_w saved_v saved_g saved_norms")


@rule("rrelu_with_noise rrelu_with_noise_")
def _randomised_relu(a: Arguments) -> None:
    if a.training:
        a.shaped("noise out", a.self.shape)
        a.typed("noise out", a.self.dtype)


@rule("gelu_backward")
def _gelu_backward(a: Arguments) -> None:
    """Unlike its peers, it goes to oneDNN, which does not broadcast."""
    a.shaped("grad_output", a.self.shape)


@rule("_softmax_backward_data _log_softmax_backward_data")
def _softmax_backward(a: Arguments) -> None:
    a.shaped("grad_output", a.output.shape)
    a.typed("grad_output", a.output.dtype)


@rule("""
    _scaled_dot_product_flash_attention_for_cpu
    _scaled_dot_product_flash_attention_for_cpu_backward
""")
def _attention(a: Arguments) -> None:
    a.ranked("query key value", 4)
    a.not_empty("query key value")
    batch, heads, queries, width = a.query.shape
    _, key_heads, keys, _ = a.key.shape
    a.require(heads % key_heads == 0, "the key's heads must divide the query's")
    a.shaped("key value", (batch, key_heads, keys, width))
    a.shaped("grad_out out", a.query.shape)
    a.shaped("logsumexp", (batch, heads, queries))
    a.typed("key value grad_out out", a.query.dtype)
    for name, item in a.present("query key value out"):
        a.require(item.stride[-1] == 1 or width == 1, f"the last stride of {name} must be 1")
    if a.attn_mask is not None:
        a.ranked("attn_mask", 2, 4)
        sizes = zip(a.attn_mask.shape[::-1], (keys, queries, heads, batch), strict=False)
        a.require(all(size in (1, full) for size, full in sizes), "attn_mask must broadcast")


@rule("_native_multi_head_attention _transformer_encoder_layer_fwd")
def _fused_attention(a: Arguments) -> None:
    data, heads = a.query or a.src, a.num_heads if a.query is None else a.num_head
    a.ranked("query src", 3)
    a.not_empty("query")
    a.require(heads > 0 and data.shape[2] == a.embed_dim, "the heads must fit the embedding")
    a.shaped("qkv_weight", (3 * a.embed_dim, a.embed_dim))
    a.shaped("qkv_bias", (3 * a.embed_dim,))
    a.typed("qkv_weight qkv_bias", data.dtype)


@rule("mkldnn_rnn_layer mkldnn_rnn_layer_backward")
def _lstm(a: Arguments) -> ValueCheck | None:
    a.require(a.mode == _LSTM_MODE and not a.batch_sizes, "only an unpacked LSTM is supported")
    a.ranked("input", 3)
    a.typed("input", "float32", *LOW_PRECISION_TYPES)
    a.not_empty("input hx_")
    a.between("num_layers", 1, 1 << 20)
    steps, batch, features = a.input.shape
    hidden, rows = a.hidden_size, _LSTM_GATES * a.hidden_size
    first = 0 if a.workspace is None else 1
    weights = [f"weight{first + number}" for number in range(4)]
    a.shaped(weights[0], (rows, features))
    a.shaped(weights[1], (rows, hidden))
    if a.has_biases:
        a.shaped(" ".join(weights[2:]), (rows,))
    a.shaped("hx_ cx_ cx_tmp hy_ cy_ grad_hy grad_cy", (batch, hidden))
    a.shaped("output grad_output", (steps, batch, hidden))
    packed = " ".join(("input hx_ cx_ cx_tmp output hy_ cy_", *weights))
    a.typed(f"{packed} grad_output grad_hy grad_cy", a.input.dtype)
    a.contiguous(f"{packed} workspace")
    if a.workspace is None:
        return None
    a.typed("workspace", "uint8")
    sizes = (a.input.dtype, steps, batch, features, hidden)
    return lambda call: call.sized("workspace", _lstm_workspace_bytes(*sizes))


@functools.lru_cache(maxsize=1024)
def _lstm_workspace_bytes(dtype: str, steps: int, batch: int, features: int, hidden: int) -> int:
    """Only oneDNN knows, and it tells only by running a layer forward."""
    rows = _LSTM_GATES * hidden
    shapes = [(steps, batch, features), (rows, features), (rows, hidden), (rows,), (rows,)]
    tensors = [torch.zeros(shape, dtype=DTYPES[dtype]) for shape in shapes + 2 * [(batch, hidden)]]
    with torch.enable_grad():
        *_, workspace = torch.ops.aten.mkldnn_rnn_layer(
            *tensors, False, [], _LSTM_MODE, hidden, 1, True, False, False, True
        )
    return int(workspace.numel())


@rule("_fused_adagrad_ _fused_adam_ _fused_adamw_ _fused_sgd_")
def _fused_optimizer(a: Arguments) -> None:
    """These kernels walk each parameter and its state as flat arrays."""
    lists = "self grads exp_avgs exp_avg_sqs max_exp_avg_sqs state_sums momentum_buffer_list"
    for name in lists.split():
        for parameter, item in zip(a.self, a.by_name.get(name, ()), strict=False):
            alike = (item.dtype, item.shape) == (parameter.dtype, parameter.shape)
            a.require(alike and item.is_dense, f"{name} must be dense and match the parameters")
    a.sized("grad_scale found_inf", 1)
