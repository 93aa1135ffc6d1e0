"""What fits a session's quota op by op fits it as a plan."""

import contextlib
import threading

import pytest
import torch

import farpoint as fp
from farpoint.wire.limits import KIB, MIB
from tests.plans.twins import WARM_CALLS


@pytest.fixture
def connect(make_cluster):
    with contextlib.ExitStack() as sessions:

        def open_one(sites, quota_mib):
            limits = {"memory_bytes": 2048 * MIB, "session_memory_bytes": quota_mib * MIB}
            cluster = make_cluster(sites=sites, rtt_ms=0, **limits)
            session = sessions.enter_context(contextlib.closing(cluster.connect()))
            return cluster, [site.device for site in session.sites.values()]

        yield open_one


def test_a_recording_crowds_out_no_object(connect):
    _, (device,) = connect(1, 16)
    scans = torch.zeros(16 * MIB - 600 * KIB, dtype=torch.uint8, device=device)

    @fp.plan
    def count(total):
        for _ in range(2000):
            total = total + 1
        return total

    assert [count(scans[0].float()).item() for _ in range(4)] == [2000] * 4


def test_a_dropped_result_makes_way_for_a_kernels_workspace(connect):
    _, (device,) = connect(1, 405)
    volume, row, kept = torch.zeros(50 * MIB, device=device), torch.ones(4096, device=device), {}

    @fp.plan
    def step():
        kept.clear()
        kept["table"] = row[:, None] * (row - volume.median())
        return kept["table"].mean()

    assert [step().item() for _ in range(4)] == [1] * 4


def test_an_average_by_layers_sends_no_more_ahead_than_fits(connect):
    _, devices = connect(4, 216)
    models = [[torch.ones(2 * MIB, device=each) for _ in range(20)] for each in devices]

    @fp.plan
    def average():
        for layers in zip(*models, strict=True):
            for layer, mean in zip(layers, fp.average(layers), strict=True):
                layer.copy_(mean)

    for _ in range(3):
        average()
        assert [model[-1][-1].item() for model in models] == [1] * 4


def test_a_ring_does_not_flood_a_site_that_is_paused(connect):
    calls_before = WARM_CALLS // 2
    cluster, devices = connect(6, 48)
    values = [torch.ones(2 * MIB, device=each) for each in devices]
    totals, rounds = [torch.zeros_like(each) for each in values], 16

    @fp.plan
    def pass_on():
        for _ in range(rounds):
            for at, total in enumerate(totals):
                total.add_(values[at - 1].to(total.device))

    for _ in range(calls_before):
        pass_on()
    cluster.pause("site-00")
    resuming = threading.Timer(3, cluster.resume, ["site-00"])
    resuming.start()
    pass_on()
    resuming.join()
    assert [each[-1].item() for each in totals] == [rounds * (calls_before + 1)] * 6
