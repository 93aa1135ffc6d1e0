"""A reference to a buffer from outside its module stays true when the module moves, or raises."""

import copy
import pickle
import weakref

import pytest
import torch
import torch.nn.functional as F
from torch import nn

import farpoint as fp


def holding(buffer):
    module = nn.Module()
    module.register_buffer("held", buffer)
    return module


def test_statistics_that_were_left_behind_raise_once_they_have_changed(device):
    norm = nn.BatchNorm1d(4)
    mean = norm.running_mean
    norm.to(device)
    assert mean.tolist() == [0] * 4
    norm(torch.randn(3, 4).to(device))
    assert mean.shape == (4,)
    for use in (mean.tolist, mean.numpy, lambda: mean.data, lambda: torch.cat([mean])):
        with pytest.raises(fp.OperationFailed, match="the buffer 'running_mean'"):
            use()


WRITES = {
    "in place": lambda module: module.held.add_(1),
    "by loading": lambda module: module.load_state_dict({"held": torch.ones(2)}),
    "to a view": lambda module: module.held[1:].fill_(5),
    "through data": lambda module: module.held.data.add_(1),
    "of data": lambda module: setattr(module.held, "data", module.held + 1),
    "back on the CPU": lambda module: module.cpu().held.add_(1),
    "before coming back": lambda module: (module.held.add_(1), module.cpu()),
}


@pytest.mark.parametrize("is_dropped", [False, True])
@pytest.mark.parametrize("write", WRITES)
def test_any_write_to_the_copy_is_noticed(device, write, is_dropped):
    count = torch.zeros(2)
    module = holding(count).to(device)
    WRITES[write](module)
    if is_dropped:
        del module
    with pytest.raises(fp.OperationFailed, match="read it from the module"):
        count.sum()


def test_a_constant_stays_an_ordinary_tensor_and_keeps_nothing_at_the_site(cluster):
    weight = torch.tensor([1.0, 2.0])
    with cluster.connect() as session:
        site = session.sites["site-00"]
        loss = nn.CrossEntropyLoss(weight).to(site.device)
        reloaded = nn.CrossEntropyLoss(weight).to(session.sites["site-01"].device)
        reloaded.load_state_dict(loss.state_dict())
        scores, labels = torch.randn(3, 2), torch.tensor([0, 1, 1])
        step = fp.plan(lambda: weight.to(site.device) * 2)
        assert [step().tolist() for _ in range(8)] == [[2, 4]] * 8
        for factor in (4, 0.25):
            weight.mul_(factor)
            assert step().tolist() == (weight * 2).tolist()
        expected = F.cross_entropy(scores, labels, weight)
        assert loss(scores.to(site.device), labels.to(site.device)).item() == expected
        storage = weakref.ref(reloaded.weight._location[0])
        del reloaded
        assert storage() is None
    for made in (weight * 1, copy.deepcopy(weight), pickle.loads(pickle.dumps(weight))):
        assert type(made) is torch.Tensor and made.tolist() == [1, 2]
    assert repr(weight) == "tensor([1., 2.])" and type(nn.Parameter(weight)) is nn.Parameter
    assert weight.mul_(2) is weight and weight.numpy().tolist() == [2, 4]
    assert torch.compile(lambda x: x + 1, backend="eager")(weight).tolist() == [3, 5]


def test_a_plan_skips_the_python_of_a_module_with_such_a_constant(device):
    weight = torch.tensor([1.0, 2.0])
    loss = nn.CrossEntropyLoss(weight, reduction="sum").to(device)
    scores, labels = torch.ones(1, 2, device=device), torch.tensor([1], device=device)
    step = fp.plan(lambda: loss(scores, labels))
    first = [step().item() for _ in range(8)][-1]
    weight.mul_(2)
    assert step.skips and step().item() == 2 * first


def test_a_write_to_the_reference_reaches_the_module(matches):
    def program(device):
        weight, one, other = torch.ones(2), nn.BatchNorm1d(4), nn.BatchNorm1d(4)
        other.running_mean = one.running_mean
        loss = nn.CrossEntropyLoss(weight).to(device)
        one.to(device)
        weight.mul_(2)
        weight[0] += 1
        other(torch.randn(3, 4))
        return loss.weight, one.running_mean

    matches(program)


@pytest.mark.parametrize("is_fetched", [False, True])
def test_modules_that_leave_a_site_one_by_one_go_on_sharing(session, matches, is_fetched):
    def program(device):
        stays_here = is_fetched or device.type == "cpu"
        last = "cpu" if stays_here else session.sites["site-01"].device
        one, other = nn.BatchNorm1d(4), nn.BatchNorm1d(4)
        other.running_mean = one.running_mean
        other.num_batches_tracked = one.num_batches_tracked
        for target in (device, last):
            one.to(target)
            other.to(target)
        one(torch.randn(3, 4).to(last))
        return other.running_mean, other.num_batches_tracked

    matches(program)


def test_a_pointer_to_a_module_s_state_follows_it(matches):
    def program(device):
        norm = nn.BatchNorm1d(4).to(device)
        held = list(norm.buffers())
        norm(torch.randn(3, 4).to(device))
        norm.cpu()(torch.randn(3, 4))
        return held

    matches(program)


def test_a_constant_stays_with_the_modules_that_stay(session, device):
    weight, mean = torch.ones(2), torch.ones(2, device=device).div_(2)
    staying, leaving = (holding(weight).to(device) for _ in range(2))
    leaving.load_state_dict(leaving.state_dict())
    leaving.cpu()
    holding(mean).to(session.sites["site-01"].device)
    assert staying.held.device == mean.device == device
