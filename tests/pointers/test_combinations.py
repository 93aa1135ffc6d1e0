"""Seeded programs that mix modes, layouts, copies and moves, against the CPU.

`python -m tests.pointers.test_combinations FIRST COUNT` runs more seeds.
"""

import contextlib
import copy
import functools
import io
import random
import sys
from dataclasses import dataclass

import pytest
import torch
import torch.nn.functional as F
from torch import nn
from torch.utils.checkpoint import checkpoint

import farpoint as fp
from tests.coverage.comparison import MATCH, SKIPPED, compare

WIDTH, PHASES, CALLS = 8, 4, 7
FORMATS = [torch.contiguous_format, torch.channels_last]


class OverPixels(nn.Module):
    """Gives a layer for sequences each picture's pixels."""

    def __init__(self, layer, call):
        super().__init__()
        self.layer, self.call = layer, call

    def __getstate__(self):
        return {**vars(self), "call": CALLS_OF_LAYERS.index(self.call)}

    def __setstate__(self, state):
        super().__setstate__({**state, "call": CALLS_OF_LAYERS[state["call"]]})

    def forward(self, x):
        return self.call(self.layer, x.flatten(2).transpose(1, 2)).transpose(1, 2).reshape(x.shape)


CALLS_OF_LAYERS = [
    lambda layer, it: layer(it),
    lambda layer, it: layer(layer(it).tanh()),
    lambda layer, it: layer(it)[0],
    lambda layer, it: layer(it, it, it)[0],
    lambda layer, it: torch.einsum("bic,dc->bid", it, layer.weight),
    lambda layer, it: F.scaled_dot_product_attention(layer(it), it, it, dropout_p=0.1),
]
LAYERS = [
    lambda: nn.Conv2d(WIDTH, WIDTH, 3, padding=1),
    lambda: nn.Conv2d(WIDTH, WIDTH, 3, padding=1, padding_mode="reflect"),
    lambda: nn.GroupNorm(2, WIDTH),
    lambda: nn.BatchNorm2d(WIDTH),
    lambda: nn.InstanceNorm2d(WIDTH, affine=True),
    lambda: nn.Dropout(0.3),
    lambda: nn.Dropout2d(0.3),
    nn.SiLU,
    nn.GELU,
    nn.PReLU,
    lambda: nn.MaxPool2d(3, 1, 1),
    lambda: OverPixels(nn.LayerNorm(WIDTH), CALLS_OF_LAYERS[0]),
    lambda: OverPixels(nn.Linear(WIDTH, WIDTH), CALLS_OF_LAYERS[1]),
    lambda: OverPixels(nn.GRU(WIDTH, WIDTH), CALLS_OF_LAYERS[2]),
    lambda: OverPixels(nn.MultiheadAttention(WIDTH, 2), CALLS_OF_LAYERS[3]),
    lambda: OverPixels(nn.Linear(WIDTH, WIDTH), CALLS_OF_LAYERS[4]),
    lambda: OverPixels(nn.Linear(WIDTH, WIDTH), CALLS_OF_LAYERS[5]),
]
VIEWS = [lambda x: x, lambda x: x[1:], lambda x: x[:, :, 1:, :-1], lambda x: x.transpose(2, 3)]
RUNS = [
    lambda model, x: model(x),
    lambda model, x: checkpoint(model, x, use_reentrant=False),
    lambda model, x: checkpoint(model, input=x, use_reentrant=False),
    lambda model, x: checkpoint(lambda _: model(x), torch.ones(1), use_reentrant=False),
    lambda model, x: model(checkpoint(model, x, use_reentrant=True)),
]


@contextlib.contextmanager
def reseeded():
    with torch.random.fork_rng():
        torch.manual_seed(9)
        yield


@dataclass(frozen=True)
class Phase:
    """How the model is called for a while."""

    casts: bool
    caches: bool
    is_training: bool
    view: object
    teacher_modes: tuple
    """Those of a pass that comes first, inside the same autocast block."""
    run: object
    penalises: bool

    @staticmethod
    def drawn(pick):
        modes = [torch.no_grad, torch.inference_mode, reseeded, torch.random.fork_rng]
        run = pick.choice(RUNS)
        return Phase(
            *(pick.random() < 0.6, pick.random() < 0.8, pick.random() < 0.8),
            *(pick.choice(VIEWS), tuple(pick.sample(modes, pick.randrange(3))), run),
            penalises=run is not RUNS[-1] and pick.random() < 0.4,
        )

    def step(self, model, optimizer, batch):
        optimizer.zero_grad()
        x, target = self.view(batch).detach().requires_grad_(), 0.5
        with torch.autocast("cpu", enabled=self.casts, cache_enabled=self.caches):
            if self.teacher_modes:
                with contextlib.ExitStack() as modes:
                    for mode in self.teacher_modes:
                        modes.enter_context(mode())
                    target = model(x)
                target = target.detach().clone()
            loss = (self.run(model, x) - target / 2).float().tanh().square().mean()
        if self.penalises:
            (slope,) = torch.autograd.grad(loss, x, create_graph=True)
            loss = loss + slope.square().sum()
        loss.backward()
        optimizer.step()
        return loss.detach(), x.grad


def reloaded(model):
    file = io.BytesIO()
    torch.save(model, file)
    file.seek(0)
    return torch.load(file, weights_only=False)


def program(seed, other, plan, device):
    pick, other = random.Random(seed), device if device.type == "cpu" else other
    model = nn.Sequential(LAYERS[0](), *[make() for make in pick.choices(LAYERS, k=3)])
    norms = [each for each in model if isinstance(each, nn.BatchNorm2d)]
    for norm in norms:
        norm.running_mean = norms[0].running_mean
    layout, source, results = pick.choice(FORMATS), torch.Generator().manual_seed(seed), []
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    model.to(device, memory_format=layout)
    for _ in range(PHASES):
        phase = Phase.drawn(pick)
        step = functools.partial(phase.step, model.train(phase.is_training), optimizer)
        step = step if device.type == "cpu" else plan(step)
        batches = torch.randn(CALLS, 3, WIDTH, 4, 4, generator=source)
        # The CPU's generator is the site's twin from here on.
        torch.manual_seed(pick.randrange(1000))
        results += [step(batch.to(device, memory_format=layout)) for batch in batches]
        results.append([each.clone() for each in model.state_dict().values()])
        change = pick.choice([copy.deepcopy, reloaded, "cpu", other, torch.float64, None])
        if callable(change):
            model = change(model)
            results.append([each.grad is None for each in model.parameters()])
            optimizer = torch.optim.SGD(model.parameters(), 0.05)
        else:
            model.to(change)
        model.to(device, torch.float32)
    return results


def verdict_on(seed, session, plan):
    other = session.sites["site-01"].device
    return compare(functools.partial(program, seed, other, plan), session)


def op_by_op(function):
    return function


@pytest.mark.parametrize("plan", [op_by_op, fp.plan])
@pytest.mark.parametrize("seed", range(12))
def test_a_program_gives_the_cpu_s_bits(session, seed, plan):
    verdict = verdict_on(seed, session, plan)
    assert verdict.kind == MATCH, verdict


if __name__ == "__main__":
    torch.set_num_threads(1)
    first, count = map(int, sys.argv[1:])
    kinds = []
    with fp.LocalCluster(2, rtt_ms=0) as cluster:
        for number in range(first, first + count):
            for way in (op_by_op, fp.plan):
                with cluster.connect() as opened:
                    found = verdict_on(number, opened, way)
                kinds.append(found.kind)
                if found.kind != MATCH:
                    print(number, way.__name__, found, flush=True)
    print({kind: kinds.count(kind) for kind in set(kinds)})
    sys.exit(not set(kinds) <= {MATCH, SKIPPED})
