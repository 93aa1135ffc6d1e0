"""Races between a lease's end and something else."""

import pytest
import torch

import farpoint as fp
from farpoint.wire import frames
from farpoint.wire.limits import LEASE_S, MIB
from farpoint.wire.window import Window
from tests.simulation.checkers import LEASE_RECLAIM_S
from tests.simulation.excuses import pair
from tests.simulation.raw import RawConnection, chunk, hello
from tests.simulation.scenes import at, next_kernel_takes, ones, upload

PHASES_S = [0.0, 0.1, 0.2, 0.3, 0.4]


@pytest.mark.parametrize(("offset_s", "rate"), [(1e6, 1.0), (-900.0, 0.5), (0.0, 1.05)])
def test_race_11_the_clients_clock_has_no_say_in_the_lease(world, ada, offset_s, rate):
    ada.now = lambda: offset_s + rate * world.now
    x = ones(ada)
    world.run(2 * LEASE_S)
    assert x.tolist() == [1] * 4
    ada.crash()
    assert not world.run(LEASE_S - 1, lambda: world.sites["a"].objects == 0)
    assert world.run(LEASE_RECLAIM_S - LEASE_S + 1, lambda: world.sites["a"].objects == 0)


def test_race_11_a_renewal_that_sat_in_a_buffer_extends_nothing(world):
    raw = RawConnection(world, "a")
    raw.say(hello(), chunk(0, upload(1)))
    world.run(20)
    raw.say(frames.Renew(raw.frames[0].stamp, 0))
    assert world.run(LEASE_RECLAIM_S - 20.5, lambda: raw.refusal)
    assert (raw.refusal.kind, world.sites["a"].objects) == ("LeaseExpired", 0)


@pytest.mark.parametrize("stamp", [1e9, float("nan"), float("inf")])
def test_race_11_a_stamp_that_the_site_never_gave_is_refused(world, stamp):
    raw = RawConnection(world, "a")
    raw.say(hello(), frames.Renew(stamp, 0))
    assert raw.refusal.kind == "ProtocolError"


def test_race_12_a_save_whose_lease_ends_on_the_disk_is_not_committed(world, ada):
    x = ones(ada)
    ada.site("a").save("d", {"x": x})
    world.sites["a"].disk_s = lambda: 35.0
    world.after(1, lambda: world.cut("ada", "a", 40))
    with pytest.raises(fp.LeaseExpired):
        ada.site("a").save("d", {"x": x + 1}, overwrite=True)
    world.run(20)
    assert world.sites["a"].store.open("d").fields["x"].tolist() == [1] * 4


def test_race_12_an_arrival_after_the_lease_wakes_nothing(world, ada):
    x, remote = ones(ada), ones(ada, "b")
    next_kernel_takes(world.sites["b"], 31)
    waiting = fp.fetch((remote * 2).to(x.device) + x)
    world.after(1, lambda: world.cut("ada", "a", 29.5))
    with pytest.raises(fp.LeaseExpired):
        world.result(waiting)
    world.run(3)
    assert (world.sites["a"].sessions, world.sites["a"].door.parking.size_bytes) == ({}, 0)


def test_race_13_an_expired_holder_is_refused_for_good(world):
    first = RawConnection(world, "a")
    first.say(hello(), chunk(0, upload(1)))
    world.run(LEASE_RECLAIM_S)
    for incarnation in (first.frames[0].incarnation, None):
        returning = RawConnection(world, "a")
        returning.say(hello(attempt=2, incarnation=incarnation), chunk(1, upload(2)))
        assert (returning.refusal.kind, world.sites["a"].sessions) == ("LeaseExpired", {})


def test_race_13_an_expired_session_goes_on_only_by_reopening(world, ada):
    x = ones(ada)
    world.cut("ada", "a", 29, one_way=True)
    world.run(35)
    for use in (x.cpu, lambda: ones(ada), ada.site("a").datasets):
        with pytest.raises(fp.LeaseExpired):
            use()
    ada.session.reopen("a")
    assert ones(ada).tolist() == [1] * 4
    with pytest.raises(fp.LeaseExpired):
        x.cpu()


@pytest.mark.parametrize("input_first", [False, True])
@pytest.mark.parametrize("phase_s", PHASES_S)
def test_race_14_a_stalled_site_reads_renewals_before_it_expires_anyone(
    world, ada, phase_s, input_first
):
    """The pause ends within the client's patience, but after the lease as the site last knew it."""
    x = ones(ada)
    world.run(1 + phase_s)
    world.cut("ada", "a", 2, one_way=True)
    world.run(1.5)
    world.pause(world.sites["a"], 26.7, input_first=input_first)
    world.run(35)
    assert x.tolist() == [1] * 4


def test_race_14_neither_disk_nor_compute_is_on_the_lease_path(world, ada):
    x = ones(ada)
    world.sites["a"].disk_s = lambda: 3 * LEASE_S
    next_kernel_takes(world.sites["a"], 3 * LEASE_S)
    began = world.now
    ada.site("a").save("d", {"x": x + 1})
    assert world.now - began > 6 * LEASE_S
    assert x.tolist() == [1] * 4


@pytest.mark.parametrize("kbit_s", [1000, 200, 64, 40, 16])
def test_race_15_a_long_upload_and_fetch_on_a_thin_link_do_not_starve_renewal(world, ada, kbit_s):
    world.network.bytes_per_s[pair("ada", "a")] = kbit_s * 125
    world.expect_delay(200)
    local, began = torch.arange(kbit_s * 125 * 60 // 4), world.now
    assert torch.equal(local.int().to(ada.device("a")).cpu(), local)
    assert world.now - began > 120
    world.calm_at = world.now


@pytest.mark.parametrize("was_fast", [False, True])
@pytest.mark.parametrize("kbit_s", [2000, 1000, 250])
def test_race_15_a_busy_thin_link_leaves_the_lease_enough_for_a_silence(
    world, ada, kbit_s, was_fast
):
    local = torch.arange(kbit_s * 125 * 60 // 4, dtype=torch.int32)
    there = (
        local.to(ada.device("a")) if was_fast else local[:1].to(ada.device("a")).repeat(len(local))
    )
    assert there[0].item() == 0
    world.run(2)
    world.network.bytes_per_s[pair("ada", "a")] = kbit_s * 125
    world.expect_delay(200)
    fetched, uploaded = fp.fetch(there), local.to(there.device)
    (session,), left_s = world.sites["a"].door.sessions.values(), []
    world.run(20 if was_fast else 0)
    world.run(15, lambda: left_s.append(session.lease.expires_at - world.now))
    assert min(left_s) > 25.5
    world.cut("ada", "a", 25)
    assert len(world.result(fetched)) == len(local) and uploaded[-1].item() == local[-1]
    world.calm_at = world.now


@pytest.mark.parametrize("is_upload", [True, False])
@pytest.mark.parametrize("carried_bytes", [1, MIB])
def test_race_15_a_link_that_turns_thin_under_a_full_window_costs_no_lease(
    world, ada, is_upload, carried_bytes
):
    carried, widen = [], Window.carried
    world.patch(Window, "carried", lambda *args: (carried.append(args[1]), widen(*args)))
    local = torch.arange(6 * MIB, dtype=torch.int32)
    pointer = local.to(ada.device("a"))
    if not is_upload:
        ada.session.synchronize()
        world.run(1)
        carried.clear()
    fetched = fp.fetch(pointer)
    link, rates = pair("ada", "a"), world.network.bytes_per_s
    assert world.run(1, lambda: sum(carried) >= carried_bytes)
    rates[link] = 20_000
    world.run(2 * LEASE_S)
    assert not fetched.done()
    del rates[link]
    assert torch.equal(world.result(fetched), local)


def test_race_15_backpressure_does_not_block_renewal(world, ada):
    x = ones(ada)
    next_kernel_takes(world.sites["a"], 2 * LEASE_S)
    room = at(world, LEASE_S, lambda: ada.stream("a").room)
    for _ in range(5000):
        x.add_(1)
    assert (x.tolist(), room[0] <= 0) == ([5001] * 4, True)


@pytest.mark.parametrize("phase_s", PHASES_S)
def test_race_16_term_sweep_and_teardown_fit_in_30_seconds(world, ada, phase_s):
    site, x = world.sites["a"], ones(ada)
    world.run(1 + phase_s)
    next_kernel_takes(site, 100)
    x.add_(1)
    world.after(0.1, lambda: ada.crash(silently=True))
    world.after(26, lambda: world.pause(site, 1.5))
    left = at(world, 0.1 + LEASE_RECLAIM_S, lambda: (site.objects, site.reserved_bytes))
    world.run(40)
    assert left == [(0, 0)]


@pytest.mark.parametrize("ends", [("ada", "a"), ("a", "ada")])
@pytest.mark.parametrize("one_way", [False, True])
def test_race_17_a_cut_off_client_learns_its_fate_within_the_lease(world, ada, ends, one_way):
    x, began = ones(ada), world.now
    world.cut(*ends, 60, one_way=one_way)
    with pytest.raises(fp.LeaseExpired):
        x.cpu()
    assert 25 < world.now - began < LEASE_RECLAIM_S
