"""Numbers that change from call to call."""

import copy
import json
import math
import operator
import random

import numpy as np
import pytest
import torch
from torch import nn

import farpoint as fp
from tests.plans.twins import WARM_CALLS, compare, dataset, network, with_each

RATES = [0.5, 0.25, 0.1, 1.0, 0.0, -0.0, 0.5, 3.0, -2.5, 1e-30, float("inf"), 0.3]


@pytest.mark.parametrize(
    "function",
    [
        lambda x, r: x * r + 0.5,
        lambda x, r: r * x - (1 - r) / 2,
        lambda x, r: x.add_(torch.ones_like(x), alpha=-r),
        lambda x, r: (r - x, x / r, x.clamp(max=r), x > r, torch.full_like(x, r)),
        lambda x, r: (x.lerp(x * 2, r), r * 2, isinstance(r, float)),
        lambda x, r: x * 0.25,
    ],
)
def test_floats_need_no_recording_for_each_value(device, function):
    assert compare(with_each(device, function, RATES)).recordings == 1


@pytest.mark.parametrize("values", [range(12), np.arange(12), np.linspace(0, 1, 12)])
def test_integers_and_numpy_numbers(device, values):
    program = with_each(device, lambda x, n: x * n + 1 / (n + 1), values)
    assert compare(program).recordings == 1


def test_a_number_reaches_the_backward_pass(device):
    def program(plan):
        model = network(device)
        scans, _ = dataset(device)

        @plan
        def step(*, options):
            model.zero_grad()
            (options["weight"] * model(scans).square().mean() / options["scale"]).backward()
            return model[0].weight.grad

        return [step(options={"weight": rate, "scale": rate + 7}) for rate in RATES]

    assert compare(program).recordings == 1


def test_one_list_of_numbers_passed_twice(device):
    def program(plan):
        x = torch.ones(3, device=device)
        step = plan(lambda one, other, last: x * one[0] + other[1] - last)
        return [step(*[[n, n + 0.5]] * 2, n * 3) for n in range(6)]

    assert compare(program).replays == 5


def test_equal_numbers_of_different_types_differ(device):
    def program(plan):
        counts = torch.arange(3, device=device)
        step = plan(lambda number: counts * number)
        return [step(number) for number in [1, 1.0, True, 0.0, -0.0] * 3 * WARM_CALLS]

    assert compare(program).skips >= 10


def test_race_24_a_branch_on_a_number_is_guarded(device):
    program = with_each(device, lambda x, n: x * n if n < 1000 else x - n, range(990, 1010))
    assert compare(program).recordings == 2


@pytest.mark.parametrize(
    "function",
    [
        lambda x, n: x * math.sqrt(n),
        lambda x, n: x + (math.sqrt(n) > 3),
        lambda x, n: x * float(np.log(n + 1)),
        lambda x, n: x * len(str(n)),
        lambda x, n: x * (type(n) is int),
        lambda x, n: sum((x for _ in range(n // 8)), x) + 1,
        lambda x, n: x * [1, 2, 3][n // 6],
        lambda x, n: x.view(-1)[:n].sum(),
        lambda x, n: x[:, : n // 5] * 2,
        lambda x, n: x.roll(n, 0),
        lambda x, n: x + torch.tensor(n, device=x.device),
        lambda x, n: torch.nn.functional.dropout(x, n / 20),
        lambda x, n: torch.autograd.grad((y := x.abs().requires_grad_()).pow(n / 4).sum(), y),
        lambda x, n: x * len(json.dumps(n)),
        lambda x, n: x * torch.rand((), generator=torch.Generator().manual_seed(n)),
        lambda x, n: x * random.Random(n).random(),
        lambda x, n: x * np.random.default_rng(n).random(),
        lambda x, n: x * torch.tensor(n),
        lambda x, n: x[0, :2] * torch.tensor([n, 0.5]).to(x.device),
        lambda x, n: x * np.cos(n),
        lambda x, n: x * (np.float32(2) * n),
        lambda x, n: x * np.interp(n, [0, 10], [1, 2]),
        lambda x, n: x * np.clip(n, 2, 7),
        lambda x, n: x.narrow(0, n % 3, 1) + 1,
        lambda x, n: x[[n % 3, 0]],
        lambda x, n: x * {0: 1, 1: 2}[n % 2],
        lambda x, n: x * copy.deepcopy(n),
        lambda x, n: x * min(1.0, n / 7),
        lambda x, n: x * pow(2, n, 5),
        lambda x, n: x * ~n,
        lambda x, n: x * (n * 2**62 // 2**60),
        lambda x, n: x + torch.arange(n, n + 3, device=x.device),
        lambda x, n: x.int() // (n + 1) % (n + 2),
        lambda x, n: x * (n is not None and n.__class__ is int),
        lambda x, n: x * n.__float__(),
        lambda x, n: n**x + n / x - (n - x) * (n > x),
        lambda x, n: torch.zeros(torch.Size([n % 2 + 1]), device=x.device),
        lambda x, n: nn.functional.pad(x, (n % 2, 0), value=n),
        lambda x, n: nn.functional.interpolate(x[None], size=n % 2 + 2),
    ],
)
def test_any_other_use_of_a_number_gives_the_right_result(device, function):
    program = with_each(device, function, [*range(16), *[3] * WARM_CALLS, 4])
    assert compare(program).replays >= WARM_CALLS


def test_a_number_that_takes_few_values_replays_whatever_its_use(device):
    program = with_each(device, lambda x, n: x.roll(n, 0) * math.sqrt(n), [1, 2] * WARM_CALLS)
    assert compare(program).skips >= WARM_CALLS


def test_a_stored_or_returned_number_is_an_ordinary_one(device):
    x, log, settings = torch.ones(3, device=device), [], {"rate": 0.0}

    def function(rate):
        log.append(rate)
        settings["rate"] = rate
        return x * rate, [rate]

    step = fp.plan(function)
    returned = [step(rate)[1][0] for rate in (0.5, 0.25)]
    assert {type(each) for each in (*log, *returned, settings["rate"])} == {float}


def test_an_error_in_arithmetic_is_raised_as_usual(device):
    x = torch.ones(3, device=device)
    step = fp.plan(lambda count: x * (1 / count))
    for count in range(WARM_CALLS, 0, -1):
        step(count)
    with pytest.raises(ZeroDivisionError):
        step(0)
    assert step(4).tolist() == [0.25] * 3
    assert step.replays == WARM_CALLS


@pytest.mark.parametrize(
    ("function", "recordings"),
    [
        (lambda x, n: x[n : n + 4] * 2, 1),
        (lambda x, n: (x[n] + x[:4], x[n + 1, 1:], x[n : n + 4][n % 4]), 1),
        (lambda x, n: x[n : n + 4].mul_(2).sum(), 1),
        (lambda x, n: x[n : n + 8] + 0, 4),
    ],
)
def test_an_integer_as_the_start_of_a_slice(device, function, recordings):
    assert compare(with_each(device, function, range(12))).recordings == recordings


@pytest.mark.parametrize(
    ("function", "firsts", "derived"),
    [
        (lambda w, a: w**a, [2.0, 3.0, 4.0, 5.0], lambda a: a - 1),
        (lambda w, a: w.lerp(w * w, a), [0.25, 0.125, 0.375, 0.0625], lambda a: 1 - a),
        (lambda w, a: w.addcdiv(w, w + 1, value=a), [2.0, 3.0, 4.0, 5.0], lambda a: -a),
    ],
)
def test_a_number_that_backward_derives_is_not_taken_for_another(device, function, firsts, derived):
    def program(plan):
        weight = (torch.rand(3) + 1).to(device).requires_grad_()
        step = plan(lambda a, b: torch.autograd.grad(function(weight, a).sum(), weight)[0] * b)
        return [step(a, derived(a)) for a in firsts * 4], step(firsts[0], 7.0)

    assert compare(program).replays >= 12


@pytest.mark.parametrize("dtype", [torch.float32, torch.int64, torch.uint8, torch.bfloat16])
@pytest.mark.parametrize(
    "function",
    [operator.mul, operator.pow, torch.full_like, torch.clamp_min, lambda x, n: x.add(x, alpha=n)],
)
def test_numbers_at_the_edges(device, dtype, function):
    floats = [0.5, 1.5, 2.5, 3.5, -0.0, 0.0, 1.0, float("nan"), float("inf"), 1e300, 1e-320]
    integers = [2, 3, 4, 5, 0, 1, -1, True, 300, 2**53 + 1, 2**63 - 1, 2**63, 2**64, -(2**63)]

    def program(plan):
        x, step, results = torch.arange(3).to(device, dtype), plan(function), []
        for number in floats + integers:
            try:
                results.append(step(x, number).cpu())
            except (RuntimeError, OverflowError, fp.OperationFailed):
                results.append("refused")
        return results

    compare(program)
