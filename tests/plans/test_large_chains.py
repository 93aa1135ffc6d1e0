"""Plans of long chains and transfers, which overwrite their spent inputs, equal plain PyTorch."""

import random
import warnings

import pytest
import torch
from torch.nn import functional

import farpoint as fp
from benchmarks import gated
from farpoint.client.plans import PlanWarning
from tests.compiler import blocks

CALLS = 6
UNARY = (torch.sigmoid, torch.tanh, torch.sin, functional.gelu, functional.silu, functional.elu)
UNARY += (lambda x: (-x.abs()).exp(), lambda x: x.flip(0), lambda x: x.cumsum(-1) / 100)
IN_PLACE = (torch.sigmoid_, torch.tanh_, torch.relu_, functional.hardtanh_, torch.neg_)
BINARY = (torch.add, torch.sub, torch.mul, torch.maximum, torch.atan2, torch.hypot)


def nth(items, number):
    return items[number % len(items)]


def program(seed, devices, plan, steps, rows_max):
    """Gives every call's results, then the tensors that the calls share."""
    outer, generator = random.Random(seed), torch.Generator().manual_seed(seed)
    dtype = outer.choice((torch.float32,) * 3 + (torch.float64, torch.bfloat16, torch.float16))
    shape = (outer.randrange(257, rows_max), outer.choice((256, 259)))
    nan_share = outer.choice((0, 0, 1e-5))

    def data():
        values = torch.randn(shape, generator=generator)
        values[torch.rand(shape, generator=generator) < nan_share] = torch.nan
        return values.to(dtype)

    states = [data().to(device, copy=True) for device in devices]

    script, site = [], 0
    for _ in range(steps):
        site = outer.randrange(len(devices)) if outer.random() < 0.15 else site
        script.append((site, outer.random(), *(outer.randrange(1000) for _ in range(4))))

    @plan
    def step(given, rate):
        made = [[state * 1] for state in states]
        for site, kind, first, second, function, part in script:
            own = made[site]
            x, y = nth(own[-2:], first), nth([*own[-4:], states[site]], second)
            if kind < 0.3:
                own.append(nth(UNARY, function)(x))
            elif kind < 0.5:
                own.append(nth(BINARY, function)(x, y))
            elif kind < 0.6:
                own.append(functional.leaky_relu(x * rate).clamp_max(rate))
            elif kind < 0.7:
                nth(IN_PLACE, function)(nth((x, x, x[1:], x.t()), part))
            elif kind < 0.75:
                own.append(torch.where(x > y[0], x, y.mean()))
            elif kind < 0.8:
                own.append(given.to(devices[site], copy=True))
            elif kind < 0.85:
                states[site].lerp_(x, 0.25)
            else:
                for other in (part, part + 1):
                    nth(made, other).append(x.to(nth(devices, other), copy=True))
                nth(IN_PLACE, function)(x)
        return [nth(own, seed).clone() for own in made] + [own[-1].sigmoid() for own in made]

    results = [step(data(), outer.uniform(0.1, 2)) for _ in range(CALLS)]
    return [tensor for tensors in (*results, states) for tensor in tensors]


def check(seed, devices, steps=60, rows_max=400):
    expected = program(seed, ["cpu"] * len(devices), lambda step: step, steps, rows_max)
    with warnings.catch_warnings():
        warnings.simplefilter("error", PlanWarning)
        actual = program(seed, devices, fp.plan, steps, rows_max)
    for position, (one, other) in enumerate(zip(actual, expected, strict=True)):
        is_same = torch.equal(one.cpu().view(torch.uint8), other.view(torch.uint8))
        assert is_same, f"value {position} of {len(actual)} differs"


@pytest.mark.parametrize("seed", range(3))
def test_random_chains_over_three_sites(seed, devices):
    check(seed, devices)


@pytest.mark.parametrize("nan_at_call", [None, 4])
def test_a_training_step_on_large_protected_scans(make_cluster, nan_at_call):
    """Its forward and backward passes share a loop over tiles, which a NaN must not outlast."""
    scans = torch.rand(40, 8, 32, 32, generator=torch.Generator().manual_seed(0))
    if nan_at_call:
        scans[nan_at_call + 31, 0, 0, 0] = torch.nan

    def train(data, plan):
        gains = torch.linspace(0.1, 0.9, 24).view(8, 3).to(data.device).requires_grad_()

        @plan
        def step(rows):
            gains.grad = None
            loss = gated.loss_of(gains, data[rows])
            loss.backward()
            return loss.detach(), gains.grad

        starts = (0, 0, 0, 0, 4, 0, 1)
        return [each.cpu() for at in starts for each in step(torch.arange(at, at + 32))]

    cluster = make_cluster(sites=1)
    cluster.add_dataset("site-00", "scans", {"x": scans})
    cluster.grant("site-00", "scans", release="aggregates")
    with cluster.connect() as session:
        actual = train(session.sites["site-00"].dataset("scans")["x"], fp.plan)
    assert blocks.bits(actual) == blocks.bits(train(scans, lambda step: step))
