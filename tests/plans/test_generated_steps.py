"""Generated step functions give the bits, errors and side effects of plain PyTorch on the CPU."""

import contextlib
from collections import Counter

from tests.plans import fuzzer

SEEDS = 90


def test_generated_steps_equal_plain_pytorch(devices):
    totals = sum((fuzzer.check(seed, devices) for seed in range(SEEDS)), Counter())
    assert totals["skipped and changed"] >= SEEDS // 3
    assert totals["replays"] - totals["skips"] >= totals["calls"] // 4
    assert 0 < totals["errors"] < totals["calls"] // 4


def test_generated_steps_that_fail_or_overlap_equal_op_by_op(devices):
    seeds = range(SEEDS // 2)
    totals = sum((fuzzer.check(seed, devices, has_hazards=True) for seed in seeds), Counter())
    assert min(totals["overlap refused"], totals["failed otherwise"]) >= len(seeds) // 10
    assert totals["skips"] and totals["replays"] >= totals["calls"] // 2


def test_generated_steps_fit_the_least_quota_that_op_by_op_fits(make_cluster):
    cluster = make_cluster(sites=3, rtt_ms=0, session_memory_bytes=fuzzer.QUOTA_BYTES)
    with contextlib.closing(cluster.connect()) as session:
        devices = [site.device for site in session.sites.values()]
        totals = sum((fuzzer.check_near_the_quota(seed, devices) for seed in range(5)), Counter())
    assert totals["replays"] >= totals["calls"] // 2
