"""A replay skips its held cells while nothing has changed them. No change may go unseen."""

import random
import time

import pytest
import torch

import farpoint as fp
from farpoint.site.policy.steward import Steward
from tests.plans.twins import compare


@pytest.fixture(scope="session", autouse=True)
def _protected(cluster):
    scans = torch.randn(64, 16, generator=torch.Generator().manual_seed(0))
    cluster.add_dataset("site-00", "bound", {"scans": scans})
    cluster.grant("site-00", "bound", release="aggregates")


def outcome(future):
    error = future.exception()
    return type(error).__name__ if error else future.result()


@pytest.mark.parametrize("seed", range(12))
def test_labels_poison_and_values_equal_op_by_op_whatever_comes_between_replays(session, seed):
    site = session.sites["site-00"]
    scans, device = site.dataset("bound")["scans"], site.device

    def program(plan):
        choices, seen = random.Random(seed), []
        read, written = torch.ones(16, 16, device=device), torch.ones(16, 16, device=device)
        leaf = torch.ones(16, 16, device=device, requires_grad=True)

        @plan
        def step(given):
            leaf.grad = None
            (leaf * read).sum().backward()
            written.copy_(read * 0.5)
            given.add_(read)
            return read + 1

        @plan
        def overwrite(target, source):
            target.copy_(source * 2)

        @plan
        def mix():
            read.copy_(written + leaf.grad)

        sources = [
            lambda: torch.full((16, 16), float(len(seen)), device=device),
            lambda: torch.full((16, 16), -1.0, device=device),
            lambda: scans[16:32],
            lambda: scans[3].expand(16, 16),
            lambda: scans.sum(0).expand(16, 16),
        ]
        for number in range(120):
            given = torch.zeros(16, 16, device=device)
            result = step(given)
            seen += map(fp.fetch, (result, given, written, leaf.grad))
            if choices.random() < 0.3:
                write = choices.choice([overwrite, torch.Tensor.copy_, lambda *_: mix()])
                write(choices.choice([read, written, leaf.grad]), choices.choice(sources)() + 0)
            if number == 100:
                read.copy_(scans[:16])
            if number == 110:
                spoilt = choices.choice([read, written, leaf.grad])
                spoilt.index_fill_(0, torch.tensor([99]).to(device), 0)
        outcomes = list(map(outcome, seen))
        assert "ReleaseRefused" in [each for each in outcomes if type(each) is str]
        return outcomes

    assert compare(program).replays > 100


def test_a_revoked_grant_stops_replays_that_read_its_dataset(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.add_dataset("site-00", "chest", {"scans": torch.ones(32, 4)})
    cluster.grant("site-00", "chest", release="aggregates")
    session = cluster.connect()
    scans = session.sites["site-00"].dataset("chest")["scans"]
    step = fp.plan(lambda: (scans * 2).sum())
    assert [step().item() for _ in range(8)] == [256] * 8
    Steward(cluster.config("site-00")).revoke("chest", "researcher")
    deadline = time.monotonic() + 20
    with pytest.raises(fp.AccessDenied):
        while time.monotonic() < deadline:
            step()
            session.synchronize()
    session.close()
