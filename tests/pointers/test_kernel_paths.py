"""Kernels whose path depends on their operands' layouts, identity or values."""

import itertools
import subprocess
import sys

import pytest
import torch
import torch.nn.functional as F
from torch import nn

import farpoint as fp
from tests.coverage.comparison import gradients

LAYOUTS = [torch.contiguous_format, torch.channels_last]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_gradient_penalty_through_group_norm(matches, layout):
    def program(device):
        layers = nn.Conv2d(3, 8, 3), nn.GroupNorm(2, 8), nn.SiLU(), nn.Conv2d(8, 1, 3)
        critic = nn.Sequential(*layers).to(device, memory_format=layout)
        x = torch.randn(4, 3, 8, 8).to(device, memory_format=layout).requires_grad_()
        (slope,) = torch.autograd.grad(critic(x).sum(), x, create_graph=True)
        slope.square().mean().backward()
        return [each.grad for each in critic.parameters()]

    matches(program)


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize(
    "view",
    [lambda x: x, lambda x: x[:, :4], lambda x: x[:, :, 1:-1, 1:-1], lambda x: x.transpose(2, 3)],
)
def test_group_norm_of_a_view_with_a_summed_result(matches, layout, view):
    def program(device):
        x = torch.randn(4, 8, 6, 6).to(device, memory_format=layout).requires_grad_()
        norm = nn.GroupNorm(2, view(x).shape[1]).to(device)
        result = norm(view(x))
        result.sum().backward()
        return result, x.grad, norm.weight.grad

    matches(program)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
def test_ldl_solve(matches, dtype):
    def program(device):
        squares = [torch.randn(size, size, dtype=dtype).to(device) for size in range(2, 40)]
        return [torch.linalg.ldl_solve(*torch.linalg.ldl_factor(it + it.T), it) for it in squares]

    matches(program)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
def test_attention_knows_which_of_its_inputs_are_one_object(matches, dtype):
    def program(device):
        layer = nn.MultiheadAttention(64, 4, batch_first=True).to(device, dtype).eval()
        weights = layer.in_proj_weight, layer.in_proj_bias, *layer.out_proj.parameters()

        @torch.no_grad()
        def attend(x):
            tokens = (x + 1)[2:].transpose(1, 2)
            one, other = tokens, tokens[:]
            apart = torch._native_multi_head_attention(one, other, other, 64, 4, *weights)
            return layer(tokens, tokens, tokens)[0], apart[0]

        run = attend if device.type == "cpu" else fp.plan(attend)
        return [run(torch.randn(10, 64, 16, dtype=dtype).to(device)) for _ in range(6)]

    matches(program)


@pytest.mark.parametrize("learns", [False, True])
def test_max_pool1d_of_a_transposed_input(matches, learns):
    def program(device):
        x = torch.randn(4, 30, 16).to(device).requires_grad_(learns)
        return torch.max_pool1d(x.transpose(1, 2), 2)

    matches(program)


def test_the_gradient_of_masked_select_keeps_channels_last(matches):
    def program(device):
        x = torch.randn(2, 4, 3, 3).to(device, memory_format=torch.channels_last).requires_grad_()
        return torch.autograd.grad(x.masked_select(x[:, :1] > 0).square().sum(), x)

    matches(program)


def test_a_multiple_of_a_known_zero_stays_one(matches):
    def program(device):
        x = torch.tensor([0.0, 1.0, 4.0]).to(device).requires_grad_()
        losses = [torch.add(x.detach(), x.sqrt(), alpha=2) for _ in range(2)]
        return [torch.autograd.grad(each.sum(), x) for each in (losses[0], losses[1].sgn())]

    matches(program)


@pytest.mark.parametrize(
    "search", [torch.isin, torch.searchsorted, lambda values, it: torch.bucketize(it, values)]
)
def test_a_search_that_would_promote_to_another_default_dtype_is_refused(device, search):
    torch.set_default_dtype(torch.bfloat16)
    try:
        with pytest.raises(fp.OperationFailed, match="default dtype"):
            search(torch.arange(1000, 1008, device=device), 1004.5)
    finally:
        torch.set_default_dtype(torch.float32)


def test_a_failed_factorisation_is_a_linalg_error(device):
    with pytest.raises(torch.linalg.LinAlgError) as caught:
        torch.linalg.cholesky(-torch.eye(2, device=device))
    assert isinstance(caught.value, fp.OperationFailed)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("is_transposed", [False, True])
@pytest.mark.parametrize("axes", [1, 2, 3])
def test_a_convolution_s_layouts_are_known_without_running_it(matches, axes, is_transposed, dtype):
    def program(device):
        kind = getattr(nn, f"Conv{'Transpose' * is_transposed}{axes}d")
        results = []
        for channels, size, is_last, learns in itertools.product((1, 4), (3, 5), *[(0, 1)] * 2):
            layer = kind(channels, 4, 3, groups=channels).to(device, dtype)
            layer.weight.requires_grad_(bool(learns))
            x = torch.randn(2, *[size] * axes, channels).to(device, dtype).movedim(-1, 1)
            x = (x if is_last else x.contiguous()).detach().requires_grad_()
            results += [y := layer(x), gradients(y, [x, *layer.parameters()])]
        return results

    matches(program)


FAULTY = """
import contextlib, sys, torch, farpoint as fp
torch.set_num_threads(1)
with contextlib.closing(fp.connect(sys.argv[1])) as session:
    for shapes, dtype, options in [
        ([(1, 16, 130, 16), (64, 16, 1, 16)], torch.bfloat16,
         dict(stride=(40, 16), padding=(1, 0))),
        ([(3, 4, 64, 64), (2, 4, 1, 1)], torch.float32, dict(stride=(2, 1), dilation=(3, 1))),
    ]:
        at = dict(device=session.sites["site-00"].device, memory_format=torch.channels_last)
        x, weight = (torch.ones(it, dtype=dtype).to(**at).requires_grad_() for it in shapes)
        with contextlib.suppress(fp.OperationFailed):
            y = torch.conv2d(x, weight, **options)
            y.backward(torch.ones_like(y))
            weight.grad.cpu()
"""


def test_a_convolution_that_leaves_its_buffers_does_not_harm_the_client(cluster):
    subprocess.run([sys.executable, "-c", FAULTY, cluster.profile()], check=True, timeout=120)


@pytest.mark.parametrize("casts", [False, True])
@pytest.mark.parametrize("form", ["plain", "causal", "masked", "biased", "dropped", "flat"])
def test_attention_under_vmap(matches, form, casts):
    def program(device):
        x = torch.randn(3, 2, 4, 8, 8).to(device).requires_grad_()
        bias = torch.randn(8, 8).to(device)
        options = {
            "causal": {"is_causal": True, "scale": 0.3},
            "masked": {"attn_mask": bias > -1},
            "biased": {"attn_mask": bias},
            "dropped": {"dropout_p": 0.2},
        }.get(form, {})

        def attend(each):
            each = each[0] if form == "flat" else each
            return F.scaled_dot_product_attention(each, each, each, **options)

        torch.manual_seed(1)
        with torch.autocast("cpu", enabled=casts):
            y = torch.vmap(attend, randomness="different")(x)
        y.float().square().sum().backward()
        return y, x.grad

    matches(program)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("randomness", ["same", "different"])
def test_dropout_under_vmap(matches, randomness, dtype):
    def program(device):
        x = torch.randn(3, 9, 8).to(device, dtype).requires_grad_()
        torch.manual_seed(1)
        y = torch.vmap(lambda each: F.dropout(each.t(), 0.15), randomness=randomness)(x)
        return y, torch.autograd.grad(y.square().sum(), x)

    matches(program)


def test_each_record_s_gradient_through_dropout(matches):
    def program(device):
        x, gradient = torch.randn(3, 40).to(device), torch.func.grad(loss)
        torch.manual_seed(1)
        return gradient(x), torch.vmap(gradient, randomness="different")(x)

    def loss(x):
        return F.dropout(x, 0.15).square().sum()

    matches(program)


@pytest.mark.parametrize("is_moved_first", [False, True])
def test_a_traced_convolution(matches, is_moved_first):
    def program(device):
        layer, x = torch.nn.Conv2d(4, 4, 3), torch.randn(2, 4, 5, 5)
        place = device if is_moved_first else "cpu"
        with torch.no_grad():
            traced = torch.jit.trace(layer.to(place), torch.ones_like(x).to(place))
            return traced.to(device)(x.to(device))

    matches(program)


@pytest.mark.filterwarnings("ignore:.*torch.jit.trace")
def test_a_trace_that_would_take_a_result_for_a_constant_is_refused(device):
    cell, x = torch.nn.GRUCell(4, 4).to(device), torch.ones(4, 4, device=device)
    with torch.no_grad(), pytest.raises(fp.OperationFailed, match="recurrent cell"):
        torch.jit.trace(cell, x, check_trace=False)
