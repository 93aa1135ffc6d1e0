"""Parcels that come before their receive or their session are charged to whoever sent them."""

import pytest

import farpoint as fp
from farpoint.site.executor import arrivals
from farpoint.wire.limits import MIB
from tests.simulation.scenes import next_kernel_takes, ones
from tests.simulation.world import World

ELEMENTS = MIB // 4


def test_one_researchers_parked_parcels_leave_room_for_anothers():
    with World(memory_bytes=16 * MIB, session_memory_bytes=3 * MIB) as world:
        ada, bob, parking = (
            world.connect("ada"),
            world.connect("bob"),
            world.sites["b"].door.parking,
        )
        x, y = ones(ada, "a", ELEMENTS), ones(bob, "a", ELEMENTS)
        for name in ("ada", "bob"):
            world.cut(name, "b", 5)
        sums = [fp.fetch(x.to(ada.device("b")).sum()) for _ in range(20)]
        world.run(3)
        assert MIB < parking.size_bytes < 3.1 * MIB
        assert y.to(bob.device("b")).sum().item() == ELEMENTS
        assert world.result(sums[0]).item() == ELEMENTS
        with pytest.raises(fp.QuotaExceeded, match="ahead of their session"):
            world.result(sums[-1])


def test_parked_parcels_take_only_what_sessions_have_left():
    with World(memory_bytes=4 * MIB, session_memory_bytes=4 * MIB) as world:
        ada, bob = world.connect("ada"), world.connect("bob")
        x, held = ones(ada, "a", 2 * ELEMENTS), ones(bob, "b", 3 * ELEMENTS)
        world.cut("ada", "b", 5)
        x.to(ada.device("b"))
        world.run(3)
        assert world.sites["b"].door.parking.size_bytes < 1.1 * MIB
        assert held.sum().item() == 3 * ELEMENTS


def test_parked_parcels_do_not_take_the_room_of_a_share_that_outlived_its_session():
    with World(memory_bytes=8 * MIB, session_memory_bytes=8 * MIB) as world:
        ada, bob = world.connect("ada"), world.connect("bob")
        fp.share(ones(bob, "b", 3 * ELEMENTS), lifetime_s=20)
        bob.session.close()
        x = ones(ada, "a", 6 * ELEMENTS)
        world.cut("ada", "b", 5)
        x.to(ada.device("b"))
        world.run(3)
        assert 3 * MIB < world.sites["b"].door.parking.size_bytes < 5 * MIB
        world.run(25)


def test_parked_parcels_give_way_to_sessions():
    with World(memory_bytes=4 * MIB, session_memory_bytes=4 * MIB) as world:
        ada, bob = world.connect("ada"), world.connect("bob")
        x, parking = ones(ada, "a", 2 * ELEMENTS), world.sites["b"].door.parking
        world.cut("ada", "b", 8)
        sent = x.to(ada.device("b"))
        assert world.run(3, lambda: parking.size_bytes > 2 * MIB)
        held = ones(bob, "b", 3 * ELEMENTS)
        assert world.run(1, lambda: parking.size_bytes < MIB // 100)
        assert held.sum().item() == 3 * ELEMENTS
        del held
        with pytest.raises(fp.QuotaExceeded, match="ahead of their session"):
            sent.sum().item()


def sent_to_a_busy_site(world, count):
    ada = world.connect()
    x, y = ones(ada, "a", ELEMENTS), ones(ada, "b")
    world.run(1)
    next_kernel_takes(world.sites["b"], 5)
    y.add_(1)
    return [fp.fetch(x.to(y.device).sum()) for _ in range(count)], y


def test_early_parcels_count_against_the_site_and_credit_may_pass_the_sessions_quota():
    with World(session_memory_bytes=2 * MIB) as world:
        reserved = []
        world.after(5, lambda: reserved.append(world.sites["b"].reserved_bytes))
        sums, _ = sent_to_a_busy_site(world, 8)
        assert [world.result(each).item() for each in sums] == [ELEMENTS] * 8
        world.run(1)
        assert reserved[0] >= 8 * MIB > MIB > world.sites["b"].reserved_bytes


def test_early_parcels_past_the_quota_fail_their_own_transfers_only():
    with World(session_memory_bytes=2 * MIB) as world:
        world.patch(arrivals, "CREDIT_BYTES", 2 * MIB)
        sums, y = sent_to_a_busy_site(world, 8)
        assert [world.result(each).item() for each in sums[:3]] == [ELEMENTS] * 3
        for each in sums[3:]:
            with pytest.raises(fp.QuotaExceeded, match="ahead of their use"):
                world.result(each)
        assert y.tolist() == [2] * 4


@pytest.mark.parametrize("kernel_s", [0, 0.1, 3])
def test_a_value_that_has_come_whole_before_its_receive_still_needs_room(kernel_s):
    with World(session_memory_bytes=12 * MIB) as world:
        ada = world.connect("ada")
        source, held = ones(ada, "b", 2 * ELEMENTS), ones(ada, "a", 11 * ELEMENTS)
        next_kernel_takes(world.sites["a"], kernel_s)
        held.add_(1)
        too_much = source.to(held.device)
        with pytest.raises(fp.QuotaExceeded):
            too_much[-1].item()
        assert held[-1].item() == 2


def test_synchronize_raises_for_a_transfer_that_was_refused_on_its_way():
    with World(session_memory_bytes=2 * MIB) as world:
        world.patch(arrivals, "CREDIT_BYTES", 0)
        ada = world.connect()
        x, y = ones(ada, "a", ELEMENTS), ones(ada, "b")
        world.run(1)
        next_kernel_takes(world.sites["b"], 5)
        y.add_(1)
        for _ in range(4):
            x.to(y.device)
        with pytest.raises(fp.QuotaExceeded, match="ahead of their use"):
            ada.session.synchronize()
