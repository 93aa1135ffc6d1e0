"""Views, in-place changes of shape, indexing and moves give what they give on the CPU."""

import pytest
import torch

import farpoint as fp
from farpoint.client.transport import untracking


def grid(device, *shape):
    return torch.randn(shape or (4, 6)).to(device)


def written_through(change):
    def program(device):
        base = grid(device)
        view = change(base)
        view.mul_(2)
        return base, view, view.storage_offset()

    return program


VIEWS = {
    "offset": lambda x: x[1:, 2:5].t()[1],
    "as_strided": lambda x: x[1:].as_strided((2, 2), (1, 7)),
    "as_strided from the start": lambda x: x[2:].as_strided((2, 2), (1, 7), 3),
    "smaller dtype": lambda x: x[1:].view(torch.int16),
    "larger dtype": lambda x: x[1:, 2:].view(torch.int64),
    "complex": lambda x: torch.view_as_complex(x[1:].view(3, 3, 2)),
    "conjugate": lambda x: torch.view_as_complex(x.view(4, 3, 2)).conj()[1],
    "negative": lambda x: torch.view_as_complex(x.view(4, 3, 2)).conj().imag,
    "diagonal": lambda x: x.diagonal(1),
    "unfold": lambda x: x.unfold(1, 2, 3),
    "split": lambda x: x.split([1, 3])[1].unbind(1)[2],
    "empty": lambda x: x[4:, 6:],
    "in place": lambda x: x[1:].t_().unsqueeze_(1).transpose_(0, 2).squeeze_(1),
    "as_strided_": lambda x: x[1:].as_strided_((3,), (2,), 5),
    "data": lambda x: x.data[2],
    "set_": lambda x: x.new_empty(3).set_(x[1:, ::2]),
    "shrunk": lambda x: x[1].resize_(2, 2),
}


@pytest.mark.parametrize("name", VIEWS)
@pytest.mark.parametrize("mode", [torch.enable_grad, torch.no_grad, torch.inference_mode])
def test_a_write_through_a_view_reaches_its_base(matches, name, mode):
    matches(mode()(written_through(VIEWS[name])))


def test_views_of_ordinary_tensors_in_inference_mode(matches):
    def program(device):
        base = grid(device)
        with torch.inference_mode():
            views = base.t(), base.reshape(-1), base.chunk(2)[1], base.t().contiguous()
        return views, [view.is_inference() for view in views]

    matches(program)


def test_gradients_flow_through_writes_to_views(matches):
    def program(device):
        leaf = grid(device).requires_grad_()
        work = leaf * 2
        work[1:, ::2].mul_(leaf[:3, :3]).t().sin_()
        return torch.autograd.grad(work.square().sum(), leaf)

    matches(program)


def test_autograd_refuses_a_view_whose_shape_changed_in_place(device):
    leaf = grid(device, 3, 3).requires_grad_()
    with pytest.raises(fp.OperationFailed, match="changes in place"):
        (leaf * 2)[:].t_()
    with pytest.raises(RuntimeError, match="modified inplace"):
        grid(device, 3, 3)[:].t_().mul_(leaf)


RESHAPES = {
    "t_": torch.Tensor.t_,
    "swapaxes_": lambda x: x.swapaxes_(0, 1),
    "as_strided_": lambda x: x.as_strided_((3, 3), (1, 3)),
    "under no_grad": torch.no_grad()(torch.Tensor.t_),
    "data": lambda x: setattr(x, "data", x.data.t()),
}


@pytest.mark.parametrize("name", RESHAPES)
@pytest.mark.parametrize("is_trained_yet", [True, False])
def test_autograd_refuses_a_view_whose_base_changed_shape(device, name, is_trained_yet):
    leaf = grid(device, 3, 3).requires_grad_()
    base = leaf * 2 if is_trained_yet else grid(device, 3, 3)
    row = base[1]
    RESHAPES[name](base)
    base.add_(leaf)
    with pytest.raises(RuntimeError, match="modified inplace"):
        row.sum().backward()


def test_a_base_can_change_shape_once_its_views_were_used_or_need_no_gradient(matches):
    def program(device):
        leaf, constant = grid(device, 3, 3).requires_grad_(), grid(device, 3, 3)
        base = leaf * 2
        earlier, row = base[1], constant[1]
        used = earlier + 1
        later = base.t_()[1]
        base.mul_(3), constant.t_().mul_(3)
        return row, torch.autograd.grad((used * later * row).sum(), leaf)[0].tolist()

    matches(program)


@pytest.mark.parametrize("part", [(..., slice(0, 6, 2)), 0], ids=["gapped", "short"])
def test_autograd_refuses_a_write_to_what_reaches_outside_its_view(device, part):
    base = grid(device).requires_grad_() * 2
    with pytest.raises(RuntimeError, match="modified inplace"):
        base[part].as_strided((2, 4), (4, 1)).mul_(2)


def test_as_strided_of_a_view_passes_gradients(matches):
    def program(device):
        leaf = grid(device).requires_grad_()
        base = leaf * 2
        base[1:].as_strided((2, 2), (1, 7)).mul_(3)
        windows = base[:, :5].as_strided((4, 4, 2), (6, 1, 1))
        return torch.autograd.grad(windows.square().sum(), leaf)

    matches(program)


@pytest.mark.parametrize(
    "part",
    [
        lambda x: x[:3, :3],
        lambda x: x[:, 2:],
        lambda x: x.t()[1::2],
        lambda x: x.view(2, 2, 6)[:, 1],
    ],
    ids=["block", "columns", "transposed", "chunk"],
)
def test_the_diagonal_of_a_view_with_gaps_can_be_filled(matches, part):
    def program(device):
        leaf = grid(device).requires_grad_()
        base = leaf * 2
        part(base).fill_diagonal_(-9)
        return base.detach(), torch.autograd.grad(base.square().sum(), leaf)

    matches(program)


def test_new_data_of_the_same_shape_and_a_first_size_need_no_search(device, monkeypatch):
    searches = []
    monkeypatch.setattr(untracking, "instances_of", lambda kind: searches.append(kind) or [])
    weight = grid(device, 3, 3).requires_grad_()
    row = weight[1]
    weight.data = grid(device, 2, 9)[1].view(3, 3)
    torch.randn(3, out=row.new_empty(0))
    assert not searches
    weight.data = weight.data.t()
    assert searches


def test_new_tensors_stay_at_their_models_site(session):
    for site in session.sites.values():
        model = torch.ones(2, device=site.device)
        made = model.new_tensor([1]), model.new([1, 2]), model.new(2, 3), model.new()
        assert [tuple(each.shape) for each in made] == [(1,), (2,), (2, 3), (0,)]
        assert {each.device for each in made} == {site.device}


def test_a_saved_tensor_changed_through_a_view_is_noticed(device):
    saved = grid(device).requires_grad_().exp()
    saved.detach()[0].zero_()
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        saved.sum().backward()


def test_a_view_cannot_pass_the_end_of_its_storage(device):
    with pytest.raises(RuntimeError, match="storage"):
        grid(device)[2:].as_strided((4, 6), (6, 1))


def test_a_tensor_that_grows_keeps_its_values(matches):
    matches(lambda device: grid(device).resize_(5, 6)[:4])
    matches(lambda device: torch.add(grid(device).t(), 1, out=torch.empty(0, device=device)))


def test_a_tensor_cannot_grow_away_from_its_views(device):
    base = grid(device)
    view = base[0]
    with pytest.raises(fp.OperationFailed, match="cannot grow"):
        base.resize_(100)
    assert torch.equal(view, base[0])
    empty = torch.empty(0, device=device)
    alias = empty.view(-1)
    empty.resize_(3)
    with pytest.raises(fp.OperationFailed, match="cannot grow"):
        alias.resize_(3)


def test_data_can_be_replaced(matches):
    def program(device):
        weight, other = grid(device).requires_grad_(), grid(device, 3).double()
        weight.data = other[1:]
        other.add_(1)
        return weight, torch.autograd.grad(weight.square().sum(), weight)

    matches(program)


def test_data_cannot_cross_between_a_site_and_the_cpu(device):
    with pytest.raises(fp.OperationFailed, match="at a site too"):
        grid(device).data = torch.ones(2)
    with pytest.raises(RuntimeError, match="incompatible tensor type"):
        torch.ones(2).data = grid(device)


INDICES = {
    "list": [2, 0],
    "lists": ([2, 0], [1, 1]),
    "bools": [True, False, True, True],
    "true": True,
    "tensor": torch.tensor([[3], [1]]),
    "number in a tensor": torch.tensor(2),
    "mask": torch.arange(24).view(4, 6) % 5 == 0,
    "mixed": (None, slice(1, None), torch.tensor([5, 0]), ...),
    "nothing": [],
}


@pytest.mark.parametrize("name", INDICES)
def test_indexing_and_assignment(matches, name):
    def program(device):
        index, base = INDICES[name], grid(device)
        picked = base[index].clone()
        filled, copied, added = base.clone(), base.clone(), base.clone()
        filled[index] = 1.5
        copied[index] = picked * 3
        added[index] += torch.tensor(2.0)
        return picked, filled, copied, added

    matches(program)


def test_a_slice_can_be_assigned_from_the_cpu(matches):
    def program(device):
        base = grid(device)
        base[1:3] = torch.arange(6)
        base[0, 0] = True
        return base

    matches(program)


SOURCES = {
    "transposed": lambda: torch.randn(3, 4, 5).permute(2, 0, 1),
    "gapped": lambda: torch.randn(6, 8, 4).permute(2, 0, 1)[::2, 1:, ::3],
    "overlapping": lambda: torch.randn(9).unfold(0, 4, 1).t(),
    "expanded": lambda: torch.randn(3, 1).expand(2, 3, 4),
    "channels last": lambda: torch.randn(2, 1, 3, 3).to(memory_format=torch.channels_last),
    "conjugate": lambda: torch.randn(3, 2, dtype=torch.complex64).mH,
    "empty": lambda: torch.randn(2, 0, 3),
    "number": lambda: torch.tensor(True),
}


@pytest.mark.parametrize("name", SOURCES)
def test_a_move_gives_the_strides_of_a_clone(session, device, name):
    source = SOURCES[name]()
    there = source.to(device)
    further = there.to(session.sites["site-01"].device)
    for moved in (there, further, further.cpu()):
        assert moved.stride() == source.clone().stride()
        assert torch.equal(moved.cpu(), source)


def test_a_move_can_convert_too(matches):
    options = {"dtype": torch.float16, "memory_format": torch.channels_last, "copy": True}
    matches(lambda device: torch.randn(2, 3, 4, 5).to(device, **options))
    matches(lambda device: grid(device, 2, 3, 4, 10)[..., ::2].to("cpu", **options))


def test_factories(matches):
    def program(device):
        model = torch.randn(4, 6, device=device).t()
        with torch.device(device):
            made = torch.ones(2), torch.tensor([1.5]), torch.nn.Linear(2, 3).weight
        return (
            made,
            torch.tensor([[1, 2], [3, 4]], device=device),
            torch.as_tensor(torch.arange(3).numpy(), device=device),
            torch.tensor(2.5, device=device, requires_grad=True),
            model.new_tensor([1, 2]),
            torch.zeros_like(torch.ones(3, 2).t(), device=device),
            torch.ones_like(model, device="cpu"),
            torch.randint(9, (5,), device=device),
            torch.randperm(7, device=device),
            torch.hann_window(5, device=device),
        )

    matches(program)


def test_a_cpu_leaf_gets_its_gradient_from_a_site(matches):
    def program(device):
        leaf = torch.randn(3, 4, requires_grad=True)
        leaf.t().to(device).tanh().sum(0).cpu().square().sum().backward()
        return leaf.grad, leaf.grad.device.type

    matches(program)
