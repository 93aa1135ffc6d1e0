"""Random sequences of calls, with random meddling in between, equal op by op."""

import copy
import random

import numpy as np
import pytest
import torch
from torch import nn, optim

from tests.plans.twins import compare, dataset, draw_rows, network

OPTIMIZERS = [
    lambda parameters: optim.SGD(parameters, 0.05),
    lambda parameters: optim.SGD(parameters, 0.05, momentum=0.9),
    optim.AdamW,
    optim.NAdam,
    optim.RAdam,
    optim.ASGD,
]


class Researcher:
    def __init__(self, plan, devices, seed):
        self.choices = random.Random(seed)
        model = self.model = network(devices[0], nn.BatchNorm1d(8), nn.Dropout(0.2))
        optimizer = self.optimizer = OPTIMIZERS[seed % len(OPTIMIZERS)](model.parameters())
        scans, labels = self.scans, self.labels = dataset(devices[0])
        mirror = self.mirror = torch.zeros(3, device=devices[1])
        self.kept, self.weight, self.size = [], 1.0, 8

        def train(rows, weight, clears):
            if clears:
                optimizer.zero_grad()
            loss = nn.functional.cross_entropy(model(scans[rows]), labels[rows])
            (loss * weight).backward()
            optimizer.step()
            mirror.lerp_(model[-1].bias.detach().to(mirror.device), 0.5)
            return loss.detach()

        @torch.no_grad()
        def inspect(window):
            gradients = [p.grad for p in model.parameters() if p.grad is not None]
            return model(window), gradients[-1:], sum(each.sum() for each in gradients)

        self.train, self.inspect = plan(train), plan(inspect)

    def step(self):
        clears = self.choices.random() < 0.85
        self.kept.append(self.train(draw_rows(self.size), self.weight, clears))

    def meddle(self):
        choices, model, optimizer = self.choices, self.model, self.optimizer
        parameter = choices.choice(list(model.parameters())[:-1])
        start, gradient = choices.randrange(56), parameter.grad
        actions = [
            lambda: self.kept.append(gradient),
            lambda: self.kept.append(gradient is not None and gradient.view(-1)),
            lambda: self.kept.append(self.inspect(self.scans[start : start + 8])),
            lambda: self.kept.append(self.inspect(self.scans[start : start + 8])),
            lambda: optimizer.zero_grad(choices.random() < 0.5),
            lambda: optimizer.param_groups[0].update(lr=choices.choice([0.05, 0.01, start / 999])),
            lambda: setattr(self, "weight", choices.choice([1.0, 0.5, start / 50])),
            lambda: setattr(parameter, "grad", torch.ones_like(parameter)),
            lambda: setattr(parameter, "data", parameter.data * 0.5),
            lambda: gradient is not None and setattr(gradient, "data", gradient * 2),
            lambda: model(self.scans).sum().backward(),
            lambda: optimizer.step(),
        ]
        rare = [
            lambda: setattr(self, "size", choices.choice([8, 5])),
            lambda: model.train(not model.training),
            lambda: parameter.requires_grad_(not parameter.requires_grad),
            lambda: optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict())),
        ]
        choices.choice(rare if choices.random() < 0.08 else actions)()


@pytest.mark.parametrize("seed", range(6))
def test_a_random_session(devices, seed):
    def program(plan):
        researcher = Researcher(plan, devices, seed)
        for _ in range(200):
            researcher.step() if researcher.choices.random() < 0.7 else researcher.meddle()
        return researcher.kept, researcher.model.state_dict(), researcher.mirror

    step = compare(program)
    assert step.replays >= 100
    assert step.skips or OPTIMIZERS[seed] is optim.ASGD


def meddlers(model, optimizer, device):
    first, spare = model[0], nn.Parameter(torch.ones(3).to(device))
    weights, state = copy.deepcopy(model.state_dict()), copy.deepcopy(optimizer.state_dict())
    return [
        lambda: model.load_state_dict(weights, strict=False),
        lambda: optimizer.load_state_dict(copy.deepcopy(state)),
        lambda: optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict())),
        lambda: len(optimizer.param_groups) > 1 or optimizer.add_param_group({"params": [spare]}),
        lambda: first.requires_grad_(not first.bias.requires_grad),
        lambda: first.bias.data.mul_(0.5),
        lambda: setattr(first.bias, "data", first.bias.data * 0.5),
        lambda: optimizer.state.clear(),
        lambda: optimizer.state.pop(first.bias, None),
        lambda: optimizer.zero_grad(),
        lambda: optimizer.zero_grad(set_to_none=False),
        lambda: setattr(first.bias, "grad", torch.ones_like(first.bias)),
        lambda: optimizer.param_groups[0].update(lr=random.choice([0, 0.01, np.float64(0.02)])),
        lambda: optimizer.param_groups[0].update(lr=np.float32(0.03)),
        lambda: optimizer.param_groups[0].update(lr=torch.tensor(random.random() / 10)),
        lambda: optimizer.param_groups[0].update(weight_decay=random.choice([0, 0.1, 0.2])),
        lambda: optimizer.param_groups[0].update(maximize=random.random() < 0.5),
        lambda: optimizer.step(),
        lambda: model.train(not model.training),
        lambda: model[1].reset_running_stats(),
        lambda: setattr(model[1], "momentum", random.choice([0.1, 0.3, None])),
        lambda: model.to(device),
        lambda: model.double().float(),
        lambda: hasattr(first, "parametrizations") or nn.utils.parametrizations.weight_norm(first),
    ]


@pytest.mark.parametrize("seed", range(12))
def test_a_loop_that_meddles_between_calls(device, seed):
    def program(plan):
        random.seed(seed)
        model, (scans, labels) = network(device, nn.BatchNorm1d(8), nn.Dropout()), dataset(device)
        kind = [torch.optim.AdamW, torch.optim.NAdam, torch.optim.SGD][seed % 3]
        optimizer = kind(model.parameters(), **({"momentum": 0.9} if seed % 3 == 2 else {}))
        smooth = copy.deepcopy(model[-1])

        @plan
        def step(rows, is_update):
            loss = nn.functional.cross_entropy(model(scans[rows]), labels[rows])
            loss.backward()
            if is_update:
                nn.utils.clip_grad_norm_(model.parameters(), 0.5)
                optimizer.step()
                optimizer.zero_grad(set_to_none=seed % 4 < 2)
                smooth.weight.data.lerp_(model[-1].weight.data, 0.1)
            return loss.detach()

        changes, seen = meddlers(model, optimizer, device), []
        for change in random.sample(changes, 10):
            seen += [step(draw_rows(), seed % 2 or bool(n % 2)) for n in range(18)]
            seen.append(model[0].bias.grad)
            change()
        state = [value.cpu() for each in optimizer.state.values() for value in each.values()]
        return seen, model.state_dict(), state, smooth.weight

    # Seed 9 skips 14 calls, and each of the others at least 44.
    assert compare(program).skips >= (10 if seed == 9 else 30)
