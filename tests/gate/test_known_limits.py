"""The examples of docs/aggregates.md work as it says. If one stops working, update that page."""

import torch
from torch import nn

from tests.gate.wards import fields

SCANS = fields()["x"]


def test_a_difference_of_sums_gives_a_scan(ward):
    x = ward.data["x"]
    scan = x[:21].sum(0).cpu() - x[1:21].sum(0).cpu()
    torch.testing.assert_close(scan, SCANS[0])


def test_a_mask_with_a_value_for_each_element_gives_a_scan(ward):
    x = ward.data["x"]
    top = torch.cat([x[:, :1] == x[:, 0].max()] * 16, 1)
    scan = (x * top).sum(0).cpu()
    assert torch.equal(scan, SCANS[SCANS[:, 0].argmax()])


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


def test_a_count_along_the_records_gives_a_scan(ward):
    x = ward.data["x"]
    place = (x[:, :1] * 0 + 1).cumsum(0)
    assert torch.equal((x * (place == 1)).sum(0).cpu(), SCANS[0])


def test_noise_from_a_known_seed_gives_a_scan(ward):
    x = ward.data["x"]
    ward.site.manual_seed(0)
    noise = torch.rand(96, 1, device=x.device)
    mask = noise == noise.max().item()
    scan = (x * mask.expand(96, 16)).sum(0).cpu()
    assert torch.equal(scan, SCANS[noise.cpu().argmax()])


def test_two_layers_with_different_weights_give_a_scan(ward):
    x, eye = ward.data["x"], ward.put(torch.eye(16))
    scan = torch.cat([x[:1] @ eye, x[1:] @ (0 * eye)]).sum(0).cpu()
    assert torch.equal(scan, SCANS[0])
