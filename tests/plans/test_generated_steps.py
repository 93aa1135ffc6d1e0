"""Generated step functions give the bits, errors and side effects of plain PyTorch on the CPU."""

from collections import Counter

import pytest

from tests.plans import fuzzer

SEEDS = 30


@pytest.mark.parametrize("first", range(0, 3 * SEEDS, SEEDS))
def test_generated_steps_equal_plain_pytorch(devices, first):
    totals = sum((fuzzer.check(seed, devices) for seed in range(first, first + SEEDS)), Counter())
    assert totals["skipped and changed"] >= SEEDS // 3
    assert totals["replays"] - totals["skips"] >= totals["calls"] // 4
    assert 0 < totals["errors"] < totals["calls"] // 4
