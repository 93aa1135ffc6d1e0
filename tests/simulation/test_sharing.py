"""How a site shares its links and executors among many sessions."""

import torch

import farpoint as fp
from farpoint.wire.limits import MIB
from tests.simulation.scenes import ones


def links_to_b(world):
    return sorted(len(link.flows) for link in world.sites["a"].door.peers._links.get("b", []))


def test_parcels_of_one_size_share_a_link_and_large_ones_follow_their_sessions(world):
    clients = [world.connect(f"r{number}") for number in range(13)]
    sizes = [4] * 6 + [10_000] * 2 + [100_000] * 5
    sources = [ones(client, "a", sizes[number]) * number for number, client in enumerate(clients)]
    world.cut("a", "b", 5)
    copies = [
        [source.to(client.device("b")) for _ in range(3)]
        for source, client in zip(sources, clients, strict=True)
    ]
    world.run(2)
    assert links_to_b(world) == [1, 2, 4, 6]
    assert [sum(each).tolist() for each in copies] == [[3 * n] * sizes[n] for n in range(13)]
    world.run(15)
    assert links_to_b(world) == [0]


def test_values_of_many_parcels_arrive_whole_as_sessions_change_links(world):
    clients = [world.connect(f"r{number}") for number in range(6)]
    value = torch.arange(MIB, dtype=torch.float32)
    sources = [value.to(client.device("a")) for client in clients]
    for first in range(3):
        copies = [(sources[n] + n).to(clients[n].device("b")) for n in range(first, 6)]
        world.cut("a", "b", 4)
        assert all(torch.equal(copy.cpu(), value + n) for n, copy in enumerate(copies, first))


def test_an_idle_site_goes_back_to_one_fresh_executor(world, ada):
    pool = world.sites["a"].door.pool
    ones(ada)
    (used,) = pool.workers
    ada.session.close()
    world.run(15)
    (fresh,) = pool.workers
    world.run(60)
    assert (fresh is not used, pool.workers) == (True, [fresh])
    assert ones(world.connect("bob")).tolist() == [1] * 4


def test_a_link_is_paced_from_a_bulk_until_small_parcels_take_over(world, ada):
    values = [torch.arange(size, dtype=torch.float32) for size in (30_000, 3 * MIB)]
    small, large = (value.to(ada.device("a")) for value in values)

    def send(source, value, times):
        copies = []
        for _ in range(times):
            copies.append(source.to(ada.device("b")))
            world.run(0.1)
        assert all(torch.equal(copy.cpu(), value) for copy in copies)
        return [end for end in world.network.ends if end.is_paced]

    assert not send(small, values[0], 30)
    (paced,) = send(large, values[1], 1)
    world.run(15)
    assert not world.sites["a"].door.peers._is_pacing
    assert send(small, values[0], 2) == send(large, values[1], 1) == [paced]
    assert not send(small, values[0], 60)
    assert len(send(large, values[1], 1)) == 1


def test_a_site_counts_as_crowded_while_many_are_about_to_send(world, ada):
    pointers = [ones(world.connect(f"r{number}")) for number in range(8)] + [ones(ada)]
    world.run(1)
    assert fp.link_sharers(ada.device("a")) == 8
    world.run(20)
    assert fp.link_sharers(pointers[-1].device) <= 2
