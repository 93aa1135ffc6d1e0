"""Sessions within their own quotas take turns at a site that cannot hold all their peaks."""

import random

import pytest
import torch

import farpoint as fp
from farpoint.site.memory.reservations import BUSY_PATIENCE_S, PATIENCE_S
from farpoint.wire.limits import KIB, MIB
from tests.simulation.scenes import next_kernel_takes, ones
from tests.simulation.world import World

UNIT = 64 * KIB // 4
"""Elements in 64 KiB."""


def step(x, depth):
    """Holds `depth` tensors like `x` at its peak, as a forward pass does, and then none."""
    kept = [x]
    for _ in range(depth):
        kept.append(kept[-1] + 1)
    total = kept.pop()[0].clone()
    while len(kept) > 1:
        total = total + kept.pop()[0]
    return total


def value_of_step(depth):
    return sum(range(2, depth + 2))


def watched(world, site):
    """Fails if the site ever holds more than its quota."""

    def check(executor):
        held = sum(session.heap.used_bytes() for session in site.sessions.values())
        assert held <= site.config.memory_bytes

    world.observers.append(check)
    return site


@pytest.mark.parametrize("seed", range(12))
def test_sessions_whose_steps_fit_one_at_a_time_all_finish(seed):
    chance = random.Random(seed)
    executors, depth = chance.choice((1, 2, 4)), chance.choice((8, 12))
    # Twelve sessions rest on 12 units, and their steps together need over 100 more.
    settings = {"memory_bytes": 40 * 64 * KIB, "session_memory_bytes": MIB}
    with World(seed, sites=1, executors_max=executors, **settings) as world:
        site = watched(world, world.sites["a"])
        inputs = [ones(world.connect(f"ada#{at}"), elements=UNIT) for at in range(12)]
        site.kernel_s = lambda: chance.uniform(0.002, 0.02)
        results = [fp.fetch(step(x, depth)) for _ in range(3) for x in inputs]
        assert {world.result(each).item() for each in results} == {value_of_step(depth)}


def test_a_large_step_is_not_starved_by_a_stream_of_smaller_ones():
    with World(
        sites=1, executors_max=1, memory_bytes=2 * MIB, session_memory_bytes=2 * MIB
    ) as world:
        site = watched(world, world.sites["a"])
        *others, own = [ones(world.connect(f"ada#{at}"), elements=UNIT) for at in range(6)]
        site.kernel_s = lambda: 0.005
        busy = [fp.fetch(step(x, 6)) for _ in range(20) for x in others]
        world.run(0.5)
        assert world.result(fp.fetch(own.repeat(24)[-1].clone())).item() == 1
        assert sum(each.done() for each in busy) < len(busy) / 2
        assert {world.result(each).item() for each in busy} == {value_of_step(6)}


@pytest.fixture
def crowded():
    """Ada holds three quarters of the site."""
    with World(memory_bytes=MIB, session_memory_bytes=MIB) as world:
        ada, bob = world.connect("ada"), world.connect("bob")
        yield world, ada, [ones(ada, elements=12 * UNIT)], ones(bob)


@pytest.mark.parametrize("way", ["call", "upload", "transfer", "adoption", "strided fetch"])
def test_a_session_waits_for_room_that_another_frees(crowded, way):
    world, _, held, small = crowded
    bob, count = world.clients[1], 6 * UNIT
    source = ones(bob, "b", count)
    if way == "adoption":
        held.clear()
        token = fp.share(ones(world.connect("bob#2"), elements=4 * UNIT), lifetime_s=20)
        held.append(ones(world.clients[0], elements=9 * UNIT))
        count = 4 * UNIT
    began = world.now
    world.after(4, held.clear)
    large = {
        "call": lambda: small[:1].repeat(count),
        "upload": lambda: torch.ones(count).to(small.device),
        "transfer": lambda: source.to(small.device),
        "adoption": lambda: bob.session.adopt(token),
        "strided fetch": lambda: small[:1].expand(count),
    }[way]
    if way == "transfer":
        world.run(3.5)
        count, source = 3 * UNIT + UNIT // 2, source[: 3 * UNIT + UNIT // 2]
    assert large().cpu().sum().item() == count
    assert way == "transfer" or 4 < world.now - began < 6


def test_a_session_waits_out_a_kernel_that_is_longer_than_any_patience():
    with World(memory_bytes=MIB, session_memory_bytes=MIB) as world:
        one, other = ones(world.connect("ada")), ones(world.connect("bob"))
        world.run(1)
        next_kernel_takes(world.sites["a"], 3 * BUSY_PATIENCE_S)
        second = []
        world.after(1, lambda: second.append(fp.fetch(other.repeat(3 * UNIT).sum())))
        assert one.repeat(3 * UNIT).sum().item() == 12 * UNIT
        assert world.result(second[0]).item() == 12 * UNIT


def test_room_that_cannot_come_is_refused_in_time_and_holds_up_nobody(crowded):
    world, _, held, small = crowded
    began = world.now
    refused = [fp.fetch(small.repeat(2 * UNIT)) for _ in range(20)]
    world.run(1)
    assert (held[0][: 2 * UNIT] + 1).sum().item() == 4 * UNIT
    assert world.now - began < 2
    for each in refused:
        with pytest.raises(fp.QuotaExceeded, match="no room is coming free"):
            world.result(each)
    assert PATIENCE_S < world.now - began < PATIENCE_S + 1
    assert small.tolist() == [1] * 4


def test_of_two_that_wait_for_each_other_only_one_is_refused():
    with World(memory_bytes=MIB, session_memory_bytes=MIB) as world:
        held = [ones(world.connect(name), elements=6 * UNIT) for name in ("ada", "bob")]
        world.run(1)
        results = [fp.fetch((x + 1)[0].clone()) for x in held]
        held.clear()
        world.wait(lambda: all(each.done() for each in results))
        failures = [type(each.exception()) for each in results]
        assert sorted(failures, key=str) == sorted([fp.QuotaExceeded, type(None)], key=str)


@pytest.mark.parametrize("end", ["close", "executor crash"])
def test_a_session_that_ends_while_it_waits_leaves_the_queue(crowded, end):
    world, _, _, small = crowded
    site, bob = world.sites["a"], world.clients[1]
    kept = small.repeat(2 * UNIT)
    assert world.run(1, lambda: any(site.ledger.shortfalls))
    executor = next(ex for ex in site.executors if bob.stream("a").id in ex.worker.streams)
    bob.session.close() if end == "close" else executor.exit()
    assert world.run(1, lambda: not any(site.ledger.shortfalls))
    del kept


def test_a_waiting_session_whose_executor_stops_holds_up_nobody_for_long(crowded):
    world, ada, held, small = crowded
    stream = world.clients[1].stream("a").id
    waiting = fp.fetch(small.repeat(2 * UNIT).sum())
    world.run(1)
    world.pause(next(ex for ex in world.sites["a"].executors if stream in ex.worker.streams), 20)
    held.clear()
    began = world.now
    ones(ada, elements=4 * UNIT)
    assert world.now - began < 5
    assert world.result(waiting).item() == 8 * UNIT


def test_shares_of_closed_sessions_count_against_their_researcher():
    with World(memory_bytes=8 * MIB, session_memory_bytes=MIB) as world:
        for name in ("ada", "ada#2"):
            fp.share(ones(client := world.connect(name), elements=6 * UNIT), lifetime_s=20)
            client.session.close()
        x = ones(world.connect("ada#3"), elements=6 * UNIT)
        with pytest.raises(fp.QuotaExceeded, match="closed sessions included"):
            fp.share(x)
        assert fp.share(ones(world.connect("bob"), elements=6 * UNIT))
        world.run(22)
        assert fp.share(x)


def test_a_waiter_outlasts_a_step_that_levels_off_in_a_long_kernel(crowded):
    world, _, held, small = crowded
    world.run(3)
    next_kernel_takes(world.sites["a"], 3 * BUSY_PATIENCE_S)
    waiting = []
    world.after(1, lambda: waiting.append(fp.fetch(small.repeat(2 * UNIT).sum())))
    assert held[0].sum().item() == 12 * UNIT
    world.after(1, held.clear)
    assert world.result(waiting[0]).item() == 8 * UNIT


def test_a_waiter_is_refused_in_time_beside_a_session_that_works_and_frees_nothing(crowded):
    world, _, held, small = crowded
    world.sites["a"].kernel_s = lambda: 0.3
    began, waiting = world.now, fp.fetch(small.repeat(2 * UNIT).sum())
    while not waiting.done() and world.now - began < BUSY_PATIENCE_S + 3:
        held[0].sum().item()
    assert waiting.done() and isinstance(waiting.exception(), fp.QuotaExceeded)


def test_small_steps_do_not_keep_the_last_of_the_room_from_a_waiter():
    with World(
        sites=1, executors_max=8, memory_bytes=4 * MIB, session_memory_bytes=4 * MIB
    ) as world:
        lights = [ones(world.connect(f"light{at}"), elements=2 * KIB) for at in range(6)]
        device, is_over = world.connect("bob").device("a"), False

        def keep_stepping(x):
            if not is_over:
                fp.fetch((x + 1).sum())
                world.after(0.02, lambda: keep_stepping(x))

        for at, x in enumerate(lights):
            world.after(at * 0.003, lambda x=x: keep_stepping(x))
        world.run(2)
        waiting = fp.fetch(torch.ones((4 * MIB - 6 * 8 * KIB - 4 * KIB) // 4, device=device)[-1])
        world.run(5, waiting.done)
        is_over = True
        assert waiting.done() and waiting.result().item() == 1


@pytest.mark.parametrize("waits_for_room", [False, True])
def test_a_transfer_that_comes_early_needs_its_room_only_once(waits_for_room):
    with World(memory_bytes=MIB, session_memory_bytes=MIB) as world:
        ada, bob = world.connect("ada"), world.connect("bob")
        held, small, source = ones(ada, elements=6 * UNIT), ones(bob), ones(bob, "b", 7 * UNIT)
        world.run(3)
        copies = []
        if waits_for_room:
            # The other's step has claimed the room, and is in a long kernel.
            next_kernel_takes(world.sites["a"], 3)
            world.after(0.5, lambda: copies.append(source.to(small.device)))
            held[: 2 * UNIT].cumsum(0).sum().item()
        else:
            next_kernel_takes(world.sites["a"], 3)
            small.add_(1)
            copies.append(source.to(small.device))
        assert copies[0].sum().item() == 7 * UNIT
        del held
