"""Views, CPU tensors and batch objects as arguments."""

import argparse
import collections
import copy
import dataclasses
import types

import pytest
import torch

import farpoint as fp
from tests.plans.twins import (
    WARM_CALLS,
    assert_skipped,
    compare,
    dataset,
    draw_rows,
    network,
    with_each,
)


@pytest.mark.parametrize("mebibytes", [5, 33])
def test_a_large_cpu_argument(device, mebibytes):
    def program(plan):
        step = plan(lambda scans: scans.to(device).sum())
        return [step(torch.full((mebibytes << 18,), float(n))) for n in range(7)]

    assert compare(program).replays == 6


def test_a_slice_as_an_argument(device):
    windows = [slice(start, start + 4) for start in range(12)]
    assert compare(with_each(device, lambda x, rows: x[rows] * 2, windows)).recordings == 1


def test_views_that_move_independently_over_one_storage(device):
    def program(plan):
        x = torch.randn(64, 4).to(device)
        step = plan(lambda one, other: (one[1:] * other[:-1] + x[5], other.t() * 2))
        return [step(x[n : n + 4], x[3 * n : 3 * n + 4]) for n in range(10)]

    assert compare(program).skips >= 5


@pytest.mark.parametrize(
    "function",
    [lambda part: part.as_strided((2,), (1,), 5) + part.storage_offset(), copy.deepcopy],
)
def test_an_absolute_position_in_a_moving_view(device, function):
    def program(plan):
        x = torch.randn(64).to(device)
        step = plan(lambda part: function(part))
        return [step(x[n : n + 4]) for n in [0] * WARM_CALLS + [1, 2, 3]]

    assert compare(program).replays == WARM_CALLS + 2


def test_one_tensor_passed_twice_and_then_two(device):
    def program(plan):
        a, b = torch.ones(3, device=device), torch.zeros(3, device=device)
        step = plan(lambda one, other: (one.add_(1) * other, one is other, b + 0))
        return [
            step(*pair) for pair in [(a, a), (a, a + 0), (a, a[:]), (a, b), (b, a)] * WARM_CALLS
        ]

    assert compare(program).replays >= 5 * WARM_CALLS - 5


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
    assert compare(with_each(device, function, [batches[0]] * WARM_CALLS + batches)).recordings == 1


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
        batches = [torch.arange(4) for _ in range(WARM_CALLS)] + [
            draw_rows(4) // 2 for _ in range(6)
        ]
        return [step(x, rows) for rows in batches], batches

    assert compare(program).replays >= WARM_CALLS - 1


def test_a_cpu_argument_may_be_overwritten_straight_after_the_call(device):
    x, rows = torch.arange(64, device=device), torch.zeros(2, dtype=torch.int64)
    step = fp.plan(lambda rows: x[rows])
    results = [step(rows.add_(1)) for _ in range(8)]
    assert [result[0].item() for result in results] == list(range(1, 9))
    assert_skipped(step)


def test_an_argument_that_requires_grad(device):
    def program(plan):
        step = plan(lambda x: x.square().sum().backward())
        inputs = [torch.randn(3).to(device).requires_grad_() for _ in range(WARM_CALLS)]
        for x in inputs:
            step(x)
        return [x.grad for x in inputs]

    assert compare(program).replays == WARM_CALLS - 1


def test_an_index_that_is_uploaded_several_times_may_be_changed_in_one_copy(device):
    def program(plan):
        table = torch.arange(64.0).to(device)

        @plan
        def step(rows):
            first, changed, last = (rows.to(device) for _ in range(3))
            return table[first], table[changed.add_(1)], table[last], table[rows], first + last

        return [step(torch.tensor([row, 7])) for row in range(WARM_CALLS)]

    assert compare(program).skips >= 5


def test_a_derived_cpu_tensor_written_through_numpy(device):
    def sorted_rows(rows):
        rows = rows.clone()
        rows.numpy().sort()
        return scans[rows]

    def program(plan):
        step, rows = plan(sorted_rows), draw_rows()
        return [step(rows) for _ in range(WARM_CALLS)]

    scans, _ = dataset(device)
    assert compare(program).replays == WARM_CALLS - 1


def test_cpu_masks_and_indices_of_every_kind(device):
    def program(plan):
        (scans, _), step, results = dataset(device), plan(lambda x, rows: x[rows] * 2), []
        masks = [torch.arange(64).roll(n) < 3 + n // 9 for n in range(12)]
        singles = [torch.tensor(n) for n in [1] * WARM_CALLS + [2, 3, -1]]
        pairs = [torch.tensor([n, 0]) for n in [*range(WARM_CALLS), -1, 64, 4]]
        for rows in masks + singles + pairs:
            try:
                results.append(step(scans, rows).cpu())
            except (IndexError, fp.FarpointError) as error:
                results.append(type(error).__name__)
        return results

    assert compare(program).replays >= 30


@dataclasses.dataclass
class Batch:
    scans: torch.Tensor
    rows: torch.Tensor
    gain: float

    def scaled(self):
        return self.scans[self.rows] * self.gain


class Encoding(collections.UserDict):
    def scaled(self):
        return self["scans"][self["rows"]] * self["gain"]


@pytest.mark.parametrize("kind", [Batch, Encoding, types.SimpleNamespace, argparse.Namespace])
def test_a_new_batch_object_at_each_call(device, kind):
    def program(plan):
        model, (scans, _) = network(device), dataset(device, 128)
        scaled = getattr(kind, "scaled", Batch.scaled)
        step, seen = plan(lambda n, batch, k: model(scaled(batch)).detach() * n + k), []
        for n in range(20):
            batch = kind(scans=scans[n + 1 : n + 65], rows=draw_rows(), gain=n / 7)
            seen += [step(n / 3, batch, k=n / 11), scaled(batch)]
        return seen

    assert compare(program).replays == 19


def _assign_to(batch, _):
    batch.scans = batch.scans + 1


@pytest.mark.parametrize(
    "function",
    [_assign_to, lambda batch, _: batch.scans * 2, lambda one, other: one.scans * (one is other)],
)
def test_a_batch_that_is_assigned_to_or_compared(device, function):
    def program(plan):
        step, seen = plan(function), []
        for n in range(40):
            one = types.SimpleNamespace(scans=torch.randn(2).to(device), name=f"scan {n}")
            other = one if n % 8 == 7 else types.SimpleNamespace(scans=one.scans, name=one.name)
            seen += [step(one, other if function.__code__.co_varnames[1] != "_" else 0), one.scans]
        return seen

    assert compare(program).replays >= 38


def test_a_batch_that_is_also_captured(device):
    def program(plan):
        x = torch.ones(2, device=device)
        own = types.SimpleNamespace(scans=x)
        step = plan(lambda batch: batch.scans * (2 if batch is own else own.scans.numel() * 5))
        return [step(types.SimpleNamespace(scans=x)) for _ in range(WARM_CALLS)], step(own)

    assert compare(program).replays == WARM_CALLS
