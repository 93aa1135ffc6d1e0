"""How a site shares its cores among researchers."""

import pytest

from tests.simulation.cores import Machine
from tests.simulation.scenes import ones
from tests.simulation.world import World

SETTLING_S = 15


def settled(machine, duration_s=20):
    machine.run(SETTLING_S)
    for job in machine.jobs:
        del job.finished_at[:-1]
    return machine.run(duration_s)


@pytest.mark.parametrize("usable", [4, 2.5])
def test_each_gets_an_equal_share_of_full_cores_whatever_a_step_costs(usable):
    machine = Machine(4, usable)
    for cost_s in (0.002, 0.01, 0.04, 0.5):
        machine.crowd(10, cost_s)
    used = settled(machine, 40)
    assert min(used.values()) > 0.8 * usable / 40
    assert sum(used.values()) > 0.97 * usable


def test_those_who_often_wait_for_means_neither_gain_nor_stall():
    machine = Machine(2, 1.5)
    for burst in (1, 3, 10, 100):
        machine.crowd(10, 0.004, pause_s=0.08, burst=burst)
    used = settled(machine)
    assert min(used.values()) > 0.85 * 1.5 / 40
    assert max(job.longest_gap_s for job in machine.jobs) < 1.5


@pytest.mark.parametrize("cost_s", [0.004, 0.3])
@pytest.mark.parametrize("others", [1, 10])
def test_ten_sessions_get_no_more_than_one(others, cost_s):
    machine = Machine(2)
    many = [machine.add("ada", cost_s) for _ in range(10)]
    single = machine.crowd(others, cost_s)
    used = settled(machine, 40)
    assert sum(map(used.get, many)) < 1.2 * min(map(used.get, single))


def test_idle_sessions_cost_their_researcher_nothing():
    machine = Machine(2)
    for _ in range(9):
        machine.add("ada", 0.002, pause_s=1)
    busy, others = machine.add("ada", 0.01), machine.crowd(9, 0.01)
    used = settled(machine)
    assert used[busy] > 0.85 * used[others[0]]


def test_one_researcher_alone_may_use_every_core():
    machine = Machine(4)
    for _ in range(6):
        machine.add("ada", 0.01)
    assert sum(settled(machine, 5).values()) > 3.9


def test_what_others_leave_goes_first_to_the_fewest_steps_a_second():
    machine = Machine(2)
    machine.crowd(16, 0.002, pause_s=1)
    quick, slow = machine.crowd(2, 0.002), machine.crowd(2, 0.04)
    used = settled(machine)
    assert all(0.1 <= used[job] < 0.15 for job in quick)
    assert all(used[job] > 0.8 for job in slow)


def test_the_slowest_get_more_of_a_full_site_even_if_they_often_wait_for_means():
    machine = Machine(2)
    quick, slow = machine.crowd(58, 0.004), machine.crowd(2, 0.04, pause_s=0.15)
    machine.crowd(2, 0.002, pause_s=3)
    used = settled(machine)
    assert all(used[job] > 2.5 * 2 / 62 for job in slow)
    assert all(used[job] > 0.85 * 2 / 62 for job in quick)


def test_time_spent_waiting_for_a_mean_is_made_up_afterwards():
    machine = Machine(2)
    others, waiter = machine.crowd(19, 0.01), machine.add("ada", 0.01, pause_s=0.6, burst=10)
    used = settled(machine)
    assert used[waiter] > 0.9 * used[others[5]]


def test_a_light_researcher_never_queues():
    machine = Machine(2)
    machine.crowd(3, 5.0)
    machine.crowd(30, 0.02)
    light = machine.add("ada", 0.0005, pause_s=0.05)
    settled(machine)
    assert light.longest_gap_s < 0.05 + 0.02


def test_one_dear_step_does_not_starve_its_session():
    machine = Machine(2)
    machine.crowd(49, 0.01)
    compiling = machine.add("ada", *[0.01] * 80, 0.3, 0.01)
    settled(machine)
    assert compiling.cpu_s > 1.2 and compiling.longest_gap_s < 3


def test_a_stampede_starts_soon_and_stalls_nobody():
    machine = Machine(4)
    early = machine.crowd(60, 0.01)
    settled(machine, 1)
    late = machine.crowd(30, 0.15, 0.05, 0.2, 0.05, 0.01)
    machine.run(8)
    assert min(len(job.finished_at) for job in late) >= 5
    assert max(job.longest_gap_s for job in early) < 3


def test_a_session_inherits_no_debt_with_a_used_executor():
    machine = Machine(1)
    machine.crowd(20, 0.01)
    job = machine.add("ada", 4.0, 0.01)
    while not job.finished_at:
        machine.run(0.1)
    job.researcher = "bob"
    job.queue.start_afresh()
    machine.run(3)
    assert len(job.finished_at) > 5


def test_stopped_executors_hold_up_nobody():
    machine = Machine(1)
    stopped, working = machine.crowd(5, 0.01), machine.add("ada", 0.01)
    machine.run(3)
    for job in stopped:
        job.is_stopped = True
    assert settled(machine, 5)[working] > 0.95


def activity(client):
    return client.session.sites["a"].activity()


def test_each_session_has_an_executor_however_small_the_quota():
    with World(sites=1, executors_max=1, memory_bytes=200 << 20) as world:
        pointers = [ones(world.connect(f"ada#{number}")) for number in range(6)]
        assert [each.tolist() for each in pointers] == [[1] * 4] * 6
        assert [len(each.executor.sessions) for each in world.sites["a"].executors] == [1] * 6


def test_a_researcher_sees_their_use_and_what_they_wait_for():
    with World() as world:
        ada, other = world.connect("ada"), world.connect("ada#2")
        x, remote = ones(other), ones(ada, "b")
        before = activity(ada)
        world.sites["a"].kernel_s = lambda: 0.5
        x.add_(1).add_(1)
        world.cut("a", "b", 4)
        assert remote.to(ada.device("a")).tolist() == [1] * 4
        world.run(2)
        added = activity(ada).since(before)
        assert added.cpu_s == pytest.approx(1.0)
        assert 3 < added.transfer_wait_s < added.at_s
        assert added.disk_wait_s == added.memory_wait_s == 0
        assert activity(world.connect("bob")).cpu_s == 0
