"""The examples of docs/aggregates.md work as it says. If one stops working, update that page."""

import torch
from torch import nn

from tests.gate.wards import fields

SCANS = fields()["x"]


def test_a_difference_of_sums_gives_a_scan(ward):
    x = ward.data["x"]
    scan = x[:21].sum(0).cpu() - x[1:21].sum(0).cpu()
    torch.testing.assert_close(scan, SCANS[0])


def test_small_weights_for_the_others_give_a_scan(ward):
    x = ward.data["x"]
    weights = (x[:, :1] == x[:, 0].max()) + 0.01
    scan = (x * weights).sum(0).cpu() - 0.01 * x.sum(0).cpu()
    torch.testing.assert_close(scan, SCANS[SCANS[:, 0].argmax()])


def test_a_weight_of_zero_gives_a_scan(ward):
    x = ward.data["x"]
    assert torch.equal((x[:1].sum(0) + 0 * x[1:10].sum(0)).cpu(), SCANS[0])


def test_a_step_size_of_zero_gives_a_scan(ward):
    x, model = ward.data["x"], ward.put(nn.Linear(16, 1, bias=False))
    before = model.weight.detach().cpu()
    for row in range(10):
        model.zero_grad()
        model(x[row : row + 1]).square().sum().backward()
        torch.optim.SGD(model.parameters(), lr=1.0 if row == 0 else 0.0).step()
    multiple_of_scan = before - model.weight.detach().cpu()
    torch.testing.assert_close(multiple_of_scan[0], 2 * (before[0] @ SCANS[0]) * SCANS[0])
