"""Code at the edge of the closed set, whose Python must not be skipped past a change or an effect.

Each case is a program that gives what it saw after many alike calls and then a change.
"""

import datetime
import io
import itertools
import operator
import os
import pathlib
import time
import types
import warnings
import weakref
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn, optim

import farpoint as fp
from tests.plans.twins import WARM_CALLS, compare

CASES = {}
config = None


def case(function):
    CASES[function.__name__] = function
    return function


def outcome(step, *args):
    try:
        return step(*args)
    except (RuntimeError, TypeError, FloatingPointError) as error:
        return type(error).__name__


def across(step, change, *args):
    for _ in range(WARM_CALLS):
        step(*args)
    change()
    return [outcome(step, *args) for _ in range(2)]


def descent(plan, weights, optimizer):
    @plan
    def step():
        optimizer.zero_grad()
        (weights[0] * weights[-1]).sum().backward()
        optimizer.step()
        return weights[-1].detach() + 0

    return step


def warnings_in_a_new_block(step):
    with warnings.catch_warnings(record=True):
        warnings.simplefilter("default")
        for _ in range(3 * WARM_CALLS):
            step()
        with warnings.catch_warnings(record=True) as caught:
            step()
    return len(caught)


@case
def class_attribute_with_a_name_that_the_client_uses(plan, x, patch):
    class Settings:
        edits = 1.0

    return across(plan(lambda: x * Settings.edits), lambda: setattr(Settings, "edits", 2.0))


@case
def weak_reference_that_dies(plan, x, patch):
    owners = [type("Owner", (), {})()]
    reference = weakref.ref(owners[0])
    return across(plan(lambda: x * (reference() is None)), owners.clear)


@case
def subclass_of_a_compiled_file(plan, x, patch):
    class File(io.FileIO):
        pass

    def count_bytes():
        with File(reading, closefd=False) as file:
            return x * len(file.read() or b"")

    reading, writing = os.pipe()
    os.set_blocking(reading, False)
    try:
        return across(plan(count_bytes), lambda: os.write(writing, b"12"))
    finally:
        os.close(reading)
        os.close(writing)


@case
def subclass_of_a_compiled_clock(plan, x, patch):
    class Stamp(datetime.datetime):
        pass

    def move_to(zone):
        patch.setenv("TZ", zone)
        time.tzset()

    try:
        move_to("UTC0")
        return across(plan(lambda: x * Stamp.fromtimestamp(0).hour), lambda: move_to("EET-2"))
    finally:
        patch.undo()
        time.tzset()


@case
def long_list_on_the_tensor_class(plan, x, patch):
    patch.setattr(torch.Tensor, "gains", gains := [1.0] * 100, raising=False)
    return across(plan(lambda: x * x.gains[0]), lambda: gains.insert(0, 2.0))


@case
def array_on_a_layers_class(plan, x, patch):
    layer = nn.Tanh()
    patch.setattr(nn.Tanh, "gains", gains := np.ones(1), raising=False)
    return across(plan(lambda: x * float(layer.gains[0])), lambda: gains.fill(2))


@case
def log_on_a_layers_class(plan, x, patch):
    layer = nn.Tanh()
    patch.setattr(nn.Tanh, "log", log := [0] * 100, raising=False)
    return across(plan(lambda: layer.log.append(1) or x * 2), int), len(log)


@case
def attribute_of_the_path_class(plan, x, patch):
    path, set_gain = pathlib.Path(), partial(patch.setattr, pathlib.Path, "gain", raising=False)
    set_gain(1.0)
    return across(plan(lambda: x * path.gain), lambda: set_gain(2.0))


def _across_the_environment(plan, x, patch, read):
    patch.setenv("PLAN_TEST_GAIN", "1")
    step = plan(lambda: x * float(read("PLAN_TEST_GAIN")))
    return across(step, lambda: patch.setenv("PLAN_TEST_GAIN", "2"))


@case
def inner_plan_of_a_standard_function(plan, x, patch):
    return _across_the_environment(plan, x, patch, fp.plan(os.getenv))


@case
def standard_function_behind_a_decorator(plan, x, patch):
    return _across_the_environment(plan, x, patch, torch.no_grad()(os.getenv))


@case
def standard_function_that_runs_only_later(plan, x, patch):
    patch.setenv("PLAN_TEST_GAIN", "1")
    layer = nn.Identity()
    layer.forward, step = str, plan(lambda: x * len(layer("PLAN_TEST_GAIN")))
    for _ in range(3):
        across(step, lambda: setattr(layer, "forward", os.getenv))
    return across(step, lambda: patch.setenv("PLAN_TEST_GAIN", "22"))


@case
def compiled_method_in_place_of_an_operation(plan, x, patch):
    layer = nn.Tanh()
    patch.setattr(torch, "tanh", (log := []).append)
    return across(plan(lambda: (layer(1), x * 2)), int), len(log)


@case
def forked_generator(plan, x, patch):
    def draw():
        with torch.random.fork_rng(devices=[]):
            return x * torch.rand(()).item()

    return across(plan(draw), lambda: torch.manual_seed(1))


@case
def special_attribute_that_appears(plan, x, patch):
    settings = type("Settings", (), {})()
    step = plan(lambda: x * hasattr(settings, "__frozen__"))
    return across(step, lambda: setattr(settings, "__frozen__", True))


@case
def class_that_is_renamed(plan, x, patch):
    kind = type("Settings", (), {})
    return across(plan(lambda: x * len(repr(kind))), lambda: setattr(kind, "__qualname__", "S"))


@case
def special_method_set_to_none(plan, x, patch):
    key = type("Key", (), {})()
    return across(plan(lambda: x * len({key})), lambda: setattr(type(key), "__hash__", None))


@case
def identity_of_equal_arguments(plan, x, patch):
    step, pair = plan(lambda one, other: x * operator.is_(one, other)), (1, 2)
    return across(step, int, pair, pair), step(pair, (*pair,))


@case
def identity_of_a_nan(plan, x, patch):
    known = [float("nan")]
    step = plan(lambda number: x * (number in known))
    return across(step, int, known[0]), step(float("nan"))


@case
def numpys_error_state_and_an_argument(plan, x, patch):
    step = plan(lambda number: x * float(1 / number))
    with np.errstate(divide="ignore"):
        return across(step, lambda: np.seterr(divide="raise"), np.float64(0))


@case
def warning_that_is_shown_once(plan, x, patch):
    return warnings_in_a_new_block(plan(lambda: nn.functional.softmax(x)))


@case
def warning_that_names_a_caller_of_the_function(plan, x, patch):
    return warnings_in_a_new_block(plan(partial(nn.functional.softmax, x)))


@case
def result_that_is_a_view(plan, x, patch):
    result = across(plan(lambda: (x * 2)[1:]), int)[-1]
    return result._base, outcome(result.detach_)


@case
def name_of_a_spent_graph(plan, x, patch):
    @plan
    def step():
        x.grad, loss = None, (x * x).sum()
        loss.backward()
        return loss

    x.requires_grad_()
    return across(step, int)[-1].grad_fn.name()


@case
def alias_that_comes_to_share_a_version_counter(plan, x, patch):
    weight, state = torch.ones_like(x, requires_grad=True), types.SimpleNamespace(alias=x.data)

    def gradient():
        product = (weight * x).sum()
        state.alias.add_(1)
        return torch.autograd.grad(product, weight)[0]

    return across(plan(gradient), lambda: setattr(state, "alias", x.detach()))


@case
def cpu_tensor_that_is_written_and_put_back(plan, x, patch):
    state = types.SimpleNamespace(scratch=torch.zeros(2), other=torch.zeros(2))

    def add():
        state.scratch.fill_(3)
        total = x + state.other.to(x.device)
        state.scratch.zero_()
        return total

    return across(plan(add), lambda: setattr(state, "other", state.scratch[:]))


@case
def cpu_tensor_that_is_written_with_its_own_value(plan, x, patch):
    zeros = torch.zeros(2)
    step = plan(lambda: x + zeros.zero_().to(x.device))
    across(step, int)
    product = (torch.ones(2, requires_grad=True) * zeros).sum()
    return step(), outcome(product.backward)


@case
def step_counter_that_two_parameters_come_to_share(plan, x, patch):
    weights = [(x + each).requires_grad_() for each in range(2)]
    optimizer = optim.Adam(weights, 0.1)

    def share():
        optimizer.state[weights[1]]["step"] = optimizer.state[weights[0]]["step"]

    seen = across(descent(plan, weights, optimizer), share)
    return seen, optimizer.state[weights[0]]["step"]


@case
def gradient_of_an_optimizers_state(plan, x, patch):
    x.grad, optimizer = x + 0, optim.SGD([x], 0.1, momentum=0.9)
    optimizer.step()
    momentum = optimizer.state[x]["momentum_buffer"]
    step = plan(lambda: optimizer.zero_grad() or x * (momentum.grad is None))
    return across(step, lambda: setattr(momentum, "grad", momentum + 0))


@case
def optimizer_whose_class_is_patched(plan, x, patch):
    optimizer, usual = optim.SGD([x.requires_grad_()], 0.125), optim.SGD.step
    patch.setattr(optim.SGD, "step", lambda optimizer: usual(optimizer))
    return across(descent(plan, [x], optimizer), lambda: optimizer.param_groups[0].update(lr=1.0))


@case
def rate_that_becomes_an_array(plan, x, patch):
    optimizer, rate = optim.SGD([x.requires_grad_()], 0.125), np.array(0.125)
    step, (group,) = descent(plan, [x], optimizer), optimizer.param_groups
    for group["lr"] in itertools.chain((1 / n for n in range(9, 9 + WARM_CALLS)), [rate]):
        step()
    rate.fill(0.25)
    return step()


@case
def step_of_another_optimizers_class(plan, x, patch):
    optimizer = optim.RMSprop([x.requires_grad_()], 0.125)
    optimizer.param_groups[0].update(dampening=0, nesterov=False, fused=None)
    optimizer._init_group = partial(optim.SGD._init_group, optimizer)
    optimizer.step = partial(optim.SGD.step, optimizer)
    return across(descent(plan, [x], optimizer), lambda: optimizer.param_groups[0].update(lr=1.0))


@case
def effect_inside_an_optimizers_step(plan, x, patch):
    optimizer, log = optim.SGD([x.requires_grad_()], 0.125), []
    optimizer._init_group = lambda *args: log.append(1) or optim.SGD._init_group(optimizer, *args)
    return across(descent(plan, [x], optimizer), int), log


@case
def graph_between_two_results(plan, x, patch):
    @plan
    def step():
        x.grad, hidden = None, x * x
        (loss := hidden.sum()).backward()
        return loss, hidden

    x.requires_grad_()
    return outcome(torch.autograd.grad, *across(step, int)[-1])


@case
def gradient_of_a_gradient(plan, x, patch):
    x.grad = x + 0
    return across(plan(lambda: x * (x.grad.grad is None)), lambda: setattr(x.grad, "grad", x + 0))


@case
def attribute_of_an_instances_plan(plan, x, patch):
    owner = type("Owner", (), {"inner": fp.plan(lambda self: None)})()
    inner = type(owner).inner
    inner.gain = 1.0
    return across(plan(lambda: x * owner.inner.gain), lambda: setattr(inner, "gain", 2.0))


@case
def module_whose_class_changes(plan, x, patch):
    computed = type("Computed", (types.ModuleType,), {"gain": property(lambda _: 2.0)})
    patch.setitem(globals(), "config", types.ModuleType("config"))
    config.gain = 1.0
    return across(plan(lambda: x * config.gain), lambda: setattr(config, "__class__", computed))


@case
def call_that_is_patched_onto_a_layer(plan, x, patch):
    layer = nn.ReLU()
    change = partial(patch.setattr, nn.ReLU, "__call__", lambda _, y: y.tanh())
    return across(plan(lambda: layer(x)), change)


@case
def operator_that_is_patched_onto_tensors(plan, x, patch):
    change = partial(patch.setattr, torch.Tensor, "__matmul__", lambda one, other: one - other)
    return across(plan(lambda: x @ x), change)


@case
def truth_that_is_patched_onto_every_module(plan, x, patch):
    layer = nn.ReLU()
    change = partial(patch.setattr, nn.Module, "__bool__", lambda _: False, raising=False)
    return across(plan(lambda: x * (2 if layer else 3)), change)


@case
def order_of_contraction_that_is_switched_on(plan, x, patch):
    factors = [torch.randn(shape).to(x.device) for shape in ((30, 2), (2, 30), (30, 2))]
    step = plan(lambda: torch.einsum("ij,jk,kl->il", *factors).sum(0))
    with torch.backends.opt_einsum.flags(enabled=False):
        across(step, int)
    return step()


@case
def function_that_listed_code_imports(plan, x, patch):
    optimizer, log = optim.SGD([x.requires_grad_()], 0.125), []
    change = partial(patch.setattr, torch._dynamo, "graph_break", lambda: log.append(1))
    return across(descent(plan, [x], optimizer), change), log


@case
def view_whose_base_is_trained(plan, x, patch):
    weight = torch.ones(2, 2, device=x.device, requires_grad=True)
    with torch.no_grad():
        row = weight[0]
    return across(plan(lambda: (x * row).detach()), torch.no_grad()(weight.neg_))


@case
def view_whose_base_comes_to_be_trained(plan, x, patch):
    weight = torch.ones(2, 2, device=x.device)
    with torch.no_grad():
        row = weight[0].requires_grad_()
    step = plan(lambda: (x * row).detach())
    return across(step, weight.requires_grad_), across(step, torch.no_grad()(weight.neg_))


def _across_a_timeout(step, x, patch):
    def time_out(*_):
        patch.undo()
        raise TimeoutError

    def exhaust_credit():
        courier, stream, _ = x._location[0].place
        courier.run(lambda: None)
        patch.setattr(stream, "_grant_credit", lambda: None)
        patch.setattr(courier, "_wait_for_credit", time_out)
        courier.run(lambda: setattr(stream, "room", 0))

    for _ in range(WARM_CALLS):
        step()
    exhaust_credit()
    try:
        return step()
    except TimeoutError:
        return "it escaped"


@case
def timeout_inside_except(plan, x, patch):
    def add():
        try:
            return x + 1
        except TimeoutError:
            return "caught"

    return _across_a_timeout(plan(add), x, patch)


@case
def timeout_inside_finally(plan, x, patch):
    def add():
        try:
            return x + 1
        finally:
            x.neg_()

    return _across_a_timeout(plan(add), x, patch), x


@case
def timeout_inside_a_context_of_the_users(plan, x, patch):
    methods = {"__enter__": lambda _: None, "__exit__": lambda *_: True}
    patience = type("Patience", (), methods)()

    def add():
        with patience:
            return x + 1

    return _across_a_timeout(plan(add), x, patch)


@pytest.mark.parametrize("name", CASES)
def test_a_plan_equals_its_function(device, name):
    def program(plan):
        with pytest.MonkeyPatch.context() as patch:
            return CASES[name](plan, torch.ones(2, device=device), patch)

    assert compare(program).replays >= WARM_CALLS - 2
