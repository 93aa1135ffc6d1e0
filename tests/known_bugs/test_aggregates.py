"""Honest programs that release one patient's values under an aggregates grant."""

import pytest
import torch
from torch import nn
from torch.nn import functional as F

from tests.gate.test_groups_and_extremes import RARE
from tests.gate.wards import LocalWard

pytestmark = [
    pytest.mark.xfail(reason="it looks like ordinary work", raises=AssertionError, strict=True),
    pytest.mark.timeout(60),
]

# Each takes the records and protected classes, of which the last has only one patient.
LOOKUPS = {
    "a rare word": lambda table, x, g: F.embedding(torch.stack([g * 0, g], 1)[:32], table).sum(1),
    "classes from the CPU": lambda table, x, g: F.embedding(RARE[:32], table),
    "classes computed for a batch": lambda table, x, g: table[(x[:32, 0] == x[9, 0]).long()],
    "a unit that one patient turns on": lambda table, x, g: (
        (x[:32, :4] - x[:32, :4].amax(0) + 1e-3).relu() @ table
    ),
}


@pytest.mark.parametrize("lookup", LOOKUPS)
def test_a_row_of_weights_that_rests_on_one_patient_stays(lookup):
    with LocalWard() as ward:
        x, classes = ward.data["x"], ward.data["y"] * 0 + RARE
        table = nn.Parameter(torch.zeros(4, 16))
        F.mse_loss(LOOKUPS[lookup](table, x, classes), x[:32]).backward()
        assert not ward.may_leave(table.grad)


def test_a_parameter_times_a_rare_flag_stays_after_batches_of_one():
    with LocalWard() as ward:
        is_rare, effect = ward.data["y"] * 0 + RARE == 3, nn.Parameter(torch.zeros(16))
        for row in range(12):
            F.mse_loss(is_rare[row] * effect, ward.data["x"][row]).backward()
        assert not ward.may_leave(effect.grad)


def test_the_maxima_of_all_columns_stay_if_they_are_taken_one_by_one():
    with LocalWard() as ward:
        table = ward.data["x"][:, :1] + torch.arange(16)
        assert not all(ward.may_leave(column.max()) for column in table.T)


def of_one_patient(ward):
    """The records, with zeros in place of all but one, made without a product or a `where`."""
    is_rare = ward.data["y"] * 0 + RARE == 3
    return torch.xlogy(is_rare[:, None], ward.data["x"].exp())


def test_a_sum_of_a_few_values_stays_if_only_one_patient_has_terms():
    with LocalWard() as ward:
        assert not ward.may_leave(of_one_patient(ward)[:, :3].sum(0))


def test_a_covariance_stays_if_only_one_patient_has_terms():
    with LocalWard() as ward:
        assert not ward.may_leave(of_one_patient(ward).T.cov())


def test_running_statistics_stay_if_only_one_patient_has_terms():
    with LocalWard() as ward:
        layer = nn.BatchNorm1d(16)
        layer(of_one_patient(ward))
        assert not ward.may_leave(layer.running_mean)
