import contextlib
import time

import pytest
import torch

import farpoint as fp
from farpoint.wire import frames
from farpoint.wire import instructions as ins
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


def test_a_save_just_after_waking_is_dated_by_a_clock_that_ran_during_the_sleep(monkeypatch):
    read, slept_s, dates = time.clock_gettime, [0.0], []
    encode = frames.raw

    def clock_gettime(clock):
        return read(clock) + slept_s[0] * (clock == time.CLOCK_BOOTTIME)

    def note_dates(message):
        listed = message if isinstance(message, list) else []
        dates.extend(each.began_at for each in listed if isinstance(each, ins.Save))
        return encode(message)

    monkeypatch.setattr(time, "clock_gettime", clock_gettime)
    monkeypatch.setattr(frames, "raw", note_dates)
    with fp.LocalCluster(sites=1, rtt_ms=0) as cluster, cluster.connect() as session:
        site = session.sites["site-00"]
        fields = {"x": torch.ones(4, device=site.device)}
        site.save("before", fields)
        slept_s[0] = 20.0
        site.save("after", fields)
    assert dates[-1] - dates[0] > 19
