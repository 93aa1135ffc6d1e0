"""A restored state that does not know a site's generator leaves it unusable, and never wrong."""

import contextlib
import pickle

import pytest
import torch

import farpoint as fp

SITE, OTHER = "site-00", "site-01"


def draw(session, site=SITE):
    return torch.rand(1, device=session.sites[site].device).item()


def poison(session):
    bad = torch.ones(2, device=session.sites[SITE].device)[torch.tensor([5])]
    with pytest.raises(fp.FarpointError):
        torch.bernoulli(bad).item()


def reopen(session):
    session.reopen(SITE)


def leave_behind(session):
    torch.set_rng_state(torch.Generator().get_state())


def assert_needs_a_seed(session):
    with pytest.raises(fp.FarpointError, match="seed"):
        draw(session)
    session.sites[SITE].manual_seed(3)
    assert draw(session) == torch.rand(1, generator=torch.Generator().manual_seed(3)).item()


@pytest.mark.parametrize("spoil", [poison, reopen, leave_behind])
@pytest.mark.parametrize("is_dialled", [True, False])
def test_a_pickled_state_of_a_spoilt_generator(cluster, spoil, is_dialled):
    with contextlib.closing(cluster.connect()) as first:
        draw(first)
        spoil(first)
        first.sites[OTHER].manual_seed(1)
        saved = pickle.dumps(torch.get_rng_state())
        expected = draw(first, OTHER)
    with cluster.connect() as second:
        if is_dialled:
            draw(second)
        torch.set_rng_state(pickle.loads(saved))
        second.synchronize()
        assert draw(second, OTHER) == expected
        assert_needs_a_seed(second)


@pytest.mark.parametrize("has_drawn", [True, False])
def test_a_state_from_before_the_site_was_reopened(cluster, has_drawn):
    with cluster.connect() as session:
        draw(session)
        with torch.random.fork_rng(devices=[]):
            if has_drawn:
                draw(session)
            session.reopen(SITE).manual_seed(1)
            draw(session)
        assert_needs_a_seed(session)
