"""What fits a session's quota op by op fits it as a plan."""

import contextlib
import threading

import pytest
import torch

import farpoint as fp
from farpoint.wire.limits import KIB, MIB
from tests.plans.twins import WARM_CALLS, assert_skipped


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


def test_recordings_stay_within_their_allowance(connect):
    _, (device,) = connect(1, 16)
    scans = torch.zeros(16 * MIB - 600 * KIB, dtype=torch.uint8, device=device)

    def count(total):
        for _ in range(2000):
            total = total + 1
        return total

    for _ in range(2):
        plans = [fp.plan(count) for _ in range(8)]
        totals = [each(scans[0].float()).item() for each in plans for _ in range(3)]
        assert totals == [2000] * 24
        assert plans[0].replays and not plans[-1].replays
        assert "allowance" in plans[-1].reason
        for each in plans:
            each.reset()


@pytest.mark.parametrize("is_full_from_the_start", [True, False])
def test_small_sends_bring_no_large_values_forward(connect, is_full_from_the_start):
    _, (here, there) = connect(2, 256)
    volume, ballast = torch.ones(MIB, device=here), []

    @fp.plan
    def weigh():
        total = torch.zeros((), device=here)
        for gain in range(8):
            scaled = volume * gain
            total += (scaled * scaled[0].to(there).neg().to(here))[0]
        return total

    if not is_full_from_the_start:
        assert [weigh().item() for _ in range(WARM_CALLS)] == [-140] * WARM_CALLS
        assert_skipped(weigh)
    ballast.append(torch.zeros(232 * MIB, dtype=torch.uint8, device=here))
    assert ballast[0][0].item() == 0
    replays = weigh.replays
    assert [weigh().item() for _ in range(WARM_CALLS)] == [-140] * WARM_CALLS
    assert weigh.replays >= replays + WARM_CALLS // 2


@pytest.mark.parametrize("piece_bytes", [MIB // 2, 6 * MIB])
def test_an_upload_waits_for_the_room_that_is_made_for_it(connect, piece_bytes):
    _, (device,) = connect(1, 16)
    ballast = torch.ones(8 * MIB, dtype=torch.uint8, device=device)
    pieces, kept = [torch.ones(piece_bytes, dtype=torch.uint8)] * (6 * MIB // piece_bytes), []

    @fp.plan
    def load():
        kept.clear()
        first = ballast[0] + 1
        kept.extend(each.to(device) for each in pieces)
        return first + kept[-1][-1]

    assert [load().item() for _ in range(WARM_CALLS)] == [3] * WARM_CALLS


def test_inputs_that_are_dropped_in_ever_new_ways_make_room_at_once(connect):
    _, (device,) = connect(1, 16)
    ballast = torch.ones(9 * MIB, dtype=torch.uint8, device=device)

    @fp.plan
    def consume(large, small):
        total = large.pop()[0] + 0
        while small:
            total = total + small.pop()
        return (ballast[: 4 * MIB] + total)[0].clone()

    for choice in range(16):
        small = [ballast[0].clone() for _ in range(4)]
        kept = [each for bit, each in enumerate(small) if choice >> bit & 1]
        assert consume([ballast[: 4 * MIB].clone()], small).item() == 6
        del kept


def test_a_skip_that_adds_to_one_gradient_does_not_keep_another_that_it_drops(connect):
    _, (device,) = connect(1, 16)
    weight, bias = (
        torch.ones(size, device=device, requires_grad=True) for size in (6 * MIB // 4, 1)
    )

    @fp.plan
    def step():
        weight.grad = None
        (weight[:2].sum() + bias).backward()

    for call in range(1, 2 * WARM_CALLS):
        step()
        assert (weight.grad[0].item(), bias.grad.item()) == (1, call)


def test_a_captured_tensor_can_be_replaced_near_the_quota(connect):
    _, (device,) = connect(1, 16)
    volumes = {}
    step = fp.plan(lambda: volumes["next"][0] + 1)
    for level in range(3):
        volumes.clear()
        volumes["next"] = torch.full((10 * MIB,), level, dtype=torch.uint8, device=device)
        assert [step().item() for _ in range(WARM_CALLS)] == [level + 1] * WARM_CALLS


def test_the_allowance_of_a_dropped_plan_is_not_left_to_tensors(connect):
    _, (device,) = connect(1, 16)
    scans = torch.zeros(15 * MIB, dtype=torch.uint8, device=device)

    @fp.plan
    def count(total):
        for _ in range(4000):
            total = total + 1
        return total

    assert [count(scans[0].float()).item() for _ in range(4)] == [4000] * 4
    count.reset()
    with pytest.raises(fp.QuotaExceeded):
        scans[: 2 * MIB].clone()[0].item()
