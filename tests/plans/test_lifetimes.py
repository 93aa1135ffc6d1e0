"""Outputs never change, and a plan keeps alive only what it should."""

import argparse
import collections
import copy
import dataclasses
import functools
import itertools
import time
import types
import weakref

import pytest
import torch
from torch import optim

import farpoint as fp
from farpoint.client.plans.matching.matcher import RECORDINGS_MAX
from farpoint.wire.limits import HOLD_S
from tests.conftest import RECLAIM_S
from tests.plans.twins import (
    WARM_CALLS,
    assert_skipped,
    compare,
    dataset,
    draw_rows,
    network,
    trainer,
)


@pytest.fixture
def settles_at(cluster, session):
    def wait(objects):
        deadline = time.monotonic() + RECLAIM_S
        while True:
            session.synchronize()
            found = cluster.stats("site-00").objects
            if found == objects or time.monotonic() > deadline:
                return found == objects
            time.sleep(0.02)

    return wait


def test_race_25_outputs_kept_or_fed_back_never_change(device):
    def program(plan):
        step = plan(lambda x: {"next": (y := x * 2 + 1), "same": y, "part": y[1:], "given": x})
        results = [step(torch.ones(3, device=device))]
        for _ in range(8):
            results.append(step(results[-1]["next"]))
        pairs = itertools.pairwise(results)
        identities = [(b["given"] is a["next"], b["same"] is b["next"]) for a, b in pairs]
        results[-1]["part"].zero_()
        return results, identities

    assert compare(program).replays == 8


def _held_by_another_leaf(gradient):
    leaf = torch.zeros_like(gradient, requires_grad=True)
    leaf.grad = gradient
    return lambda: leaf.grad


def _held_as_data(gradient):
    other = torch.zeros_like(gradient)
    other.data = gradient
    return lambda: other


def _held_by_a_graph(gradient):
    leaf = torch.ones_like(gradient, requires_grad=True)
    product = (leaf * gradient).sum()
    return lambda: torch.autograd.grad(product, leaf)


@pytest.mark.parametrize(
    "hold",
    [
        lambda gradient: lambda: gradient,
        lambda gradient: (lambda view: lambda: view)(gradient[0]),
        lambda gradient: (lambda alias: lambda: alias)(gradient.detach()),
        lambda gradient: fp.fetch(gradient).result,
        _held_by_another_leaf,
        _held_as_data,
        _held_by_a_graph,
    ],
)
def test_race_25_a_gradient_that_is_held_in_any_way_never_changes(device, hold):
    def program(plan):
        model = network(device)
        step = plan(trainer(model, optim.SGD(model.parameters(), 0.1), *dataset(device)))
        held = []
        for number in range(14):
            step(draw_rows())
            if number % 3 == 0:
                held.append(hold(model[0].weight.grad))
        return [get() for get in held], model[0].weight.grad

    assert compare(program).skips >= 8


def test_gradients_that_nobody_holds_keep_their_ids(device):
    model = network(device)
    step = fp.plan(trainer(model, optim.SGD(model.parameters(), 0.1), *dataset(device)))
    ids = []
    for _ in range(WARM_CALLS):
        step(draw_rows())
        ids.append(model[0].weight.grad._location[0].id)
    assert len(set(ids[-4:])) == 1


def test_batches_of_two_sizes_refill_the_same_gradients(device):
    model = network(device)
    step = fp.plan(trainer(model, optim.SGD(model.parameters(), 0.1), *dataset(device)))
    ids = []
    for size in (8, 8, 5) * WARM_CALLS:
        step(draw_rows(size))
        ids.append(model[0].weight.grad._location[0].id)
    assert len(set(ids[-9:])) == 1


@pytest.mark.parametrize("hold_every", [4, 100])
def test_cases_that_take_turns_leave_each_its_own_gradients(device, hold_every):
    def program(plan):
        model, (scans, _) = network(device), dataset(device)
        parts = {1: model[0], 3: model}

        @plan
        def step(rows, depth):
            parts[depth].zero_grad()
            parts[depth](scans[rows]).square().mean().backward()

        seen = []
        for number, (size, depth) in enumerate([(8, 3), (5, 3), (8, 1), (5, 1), (5, 3)] * 12):
            step(draw_rows(size), depth)
            gradients = [each.grad for each in model.parameters()]
            seen += gradients if number % hold_every == 0 else [it.clone() for it in gradients]
            del gradients
        return seen

    assert compare(program).skips >= 30


def test_a_returned_loss_still_has_its_spent_graph(device):
    def program(plan):
        model, (scans, _) = network(device), dataset(device)

        @plan
        def step():
            model.zero_grad()
            loss = model(scans).square().mean()
            loss.backward()
            return loss

        losses = [step() for _ in range(WARM_CALLS)]
        with pytest.raises(RuntimeError, match=r"backward through"):
            losses[-1].backward()
        return losses, sum(losses), losses[-1].is_leaf

    assert compare(program).replays == WARM_CALLS - 1


def test_a_graph_saved_before_a_replay_that_writes_its_tensors_raises(device):
    model, (scans, labels) = network(device), dataset(device)
    step = fp.plan(trainer(model, optim.SGD(model.parameters(), 0.1), scans, labels))
    for _ in range(WARM_CALLS):
        step(draw_rows())
    outside, skips = model(scans).sum(), step.skips
    step(draw_rows())
    assert step.skips == skips + 1
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        outside.backward()


def test_race_26_a_free_during_a_recording_is_no_part_of_the_plan(device, settles_at):
    x = torch.ones(3, device=device)
    unrelated = [torch.ones(3, device=device) for _ in range(2)]
    survivor = unrelated[0]
    # Out of the guards' reach, like a collection or another thread.
    torch.farpoint.drop_one = functools.partial(next, map(unrelated.pop, [-1, -1]), None)
    try:
        step = fp.plan(lambda: (torch.farpoint.drop_one() is None, x + 1)[1])
        assert [step().sum().item() for _ in range(6)] == [6] * 6
    finally:
        del torch.farpoint.drop_one
    assert step.replays == 5
    assert survivor.tolist() == [1, 1, 1]
    assert settles_at(3)


def test_race_26_captured_tensors_outlive_every_replay_that_is_queued(device, settles_at):
    def make():
        captured = torch.full((3,), 2.0, device=device)
        return fp.plan(lambda x: x * captured)

    step, x = make(), torch.ones(3, device=device)
    for _ in range(20):
        x = step(x)
    del step
    assert x.tolist() == [2.0**20] * 3
    assert settles_at(1)


def test_arguments_and_outputs_are_not_held(device, settles_at):
    step = fp.plan(lambda model, x: model(x[:4]).detach())
    for _ in range(5):
        step(network(device), torch.ones(8, 6, device=device)[2:])
    assert step.replays == 4
    assert settles_at(1)
    step.reset()
    assert settles_at(0)


@pytest.mark.parametrize(
    "pack",
    [
        lambda x: lambda: x,
        lambda x: functools.partial(torch.clone, x),
        lambda x: types.SimpleNamespace(scans=[x]),
        lambda x: argparse.Namespace(scans=[x]),
        lambda x: collections.OrderedDict(scans=x),
        lambda x: x.requires_grad_(),
    ],
)
def test_a_batch_inside_any_argument_is_not_held(device, settles_at, pack):
    x = torch.ones(3, device=device)
    step = fp.plan(lambda batch: x.add_(1))
    for _ in range(WARM_CALLS):
        step(pack(torch.ones(3, device=device)))
    assert step.replays == WARM_CALLS - 1
    assert settles_at(2)


def test_a_new_model_in_place_of_a_dead_one(device):
    def program(plan):
        x, model = torch.ones(8, 6, device=device), network("cpu")
        step = plan(lambda model: model(x).detach())
        results = []
        for _ in range(10):
            model[0].reset_parameters()
            results.append(step(copy.deepcopy(model).to(device)))
        return results

    assert compare(program).replays == 9


def test_recordings_are_bounded_and_reclaimed(device, settles_at):
    step = fp.plan(lambda size: torch.ones(len(size), device=device))
    for size in range(RECORDINGS_MAX + 10):
        for _ in range(3):
            step("x" * size)
    assert settles_at(RECORDINGS_MAX)


def test_a_plan_goes_on_after_its_site_is_reopened(session, device):
    step = fp.plan(lambda: torch.ones(2, device=device) * 2)
    for _ in range(2):
        assert [step().sum().item() for _ in range(WARM_CALLS)] == [4] * WARM_CALLS
        session.reopen("site-00")
    assert step.replays == 2 * WARM_CALLS - 2
    assert step.skips > WARM_CALLS


def test_a_failure_in_a_replay_poisons_its_outputs_only(device):
    x = torch.arange(8, device=device)
    step = fp.plan(lambda rows: x[rows])
    results = [step(torch.tensor([row, 0])) for row in [*range(8), 99, 3]]
    with pytest.raises(fp.OperationFailed):
        results[-2].cpu()
    assert (results[-1].tolist(), step.replays) == ([3, 0], 9)
    assert_skipped(step)


@dataclasses.dataclass
class ModelOutput(collections.OrderedDict):
    """As the `transformers` package defines it."""

    logits: torch.Tensor

    def __post_init__(self):
        self["logits"] = self.logits


def test_results_of_unusual_kinds(device):
    def tagged(x):
        result = x + 1
        result.tag = "scan"
        return result

    def program(plan):
        x, record, tag = (
            torch.ones(2, device=device),
            plan(lambda x: ModelOutput(x + 1)),
            plan(tagged),
        )
        return [(record(x).logits, record(x)["logits"], tag(x).tag) for _ in range(WARM_CALLS)]

    assert compare(program).replays == 2 * WARM_CALLS - 1


def test_gradients_are_not_refilled_because_others_were_let_go(device):
    def program(plan):
        trained, idle, (scans, _) = network(device), network(device), dataset(device)
        idle(scans).sum().backward()

        @plan
        def step(rows):
            trained.zero_grad()
            with torch.no_grad():
                target = idle(scans[rows])
            (trained(scans[rows]) * target).sum().backward()

        held = idle[0].weight.grad
        for _ in range(WARM_CALLS):
            step(draw_rows())
        held = trained[0].weight.grad
        step(draw_rows())
        return held

    assert compare(program).skips >= 4


@pytest.mark.parametrize("calls", [1, 2, 3, 4, WARM_CALLS])
def test_a_plan_that_is_no_longer_called_keeps_no_dropped_pointer(cluster, device, calls):
    state = types.SimpleNamespace(weight=torch.ones(1 << 18, device=device, requires_grad=True))

    @fp.plan
    def step():
        state.weight.grad = None
        state.weight.square().sum().backward()

    for _ in range(calls):
        step()
    storages = [weakref.ref(each._location[0]) for each in (state.weight, state.weight.grad)]
    state.weight = None
    deadline = time.monotonic() + RECLAIM_S
    while any(each() for each in storages) and time.monotonic() < deadline:
        time.sleep(0.02)
    assert [each() for each in storages] == [None, None]


def test_an_idle_snapshot_stays_while_it_is_current_and_goes_with_a_dropped_pointer(device):
    state = [torch.ones(3, device=device)]
    step = fp.plan(lambda: state[0] * 2)
    for _ in range(WARM_CALLS):
        step()
    scope, storage = map(weakref.ref, (*step._skipper._scopes.values(), state[0]._location[0]))
    time.sleep(3 * HOLD_S)
    assert scope() is not None
    state.clear()
    deadline = time.monotonic() + 5
    while storage() is not None:
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_idle_gradients_are_refilled_until_they_are_dropped(device):
    model = network(device)
    step = fp.plan(trainer(model, optim.SGD(model.parameters(), 0.1), *dataset(device)))
    for _ in range(WARM_CALLS):
        step(draw_rows())
    storage = weakref.ref(model[0].weight.grad._location[0])
    time.sleep(3 * HOLD_S)
    step(draw_rows())
    assert model[0].weight.grad._location[0] is storage()
    time.sleep(2 * HOLD_S)
    model.zero_grad()
    deadline = time.monotonic() + RECLAIM_S
    while storage() is not None:
        assert time.monotonic() < deadline
        time.sleep(0.05)
