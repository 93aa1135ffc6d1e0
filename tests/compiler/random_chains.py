"""Chains of any elementwise calls, replayed on other numbers.

By the thousand: `python -m tests.compiler.random_chains --seconds 60 --threads 5`.
"""

import argparse
import collections
import functools
import itertools
import math
import random
import sys
import time

import torch

from farpoint.site.compiler import compile_block, proof
from farpoint.wire import allow_list
from farpoint.wire.operations import allowed_names, lookup
from tests.compiler import blocks
from tests.compiler.test_equal_bits import assert_faithful, check_second_part, used_outputs

FLOATS = (torch.float32, torch.float32, torch.float64, torch.bfloat16, torch.float16)
NUMBERS = (0.0, -0.0, 1.0, -1.0, 2.0, 3.0, 0.5, -0.5, -2.0, 0.3, 1.7, 1e-42, 7e4, 1e39, 1e300)
NUMBERS += (math.inf, -math.inf, math.nan, -math.nan)
INTEGERS = (0, 1, -1, 2, 3, -2, 257, 70_001, 2**24 + 1, 2**53 + 1, -(2**63))
SPECIAL = (0.0, -0.0, 1.0, -1.0, math.inf, -math.inf, 1e-40, -1e-45, 3e38, 88.0, -100.0, 6e-8)
TEXTS = {"approximate": ("none", "tanh"), "rounding_mode": (None, "floor", "trunc")}
# Their time grows with an operand's value.
UNBOUNDED = ("polynomial", "igamma", "zeta", "polygamma")


@functools.cache
def operations():
    found = (lookup(name) for name in sorted(allowed_names()))
    return [
        item
        for item in found
        if item.packet in allow_list.ELEMENTWISE
        and not any(parameter.is_out for parameter in item.parameters)
        and not any(word in item.packet for word in UNBOUNDED)
    ]


class Chain:
    def __init__(self, seed):
        self.random = pick = random.Random(seed)
        self.generator = torch.Generator().manual_seed(seed)
        elements = 65_536 + pick.choice((0, 1, 255, pick.randrange(150_000)))
        sides = (pick.randrange(2, 9), 1, pick.randrange(2, 40))
        self.shape = pick.choice(((elements,), (*sides, elements // math.prod(sides) + 1)))
        self.order = pick.sample(range(len(self.shape)), len(self.shape))
        self.dtype = pick.choice(FLOATS)
        self.special_share = pick.choice((0, 0.00005, 0.02, 0.4))
        self.fresh = {dtype: [] for dtype in (*FLOATS, torch.bool)}
        for dtype in (self.dtype,) * 4 + (pick.choice(FLOATS), torch.bool):
            self.fresh[dtype].append(self.data(dtype))
        self.made = []

    def data(self, dtype):
        count, draw = math.prod(self.shape) + 40, {"generator": self.generator}
        values = torch.randn(count, dtype=torch.float64, **draw) * self.random.choice((0.4, 3, 30))
        if dtype == torch.bool:
            return values > 0
        values = (values.abs() if self.random.random() < 0.4 else values).to(dtype)
        bits = torch.randint(256, (64 * values.itemsize,), dtype=torch.uint8, **draw)
        nans = (bits.view(64, -1) | torch.tensor([math.nan], dtype=dtype).view(torch.uint8))[:4]
        rare = [torch.tensor(SPECIAL).to(dtype), bits.view(dtype)[:8], nans.view(dtype).flatten()]
        choices = torch.cat(rare)
        picks = choices[torch.randint(len(choices), (count,), **draw)]
        return torch.where(torch.rand(count, **draw) < self.special_share, picks, values)

    def tensor(self, is_mask=False, is_first=False):
        pick = self.random
        recent = [item for item in self.made[-3:] if (item.dtype == torch.bool) == is_mask]
        if recent and pick.random() < (0.8 if is_first else 0.35):
            return pick.choice(recent)
        dtype = torch.bool if is_mask else self.dtype
        if pick.random() < 0.07:
            dtype = pick.choice([kind for kind, tensors in self.fresh.items() if tensors])
        flat = pick.choice(self.fresh[dtype])[pick.choice((0, 0, 1, pick.randrange(40))) :]
        if not is_first and pick.random() < 0.25:
            single = flat[0].clone()
            expanded = single.expand(self.shape).permute(self.order)
            return pick.choice((single, single.view(1), expanded))
        return flat[: math.prod(self.shape)].view(self.shape).permute(self.order)

    def number(self, kind=None):
        pick = self.random
        if (kind or pick.choice((float, float, int))) is int:
            return pick.choice(INTEGERS)
        return pick.choice(NUMBERS) if pick.random() < 0.6 else pick.uniform(-3, 3)

    def argument(self, parameter, is_first):
        kind, pick = parameter.type, self.random
        if parameter.name in TEXTS:
            return pick.choice(TEXTS[parameter.name])
        if parameter.name == "dtype":
            return pick.choice((*FLOATS, torch.bool))
        if "Tensor" in kind and (is_first or pick.random() < 0.85):
            return self.tensor(parameter.name in ("condition", "mask"), is_first)
        if "Tensor" in kind or "number" in kind:
            return self.number()
        if "float" in kind:
            return self.number(float)
        return {"int": pick.randrange(4), "bool": pick.random() < 0.5}.get(kind)

    def call(self):
        pick = self.random
        if self.made and pick.random() < 0.25:
            return pick.choice((torch.neg, torch.exp, torch.tanh, torch.abs))(
                self.tensor(False, True)
            )
        operation = pick.choice(operations())
        given = {
            parameter.name: self.argument(parameter, at == 0)
            for at, parameter in enumerate(operation.parameters)
            if not parameter.has_default or pick.random() < 0.6
        }
        return operation.overload(**given)

    def trace(self, calls):
        with blocks.Tracer(as_input=lambda: self.random.random() < 0.8) as tracer:
            while len(tracer.steps) < calls:
                try:
                    result = self.call()
                except (RuntimeError, TypeError):
                    continue
                if isinstance(result, torch.Tensor) and result.numel() > 1:
                    self.made += [result] * (result.dtype in self.fresh)
        kept = [tensor for tensor in self.made if self.random.random() < 0.4]
        return tracer.finish(kept + self.made[-1:])


class Bound:
    """Bound once, as at a site, so that a run can depend on the one before."""

    def __init__(self, runner, traced):
        self._inputs, self._outputs = traced.fresh_inputs(), used_outputs(traced.block)
        self._run = runner.bind(self._inputs, self._outputs, range(len(self._inputs)))

    def run(self, inputs, _, values):
        self._inputs[:] = inputs
        return [*(dict(enumerate(self._outputs)) | dict(self._run(values))).values()]


def check_chain(seed, threads):
    """Gives the operations that were native."""
    chain = Chain(seed)
    traced = chain.trace(calls=chain.random.choice((3, 5, 12)))
    block = traced.block
    runner = compile_block(block, traced.layouts, threads)
    bound, values = Bound(runner, traced), traced.values
    for _ in range(4):
        assert_faithful(bound, block, traced.fresh_inputs(), values, None)
        values = [chain.number(type(value)) for value in values]
    check_second_part(traced, chain.random.randrange(len(block.steps)), traced.values, threads)
    recipes = ((step, proof.proven(step.kernel, step.offsets, threads)) for step in block.steps)
    return [step.kernel.operation.name for step, recipe in recipes if recipe]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=1000, help="the first seed")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--threads", type=int, default=1)
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    end, wrong, native = time.monotonic() + options.seconds, [], collections.Counter()
    for seed in itertools.count(options.first):
        try:
            native.update(check_chain(seed, options.threads))
        except Exception as error:
            wrong.append(seed)
            print(f"seed {seed}: {error!r:.200}", flush=True)
        if time.monotonic() > end:
            break
    print(f"{seed + 1 - options.first} chains, with {native.total()} native steps")
    sys.exit(bool(wrong))
