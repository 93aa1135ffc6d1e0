"""Elementwise training steps, whose stretches must equal their calls one by one.

By the thousand: `python -m tests.compiler.random_stretches --seconds 60 --threads 5`.
"""

import argparse
import collections
import itertools
import random
import time

import torch
from torch.nn import functional

from farpoint.site.compiler import Declined, TiledRunner, stretches
from farpoint.site.kernels.block import Block
from farpoint.wire.tensors import layout_of
from tests.compiler import blocks

UNARY = (torch.sigmoid, torch.tanh, torch.relu, torch.neg, torch.sin, functional.silu)
UNARY += (
    torch.abs,
    functional.leaky_relu,
    lambda x: x.tanh().square(),
    lambda x: 1 - x,
    lambda x: x / 3,
)
UNARY += (lambda x: (x * 1).mul_(0.5).add_(1).sigmoid_(), lambda x: x.flatten().view_as(x) * 2)
BINARY = (torch.add, torch.sub, lambda x, y: x * y.tanh(), lambda x, y: x / (y.sigmoid() + 1))
OBSTACLES = (functional.softplus, lambda x: x - x.mean(), lambda x: x.flip(0))
OBSTACLES += (lambda x: x + x[:1], lambda x: x.transpose(2, 3).tanh().transpose(2, 3))


def training_step(seed):
    """Gives a function whose results are a loss, gradients and some intermediates."""
    pick, source = random.Random(seed), torch.Generator().manual_seed(seed)
    sides = pick.choice(((64, 64), (32, 64), (pick.randrange(50, 99), pick.randrange(50, 99))))
    shape = (pick.randrange(1, 4), pick.randrange(8, 13), *sides)
    dtype = pick.choice((torch.float32,) * 5 + (torch.float64,))
    image = torch.randn(shape, generator=source, dtype=dtype)
    if pick.random() < 0.2:
        image = image.contiguous(memory_format=torch.channels_last)
    shapes = [(), (1,), (), pick.choice(((), (shape[1], 1, 1), shape, sides[1:]))]
    weights = [torch.rand(each, generator=source, dtype=dtype).requires_grad_() for each in shapes]
    obstacle_share = pick.choice((0, 0, 0.06))

    def step():
        values, kept = [image * weights[0]], []
        for _ in range(pick.randrange(15, 45)):
            x, kind = values[-1], pick.random()
            if kind < obstacle_share:
                values.append(pick.choice(OBSTACLES)(x))
            elif kind < 0.4:
                values.append(pick.choice(UNARY)(x))
            else:
                others = weights if kind < 0.7 else [image, *values]
                values.append(pick.choice(BINARY)(*pick.sample((x, pick.choice(others)), 2)))
            if pick.random() < 0.1:
                kept.append(pick.choice((torch.sum, torch.amax, torch.detach))(x.detach()))
            if pick.random() < 0.1:
                scratch, scale = x.detach() * 2, weights[1].detach() + 1
                kept += [scratch.amin(), scratch.mul_(scale).mean(), scale.mul_(2), scratch]
        if (criterion := pick.choice((torch.sum, torch.mean, None))) is None:
            loss = functional.mse_loss(values[-1], image, reduction=pick.choice(("mean", "sum")))
        else:
            loss = criterion(values[-1])
        return [loss, *torch.autograd.grad(loss, weights, materialize_grads=True), *kept]

    return step


def part_of(block, stretch):
    steps, later = block.steps[stretch.start : stretch.stop], block.steps[stretch.stop :]
    made = [slot for step in steps for slot in step.results]
    needed = {*block.outputs, *(slot for step in later for slot in step.operands)}
    inputs = sorted({slot for step in steps for slot in step.operands}.difference(made))
    return Block(steps, tuple(inputs), (), tuple(slot for slot in made if slot in needed))


def check_step(seed, threads):
    """Counts the step's calls, those in stretches, and the stretches that declined."""
    traced = blocks.trace(training_step(seed), lambda: seed % 3 == 0)
    block, counts = traced.block, collections.Counter(calls=len(traced.block.steps))
    for stretch in stretches(block.steps, threads):
        part = part_of(block, stretch)
        earlier = Block(block.steps[: stretch.start], block.inputs, block.written, part.inputs)
        with torch.inference_mode():
            inputs = blocks.one_by_one(earlier, traced.fresh_inputs(), traced.values)
            before = blocks.bits(inputs)
            try:
                runner = TiledRunner(part, tuple(map(layout_of, inputs)), threads)
                results = [tensor for _, tensor in runner.bind(inputs, [], ())(traced.values)]
            except Declined:
                counts["declined"] += 1
                continue
            finally:
                assert blocks.bits(inputs) == before
            expected = blocks.one_by_one(part, inputs, traced.values)
        assert blocks.bits(results) == blocks.bits(expected), f"seed {seed}"
        counts["in stretches"] += len(stretch)
    return counts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=1000, help="the first seed")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--threads", type=int, default=1)
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    end, total = time.monotonic() + options.seconds, collections.Counter()
    for seed in itertools.takewhile(
        lambda _: time.monotonic() < end, itertools.count(options.first)
    ):
        total.update(check_step(seed, options.threads), steps=1)
    print(dict(total))
