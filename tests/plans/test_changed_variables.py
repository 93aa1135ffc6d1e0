"""A variable, attribute, layer or function changes after many replays."""

import argparse
import configparser
import contextvars
import dataclasses
import enum
import functools
import operator
import os
import sys
import types
from typing import NamedTuple

import numpy as np
import pytest
import torch
from torch import nn

import farpoint as fp
from farpoint.client.plans.skipping import tripwires
from tests.plans.library import load as new_library
from tests.plans.twins import WARM_CALLS, cases_of, compare, compare_across_a_change, network

SCALE = 1.0
GAIN = contextvars.ContextVar("gain", default=1.0)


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


def variables(device, patch, stack):
    x, closed = torch.randn(4, 6).to(device), 1.0
    model, settings, slotted = network(device, nn.LeakyReLU(0.1)), Settings(), Slotted()
    table, items, space = {"a": {"b": 1.0}}, [1.0], types.SimpleNamespace(scale=1.0)
    local, array, slotted.scale = torch.ones(6), np.ones(2), 1.0
    patch.setattr(sys.modules[__name__], "SCALE", 1.0)
    patch.setattr(Settings, "shift", 1.0)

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


class Single:
    def __init__(self, x=None):
        self.value = None if x is None else x * SCALE
        self.boost = 1.0

    def apply(self, x):
        return x * self.boost


class Double(Single):
    def apply(self, x):
        return x * 2


def classes_and_packages(device, patch, stack):
    library, x = new_library(), torch.randn(4, 6).to(device)
    one, options, model = Single(), Single(), network(device).requires_grad_(False)
    layer, table = library.Child(options), {"gain": 1.0}
    memo = functools.cache(lambda: table["gain"])
    bounded = functools.lru_cache(4)(lambda key: [table["gain"]])
    patch.setitem(globals(), "SCALE", 1.0)
    patch.setenv("PLAN_TEST_GAIN", "1")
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


class Weighted:
    def __init__(self, x):
        self.value = x * SCALE

    def again(self, x):
        return type(self)(x)


class Batch(NamedTuple):
    x: torch.Tensor

    def scaled(self):
        return self.x * SCALE


class Mode(enum.Enum):
    ONLY = 1

    def apply(self, x):
        return x * SCALE


@dataclasses.dataclass(eq=False)
class Options:
    gain: float = 1.0


class Parsed(float):
    """As parsers that keep comments give their numbers."""


def rescale(case):
    globals()["SCALE"] = 2.0


def imported():
    from .test_changed_variables import SCALE

    return SCALE


def amplify(case):
    case.options.gain = 2.0


def swap_attributes(case):
    del case.space.unused
    case.space.shift = 2.0


def by_position(case):
    match case.options:
        case Options(value):
            return case.x * value


INDIRECT = {
    "constructor": (lambda c: Weighted(c.x).value, rescale),
    "constructor of a type": (lambda c: c.weighted.again(c.x).value, rescale),
    "method of an enum": (lambda c: c.mode.apply(c.x), rescale),
    "options of a library's module": (lambda c: c.scaler(c.x), amplify),
    "options given to a library": (lambda c: c.library.by_options(c.x, c.options), amplify),
    "rate read by a library": (
        lambda c: c.library.by_rate(c.x, c.optimizer),
        lambda c: c.optimizer.param_groups[0].update(lr=2.0),
    ),
    "subclass of float": (lambda c: c.x * float(c.rate), lambda c: setattr(c, "rate", Parsed(2))),
    "relative import": (lambda c: c.x * imported(), rescale),
    "attribute of a plan": (lambda c: c.x * c.plan.boost, lambda c: setattr(c.plan, "boost", 2)),
    "astuple": (lambda c: c.x * dataclasses.astuple(c.options)[0], amplify),
    "match": (by_position, amplify),
    "attrgetter": (lambda c: c.x * c.getter(c.options), amplify),
    "dictionary view": (lambda c: c.x * sum(c.values), lambda c: c.table.update(a=2.0)),
    "configparser": (
        lambda c: c.x * c.parser["a"].getfloat("b"),
        lambda c: c.parser.set("a", "b", "2"),
    ),
    "one attribute for another": (
        lambda c: c.x + (c.space.shift if hasattr(c.space, "shift") else 0),
        swap_attributes,
    ),
    "new attribute of a pointer": (
        lambda c: c.x * getattr(c.x, "boost", 1),
        lambda c: setattr(c.x, "boost", 2),
    ),
    "private attribute of a pointer": (
        lambda c: c.x * c.tagged._boost,
        lambda c: setattr(c.tagged, "_boost", 2),
    ),
}


def indirect_reads(device, patch, stack):
    patch.setitem(globals(), "SCALE", 1.0)
    library, options, table, x = new_library(), Options(), {"a": 1.0}, torch.randn(3).to(device)
    parts = types.SimpleNamespace(x=x, tagged=x + 1, options=options, mode=Mode.ONLY)
    parts.library, parts.scaler = library, library.NestedScaler(argparse.Namespace(inner=options))
    parts.table, parts.values, parts.getter = table, table.values(), operator.attrgetter("gain")
    parts.space, parts.parser = types.SimpleNamespace(unused=0), configparser.ConfigParser()
    parts.parser.read_dict({"a": {"b": "1"}})
    parts.optimizer, parts.tagged._boost = torch.optim.SGD([x], lr=1.0), 1
    parts.weighted, parts.rate, parts.plan = Weighted(x), Parsed(1), fp.plan(scaled)
    parts.plan.boost = 1

    def bound(*functions):
        # Only the parts that they name, or the others would keep every case out of the closed set.
        names = {name for each in functions for name in each.__code__.co_names}
        own = types.SimpleNamespace(**{k: v for k, v in vars(parts).items() if k in names})
        return [functools.partial(each, own) for each in functions]

    return {name: bound(*pair) for name, pair in INDIRECT.items()}


CLOSED = {
    *("attribute", "attribute of a plan", "cell", "class", "class attribute", "constructor"),
    *("cpu tensor", "cpu value", "dictionary", "global of a helper", "layer's class"),
    *("longer list", "module attribute", "module hook", "nested dictionary", "new key"),
    *("new layer", "patched function", "patched function of a layer", "patched layer"),
    *("patched method", "private attribute of a pointer", "replaced layer", "replaced parameter"),
    *("reshaped", "shadowed", "slot", "subclass of float"),
}
"""These are being skipped when the change comes."""


@pytest.mark.parametrize(
    ("family", "name"), cases_of(variables, classes_and_packages, indirect_reads)
)
@pytest.mark.parametrize("has_tripwires", [True, False])
def test_race_24_a_change_after_many_replays_is_noticed(
    device, monkeypatch, family, name, has_tripwires
):
    if not has_tripwires:
        monkeypatch.setattr(tripwires, "layouts", tripwires.Layouts)
    compare_across_a_change(lambda *tools: family(device, *tools)[name], is_closed=name in CLOSED)


@pytest.mark.parametrize("change", [("__class__", Double), ("__dict__", {"boost": 2.0})])
def test_an_argument_that_becomes_another_object(device, change):
    def program(plan):
        x, one = torch.ones(2, device=device), Single()
        step = plan(lambda one: one.apply(x))
        results = [step(one) for _ in range(WARM_CALLS)]
        setattr(one, *change)
        return results, [step(one) for _ in range(WARM_CALLS)]

    assert compare(program).replays >= 2 * WARM_CALLS - 2


def test_a_method_of_a_named_tuple_argument(device, monkeypatch):
    def program(plan):
        step, results = plan(lambda batch: batch.scaled()), []
        for number in range(2 * WARM_CALLS):
            monkeypatch.setitem(globals(), "SCALE", 1.0 + number // WARM_CALLS)
            results.append(step(Batch(torch.randn(3).to(device))))
        return results

    assert compare(program).skips >= 8


def test_a_pointer_in_a_cache(device):
    def program(plan):
        ramp = functools.lru_cache(lambda size: torch.arange(size, device=device))
        step = plan(lambda: ramp(3) * 2)
        results = [step() for _ in range(WARM_CALLS)]
        ramp(3).add_(1)
        return results, step()

    assert compare(program).replays >= WARM_CALLS - 1


def test_a_module_that_the_first_call_imports(device, tmp_path, monkeypatch):
    (tmp_path / "late_settings.py").write_text("GAIN = 1.0")
    monkeypatch.syspath_prepend(tmp_path)

    def program(plan):
        x = torch.ones(2, device=device)

        @plan
        def step():
            import late_settings

            return x * late_settings.GAIN

        results = [step() for _ in range(WARM_CALLS)]
        sys.modules["late_settings"].GAIN = 2.0
        results.append(step())
        del sys.modules["late_settings"]
        return results

    assert compare(program).replays == WARM_CALLS


class LazyTable(dict):
    def values(self):
        raise ValueError("it would load every entry")

    def __setitem__(self, key, value):
        super().__setitem__(key, value + 1)


class Unreadable(list):
    def __iter__(self):
        raise ValueError("as asked")


def test_the_guards_raise_no_error_of_the_objects_that_they_read(device):
    def program(plan):
        x, table, items = torch.ones(2, device=device), LazyTable(a=2.0), Unreadable([3.0])
        table["b"] = x
        steps = [lambda: x * table["a"], lambda: x * items[0], lambda: table.__setitem__("b", x)]
        return [[step() for _ in range(WARM_CALLS)] for step in map(plan, steps)], table["b"]

    assert compare(program).replays == WARM_CALLS - 1
