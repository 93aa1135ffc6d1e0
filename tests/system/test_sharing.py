import time

import pytest
import torch

import farpoint as fp


@pytest.mark.parametrize("size", [0, 5, 1 << 20])
def test_a_shared_value_outlives_its_holder_and_no_holder_changes_anothers(cluster, size):
    value = torch.arange(2.0 * size).view(2, size).t()
    with cluster.connect() as second, cluster.connect() as third:
        with cluster.connect() as first:
            original = value.to(first.sites["site-01"].device)
            token = fp.share(original)
            original.add_(1)
        mine, theirs = second.adopt(token), third.adopt(token)
        mine.mul_(2)
        assert torch.equal(mine.cpu(), 2 * value)
        assert torch.equal(theirs.cpu(), value)


def test_a_token_is_for_one_researcher_and_expires_while_adopters_keep_theirs(cluster, session):
    pointer = torch.ones(1 << 20, device=session.sites["site-00"].device)
    with cluster.connect("grace") as grace:
        with pytest.raises(fp.AccessDenied):
            grace.adopt(fp.share(pointer))
        grace.sites["site-00"].datasets()
        token = fp.share(pointer, to="grace", lifetime_s=3)
        adopted = grace.adopt(token)
        time.sleep(4.5)
        with pytest.raises(fp.ObjectLost, match="expired"):
            grace.adopt(token)
        assert adopted.sum().item() == 1 << 20


@pytest.mark.parametrize("token", ["", "site-00/../../site.lock", "site-00/1-a", "elsewhere/1"])
def test_a_made_up_token_is_refused(session, token):
    with pytest.raises(fp.FarpointError):
        session.adopt(token)


def test_status_counts_the_researchers_other_sessions_and_nobody_elses(cluster):
    with cluster.connect("lin") as working, cluster.connect("lin") as asking:
        held = torch.ones(100, device=working.sites["site-02"].device)
        working.synchronize()
        others = asking.sites["site-02"].status().other_sessions
        assert (others.objects, others.bytes, others.sessions) == (1, held.nbytes, 1)
        with cluster.connect("mo") as stranger:
            assert stranger.sites["site-02"].status().other_sessions.sessions == 0
