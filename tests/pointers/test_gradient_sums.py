"""Seeded graphs in which tensors with axes of length 1 are used several times."""

import random

import pytest
import torch
import torch.nn.functional as F
from torch.utils.checkpoint import checkpoint

import farpoint as fp

STEPS = [
    lambda x, y: x * 2,
    lambda x, y: x + 1,
    lambda x, y: x + y,
    lambda x, y: x * y.sigmoid(),
    lambda x, y: x * x,
    lambda x, y: torch.atan2(x, y),
    lambda x, y: x.norm(dim=1, keepdim=True) * y,
    lambda x, y: x.mean((2, 3), True).expand_as(y),
    lambda x, y: x.flatten(1).tanh().view_as(x),
    lambda x, y: x.permute(0, 2, 3, 1).contiguous().permute(0, 3, 1, 2),
    lambda x, y: torch.cat([x, y], 1)[:, 2:6],
    lambda x, y: F.group_norm(x, 2),
    lambda x, y: F.conv2d(x, x.new_ones(4, 4, 1, 1).to(memory_format=torch.channels_last)),
    lambda x, y: checkpoint(lambda it: it.sin() * it + it, x, use_reentrant=True),
]
LAYOUTS = [
    ((2, 4, 1, 1), (4, 1, 4, 4)),
    ((1, 4, 2, 2), (16, 1, 8, 4)),
    ((2, 4, 1, 3), (12, 1, 12, 4)),
]


def program(seed, is_planned, device):
    pick = random.Random(seed)
    shape, stride = pick.choice(LAYOUTS)
    steps = [(pick.choice(STEPS), pick.randint(0, at), pick.randint(0, at)) for at in range(7)]

    def gradient(x, given):
        values = [x.detach().requires_grad_()]
        for step, one, other in steps:
            values.append(step(values[one], values[other]))
        seen = []
        for value in values:
            value.register_hook(lambda found: seen.append(found.stride()))
        torch.autograd.backward(values[-4:], [given] * 4)
        return values[0].grad, seen

    run = fp.plan(gradient) if is_planned and device.type != "cpu" else gradient
    x, given = torch.randn(shape).to(device), torch.randn(24).to(device).as_strided(shape, stride)
    return [run(x, given) for _ in range(5 if is_planned else 1)]


@pytest.mark.parametrize("is_planned", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_summed_gradients_have_the_cpu_s_strides(matches, seed, is_planned):
    matches(lambda device: program(seed, is_planned, device))


@pytest.mark.parametrize("dtypes", [[torch.float32], [torch.float32, torch.half, torch.bfloat16]])
def test_the_norm_of_gradients_on_several_devices_is_summed_in_their_order(
    session, matches, dtypes
):
    def program(device):
        other = device if device.type == "cpu" else session.sites["site-01"].device
        results = []
        for _ in range(8):
            parameters = []
            for at, home in enumerate([device, other, other, "cpu"] * 3):
                value = torch.randn(5).to(home, dtypes[at % len(dtypes)])
                parameters.append(torch.nn.Parameter(value))
                parameters[-1].grad = value.clone()
            norm = torch.nn.utils.clip_grad_norm_(parameters, 1.0)
            torch.nn.utils.clip_grad_value_(parameters, 0.2)
            results.append((norm, [each.grad for each in parameters]))
        return results

    matches(program)
