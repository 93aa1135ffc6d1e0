"""Frees and ends are not held up by other traffic, and reach the resident memory."""

import contextlib
import socket
import time

import psutil
import pytest
import torch

from farpoint.site import orders
from farpoint.site.door.executors import ExecutorPipe
from farpoint.sockets.loop import Loop
from farpoint.wire import frames
from farpoint.wire.limits import GIB, KIB, MIB
from tests.system.helpers import within

SITE = "site-00"


def executor_of(cluster):
    """Of the newest session."""
    return psutil.Process(cluster.executor_pids(SITE)[-1])


def endless(device):
    return torch.ones(1, dtype=torch.int64, device=device).expand(1 << 44).sum()


def test_a_free_and_an_end_pass_the_bulk_that_waits_at_the_door():
    loop, got = Loop(), []
    reader = frames.FrameReader(orders.decode_order, orders.PIPE_FRAME_BYTES_MAX)
    pipe, piece = ExecutorPipe(loop, got.append, loop.stop), memoryview(bytes(MIB))
    for number in range(32):
        pipe.send(orders.Arrive(str(number), piece))
        pipe.send(orders.Deliver(str(number), piece, 0))
    pipe.send(orders.Free("free", frames.NO_BYTES))
    pipe.send(orders.End("end"))

    def read():
        with contextlib.suppress(BlockingIOError):
            got.extend(reader.feed(pipe.far_end.recv(MIB, socket.MSG_DONTWAIT)))
        if len(got) < 66:
            loop.later(0, read)
        else:
            pipe.far_end.close()

    loop.post(read)
    loop.run()
    loop.close()
    streams = [order.stream for order in got]
    assert streams.index("free") + 1 == streams.index("end") < 16
    assert [each for each in streams if each.isdigit()] == [str(n // 2) for n in range(64)]


def test_a_drop_at_a_crowded_site_passes_a_transfer_in_a_long_kernel(make_cluster):
    cluster = make_cluster(sites=2, rtt_ms=0, memory_bytes=8 * GIB)
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(18)]
        assert all(torch.ones(1, device=each.sites[SITE].device).item() for each in crowd)
        here, there = (site.device for site in crowd[-1].sites.values())
        dropped = torch.ones(100 * MIB, device=here)
        large = torch.ones(150 * MIB, device=there)
        crowd[-1].synchronize()
        kept = [endless(here), large.to(here)]
        assert large[0].item() == 1
        del dropped
        assert within(5, lambda: cluster.stats(SITE).bytes < MIB)
        del kept


def test_dropped_memory_goes_back_while_its_session_keeps_its_claim(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0, memory_bytes=GIB, session_memory_bytes=GIB)
    with cluster.connect() as session:
        device = session.sites[SITE].device
        counter, dropped = torch.zeros(1, device=device), []

        def resident_while_working():
            counter.add_(1).item()
            return executor_of(cluster).memory_info().rss

        before_bytes = resident_while_working()
        for _ in range(100):
            dropped.append(torch.ones(MIB, device=device))
            counter.item()
            time.sleep(0.03)
        assert resident_while_working() > before_bytes + 350 * MIB
        dropped.clear()
        assert within(5, lambda: resident_while_working() < before_bytes + 100 * MIB)


@pytest.mark.parametrize("piece_bytes", [128 * KIB, 8 * MIB])
def test_dropped_memory_goes_back_although_as_much_is_made_at_once(make_cluster, piece_bytes):
    """The new tensor fits in no hole that the old ones leave."""
    cluster = make_cluster(sites=1, rtt_ms=0, memory_bytes=4 * GIB)
    with cluster.connect() as session:
        device = session.sites[SITE].device
        counter = torch.zeros(1, device=device)

        def filled(size_bytes):
            return torch.ones(size_bytes, dtype=torch.uint8, device=device)

        def resident_while_working():
            counter.add_(1).item()
            return executor_of(cluster).memory_info().rss

        dropped = [filled(piece_bytes) for _ in range(48 * MIB // piece_bytes)]
        kept = [filled(piece_bytes)]
        for _ in range(30):
            before_bytes = resident_while_working()
            time.sleep(0.05)
        dropped.clear()
        resident_while_working()
        kept.append(filled(50 * MIB))
        assert within(5, lambda: resident_while_working() < before_bytes + 24 * MIB)
        assert all(each.min().item() == 1 for each in kept)


def test_a_close_passes_an_upload_on_a_thin_link(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=40, mbit_s=0.5)
    session = cluster.connect()
    device = session.sites[SITE].device
    assert torch.ones(1, device=device).item() == 1
    uploading = torch.rand(MIB).to(device)
    time.sleep(2)
    session.close()
    assert within(5, lambda: cluster.stats(SITE).sessions == 0)
    del uploading


def test_a_door_with_no_descriptor_left_still_kills_a_stopped_executor(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    with cluster.connect() as session:
        assert torch.ones(1, device=session.sites[SITE].device).item() == 1
        door, stopped = psutil.Process(cluster.pids(SITE)[0]), executor_of(cluster)
        stopped.suspend()
        door.rlimit(psutil.RLIMIT_NOFILE, (3, door.rlimit(psutil.RLIMIT_NOFILE)[1]))
    assert within(5, lambda: not stopped.is_running())
