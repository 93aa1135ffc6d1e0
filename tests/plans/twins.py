"""Runs one program twice, op by op and as plans, and compares every bit that it reports."""

import random
import warnings

import numpy as np
import torch
from torch import nn
from torch.utils import _pytree as pytree

import farpoint as fp
from farpoint import PlanWarning


def compare(program, *, is_replayed=True):
    """`program(plan)` gives nested tensors and plain values. Returns its first plan."""
    plans = []

    def planned(function):
        plans.append(fp.plan(function))
        return plans[-1]

    expected = _outcome(program, lambda function: function)
    with warnings.catch_warnings():
        warnings.simplefilter("error" if is_replayed else "ignore", PlanWarning)
        actual = _outcome(program, planned)
    assert len(actual) == len(expected) > 0
    for position, (one, other) in enumerate(zip(actual, expected, strict=True)):
        assert one == other, f"value {position} of {len(actual)} differs"
    return plans[0]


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
