"""Transfers inside a plan: each leaves as soon as its value is ready, and with the same bits."""

import random

import pytest
import torch

import farpoint as fp
from farpoint.client.transport.stream import Stream
from farpoint.site.policy.steward import Steward
from farpoint.wire import frames
from farpoint.wire import instructions as ins
from farpoint.wire.limits import VALUE_PIECE_BYTES
from tests.plans.twins import WARM_CALLS, compare


@pytest.fixture
def registered(monkeypatch):
    """The instructions of each plan that is registered, by site."""
    plans, add = {}, Stream.add

    def watch(stream, instruction, note):
        if isinstance(instruction, ins.Register):
            plans[stream.site] = frames.Decoder(list[ins.PlanInstruction])(instruction.instructions)
        add(stream, instruction, note)

    monkeypatch.setattr(Stream, "add", watch)
    return plans


def test_no_send_waits_behind_an_arrival_that_it_does_not_need(devices, registered):
    values = [torch.ones(3, device=device) for device in devices]

    @fp.plan
    def step():
        return [sum((value * 2).to(device) for value in values) for device in devices]

    assert [step() for _ in range(3)][-1][0].tolist() == [6, 6, 6]
    assert len(registered) == 3
    for instructions in registered.values():
        arrivals = {each.result for each in instructions[:2] if isinstance(each, ins.Receive)}
        sends = [at for at, each in enumerate(instructions) if isinstance(each, ins.Send)]
        earlier = [each for each in instructions[: sends[-1]] if isinstance(each, ins.Call)]
        assert len(arrivals) == len(sends) == 2
        assert not any(arrivals.intersection(call.operands) for call in earlier)


@pytest.mark.parametrize("seed", range(12))
def test_random_programs_of_writes_draws_and_transfers(devices, seed):
    choices = random.Random(seed)
    script = [[choices.randrange(100) for _ in range(3)] for _ in range(40)]

    def program(plan):
        state = [torch.randn(8).to(device) for device in devices * 2]

        @plan
        def step(window):
            values = [*state, window]
            for kind, one, other in script:
                a, b = values[one % len(values)], values[other % len(values)]
                match kind % 5:
                    case 0:
                        values.append(a.to(b.device, copy=True))
                    case 1:
                        values.append(a + b.to(a.device))
                    case 2:
                        a.copy_(b.to(a.device).tanh())
                    case 3:
                        a[2:].add_(torch.rand(6, device=a.device))
                    case 4:
                        values.append(torch.rand_like(a))
            return values[-4:]

        data = torch.randn(64).to(devices[0])
        return [step(data[start : start + 8]) for start in range(WARM_CALLS)], state, data

    assert compare(program).replays == WARM_CALLS - 1


def test_a_mean_under_a_name_of_its_own_with_a_changing_number(devices):
    mean = fp.average

    def program(plan):
        values = [torch.randn(4).to(device) for device in devices]
        step = plan(lambda shift: mean(values)[0] + shift)
        return [step(number / 7) for number in range(8)]

    assert compare(program).replays == 7


@pytest.mark.parametrize(("elements", "copies"), [(0, 1), (5, 20), (VALUE_PIECE_BYTES // 2 + 1, 1)])
def test_every_destination_gets_the_value_of_its_own_step(devices, elements, copies):
    start = torch.arange(elements, dtype=torch.float32)
    value = start.to(devices[0])

    @fp.plan
    def step():
        value.add_(1)
        return [value.to(device) for device in devices[1:] * copies]

    steps = [step() for _ in range(5)]
    assert step.replays
    for number, arrivals in enumerate(steps, 1):
        assert all(torch.equal(each.cpu(), start + number) for each in arrivals)


def test_each_destination_is_gated_and_logged(cluster, session, devices):
    here, *others = cluster.site_names
    cluster.add_dataset(here, "spread", {"x": torch.ones(32, 4)})
    cluster.grant(here, "spread", release="aggregates")
    x = session.sites[here].dataset("spread")["x"]

    @fp.plan
    def step(rows):
        mean = x[rows].mean(0)
        return [mean.to(device) for device in devices[1:]]

    for first in range(WARM_CALLS):
        assert [each.tolist() for each in step(torch.arange(12) + first)] == [[1] * 4] * 2
    skips = step.skips
    for each in step(torch.zeros(12, dtype=torch.int64)):
        with pytest.raises(fp.ReleaseRefused):
            each.cpu()
    assert step.skips == skips + 1
    entries = Steward(cluster.config(here)).audit.entries()
    logged = {(each.event, each.destination) for each in entries if each.datasets == ("spread",)}
    assert logged >= {(event, site) for event in ("release", "refusal") for site in others}
