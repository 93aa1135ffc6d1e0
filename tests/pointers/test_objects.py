"""Pointers as Python objects: in modules, copies, files and other libraries."""

import copy
import io
import pickle

import numpy as np
import pytest
import torch
from torch import nn

import farpoint as fp
from farpoint.client import devices


def tied():
    model = nn.Sequential(nn.Linear(3, 3), nn.BatchNorm1d(3), nn.Linear(3, 3))
    model[2].weight = model[0].weight
    return model


def step(model, optimizer):
    weight = model[0].weight
    optimizer.zero_grad()
    model(torch.arange(12.0).view(4, 3).sin().to(weight)).square().sum().backward()
    optimizer.step()


def test_moves_keep_parameters_tied_and_optimizers_attached(session, matches):
    def program(device):
        other = session.sites["site-01"].device if device.type != "cpu" else device
        model = tied()
        weight, seen = model[0].weight, []
        weight.note = "mine"
        weight.register_hook(lambda gradient: seen.append(gradient.clone()))
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        for move in (
            lambda: model.to(device),
            model.double,
            lambda: model.to(other, torch.bfloat16),
            model.half,
            model.cpu,
            model.float,
            lambda: model.to(str(device)),
        ):
            step(model, optimizer)
            unfinished = model[0](weight.detach())
            move()
            assert model[0].weight is model[2].weight is weight and unfinished.requires_grad
            assert isinstance(weight, nn.Parameter) and weight.note == "mine"
            assert weight.grad.device == weight.device == model[1].running_mean.device
        return model.state_dict(), seen

    matches(program)


def test_a_module_brought_back_has_ordinary_parameters(device):
    assert type(tied().to(device).cpu()[0].weight) is nn.Parameter


def test_backward_across_a_move_is_refused(device):
    model = nn.Linear(2, 2)
    loss = model(torch.ones(2)).sum()
    model.to(device)
    with pytest.raises(fp.OperationFailed, match="moved between"):
        loss.backward()


def test_to_empty_and_load_state_dict(device):
    source = tied()
    with torch.device("meta"):
        model = tied()
    model.to_empty(device=device).load_state_dict(source.state_dict())
    assert model[0].weight is model[2].weight
    back = tied()
    back.load_state_dict(model.state_dict())
    torch.testing.assert_close(back.state_dict(), source.state_dict(), rtol=0, atol=0)


def test_lazy_modules_are_made_at_the_site(matches):
    def program(device):
        model = nn.Sequential(nn.LazyLinear(3), nn.LazyBatchNorm1d()).to(device)
        model(torch.randn(4, 5, device=device)).square().sum().backward()
        return model.state_dict(), model[0].weight.grad

    matches(program)


def test_a_parameter_can_be_made_from_a_pointer(device):
    module = nn.Module()
    module.scale = nn.Parameter(torch.ones(2, device=device))
    module.scale.sum().backward()
    assert [p.grad.tolist() for p in module.parameters()] == [[1, 1]]


def test_deepcopy_keeps_views_and_ties(matches):
    def program(device):
        base = torch.randn(4, 6).to(device)
        copies = copy.deepcopy([base[1:, ::2], base, base.t(), base[0].expand(2, 6)])
        copies[0].zero_()
        model = tied().to(device)
        step(model, torch.optim.SGD(model.parameters(), 0.1))
        twin = copy.deepcopy(model)
        assert twin[0].weight is twin[2].weight and isinstance(twin[0].weight, nn.Parameter)
        step(twin, torch.optim.SGD(twin.parameters(), 0.1))
        return base, copies, model.state_dict(), twin.state_dict()

    matches(program)


def test_a_shallow_copy_shares_its_storage(matches):
    def program(device):
        base = torch.randn(4).to(device)
        copy.copy(base).add_(1)
        return base

    matches(program)


def test_a_saved_checkpoint_loads_as_plain_tensors_and_resumes(matches):
    def program(device):
        model, resumed, file = tied().to(device), tied().to(device), io.BytesIO()
        optimizer, other = (torch.optim.AdamW(each.parameters()) for each in (model, resumed))
        step(model, optimizer)
        torch.save([model.state_dict(), optimizer.state_dict(), model[0].weight], file)
        file.seek(0)
        weights, state, parameter = torch.load(file, weights_only=True)
        assert type(parameter) is nn.Parameter and type(weights["0.bias"]) is torch.Tensor
        resumed.load_state_dict(weights)
        other.load_state_dict(state)
        step(resumed, other)
        return resumed.state_dict(), parameter

    matches(program)


def test_loading_straight_onto_a_site_is_refused(device):
    file = io.BytesIO()
    torch.save(torch.ones(2), file)
    file.seek(0)
    with pytest.raises(RuntimeError, match="farpoint"):
        torch.load(file, map_location=device)


def test_values_come_as_python_objects(device):
    pointer = torch.tensor([1.5, 2.5], device=device)
    assert pickle.loads(pickle.dumps(pointer)).tolist() == pointer.tolist() == [1.5, 2.5]
    assert (float(pointer[0]), int(pointer[1]), bool(pointer[0])) == (1.5, 2, True)
    assert f"{pointer[0]:.2f}" == "1.50" and 2.5 in pointer
    assert pointer.numpy(force=True).tolist() == [1.5, 2.5]
    assert torch.tensor([pointer[1], pointer[0]]).tolist() == [2.5, 1.5]


@pytest.mark.filterwarnings("ignore:TypedStorage")
def test_a_storage_cannot_be_made_at_a_site(device):
    for make in (
        lambda: torch.UntypedStorage(4, device=device),
        lambda: torch.TypedStorage(4, dtype=torch.float32, device=str(device)),
        lambda: torch.ones(3).untyped_storage().to(device=device),
    ):
        with pytest.raises(fp.OperationFailed, match="make a tensor"):
            make()
    assert torch.UntypedStorage([1, 2], device="cpu").tolist() == [1, 2]


REACHING_FOR_MEMORY = {
    "numpy": lambda x: x.numpy(),
    "asarray": np.asarray,
    "data_ptr": lambda x: x.data_ptr(),
    "untyped_storage": lambda x: x.untyped_storage(),
    "storage": lambda x: x.storage(),
    "dlpack": torch.from_dlpack,
    "numpy dlpack": np.from_dlpack,
    "share_memory_": lambda x: x.share_memory_(),
}


@pytest.mark.filterwarnings("ignore:TypedStorage")
@pytest.mark.parametrize("name", REACHING_FOR_MEMORY)
def test_reaching_for_memory_says_to_fetch(device, name):
    with pytest.raises((TypeError, fp.OperationFailed), match=r"\.cpu\(\)"):
        REACHING_FOR_MEMORY[name](torch.ones(4, device=device)[1:])


UNSUPPORTED = {
    "to_sparse": lambda x: x.to_sparse(),
    "sparse upload": lambda x: torch.eye(2).to_sparse().to(x.device),
    "sparse gradient": lambda x: (
        nn.Embedding(3, 2, sparse=True).to(x.device)(x.long()).sum().backward()
    ),
    "mkldnn": lambda x: x.to_mkldnn(),
    "quantize": lambda x: torch.quantize_per_tensor(x, 0.1, 0, torch.quint8),
    "nested": lambda x: torch.nested.nested_tensor([x, x]),
    "apply_": lambda x: x.apply_(abs),
    "pin_memory": lambda x: x.pin_memory(),
    "set_ to a storage": lambda x: x.set_(torch.ones(3).untyped_storage()),
    "a generator at a site": lambda x: torch.Generator(x.device),
    "mixed devices": lambda x: x + torch.ones(3),
    "writing to the cpu": lambda x: torch.ones(()).add_(x[0]),
    "float8": lambda x: x.to(torch.float8_e5m2),
}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("name", UNSUPPORTED)
def test_what_sites_lack_raises_and_harms_nothing(device, name):
    pointer = torch.ones(3, device=device)
    with pytest.raises((RuntimeError, TypeError)):
        UNSUPPORTED[name](pointer)
    assert pointer.tolist() == [1, 1, 1]


def test_a_device_that_no_site_has_raises_and_harms_nothing(device, monkeypatch):
    pointer, unclaimed = torch.ones(3, device=device), 126 if device.index == 127 else 127
    # Earlier tests in this process may have used every index.
    tenants = {index: tenant for index, tenant in devices._tenants.items() if index != unclaimed}
    monkeypatch.setattr(devices, "_tenants", tenants)
    with pytest.raises(fp.OperationFailed, match="no site's device"):
        pointer.to(f"farpoint:{unclaimed}")
    assert pointer.tolist() == [1, 1, 1]


def test_another_tensor_subclass_is_told_to_become_plain(device):
    class Tagged(torch.Tensor):
        pass

    tagged = torch.ones(2).as_subclass(Tagged)
    with pytest.raises(fp.OperationFailed, match="plain tensor"):
        tagged.to(device)
    assert tagged.as_subclass(torch.Tensor).to(device).as_subclass(torch.Tensor).tolist() == [1, 1]


def test_repr_does_not_wait_and_shows_no_values(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    with cluster.connect() as session:
        model = nn.Linear(1, 1).to(session.sites["site-00"].device)
        nn.init.constant_(model.weight, 4711)
        session.synchronize()
        cluster.pause("site-00")
        texts = repr(model.weight), str(model.weight * 2), f"{model.weight.sum()}", repr(model)
        cluster.resume("site-00")
    assert texts[0] == "Pointer(site-00, shape=(1, 1), dtype=torch.float32, requires_grad=True)"
    assert "4711" not in "".join(texts)
