"""Crashes, restarts and cuts on real processes."""

import os
import signal
import time

import pytest
import torch

import farpoint as fp
from tests.system.helpers import MB, within

LOST = (fp.ObjectLost, fp.SiteUnreachable)


def test_a_saved_dataset_survives_kill_9_and_intermediates_do_not(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=20)
    value = torch.randn(300, 7, generator=torch.Generator().manual_seed(0))
    with cluster.connect() as session:
        site = session.sites["site-00"]
        doubled = value.to(site.device) * 2
        site.save("mine", {"doubled": doubled.t()})
        cluster.restart("site-00")
        with pytest.raises(LOST, match="site-00"):
            doubled.cpu()
        session.reopen(site)
        saved = site.dataset("mine")["doubled"]
        assert torch.equal(saved.cpu(), 2 * value.t())
        with pytest.raises(LOST):
            (saved.t() + doubled).cpu()
        with pytest.raises(fp.ObjectLost, match="manual_seed"):
            torch.rand(3, device=site.device).cpu()
        site.manual_seed(5)
        expected = torch.rand(3, generator=torch.Generator().manual_seed(5))
        assert torch.equal(torch.rand(3, device=site.device).cpu(), expected)


@pytest.mark.parametrize("victim", ["site", "executor"])
def test_a_death_fails_waiters_at_other_sites_and_nothing_else(make_cluster, victim):
    cluster = make_cluster(sites=2, rtt_ms=20)
    with cluster.connect() as session:
        doomed, safe = session.sites.values()
        source, target = torch.ones(4, device=doomed.device), torch.zeros(4, device=safe.device)
        alias, unrelated = target.view(2, 2), torch.full((2,), 7, device=safe.device)
        session.synchronize()
        (executor,) = cluster.executor_pids(doomed.name)
        os.kill(executor, signal.SIGSTOP)
        target.add_(source.to(safe.device))
        waiting, mark = fp.fetch(alias), session.mark()
        if victim == "site":
            cluster.kill(doomed.name)
        else:
            os.kill(executor, signal.SIGKILL)
        for future in (waiting, mark):
            with pytest.raises(LOST, match=doomed.name):
                future.result(timeout=5)
        assert (unrelated + 1).tolist() == [8, 8]
        if victim == "site":
            cluster.restart(doomed.name)
        session.reopen(doomed)
        assert unrelated.to(doomed.device).to(safe.device).tolist() == [7, 7]


def test_a_cut_of_25_s_and_resets_lose_and_repeat_nothing(make_cluster):
    cluster = make_cluster(sites=2, rtt_ms=40, mbit_s=200)
    with cluster.connect() as session:
        one, two = session.sites.values()
        counter, piece = torch.zeros(1 << 16, device=two.device), torch.ones(1 << 16)
        for number in range(120):
            counter.add_(piece.to(one.device).to(two.device))
            if number % 20 == 10:
                time.sleep(0.1)
                cluster.reset(one.name)
            if number == 100:
                session.synchronize()
                cluster.cut(one.name)
                cut_at = time.monotonic()
        time.sleep(25 - (time.monotonic() - cut_at))
        cluster.heal()
        assert torch.equal(counter.cpu(), 120 * piece)


def test_a_cut_past_the_lease_ends_the_session_at_that_site_only(make_cluster):
    cluster = make_cluster(sites=2, rtt_ms=40)
    with cluster.connect() as session:
        far, near = (torch.ones(2, device=site.device) for site in session.sites.values())
        session.synchronize()
        cluster.cut("researcher", "site-00")
        waiting = fp.fetch(far)
        assert within(30, lambda: waiting.done() and cluster.stats("site-00").sessions == 0)
        cluster.heal()
        for attempt in (waiting.result, far.cpu):
            with pytest.raises(fp.LeaseExpired):
                attempt()
        assert near.tolist() == [1, 1]


def test_sigterm_tells_clients(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    with cluster.connect() as session:
        pointer = torch.ones(2, device=session.sites["site-00"].device)
        session.synchronize()
        os.kill(cluster.pids("site-00")[0], signal.SIGTERM)
        assert within(10, lambda: cluster.pids("site-00") == [])
        with pytest.raises(fp.SiteUnreachable, match="shutting down"):
            pointer.cpu()


def test_only_the_session_that_passes_its_quota_notices(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0, session_memory_bytes=64 * MB)
    with cluster.connect() as hoarder, cluster.connect() as neighbour:
        mine = torch.ones(8 * MB, device=neighbour.sites["site-00"].device)
        device = hoarder.sites["site-00"].device
        for make in (
            lambda: torch.ones(1 << 40, device=device),
            lambda: torch.ones(20 * MB).to(device),
        ):
            with pytest.raises(fp.QuotaExceeded):
                make()[0].item()
        assert torch.ones(8 * MB, device=device).sum().item() == mine.sum().item() == 8 * MB


def test_a_full_site_refuses_new_sessions_and_serves_the_old(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0, sessions_max=1)
    with cluster.connect() as first, cluster.connect() as second:
        pointer = torch.ones(2, device=first.sites["site-00"].device)
        first.synchronize()
        with pytest.raises(fp.QuotaExceeded, match="sessions"):
            second.sites["site-00"].datasets()
        assert pointer.tolist() == [1, 1]


def test_an_error_names_the_site_the_operation_and_the_line(session):
    device = session.sites["site-01"].device
    values = torch.arange(13.0, device=device)
    failed = values.index_select(0, torch.tensor([1, 4711, 2], device=device))
    with pytest.raises(fp.OperationFailed, match=r"index_select.*site-01.*test_failures.py:\d+"):
        session.synchronize()
    session.synchronize()
    with pytest.raises(fp.OperationFailed, match="index_select"):
        (failed + 1).cpu()
    assert values.sum().item() == 78


def test_a_result_whose_size_depends_on_values_cannot_exhaust_the_machine(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0, session_memory_bytes=64 * MB)
    with cluster.connect() as session:
        repeats = torch.tensor([1 << 30], device=session.sites["site-00"].device)
        session.synchronize()
        time.sleep(1)
        with pytest.raises(fp.QuotaExceeded, match="session's quota"):
            torch.repeat_interleave(repeats)
        assert repeats.item() == 1 << 30


def test_a_tensor_with_too_many_axes_is_refused_and_the_session_goes_on(session):
    one = torch.ones(1, device=session.sites["site-00"].device)
    with pytest.raises(ValueError, match="64 axes"):
        one.view([1] * 65).cpu()
    assert one.item() == 1
