"""Optimizers and schedules: replayed, bit-equal to op by op, with the client's state kept up."""

import copy

import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler

from tests.plans.twins import (
    WARM_CALLS,
    assert_skipped,
    compare,
    dataset,
    draw_rows,
    network,
    trainer,
)

REPLAYED = [
    *("ASGD", "Adadelta", "Adagrad", "Adam", "AdamW", "Adamax"),
    *("Muon", "NAdam", "RAdam", "RMSprop", "Rprop", "SGD"),
]
NOT_SKIPPED = ("ASGD",)


def training(device, make_optimizer, make_scheduler=None, steps=16, between=None):
    def program(plan):
        model = network(device)
        optimizer = make_optimizer(model)
        scheduler = make_scheduler and make_scheduler(optimizer)
        step = plan(trainer(model, optimizer, *dataset(device)))
        losses = []
        for number in range(steps):
            losses.append(step(draw_rows()))
            if scheduler:
                scheduler.step()
            if between:
                between(number, model, optimizer)
        state = [
            {key: value.cpu() for key, value in each.items() if value is not None}
            for each in optimizer.state.values()
        ]
        return losses[-16:], model.state_dict(), state, [p.grad for p in model.parameters()]

    return program


def test_every_dense_optimizer_is_accounted_for():
    names = {name for name in optim.__all__ if isinstance(getattr(optim, name), type)}
    assert names - set(REPLAYED) == {"Optimizer", "SparseAdam", "LBFGS", "Adafactor"}


@pytest.mark.parametrize("name", REPLAYED)
@pytest.mark.parametrize("scheduled", [False, True])
def test_default_settings_replay(device, name, scheduled):
    def make(model):
        chosen = [p for p in model.parameters() if name != "Muon" or p.dim() == 2]
        return getattr(optim, name)(chosen)

    schedule = scheduled and (lambda optimizer: lr_scheduler.ExponentialLR(optimizer, 0.9))
    # RAdam takes another branch from its sixth step.
    step = compare(training(device, make, schedule))
    assert step.recordings <= (3 if name == "RAdam" else 2)
    if name not in NOT_SKIPPED:
        assert_skipped(step)


@pytest.mark.parametrize(
    "make",
    [
        lambda ps: optim.SGD(ps, 0.1, momentum=0.9, nesterov=True, weight_decay=0.01),
        lambda ps: optim.Adam(ps, amsgrad=True, maximize=True, weight_decay=0.1),
        lambda ps: optim.AdamW(ps, foreach=True),
        lambda ps: type("OwnDefaults", (optim.AdamW,), {})(ps),
        lambda ps: optim.AdamW([{"params": ps[:2], "lr": 0.1}, {"params": ps[2:], "eps": 1e-3}]),
        lambda ps: optim.RMSprop(ps, centered=True, momentum=0.5),
    ],
)
def test_other_settings_replay(device, make):
    program = training(
        device,
        lambda model: make(list(model.parameters())),
        lambda optimizer: lr_scheduler.CosineAnnealingLR(optimizer, 20),
    )
    assert compare(program).recordings <= 2


@pytest.mark.parametrize("kind", [optim.SGD, optim.AdamW])
def test_a_schedule_of_rate_and_momentum_replays(device, kind):
    program = training(
        device,
        lambda model: kind(model.parameters(), lr=0.1),
        lambda optimizer: lr_scheduler.OneCycleLR(optimizer, 0.5, total_steps=40),
        steps=30,
    )
    assert compare(program).skips >= 22


@pytest.mark.parametrize("kind", [optim.SGD, optim.AdamW])
def test_race_24_a_rate_that_first_changes_at_step_1000(device, kind):
    program = training(
        device,
        lambda model: kind(model.parameters(), lr=0.01),
        lambda optimizer: lr_scheduler.MultiStepLR(optimizer, [1000, 1004, 1008]),
        steps=1012,
    )
    step = compare(program)
    assert step.recordings <= 2
    assert step.skips >= 1000


def test_settings_that_were_equal_may_part(device):
    def make(model):
        return optim.SGD([{"params": [p]} for p in model.parameters()], lr=0.1)

    def between(number, model, optimizer):
        for index, group in enumerate(optimizer.param_groups):
            group["lr"] = 0.1 / (number + 2) * (1 + index * (number > 8))

    step = compare(training(device, make, between=between))
    assert step.recordings <= 2
    assert step.skips >= 6


def test_a_setting_that_changes_the_operations(device):
    def between(number, model, optimizer):
        optimizer.param_groups[0]["weight_decay"] = 0.1 if number > 8 else 0

    program = training(device, lambda model: optim.Adam(model.parameters()), between=between)
    assert compare(program).recordings <= 3


@pytest.mark.parametrize("kind", [optim.Adam, optim.NAdam, optim.ASGD])
def test_step_counts_may_be_changed_or_reloaded_between_calls(device, kind):
    def between(number, model, optimizer):
        if number == 10:
            optimizer.state[model[0].bias]["step"].fill_(100)
        if number == 20:
            optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))
        if number == 30:
            optimizer.state.clear()

    program = training(device, lambda model: kind(model.parameters()), steps=40, between=between)
    step = compare(program)
    assert step.recordings <= 3
    assert step.skips >= 12 or kind.__name__ in NOT_SKIPPED


def test_a_layer_thawed_later_has_its_own_step_count(device):
    def make(model):
        model[0].requires_grad_(False)
        return optim.AdamW(model.parameters())

    def between(number, model, optimizer):
        model[0].requires_grad_(number > WARM_CALLS)

    assert compare(training(device, make, steps=24, between=between)).skips >= 10


def test_several_steps_in_one_call(device):
    def program(plan):
        model = network(device)
        optimizer = optim.NAdam(model.parameters())
        one = trainer(model, optimizer, *dataset(device))
        step = plan(lambda rows: [one(part) for part in rows.split(4)])
        return [step(draw_rows(12)) for _ in range(WARM_CALLS)], optimizer.state_dict()

    assert compare(program).replays == WARM_CALLS - 2


@pytest.mark.parametrize("kind", [optim.SGD, optim.Adam])
def test_a_step_with_a_closure_follows_the_rate(device, kind):
    def program(plan):
        model, (scans, _) = network(device), dataset(device)
        optimizer = kind(model.parameters(), lr=0.1)

        @plan
        def step():
            optimizer.zero_grad()
            optimizer.step(lambda: model(scans).square().mean().backward())

        for number in range(12):
            optimizer.param_groups[0]["lr"] = 0.1 if number < 8 else 0.01
            step()
        return model.state_dict()

    assert compare(program).replays >= 10


def test_a_step_count_read_inside_is_never_stale(device):
    def program(plan):
        model = network(device)
        optimizer = optim.Adam(model.parameters())
        one = trainer(model, optimizer, *dataset(device))
        step = plan(lambda rows: one(rows) * (optimizer.state[model[0].bias]["step"] > 8))
        return [step(draw_rows()) for _ in range(12)]

    assert compare(program).replays == 10


def test_a_rate_in_a_tensor(device):
    def between(number, model, optimizer):
        if number == 8:
            optimizer.param_groups[0]["lr"].mul_(0.5)

    make = lambda model: optim.Adam(model.parameters(), lr=torch.tensor(0.01))  # noqa: E731
    assert compare(training(device, make, between=between)).replays >= 13


def test_a_function_that_reads_the_rate_sees_it_change(device):
    def program(plan):
        weight = torch.ones(3, device=device)
        optimizer = optim.SGD([weight], lr=0.5)
        step = plan(lambda: weight * optimizer.param_groups[0]["lr"])
        results = [step() for _ in range(WARM_CALLS)]
        optimizer.param_groups[0]["lr"] = 0.25
        return results, [step() for _ in range(WARM_CALLS)]

    assert compare(program).replays == 2 * WARM_CALLS - 1


def test_a_scheduler_stepped_inside_is_replayed(device):
    def program(plan):
        model = network(device)
        optimizer = optim.SGD(model.parameters(), lr=0.1)
        scheduler = lr_scheduler.StepLR(optimizer, 20)
        one = trainer(model, optimizer, *dataset(device))
        step = plan(lambda rows: (one(rows), scheduler.step()))
        return [step(draw_rows()) for _ in range(45)], scheduler.last_epoch

    assert compare(program).replays == 44


def test_optimizers_that_read_values_are_replayed(device):
    def program(plan):
        model = network(device)
        scans, labels = dataset(device)
        optimizer = optim.LBFGS(model.parameters(), max_iter=2, history_size=2)

        def closure():
            optimizer.zero_grad()
            loss = nn.functional.cross_entropy(model(scans), labels)
            loss.backward()
            return loss

        step = plan(lambda: optimizer.step(closure))
        return [step() for _ in range(WARM_CALLS)], model.state_dict()

    adafactor = training(
        device, lambda model: optim.Adafactor(model.parameters()), steps=WARM_CALLS
    )
    for each in (program, adafactor):
        assert compare(each).replays >= WARM_CALLS // 2


class SignDescent(optim.Optimizer):
    def __init__(self, parameters, counts):
        super().__init__(parameters, {"lr": 0.01})
        self.counts = counts

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for parameter in group["params"]:
                state = self.state[parameter]
                state["step"] = state.get("step", 1) + self.counts
                parameter.add_(parameter.grad.sign(), alpha=-group["lr"] / state["step"])


@pytest.mark.parametrize("counts", [0, 1])
def test_an_optimizer_of_the_users_own(device, counts):
    def program(plan):
        model = network(device)
        optimizer = SignDescent(model.parameters(), counts)
        step = plan(trainer(model, optimizer, *dataset(device)))
        for number in range(20):
            optimizer.param_groups[0]["lr"] = 0.01 if number < 10 else 0.1
            step(draw_rows())
        return model.state_dict()

    assert compare(program).replays == 19


def test_the_rate_set_inside_from_an_argument(device):
    def program(plan):
        model = network(device)
        optimizer = torch.optim.AdamW(model.parameters())
        train = trainer(model, optimizer, *dataset(device))

        @plan
        def step(rows, rate):
            for group in optimizer.param_groups:
                group["lr"] = rate
            train(rows)

        for rate in [0.1] * WARM_CALLS + [0.2, 0.3, 0.1, 0.1, 0.1, 0.4] + [0.4] * 20:
            step(draw_rows(), rate)
        return list(model.parameters()), optimizer.param_groups[0]["lr"]

    assert compare(program).recordings == 2


@pytest.mark.parametrize("name", ["Adam", "NAdam", "Adagrad"])
def test_a_skipped_step_is_seen_to_change_the_optimizers_counters(device, name):
    def program(plan):
        model = network(device)
        optimizer = getattr(optim, name)(model.parameters())
        step = plan(trainer(model, optimizer, *dataset(device)))
        for _ in range(WARM_CALLS):
            step(draw_rows())
        assert_skipped(step)
        weight = torch.ones((), requires_grad=True)
        products = [weight * state["step"] for state in optimizer.state.values()]
        step(draw_rows())
        for product in products:
            with pytest.raises(RuntimeError, match="modified by an inplace operation"):
                product.backward()
        return model.state_dict()

    compare(program)
