"""The program of `format_1/stateful.safetensors`. That checkpoint has a digest of this code."""

import collections
import random

import numpy as np
import torch
from torch import nn

from tests.training import one_machine


class Aging(nn.Sequential):
    def __init__(self):
        super().__init__(one_machine.network())
        self.calls = 0

    def forward(self, scans):
        self.calls += 1
        return super().forward(scans) * min(1, self.calls / 20)


def loss_and_report(device):
    """The loss reads values, and keeps tensors at the site. The report changes it too."""
    calls, factors, recent = 0, [1.0], collections.deque(maxlen=3)
    written, replaced, table = torch.ones((), device=device), {}, np.zeros(2)
    generators = random.Random(1), np.random.default_rng(1), torch.Generator().manual_seed(1)

    def loss(model, batch):
        nonlocal calls
        value = one_machine.loss(model, batch)
        calls += 1
        recent.append(value.item())
        table[calls % 2] += generators[0].random() + generators[1].random()
        written.lerp_(value.detach(), 0.3)
        replaced[value.device] = 0.5 * replaced.get(value.device, 1) + value.detach()
        scale = sum(recent) * float(table.sum()) + torch.rand((), generator=generators[2]).item()
        return value * factors[0] * scale / calls / (written + replaced[value.device])

    def report(_):
        factors[0] *= 0.9

    return loss, report
