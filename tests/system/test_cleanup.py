"""Promise 4 on real processes: counters and resident memory both come back."""

import gc
import os
import signal

import pytest
import torch

import farpoint as fp
from farpoint.wire.replies import Usage
from tests.system.helpers import MB, private_bytes, start_client, within


@pytest.fixture
def pair(make_cluster):
    cluster = make_cluster(sites=2, rtt_ms=20)
    session = cluster.connect()
    for site in session.sites.values():
        assert torch.ones(2, device=site.device).sum().item() == 2
    yield cluster, session, *session.sites.values()
    session.close()


def hold(site, piece_bytes=4 * MB):
    return [
        torch.ones(piece_bytes // 4, device=site.device) for _ in range(200 * MB // piece_bytes)
    ]


def is_reclaimed(cluster, idle_bytes):
    return cluster.stats("site-00").bytes < MB and private_bytes(cluster) < idle_bytes + 50 * MB


@pytest.mark.parametrize("piece_bytes", [64 << 10, 4 * MB, 200 * MB])
def test_an_idle_clients_dropped_pointers_go_within_5_s(pair, piece_bytes):
    cluster, session, site, _ = pair
    idle = private_bytes(cluster)
    pointers = hold(site, piece_bytes)
    # Made last, it would pin the top of a heap that is only ever trimmed from there.
    survivor = torch.ones(100, device=site.device)
    session.synchronize()
    assert private_bytes(cluster) > idle + 150 * MB
    del pointers
    assert within(5, lambda: is_reclaimed(cluster, idle))
    assert survivor.sum().item() == 100


def test_tiny_tensors_go_within_5_s_from_a_site_that_is_never_idle(pair):
    cluster, session, site, _ = pair
    idle, one = private_bytes(cluster), torch.ones(1, device=site.device)
    pointers = [one + 1 for _ in range(100_000)]
    session.synchronize()
    assert private_bytes(cluster) > idle + 45 * MB
    del pointers
    assert within(5, lambda: one.item() and private_bytes(cluster) < idle + 20 * MB)


def test_pointers_dropped_in_an_old_reference_cycle_go_within_5_s(pair):
    cluster, session, site, _ = pair
    idle = private_bytes(cluster)
    cycle = hold(site)
    cycle.append(cycle)
    session.synchronize()
    gc.collect()
    assert not within(3, lambda: cluster.stats("site-00").bytes < MB)
    del cycle
    assert within(5, lambda: is_reclaimed(cluster, idle))


def test_frees_go_round_a_stream_that_waits_for_a_paused_peer(pair):
    cluster, session, site, peer = pair
    idle = private_bytes(cluster)
    pointers, needed = hold(site), torch.ones(4, device=site.device)
    session.synchronize()
    cluster.pause(peer.name)
    total = torch.ones(4, device=peer.device).to(site.device) + needed
    del pointers, needed
    assert within(5, lambda: is_reclaimed(cluster, idle))
    cluster.resume(peer.name)
    assert total.tolist() == [2, 2, 2, 2]


def long_kernel(site):
    """One convolution, of minutes on one core, over a few MB."""
    image = torch.ones(1, 1, 1400, 1400, device=site.device, dtype=torch.float64)
    return torch.nn.functional.avg_pool2d(image, 700, stride=1)


def test_frees_and_teardown_go_on_during_a_long_kernel(pair):
    cluster, session, site, _ = pair
    idle = private_bytes(cluster)
    dropped, kept = hold(site), hold(site)
    session.synchronize()
    result = long_kernel(site)
    mark = session.mark()
    del dropped
    assert within(5, lambda: private_bytes(cluster) < idle + 260 * MB)
    assert not mark.done()
    session.close()
    assert within(5, lambda: is_reclaimed(cluster, idle))
    for pointer in (kept[0], result):
        with pytest.raises(fp.ObjectLost):
            pointer.cpu()


HOLD_AND_WAIT = """
    pointers = [torch.ones(1 << 20, device=site.device) for _ in range(50)]
    session.synchronize()
    print("holding", flush=True)
    sys.stdin.readline()
"""


def test_a_killed_clients_objects_go_within_30_s(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=40)
    idle = private_bytes(cluster)
    with start_client(cluster, HOLD_AND_WAIT) as client:
        assert client.stdout.readline() == "holding\n"
        client.kill()
    assert cluster.stats("site-00") == Usage(50, 200 * MB, 1)
    assert within(30, lambda: is_reclaimed(cluster, idle) and cluster.stats("site-00") == Usage())


def test_a_frozen_client_loses_its_objects_and_is_then_refused(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=40)
    afterwards = """
    try:
        pointers[0].sum().item()
    except fp.LeaseExpired:
        session.reopen(site)
        print("refused, then", torch.ones(3, device=site.device).sum().item())
    """
    with start_client(cluster, HOLD_AND_WAIT + afterwards) as client:
        assert client.stdout.readline() == "holding\n"
        client.send_signal(signal.SIGSTOP)
        is_gone = within(30, lambda: cluster.stats("site-00") == Usage())
        client.send_signal(signal.SIGCONT)
        assert client.communicate("\n") == ("refused, then 3.0\n", "")
    assert is_gone


def test_a_normal_exit_frees_everything_at_once_and_prints_nothing(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=40)
    with start_client(cluster, HOLD_AND_WAIT) as client:
        assert client.communicate("\n") == ("holding\n", "")
    assert client.returncode == 0
    assert within(2, lambda: cluster.stats("site-00") == Usage())


def test_a_sites_executors_end_with_its_door(pair):
    cluster, session, site, _ = pair
    result = long_kernel(site)
    session.mark()
    os.kill(cluster.pids("site-00")[0], signal.SIGKILL)
    with pytest.raises((fp.SiteUnreachable, fp.ObjectLost)):
        result.cpu()
    assert within(5, lambda: cluster.pids("site-00") == [])


def test_the_client_does_not_rehearse_a_long_kernel_over_few_bytes(pair):
    site = pair[2]
    one = torch.ones(1, 1, 1, 1, device=site.device)
    image, window = one.expand(1, 1, 3000, 3000), one.expand(1, 1, 1000, 1000)
    assert one.view(1).expand(1 << 46).sum().shape == ()
    assert torch.nn.functional.conv2d(image, window).shape == (1, 1, 2001, 2001)
