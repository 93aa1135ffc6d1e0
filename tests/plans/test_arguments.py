"""Numbers, CPU tensors and views as arguments."""

import copy
import json
import math

import numpy as np
import pytest
import torch

import farpoint as fp
from tests.plans.twins import compare, dataset, draw_rows, network

RATES = [0.5, 0.25, 0.1, 1.0, 0.0, -0.0, 0.5, 3.0, -2.5, 1e-30, float("inf"), 0.3]


def with_each(device, function, values):
    def program(plan):
        x = torch.randn(16, 3).to(device)
        step = plan(function)
        return [step(x, value) for value in values], x

    return program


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
    assert compare(with_each(device, function, RATES)).recordings == 3


@pytest.mark.parametrize("values", [range(12), np.arange(12), np.linspace(0, 1, 12)])
def test_integers_and_numpy_numbers(device, values):
    program = with_each(device, lambda x, n: x * n + 1 / (n + 1), values)
    assert compare(program).recordings == 3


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

    assert compare(program).recordings == 3


def test_one_list_of_numbers_passed_twice(device):
    def program(plan):
        x = torch.ones(3, device=device)
        step = plan(lambda one, other, last: x * one[0] + other[1] - last)
        return [step(*[[n, n + 0.5]] * 2, n * 3) for n in range(6)]

    compare(program, is_replayed=False)


@pytest.mark.parametrize(("mebibytes", "replays"), [(5, 2), (33, 0)])
def test_a_large_cpu_argument(device, mebibytes, replays):
    def program(plan):
        step = plan(lambda scans: scans.to(device).sum())
        return [step(torch.full((mebibytes << 18,), float(n))) for n in range(4)]

    assert compare(program, is_replayed=bool(replays)).replays == replays


def test_equal_numbers_of_different_types_differ(device):
    def program(plan):
        counts = torch.arange(3, device=device)
        step = plan(lambda number: counts * number)
        return [step(number) for number in [1, 1.0, True, 0.0, -0.0] * 4]

    assert compare(program).replays >= 10


def test_race_24_a_branch_on_a_number_is_guarded(device):
    program = with_each(device, lambda x, n: x * n if n < 1000 else x - n, range(990, 1010))
    assert compare(program).recordings == 5


@pytest.mark.parametrize(
    "function",
    [
        lambda x, n: x * math.sqrt(n),
        lambda x, n: x + (math.sqrt(n) > 3),
        lambda x, n: x * float(np.log(n + 1)),
        lambda x, n: x * len(str(n)),
        lambda x, n: x * (type(n) is int),
        lambda x, n: sum((x for _ in range(n // 8)), x),
        lambda x, n: x * [1, 2, 3][n // 6],
        lambda x, n: x.view(-1)[:n].sum(),
        lambda x, n: x[:, : n // 5] * 2,
        lambda x, n: x.roll(n, 0),
        lambda x, n: x + torch.tensor(n, device=x.device),
        lambda x, n: torch.nn.functional.dropout(x, n / 20),
        lambda x, n: torch.autograd.grad((y := x.abs().requires_grad_()).pow(n / 4).sum(), y),
    ],
)
def test_any_other_use_of_a_number_gives_the_right_result(device, function):
    program = with_each(device, function, [*range(16), 3, 3, 3, 3, 4])
    compare(program, is_replayed=False)


def test_a_number_that_takes_few_values_replays_whatever_its_use(device):
    program = with_each(device, lambda x, n: x.roll(n, 0) * math.sqrt(n), [1, 2] * 6)
    assert compare(program).replays == 7


def test_code_that_wants_a_built_in_number_raises_plan_error(device):
    x = torch.ones(3, device=device)
    step = fp.plan(lambda rate: x * len(json.dumps(rate)))
    step(0.5)
    with pytest.raises(fp.PlanError, match=r"test_arguments.py:\d+.*float\(x\)"):
        step(0.25)
    assert step(0.125).tolist() == [5, 5, 5]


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
    for count in range(5, 0, -1):
        step(count)
    with pytest.raises(ZeroDivisionError):
        step(0)
    assert step(4).tolist() == [0.25] * 3
    assert step.replays == 3


@pytest.mark.parametrize(
    ("function", "recordings"),
    [
        (lambda x, n: x[n : n + 4] * 2, 3),
        (lambda x, n: (x[n] + x[:4], x[n + 1, 1:], x[n : n + 4][n % 4]), 3),
        (lambda x, n: x[n : n + 4].mul_(2).sum(), 3),
        (lambda x, n: x[n : n + 8] + 0, 6),
    ],
)
def test_an_integer_as_the_start_of_a_slice(device, function, recordings):
    assert compare(with_each(device, function, range(12))).recordings == recordings


def test_a_slice_as_an_argument(device):
    windows = [slice(start, start + 4) for start in range(12)]
    assert compare(with_each(device, lambda x, rows: x[rows] * 2, windows)).recordings == 3


def test_views_that_move_independently_over_one_storage(device):
    def program(plan):
        x = torch.randn(64, 3).to(device)
        step = plan(lambda one, other: (one[1:] * other[:-1] + x[5], other.t()))
        return [step(x[n : n + 4], x[3 * n : 3 * n + 4]) for n in range(10)]

    assert compare(program).replays == 8


@pytest.mark.parametrize(
    "function",
    [lambda part: part.as_strided((2,), (1,), 5) + part.storage_offset(), copy.deepcopy],
)
def test_an_absolute_position_in_a_moving_view(device, function):
    def program(plan):
        x = torch.randn(64).to(device)
        step = plan(lambda part: function(part))
        return [step(x[n : n + 4]) for n in (0, 0, 0, 1, 2, 3)]

    assert compare(program).replays == 1


def test_one_tensor_passed_twice_and_then_two(device):
    def program(plan):
        a, b = torch.ones(3, device=device), torch.zeros(3, device=device)
        step = plan(lambda one, other: (one.add_(1) * other, one is other, b + 0))
        return [step(*pair) for pair in [(a, a), (a, a + 0), (a, a[:]), (a, b), (b, a)] * 4]

    assert compare(program).replays == 10


@pytest.mark.parametrize(
    "function",
    [
        lambda x, rows: x[rows],
        lambda x, rows: x[(rows + 1) % 16] * rows.shape[0],
        lambda x, rows: x[rows[:2]].sum() + x[rows.flip(0)],
        lambda x, rows: rows.to(x.device, torch.float32) @ x[:4],
        lambda x, rows: (x * rows.float().mean(), rows * 2),
        lambda x, rows: x.index_select(0, torch.as_tensor(rows, device=x.device)),
    ],
)
def test_cpu_tensors_are_uploaded_at_each_replay(device, function):
    generator = torch.Generator().manual_seed(1)
    batches = [torch.randperm(16, generator=generator)[:4] for _ in range(8)]
    assert compare(with_each(device, function, [batches[0], *batches])).recordings == 2


@pytest.mark.parametrize(
    "function",
    [
        lambda x, rows: x[rows[0]] * 2,
        lambda x, rows: x[rows.tolist()],
        lambda x, rows: x[rows.numpy()],
        lambda x, rows: x * int(rows.max() > 8),
        lambda x, rows: x[rows[rows > 7]],
        lambda x, rows: x[torch.tensor([rows[0], rows[1]], device=x.device)],
        lambda x, rows: x[rows.add_(1)],
        lambda x, rows: x[torch.LongTensor(rows) + 1],
        lambda x, rows: x.tensor_split(rows.sort().values)[1] * 2,
    ],
)
def test_any_other_use_of_a_cpu_tensor_gives_the_right_result(device, function):
    def program(plan):
        x, step = torch.randn(64, 3).to(device), plan(function)
        batches = [torch.arange(4) for _ in range(4)] + [draw_rows(4) // 2 for _ in range(6)]
        return [step(x, rows) for rows in batches], batches

    compare(program, is_replayed=False)


def test_a_cpu_argument_may_be_overwritten_straight_after_the_call(device):
    x, rows = torch.arange(64, device=device), torch.zeros(2, dtype=torch.int64)
    step = fp.plan(lambda rows: x[rows])
    results = [step(rows.add_(1)) for _ in range(8)]
    assert [result[0].item() for result in results] == list(range(1, 9))
    assert step.replays == 6


def test_an_argument_that_requires_grad(device):
    def program(plan):
        step = plan(lambda x: x.square().sum().backward())
        inputs = [torch.randn(3).to(device).requires_grad_() for _ in range(5)]
        for x in inputs:
            step(x)
        return [x.grad for x in inputs]

    assert compare(program).replays == 3


def test_an_index_that_is_uploaded_several_times_may_be_changed_in_one_copy(device):
    def program(plan):
        table = torch.arange(64.0).to(device)

        @plan
        def step(rows):
            first, changed, last = (rows.to(device) for _ in range(3))
            return table[first], table[changed.add_(1)], table[last], table[rows], first + last

        return [step(torch.tensor([row, 7])) for row in range(6)]

    assert compare(program).replays == 4
