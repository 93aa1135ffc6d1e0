"""What ordinary training produces may leave under an aggregates grant."""

import pytest
import torch
from torch import nn

from farpoint.errors import ReleaseRefused
from tests.gate.families import FAMILIES, classifying, mlp_of

SKIPPED_OPTIMIZERS = ("Optimizer", "SparseAdam", "LBFGS", "Muon")
OPTIMIZERS = {
    name: kind
    for name, kind in vars(torch.optim).items()
    if isinstance(kind, type) and name not in SKIPPED_OPTIMIZERS
}
SETTINGS = [(name, {}) for name in OPTIMIZERS] + [(name, {"foreach": True}) for name in OPTIMIZERS]
SETTINGS += [
    ("SGD", {"momentum": 0.9, "nesterov": True, "weight_decay": 0.1}),
    ("Adam", {"amsgrad": True, "weight_decay": 0.1}),
    ("AdamW", {"fused": True}),
    ("RMSprop", {"centered": True, "momentum": 0.9}),
]
# These two read a norm of the weights at every step, which a short batch does not allow.
SHORT_SETTINGS = [setting for setting in SETTINGS if setting[0] != "Adafactor"]
ORDER = torch.randperm(96, generator=torch.Generator().manual_seed(1))


def rows(start, count):
    return ORDER[start : start + count]


def step(optimizer, loss_of, batch):
    optimizer.zero_grad()
    loss = loss_of(batch)
    loss.backward()
    nn.utils.clip_grad_norm_(optimizer.param_groups[0]["params"], 1.0)
    optimizer.step()
    return loss


def fetch_state(ward, model):
    return {name: ward.fetch(tensor) for name, tensor in model.state_dict().items()}


@pytest.mark.parametrize("name", FAMILIES)
def test_losses_gradients_and_weights_leave(ward, name):
    model, loss_of = FAMILIES[name](ward)
    before = {name: tensor.clone() for name, tensor in fetch_state(ward, model).items()}
    optimizer = torch.optim.AdamW(model.parameters())
    for batch in (rows(0, 12), slice(24, 36)):
        assert ward.fetch(step(optimizer, loss_of, batch)).isfinite()
    for parameter in model.parameters():
        assert parameter.grad is None or ward.fetch(parameter.grad).isfinite().all()
    after = fetch_state(ward, model)
    assert any(not torch.equal(before[name], after[name]) for name in before)
    with torch.no_grad():
        model.eval()
        assert ward.fetch(loss_of(rows(40, 12))).isfinite()


@pytest.mark.parametrize("name", ["lstm", "transformer", "language_model"])
def test_the_fused_kernels_of_the_cpu(local_ward, name):
    test_losses_gradients_and_weights_leave(local_ward, name)
    test_tiny_batches_leave_once_enough_have_been_trained_on(local_ward, name, 2)


def test_smoothed_labels_with_class_weights(ward):
    """PyTorch's own formula selects the targets by a mask, so the batch must be a full one."""
    model, weight = ward.put(mlp_of(nn.Tanh())), ward.put(torch.tensor([1.0, 2, 3, 4]))
    scores, y = model(ward.data["x"][:12]), ward.data["y"][:12]
    nn.functional.cross_entropy(scores, y, weight, label_smoothing=0.1).backward()
    assert ward.fetch(model[0].weight.grad).isfinite().all()


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("name", FAMILIES)
def test_tiny_batches_leave_once_enough_have_been_trained_on(ward, name, size):
    model, loss_of = FAMILIES[name](ward)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
    for start in range(0, 12, size):
        if start == 8:
            with pytest.raises(ReleaseRefused):
                fetch_state(ward, model)
        loss = step(optimizer, loss_of, rows(start, size))
    assert fetch_state(ward, model)
    with pytest.raises(ReleaseRefused):
        ward.fetch(loss)


@pytest.mark.parametrize("size", [1, 2])
def test_accumulated_gradients_and_losses_leave(ward, size):
    model, loss_of = FAMILIES["cnn_2d"](ward)
    losses, total = [], 0
    for start in range(0, 12, size):
        losses.append(loss_of(rows(start, size)) / 12)
        losses[-1].backward()
        total = total + losses[-1].detach()
    assert ward.fetch(total) == pytest.approx(ward.fetch(torch.stack(losses).sum()).item())
    assert all(ward.fetch(parameter.grad).isfinite().all() for parameter in model.parameters())


def optimized(ward, name, options):
    model, loss_of = classifying(ward, "x", mlp_of(nn.Tanh()))
    return model, loss_of, OPTIMIZERS[name](model.parameters(), **options)


@pytest.mark.parametrize(("name", "options"), SETTINGS, ids=str)
def test_every_optimizer(ward, name, options):
    model, loss_of, optimizer = optimized(ward, name, options)
    for start in (0, 16, 32):
        step(optimizer, loss_of, rows(start, 16))
    assert fetch_state(ward, model)


@pytest.mark.parametrize(("name", "options"), SHORT_SETTINGS, ids=str)
def test_weights_leave_after_a_short_batch(ward, name, options):
    model, loss_of, optimizer = optimized(ward, name, options)
    step(optimizer, loss_of, rows(0, 16))
    for start, short in ((16, 3), (40, 1), (60, 3)):
        loss = step(optimizer, loss_of, rows(start, short))
        assert fetch_state(ward, model)
        for value in (loss, model[0].weight.grad):
            with pytest.raises(ReleaseRefused):
                ward.fetch(value)
        ward.fetch(step(optimizer, loss_of, rows(start + 3, 16)))
        assert fetch_state(ward, model)


@pytest.mark.parametrize(("name", "options"), SHORT_SETTINGS, ids=str)
def test_every_optimizer_adds_up_single_records(ward, name, options):
    model, loss_of, optimizer = optimized(ward, name, options)
    for start in range(13):
        step(optimizer, loss_of, rows(start, 1))
        if start == 8:
            with pytest.raises(ReleaseRefused):
                fetch_state(ward, model)
    assert fetch_state(ward, model)


@pytest.mark.parametrize("norm", [nn.BatchNorm1d, nn.InstanceNorm1d])
def test_norm_statistics_recover_from_a_short_batch(ward, norm):
    layers = norm(6, affine=True, track_running_stats=True), nn.Flatten(), nn.Linear(48, 4)
    model, loss_of = classifying(ward, "series", nn.Sequential(*layers))
    optimizer = torch.optim.Adam(model.parameters())
    step(optimizer, loss_of, rows(0, 3))
    with pytest.raises(ReleaseRefused):
        ward.fetch(model[0].running_mean)
    step(optimizer, loss_of, rows(3, 16))
    assert fetch_state(ward, model)


@pytest.mark.parametrize(
    "loss_of",
    [
        lambda losses, first: losses[0],
        lambda losses, first: losses[:3].square().sum(),
        lambda losses, first: losses[[5] * 32].square().mean(),
        lambda losses, first: (losses * first).sum(),
    ],
)
def test_a_loss_that_singles_records_out_keeps_its_gradient_in(ward, loss_of):
    model, data = ward.put(mlp_of(nn.Tanh())), ward.data
    losses = nn.functional.cross_entropy(model(data["x"][:32]), data["y"][:32], reduction="none")
    loss = loss_of(losses, ward.put(torch.eye(32)[0].clone()))
    loss.backward()
    for value in (loss, model[0].weight.grad, model[0].bias.grad):
        with pytest.raises(ReleaseRefused):
            ward.fetch(value)


def test_predictions_are_joined_and_scored_with_a_short_last_batch(ward):
    model = ward.put(mlp_of(nn.Tanh()))
    with torch.no_grad():
        predicted = torch.cat([model(batch).argmax(1) for batch in ward.data["x"].split(31)])
    assert 0 < ward.fetch((predicted == ward.data["y"]).float().mean()) < 1


@pytest.mark.parametrize(("is_merged", "is_random"), [(False, False), (True, False), (False, True)])
def test_a_loss_over_the_tokens_that_a_mask_selects(ward, is_merged, is_random):
    model = ward.put(nn.Sequential(nn.Embedding(20, 8), nn.Linear(8, 20)))
    tokens = ward.data["tokens"][:48]
    scores = model(tokens)
    mask = torch.rand(48, 6, device=ward.device) < 0.3 if is_random else tokens > 5
    if is_merged:
        scores, tokens, mask = scores.flatten(0, 1), tokens.flatten(), mask.flatten()
    loss = nn.functional.cross_entropy(scores[mask], tokens[mask])
    assert ward.fetch(loss).isfinite()
    loss.backward()
    assert ward.fetch(model[1].weight.grad).isfinite().all()


def test_a_loss_over_the_records_that_a_mask_selects(ward):
    model = ward.put(mlp_of(nn.Tanh()))
    scores, y = model(ward.data["x"][:48]), ward.data["y"][:48]
    nn.functional.cross_entropy(scores[y > 0], y[y > 0]).backward()
    assert ward.fetch(model[0].weight.grad).isfinite().all()
