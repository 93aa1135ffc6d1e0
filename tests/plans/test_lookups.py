"""State that a function finds through a table: of modules, of types or of PyTorch's kernels."""

import functools
import importlib
import sys
import types
from importlib import import_module as load

import numpy as np
import pytest
import torch

import farpoint as fp
from tests.plans.twins import WARM_CALLS

NAME = "farpoint_tests_settings"
LOOK_UPS = {
    "import_module": lambda: importlib.import_module(NAME).factor,
    "renamed": lambda: load(NAME).factor,
    "__import__": lambda: __import__(NAME).factor,
    "sys.modules": lambda: sys.modules[NAME].factor,
    "f_globals": lambda: sys._getframe().f_globals["factor"],
}
factor = 2


def assert_follows(function, change):
    """`function` gives twos before the change, and threes after it."""
    step = fp.plan(function)
    for expected in (2, 3):
        replays = step.replays
        assert [step().tolist() for _ in range(WARM_CALLS)] == [[expected] * 2] * WARM_CALLS
        assert step.replays >= replays + WARM_CALLS - 1
        change()


@pytest.mark.parametrize("name", LOOK_UPS)
def test_a_module_that_is_found_by_its_name(device, monkeypatch, name):
    x, settings, read = torch.ones(2, device=device), types.ModuleType(NAME), LOOK_UPS[name]
    settings.factor = 2
    monkeypatch.setitem(sys.modules, NAME, settings)
    owner = sys.modules[__name__] if name == "f_globals" else settings
    assert_follows(lambda: x * read(), lambda: monkeypatch.setattr(owner, "factor", 3))


def test_a_module_that_the_first_call_loads(device, monkeypatch, tmp_path):
    (tmp_path / f"{NAME}.py").write_text("factor = 2\n")
    monkeypatch.syspath_prepend(tmp_path)
    x, read = torch.ones(2, device=device), LOOK_UPS["import_module"]
    try:
        assert_follows(lambda: x * read(), lambda: setattr(sys.modules[NAME], "factor", 3))
    finally:
        del sys.modules[NAME]


def test_a_new_case_of_a_generic_function(device):
    x, generic = torch.ones(2, device=device), functools.singledispatch(lambda _: 2)
    assert_follows(lambda: x * generic(1), lambda: generic.register(int, lambda _: 3))


@pytest.mark.parametrize("mode", [torch.enable_grad, torch.inference_mode])
def test_a_composite_that_the_user_has_registered(device, monkeypatch, mode):
    x, library = torch.ones(2, device=device), torch.library.Library(mode.__name__, "FRAGMENT")
    library.define("scale(Tensor x) -> Tensor")
    library.impl("scale", lambda x: x * factor, "CompositeImplicitAutograd")
    namespace = mode.__name__
    with mode():
        assert_follows(
            lambda: getattr(torch.ops, namespace).scale(x),
            lambda: monkeypatch.setitem(globals(), "factor", 3),
        )


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_hook_on_a_leafs_autograd_node(device, is_removed):
    weight = torch.ones(2, device=device, requires_grad=True)
    node = torch.autograd.graph.get_gradient_edge(weight).node

    def gradient():
        weight.grad = None
        (weight * (3 if is_removed else 2)).sum().backward()
        return weight.grad * 1

    def add_hook():
        return node.register_prehook(lambda given: (given[0] + (-1 if is_removed else 1),))

    assert_follows(gradient, add_hook().remove if is_removed else add_hook)


def test_numpys_error_state(device):
    x = torch.ones(2, device=device)
    with np.errstate(divide="warn"):
        assert_follows(
            lambda: x * (len(np.geterr()["divide"]) // 2), lambda: np.seterr(divide="ignore")
        )


def test_a_new_subclass(device):
    x, base = torch.ones(2, device=device), type("Base", (), {})
    step = fp.plan(lambda: x * len(base.__subclasses__()))
    assert [step().tolist() for _ in range(WARM_CALLS)] == [[0, 0]] * WARM_CALLS
    subclass = type("Subclass", (base,), {})
    assert (step().tolist(), base.__subclasses__()) == ([1, 1], [subclass])
