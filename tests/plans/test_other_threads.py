"""Another thread's turn can come inside a plan's own bookkeeping. These tests put it there."""

import itertools
import sys
import threading
import time
import types
import weakref
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn

import farpoint as fp
from farpoint.client.plans.skipping import tripwires
from farpoint.client.plans.skipping.gradients import Gradients
from farpoint.client.plans.skipping.guards import Guards
from farpoint.client.plans.skipping.passing import Passing
from tests.plans.twins import WARM_CALLS, assert_skipped, dataset, draw_rows, network, trainer


def _double(module, inputs, output):
    return output * 2


CHANGES = {
    "attribute": lambda state: setattr(state.layer, "negative_slope", 0.25),
    "class": lambda state: setattr(state.layer, "__class__", nn.Tanh),
    "data": lambda state: setattr(state.x, "data", state.x * 3),
    "flag": lambda state: state.x.requires_grad_(),
    "hook": lambda state: state.layer.register_forward_hook(_double),
    "item": lambda state: state.factors.__setitem__(0, 2.0),
    "length": lambda state: state.factors.append(2.0),
    "CPU tensor": lambda state: state.array.fill_(2),
}


@pytest.mark.parametrize("name", CHANGES)
def test_a_change_during_a_snapshot_is_seen_by_the_next_call(device, monkeypatch, name):
    x, seal = -torch.ones(2, device=device), Guards.seal
    state = types.SimpleNamespace(layer=nn.LeakyReLU(0.5), x=x, factors=[1.0], array=torch.ones(1))

    def function():
        factor = sum(state.factors) + state.array.tolist()[0] + state.x.requires_grad
        return state.layer(state.x).detach() * factor

    def seal_after_a_change(guards):
        monkeypatch.undo()
        CHANGES[name](state)
        seal(guards)

    plan = fp.plan(function)
    before = [plan().tolist() for _ in range(WARM_CALLS)][-4:]
    assert_skipped(plan)
    monkeypatch.setattr(Guards, "seal", seal_after_a_change)
    state.factors = [1.0]
    plan()
    assert [plan().tolist() for _ in range(4)] == [function().tolist()] * 4 != before


def test_no_thread_can_take_a_new_gradient_before_its_references_are_counted(device, monkeypatch):
    model, count, taken = network(device), Gradients._count_references, []
    step = fp.plan(trainer(model, torch.optim.SGD(model.parameters(), 0.1), *dataset(device)))

    def count_after_taking(gradients):
        monkeypatch.undo()
        taken.append(model[0].bias.grad)
        return count(gradients)

    monkeypatch.setattr(Gradients, "_count_references", count_after_taking)
    for _ in range(2 * WARM_CALLS):
        step(draw_rows())
    assert taken == [None]
    last_id = model[0].bias.grad._location[0].id
    step(draw_rows())
    assert model[0].bias.grad._location[0].id == last_id, "those that nobody holds are refilled"


def _move_to_another_leaf(weight):
    other = torch.empty_like(weight)
    other.grad, weight.grad = weight.grad, None
    return lambda: other.grad


def _holding(part):
    return lambda weight: itertools.repeat(part(weight.grad)).__next__


WAYS_TO_TAKE = {
    "itself": _holding(lambda gradient: gradient),
    "view": _holding(lambda gradient: gradient[1:]),
    "moved": _move_to_another_leaf,
}


def _interrupted(call, turn, action):
    """Runs `action` at one of the call's calls and returns, and gives a list of its result."""
    turns, results = itertools.count(), []
    sys.setprofile(lambda *_: next(turns) == turn and results.append(action()))
    try:
        call()
    finally:
        sys.setprofile(None)
    return results


@pytest.mark.parametrize("has_tripwires", [True, False])
@pytest.mark.parametrize("way", WAYS_TO_TAKE)
def test_a_gradient_taken_at_any_point_of_a_replay_is_never_written(
    device, monkeypatch, way, has_tripwires
):
    if not has_tripwires:
        monkeypatch.setattr(tripwires, "layouts", tripwires.Layouts)
    weight, scale = torch.ones(2, device=device, requires_grad=True), torch.zeros(2, device=device)

    @fp.plan
    def step():
        weight.grad = None
        (weight * scale.add_(1)).sum().backward()

    def take():
        taken = WAYS_TO_TAKE[way](weight)
        return taken, taken().clone()

    errors = []
    for _ in range(WARM_CALLS):
        step()
    for turn in itertools.count():
        for _ in range(4):
            step()
        last_id = weight.grad._location[0].id
        step()
        assert weight.grad._location[0].id == last_id or not turn
        if not (results := _interrupted(step, turn, take)):
            break
        ((taken, value),) = results
        if weight.grad is not None:
            errors.append(weight.grad - scale)
        step()
        errors.append(taken() - value)
    assert turn > 100
    assert not torch.cat(errors).any().item()


def test_a_gradient_with_an_attribute_or_a_weak_reference_is_not_refilled(device):
    model = network(device)
    step = fp.plan(trainer(model, torch.optim.SGD(model.parameters(), 0.1), *dataset(device)))
    for _ in range(WARM_CALLS):
        step(draw_rows())
    assert_skipped(step)
    model[0].bias.grad.is_clipped = True
    step(draw_rows())
    assert not hasattr(model[0].bias.grad, "is_clipped")
    for _ in range(3):
        step(draw_rows())
    reference = weakref.ref(model[0].bias.grad)
    step(draw_rows())
    assert reference() is None


@pytest.mark.skipif(not tripwires._read, reason="the native module is not built")
@pytest.mark.parametrize(
    "clear", [lambda x: setattr(x, "grad", None), lambda x: delattr(x, "grad")]
)
def test_a_gradient_is_freed_only_once_no_guard_can_read_it(device, clear):
    """Freeing a tensor lets other threads run, and an evaluation's plan reads every `.grad`."""
    weight, seen = torch.ones(2, device=device, requires_grad=True), []
    weight.grad = torch.ones(2, device=device)
    wires = tripwires.Tripwires([weight], tripwires.layouts().gradient)
    weakref.finalize(weight.grad, lambda: seen.append(wires.tripped()))
    clear(weight)
    assert (seen, weight.grad) == ([[0]], None)


def test_another_thread_may_read_the_same_data(device):
    scans, is_done = torch.ones(3, device=device), threading.Event()

    def read():
        while not is_done.wait(0.001):
            scans.sum()

    step = fp.plan(lambda: (time.sleep(0.02), scans * 2))
    reader = threading.Thread(target=read)
    reader.start()
    try:
        assert [step()[1].sum().item() for _ in range(4)] == [6] * 4
    finally:
        is_done.set()
        reader.join()
    assert step.replays == 3


def test_threads_share_a_plan(device):
    step = fp.plan(lambda total, amount: total.add_(amount))
    totals = [torch.zeros(2, device=device) for _ in range(4)]

    def work(index):
        for amount in range(100):
            step(totals[index], amount * index)

    threads = [threading.Thread(target=work, args=(index,)) for index in range(4)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert [total[0].item() for total in totals] == [0, 4950, 9900, 14850]
    assert step.replays > 0


def test_a_plan_is_skipped_while_another_thread_is_inside_a_traced_call(device):
    x, inside, leave = torch.ones(2, device=device), threading.Event(), threading.Event()
    quick = fp.plan(lambda: x * 2)
    slow = fp.plan(lambda waits: (x + 1, waits and (inside.set(), leave.wait())))
    for _ in range(WARM_CALLS):
        quick()
    slow(False)
    thread, skips = threading.Thread(target=slow, args=(True,)), quick.skips
    thread.start()
    try:
        assert inside.wait(60)
        assert [quick().tolist() for _ in range(5)] == [[2, 2]] * 5
    finally:
        leave.set()
        thread.join()
    assert quick.skips == skips + 5


def test_one_observation_does_not_end_anothers_watch_on_a_shared_argument():
    rows, objections = torch.arange(4), ([], [])
    first = Passing([rows], objections[0].append)
    first.begin()
    with ThreadPoolExecutor(1) as pool:
        second = pool.submit(Passing, [torch.arange(2)], objections[1].append).result()
        second._tensors = [rows]
        pool.submit(lambda: (second.begin(), second.end())).result()
    rows.sum()
    first.end()
    assert type(rows) is torch.Tensor
    assert "in sum" in objections[0][0] and "another thread" in objections[1][0]
