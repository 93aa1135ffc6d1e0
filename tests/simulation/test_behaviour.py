"""Leases, cleanup, quotas and limits, as far as simulated time can show them."""

import pytest
import torch

import farpoint as fp
from farpoint.wire import frames, limits
from farpoint.wire import instructions as ins
from farpoint.wire.limits import LEASE_S, MIB
from tests.simulation.checkers import LEASE_RECLAIM_S, RECLAIM_S
from tests.simulation.raw import RawConnection, RawStream, chunk, hello
from tests.simulation.scenes import FOUR, at, next_kernel_takes, ones, upload
from tests.simulation.world import World


@pytest.mark.parametrize("ends", [("ada", "a"), ("a", "ada"), ("a", "b"), ("b", "a")])
@pytest.mark.parametrize("one_way", [False, True])
@pytest.mark.parametrize("phase_s", [0.0, 0.13, 0.26, 0.39])
def test_a_cut_of_25_seconds_loses_and_repeats_nothing(ends, one_way, phase_s):
    with World(one_way_s=0.04) as world:
        ada = world.connect()
        x = ones(ada)
        total = x.to(ada.device("b"))
        world.run(2 + phase_s)
        world.cut(*ends, 25, one_way=one_way, backoff_s=25)
        for _ in range(30):
            total.add_(x.add_(1).to(total.device))
            world.run(1)
        assert total.tolist() == [sum(range(1, 32))] * 4
        ada.session.synchronize()


def test_an_idle_client_keeps_its_lease_and_its_sites_find_each_other_again(world, ada):
    x = ones(ada)
    assert x.to(ada.device("b")).tolist() == [1] * 4
    world.run(600)
    assert x.to(ada.device("b")).tolist() == [1] * 4


@pytest.mark.parametrize("paused", ["site", "client"])
@pytest.mark.parametrize("input_first", [False, True])
def test_a_pause_of_25_seconds_costs_no_lease(world, ada, paused, input_first):
    x = ones(ada)
    y = x.to(ada.device("b"))
    world.run(1.3)
    world.pause(world.sites["a"] if paused == "site" else ada, 25, input_first=input_first)
    assert (x.add_(1).to(y.device) + y).tolist() == [3] * 4


def test_a_drop_is_reclaimed_behind_a_deep_backlog(world, ada):
    site, x, dropped = world.sites["a"], ones(ada), ones(ada)
    site.kernel_s = lambda: 0.02
    for _ in range(2000):
        x.add_(1)
    del dropped
    assert world.run(RECLAIM_S, lambda: site.objects == 1)
    assert x.tolist() == [2001] * 4


def test_a_drop_is_reclaimed_during_an_operation_longer_than_the_lease(world, ada):
    site, x, held = world.sites["a"], ones(ada), [ones(ada)]
    next_kernel_takes(site, 3 * LEASE_S)
    world.after(1, held.clear)
    objects = at(world, 1 + RECLAIM_S, lambda: site.objects)
    assert (x.add_(1).tolist(), objects) == ([2] * 4, [1])


def test_a_drop_is_reclaimed_while_the_stream_waits_for_a_paused_peer(world, ada):
    site, remote, dropped = world.sites["a"], ones(ada, "b"), ones(ada)
    world.pause(world.sites["b"], 20)
    result = remote.to(dropped.device).add_(1)
    del dropped
    world.after(0.5, lambda: world.network.reset("ada", "a", 0))
    world.run(RECLAIM_S)
    assert (site.objects, result.tolist()) == (1, [2] * 4)


def test_a_drop_is_reclaimed_behind_a_long_upload(world, ada):
    dropped = ones(ada)
    world.network.bytes_per_s[frozenset(("ada", "a"))] = 125_000
    uploaded = torch.ones(MIB // 2).to(dropped.device)
    del dropped
    assert world.run(RECLAIM_S, lambda: world.sites["a"].objects == 0)
    assert uploaded.sum().item() == MIB // 2


def test_a_session_that_waits_holds_up_no_other():
    with World() as world:
        ada, bob = world.connect("ada"), world.connect("bob")
        remote = ones(ada, "b")
        world.cut("a", "b", 20)
        waiting = fp.fetch(remote.to(ada.device("a")))
        assert ((ones(bob) + 1).tolist(), waiting.done()) == ([2] * 4, False)


def test_a_deep_backlog_takes_only_its_share_of_the_site():
    with World() as world:
        greedy, modest = ones(world.connect("ada")), ones(world.connect("bob"))
        world.sites["a"].kernel_s = lambda: 0.005
        for _ in range(2000):
            greedy.add_(1)
        world.run(1)
        began = world.now
        assert (modest + 1).tolist() == [2] * 4
        assert world.now - began < 0.2


def test_a_dead_clients_backlog_stops_running(world, ada):
    site, x, kernels = world.sites["a"], ones(ada), []
    site.kernel_s = lambda: kernels.append(world.now) or 0.1
    for _ in range(1000):
        x.add_(1)
    world.run(1)
    ada.crash()
    died_at = world.now
    world.run(100)
    assert died_at < kernels[-1] < died_at + LEASE_RECLAIM_S
    assert site.sessions == {}


def test_closing_frees_everything_at_once(world, ada):
    held, began = [ones(ada), ones(ada, "b")], world.now
    ada.session.close()
    assert [site.reserved_bytes for site in world.sites.values()] == [0] * len(held)
    assert world.now - began < 0.5


def test_a_dead_executor_fails_its_waiters_at_once_and_is_replaced(world, ada):
    site, x, bystander = world.sites["a"], ones(ada), ones(world.connect("bob"))
    world.cut("a", "b", 20)
    elsewhere = fp.fetch(x.to(ada.device("b")))
    next(each for each in site.executors if ada.stream("a").id in each.worker.streams).exit()
    assert world.run(1, elsewhere.done)
    for waiter in (elsewhere.result, x.cpu):
        with pytest.raises(fp.ObjectLost, match="executor of a crashed"):
            waiter()
    ada.session.reopen("a")
    assert (ones(ada).tolist(), bystander.tolist()) == ([1] * 4, [1] * 4)


def test_a_site_that_shuts_down_finishes_the_save_under_way(world, ada):
    site, x = world.sites["a"], ones(ada)
    site.disk_s = lambda: 5.0
    world.after(1, site.door.shut_down)
    ada.site("a").save("d", {"x": x})
    with pytest.raises(fp.SiteUnreachable, match="shutting down"):
        x.cpu()


def test_an_unadopted_token_expires(world, ada):
    site = world.sites["a"]
    token = fp.share(ones(ada))
    assert site.share_files
    world.run(LEASE_RECLAIM_S)
    assert (site.share_files, site.reserved_bytes) == ([], 0)
    with pytest.raises(fp.ObjectLost, match="expired"):
        ada.session.adopt(token)


@pytest.mark.parametrize("way", ["call", "upload", "transfer", "adoption", "share"])
def test_only_the_session_that_passes_its_quota_notices(way):
    with World(session_memory_bytes=MIB) as world:
        ada, bob = world.connect("ada"), world.connect("bob")
        elements = 150_000
        kept, bystander = ones(ada, elements=elements), ones(bob, elements=elements)
        with pytest.raises(fp.QuotaExceeded, match="session's quota"):
            if way == "call":
                (kept + 1).cpu()
            elif way == "upload":
                torch.ones(elements).to(kept.device).cpu()
            elif way == "transfer":
                ones(ada, "b", elements).to(kept.device).cpu()
            elif way == "adoption":
                ada.session.adopt(fp.share(ones(world.connect("ada#2"), elements=120_000)))
            else:
                fp.share(kept)
        bob.session.synchronize()
        assert (kept.sum().item(), bystander.sum().item()) == (elements, elements)


def test_the_sites_quota_holds_across_executors_while_a_kernel_runs():
    with World(memory_bytes=MIB, session_memory_bytes=MIB) as world:
        site, ada, bob = world.sites["a"], world.connect("ada"), world.connect("bob")
        one, other = ones(ada), ones(bob, elements=1)
        world.run(1)
        next_kernel_takes(site, 5)
        rivals = at(world, 2, lambda: fp.fetch(other.repeat(150_000)))
        large = one.repeat(40_000)
        assert large[0].item() == 1
        with pytest.raises(fp.QuotaExceeded, match="all sessions at a share"):
            world.result(rivals[0])


@pytest.mark.parametrize("end", ["close", "executor crash"])
def test_a_share_counts_once_against_the_sites_quota_until_it_expires(end):
    with World(memory_bytes=MIB, session_memory_bytes=MIB) as world:
        site, ada, bob = world.sites["a"], world.connect("ada"), world.connect("bob")
        tokens = [fp.share(ones(ada, elements=50_000), lifetime_s=20) for _ in range(3)]
        world.run(2)
        assert 600_000 < site.reserved_bytes < 650_000
        ada.session.close() if end == "close" else site.executors[0].exit()
        world.run(2)
        with pytest.raises(fp.QuotaExceeded, match="all sessions at a share"):
            ones(bob, elements=150_000)
        assert world.connect("ada#2").session.adopt(tokens[0]).sum().item() == 50_000
        world.run(20)
        ones(bob, elements=150_000)


def test_a_small_site_has_room_for_two_sessions_that_start_together():
    with World(memory_bytes=8 * MIB, session_memory_bytes=8 * MIB) as world:
        clients = [world.connect("ada"), world.connect("bob")]
        started = [torch.ones(4).to(client.device("a")) for client in clients]
        assert [each.tolist() for each in started] == [[1] * 4] * 2


def test_a_session_past_the_sites_limit_is_refused_at_once():
    with World(sessions_max=1) as world:
        x, began = ones(world.connect("ada")), world.now
        with pytest.raises(fp.QuotaExceeded, match="limit of 1 sessions"):
            ones(world.connect("bob"))
        assert (world.now - began < 0.5, x.tolist()) == (True, [1] * 4)


def _command(data):
    return frames.Chunk(0, 0, True, False, 0, memoryview(data))


MALFORMED = {
    "no hello": [frames.Ack(0)],
    "not a frame": [b"GET / HTTP/1.1\r\n\r\n"],
    "empty frame": [bytes(4)],
    "second hello": [hello(), hello()],
    "oversized frame": [hello(), (limits.FRAME_BYTES_MAX + 1).to_bytes(4)],
    "deep nesting": [hello(), _command(b"\x92\x00" + b"\x91" * 60_000 + b"\x00")],
    "chunk out of order": [hello(), chunk(1, upload(1))],
    "ack of nothing": [hello(), frames.Ack(5)],
    "a stamp that is no time": [hello(), frames.Stamp(float("nan"), False)],
    "a queue of less than nothing": [hello(), frames.Echo(-1.0, 1)],
    "a grant from a caller": [hello(), frames.Grant(0, 1)],
    "not a command": [hello(), _command(b"\xc1")],
    "not an instruction": [hello(), chunk(0, upload(1), "text")],
    "undefined signature": [hello(), chunk(0, ins.Call(7, [], [], [], [1]))],
    "upload past its end": [hello(), chunk(0, ins.Upload(1, FOUR, bytes(17)))],
    "unknown plan": [hello(), chunk(0, ins.Replay(1, (), [], [], [], 0))],
}


@pytest.mark.parametrize("case", MALFORMED)
def test_a_malformed_message_ends_only_its_own_connection(case):
    with World() as world:
        bystander, raw = ones(world.connect("ada")), RawConnection(world, "a")
        raw.say(*MALFORMED[case])
        assert (raw.refusal.kind, raw.is_closed) == ("ProtocolError", True)
        assert (bystander.tolist(), len(world.sites["a"].sessions)) == ([1] * 4, 1)


def test_another_version_is_refused_with_the_cure(world):
    raw = RawConnection(world, "a")
    raw.say(frames.Hello(limits.VERSION + 1, frames.raw({"anything": "at all"})))
    assert "install the same release" in raw.refusal.message


def test_a_stream_is_resumed_only_by_its_own_researcher(world, ada):
    x, raw = ones(ada), RawConnection(world, "a", "bob")
    raw.say(hello(ada.stream("a").id, attempt=9))
    assert (raw.refusal.kind, x.tolist()) == ("AccessDenied", [1] * 4)


def test_a_connection_that_says_nothing_is_closed(world):
    raw = RawConnection(world, "a")
    assert world.run(LEASE_S, lambda: raw.is_closed)


def test_a_client_that_ignores_its_credit_is_ended(world):
    world.patch(limits, "BACKLOG_BYTES_MAX", 10_000)
    raw = RawStream(world, "a")
    raw.send(ins.Receive(1, FOUR, "nobody", 1), ins.Fetch(2, 1, 0, FOUR))
    for result in range(3, 300):
        raw.send(upload(result))
    assert world.run(1, lambda: raw.failure)
    assert "more than its credit" in raw.failure.message


def test_a_save_cannot_fill_the_disk_with_one_expanded_number():
    with World(session_memory_bytes=MIB) as world:
        ada = world.connect()
        x = ones(ada, elements=1)
        with pytest.raises(fp.QuotaExceeded, match="expanded"):
            ada.site("a").save("d", {"x": x.expand(MIB)})
        ada.site("a").save("d", {"x": x.expand(1000)})
        assert ada.site("a").dataset("d")["x"].sum().item() == 1000


def test_a_new_session_does_not_wait_for_the_kernel_of_a_closed_one(world, ada):
    site, x, later = world.sites["a"], ones(ada), world.connect("ada#2")
    next_kernel_takes(site, 20)
    x.add_(1)
    world.after(1, ada.stream("a").caller.close)
    fetched = at(world, 2, lambda: fp.fetch(torch.ones(1, device=later.device("a"))))
    is_done = at(world, 3, lambda: fetched[0].done())
    world.run(4)
    assert (is_done, len(site.executors)) == ([True], 1)


def test_a_reader_of_several_arrivals_fails_with_one_and_waits_for_no_other():
    with World(sites=3) as world:
        ada = world.connect()
        failing, late = ones(ada, "b"), ones(ada, "c")
        here = ones(ada).device
        world.pause(world.sites["c"], 20)
        world.pause(world.sites["b"], 2)
        bad = failing[torch.tensor([0, 1, 2, 9]).to(failing.device)]
        total, began = bad.to(here) + late.to(here), world.now
        with pytest.raises(fp.OperationFailed):
            total.cpu()
        assert world.now < began + 5
