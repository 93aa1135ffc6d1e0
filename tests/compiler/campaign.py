"""Random programs by the thousand: `python -m tests.compiler.campaign --seconds 60 --threads 3`."""

import argparse
import itertools
import sys
import time

import torch

from tests.compiler.random_blocks import LARGE_SHAPES, SMALL_SHAPES
from tests.compiler.test_equal_bits import check_program

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=1000, help="the first seed")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--large", action="store_true")
    options = parser.parse_args()
    torch.set_num_threads(options.threads)
    end, wrong = time.monotonic() + options.seconds, []
    for seed in itertools.takewhile(
        lambda _: time.monotonic() < end, itertools.count(options.first)
    ):
        try:
            check_program(seed, LARGE_SHAPES if options.large else SMALL_SHAPES, options.threads)
        except AssertionError:
            wrong.append(seed)
    print(f"{seed + 1 - options.first} programs; seeds that differ: {wrong}")
    sys.exit(bool(wrong))
