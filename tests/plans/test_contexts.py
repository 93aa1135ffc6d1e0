"""What surrounds a call: autocast, PyTorch's other contexts, profilers, debuggers and signals."""

import cProfile
import gc
import math
import pstats
import signal
import sys
import threading
import time

import pytest
import torch
from torch import nn
from torch.autograd import forward_ad
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.nn.utils import parametrize

import farpoint as fp
from farpoint.client.plans.skipping.tracer import Tracer
from tests.plans.twins import (
    WARM_CALLS,
    assert_skipped,
    compare,
    dataset,
    draw_rows,
    network,
    trainer,
)


@pytest.mark.parametrize("calls_a_block", [1, 3])
def test_an_autocast_block_around_steps_keeps_its_first_casts(device, calls_a_block):
    def program(plan):
        model, (scans, labels) = network(device), dataset(device)
        step = plan(trainer(model, torch.optim.SGD(model.parameters(), lr=0.5), scans, labels))
        seen = []
        for _ in range(WARM_CALLS):
            with torch.autocast(device.type, torch.bfloat16):
                seen += [step(draw_rows()) for _ in range(calls_a_block)]
                model.zero_grad()
                model(scans).sum().backward()
                seen.append(model[0].weight.grad)
        return seen, list(model.parameters())

    assert compare(program).replays >= WARM_CALLS * calls_a_block - 3


def test_an_autocast_block_around_an_evaluation_is_replayed(device):
    def program(plan):
        model, (scans, _) = network(device), dataset(device)
        step, seen = plan(lambda rows: model(scans[rows])), []
        for _ in range(3):
            with torch.autocast(device.type, torch.bfloat16), torch.no_grad():
                for _ in range(WARM_CALLS):
                    seen.append(step(draw_rows()))
                    model[0].weight.mul_(2)
        return seen

    assert compare(program).replays >= 3 * WARM_CALLS - 2


def test_a_weight_written_before_an_outer_block_casts_it(device):
    def program(plan):
        model, (scans, _) = network(device), dataset(device)
        step, seen = plan(lambda: (model[0].weight.mul_(2).sum(), model(scans))), []
        for _ in range(WARM_CALLS):
            with torch.autocast(device.type, torch.bfloat16), torch.no_grad():
                seen.append((step(), model(scans)))
        return seen

    assert compare(program).replays == WARM_CALLS - 1


CONTEXTS = {
    "saved tensors": lambda: torch.autograd.graph.saved_tensors_hooks(
        lambda t: t.bfloat16(), lambda t: t.float()
    ),
    "forward gradients": forward_ad.dual_level,
    "cached parametrizations": parametrize.cached,
    "attention": lambda: sdpa_kernel(SDPBackend.MATH),
}


@pytest.mark.parametrize("name", CONTEXTS)
def test_a_context_entered_after_many_replays(device, name):
    def program(plan):
        weight = torch.randn(2, 2, 5, 8).to(device).requires_grad_()

        @plan
        def step():
            mixed = nn.functional.scaled_dot_product_attention(weight, weight, weight)
            return torch.autograd.grad(mixed.tanh().sum(), weight)

        results = [step() for _ in range(WARM_CALLS)]
        assert_skipped(step)
        with CONTEXTS[name]():
            return results, step()

    assert compare(program).replays >= WARM_CALLS - 1


def test_with_torch_functions_switched_off(device):
    x, local = torch.ones(2, device=device), torch.ones(1)
    step = fp.plan(lambda: x * local[0].item())
    with torch._C.DisableTorchFunction():
        for value in [1] * WARM_CALLS + [2, 3]:
            local.fill_(value)
            assert step().tolist() == [value, value]


def test_a_callback_of_the_collector_stops_no_plan(device):
    x, times = torch.ones(2, device=device), []
    step, thresholds = fp.plan(lambda: x * 2), gc.get_threshold()
    gc.callbacks.append(lambda *_: times.append(time.time()))
    try:
        gc.set_threshold(1, 10**6, 10**6)
        for _ in range(WARM_CALLS):
            step()
    finally:
        gc.callbacks.pop()
        gc.set_threshold(*thresholds)
    assert (step.replays, bool(times)) == (WARM_CALLS - 1, True)


def test_a_generator_that_is_closed_early_stops_no_plan(device):
    x = torch.ones(2, device=device)
    step = fp.plan(lambda: next(x * each for each in (2, 3)))
    assert [step().tolist() for _ in range(WARM_CALLS)] == [[2, 2]] * WARM_CALLS
    assert_skipped(step)


def test_a_plan_is_recorded_under_cprofile_which_goes_on(device):
    x = torch.ones(2, device=device)
    step = fp.plan(lambda: x * 2)
    with cProfile.Profile() as profile:
        for _ in range(WARM_CALLS):
            step()
        math.lgamma(2)
    assert_skipped(step)
    assert any("lgamma" in name for *_, name in pstats.Stats(profile).stats)


def test_a_call_that_loses_its_tracer_is_not_skipped(device, monkeypatch):
    x = torch.ones(2, device=device)
    monkeypatch.setattr(torch.farpoint, "unhook", sys.settrace, raising=False)
    step = fp.plan(lambda: (torch.farpoint.unhook(None), x * 2))
    for _ in range(WARM_CALLS):
        step()
    assert (step.replays, step.skips) == (WARM_CALLS - 1, 0)
    assert "a debugger" in step.why_not_skipped


def test_a_debugger_sees_every_call_and_keeps_its_hook(device):
    x, seen = torch.ones(2, device=device), []

    def double():
        return x * 2

    def hook(frame, event, argument):
        seen.append(frame.f_code)

    step, usual = fp.plan(double), sys.gettrace()
    for _ in range(WARM_CALLS):
        step()
    assert_skipped(step)
    sys.settrace(hook)
    try:
        for _ in range(3):
            step()
        assert sys.gettrace() is hook
    finally:
        sys.settrace(usual)
    assert seen.count(double.__code__) == 3


def test_a_signal_that_lands_in_the_hook_cannot_keep_a_lock_from_being_released(
    device, monkeypatch
):
    x, lock, meet = torch.ones(2, device=device), threading.Lock(), Tracer._meet

    def inner():
        return x + 1

    @fp.plan
    def step():
        with lock:
            inner()
        return abs(x)

    def meet_with_a_signal(tracer, frame):
        if frame.f_code is inner.__code__:
            signal.raise_signal(signal.SIGINT)
        return meet(tracer, frame)

    monkeypatch.setattr(Tracer, "_meet", meet_with_a_signal)
    step()
    with pytest.raises(KeyboardInterrupt):
        step()
    assert not lock.locked()
    assert sys.gettrace() is None
