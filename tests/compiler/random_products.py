"""Looks for a product that passes its proof and differs on other data.

python -m tests.compiler.random_products --seconds 60 --threads 3
"""

import argparse
import collections
import random
import sys
import time

import torch

from farpoint.site.compiler import compile_block, proof
from tests.compiler import blocks

SIDES = (
    1,
    1,
    1,
    3,
    10,
    4,
    4,
    5,
    8,
    11,
    12,
    13,
    17,
    19,
    28,
    33,
    36,
    47,
    64,
    101,
    130,
    256,
    515,
    1028,
)
INNER = (1, 1, 2, 3, 4, 5, 8, 9, 17, 32, 63, 130, 191, 192, 193, 200, 255, 383, 384, 385, 577, 2000)


def matrix(chance, batch, rows, columns):
    """In either order, with gaps and at any offset."""
    is_transposed, gap, skipped = (
        chance.random() < 0.5,
        chance.choice((0, 0, 3)),
        chance.choice((0, 1)),
    )
    lines, length = (columns, rows) if is_transposed else (rows, columns)
    whole = torch.randn(*batch, lines, length + gap + skipped)[..., skipped : skipped + length]
    return whole.mT if is_transposed else whole


def examine(seed, threads):
    """The opcode that was proven, if any, and whether it gave the kernel's bits."""
    chance = random.Random(seed)
    rows, columns, inner = *chance.choices(SIDES, k=2), chance.choice(INNER)
    batch = chance.choice(((), (), (), (3,), (9,))) if rows * columns < 20_000 else ()
    left, right = matrix(chance, batch, rows, inner), matrix(chance, batch, inner, columns)
    bias = torch.randn(columns) if not batch and chance.random() < 0.5 else None
    traced = blocks.trace(lambda: [left @ right if bias is None else bias.addmm(left, right)])
    step = traced.block.steps[-1]
    runner = compile_block(traced.block, traced.layouts, threads)
    recipe = proof.proven(step.kernel, step.offsets, threads)
    is_same = True
    with torch.inference_mode():
        for scale in (1, 1, 1, 1, 1, 1e-21):
            inputs = [torch.randn_like(tensor) * scale for tensor in traced.inputs]
            expected = blocks.bits(blocks.one_by_one(traced.block, inputs, []))
            is_same &= blocks.bits(runner.run(inputs, [None], [])) == expected
    return [recipe and recipe.instructions[-1].opcode], is_same


def search(examine, description):
    """Tries seeds from the command line, and counts what `examine` finds."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--threads", type=int, default=1)
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    end, seed = time.monotonic() + options.seconds, options.first
    counts, wrong = collections.Counter(), []
    while time.monotonic() < end:
        found, is_same = examine(seed, options.threads)
        counts.update(found)
        wrong += [] if is_same else [seed]
        seed += 1
    print(f"{dict(counts)}; seeds that differ: {wrong}")
    sys.exit(bool(wrong))


if __name__ == "__main__":
    search(examine, __doc__)
