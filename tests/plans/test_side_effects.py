"""A function that has effects, or reads what no guard covers, runs at every call."""

import contextlib
import contextvars
import datetime
import gc
import itertools
import os
import queue
import random
import time
import types
import warnings
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import monotonic as clock

import numpy as np
import pytest
import torch
from torch import nn

import farpoint as fp
from tests.plans.library import load as new_library
from tests.plans.twins import WARM_CALLS, compare, dataset, network

GAIN = contextvars.ContextVar("gain", default=1.0)


def with_effects(device):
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
        "draws from random": lambda: x * (random.random() < 0.1),
        "draws on the CPU": lambda: x + torch.randn(6).to(device),
        "draws from NumPy": lambda: x * (np.random.rand() < 0.1),
        "draws from a generator": lambda: x * (torch.rand((), generator=generator) < 0.1),
        "draws from NumPy's generator": lambda: x * (numpy_generator.random() < 0.1),
        "changes a variable": count,
        "iterator": lambda: x * (next(counter) > 20),
        "appends to a list": lambda: log.append(x.add_(1).sum()),
        "appends to a deque": lambda: recent.append(x.add_(1).sum()),
        "fills a queue": lambda: mailbox.put(1),
        "writes to a CPU tensor": lambda: x * (total.add_(1) > 20),
        "writes in a thread": in_a_thread,
        "reads in a thread": read_in_a_thread,
        "transposes in place": lambda: x.t_() + 0,
    }
    return functions, lambda: (x, calls, log, list(recent), mailbox.qsize(), total)


@pytest.mark.parametrize("name", with_effects("cpu")[0])
def test_every_call_has_its_effects(device, name):
    def program(plan):
        functions, state = with_effects(device)
        step = plan(functions[name])
        return [step() for _ in range(40)], state()

    step = compare(program)
    assert step.skips == 0
    if name != "fills a queue":  # It issues nothing.
        assert step.replays >= (10 if name == "shape depends on values" else 36)
        assert step.why_not_skipped


def forked_draw():
    with torch.random.fork_rng(devices=[]):
        return torch.rand(()).item()


def readers(path, library):
    def opened():
        with open(path) as file:
            return bool(file.read())

    stream = path.open()
    stream.close()
    return {
        "clock, with time": lambda: time.time() > 0,
        "clock, with perf_counter_ns": lambda: time.perf_counter_ns() > 0,
        "clock, with monotonic": lambda: clock() > 0,
        "clock, with now": lambda: datetime.datetime.now().year > 0,
        "files, with open": opened,
        "files, with exists": lambda: os.path.exists(path),
        "files, with read_text": lambda: bool(path.read_text()),
        "files, with is_dir": lambda: Path("/").is_dir(),
        "files, with readline": lambda: stream.closed or stream.readline(),
        "context variable": lambda: bool(GAIN.set(GAIN.get() + 1)),
        "package's counter": lambda: library.counted(1) < 2,
        "package's draw": lambda: library.flipped(1),
        "new NumPy generator": lambda: np.random.default_rng().random() < 2,
        "new RandomState": lambda: np.random.RandomState().rand() < 2,
        "new Random": lambda: random.Random().random() < 2,
        "system's generator": lambda: random.SystemRandom().random() < 2,
        "forked generator": lambda: forked_draw() < 2,
    }


@pytest.mark.parametrize("name", readers(Path(__file__), None))
def test_a_read_that_gives_the_same_each_time_is_still_made(device, name):
    read, x = readers(Path(__file__), new_library())[name], torch.ones(2, device=device)
    step = fp.plan(lambda: x * read())
    for _ in range(WARM_CALLS):
        assert contextvars.copy_context().run(step).sum().item() == 2
    assert (step.replays, step.skips) == (WARM_CALLS - 1, 0)


def test_the_reason_for_not_skipping_names_the_function(device):
    x = torch.ones(2, device=device)

    @fp.plan
    def step():
        return x * (step.__name__ == "step")

    for _ in range(WARM_CALLS):
        step()
    assert step.why_not_skipped.startswith(__file__)
    assert step.reason is None


def test_one_warning_names_a_function_whose_operations_never_repeat(device):
    def growing(size):
        return torch.ones(size, device=device).sum()

    step = fp.plan(growing)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        assert torch.stack([step(size) for size in range(600)]).tolist() == list(range(600))
    assert [(each.category, each.filename) for each in caught] == [(fp.PlanWarning, __file__)]
    assert step.reason.startswith(f"{__file__}:{growing.__code__.co_firstlineno}: ")
    assert step.reason in str(caught[0].message)


def test_a_counter_behind_pytorchs_own_names(device, monkeypatch):
    x = torch.ones(3, device=device)
    monkeypatch.setattr(torch.farpoint, "count", itertools.count(2).__next__, raising=False)
    step = fp.plan(lambda: x * torch.farpoint.count())
    assert [step()[0].item() for _ in range(14)] == list(range(2, 16))
    assert step.replays == 13


def test_a_function_that_changes_its_arguments(device):
    def program(plan):
        step = plan(lambda items: items.append(items.pop() + 1))
        items = [torch.zeros(2, device=device)]
        for _ in range(WARM_CALLS):
            step(items)
        return items

    assert compare(program).replays == WARM_CALLS - 1


def test_a_function_that_swaps_an_object_among_its_arguments(device):
    def program(plan):
        x, layers = torch.ones(2, device=device), [torch.nn.Tanh(), torch.nn.Sigmoid()]
        step = plan(lambda layers, x: layers.reverse() or x + 1)
        return [(step(layers, x), layers[0](x)) for _ in range(9)]

    assert compare(program).replays == 8


@pytest.mark.parametrize(
    "change",
    [
        lambda layer: layer.register_forward_hook(lambda _, given, out: out * 2),
        lambda layer: setattr(layer, "__class__", nn.Sigmoid),
    ],
)
def test_a_function_that_changes_its_layer(device, change):
    def program(plan):
        x, step = torch.ones(2, device=device), plan(lambda: (change(model[0]), x + 1)[1])
        model, seen = nn.Sequential(), []
        for _ in range(WARM_CALLS):
            model = nn.Sequential(nn.Tanh())
            step()
            seen.append(model(x))
        return seen

    assert compare(program).replays == WARM_CALLS - 1


def test_seeding_inside_also_resets_the_local_generator(device):
    def program(plan):
        step = plan(lambda: (torch.manual_seed(3).initial_seed(), torch.rand(2, device=device)))
        return [step() for _ in range(WARM_CALLS)], [(step(), torch.rand(2)) for _ in range(3)]

    assert compare(program).replays >= WARM_CALLS


def test_a_generator_on_a_librarys_class(device):
    library = new_library()

    def program(plan):
        library.Flip.source.seed(0)
        x, flip = torch.ones(2, device=device), library.Flip()
        step = plan(lambda x: flip(x) + 1)
        return [step(x) for _ in range(40)]

    assert compare(program).replays >= 38


def test_backward_outside_the_plan_or_into_a_graph_from_outside(device):
    def program(plan):
        model, (scans, _) = network(device), dataset(device)
        forward = plan(lambda: model(scans).sum())
        backward = plan(lambda doubled: doubled.sum().backward())
        seen = []
        for _ in range(WARM_CALLS):
            model.zero_grad()
            forward().backward()
            weight = torch.ones(3, device=device, requires_grad=True)
            backward(weight + weight)
            seen.append((model[0].weight.grad, weight.grad))
        return seen

    assert compare(program).replays == WARM_CALLS - 1


def test_an_exception_in_the_function_leaves_the_plan_usable(device):
    x = torch.zeros(3, device=device)

    @fp.plan
    def step(fails):
        x.add_(1)
        if fails:
            raise KeyError("as asked")

    for _ in range(WARM_CALLS):
        step(False)
        with pytest.raises(KeyError):
            step(True)
    assert (x.tolist(), step.replays) == ([2 * WARM_CALLS] * 3, 2 * WARM_CALLS - 1)


def test_every_call_prints_and_logs(device, capsys, caplog):
    library, x, options = new_library(), torch.ones(2, device=device), types.SimpleNamespace()
    context = contextlib.contextmanager(lambda options: (yield))

    @fp.plan
    def step():
        with context(options), warnings.catch_warnings(action="ignore"):
            return library.noisy(x) * library.named(options)

    for options.turn in range(10):
        assert step().tolist() == [2, 2]
    assert (step.replays, capsys.readouterr().out, len(caplog.records)) == (9, "scaling\n" * 10, 20)


def test_a_collection_is_not_taken_for_the_functions_own_code(device):
    x, phases, usual = torch.ones(2, device=device), [], gc.get_threshold()
    step = fp.plan(lambda: [[x * gain] for gain in range(200)][-1][0])

    def note(phase, _):
        phases.append(phase)

    gc.callbacks.append(note)
    try:
        gc.set_threshold(50)
        assert [step()[0].item() for _ in range(WARM_CALLS)] == [199] * WARM_CALLS
    finally:
        gc.set_threshold(*usual)
        gc.callbacks.remove(note)
    assert phases and step.skips, step.why_not_skipped


@pytest.mark.parametrize("change", ["an operation", "a gradient"])
def test_what_a_finalizer_does_during_a_call_is_not_replayed(device, change):
    total, usual = torch.zeros(2, device=device), gc.get_threshold()
    weight, gradient = torch.ones(2, device=device, requires_grad=True), total + 1

    class Litter:
        def __init__(self):
            self.cycle = self

        def __del__(self):
            if change == "an operation":
                total.add_(1)
            else:
                weight.grad = None

    @fp.plan
    def step():
        return len([[each] for each in range(30_000)]) * total + weight.detach()

    try:
        gc.set_threshold(20_000)
        for _ in range(WARM_CALLS):
            weight.grad = gradient
            gc.collect(0)
            Litter()
            step()
            gc.collect(1)
    finally:
        gc.set_threshold(*usual)
    gc.collect()
    weight.grad = gradient
    step()
    assert total.tolist() == [WARM_CALLS * (change == "an operation")] * 2
    assert weight.grad is gradient


@pytest.mark.parametrize("is_enabled", [True, False])
def test_plans_leave_the_collector_as_it_was(device, is_enabled):
    """Python would drop a Ctrl-C that came during a collection, if a callback ran after it."""
    x, seen = torch.ones(2, device=device), queue.Queue()
    closed = fp.plan(lambda: x + 1)
    barred = fp.plan(lambda: (x + 1, seen.put(0), seen.put(gc.isenabled())))
    (gc.enable if is_enabled else gc.disable)()
    try:
        for _ in range(WARM_CALLS):
            closed(), barred()
            assert (seen.get(), seen.get(), gc.isenabled()) == (0, is_enabled, is_enabled)
    finally:
        gc.enable()
    assert closed.skips and not [each for each in gc.callbacks if "farpoint" in each.__module__]


def test_another_threads_traced_call_that_ends_first_leaves_collections_on(device, monkeypatch):
    """The other thread turns them on again just after this one has found them off."""
    x, endings = torch.ones(2, device=device), []
    step = fp.plan(lambda: x + 1)

    def is_enabled():
        endings.append(gc.enable())
        return False

    with monkeypatch.context() as patch:
        patch.setattr(gc, "isenabled", is_enabled)
        step(), step()
    is_on = gc.isenabled()
    gc.enable()
    assert endings and is_on
