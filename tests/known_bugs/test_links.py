"""What callers and libraries can still take from a site outside their shares."""

import contextlib

import pytest
import torch
from torch.nn import functional

from farpoint.errors import QuotaExceeded
from farpoint.wire import frames
from farpoint.wire.limits import MIB
from tests.races.test_bounds import greeted
from tests.simulation.scenes import ones
from tests.simulation.world import World
from tests.system.test_memory_quota import OVERHEAD_BYTES, SITE, growth_of


@pytest.mark.timeout(120)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two callers' word is believed")
def test_two_callers_stamps_hold_back_nobody_else():
    with World() as world:
        ada = world.connect()
        ones(ada)
        liars = [greeted(world, "eve"), greeted(world, "bob", "1" * 32)]
        for liar in liars:
            liar.say(frames.Stamp(world.now, False))
        for _ in range(80):
            late = frames.framed(frames.Stamp(world.now - 0.1, False))
            for liar in liars:
                liar.connection.write(frames.framed(frames.Ack(0)) * 200 + late)
            world.run(0.02)
        began = world.now
        total = torch.ones(MIB // 2).to(ada.device("a")).sum().item()
        taken_s = world.now - began
    assert total == MIB // 2 and taken_s < 0.5


@pytest.mark.timeout(300)
@pytest.mark.xfail(raises=AssertionError, reason="oneDNN's cache of kernels is charged to nobody")
def test_convolutions_of_many_shapes_stay_within_the_quota(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0, session_memory_bytes=8 * MIB)
    with contextlib.closing(cluster.connect()) as session:
        weight = torch.ones(16, 16, 3, 3, device=session.sites[SITE].device)
        weight.sum().item()
        with growth_of(cluster) as peak:
            for shape in range(1200):
                image = weight.new_ones(2, 16, 20 + shape % 40, 20 + shape // 40)
                functional.conv2d(image, weight).sum().item()
    assert peak[0] < 8 * MIB + OVERHEAD_BYTES


@pytest.mark.timeout(120)
@pytest.mark.xfail(
    strict=True, raises=QuotaExceeded, reason="a parcel cannot wait for both its session and room"
)
def test_a_transfer_ahead_of_its_session_waits_its_turn_at_a_full_site():
    with World(memory_bytes=16 * MIB, session_memory_bytes=16 * MIB) as world:
        ada, bob = world.connect("ada"), world.connect("bob")
        x, held = ones(ada, "a", MIB), [ones(bob, "b", 14 * MIB // 4)]
        world.run(3)
        world.cut("ada", "b", 1)
        world.after(3, held.clear)
        assert x.to(ada.device("b")).sum().item() == MIB
