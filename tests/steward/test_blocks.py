"""One command shuts a researcher or a peer out of a running site."""

import pytest
import torch

import farpoint as fp
from tests.steward.helpers import command, json_of

HERE, THERE = "site-00", "site-01"


@pytest.fixture(scope="module")
def cluster():
    with fp.LocalCluster(2, rtt_ms=0) as cluster:
        cluster.add_dataset(HERE, "chest", {"x": torch.ones(16, 4)})
        yield cluster


def total(cluster, researcher):
    with cluster.connect(researcher) as session:
        return session.sites[HERE].dataset("chest")["x"].sum().item()


def test_a_blocked_researcher_loses_live_sessions_and_gets_no_new_ones(cluster):
    for name in ("ada", "bob"):
        cluster.grant(HERE, "chest", name, release="aggregates")
    with cluster.connect("ada") as ada:
        own, elsewhere = (torch.ones(2).to(ada.sites[site].device) for site in (HERE, THERE))
        assert own.sum().item() == 2
        assert command(cluster, "block", "ada").returncode == 0
        with pytest.raises(fp.AccessDenied, match="has blocked ada"):
            own.sum().item()
        assert elsewhere.sum().item() == 2
    assert total(cluster, "bob") == 64
    cluster.restart(HERE)
    with pytest.raises(fp.AccessDenied, match="has blocked ada"):
        total(cluster, "ada")
    assert json_of(cluster, "grants")["blocked"] == ["ada"]
    assert command(cluster, "unblock", "ada").returncode == 0
    assert total(cluster, "ada") == 64
    assert "is not blocked" in command(cluster, "unblock", "ada").stderr
    assert "  block  ada" in command(cluster, "audit").stdout


def test_nothing_goes_to_or_comes_from_a_blocked_site(cluster):
    with cluster.connect("eve") as session:

        def send(source, target):
            value = torch.ones(2).to(session.sites[source].device)
            return value.to(session.sites[target].device).sum().item()

        assert send(HERE, THERE) == send(THERE, HERE) == 2
        assert command(cluster, "block", THERE).returncode == 0
        with pytest.raises(fp.AccessDenied, match=f"has blocked {THERE}"):
            send(HERE, THERE)
        with pytest.raises(fp.SiteUnreachable, match=f"has blocked {THERE}"):
            send(THERE, HERE)
        assert command(cluster, "unblock", THERE).returncode == 0
        assert send(HERE, THERE) == send(THERE, HERE) == 2
