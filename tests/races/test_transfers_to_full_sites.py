"""A transfer waits its turn at a full site, and its sender is held back meanwhile."""

import random

import pytest
import torch

import farpoint as fp
from farpoint.site.door import holdings
from farpoint.site.executor import replies
from farpoint.site.memory.reservations import BUSY_PATIENCE_S
from farpoint.wire import instructions as ins
from farpoint.wire.layout import Layout
from farpoint.wire.limits import MIB
from tests.simulation.excuses import pair
from tests.simulation.raw import RawStream
from tests.simulation.scenes import FOUR, at, next_kernel_takes, ones
from tests.simulation.world import World

ELEMENTS = MIB // 4


@pytest.fixture
def world():
    with World(sites=3, memory_bytes=64 * MIB, session_memory_bytes=64 * MIB) as world:
        for site in "ac":
            world.network.bytes_per_s[pair(site, "b")] = 8 * MIB
        yield world


def filled(world, ada, site):
    """What a neighbour holds there. It leaves under 2 MiB."""
    ones(ada, site)
    world.run(3)
    size_bytes = 62 * MIB - world.sites[site].reserved_bytes
    held = [ones(world.connect(f"bob-{site}"), site, size_bytes // 4)]
    world.run(3)
    return held


def numbers(ada, site, size_mib):
    return torch.arange(size_mib * ELEMENTS, dtype=torch.int32, device=ada.device(site))


def is_whole(pointer):
    return torch.equal(pointer.cpu(), torch.arange(len(pointer), dtype=torch.int32))


def waiting_bytes(world, site):
    return sum(each.overflow_bytes for each in world.sites[site].door.sessions.values())


@pytest.mark.parametrize("kernel_s", [0, 5, 40])
@pytest.mark.parametrize("size_mib", [4, 40])
def test_a_transfer_waits_its_turn_and_most_of_it_waits_at_its_sender(
    world, ada, size_mib, kernel_s
):
    x, y, held = numbers(ada, "a", size_mib), ones(ada, "b"), filled(world, ada, "b")
    next_kernel_takes(world.sites["b"], kernel_s)
    y.add_(1)
    waiting = at(world, kernel_s + 7, lambda: waiting_bytes(world, "b"))
    world.after(kernel_s + 8, held.clear)
    world.expect_delay(kernel_s + 15)
    assert is_whole(x.to(y.device))
    assert 0 < waiting[0] < 8 * MIB


def test_a_held_sender_holds_up_no_other_session_on_its_link(world, ada):
    x, other = numbers(ada, "a", 20), world.connect("cy")
    small, _ = ones(other, "a", 100_000), ones(other, "b")
    held = filled(world, ada, "b")
    y = x.to(ada.device("b"))
    world.run(3)
    began = world.now
    assert small[:8].to(other.device("b")).sum().item() == 8
    assert world.now - began < 1
    held.clear()
    assert is_whole(y)


def test_a_hold_and_its_end_outlast_a_broken_connection(world, ada):
    x, held = numbers(ada, "a", 40), filled(world, ada, "b")
    world.after(2, lambda: world.network.reset("a", "b", 0))
    waiting = at(world, 6, lambda: waiting_bytes(world, "b"))
    world.after(6.5, lambda: world.cut("a", "b", 10))
    world.after(7, held.clear)
    assert is_whole(x.to(ada.device("b")))
    assert 0 < waiting[0] < 8 * MIB


def test_transfers_from_several_sites_all_wait(world, ada):
    sources = [numbers(ada, site, 3) for site in "acacacac"]
    world.after(8, filled(world, ada, "b").clear)
    assert all(map(is_whole, [each.to(ada.device("b")) for each in sources]))


def test_a_transfer_fails_if_no_room_comes_and_its_sender_goes_on(world, ada):
    x, held = numbers(ada, "a", 40), filled(world, ada, "b")
    with pytest.raises(fp.QuotaExceeded, match="no room is coming free"):
        x.to(ada.device("b")).sum().item()
    assert world.run(10, lambda: world.sites["a"].door.peers.undelivered == 0)
    held.clear()
    world.run(6)
    assert is_whole(x.to(ada.device("b")))


@pytest.mark.parametrize("frees", [True, False])
def test_full_sites_that_send_to_each_other_do_not_wait_for_ever(world, ada, frees):
    """Neither session reaches its receive, since each is out of credit in its send."""
    world.patch(holdings, "CREDIT_BYTES", 4 * MIB)
    world.network.bytes_per_s[pair("a", "b")] = 2 * MIB
    size_bytes = 24 * MIB
    values = {site: random.Random(site).randbytes(size_bytes) for site in "ab"}
    large, streams = Layout.contiguous("uint8", (size_bytes,)), {}
    for site in "ab":
        streams[site] = RawStream(world, site, "ada")
        streams[site].send(ins.Upload(1, large, values[site]))
    held = [filled(world, ada, site) for site in "ab"]
    for site, other in ("ab", "ba"):
        send = ins.Send(1, 0, large, other, streams[other].caller.id, 0)
        receive = ins.Receive(2, large, streams[other].caller.id, 0)
        streams[site].send(send, receive, ins.Fetch(1, 2, size_bytes - 16, FOUR))
    world.run(BUSY_PATIENCE_S - 5)
    assert [each.answers for each in streams.values()] == [{}, {}]
    if frees:
        held.clear()
    assert world.run(2 * BUSY_PATIENCE_S, lambda: all(each.answers for each in streams.values()))
    for site, other in ("ab", "ba"):
        answer = streams[site].answers[1]
        if frees:
            assert bytes(answer.data[0]) == values[other][-16:]
        else:
            assert answer.failure.kind == "QuotaExceeded"
        streams[site].caller.close()


def test_a_transfer_waits_for_room_while_an_earlier_one_is_still_coming(world, ada):
    slow, large = numbers(ada, "c", 1), numbers(ada, "a", 8)
    held = filled(world, ada, "b")
    world.patch(replies, "VALUE_PIECE_BYTES", MIB // 16)
    world.network.bytes_per_s[pair("c", "b")] = MIB // 40
    world.after(BUSY_PATIENCE_S + 5, held.clear)
    world.expect_delay(60)
    first = slow.to(ada.device("b")).clone()
    assert is_whole(large.to(first.device)) and is_whole(first)
