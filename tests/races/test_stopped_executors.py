"""An executor that gives no sign of life is ended after a lease, and no other ever is."""

import pytest

import farpoint as fp
from farpoint.wire.limits import LEASE_S
from tests.simulation.scenes import next_kernel_takes, ones


def executor_of(world, client):
    stream = client.stream("a").id
    return next(each for each in world.sites["a"].executors if stream in each.worker.streams)


def test_its_users_hear_within_a_lease_and_can_reopen(world, ada):
    x, bystander = ones(ada), ones(world.connect("bob"))
    far = ones(ada, "b")
    executor_of(world, ada).pause()
    world.stopped_s = LEASE_S
    began, waiting = world.now, [fp.fetch(x + 1), fp.fetch(x.to(far.device))]
    for each in waiting:
        with pytest.raises(fp.ObjectLost, match="executor of a stopped responding"):
            world.result(each)
    assert LEASE_S - 2 < world.now - began < LEASE_S + 1
    assert [record.msg for record in world.internal_errors] == ["executor stopped responding"]
    ada.session.reopen("a")
    assert (ones(ada).tolist(), bystander.tolist(), far.tolist()) == ([1] * 4,) * 3


def test_a_new_session_avoids_it(world, ada):
    ones(ada)
    ones(bob := world.connect("bob"))
    ones(world.connect("carol"))
    world.pause(min(world.sites["a"].executors, key=lambda each: len(each.worker.streams)), 20)
    world.run(4)
    began = world.now
    ones(world.connect("dan"))
    assert world.now - began < 1
    ones(bob)


def test_a_pause_of_25_s_loses_nothing(world, ada):
    x = ones(ada)
    world.pause(executor_of(world, ada), 25)
    assert (x + 1).tolist() == [2] * 4


def test_a_long_kernel_is_not_taken_for_one(world, ada):
    x = ones(ada)
    next_kernel_takes(world.sites["a"], 10 * LEASE_S)
    assert (x + 1).tolist() == [2] * 4


def test_one_that_computes_without_a_pulse_is_not_taken_for_one(world, ada):
    x = ones(ada)
    executor = executor_of(world, ada)
    world.patch(executor, "is_computing", lambda: True)
    world.pause(executor, 3 * LEASE_S)
    assert (x + 1).tolist() == [2] * 4
