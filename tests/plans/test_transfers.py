"""Transfers inside a plan: each leaves as soon as its value is ready, and with the same bits."""

import random

import pytest
import torch

import farpoint as fp
from farpoint.client.transport.courier import Courier
from farpoint.wire import instructions as ins
from tests.plans.twins import compare


@pytest.fixture
def registered(monkeypatch):
    """The instructions of each plan that is registered, by site."""
    plans, submit = {}, Courier.submit

    def watch(courier, entries):
        entries = list(entries)
        for stream, instruction, _ in entries:
            if isinstance(instruction, ins.Register):
                plans[stream.site] = instruction.instructions
        submit(courier, entries)

    monkeypatch.setattr(Courier, "submit", watch)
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
        return [step(data[start : start + 8]) for start in range(6)], state, data

    assert compare(program).replays == 4


def test_a_mean_under_a_name_of_its_own_with_a_changing_number(devices):
    mean = fp.average

    def program(plan):
        values = [torch.randn(4).to(device) for device in devices]
        step = plan(lambda shift: mean(values)[0] + shift)
        return [step(number / 7) for number in range(8)]

    assert compare(program).replays >= 4
