"""Random sequences of calls, with random meddling in between, equal op by op."""

import copy
import os
import random

import pytest
import torch
from torch import nn, optim

from tests.plans.twins import compare, dataset, draw_rows, network

SEEDS = int(os.environ.get("FARPOINT_PLAN_SEEDS", 6))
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
            return loss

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


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_random_session(devices, seed):
    def program(plan):
        researcher = Researcher(plan, devices, seed)
        for _ in range(200):
            researcher.step() if researcher.choices.random() < 0.7 else researcher.meddle()
        return researcher.kept, researcher.model.state_dict(), researcher.mirror

    assert compare(program, is_replayed=False).replays >= 20
