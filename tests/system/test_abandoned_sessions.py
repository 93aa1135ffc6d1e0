"""A session closes once the program can no longer use it, and never before."""

import time

import pytest
import torch

import farpoint as fp
from farpoint.client import open_sessions
from tests.system.helpers import within

SITE = "site-00"
ROUNDS_S = 4


@pytest.fixture(scope="module")
def own_cluster():
    with fp.LocalCluster(sites=1, rtt_ms=0) as cluster:
        yield cluster


def used(cluster):
    session = fp.connect(cluster.profile())
    model = torch.nn.Linear(2, 2).to(session.sites[SITE].device)
    step = fp.plan(lambda x: model(x).sum().detach())
    for _ in range(4):
        step(torch.ones(2, device=session.sites[SITE].device)).item()
    return session


def test_connecting_again_and_again_leaves_only_the_last_session(own_cluster):
    for _ in range(4):
        session = used(own_cluster)
    assert within(15, lambda: own_cluster.stats(SITE).sessions == 1)
    assert session.sites[SITE].datasets() == {}
    session.close()


def test_one_in_a_reference_cycle_closes_too(own_cluster, monkeypatch):
    monkeypatch.setattr(open_sessions, "_COLLECT_EVERY_ROUNDS", 2)
    cycle = [fp.connect(own_cluster.profile())]
    cycle[0].sites[SITE].datasets()
    cycle.append(cycle)
    del cycle
    assert within(15, lambda: own_cluster.stats(SITE).sessions == 0)


def test_a_device_that_was_kept_by_name_says_why_its_session_closed(own_cluster):
    name = str(used(own_cluster).sites[SITE].device)
    assert within(15, lambda: own_cluster.stats(SITE).sessions == 0)
    time.sleep(1)
    with pytest.raises(fp.ObjectLost, match=r"keep what `fp\.connect` returns"):
        torch.ones(2, device=name)


def test_a_site_a_device_a_pointer_or_a_pending_value_keeps_it_open(own_cluster):
    def site():
        opened = fp.connect(own_cluster.profile()).sites[SITE]
        opened.datasets()
        return opened

    kept_site, device = site(), site().device
    pointer = torch.ones(2, device=site().device)
    late = site().device
    own_cluster.pause(SITE)
    value = fp.fetch(torch.ones(2, device=late))
    del late
    time.sleep(ROUNDS_S)
    own_cluster.resume(SITE)
    assert kept_site.datasets() == {}
    values = [torch.ones(2, device=device), pointer, value.result()]
    assert [each.tolist() for each in values] == [[1, 1]] * 3
    del kept_site, device, pointer, values
    assert within(15, lambda: own_cluster.stats(SITE).sessions == 0)
