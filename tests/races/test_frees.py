"""Races between a free and something else."""

import copy
import gc
import pickle
import sys
import time

import pytest
import torch

import farpoint as fp
from farpoint.client.pointer import location_of
from farpoint.client.transport.stream import Stream
from tests.simulation.checkers import RECLAIM_S
from tests.simulation.scenes import ones


def id_of(pointer):
    return location_of(pointer)[0].id


def test_race_01_a_free_that_goes_round_a_stalled_stream_does_not_overtake_a_use(world, ada):
    used, unused, remote = ones(ada), ones(ada), ones(ada, "b")
    used_id, unused_id = id_of(used), id_of(unused)
    world.cut("a", "b", 20)
    result = remote.to(used.device) * 2 + used
    del used, unused
    world.run(10)
    cells = world.sites["a"].sessions[ada.stream("a").id].heap.cells
    assert (used_id in cells, unused_id in cells) == (True, False)
    assert result.tolist() == [3] * 4


def test_race_01_a_transfer_outlives_the_free_of_its_source(world, ada):
    source = ones(ada)
    world.cut("a", "b", 10)
    arriving = source.to(ada.device("b"))
    del source
    world.run(RECLAIM_S)
    assert world.sites["a"].objects == 0
    assert arriving.tolist() == [1] * 4


def test_race_02_a_late_free_finds_no_reused_id(world, ada):
    ids = [id_of(ones(ada)) for _ in range(20)]
    ada.session.reopen("a")
    first = ones(ada)
    world.cut("ada", "a", 5)
    ids.append(id_of(first))
    del first
    equal = torch.ones(4).to(ada.device("a"))
    ids.append(id_of(equal))
    world.run(10)
    assert ids == sorted(set(ids))
    assert (equal.tolist(), world.sites["a"].objects) == ([1] * 4, 1)


def test_race_03_two_pointers_send_one_free_when_both_are_gone(world, ada):
    x = ones(ada)
    aliases = [x, x.add_(1), x[1:], x.detach(), copy.copy(x), x.to(x.device)]
    assert pickle.loads(pickle.dumps(x)).device.type == "cpu"
    del x
    while aliases:
        world.run(1)
        assert (aliases.pop(0)[-1].item(), world.sites["a"].objects) == (2, 1)
    world.run(1)
    assert world.sites["a"].objects == 0


def test_race_04_a_finalizer_may_run_inside_the_send_path(world, ada):
    total = ones(ada)

    class Cycle:
        def __init__(self):
            self.me, self.pointer = self, total * 2

        def __del__(self):
            total.add_(1)

    def flush_after_collecting(stream, flush=Stream.flush):
        gc.collect(0)
        flush(stream)

    world.patch(Stream, "flush", flush_after_collecting)
    world.callback(gc.enable)
    gc.disable()
    for _ in range(10):
        Cycle()
        ada.session.synchronize()
    world.run(1)
    assert (total.tolist(), world.sites["a"].objects) == ([11] * 4, 1)


def _object_in_a_cycle(pointer, at_the_end):
    class Cycle:
        def __del__(self):
            at_the_end(self.pointer)

    cycle = Cycle()
    cycle.me, cycle.pointer = cycle, pointer


def _generator_in_a_cycle(pointer, at_the_end):
    def run(cycle):
        try:
            yield
        finally:
            at_the_end(pointer)

    cycle = []
    cycle.append(run(cycle))
    next(cycle[0])


@pytest.mark.parametrize("abandon", [_object_in_a_cycle, _generator_in_a_cycle])
def test_race_04_a_finalizer_may_use_or_keep_a_pointer_of_its_own_cycle(world, ada, abandon):
    total, kept = ones(ada), []
    abandon(ones(ada) * 2, total.add_)
    abandon(ones(ada) * 5, kept.append)
    gc.collect()
    world.run(RECLAIM_S)
    assert (total.tolist(), kept[0].tolist()) == ([3] * 4, [5] * 4)
    kept.clear()
    gc.collect()
    assert world.run(RECLAIM_S, lambda: world.sites["a"].objects == 1)


def test_race_05_an_idle_client_sends_its_buffered_frees(world, ada):
    x = ones(ada)
    world.run(10)
    del x
    assert world.run(RECLAIM_S, lambda: world.sites["a"].objects == 0)


def test_race_05_a_stored_error_keeps_no_pointer_alive(world, ada):
    def fail():
        x = ones(ada).index_select(0, torch.tensor([9]).to(ada.device("a")))
        future = fp.fetch(x)
        with pytest.raises(fp.OperationFailed):
            world.result(future)
        return future

    world.callback(gc.enable)
    gc.disable()
    kept = fail()
    assert kept.done()
    assert world.run(RECLAIM_S, lambda: world.sites["a"].objects == 0)


def test_race_05_a_pointer_in_a_cycle_is_freed_on_real_processes(cluster, session):
    cycle = [torch.ones(4, device=session.sites["site-00"].device)]
    cycle.append(cycle)
    session.synchronize()
    gc.collect()
    assert cluster.stats("site-00").objects == 1
    del cycle
    deadline = time.monotonic() + RECLAIM_S
    while cluster.stats("site-00").objects and time.monotonic() < deadline:
        time.sleep(0.05)
    assert cluster.stats("site-00").objects == 0


def test_race_06_a_free_never_reaches_another_session(world, ada):
    old, other = ones(ada), ones(world.connect("ada#2"))
    assert id_of(old) == id_of(other)
    ada.session.reopen("a")
    new = ones(ada)
    with pytest.raises(fp.ObjectLost):
        old + new
    del old
    world.run(RECLAIM_S)
    assert (new.tolist(), other.tolist(), world.sites["a"].objects) == ([1] * 4, [1] * 4, 2)


def test_race_07_a_reference_in_transit_survives_its_sender(world, ada):
    x = ones(ada)
    token = fp.share(x, to="bob", lifetime_s=60)
    x.add_(5)
    del x
    ada.crash()
    assert world.run(30, lambda: not world.sites["a"].sessions)
    assert world.connect("bob").session.adopt(token).tolist() == [1] * 4


def test_race_08_a_release_that_comes_before_its_acquire_waits_for_it(world, ada):
    """Ctrl-C ends the wait for an adoption, so its free is issued while the site still works."""
    token = fp.share(ones(ada))
    world.sites["a"].disk_s = lambda: 4.0
    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(ada, "wait", _interrupt)
        ada.session.adopt(token)
    world.after(2.5, lambda: world.network.reset("ada", "a", 0))
    ada.session.synchronize()
    assert world.run(RECLAIM_S, lambda: world.sites["a"].objects == 0)
    assert ada.session.adopt(token).tolist() == [1] * 4


def _interrupt(*_):
    raise KeyboardInterrupt


def test_race_09_a_release_that_crosses_a_new_grant_takes_only_its_own(world, ada):
    token = fp.share(ones(ada))
    other = world.connect("ada#2")
    held = [other.session.adopt(token).add_(1)]
    world.sites["a"].disk_s = lambda: 3.0
    world.after(0.01, held.clear)
    again = other.session.adopt(token)
    world.run(RECLAIM_S)
    assert (again.tolist(), world.sites["a"].objects) == ([1] * 4, 1)


@pytest.mark.parametrize("close_at_s", [27.0 + 0.125 * step for step in range(10)])
@pytest.mark.parametrize("executor_dies", [False, True])
def test_race_10_release_close_expiry_and_a_crash_clean_up_once(
    world, ada, close_at_s, executor_dies
):
    site = world.sites["a"]
    held, bystander = [ones(ada), ones(ada)], ones(world.connect("bob"))
    executor = next(ex for ex in site.executors if ada.stream("a").id in ex.worker.streams)
    world.cut("ada", "a", close_at_s, one_way=True)
    world.run(close_at_s - 1)
    held.pop()
    if executor_dies:
        world.after(1 + 0.021, executor.kill)
    ada.session.close()
    world.run(3)
    assert (bystander.tolist(), site.objects, site.reserved_bytes) == ([1] * 4, 1, 16)
    assert len(site.door.sessions) == 1


def test_the_table_of_objects_shrinks_when_most_are_dropped(world, ada):
    one = torch.ones(1, device=ada.device("a"))
    many = [one + 1 for _ in range(30_000)]
    kept = many[-1] + 1
    ada.session.synchronize()
    (cells,) = (session.heap.cells for session in world.sites["a"].sessions.values())
    full_bytes = sys.getsizeof(cells)
    del many
    world.run(RECLAIM_S)
    assert sys.getsizeof(cells) < full_bytes // 100
    assert (one.item(), kept.item()) == (1, 3)
