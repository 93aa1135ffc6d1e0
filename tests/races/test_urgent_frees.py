"""An urgent free names its last use, so it needs no word from the site, and is never early."""

import pytest
import torch

from farpoint.wire.limits import MIB
from tests.simulation.checkers import RECLAIM_S
from tests.simulation.scenes import ones
from tests.simulation.world import World


@pytest.fixture
def world():
    with World(sites=3) as world:
        yield world


@pytest.mark.parametrize("last_use_waits", [False, True])
def test_a_free_in_a_stalled_stream_applies_though_no_reply_comes_back(world, ada, last_use_waits):
    site, dropped, remote = world.sites["a"], ones(ada), ones(ada, "b")
    ada.session.synchronize()
    world.patch(ada.stream("a"), "_executed", lambda position: None)
    world.cut("a", "b", 3 if last_use_waits else 0.01)
    first = remote.to(ada.device("a"))
    result = first + dropped
    world.run(0.5)
    world.cut("a", "c", 20)
    stalled = ones(ada, "c").to(ada.device("a")) + 1
    (cells,) = (session.heap.cells for session in site.sessions.values())
    key = min(cells)
    del dropped
    if last_use_waits:
        world.run(2.25)
        assert key in cells
    world.run(RECLAIM_S - 2.25 * last_use_waits)
    assert key not in cells
    assert (result.tolist(), stalled.tolist()) == ([2] * 4, [2] * 4)


@pytest.mark.parametrize("thin_bytes_s", [1e6, 125e3, 10e3])
def test_a_free_passes_a_full_window_on_a_link_that_turns_thin(world, ada, thin_bytes_s):
    rates, link = world.network.bytes_per_s, frozenset(("ada", "a"))
    rates[link], dropped = 12.5e6, ones(ada)
    ada.session.synchronize()
    (cells,) = (session.heap.cells for session in world.sites["a"].sessions.values())
    (key,), local = cells, torch.arange(7 * MIB, dtype=torch.int32)
    uploaded = local.to(dropped.device)
    world.run(1.5)
    rates[link] = thin_bytes_s
    world.run(0.3)
    del dropped
    assert world.run(RECLAIM_S, lambda: key not in cells)
    del rates[link]
    assert torch.equal(uploaded.cpu(), local)
