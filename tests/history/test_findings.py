"""The smallest cases of what fault runs have found."""

import contextlib
import gc
import time

import pytest
import torch

import farpoint as fp
from farpoint.site import orders
from tests.races.test_writes import WRITES, save, saved
from tests.simulation.client import Died
from tests.simulation.conftest import ada, world
from tests.simulation.scenes import ones
from tests.simulation.world import World
from tests.system.helpers import MB, start_client, within

__all__ = ["ada", "world"]


@pytest.mark.parametrize("fault", ["reset", "cut"])
def test_reopening_frees_the_old_session_though_its_connection_is_broken(world, ada, fault):
    old = ones(ada)
    ada.session.synchronize()
    if fault == "cut":
        world.cut("ada", "a", 2)
    world.network.reset("ada", "a", 0)
    ada.session.reopen("a")
    assert world.run(5, lambda: not world.sites["a"].door.sessions), f"{old.shape} is still held"
    assert ones(ada).tolist() == [1] * 4
    ada.session.synchronize()


def test_a_save_from_before_a_reopen_cannot_overwrite_a_later_one(world, ada):
    site, elsewhere = ada.site("a"), ones(ada, "b")
    ones(ada).tolist()
    world.cut("a", "b", 1.5)
    late = elsewhere.to(site.device)

    def interrupt():
        raise KeyboardInterrupt

    world.after(0.3, interrupt)
    with pytest.raises(KeyboardInterrupt):
        site.save("weights", {"value": late}, overwrite=True)
    # New connections get through again, but the old one is left in TCP's backoff.
    world.cut("ada", "a", 0.1, backoff_s=10)
    ada.session.reopen(site)
    world.run(0.2)
    site.save("weights", {"value": ones(ada) * 2}, overwrite=True)
    world.run(12)
    assert site.dataset("weights")["value"].tolist() == [2] * 4


def test_a_busy_clients_pointers_in_an_old_cycle_go_within_5_s(cluster, session):
    site = session.sites["site-00"]
    counter = torch.zeros(1, device=site.device)

    def work_and_look():
        counter.add_(1).item()
        return cluster.stats(site.name).bytes < MB

    # Twice, since the first may be collected for reasons that do not last.
    for _ in range(2):
        cycle = [torch.ones(4 * MB, device=site.device)]
        cycle.append(cycle)
        gc.collect()
        assert within(5, lambda: not work_and_look())
        del cycle
        assert within(5, work_and_look)


@pytest.fixture
def own_cluster():
    with fp.LocalCluster(2, rtt_ms=0) as cluster:
        yield cluster


@pytest.mark.parametrize("write", ["save", "delete"])
def test_a_crashed_clients_queued_write_cannot_undo_its_successors_save(own_cluster, write):
    cluster, name = own_cluster, "weights"
    queued = {
        "save": f"site.save({name!r}, {{'value': late}}, overwrite=True)",
        "delete": f"site.delete({name!r})",
    }[write]
    body = f"""
        torch.ones(4, device=site.device).cpu()
        elsewhere = torch.ones(4, device=other[0].device)
        elsewhere.cpu()
        print(flush=True)
        input()
        late = elsewhere.to(site.device) * 1
        print(flush=True)
        {queued}
    """
    with start_client(cluster, body) as client, cluster.connect() as successor:
        try:
            client.stdout.readline()
            cluster.cut("site-00", "site-01")
            print(file=client.stdin, flush=True)
            client.stdout.readline()
            time.sleep(1)
            client.kill()
            site = successor.sites["site-00"]
            site.save(name, {"value": torch.full((4,), 2, device=site.device)}, overwrite=True)
        finally:
            cluster.heal()
        assert not within(4, lambda: site.dataset(name)["value"].tolist() != [2] * 4)


def test_an_executor_that_is_slow_to_hear_of_a_reopen_cannot_overwrite_a_later_save(world, ada):
    site, old = ada.site("a"), ones(ada)
    old.tolist()
    (slow,) = [each for each in world.sites["a"].executors if each.executor.sessions]
    send = slow.send

    def send_the_end_late(order):
        if isinstance(order, orders.End):
            world.after(5, lambda: send(order))
        else:
            send(order)

    def interrupt():
        raise KeyboardInterrupt

    world.sites["a"].disk_s = lambda: 3
    world.after(1, interrupt)
    with pytest.raises(KeyboardInterrupt):
        site.save("weights", {"value": old}, overwrite=True)
    slow.send, world.sites["a"].disk_s = send_the_end_late, lambda: 0.01
    ada.session.reopen(site)
    site.save("weights", {"value": ones(ada) * 2}, overwrite=True)
    world.run(12)
    assert site.dataset("weights")["value"].tolist() == [2] * 4


def test_a_lost_link_keeps_none_of_its_parcels(world, ada):
    sent = ones(ada)
    world.cut("a", "b", 40)
    fp.fetch(sent.to(ada.device("b")))
    world.run(1)
    # The link is in a reference cycle, and a quiet door's collector may never run.
    (link,) = world.sites["a"].door.peers._links["b"]
    assert link.undelivered
    world.run(30)
    assert link.caller.is_ended
    assert not link.undelivered


@pytest.mark.parametrize("dies", [True, False])
@pytest.mark.parametrize("write", WRITES)
def test_a_second_attempt_that_is_held_back_too_cannot_undo_a_later_save(world, ada, write, dies):
    save(ada, 1)
    x, successor = ones(ada), world.connect("ada#2")
    ones(successor)
    answered = ada.site("a")._last_write

    def cut_once_refused():
        if ada.site("a")._last_write == answered:
            return world.after(0.0005, cut_once_refused)
        world.cut("ada", "a", 5)
        return world.after(0.5, lambda: dies and ada.crash(silently=True))

    world.cut("ada", "a", 4)
    world.after(2, lambda: save(successor, 2))
    world.after(4, cut_once_refused)
    with contextlib.suppress(Died, fp.OperationFailed):
        WRITES[write](ada.site("a"), x)
    world.run(10)
    assert saved(successor) == 2


@pytest.mark.parametrize("first_healed", ["ada", "ada#2"])
def test_of_two_saves_behind_cuts_the_one_issued_later_stays(world, ada, first_healed):
    save(ada, 1)
    x, successor = ones(ada), world.connect("ada#2")
    y = ones(successor) * 2
    world.run(1)
    for name in ("ada", "ada#2"):
        world.cut(name, "a", 8 if name == first_healed else 9)
    world.after(4, lambda: successor.site("a").save("w", {"x": y}, overwrite=True))
    with contextlib.suppress(fp.OperationFailed):
        WRITES["save"](ada.site("a"), x)
    world.run(10)
    assert saved(successor) == 2


@pytest.mark.parametrize("cut_after_s", [0, 0.01, 0.02, 0.03, 0.05])
def test_a_cut_never_makes_a_save_look_older_than_the_one_before(world, ada, cut_after_s):
    x, other = ones(ada), world.connect("ada#2")
    save(other, 2)
    world.after(cut_after_s, lambda: world.cut("a", "ada", 20, one_way=True))
    WRITES["save"](ada.site("a"), x)
    assert saved(ada) == 1


def test_a_parcel_for_a_session_that_a_restart_ended_is_gone_after_close():
    with World(memory_bytes=4 * MB, session_memory_bytes=4 * MB) as world:
        ada, bob, site = world.connect("ada"), world.connect("bob"), world.sites["b"]
        sent = ones(ada, "a", MB // 2)
        ones(ada, "a").to(ada.device("b")).tolist()
        world.cut("a", "b", 2)
        sent.to(ada.device("b"))
        world.run(0.5)
        site.crash()
        site.start()
        world.run(4)
        ada.session.close()
        assert not site.door.parking.size_bytes and not site.door.sessions
        ones(bob, "b", 3 * MB // 4)


@pytest.mark.parametrize("phase_s", [0.1, 0.2, 0.3, 0.4, 0.5])
def test_old_beats_and_a_reset_at_the_end_of_a_25_s_cut_cost_no_lease(world, ada, phase_s):
    x = ones(ada)
    world.run(phase_s)
    world.cut("ada", "a", 25)
    world.run(2.2)
    world.network.reset("ada", "a", 150)
    world.run(30)
    assert x.tolist() == [1] * 4


def test_a_generators_states_count_against_the_quota():
    with World(session_memory_bytes=MB) as world:
        device = world.connect("ada").device("a")
        states = [torch.get_device_module(device).get_rng_state(device) for _ in range(300)]
        with pytest.raises(fp.QuotaExceeded):
            states[-1].cpu()
        assert states[0].cpu().any()
