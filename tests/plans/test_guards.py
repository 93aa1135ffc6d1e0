"""State that changes between calls is noticed; a function that cannot be replayed just runs."""

import itertools
import queue
import random
import sys
import threading
import time
import types
import warnings
from collections import deque
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch import nn

import farpoint as fp
from farpoint.client.plans import PlanWarning, tripwires
from tests.plans.twins import compare, dataset, network

SCALE = 1.0


def scaled(x):
    return x * SCALE


class Settings:
    shift = 1.0

    def __init__(self):
        self.scale = 1.0

    @property
    def factor(self):
        return self.scale + self.shift


class Slotted:
    __slots__ = ("scale",)


def changes_between_calls(device, monkeypatch):
    """Pairs of a function and a change to something that it depends on."""
    x, closed = torch.randn(4, 6).to(device), 1.0
    model, settings, slotted = network(device, nn.LeakyReLU(0.1)), Settings(), Slotted()
    table, items, space = {"a": {"b": 1.0}}, [1.0], types.SimpleNamespace(scale=1.0)
    local, array, slotted.scale = torch.ones(6), np.ones(2), 1.0
    monkeypatch.setattr(sys.modules[__name__], "SCALE", 1.0)
    monkeypatch.setattr(Settings, "shift", 1.0)

    def rebind():
        nonlocal closed
        closed = 2.0

    def run():
        return model(x).detach()

    def gradient():
        model.zero_grad()
        model(x).sum().backward()
        return model[0].weight.grad

    return {
        "cell": (lambda: x * closed, rebind),
        "global of a helper": (lambda: scaled(x), lambda: globals().update(SCALE=2.0)),
        "nested dictionary": (lambda: x * table["a"]["b"], lambda: table["a"].update(b=2.0)),
        "new key": (lambda: x * table.get("c", 1.0), lambda: table.update(c=2.0)),
        "longer list": (lambda: x * sum(items), lambda: items.append(1.0)),
        "attribute": (lambda: x * settings.factor, lambda: setattr(settings, "scale", 2.0)),
        "class attribute": (lambda: x * settings.factor, lambda: setattr(Settings, "shift", 2.0)),
        "shadowed": (lambda: x * settings.factor, lambda: setattr(settings, "shift", 2.0)),
        "slot": (lambda: x * slotted.scale, lambda: setattr(slotted, "scale", 2.0)),
        "computed name": (
            lambda: x * getattr(space, "".join(["sc", "ale"])),
            lambda: vars(space).update(scale=2.0),
        ),
        "cpu tensor": (lambda: x * local.to(device), lambda: local.numpy().fill(2)),
        "cpu value": (lambda: x * local[0].item(), lambda: local.mul_(2)),
        "array": (lambda: x * array.sum(), lambda: array.fill(2)),
        "module attribute": (run, lambda: setattr(model[1], "negative_slope", 0.5)),
        "new layer": (run, lambda: model.append(nn.Tanh())),
        "replaced layer": (run, lambda: model.__setitem__(2, nn.Sigmoid())),
        "replaced parameter": (
            run,
            lambda: setattr(model[0], "bias", nn.Parameter(x[:, :2].flatten())),
        ),
        "module hook": (run, lambda: model.register_forward_hook(lambda _, given, out: out * 2)),
        "tensor hook": (gradient, lambda: model[0].weight.register_hook(lambda grad: grad * 2)),
        "frozen": (gradient, lambda: model[0].weight.requires_grad_(False)),
        "reshaped": (lambda: x + 1, lambda: x.t_()),
    }


CHANGES = [
    *("cell", "global of a helper", "nested dictionary", "new key", "longer list", "attribute"),
    *("class attribute", "shadowed", "slot", "computed name", "cpu tensor", "cpu value", "array"),
    *("module attribute", "new layer", "replaced layer", "replaced parameter", "module hook"),
    *("tensor hook", "frozen", "reshaped"),
]


@pytest.mark.parametrize("name", CHANGES)
@pytest.mark.parametrize("has_tripwires", [True, False])
def test_race_24_a_change_after_many_replays_is_noticed(device, monkeypatch, name, has_tripwires):
    if not has_tripwires:
        monkeypatch.setattr(tripwires, "layouts", tripwires.Layouts)

    def program(plan):
        function, change = changes_between_calls(device, monkeypatch)[name]
        step = plan(function)
        results = [step() for _ in range(5)]
        change()
        results += [step() for _ in range(5)]
        assert results[-1] is None or not torch.equal(results[0].cpu(), results[-1].cpu())
        return results

    assert compare(program).replays >= 5


def unreplayable(device):
    """Functions of no arguments, and the state that they change."""
    x, calls, counter = torch.randn(4, 6).to(device), 0, itertools.count()
    log, recent, mailbox, total = [], deque(maxlen=2), queue.Queue(), torch.zeros(())
    generator, numpy_generator = torch.Generator().manual_seed(0), np.random.default_rng(0)

    def count():
        nonlocal calls
        calls += 1
        return x * (calls > 20)

    def in_a_thread():
        with ThreadPoolExecutor(1) as pool:
            pool.submit(x.add_, 1).result()
        return x + 0

    def read_in_a_thread():
        with ThreadPoolExecutor(1) as pool:
            return x.add_(1) * pool.submit(lambda: x.sum().item() > 500).result()

    functions = {
        "reads a value": lambda: x.add_(1) * (x.sum().item() > 500),
        "shape depends on values": lambda: x[x.add_(0.1) > 2],
        "draws random numbers": lambda: x * (random.random() < 0.1),
        "draws random numbers locally": lambda: x + torch.randn(6).to(device),
        "draws random": lambda: x * (np.random.rand() < 0.1),
        "draws": lambda: x * (torch.rand((), generator=generator) < 0.1),
        "random numbers": lambda: x * (numpy_generator.random() < 0.1),
        "changes a variable": count,
        "iterator": lambda: x * (next(counter) > 20),
        "adds to or takes from a list": lambda: log.append(x.add_(1).sum()),
        "a deque": lambda: recent.append(x.add_(1).sum()),
        "takes from a deque": lambda: mailbox.put(1),
        "writes to a CPU tensor": lambda: x * (total.add_(1) > 20),
        "another thread": in_a_thread,
        "thread uses": read_in_a_thread,
        "shape or type of a captured tensor": lambda: x.t_() + 0,
    }
    return functions, lambda: (x, calls, log, list(recent), mailbox.qsize(), total)


@pytest.mark.parametrize("cause", list(unreplayable("cpu")[0]))
def test_what_cannot_be_replayed_runs_op_by_op_and_says_why(device, cause):
    def program(plan):
        functions, state = unreplayable(device)
        step = plan(functions[cause])
        return [step() for _ in range(40)], state()

    step = compare(program, is_replayed=False)
    assert step.replays == 0
    assert step.recordings <= 22
    assert cause in step.reason
    assert step.reason.startswith(__file__)


def test_the_warning_comes_once_and_names_the_line(device):
    x = torch.ones(3, device=device)

    @fp.plan
    def step():
        doubled = x * 2
        return doubled.sum().item(), sys._getframe().f_lineno

    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        line = [step() for _ in range(30)][-1][1]
    assert [each.category for each in caught] == [PlanWarning]
    assert f"{__file__}:{line}: it reads a value" in str(caught[0].message)
    assert caught[0].filename == __file__


def test_a_value_from_beyond_the_guards_is_caught_by_the_second_recording(device, monkeypatch):
    x = torch.ones(3, device=device)
    monkeypatch.setattr(torch.farpoint, "count", itertools.count(2).__next__, raising=False)
    step = fp.plan(lambda: x * torch.farpoint.count())
    with pytest.warns(PlanWarning, match="no two calls ran alike"):
        assert len({step()[0].item() for _ in range(14)}) > 1
    assert step.replays == 0


def test_a_function_that_changes_its_arguments(device):
    def program(plan):
        step = plan(lambda items: items.append(items.pop() + 1))
        items = [torch.zeros(2, device=device)]
        for _ in range(6):
            step(items)
        return items

    assert "changes its arguments" in compare(program, is_replayed=False).reason


def test_seeding_inside_also_resets_the_local_generator(device):
    def program(plan):
        step = plan(lambda: (torch.manual_seed(3).initial_seed(), torch.rand(2, device=device)))
        return [step() for _ in range(5)], [(step(), torch.rand(2)) for _ in range(3)]

    assert "seeds the generators" in compare(program, is_replayed=False).reason


def test_backward_outside_the_plan_or_into_a_graph_from_outside(device):
    def program(plan):
        model, (scans, _) = network(device), dataset(device)
        forward = plan(lambda: model(scans).sum())
        backward = plan(lambda doubled: doubled.sum().backward())
        seen = []
        for _ in range(6):
            model.zero_grad()
            forward().backward()
            weight = torch.ones(3, device=device, requires_grad=True)
            backward(weight + weight)
            seen.append((model[0].weight.grad, weight.grad))
        return seen

    assert "requires grad" in compare(program, is_replayed=False).reason


def test_an_exception_in_the_function_leaves_the_plan_usable(device):
    x = torch.zeros(3, device=device)

    @fp.plan
    def step(fails):
        x.add_(1)
        if fails:
            raise KeyError("as asked")

    for _ in range(4):
        step(False)
        with pytest.raises(KeyError):
            step(True)
    assert (x.tolist(), step.replays) == ([8, 8, 8], 2)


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
    assert step.replays == 2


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
