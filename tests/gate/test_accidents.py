"""Mistakes and plain requests do not release a record, op by op or in a replayed plan."""

import pytest
import torch

import farpoint as fp
from farpoint.errors import ReleaseRefused
from tests.gate.accidents import ACCIDENTS
from tests.gate.wards import fields

pytestmark = pytest.mark.usefixtures("without_meta_tensors")


@pytest.mark.parametrize("name", ACCIDENTS)
def test_it_is_computed_and_then_refused(ward, name):
    result = ACCIDENTS[name](ward)
    with pytest.raises(ReleaseRefused):
        ward.fetch(result)


def subgroup_mean(data, rows, least):
    x, chosen = data["x"][rows].tanh(), (data["times"][rows] > least).float()
    return (x * chosen[:, None]).sum(0) / chosen.sum()


def test_a_replay_counts_the_records_that_its_own_mask_keeps(ward):
    plain, rows = fields(), torch.arange(64)
    step = fp.plan(lambda rows, least: subgroup_mean(ward.data, rows, least))
    times = plain["times"][rows].sort(descending=True).values
    for kept in (30, 20, 12, 40, 25, 1, 10, 9, 0, 11):
        least = times[kept : kept + 1].clone()
        result = step(rows, ward.put(least))
        if kept >= 10:
            assert torch.equal(result.cpu(), subgroup_mean(plain, rows, least))
        else:
            with pytest.raises(ReleaseRefused, match="the mask in mul keeps too few records"):
                result.cpu()
    assert step.replays >= 5


def test_a_replay_counts_a_mask_that_it_changes_in_place(ward):
    def total(data, least):
        chosen = data["times"] - least
        chosen.relu_()
        result = (data["x"] * chosen[:, None]).sum(0)
        return result + chosen.fill_(1).sum()

    plain = fields()
    step = fp.plan(lambda least: total(ward.data, least))
    times = plain["times"].sort(descending=True).values
    for kept in (30, 20, 12, 40):
        least = times[kept : kept + 1].clone()
        assert torch.equal(step(ward.put(least)).cpu(), total(plain, least))
    with pytest.raises(ReleaseRefused):
        step(ward.put(times[2:3].clone())).cpu()
    assert step.replays >= 3
