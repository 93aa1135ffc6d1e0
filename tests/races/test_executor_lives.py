"""An executor serves one session and ends with it, and the door outlasts a failure to start one."""

import errno

import pytest

import farpoint as fp
from farpoint.wire.limits import MIB
from tests.races.test_stopped_executors import executor_of
from tests.simulation.checkers import LEASE_RECLAIM_S, RECLAIM_S
from tests.simulation.scenes import ones
from tests.simulation.world import World


def served(world, name):
    client = world.connect(name)
    assert ones(client).tolist() == [1] * 4
    return client


@pytest.mark.parametrize("settings", [{"sessions_per_executor": 64}, {"memory_bytes": 2 * MIB}])
def test_no_setting_makes_sessions_share_an_executor(settings):
    with World(sites=1, executors_max=1, **settings) as world:
        clients = [served(world, name) for name in ("ada", "bob", "ada#2", "eve")]
        assert len({executor_of(world, each) for each in clients}) == 4


def test_an_executor_is_not_passed_on(world):
    ada = served(world, "ada")
    used = executor_of(world, ada)
    ada.session.close()
    assert executor_of(world, served(world, "eve")) is not used
    assert used.is_dead


def test_a_stopped_executor_is_killed_soon_after_a_close(world):
    ada = served(world, "ada")
    stopped = executor_of(world, ada)
    stopped.pause()
    began = world.now
    ada.session.close()
    world.run(began + RECLAIM_S - world.now)
    assert stopped.is_dead


def test_a_stopped_executor_does_not_outlast_the_lease(world):
    ada = served(world, "ada")
    stopped = executor_of(world, ada)
    ada.crash(silently=True)
    world.after(20, stopped.pause)
    world.run(LEASE_RECLAIM_S - 0.5)
    assert stopped.is_dead


def test_a_site_that_can_afford_no_more_processes_refuses():
    with World(sites=1, memory_bytes=2 * MIB) as world:
        world.sites["a"].door.pool._places = 3
        clients = [served(world, f"r{number}") for number in range(3)]
        with pytest.raises(fp.QuotaExceeded, match="limit of 3 sessions"):
            served(world, "late")
        clients[0].session.close()
        served(world, "later")


def test_reopening_takes_no_further_place():
    with World(sites=1, sessions_max=1) as world:
        ada = served(world, "ada")
        executor_of(world, ada).pause()
        ada.session.reopen("a")
        assert ones(ada).tolist() == [1] * 4


def test_places_are_kept_for_researchers_who_have_no_session():
    with World(sites=1, sessions_max=8) as world:
        for number in range(6):
            served(world, f"greedy#{number}")
        with pytest.raises(fp.QuotaExceeded, match="close one of yours"):
            served(world, "greedy#6")
        served(world, "ada"), served(world, "bob")


def test_a_failed_start_refuses_one_session_and_leases_still_end(world):
    def fail(worker):
        raise OSError(errno.EMFILE, "Too many open files")

    site, ada = world.sites["a"], served(world, "ada")
    world.is_expected = lambda record: record.msg == "an executor could not be started"
    spawn, site.door.pool._spawn = site.door.pool._spawn, fail
    with pytest.raises(fp.QuotaExceeded, match="Too many open files"):
        served(world, "bob")
    ada.crash(silently=True)
    world.run(LEASE_RECLAIM_S)
    assert not site.door.sessions and not site.door.pool.workers
    site.door.pool._spawn = spawn
    served(world, "eve")


def test_one_failure_skips_nothing_else_in_a_tick(world):
    site, clients = world.sites["a"], [served(world, name) for name in ("ada", "bob")]
    world.is_expected = lambda record: record.msg == "the door met an internal error"
    site.door.sessions[clients[0].stream("a").id].lease.tick = lambda *_: 1 / 0
    for client in clients:
        client.crash(silently=True)
    world.run(LEASE_RECLAIM_S)
    assert not site.door.sessions
