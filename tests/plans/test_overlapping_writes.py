"""A write that overlaps what its call reads or writes does in a replay what it does op by op."""

import logging

import pytest
import torch

import farpoint as fp
from farpoint.client.plans.matching import matcher, novelty, schedule
from tests.plans.test_failures import outcome
from tests.plans.twins import WARM_CALLS, compare

WRITES = {
    "shifted copy": lambda y: y[1:].copy_(y[:-1]),
    "shifted sum": lambda y: y[:-1].add_(y[1:]),
    "transposed": lambda y: y.view(4, -1)[:, :4].mul_(y.view(4, -1)[:, :4].t()),
    "broadcast element": lambda y: y.sub_(y[:1]),
    "out": lambda y: torch.neg(y[:-1], out=y[1:]),
    "joined into a part": lambda y: torch.cat([y[:2], y[4:6]], out=y[:4]),
    "indexed from itself": lambda y: y.index_add_(0, torch.arange(4, device=y.device), y[:4]),
    "other idle strides": lambda y: y.view(-1, 1).add_(y.view(1, -1).t()),
    "halves": lambda y: y[: len(y) // 2].add_(y[len(y) // 2 :]),
}


@pytest.mark.parametrize(("elements", "depth"), [(16, 1), (20_000, 1), (20_000, 15)])
@pytest.mark.parametrize("name", WRITES)
def test_a_write_to_an_intermediate(device, name, elements, depth):
    def program(plan):
        x = torch.randn(elements).to(device)

        @plan
        def step():
            y = x.view(-1, 1)
            for _ in range(depth):
                y = y.tanh() * 1.1
            WRITES[name](y.view(-1))
            return y + 1

        return [outcome(step()) for _ in range(WARM_CALLS)]

    assert compare(program).replays >= WARM_CALLS - 2


def exchanging(devices):
    def program(plan):
        flat = torch.randn(8).to(devices[0])

        @plan
        def step():
            back = (flat.to(devices[1]) * 0.5).to(devices[0])
            torch._foreach_add_([flat[:4], flat[4:]], [back[4:], back[:4]])
            return flat.to(devices[2])

        return [step() for _ in range(WARM_CALLS)]

    return program


def test_a_call_that_writes_two_views_beside_transfers(devices):
    assert compare(exchanging(devices)).replays == WARM_CALLS - 1


@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (novelty.Novelty, "split"),
        (matcher, "trace_of"),
        (schedule, "placements"),
        (matcher.Program, "register"),
    ],
)
def test_a_fault_in_the_matcher_sends_the_segment_op_by_op(
    devices, monkeypatch, matcher_faults, owner, name
):
    monkeypatch.setattr(owner, name, lambda *_: 1 / 0)
    step = compare(exchanging(devices))
    assert isinstance(step, fp.Plan) and step.recordings == WARM_CALLS
    assert [each.levelno for each in matcher_faults] == [logging.ERROR]
    matcher_faults.clear()
