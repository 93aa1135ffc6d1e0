"""A researcher's sessions share their credit, so a pause costs them only time."""

import pytest
import torch

from farpoint.site.door import holdings
from farpoint.wire import limits
from farpoint.wire.limits import CREDIT_BYTES, KIB, MIB
from tests.simulation.run import run_seed
from tests.simulation.scenes import ones
from tests.simulation.world import World

SESSIONS = 6


@pytest.fixture
def world():
    """The bound is scaled down to 4 MiB. Each session stays far within its quota."""
    with World(memory_bytes=8 * MIB) as world:
        world.patch(holdings, "_BYTES_MIN", 0)
        yield world


def connected(world):
    clients = [world.connect(f"ada#{number}") for number in range(SESSIONS)]
    for client in clients:
        ones(client, "a"), ones(client, "b")
    return clients


def test_a_researchers_sessions_all_outlive_a_peers_pause(world):
    clients = connected(world)
    world.pause(world.sites["b"].process, 6)
    moved = []
    for client in clients:
        value = ones(client, "a", MIB // 16)
        moved.append([value.to(client.device("b")).sum() for _ in range(4)])
    world.run(7)
    assert [sum(each).item() for each in moved] == [MIB // 4] * SESSIONS


def test_uploads_behind_transfers_from_a_paused_peer_wait(world):
    clients = connected(world)
    awaited = [ones(client, "b") for client in clients]
    world.run(1)
    world.pause(world.sites["b"].process, 6)
    totals = [each.to(it.device("a")).sum() for it, each in zip(clients, awaited, strict=True)]
    for _ in range(16):
        for total, client in zip(totals, clients, strict=True):
            total += torch.ones(16 * KIB).to(client.device("a")).sum()
        world.run(0.1)
    assert [each.item() for each in totals] == [4 + 256 * KIB] * SESSIONS


def test_credit_comes_back_when_the_other_sessions_close():
    with World(memory_bytes=8 * MIB) as world:
        door = world.sites["a"].door
        first, *others = connected(world)
        assert {each.credit_bytes for each in door.sessions.values()} == {CREDIT_BYTES // 2}
        for client in others:
            client.session.close()
        world.run(1)
        assert [each.credit_bytes for each in door.sessions.values()] == [CREDIT_BYTES]
        assert ones(first, "a").sum().item() == 4


@pytest.mark.parametrize("seed", range(7000, 7012))
def test_programs_under_faults_give_right_values_with_little_credit(seed, monkeypatch):
    """A batch counts for more than this, so each is sent only when the last has run."""
    monkeypatch.setattr(holdings, "CREDIT_BYTES", 400)
    monkeypatch.setattr(limits, "FIRST_CREDIT_BYTES", 1)
    assert run_seed(seed)
