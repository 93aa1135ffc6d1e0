"""Runs one program twice, op by op and as plans, and compares every bit that it reports."""

import contextlib
import contextvars
import math
import random
import warnings

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils import _pytree as pytree

import farpoint as fp
from farpoint import PlanWarning
from farpoint.wire import limits

WARM_CALLS = 10
"""After this many alike, a function in the closed set is being skipped."""


def compare(program):
    """`program(plan)` gives nested tensors and plain values. Returns its first plan."""
    plans = []

    def planned(function):
        plans.append(fp.plan(function))
        return plans[-1]

    expected = _outcome(program, lambda function: function)
    with warnings.catch_warnings(), pytest.MonkeyPatch.context() as patch:
        warnings.simplefilter("error", PlanWarning)
        # A call that a busy machine holds up would be cut, and counted as a recording.
        patch.setattr(limits, "HOLD_S", math.inf)
        actual = _outcome(program, planned)
    assert len(actual) == len(expected) > 0
    for position, (one, other) in enumerate(zip(actual, expected, strict=True)):
        assert one == other, f"value {position} of {len(actual)} differs"
    return plans[0]


def assert_skipped(step):
    """For a program to call before it changes something. The plain function passes."""
    assert getattr(step, "skips", 1), step.why_not_skipped


def compare_across_a_change(prepare, *, is_closed):
    """`prepare(patch, stack)` gives a function, and a change to something that it depends on."""

    def program(plan):
        with pytest.MonkeyPatch.context() as patch, contextlib.ExitStack() as stack:
            function, change = prepare(patch, stack)
            step = plan(function)
            results = [step() for _ in range(WARM_CALLS)]
            if is_closed:
                assert_skipped(step)
            change()
            results += [step() for _ in range(WARM_CALLS)]
        first, last = results[0], results[-1]
        assert last is None or not torch.equal(first.cpu(), last.cpu()), "nothing changed"
        return results

    step = compare(lambda plan: contextvars.copy_context().run(program, plan))
    assert step.replays >= 2 * WARM_CALLS - 3
    return step


def cases_of(*families):
    """Parameters `(family, name)`. A family takes a device, a patch and a stack."""
    cases = []
    for family in families:
        with pytest.MonkeyPatch.context() as patch, contextlib.ExitStack() as stack:
            cases += [pytest.param(family, name, id=name) for name in family("cpu", patch, stack)]
    return cases


def _outcome(program, plan):
    torch.manual_seed(0)
    random.seed(0)
    np.random.seed(0)
    leaves = pytree.tree_leaves(program(plan))
    fetches = [fp.fetch(leaf) if isinstance(leaf, torch.Tensor) else None for leaf in leaves]
    return [
        _bits(fetch.result(), leaf) if fetch else (type(leaf), repr(leaf))
        for leaf, fetch in zip(leaves, fetches, strict=True)
    ]


def _bits(value, tensor):
    data = value.contiguous().reshape(-1).view(torch.uint8).numpy().tobytes()
    return tensor.device, tensor.dtype, tensor.shape, tensor.stride(), tensor.requires_grad, data


def network(device, *middle):
    return nn.Sequential(nn.Linear(6, 8), *middle, nn.Tanh(), nn.Linear(8, 3)).to(device)


def dataset(device, records=64):
    return torch.randn(records, 6).to(device), torch.randint(3, (records,)).to(device)


def trainer(model, optimizer, scans, labels):
    def step(rows):
        optimizer.zero_grad()
        loss = nn.functional.cross_entropy(model(scans[rows]), labels[rows])
        loss.backward()
        optimizer.step()
        return loss.detach()

    return step


def draw_rows(count=8):
    return torch.randperm(64)[:count]


def with_each(device, function, values):
    def program(plan):
        x = torch.randn(16, 3).to(device)
        step = plan(function)
        return [step(x, value) for value in values], x

    return program
