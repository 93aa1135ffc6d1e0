"""Who gets what of a full link. Site a's has one queue each way, and time is simulated."""

import math

import pytest
import torch

import farpoint as fp
from farpoint.site.door.link_shares import LinkShares
from farpoint.wire import frames
from farpoint.wire.activity import Activity
from farpoint.wire.limits import BEAT_S, LEASE_S, MIB
from tests.simulation.raw import RawConnection, hello
from tests.simulation.scenes import ones
from tests.simulation.world import World

LINE_BYTES_S = 2.5e6
NOISE = torch.randint(
    256, (400_000,), dtype=torch.uint8, generator=torch.Generator().manual_seed(0)
)
"""It cannot be compressed."""


@pytest.fixture
def world():
    with World(sites=3) as simulated:
        simulated.network.give_line("a", LINE_BYTES_S)
        yield simulated


class Load:
    """A session that keeps several values on their way between two places. None is the client."""

    def __init__(self, world, name, source, target):
        self.client, self.done_bytes, self._pending = world.connect(name), 0, []
        self._target = self.client.device(target) if target else None
        self._value = NOISE.to(self.client.device(source)) if source else NOISE

    def top_up(self):
        while self._pending and self._pending[0].done():
            expected = NOISE.sum() if self._target else NOISE
            assert torch.equal(self._pending.pop(0).result(), expected)
            self.done_bytes += NOISE.nbytes
        while len(self._pending) < 3:
            value = self._value.to(self._target).sum() if self._target else self._value
            self._pending.append(fp.fetch(value))


def run(world, loads, seconds, each_time=lambda: None):
    """The part of the line that each load had."""
    before, end = [load.done_bytes for load in loads], world.now + seconds
    while world.now < end:
        for load in loads:
            load.top_up()
        each_time()
        world.run(0.05)
    pairs = zip(loads, before, strict=True)
    return [(load.done_bytes - old) / seconds / LINE_BYTES_S for load, old in pairs]


@pytest.mark.parametrize(
    ("many", "one"),
    [
        pytest.param(("b", "a"), ("c", "a"), id="transfers in"),
        pytest.param(("a", "b"), ("a", "c"), id="transfers out"),
        pytest.param((None, "a"), ("b", "a"), id="uploads"),
        pytest.param(("a", None), ("a", None), id="fetches"),
    ],
)
def test_five_sessions_get_no_more_than_one(world, many, one):
    loads = [Load(world, f"ada#{number}", *many) for number in range(5)]
    loads.append(Load(world, "bob", *one))
    run(world, loads, 10)
    *adas, bobs = run(world, loads, 15)
    assert sum(adas) == pytest.approx(0.47, abs=0.07) == bobs
    assert min(adas) > 0.06
    accounts = world.sites["a"].door.accounts
    assert accounts.of("bob").link_wait_s > 15
    assert accounts.of("bob").sent_bytes + accounts.of("bob").received_bytes >= loads[-1].done_bytes


@pytest.mark.parametrize("name", ["bob", "ada#small"])
def test_a_small_transfer_hardly_waits_on_a_full_link(world, name):
    loads = [Load(world, f"ada#{n}", *way) for n, way in enumerate(["ab", "ba", "ac", "ca"] * 2)]
    client, times_s = world.connect(name), []
    small = ones(client, "b", 256)

    def there_and_back():
        began = world.now
        assert small.to(client.device("a")).to(client.device("b")).sum().item() == 256
        times_s.append(world.now - began)

    for _ in range(2):
        there_and_back()
    alone_s = times_s[-1]
    run(world, loads, 10)
    times_s.clear()
    assert sum(run(world, loads, 15, there_and_back)) > 2 * 0.9
    assert sum(times_s) / len(times_s) < alone_s / 0.8


def test_what_is_left_over_goes_to_the_fewest_steps(world):
    slow, fast = loads = [Load(world, "slow", "b", "a"), Load(world, "fast", "c", "a")]
    light = [ones(world.connect(name)) for name in ("ada", "bob")]

    def step():
        for site in world.sites.values():
            site.door.accounts.of("fast").add(Activity(steps=1))
        for pointer in light:
            fp.fetch(pointer)

    run(world, loads, 10, step)
    assert run(world, [slow, fast], 15, step) == pytest.approx([0.71, 0.24], abs=0.05)


def test_a_session_that_ends_leaves_no_backlog_for_the_link(world):
    ada, bob = world.connect("ada"), world.connect("bob")
    ones(bob)
    copy = torch.rand(10 * MIB, device=ada.device("a")).to(ada.device("b"))
    fp.fetch(copy[0])
    world.run(3)
    assert world.sites["a"].door.peers.undelivered > 20
    ada.session.close()
    world.run(2)
    assert not world.sites["a"].door.peers.undelivered


def test_a_peer_that_is_blocked_gets_none_of_the_backlog(world):
    ada = world.connect("ada")
    arrival = fp.fetch(torch.rand(10 * MIB, device=ada.device("a")).to(ada.device("b"))[0])
    world.run(3)
    world.sites["a"].door.block(["b"])
    world.run(2)
    assert not world.sites["a"].door.peers.undelivered
    with pytest.raises(fp.AccessDenied, match="blocked b"):
        world.result(arrival)


def test_renewals_pass_the_bulk_of_a_full_link(world):
    ways = [("b", "a"), ("a", "b"), (None, "a"), ("a", None)]
    loads = [Load(world, f"r{number}", *way) for number, way in enumerate(ways * 2)]
    sessions, left_s = world.sites["a"].door.sessions.values(), []
    run(world, loads, 10)
    run(world, loads, 10, lambda: left_s.extend(s.lease.expires_at - world.now for s in sessions))
    assert min(left_s) > LEASE_S - 2 * BEAT_S


def test_a_client_that_invents_its_echoes_does_not_set_the_links_rate(world):
    loads = [Load(world, name, "a", "b") for name in ("ada", "bob")]
    raw = RawConnection(world, "a", "eve")
    raw.say(hello())
    run(world, loads, 10)
    run(world, loads, 5, lambda: raw.connection.write(frames.framed(frames.Echo(1.0, 1 << 40))))
    rate = world.sites["a"].door.link.outgoing.rate
    assert rate.bytes_s == pytest.approx(LINE_BYTES_S, rel=0.15)


def test_a_queue_that_other_traffic_keeps_does_not_starve_the_site():
    def part_carried(is_governed):
        with World() as world:
            world.network.give_line("a", LINE_BYTES_S)
            if not is_governed:
                world.patch(LinkShares, "bytes_s", math.inf)
            loads = [Load(world, name, "b", "a") for name in ("ada", "bob")]
            run(world, loads, 5)
            world.network.line_delay_s = lambda *_: 0.2
            return sum(run(world, loads, 20))

    assert part_carried(True) > 0.8 * part_carried(False) > 0.5


def test_a_fast_site_does_not_take_a_thin_peers_queue_for_its_own(world):
    ada = world.connect("ada")
    values = [torch.rand(300_000, device=ada.device(site)) for site in "abc"]
    for _ in range(6):
        assert len({mean.sum().item() for mean in fp.average(values)}) == 1
    thin, *fast = (fp.link_sharers(ada.device(site)) for site in "abc")
    assert thin > 20 and fast == [1, 1]
    thin_s, *fast_s = (site.door.accounts.of("ada").link_wait_s for site in world.sites.values())
    assert thin_s > 3 * max(fast_s)


@pytest.mark.parametrize("factor", [0.3, 0.75, 4])
def test_the_shares_follow_a_change_of_the_links_speed(world, factor):
    loads = [Load(world, f"ada#{number}", "b", "a") for number in range(5)]
    loads += [Load(world, f"bob#{number}", "c", "a") for number in range(2)]
    run(world, loads, 5)
    world.network.lines["a", "in"].bytes_per_s *= factor
    run(world, loads, 30 if factor < 1 else 5)
    parts = run(world, loads, 10)
    assert [sum(parts[:5]), sum(parts[5:])] == pytest.approx([0.47 * factor] * 2, rel=0.25)
