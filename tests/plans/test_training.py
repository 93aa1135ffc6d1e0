"""Ordinary training code that has to be replayed, and bit-equal to op by op."""

import copy
import functools
from dataclasses import dataclass

import pytest
import torch
from torch import nn, optim
from torch.nn.functional import cross_entropy
from torch.utils.checkpoint import checkpoint
from torch.utils.flop_counter import FlopCounterMode

import farpoint as fp
from tests.plans.twins import (
    WARM_CALLS,
    assert_skipped,
    compare,
    dataset,
    draw_rows,
    network,
    trainer,
)


def test_race_24_dropout_draws_afresh_and_batch_norm_keeps_count(device):
    def program(plan):
        model = network(device, nn.BatchNorm1d(8), nn.Dropout(0.5))
        step = plan(trainer(model, optim.SGD(model.parameters(), 0.1), *dataset(device)))
        losses = [step(torch.arange(8)) for _ in range(WARM_CALLS)]
        return losses, model.state_dict(), torch.rand(3, device=device)

    assert compare(program).skips >= 4


def test_train_and_eval_and_a_short_last_batch_each_get_a_recording(device):
    def program(plan):
        model = network(device, nn.BatchNorm1d(8), nn.Dropout(0.5))
        step = plan(trainer(model, optim.SGD(model.parameters(), 0.1), *dataset(device)))
        losses = []
        for epoch in range(8):
            model.train(epoch % 2 == 0)
            losses += [step(rows) for rows in torch.randperm(64).split(20)]
        return losses, model.state_dict()

    # Four kinds of call, and one more where a few new signatures in a row are set apart.
    assert compare(program).recordings <= 5


def test_two_plans_that_each_set_the_mode(device):
    def program(plan):
        model = network(device, nn.Dropout(0.5))
        scans, labels = dataset(device)
        one = trainer(model, optim.SGD(model.parameters(), 0.1), scans, labels)
        train = plan(lambda rows: (model.train().training, one(rows)))
        evaluate = plan(torch.no_grad()(lambda: model.eval()(scans).argmax(1)))
        return [(train(draw_rows()), model.training, evaluate(), model.training) for _ in range(8)]

    assert compare(program).replays == 7


@pytest.mark.parametrize("set_to_none", [True, False])
def test_gradient_accumulation(device, set_to_none):
    def program(plan):
        model = network(device)
        scans, labels = dataset(device)
        optimizer = optim.Adam(model.parameters())

        @plan
        def step(rows, number):
            (cross_entropy(model(scans[rows]), labels[rows]) / 3).backward()
            if number % 3 == 2:
                nn.utils.clip_grad_norm_(model.parameters(), 0.1)
                optimizer.step()
                optimizer.zero_grad(set_to_none)

        seen = []
        for number in range(30):
            step(draw_rows(), number)
            seen.append([p.grad if p.grad is None else p.grad.clone() for p in model.parameters()])
        return seen, model.state_dict()

    assert compare(program).replays >= 25


def test_the_optimizer_outside_the_plan(device):
    def program(plan):
        model = network(device)
        scans, labels = dataset(device)
        optimizer = optim.Adam(model.parameters())
        step = plan(lambda rows: cross_entropy(model(scans[rows]), labels[rows]).backward())
        for _ in range(8):
            optimizer.zero_grad()
            step(draw_rows())
            optimizer.step()
        return model.state_dict()

    assert compare(program).skips >= 3


@pytest.mark.parametrize("use_reentrant", [False, True])
def test_activation_checkpointing_with_dropout(device, use_reentrant):
    def program(plan):
        model = network(device, nn.Dropout(0.5))
        scans, labels = dataset(device)

        @plan
        def step(rows):
            model.zero_grad()
            hidden = model[0](scans[rows])
            for layer in list(model)[1:]:
                hidden = checkpoint(layer, hidden, use_reentrant=use_reentrant)
            cross_entropy(hidden, labels[rows]).backward()
            return model[0].weight.grad.clone()

        return [step(draw_rows()) for _ in range(WARM_CALLS)], torch.rand(3, device=device)

    assert compare(program).replays == WARM_CALLS - 1


def test_autocast_grad_mode_and_default_type_each_get_a_case(device):
    def program(plan):
        weight = torch.randn(6, 6).to(device)
        step = plan(
            lambda: (weight @ weight, torch.ones(2, device=device), torch.is_grad_enabled())
        )
        results = []
        for _ in range(WARM_CALLS):
            results.append(step())
            with torch.no_grad():
                results.append(step())
            with torch.autocast(device.type, torch.bfloat16):
                results.append(step())
            torch.set_default_dtype(torch.float64)
            try:
                results.append(step())
            finally:
                torch.set_default_dtype(torch.float32)
        return results

    assert compare(program).skips >= WARM_CALLS


def test_a_site_as_the_default_device(devices):
    def program(plan):
        step = plan(lambda scale: torch.rand(3) * scale)
        results = []
        for device in devices[:2]:
            with device:
                results += [step(2.0) for _ in range(WARM_CALLS)]
        return results

    assert compare(program).replays == 2 * WARM_CALLS - 2


def test_a_mode_sees_every_operation(device):
    x = torch.ones(4, 4, device=device)
    step = fp.plan(lambda: x @ x)
    for _ in range(WARM_CALLS):
        step()
    assert_skipped(step)
    with FlopCounterMode(display=False) as counter:
        step()
    assert (counter.get_total_flops(), step.replays) == (128, WARM_CALLS)


def test_several_sites_average_inside_one_plan(devices):
    def program(plan):
        models = [copy.deepcopy(network("cpu")).to(device) for device in devices]
        steps = [
            trainer(model, optim.AdamW(model.parameters()), *dataset(device))
            for model, device in zip(models, devices, strict=True)
        ]

        @plan
        def step(rows, weights):
            losses = [one(rows) for one in steps]
            means = fp.average([model.state_dict() for model in models], weights)
            for model, mean in zip(models, means, strict=True):
                model.load_state_dict(mean)
            return fp.average(losses)

        results = [step(draw_rows(), [1, 2, 5]) for _ in range(8)]
        return results, [model.state_dict() for model in models]

    assert compare(program).replays == 6


def test_a_model_for_each_site_as_an_argument(devices):
    def program(plan):
        models = [network(device) for device in devices]
        optimizers = [optim.Adam(model.parameters()) for model in models]
        data = [dataset(device) for device in devices]
        step = plan(lambda model, optimizer, data, rows: trainer(model, optimizer, *data)(rows))
        triples = list(zip(models, optimizers, data, strict=True))
        return [step(*triple, draw_rows()) for _ in range(WARM_CALLS) for triple in triples]

    assert compare(program).replays == 3 * (WARM_CALLS - 2)


def test_weights_replaced_between_calls_need_no_new_recording(device):
    def program(plan):
        model = network(device)
        step = plan(trainer(model, optim.SGD(model.parameters(), 0.1), *dataset(device)))
        kept = []
        for _ in range(8):
            step(draw_rows())
            kept.append(model[0].weight.data)
            model[0].weight.data = model[0].weight.data * 0.9
        return kept, model.state_dict()

    assert compare(program).recordings == 1


@pytest.mark.parametrize("is_in_place", [True, False])
def test_descent_written_with_data(device, is_in_place):
    def program(plan):
        model, (scans, labels) = network(device), dataset(device)

        @plan
        def step(rate):
            model.zero_grad()
            cross_entropy(model(scans), labels).backward()
            for p in model.parameters():
                p.grad.data = p.grad.data.clamp(-0.1, 0.1)
                if is_in_place:
                    p.data -= rate * p.grad
                else:
                    p.data = p.data - rate * p.grad
            return model[0].weight.detach()

        return [step(1 / number) for number in range(1, 9)], model.state_dict()

    assert compare(program).replays == 7


def test_hidden_state_kept_in_an_attribute(device):
    class Recurrent(nn.Module):
        def __init__(self):
            super().__init__()
            self.cell = nn.Linear(6, 6)
            self.hidden = torch.zeros(6, device=device)

        @torch.no_grad()
        def forward(self, x):
            self.hidden = self.cell(self.hidden + x).tanh()
            return self.hidden

    def program(plan):
        model = Recurrent().to(device)
        step = plan(model)
        results = [step(torch.randn(6).to(device)) for _ in range(WARM_CALLS)]
        return results, results[-1] is model.hidden

    assert compare(program).replays == WARM_CALLS - 1


@dataclass
class Batch:
    scans: torch.Tensor
    scale: float


def test_partials_callables_and_records(device):
    class Scaler:
        def __call__(self, offset, batch):
            return Batch(batch.scans * batch.scale + offset, batch.scale)

    def program(plan):
        step = plan(functools.partial(Scaler(), torch.ones(3, device=device)))
        return [vars(step(Batch(torch.randn(3).to(device), 2.0))) for _ in range(WARM_CALLS)]

    assert compare(program).replays == WARM_CALLS - 1


class Learner:
    def __init__(self, device, rate):
        self.weight, self.rate, self.history = torch.ones(3, device=device), rate, []

    @fp.plan
    def step(self):
        self.weight.mul_(self.rate)


def test_each_instance_has_its_own_plan_of_a_method(device):
    one, other = Learner(device, 2.0), Learner(device, 3.0)
    for _ in range(5):
        for learner in (one, other):
            learner.step()
            learner.history.append("not named by the plan")
    assert (one.step.replays, other.step.replays) == (4, 4)
    twin = copy.deepcopy(one)
    twin.step()
    assert [each.weight[0].item() for each in (one, other, twin)] == [32, 243, 64]


def test_a_plan_inside_a_plan(device):
    def program(plan):
        weight = torch.ones(3, device=device)
        outer = plan(lambda x: inner(inner(x)) + 1)
        inner = plan(lambda x: x * weight.add_(1))
        return [(outer(weight + 0), inner(weight + 0)) for _ in range(WARM_CALLS)]

    assert compare(program).skips >= 4


def test_sixty_batch_shapes_in_random_order_are_each_recorded_once(device):
    def program(plan):
        model = network(device)
        step = plan(trainer(model, optim.SGD(model.parameters(), 0.1), *dataset(device)))
        sizes = [size + 2 for _ in range(3) for size in torch.randperm(60).tolist()]
        return [step(draw_rows(size)) for size in sizes], model.state_dict()

    step = compare(program)
    assert (step.recordings, step.replays) == (60, 120)
