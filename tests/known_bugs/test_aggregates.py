"""Honest programs that release one patient's values under an aggregates grant."""

import pytest
import torch
from torch import nn
from torch.nn import functional as F

from tests.gate.wards import RECORDS, LocalWard

pytestmark = [
    pytest.mark.xfail(reason="labels count no single row", raises=AssertionError, strict=True),
    pytest.mark.timeout(60),
]


def test_the_embedding_of_a_class_with_one_patient_stays():
    with LocalWard() as ward:
        x, y = ward.data["x"], ward.data["y"]
        classes = y * 0 + (torch.arange(RECORDS) % 3).index_fill(0, torch.tensor(9), 3)
        table = nn.Parameter(torch.zeros(4, 16))
        optimizer = torch.optim.SGD([table], lr=1.0)
        F.mse_loss(table[classes[:32]], x[:32]).backward()
        optimizer.step()
        assert not ward.may_leave(table)


def test_a_row_for_each_patient_stays_if_dummy_columns_among_features_pick_it():
    with LocalWard() as ward:
        x, ids = ward.data["x"], ward.data["y"] * 0 + torch.arange(RECORDS)
        layer = nn.Linear(16 + RECORDS, 16)
        F.mse_loss(layer(torch.cat([x, F.one_hot(ids)], 1)), x).backward()
        assert not ward.may_leave(layer.weight.grad)


def test_sums_by_group_stay_if_they_are_added_up_one_record_at_a_time():
    with LocalWard() as ward:
        is_in = (ward.data["y"][:, None] * 0 + torch.arange(RECORDS)[:, None] == 9).float()
        is_in = torch.cat([is_in, 1 - is_in], 1)
        pairs = zip(is_in.split(1), ward.data["x"].split(1), strict=True)
        assert not ward.may_leave(sum(groups.T @ record for groups, record in pairs))
