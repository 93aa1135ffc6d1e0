"""Transfers whose destination is silent, has restarted or never opens."""

import pytest
import torch

import farpoint as fp
from farpoint.site import orders
from farpoint.site.executor import replies
from farpoint.wire.limits import LEASE_S, MIB
from tests.simulation.raw import RawConnection, hello
from tests.simulation.scenes import at, next_kernel_takes, ones

ELEMENTS = MIB // 4


@pytest.mark.parametrize("pieces", [1, 24])
@pytest.mark.parametrize("fault", ["paused", "cut"])
def test_a_silent_site_costs_a_sender_one_lease_however_much_is_sent(world, ada, fault, pieces):
    world.patch(replies, "CREDIT_BYTES", 3 * MIB)
    world.patch(orders, "DRAINED_EVERY_BYTES", MIB)
    small, large = ones(ada), ones(ada, "a", 24 * ELEMENTS)
    assert small.to(ada.device("b")).sum().item() == 4
    world.pause(world.sites["b"], 100) if fault == "paused" else world.cut("a", "b", 100)
    began = world.now
    copies = [each.to(ada.device("b")) for each in large.chunk(pieces)]
    assert small.sum().item() == 4 and world.now - began < LEASE_S + 2
    with pytest.raises(fp.SiteUnreachable):
        copies[-1].sum().item()
    world.run(began + 100 - world.now)


def test_a_transfer_straight_after_a_long_cut_arrives(world, ada):
    x = ones(ada)
    world.cut("a", "b", LEASE_S + 1.5)
    with pytest.raises(fp.SiteUnreachable):
        x.to(ada.device("b")).cpu()
    world.run(1)
    assert x.to(ada.device("b")).tolist() == [1] * 4


@pytest.mark.parametrize("does_sender_crash", [False, True])
def test_a_dead_clients_parcel_goes_with_the_lease_of_its_sender(world, ada, does_sender_crash):
    x, parking = ones(ada), world.sites["b"].door.parking
    world.cut("ada", "b", 1)
    next_kernel_takes(world.sites["a"], 12)
    (x * 2).to(ada.device("b"))
    died = world.now + 0.5
    world.after(0.5, ada.crash)
    assert world.run(14, lambda: parking.size_bytes)
    if does_sender_crash:
        world.sites["a"].crash()
        world.sites["a"].start()
    assert world.run(died + 30 - world.now, lambda: not parking.size_bytes)


def test_a_session_that_comes_after_its_parcels_have_gone_is_refused(world, ada):
    x = ones(ada)
    world.cut("ada", "b", 1)
    x.to(ada.device("b"))
    stream = ada.stream("b").id
    world.run(0.5)
    ada.crash()
    world.run(30)
    late = RawConnection(world, "b", "ada")
    late.say(hello(stream))
    assert late.refusal.kind == "LeaseExpired"


def test_closing_recalls_the_parcels_of_a_session_that_never_opened(world, ada):
    x, parking = ones(ada), world.sites["b"].door.parking
    world.cut("ada", "b", 20)
    x.to(ada.device("b"))
    assert world.run(1, lambda: parking.size_bytes)
    seen = at(world, 0.5, lambda: parking.size_bytes)
    ada.session.close()
    world.run(1)
    assert seen == [0]


def test_a_parcel_for_a_session_that_a_restart_ended_is_not_kept(world, ada):
    sent, site = ones(ada, "a", 2 * ELEMENTS), world.sites["b"]
    ones(ada).to(ada.device("b")).tolist()
    world.cut("a", "b", 2)
    sent.to(ada.device("b"))
    world.run(0.5)
    site.crash()
    site.start()
    world.run(5)
    assert not site.door.parking.size_bytes and torch.equal(sent[:2].cpu(), torch.ones(2))
