"""What callers can still take outside their shares, and what a full site or link still costs."""

import pytest
import torch

from farpoint.errors import LeaseExpired, QuotaExceeded
from farpoint.wire import frames
from farpoint.wire.limits import MIB
from tests.races.test_bounds import greeted
from tests.simulation.excuses import pair
from tests.simulation.scenes import ones
from tests.simulation.world import World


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


@pytest.mark.timeout(120)
@pytest.mark.xfail(strict=True, raises=LeaseExpired, reason="renewals wait behind a first window")
def test_a_short_cut_early_in_an_upload_on_a_very_thin_link_loses_nothing():
    with World() as world:
        ada = world.connect()
        ones(ada)
        world.network.bytes_per_s[pair("ada", "a")] = 64 * 125
        world.expect_delay(100)
        world.after(3.5, lambda: world.cut("ada", "a", 25))
        assert torch.ones(20_000).to(ada.device("a")).sum().item() == 20_000
