"""A busy thin link leaves a lease enough for a silence of 25 s, and for the way back."""

import pytest
import torch

import farpoint as fp
from farpoint.wire import frames
from farpoint.wire.limits import LEASE_S, MIB
from farpoint.wire.window import WINDOW_BYTES_MAX, Window
from tests.simulation.checkers import LEASE_RECLAIM_S
from tests.simulation.excuses import pair
from tests.simulation.raw import RawConnection, hello
from tests.simulation.scenes import ones


def least_left_s(world, duration_s):
    (session,), left_s = world.sites["a"].door.sessions.values(), []
    world.run(duration_s, lambda: left_s.append(session.lease.expires_at - world.now))
    return min(left_s)


@pytest.mark.parametrize("kbit_s", [64, 125])
def test_beats_that_wait_behind_a_fetch_take_nothing_from_the_lease(world, ada, kbit_s):
    x = ones(ada, "a", 100_000)
    world.network.bytes_per_s[pair("ada", "a")] = kbit_s * 125
    world.expect_delay(100)
    fetched = fp.fetch(x)
    assert least_left_s(world, 10) > 26.5
    world.cut("ada", "a", 25)
    assert world.result(fetched).sum() == len(x)


def test_renewals_that_wait_behind_an_upload_narrow_its_window(world, ada):
    local = torch.arange(MIB // 2, dtype=torch.int32)
    there = local.to(ada.device("a"))
    assert there[0].item() == 0
    world.run(2)
    world.network.bytes_per_s[pair("ada", "a")] = 250 * 125
    world.expect_delay(200)
    fetched, uploaded = fp.fetch(there), local.to(there.device)
    world.run(20)
    assert least_left_s(world, 30) > 26
    assert len(world.result(fetched)) == len(local) and uploaded[-1].item() == local[-1]


def test_a_narrowed_window_opens_within_ten_timely_beats():
    window = Window()
    window.renewal_waited(20, 64 * 1024)
    assert window.size_bytes == 4096
    for _ in range(10):
        window.renewal_waited(0, 0)
    window.carried(WINDOW_BYTES_MAX, 0)
    assert window.size_bytes == WINDOW_BYTES_MAX


def test_a_fresh_connection_renews_the_lease_before_it_brings_a_beat(world, ada):
    ones(ada)
    (session,) = world.sites["a"].door.sessions.values()
    attempt = session.lease.attempt
    world.cut("ada", "a", 25, backoff_s=20)
    assert world.run(27, lambda: session.lease.attempt > attempt)
    world.run(0.005)
    assert session.lease.expires_at - world.now > LEASE_S - 0.2


def test_no_claimed_age_makes_a_lease_run_from_the_future(world):
    raw = RawConnection(world, "a")
    raw.say(hello())
    raw.say(frames.Renew(raw.frames[0].stamp, 0, 1e9))
    assert world.run(LEASE_S + 0.5, lambda: raw.refusal)


def test_a_callers_narrow_escape_gives_the_others_a_moment_more(world):
    first, second = RawConnection(world, "a"), RawConnection(world, "a")
    began = world.now
    first.say(hello("1" * 32))
    second.say(hello("2" * 32))
    world.run(began + LEASE_S - 0.4 - world.now)
    RawConnection(world, "a").say(hello("1" * 32, 2, first.frames[0].incarnation))
    assert not world.run(began + LEASE_S + 0.65 - world.now, lambda: second.refusal)
    assert world.run(began + LEASE_RECLAIM_S - 0.5 - world.now, lambda: second.refusal)
