"""One thread completes all of a session's futures, so no callback or failure may stop it."""

import concurrent.futures
import queue
import sys
import time

import pytest
import torch

import farpoint as fp
from farpoint.client.transport import loop
from farpoint.client.transport.stream import Stream
from farpoint.wire import tensors

PATIENCE_S = 20


@pytest.fixture(scope="module")
def distant_cluster():
    """Far enough away that a callback is added before its future is done."""
    with fp.LocalCluster(sites=1, rtt_ms=300) as cluster:
        yield cluster


@pytest.fixture
def ones(distant_cluster):
    with distant_cluster.connect() as session:
        yield torch.ones(2, device=session.sites["site-00"].device)


def test_a_callback_may_wait_for_another_future(ones):
    seen = queue.SimpleQueue()
    fp.fetch(ones).add_done_callback(lambda _: seen.put(fp.fetch(ones * 3).result()))
    assert seen.get(timeout=PATIENCE_S).tolist() == [3, 3]
    assert fp.fetch(ones * 2).result(PATIENCE_S).tolist() == [2, 2]


def test_a_callback_that_exits_does_not_stop_later_futures(ones):
    first = fp.fetch(ones)
    first.add_done_callback(lambda _: sys.exit("the loss is NaN"))
    first.result(PATIENCE_S)
    assert fp.fetch(ones * 2).result(PATIENCE_S).tolist() == [2, 2]


def test_a_value_with_no_room_at_the_client_fails_its_own_future_only(ones, monkeypatch):
    def no_room(*_):
        raise MemoryError

    with monkeypatch.context() as patch:
        patch.setattr(tensors, "from_bytes", no_room)
        with pytest.raises(fp.OperationFailed, match="MemoryError"):
            fp.fetch(ones).result(PATIENCE_S)
    assert fp.fetch(ones * 2).result(PATIENCE_S).tolist() == [2, 2]


@pytest.mark.parametrize("bug", [KeyError, OSError, SystemExit])
@pytest.mark.parametrize("where", ["add", "message"])
def test_a_bug_on_the_io_thread_fails_every_future_and_wait(
    distant_cluster, monkeypatch, where, bug
):
    def fail(*_):
        raise bug("planted")

    session = distant_cluster.connect()
    ones = torch.ones(2, device=session.sites["site-00"].device)
    session.synchronize()
    called_back = queue.SimpleQueue()
    # Sent before the bug, and not held by this test: only its callback can tell.
    fp.fetch(ones).add_done_callback(called_back.put)
    pending = [fp.fetch(ones), session.mark()]
    time.sleep(0.05)
    monkeypatch.setattr(Stream, where, fail)
    pending.append(fp.fetch(ones))
    assert not concurrent.futures.wait(pending, PATIENCE_S).not_done
    for future in (*pending, called_back.get(timeout=PATIENCE_S), fp.fetch(ones)):
        with pytest.raises(fp.ObjectLost, match="planted"):
            future.result(0)
    for wait in (ones.tolist, session.synchronize):
        with pytest.raises(fp.ObjectLost, match="planted"):
            wait()
    session.close()


def test_a_burst_of_replays_gives_way_only_to_answers_that_have_arrived(session, monkeypatch):
    monkeypatch.setattr(loop, "_BURST_S_MAX", 60)
    monkeypatch.setattr(loop, "_GIVING_WAY_S_MAX", 60)
    monkeypatch.setattr(loop, "_TURN_S", 0)
    x = torch.ones(2, device=session.sites["site-00"].device)
    step, own = fp.plan(lambda: x.add_(1)), session._courier.loop
    for _ in range(3):
        step()
    session.synchronize()
    served, posts, post = [], [], own.post
    time.sleep(0.1)
    monkeypatch.setattr(own, "post", lambda action: posts.append(1) or post(action))
    monkeypatch.setattr(own._loop, "has_work", lambda: False)
    own.give_way()
    assert not posts
    monkeypatch.setattr(own._loop, "has_work", lambda: True)
    own.notify(lambda: time.sleep(0.05) or served.append(1))
    step()
    assert served == [1]
