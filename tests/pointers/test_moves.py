"""A module that is moved changes nothing but its device, and its copies follow the CPU's rules."""

import copy
import io
import pickle

import pytest
import torch
from torch import nn

import farpoint as fp
from farpoint.client import devices


def saved_and_loaded(value):
    file = io.BytesIO()
    torch.save(value, file)
    file.seek(0)
    return torch.load(file, weights_only=False)


def entangled():
    model = nn.Sequential(nn.Linear(8, 4), nn.BatchNorm1d(4), nn.BatchNorm1d(4), nn.Linear(4, 8))
    model[2].running_mean = model[1].running_mean
    model[3].weight = nn.Parameter(model[0].weight.t())
    model.register_buffer("corner", model[0].weight.detach()[1:, 2:])
    model.register_buffer("bits", model[0].bias.detach().view(torch.int16)[1:])
    return model


def train(model, optimizer):
    model(torch.randn(6, 8).to(model[0].weight)).square().mean().backward()
    optimizer.step()
    return [each.clone() for each in model.state_dict().values()]


@pytest.mark.parametrize("dtype", [None, torch.float64])
def test_shared_buffers_and_views_stay_shared_as_on_the_cpu(session, matches, dtype):
    def program(device):
        other = device if device.type == "cpu" else session.sites["site-01"].device
        model, states = entangled(), []
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        for target in (device, other, "cpu"):
            states.append(train(model.to(target, dtype), optimizer))
            assert (model[1].running_mean is model[2].running_mean) == (dtype is None)
        # A view that is converted by itself has whatever strides a copy gives it.
        return [[each.contiguous() for each in state] for state in states]

    matches(program)


def test_a_plain_attribute_that_is_a_buffer_stays_that_buffer(matches):
    def program(device):
        model = nn.Sequential(nn.BatchNorm1d(4))
        model.mean = model[0].running_mean
        model.to(device)(torch.randn(3, 4).to(device))
        return model.mean

    matches(program)


def test_modules_that_move_one_by_one_go_on_sharing_a_buffer(matches):
    def program(device):
        one, other, emptied = (nn.BatchNorm1d(4) for _ in range(3))
        other.running_mean = emptied.running_mean = one.running_mean
        one.to(device)(torch.randn(3, 4).to(device))
        other.to(device)(torch.randn(3, 4).to(device))
        emptied.to_empty(device=device).running_mean.fill_(5)
        return one.running_mean, other.running_mean

    matches(program)


def test_a_shared_buffer_arrives_with_its_present_values_at_each_site(session, device):
    weight, other = torch.ones(2), session.sites["site-01"].device
    losses = [nn.CrossEntropyLoss(weight).to(each) for each in (device, other)]
    assert [loss.weight.device for loss in losses] == [device, other] and weight.is_cpu
    weight.numpy()[0] = 3
    losses.append(nn.CrossEntropyLoss(weight).to(device))
    assert losses[-1].weight.tolist() == [3, 1]
    session.reopen("site-00")
    assert nn.CrossEntropyLoss(weight).to(device).weight.tolist() == [3, 1]


def test_buffers_of_any_layout_move(matches):
    def program(device):
        model = nn.Module()
        column, number = torch.randn(3, 2)[:1, 1], torch.randn(2, dtype=torch.cfloat).conj()
        given = column, number, torch.empty(2, 0), torch.tensor(True), torch.randn(3).bfloat16()
        for index, buffer in enumerate(given):
            model.register_buffer(f"buffer{index}", buffer)
        return [buffer.resolve_conj() + 0 for buffer in model.to(device).buffers()]

    matches(program)


def test_type_keeps_the_optimizer_attached(matches):
    def program(device):
        model = nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 8)).to(device)
        model[1].weight = model[0].weight
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        model.type(torch.FloatTensor)
        assert model[1].weight is model[0].weight
        return train(model, optimizer)

    matches(program)


def test_a_move_keeps_grad_dtype(matches):
    def program(device):
        layer = nn.Linear(8, 4).bfloat16()
        layer.weight.grad_dtype = torch.float32
        for target in (device, "cpu"):
            for _ in range(3):
                layer.to(target)(torch.randn(1, 8).bfloat16().to(target)).sum().backward()
        return layer.weight.grad, layer.bias.grad

    matches(program)


def test_a_module_that_was_moved_in_inference_mode_still_trains(matches):
    def program(device):
        model = entangled()
        with torch.inference_mode():
            model.to(device)
        return train(model, torch.optim.SGD(model.parameters(), 0.1))

    matches(program)


def test_a_lazy_module_is_made_where_it_was_last_moved(device):
    back, there = nn.LazyLinear(2).to(device).cpu(), nn.LazyLinear(2).to(device).double()
    back(torch.ones(3))
    there(torch.ones(3, device=device).double())
    assert back.weight.is_cpu and there.weight.device == device


class Undecayed(nn.Parameter):
    pass


def test_what_a_move_cannot_keep_is_refused_before_anything_moves(device):
    model = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2))
    node = torch.autograd.graph.get_gradient_edge(model[1].weight).node
    with node.register_hook(print), pytest.raises(fp.OperationFailed, match="hooks"):
        model.to(device)
    model[1].bias = Undecayed(torch.ones(2))
    with pytest.raises(fp.OperationFailed, match="cannot be a Undecayed"):
        model.to(device)
    assert all(each.is_cpu for each in model.parameters())
    with pytest.raises(fp.OperationFailed, match="cannot be a Undecayed"):
        Undecayed(torch.ones(2, device=device))


@pytest.mark.filterwarnings("ignore:`torch.jit")
def test_a_script_module_moves_whole(matches):
    def program(device):
        model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Linear(4, 4)).eval()
        model[2].weight = model[0].weight
        script, results = torch.jit.script(model), []
        for target in (device, torch.device("cpu")):
            script.to(target)
            assert {each.device for each in script.state_dict().values()} == {target}
            with torch.no_grad():
                results.append(script(torch.randn(3, 4).to(target)))
        return results

    matches(program)


@pytest.mark.filterwarnings("ignore:`torch.jit")
def test_a_script_file_is_not_loaded_at_a_site(device):
    file = io.BytesIO()
    torch.jit.save(torch.jit.script(nn.Linear(2, 2)), file)
    file.seek(0)
    with pytest.raises(fp.OperationFailed, match="load it on the CPU"):
        torch.jit.load(file, map_location=device)


@pytest.mark.parametrize(
    "duplicate",
    [copy.copy, copy.deepcopy, saved_and_loaded, lambda it: pickle.loads(pickle.dumps(it))],
)
@pytest.mark.parametrize("wrap", [nn.Parameter, torch.Tensor.requires_grad_])
def test_copies_keep_what_they_keep_on_the_cpu(matches, duplicate, wrap):
    def program(device):
        original = wrap(torch.randn(4, 6).to(device)[1:, ::2].detach())
        original.square().sum().backward()
        original.note = ["mine"]
        twin = duplicate(original)
        note = getattr(twin, "note", None)
        kept = isinstance(twin, nn.Parameter), note, note is original.note, twin.grad
        twin.detach().add_(1)
        return original, twin, kept

    matches(program)


def test_a_deep_copy_of_a_module_has_no_gradients_and_no_shared_parameters(matches):
    def program(device):
        model = entangled().to(device)
        train(model, torch.optim.SGD(model.parameters(), 0.1))
        twin = copy.deepcopy(model)
        return train(twin, torch.optim.SGD(twin.parameters(), 0.1))

    matches(program)


def test_saved_views_follow_their_base_and_a_later_save_has_later_values(matches):
    def program(device):
        base, loaded = torch.randn(4, 6).to(device), []
        for _ in range(2):
            views = saved_and_loaded([base[1], base[0].expand(2, 6), base, base.t()[::2]])
            views[2].mul_(2)
            loaded.append(views)
            base.add_(1)
        return loaded

    matches(program)


def test_a_deep_copy_that_meets_a_mask_first_keeps_its_base_s_bytes(matches):
    def program(device):
        labels = torch.tensor([0, 2, 3, 255], dtype=torch.uint8, device=device)
        return copy.deepcopy([labels.view(torch.bool), labels, labels[1:]])[1:]

    matches(program)


def test_a_closed_session_s_device_reaches_no_other_site(cluster, monkeypatch):
    monkeypatch.setattr(devices, "_tenants", {})
    with cluster.connect() as session:
        site = session.sites["site-00"]
        name = str(site.device)
    for _ in range(130):
        with cluster.connect() as session:
            assert str(session.sites["site-01"].device) != name
    with pytest.raises(fp.ObjectLost):
        torch.ones(1).to(name)
    with cluster.connect() as session:
        assert str(session.sites["site-00"].device) == name
        with pytest.raises(fp.ObjectLost):
            torch.ones(1).to(site.device)


@pytest.mark.filterwarnings("ignore")
def test_a_tensor_without_memory_is_not_uploaded(device):
    masked = torch.masked.masked_tensor(torch.ones(3), torch.ones(3, dtype=torch.bool))
    with pytest.raises(fp.OperationFailed, match="no memory of its own"):
        torch.zeros(3, device=device).copy_(masked)


def test_a_move_under_the_profiler_names_the_cause(device):
    with torch.profiler.profile(record_shapes=True):
        layer = nn.Linear(2, 2)
        with pytest.raises(fp.OperationFailed, match="before you profile"):
            layer.to(device)


def test_models_that_were_assigned_one_state_train_apart(device):
    def trained(model, device):
        optimizer = torch.optim.SGD(model.to(device).parameters(), 0.1)
        model(torch.arange(12.0, device=device).view(3, 4)).square().sum().backward()
        optimizer.step()
        return model

    start, models = nn.BatchNorm1d(4).state_dict(), []
    for _ in range(3):
        model = nn.BatchNorm1d(4, device="meta")
        model.load_state_dict(start, assign=True)
        models.append(trained(model, device))
    expected = trained(nn.BatchNorm1d(4), "cpu").state_dict()
    for model in models:
        torch.testing.assert_close(model.cpu().state_dict(), expected, rtol=0, atol=0)
