"""State outside the user's own variables: Python's, the process's, a package's and autocast's."""

import contextvars
import datetime
import functools
import os
import sys
import time
import types
from pathlib import Path
from time import monotonic as clock

import numpy as np
import pytest
import torch
from torch import nn

import farpoint as fp
from tests.plans.twins import compare, dataset, draw_rows, network, trainer

SCALE = 1.0
GAIN = contextvars.ContextVar("gain", default=1.0)
LIBRARY = """
import contextvars, os, threading, types
import numpy, torch

GAIN = 1.0
CALLS = 0
OPTIONS = {"inner": {"gain": 1.0}}
CONFIG = types.SimpleNamespace(gain=1.0)
LOCAL = threading.local()
VARIABLE = contextvars.ContextVar("variable", default=1.0)
CALLBACKS = []

def gain():
    return GAIN

def scaled(x):
    for callback in CALLBACKS:
        x = callback(x)
    x = x * gain() * OPTIONS["inner"]["gain"] * CONFIG.gain * getattr(LOCAL, "gain", 1.0)
    return x * VARIABLE.get() * float(os.environ.get("PLAN_TEST_GAIN", 1))

def counted(x):
    global CALLS
    CALLS += 1
    return x * (CALLS > 10)

def flipped(x):
    return x * (numpy.random.default_rng().random() < 2)

class Scaler(torch.nn.Module):
    factor = 1.0

    def __init__(self, options):
        super().__init__()
        self.options = options

    def forward(self, x):
        return scaled(x) * self.factor * getattr(self.options, "BOOST".lower())

class Child(Scaler):
    pass
"""


def new_library(monkeypatch):
    """A module that counts as installed."""
    module = types.ModuleType("installed_library")
    module.__file__ = np.__file__
    monkeypatch.setitem(sys.modules, module.__name__, module)
    exec(LIBRARY, vars(module))
    return module


class Single:
    def __init__(self, x=None):
        self.value = None if x is None else x * SCALE
        self.boost = 1.0

    def apply(self, x):
        return x * self.boost


class Double(Single):
    def apply(self, x):
        return x * 2


def changes(device, patch):
    """Pairs of a function and a change to something that it depends on."""
    library, x = new_library(patch), torch.randn(4, 6).to(device)
    one, options, model = Single(), Single(), network(device).requires_grad_(False)
    layer, table = library.Child(options), {"gain": 1.0}
    memo = functools.cache(lambda: table["gain"])
    bounded = functools.lru_cache(4)(lambda key: [table["gain"]])
    patch.setitem(globals(), "SCALE", 1.0)
    patch.delenv("PLAN_TEST_GAIN", raising=False)
    memo(), bounded(1), bounded(0)
    table["gain"] = 2.0

    def set_variable():
        os.environ["PLAN_TEST_GAIN"] = "2"

    def run_layer():
        return layer(x)

    return {
        "context variable": (lambda: x * GAIN.get(), lambda: GAIN.set(2.0)),
        "cache cleared": (lambda: x * memo(), memo.cache_clear),
        "bounded cache cleared": (lambda: x * bounded(0)[0], bounded.cache_clear),
        "cached result written": (lambda: x * bounded(1)[0], lambda: bounded(1).insert(0, 3.0)),
        "environ": (lambda: x * float(os.environ.get("PLAN_TEST_GAIN", 1)), set_variable),
        "getenv": (lambda: x * float(os.getenv("PLAN_TEST_GAIN", "1")), set_variable),
        "class": (lambda: one.apply(x), lambda: setattr(one, "__class__", Double)),
        "dictionary": (lambda: one.apply(x), lambda: setattr(one, "__dict__", {"boost": 2.0})),
        "layer's class": (lambda: model(x), lambda: setattr(model[1], "__class__", nn.Sigmoid)),
        "type of another": (lambda: type(one)(x).value, lambda: globals().update(SCALE=2.0)),
        "package's global": (run_layer, lambda: setattr(library, "GAIN", 2.0)),
        "package's global, named": (lambda: x * library.GAIN, lambda: setattr(library, "GAIN", 2)),
        "package's dictionary": (run_layer, lambda: library.OPTIONS["inner"].update(gain=2.0)),
        "package's object": (run_layer, lambda: setattr(library.CONFIG, "gain", 2.0)),
        "package's thread state": (run_layer, lambda: setattr(library.LOCAL, "gain", 2.0)),
        "package's context": (run_layer, lambda: library.VARIABLE.set(2.0)),
        "package's environment": (run_layer, set_variable),
        "package's callback": (run_layer, lambda: library.CALLBACKS.append(torch.neg)),
        "package's function": (run_layer, lambda: setattr(library, "gain", lambda: 2.0)),
        "package's class": (run_layer, lambda: setattr(library.Scaler, "factor", 2.0)),
        "package's subclass": (run_layer, lambda: setattr(library.Child, "factor", 2.0)),
        "package's computed name": (run_layer, lambda: setattr(options, "boost", 2.0)),
        "patched layer": (
            lambda: model(x),
            lambda: patch.setattr(nn.Tanh, "forward", lambda self, x: x),
        ),
        "patched function of a layer": (
            lambda: model(x),
            lambda: patch.setattr(nn.functional, "linear", lambda x, w, b: x @ w.T),
        ),
        "patched function": (
            lambda: torch.nn.functional.gelu(x),
            lambda: patch.setattr(nn.functional, "gelu", torch.relu),
        ),
        "patched method": (
            lambda: x.sigmoid(),
            lambda: patch.setattr(torch.Tensor, "sigmoid", torch.Tensor.relu, raising=False),
        ),
    }


with pytest.MonkeyPatch.context() as _patch:
    CHANGES = list(changes("cpu", _patch))


@pytest.mark.parametrize("name", CHANGES)
def test_a_change_is_noticed(device, name):
    def program(plan):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("PLAN_TEST_GAIN", "1")
            function, change = changes(device, patch)[name]
            step = plan(function)
            results = [step() for _ in range(5)]
            change()
            results += [step() for _ in range(6)]
        assert not torch.equal(results[0].cpu(), results[-1].cpu()), "the change went unnoticed"
        return results

    assert compare(lambda plan: contextvars.copy_context().run(program, plan)).replays >= 6


@pytest.mark.parametrize("change", [("__class__", Double), ("__dict__", {"boost": 2.0})])
def test_an_argument_that_becomes_another_object(device, change):
    def program(plan):
        x, one = torch.ones(2, device=device), Single()
        step = plan(lambda one: one.apply(x))
        results = [step(one) for _ in range(4)]
        setattr(one, *change)
        return results, [step(one) for _ in range(4)]

    assert compare(program).replays == 4


@pytest.mark.parametrize(
    ("cause", "change"),
    [
        ("hooks", lambda layer: layer.register_forward_hook(lambda _, given, out: out * 2)),
        ("class", lambda layer: setattr(layer, "__class__", nn.Sigmoid)),
    ],
)
def test_a_function_that_changes_its_layer(device, cause, change):
    def program(plan):
        x, step = torch.ones(2, device=device), plan(lambda: change(model[0]) and None)
        model, seen = nn.Sequential(), []
        for _ in range(5):
            model = nn.Sequential(nn.Tanh())
            step()
            seen.append(model(x))
        return seen

    assert cause in compare(program, is_replayed=False).reason


def test_a_pointer_in_a_cache(device):
    def program(plan):
        ramp = functools.lru_cache(lambda size: torch.arange(size, device=device))
        step = plan(lambda: ramp(3) * 2)
        results = [step() for _ in range(5)]
        ramp(3).add_(1)
        return results, step()

    assert compare(program).replays == 3


def test_a_module_that_the_first_call_imports(device, tmp_path, monkeypatch):
    (tmp_path / "late_settings.py").write_text("GAIN = 1.0")
    monkeypatch.syspath_prepend(tmp_path)

    def program(plan):
        x = torch.ones(2, device=device)

        @plan
        def step():
            import late_settings

            return x * late_settings.GAIN

        results = [step() for _ in range(5)]
        sys.modules["late_settings"].GAIN = 2.0
        results.append(step())
        del sys.modules["late_settings"]
        return results

    assert compare(program).replays == 2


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
        "changes the variable 'gain'": lambda: bool(GAIN.set(GAIN.get() + 1)),
        "changes 'CALLS'": lambda: library.counted(1) < 2,
        "library can draw random numbers": lambda: library.flipped(1),
    }


@pytest.mark.parametrize("cause", list(readers(Path(__file__), None)))
def test_what_no_guard_can_cover_runs_op_by_op(device, monkeypatch, cause):
    read = readers(Path(__file__), new_library(monkeypatch))[cause]
    x = torch.ones(2, device=device)
    step = fp.plan(lambda: x * read())
    with pytest.warns(UserWarning, match=cause):
        for _ in range(6):
            assert contextvars.copy_context().run(step).sum().item() == 2
    assert step.replays == 0


@pytest.mark.parametrize("calls_a_block", [1, 3])
def test_an_autocast_block_around_steps_keeps_its_first_casts(device, calls_a_block):
    def program(plan):
        model, (scans, labels) = network(device), dataset(device)
        step = plan(trainer(model, torch.optim.SGD(model.parameters(), lr=0.5), scans, labels))
        seen = []
        for _ in range(6):
            with torch.autocast(device.type, torch.bfloat16):
                seen += [step(draw_rows()) for _ in range(calls_a_block)]
                model.zero_grad()
                model(scans).sum().backward()
                seen.append(model[0].weight.grad)
        return seen, list(model.parameters())

    assert compare(program, is_replayed=calls_a_block == 1).replays >= 4 * (calls_a_block == 1)


def test_an_autocast_block_around_an_evaluation_is_replayed(device):
    def program(plan):
        model, (scans, _) = network(device), dataset(device)
        step, seen = plan(lambda rows: model(scans[rows])), []
        for _ in range(3):
            with torch.autocast(device.type, torch.bfloat16), torch.no_grad():
                for _ in range(5):
                    seen.append(step(draw_rows()))
                    model[0].weight.mul_(2)
        return seen

    assert compare(program).replays == 11


def test_a_weight_written_before_an_outer_block_casts_it(device):
    def program(plan):
        model, (scans, _) = network(device), dataset(device)
        step, seen = plan(lambda: (model[0].weight.mul_(2).sum(), model(scans))), []
        for _ in range(5):
            with torch.autocast(device.type, torch.bfloat16), torch.no_grad():
                seen.append((step(), model(scans)))
        return seen

    assert "Put the block inside" in compare(program, is_replayed=False).reason
