"""However a plan reorders transfers among three sites, they answer, with the same values."""

import random

import pytest
import torch

import farpoint as fp
from farpoint.client.plans.matching import overlap, room
from farpoint.training import routes

LOCAL_KINDS, KINDS = 11, 17
DEADLOCKED_ONCE = (390, 497)


def results(seed, devices, decorate):
    def step():
        values = [list(each) for each in state]
        for kind, here, there, a, b in script:
            own, other = values[here], values[there]
            x, y = own[-1 - a % min(len(own), 6)], own[b % len(own)]
            if kind == 0:
                own.append((x + y * 0.5).tanh())
            elif kind in (1, 5, 7, 8, 10):
                x.mul_(0.7).add_(y.clone() if kind in (1, 10) else 0.1)
            elif kind < LOCAL_KINDS:
                own.append(x.t() if kind == 4 else x.clone())
            elif kind in (11, 12):
                other.append(x.to(devices[there]))
            elif kind == 13:
                other[b % len(other)].copy_(x.clone())
            elif kind == 14:
                means = fp.average([each[a % len(each)] for each in values])
                for each, mean in zip(values, means, strict=True):
                    each.append(mean)
            elif kind == 15:
                other.append(torch.cat([x, y]).to(devices[there])[4:12])
            elif here != there:
                other[b % len(other)][:3].copy_(x[:3])
        return [each[-1] for each in values]

    source, draw = torch.Generator().manual_seed(seed), random.Random(seed).randrange
    state = [[torch.randn(8, 8, generator=source).to(each) for _ in range(4)] for each in devices]
    lead = draw(40)
    script = [
        (draw(LOCAL_KINDS if at < lead else KINDS), draw(3), draw(3), draw(999), draw(999))
        for at in range(lead + draw(10, 60))
    ]
    step = decorate(step)
    arrivals = [fp.fetch(each) for _ in range(4) for each in step()]
    return torch.stack([each.result(30) for each in arrivals])


@pytest.mark.parametrize("seed", [*DEADLOCKED_ONCE, *range(8)])
def test_random_transfers_that_count_as_large(cluster, monkeypatch, seed):
    choose = random.Random(-seed).choice
    monkeypatch.setattr(overlap, "SENT_BYTES_MIN", 1)
    monkeypatch.setattr(overlap, "LAG_BYTES", choose((0, 100, 600, 1 << 20)))
    monkeypatch.setattr(overlap, "AHEAD_BYTES_MAX", choose((0, 300, 1000, 1 << 20)))
    monkeypatch.setattr(routes, "SPLIT_SAVING_BYTES", choose((0, 1 << 20)))
    with cluster.connect() as session:
        devices = [site.device for site in session.sites.values()][:3]
        assert torch.equal(results(seed, devices, fp.plan), results(seed, devices, lambda f: f))


@pytest.mark.parametrize("seed", [*DEADLOCKED_ONCE, *range(8)])
def test_one_site_without_room_has_all_keep_their_order(session, devices, monkeypatch, seed):
    full = list(session.sites)[seed % 3]
    monkeypatch.setattr(room, "fits", lambda stream, _: stream.site != full)
    devices = devices[:3]
    assert torch.equal(results(seed, devices, fp.plan), results(seed, devices, lambda f: f))
