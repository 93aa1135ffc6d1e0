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
