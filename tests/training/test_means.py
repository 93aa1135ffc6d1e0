"""Batches are pooled only for a metric whose operations show it to be a mean over records."""

from types import SimpleNamespace

import pytest
import torch
import torch.nn.functional as F
from monai.losses import DiceCELoss, DiceLoss
from monai.networks.nets import UNet
from torch import nn

from farpoint.training.means import doubt_about, doubt_about_alone, doubt_about_each

MODEL = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8), nn.LayerNorm(8), nn.Linear(8, 2))


def doubt(metric, model=MODEL, scans=(8,), labels=("int64",), judge=doubt_about):
    layouts = {
        "scans": SimpleNamespace(dtype="float32", shape=(0, *scans)),
        "labels": SimpleNamespace(dtype=labels[0], shape=(0, *labels[1:])),
    }
    return judge(
        lambda model, batch: metric(model(batch["scans"]), batch["labels"]), model, layouts, 5000
    )


MEANS = {
    "cross entropy": F.cross_entropy,
    "smoothed": lambda x, y: F.cross_entropy(x, y, label_smoothing=0.1),
    "accuracy": lambda x, y: (x.argmax(1) == y).sum() / len(y),
    "logits": lambda x, y: F.binary_cross_entropy_with_logits(x[:, 0], y.float()),
    "indexed": lambda x, y: -x.log_softmax(1)[torch.arange(len(y)), y].mean(),
    "several": lambda x, y: {"a": 1 - 2 * x.mean(0), "b": F.mse_loss(x[:, 0], y.float())},
    "top two": lambda x, y: (x.topk(2).indices == y[:, None]).any(1).float().mean(),
}
OTHERS = {
    "top 100": lambda x, y: y[x[:, 1].topk(min(100, len(y))).indices].float().mean(),
    "top 100 by slice": lambda x, y: y[x[:, 1].argsort()[:100]].float().mean(),
    "first 100": lambda x, y: x[:100].mean(),
    "first 100 by mask": lambda x, y: (y * (torch.arange(len(y), device=y.device) < 100)).sum(),
    "by rank": lambda x, y: (y * (x[:, 1].argsort().argsort() < 100)).float().mean(),
    "capped count": lambda x, y: y.sum().clamp(max=100) / len(y),
    "capped divisor": lambda x, y: y.sum() / min(100, len(y)),
    "branch": lambda x, y: (x.relu() if len(y) > 100 else x).mean(),
    "maximum": lambda x, y: y.max(),
    "ratio": lambda x, y: (x[:, 0] * y).sum() / x[:, 1].sum(),
    "centred": lambda x, y: (x - x.mean()).square().mean(),
    "read": lambda x, y: x.mean() * (y.sum().item() < 100),
}


@pytest.mark.parametrize("metric", MEANS.values(), ids=MEANS)
def test_means_pass(metric):
    assert doubt(metric) is None


@pytest.mark.parametrize("metric", OTHERS.values(), ids=OTHERS)
def test_what_only_looks_like_a_mean_on_small_batches_does_not(metric):
    assert doubt(metric)


def weights(like):
    return torch.tensor([1.0, 1.0], device=like.device)


def cox_terms(x, y):
    return (x[None, :, 0].exp() * (y[None] >= y[:, None])).sum(1).log() - x[:, 0]


ALONE = MEANS | {
    "weighted terms": lambda x, y: F.cross_entropy(x, y, weights(x), reduction="none").mean(),
    "weights of one": lambda x, y: x.sum() / torch.ones(len(x), device=x.device).sum(),
    "two views": lambda x, y: F.mse_loss(*torch.cat([x, 2 * x]).tanh().chunk(2)),
}
NOT_ALONE = OTHERS | {
    "class weights": lambda x, y: F.cross_entropy(x, y, weights(x)),
    "ignored labels": lambda x, y: F.cross_entropy(x, y, ignore_index=7),
    "masked": lambda x, y: (x[:, 0] * (y == 5)).sum() / (y == 5).sum(),
    "cox": lambda x, y: cox_terms(x, y).mean(),
    "mixup": lambda x, y: (x * x[torch.randperm(len(x), device=x.device)]).mean(),
    "rolled": lambda x, y: (x[:, 0] * y.roll(1)).mean(),
    "normalised": lambda x, y: F.batch_norm(x, None, None, training=True).abs().mean(),
}
TRAINING = nn.Sequential(
    nn.Unflatten(1, (2, 4)),
    nn.InstanceNorm1d(2),
    nn.GroupNorm(1, 2),
    nn.Flatten(),
    nn.Dropout(),
    nn.Linear(8, 2),
)


@pytest.mark.parametrize("name", ALONE | NOT_ALONE)
def test_a_loss_whose_records_could_not_run_alone_is_doubted(name):
    found = doubt((ALONE | NOT_ALONE)[name], TRAINING, judge=doubt_about_alone)
    assert (found is None) == (name in ALONE), found


@pytest.mark.parametrize(
    ("metric", "is_own"),
    [
        (lambda x, y: {"found": x.softmax(1)[:, 1], "true": y}, True),
        (lambda x, y: F.cross_entropy(x, y, weights(x), reduction="none"), True),
        (cox_terms, False),
        (lambda x, y: x.softmax(0), False),
        (lambda x, y: x.mean(0).expand_as(x), False),
        (lambda x, y: torch.arange(len(y), device=y.device), False),
        (lambda x, y: x.view(len(y), 1, 2).expand(len(y), 3, 2) / 7, True),
        (lambda x, y: F.avg_pool1d(F.pad(x, (1, 1)), 3, 1), True),
        (lambda x, y: x + torch.ones(len(y), 1, device=x.device), True),
        (lambda x, y: (x.new_ones(2, 2) @ x.T).T, True),
        (lambda x, y: x / len(y), False),
        (lambda x, y: x * torch.tensor(1 / len(y)), False),
        (lambda x, y: x + torch.full((), len(y), device=x.device), False),
        (lambda x, y: x / torch.ones(len(y), device=x.device).sum(), False),
        (lambda x, y: y * x.new_ones(len(y)).cumsum(0), False),
        (lambda x, y: x[torch.tensor(range(len(y))[::-1])], False),
        (lambda x, y: F.avg_pool1d(x.T[None], 3, 1, 1)[0].T, False),
        (lambda x, y: F.conv1d(x.T[None], x.new_ones(2, 2, 3), padding=1)[0].T, False),
        (lambda x, y: F.pad(x, (0, 0, 1, -1)), False),
        (lambda x, y: F.layer_norm(x, x.shape), False),
        (lambda x, y: x.triu(), False),
        (lambda x, y: x * x.new_tensor([2.0, 3.0]) + torch.tensor(1, device=x.device), True),
        (lambda x, y: F.hardswish(F.logsigmoid(x.T)).T, True),
        (lambda x, y: torch.isin(y, torch.tensor([1, 2], device=y.device)), True),
        (lambda x, y: x / torch.tensor(len(y), device=y.device), False),
        (lambda x, y: x / x.new_tensor(len(y)), False),
        (lambda x, y: y * torch.tensor(list(range(len(y))), device=y.device), False),
        (lambda x, y: x + x.new_ones(9000, 2)[: len(y)], False),
        (lambda x, y: torch.isin(y, y + 1), False),
        (lambda x, y: torch.cat([torch.sub(*x.chunk(2))] * 2), False),
    ],
)
def test_so_is_a_record_s_value_that_depends_on_its_batch(metric, is_own):
    assert (doubt(metric, judge=doubt_about_each) is None) == is_own


def test_a_segmentation_s_loss_passes_unless_it_is_over_the_batch():
    model = UNet(3, in_channels=1, out_channels=1, channels=(4, 8, 16), strides=(2, 2))
    shapes = {"scans": (1, 16, 16, 16), "labels": ("float32", 1, 16, 16, 16)}
    assert doubt(DiceCELoss(sigmoid=True), model, **shapes) is None
    assert doubt(DiceLoss(sigmoid=True, batch=True), model, **shapes)


def test_attention_within_a_record_passes():
    layer = nn.TransformerEncoderLayer(8, 2, 16, batch_first=True)
    assert doubt(lambda x, y: F.cross_entropy(x.mean(1), y), layer, (5, 8)) is None


@pytest.mark.parametrize("kind", [nn.LSTM, nn.GRU, nn.TransformerEncoderLayer])
def test_dropout_in_layers_that_put_the_sequence_first_passes(kind):
    layer = kind(8, 8, 2, dropout=0.2, batch_first=True)

    def loss(found, y):
        return F.cross_entropy((found[0] if isinstance(found, tuple) else found).mean(1), y)

    assert doubt(loss, layer, (5, 8), judge=doubt_about_alone) is None
