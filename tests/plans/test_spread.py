"""A plan that sends one value to several sites: the door gets it once, and the gate sees each."""

import pytest
import torch

import farpoint as fp
from farpoint.site.policy.steward import Steward
from farpoint.wire.limits import VALUE_PIECE_BYTES


@pytest.mark.parametrize(("elements", "copies"), [(0, 1), (5, 20), (VALUE_PIECE_BYTES // 2 + 1, 1)])
def test_every_destination_gets_the_value_of_its_own_step(devices, elements, copies):
    start = torch.arange(elements, dtype=torch.float32)
    value = start.to(devices[0])

    @fp.plan
    def step():
        value.add_(1)
        return [value.to(device) for device in devices[1:] * copies]

    steps = [step() for _ in range(5)]
    assert step.replays
    for number, arrivals in enumerate(steps, 1):
        assert all(torch.equal(each.cpu(), start + number) for each in arrivals)


def test_each_destination_is_gated_and_logged(cluster, session, devices):
    here, *others = cluster.site_names
    cluster.add_dataset(here, "spread", {"x": torch.ones(32, 4)})
    cluster.grant(here, "spread", release="aggregates")
    x = session.sites[here].dataset("spread")["x"]

    @fp.plan
    def step(rows):
        mean = x[rows].mean(0)
        return [mean.to(device) for device in devices[1:]]

    for _ in range(4):
        assert [each.tolist() for each in step(torch.arange(12))] == [[1] * 4] * 2
    replays = step.replays
    for each in step(torch.zeros(12, dtype=torch.int64)):
        with pytest.raises(fp.ReleaseRefused):
            each.cpu()
    assert step.replays == replays + 1
    entries = Steward(cluster.config(here)).audit.entries()
    logged = {(each.event, each.destination) for each in entries if each.datasets == ("spread",)}
    assert logged >= {(event, site) for event in ("release", "refusal") for site in others}
