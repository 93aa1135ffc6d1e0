"""Races whose point is a real thread or process."""

import time

import torch

import farpoint as fp


def test_race_16_a_closed_sessions_endless_kernel_does_not_keep_its_executor(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    stuck = cluster.connect()
    row = torch.ones(20_000_000, device=stuck.sites["site-00"].device)
    stuck.synchronize()
    row.expand(2**20, -1).sum()
    time.sleep(1)
    stuck.close()
    deadline = time.monotonic() + 30
    while cluster.stats("site-00").sessions and time.monotonic() < deadline:
        time.sleep(0.05)
    later = cluster.connect()
    try:
        assert fp.fetch(torch.ones(1, device=later.sites["site-00"].device)).result(30).item() == 1
    finally:
        later.close()
