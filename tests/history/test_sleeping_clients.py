import contextlib

import pytest

import farpoint as fp
from tests.races.test_writes import WRITES, save, saved
from tests.simulation import client
from tests.simulation.scenes import ones
from tests.simulation.world import World


@pytest.mark.parametrize("clock_stops", [False, True])
@pytest.mark.parametrize("write", WRITES)
def test_a_client_whose_machine_slept_cannot_undo_a_later_save(monkeypatch, write, clock_stops):
    """CLOCK_MONOTONIC stands still while a machine is suspended."""
    slept, init = [0.0], client.Session.__init__

    def with_own_clock(self, loop, sites):
        if loop.name == "ada":
            real = loop.now
            loop.now = lambda: real() - slept[0]
        init(self, loop, sites)

    monkeypatch.setattr(client.Session, "__init__", with_own_clock)
    with World() as world:
        ada = world.connect("ada")
        save(ada, 1)
        x, successor = ones(ada), world.connect("ada#2")
        world.cut("ada", "a", 10.5)
        world.after(10.4, lambda: world.network.reset("ada", "a", 0))
        world.after(0.3, lambda: world.pause(ada, 10))
        world.after(10.2, lambda: slept.__setitem__(0, 10.0 * clock_stops))
        world.after(5, lambda: save(successor, 2))
        with contextlib.suppress(fp.OperationFailed):
            WRITES[write](ada.site("a"), x)
        assert saved(successor) == 2
