"""Kernels whose path depends on their operands' layouts, identity or values."""

import pytest
import torch
from torch import nn

import farpoint as fp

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
