"""The decorator does not show: not in an instance, in a function's attributes, or in lifetimes."""

import copy
import functools
import gc
import time
import weakref

import pytest
import torch
from torch import nn

import farpoint as fp
from tests.conftest import RECLAIM_S
from tests.plans.twins import WARM_CALLS, assert_skipped, compare


def goes_in_time(reference, collect=lambda: None):
    deadline = time.monotonic() + RECLAIM_S
    while reference() is not None and time.monotonic() < deadline:
        time.sleep(0.02)
        collect()
    return reference() is None


class Split:
    def __init__(self, scans):
        self.scans = scans

    @fp.plan
    def mean(self):
        return self.scans.mean()


@pytest.mark.parametrize("calls", [1, WARM_CALLS])
def test_an_instance_and_its_copy_keep_nothing_of_a_planned_method(device, calls):
    whole = Split(torch.ones(4, device=device))
    for _ in range(calls):
        whole.mean()
    assert bool(whole.mean.skips) == (calls > 1)
    assert list(vars(whole)) == ["scans"] and whole.mean == whole.mean
    small, original = copy.copy(whole), weakref.ref(whole)
    small.scans = whole.scans * 2
    gc.disable()
    try:
        del whole
        assert goes_in_time(original)
    finally:
        gc.enable()
    assert small.mean().item() == 2 and small.mean.replays == 0


class Binder:
    def __init__(self, function):
        self.function = function

    def __call__(self, *args):
        return self.function(*args)

    def __get__(self, instance, owner):
        return functools.partial(self.function, instance)


@pytest.mark.parametrize("slots", [{}, {"__slots__": ()}])
@pytest.mark.parametrize("inner", [lambda f: f, functools.lru_cache(0), Binder, fp.plan])
def test_a_method_over_another_decorator_gets_its_instance(device, inner, slots):
    def program(plan):
        def scaled(self, x):
            return x * self.gain

        owner = type("Owner", (), {"gain": 2, "scaled": plan(inner(scaled)), **slots})()
        return [owner.scaled(torch.ones(2, device=device)) for _ in range(WARM_CALLS)]

    compare(program)


@pytest.mark.parametrize("callee", [staticmethod(torch.neg), nn.Tanh(), nn.Tanh().forward])
def test_what_binds_no_instance_gets_none(device, callee):
    compare(lambda plan: type("Owner", (), {"f": plan(callee)})().f(torch.ones(2, device=device)))


def test_a_functions_attributes_are_read_and_set_through_its_plan(device):
    def program(plan):
        def scaled():
            return x * scaled.gain

        x, scaled.gain = torch.ones(2, device=device), 2
        step = plan(scaled)
        outer = plan(lambda: x * step.gain)
        seen = [(step(), outer(), step.gain) for _ in range(WARM_CALLS)]
        assert_skipped(step)
        step.gain = 3
        seen += step(), outer()
        scaled.gain = 4
        return seen, step(), outer(), hasattr(step, "absent")

    compare(program)


def test_a_captured_tensor_can_grow(device):
    def program(plan):
        table = torch.zeros(2, device=device)
        total = plan(lambda: table.sum())
        for _ in range(WARM_CALLS):
            total()
        assert_skipped(total)
        table.resize_(4).fill_(1)
        return total()

    compare(program)


def test_a_plan_keeps_no_class_of_a_dropped_model(device):
    def make_model(atlas):
        return type("Model", (nn.Module,), {"forward": lambda _, scan: scan * atlas})()

    atlas = torch.ones(2, device=device)
    evaluate, model = fp.plan(lambda model, scan: model(scan)), make_model(atlas)
    for _ in range(WARM_CALLS):
        evaluate(model, torch.ones(2, device=device))
    assert_skipped(evaluate)
    storage = weakref.ref(atlas._location[0])
    del model, atlas
    assert goes_in_time(storage, gc.collect)


_watched = []


def is_watched_gone():
    return not _watched or goes_in_time(_watched.pop())


@pytest.mark.parametrize("is_captured", [True, False])
def test_an_observed_call_does_not_keep_what_it_drops(device, is_captured):
    def epoch(given):
        given.pop().sum()
        return fp.consult(is_watched_gone)

    shards = []
    step = fp.plan(functools.partial(epoch, shards) if is_captured else epoch)
    for _ in range(4):
        shards.append(torch.ones(4, device=device))
        _watched.append(weakref.ref(shards[0]._location[0]))
        assert step(*[shards] * (not is_captured))


def test_a_keyword_may_be_named_self():
    assert fp.plan(lambda self: self)(self=7) == 7
