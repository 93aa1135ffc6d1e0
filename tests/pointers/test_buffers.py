"""A move leaves each module its own values, and the program its constants."""

import copy

import pytest
import torch
import torch.nn.functional as F
from torch import nn


def holding(buffer):
    module = nn.Module()
    module.register_buffer("held", buffer)
    return module


def second_of(session, device):
    return device if device.type == "cpu" else session.sites["site-01"].device


@pytest.mark.parametrize("write", ["through data", "by normalising"])
def test_a_module_that_moves_second_keeps_a_write_that_is_not_counted(session, matches, write):
    def program(device):
        shared = torch.zeros(2)
        first, second = holding(shared).to(device), holding(shared).to(device)
        first.to(second_of(session, device))
        if write == "through data":
            second.held.data.add_(1)
        else:
            scores, variance = torch.randn(4, 2).to(device), torch.ones(2, device=device)
            F.batch_norm(scores, second.held, variance, training=True)
        return second.to(second_of(session, device)).held

    matches(program)


@pytest.mark.parametrize("has_tied_weights", [False, True])
def test_modules_that_move_one_by_one_to_and_from_the_cpu_share_a_buffer(matches, has_tied_weights):
    def program(device):
        one, other, means = nn.BatchNorm1d(4), nn.BatchNorm1d(4), []
        other.running_mean = one.running_mean
        if has_tied_weights:
            other.weight = one.weight
        for target in (device, "cpu", device, "cpu"):
            one.to(target)
            other.to(target)
            one(torch.randn(3, 4).to(target))
            means.append(other.running_mean.clone())
        return means

    matches(program)


def test_a_module_that_is_fetched_second_keeps_a_write_that_is_not_counted(matches):
    def program(device):
        shared = torch.zeros(2, device=device)
        first, second = holding(shared), holding(shared)
        first.cpu()
        second.held.data.add_(1)
        return second.cpu().held

    matches(program)


@pytest.mark.parametrize("is_fetched", [False, True])
def test_models_that_were_given_one_state_at_a_site_part_when_they_leave(
    session, device, is_fetched
):
    other = "cpu" if is_fetched else second_of(session, device)
    state = nn.BatchNorm1d(2).to(device).state_dict()
    trained, twin = nn.BatchNorm1d(2), nn.BatchNorm1d(2)
    for model in (trained, twin):
        model.load_state_dict(state, assign=True)
    trained.to(other), twin.to(other)
    trained(torch.randn(4, 2).to(other))
    assert twin.running_mean.tolist() == [0, 0] != trained.running_mean.tolist()


def test_a_constant_stays_an_ordinary_tensor_after_its_session(cluster):
    weight = torch.ones(2)
    with cluster.connect() as session:
        model = holding(weight).to(session.sites["site-00"].device)
        copy.deepcopy(model).held.data.copy_(model.held.data)
    assert type(weight) is torch.Tensor and weight.tolist() == [1, 1]


def test_a_constant_stays_with_the_modules_that_stay(session, device):
    weight, mean = torch.ones(2), torch.ones(2, device=device).div_(2)
    staying, leaving = (holding(weight).to(device) for _ in range(2))
    leaving.load_state_dict(leaving.state_dict())
    leaving.cpu()
    holding(mean).to(session.sites["site-01"].device)
    assert staying.held.device == mean.device == device
