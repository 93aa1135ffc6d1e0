"""A guard that is skipped while its memory is unwritten must still see every route to a change."""

import sys

import pytest
import torch
from torch import nn

from farpoint.client.plans.skipping import tripwires
from tests.plans.twins import WARM_CALLS, assert_skipped, compare, dataset, network

pytestmark = pytest.mark.skipif(not tripwires._read, reason="the native module is not built")


def test_every_layout_is_found():
    missing = {name for name, words in tripwires.layouts()._asdict().items() if words is None}
    assert missing == ({"entries", "attributes"} if sys.version_info >= (3, 13) else set())


def test_a_test_is_skipped_only_while_it_would_pass():
    items, runs = [[], []], []
    shortcut = tripwires.Shortcut((items, tripwires.layouts().references))

    def holds(answer):
        return shortcut.holds(lambda: runs.append(answer) or answer)

    assert [holds(False), holds(True), holds(False)] == [False, True, True]
    runs.append(items[1])
    assert [holds(False), holds(False), holds(True), holds(False)] == [False, False, True, True]
    assert runs == [False, True, [], False, False, True]


def _by_the_engine(model, scans):
    model(scans).sum().backward()


CHANGES = {
    "gradient added by the engine": _by_the_engine,
    "gradient dropped": lambda model, _: setattr(model[0].bias, "grad", None),
    "gradient's data": lambda model, x: setattr(model[0].bias.grad, "data", x[:, 0][:8] * 3),
    "frozen by an unbound method": lambda model, _: torch.Tensor.requires_grad_(
        model[0].bias, False
    ),
    "swapped": lambda model, x: torch.utils.swap_tensors(model[0].bias, nn.Parameter(x[:8, 0] * 3)),
    "location written to the dictionary": lambda model, _: vars(model[0].bias).update(
        _location=(model[0].bias * 2)._location
    ),
    "attribute written past __setattr__": lambda model, _: object.__setattr__(
        model[1], "negative_slope", 0.5
    ),
}


@pytest.mark.parametrize("is_built", [True, False])
@pytest.mark.parametrize("clears", [True, False])
@pytest.mark.parametrize("name", CHANGES)
def test_a_change_by_a_side_door_is_noticed(device, name, clears, is_built, monkeypatch):
    if not is_built:
        monkeypatch.setattr(tripwires, "_read", None)
        monkeypatch.setattr(tripwires, "layouts", tripwires.Layouts)

    def program(plan):
        model, (scans, _) = network(device, nn.LeakyReLU(0.1)), dataset(device)

        @plan
        def step():
            if clears:
                model.zero_grad()
            model(scans).sum().backward()

        for _ in range(WARM_CALLS):
            step()
        assert_skipped(step)
        CHANGES[name](model, scans)
        for _ in range(4):
            step()
        return [parameter.grad for parameter in model.parameters()]

    assert compare(program).replays >= WARM_CALLS


def test_a_view_that_is_thawed_through_its_base(device):
    def program(plan):
        base = torch.ones(4, device=device)
        view = base[1:]
        step = plan(lambda: (view * 2).requires_grad)
        results = [step() for _ in range(WARM_CALLS)]
        assert_skipped(step)
        base.requires_grad_()
        return results, step()

    assert compare(program).replays >= WARM_CALLS - 1


@pytest.mark.parametrize(
    "change",
    [
        lambda weight, _: weight.grad.requires_grad_(),
        lambda _, hidden: hidden.detach_(),
        lambda _, hidden: hidden.detach_().requires_grad_(),
    ],
)
def test_the_flags_of_a_gradient_and_of_a_result_are_guarded(device, change):
    def program(plan):
        weight = torch.ones(4, device=device, requires_grad=True)
        hidden, weight.grad = weight * 2, torch.ones(4, device=device)
        step = plan(lambda: weight.grad.detach() * (weight.grad.requires_grad + hidden.is_leaf))
        results = [step() for _ in range(WARM_CALLS)]
        change(weight, hidden)
        return results, step()

    assert compare(program).replays >= WARM_CALLS - 1
