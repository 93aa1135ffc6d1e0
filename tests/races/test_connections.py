"""Races between connections, restarts and failures."""

import pytest
import torch

import farpoint as fp
from farpoint.wire.limits import LEASE_S
from tests.simulation.checkers import LEASE_RECLAIM_S
from tests.simulation.raw import RawConnection, chunk, hello
from tests.simulation.scenes import next_kernel_takes, ones, upload
from tests.simulation.world import World


@pytest.mark.parametrize("in_flight_s", [0.01, 0.03], ids=["request", "reply"])
def test_race_18_a_reset_at_any_byte_loses_and_repeats_nothing(world, ada, in_flight_s):
    x = ones(ada)
    for kept_bytes in range(120):
        fetched = fp.fetch(x.add_(1))
        world.run(in_flight_s)
        world.network.reset("ada", "a", kept_bytes)
        assert world.result(fetched).tolist() == [kept_bytes + 2] * 4


def test_race_19_an_old_connection_that_delivers_late_is_not_heard(world):
    old, new, older = (RawConnection(world, "a") for _ in range(3))
    old.say(hello(attempt=2), chunk(0, upload(1)))
    incarnation = old.frames[0].incarnation
    world.network.cut("a", "bob")
    new.say(hello(attempt=3, incarnation=incarnation), chunk(1, upload(2)))
    old.say(chunk(1, upload(3)), chunk(2, 1, 2))
    older.say(hello(attempt=1), chunk(0, 1, 2))
    world.network.mend("a", "bob", 0)
    new.say(chunk(2, upload(4)))
    assert set(world.sites["a"].sessions["0" * 32].heap.cells) == {1, 2, 4}
    assert (old.is_closed, older.is_closed, new.is_closed) == (True, True, False)


@pytest.mark.parametrize("stop", ["crash", "lose_power"])
def test_race_20_a_restarted_site_fails_every_waiter_with_its_own_error(world, ada, stop):
    x, elsewhere = ones(ada), ones(ada, "b")
    world.cut("a", "b", 20)
    arriving = x.to(elsewhere.device)
    waiters = [fp.fetch(elsewhere.to(x.device)), fp.fetch(arriving), ada.session.mark()]
    world.run(1)
    getattr(world.sites["a"], stop)()
    world.sites["a"].start()
    assert world.run(5, lambda: all(waiter.done() for waiter in waiters))
    for waiter in waiters:
        with pytest.raises(fp.ObjectLost, match="restarted"):
            waiter.result()
    assert elsewhere.tolist() == [1] * 4


def test_race_20_a_restart_that_loses_a_parcel_is_noticed_by_a_stream_that_opens_later(world, ada):
    x = ones(ada)
    world.cut("ada", "b", 5)
    fetched = fp.fetch(x.to(ada.device("b")))
    assert world.run(2, lambda: world.sites["b"].door.parking.size_bytes)
    world.run(1)
    world.sites["b"].crash()
    world.sites["b"].start()
    with pytest.raises(fp.ObjectLost, match="restarted"):
        world.result(fetched)
    ada.session.reopen("b")
    assert x.to(ada.device("b")).tolist() == [1] * 4


def test_race_21_a_failed_write_poisons_every_alias_and_its_dependants(ada):
    x, unrelated = ones(ada), ones(ada)
    before, alias = x * 2, x[2:]
    x[:2].index_fill_(0, torch.tensor([0, 9]).to(x.device), 7.0)
    target = ones(ada, "b")
    stale = target[2:]
    target[:2].add_(alias.to(target.device))
    for poisoned in (x, alias, x + 1, stale):
        with pytest.raises(fp.OperationFailed, match="index_fill"):
            poisoned.cpu()
    assert (before + unrelated).tolist() == [3] * 4


def test_race_21_a_failure_that_nothing_fetches_surfaces_once(ada):
    ones(ada).index_select(0, torch.tensor([9]).to(ada.device("a")))
    with pytest.raises(fp.OperationFailed, match=r"index_select.* at a"):
        ada.session.synchronize()
    ada.session.synchronize()


def test_race_21_a_draw_from_a_lost_generator_surfaces_too(ada):
    ones(ada)
    ada.session.reopen("a")
    x = ones(ada)
    ada.session.synchronize()
    x.uniform_()
    torch.rand(4, device=x.device)
    with pytest.raises(fp.ObjectLost, match="manual_seed"):
        ada.session.synchronize()
    ada.session.synchronize()


@pytest.mark.parametrize("slow", [("a", "b"), ("ada", "a"), ("ada", "b")])
def test_race_22_a_transfer_keeps_its_place_in_both_streams(world, ada, slow):
    x, y = ones(ada), ones(ada, "b")
    world.cut(*slow, 5)
    seen = []
    for _ in range(3):
        y.mul_(10).add_(x.add_(1).to(y.device))
        seen.append(fp.fetch(y))
    x.zero_()
    assert [world.result(each)[0].item() for each in seen] == [12, 123, 1234]


@pytest.mark.parametrize("one_way", [False, True])
def test_race_22_a_transfer_that_cannot_arrive_fails_at_the_leases_end(world, ada, one_way):
    x = ones(ada)
    y = x.to(ada.device("b"))
    ada.session.synchronize()
    world.cut("a", "b", 100, one_way=one_way)
    began = world.now
    with pytest.raises(fp.SiteUnreachable, match="a cannot send a tensor to b"):
        x.to(y.device).cpu()
    assert 25 < world.now - began < LEASE_RECLAIM_S
    assert (x.tolist(), y.tolist()) == ([1] * 4, [1] * 4)


def test_race_22_an_arrival_before_its_session_waits_for_it(world, ada):
    x = ones(ada)
    world.cut("ada", "b", 25)
    assert x.to(ada.device("b")).tolist() == [1] * 4


def test_race_22_an_arrival_after_its_free_leaves_nothing(world, ada):
    x, site = ones(ada), world.sites["b"]
    next_kernel_takes(world.sites["a"], 3)
    (x * 2).to(ada.device("b"))
    ada.session.synchronize()
    assert (site.objects, site.sessions[ada.stream("b").id].arrivals.pending) == (0, 0)


def test_race_22_an_arrival_whose_session_never_comes_goes_with_the_lease(world, ada):
    x, parking = ones(ada), world.sites["b"].door.parking
    world.cut("ada", "b", 1)
    x.to(ada.device("b"))
    assert world.run(1, lambda: parking.size_bytes)
    ada.crash()
    assert not world.run(LEASE_S, lambda: not parking.size_bytes)
    assert world.run(LEASE_RECLAIM_S - LEASE_S, lambda: not parking.size_bytes)


def test_race_23_a_power_cut_at_any_sync_leaves_the_old_save_or_the_confirmed_one():
    outcomes = []
    while not outcomes or outcomes[-1] != (True, 2):
        with World() as world:
            ada, site = world.connect(), world.sites["a"]
            x = ones(ada)
            ada.site("a").save("d", {"x": x, "y": x})
            site.disk.syncs_left = len(outcomes)
            site.on_power_loss = lambda site=site: (site.lose_power(), site.start())
            try:
                ada.site("a").save("d", {"x": x + 1, "y": x + 1}, overwrite=True)
                is_confirmed = True
            except fp.ObjectLost:
                is_confirmed = False
            site.on_power_loss()
            fields = ada.session.reopen("a").dataset("d")
            (version,) = {*fields["x"].tolist(), *fields["y"].tolist()}
            outcomes.append((is_confirmed, version))
    assert outcomes == sorted(outcomes)
    assert set(outcomes) == {(False, 1), (False, 2), (True, 2)}


def test_reopening_an_idle_site_leaves_no_record_of_its_streams(world, ada):
    for _ in range(5):
        assert ones(ada).tolist() == [1] * 4
        world.run(1)
        ada.session.reopen("a")
    assert not ada.session._courier._idle_losses
    ada.session.synchronize()


def reset_each_greeting(world, duration_s):
    """The handshake is over by then, and nothing of the site's has arrived."""
    door, until = world.sites["a"].door, world.now + duration_s
    opened, resets = door.opened, []

    def open_and_reset(connection):
        opened(connection)
        if world.now < until:
            dial = connection.other
            dial.handler.received(dial, b"")  # As the end of a real handshake does.
            resets.append(dial.reset(0))

    world.patch(door, "opened", open_and_reset)
    return resets


def test_resets_during_the_first_dial_lose_nothing(world, ada):
    resets = reset_each_greeting(world, 24)
    world.expect_delay(24)
    ones(ada)
    assert len(resets) > 20


def test_a_site_that_always_hangs_up_is_given_up_after_a_lease(world, ada):
    reset_each_greeting(world, 2 * LEASE_S)
    world.expect_delay(LEASE_S)
    with pytest.raises(fp.SiteUnreachable, match="certificate"):
        ones(ada)
