"""A label may name too many records, never too few: each row names all that can change it."""

import pytest
import torch
from torch.nn import functional as F

from farpoint.site.policy.labels import Source, holds_any
from farpoint.site.policy.labels.label import of_field
from tests.gate.wards import DATASET, MIN_RECORDS, LocalWard

COUNT = 12
ORDER = torch.arange(COUNT).roll(5)
KERNEL = torch.tensor([1.0, 2.0, 3.0])
with torch.random.fork_rng():
    torch.manual_seed(0)
    LSTM = torch.nn.LSTM(16, 4).requires_grad_(False)


def stepped(batch):
    weights = torch.ones(16, requires_grad=True)
    (weights * batch).square().sum().backward()
    return weights.detach().sub_(weights.grad)


MOVING = {
    "embedding": lambda x: F.embedding(ORDER, x),
    "max_pool": lambda x: F.max_pool1d(x.T[None], 3, 1, 1)[0].T,
    "avg_pool": lambda x: F.avg_pool1d(x.T, 3, 1, 1).T,
    "pad": lambda x: F.pad(x.T[None], (1, -1), mode="replicate")[0].T,
    "convolution": lambda x: F.conv1d(x.T[:, None], KERNEL[None, None], padding=1)[:, 0].T,
    "channel_shuffle": lambda x: F.channel_shuffle(x[None], 3)[0],
    "layer_norm": lambda x: F.layer_norm(x, x.shape),
    "group_norm": lambda x: F.group_norm(x[None], 2)[0],
    "lstm": lambda x: LSTM(x[:, None])[0][:, 0],
    "small mean": lambda x: x[:6] - x[:6].mean(0),
    "small batch_norm": lambda x: F.batch_norm(x[:6], None, None, training=True),
    "largest": lambda x: x / x.amax(0),
    "one record beside the largest": lambda x: (x[3] + x.amax(0)).expand(COUNT, -1),
    "young weights": lambda x: x * stepped(x[8:]),
    "renorm": lambda x: x.renorm(2, 1, 1.0),
    "class weights": lambda x: F.nll_loss(
        -torch.ones(COUNT, COUNT), ORDER, x[:, 0], reduction="none"
    ),
    "attention": lambda x: F.scaled_dot_product_attention(*[x[None, None]] * 3)[0, 0],
}
BATCHED = {
    "convolution": lambda x: F.conv1d(x[:, None], KERNEL[None, None]),
    "max_pool": lambda x: F.max_pool1d(x[:, None], 3),
    "layer_norm": lambda x: F.layer_norm(x, (16,)),
    "pixel_shuffle": lambda x: F.pixel_shuffle(x.view(-1, 4, 2, 2), 2),
}


def records(count=COUNT, width=16):
    return torch.rand(count, width, generator=torch.Generator().manual_seed(0))


def label_of(compute, x):
    with LocalWard() as ward:
        ward.relabel(x, of_field(Source(DATASET, MIN_RECORDS), "x", len(x), x[0].nbytes))
        return ward.label(compute(x).clone())


def named(compute, x):
    label = label_of(compute, x)
    return {record for record in range(len(x)) if holds_any(label, DATASET, [record])}


@pytest.mark.parametrize("layer", MOVING)
def test_a_layer_along_the_records_names_all_that_reach_a_row(layer):
    def rows(x):
        return MOVING[layer](x)[3:5]

    x, reaching = records(), set()
    for record in range(COUNT):
        changed = x.clone()
        changed[record] += 5
        if not torch.equal(rows(changed), rows(x)):
            reaching.add(record)
    assert reaching - {3, 4} and reaching <= named(rows, x)


@pytest.mark.parametrize("layer", BATCHED)
def test_a_layer_on_a_batch_names_only_each_rows_own_record(layer):
    assert named(lambda x: BATCHED[layer](x)[3:5], records()) == {3, 4}


@pytest.mark.parametrize(
    ("count", "view"),
    [
        (70_020, lambda x: x[:70_010].reshape(-1, 10, 4)),
        (1010, lambda x: x[:1000].unfold(0, 100, 1).transpose(1, 2)),
    ],
)
def test_a_large_view_with_records_on_two_axes_names_the_last_of_them(count, view):
    label = label_of(view, records(count, 4))
    assert holds_any(label, DATASET, [count - 11])
    assert not holds_any(label, DATASET, [count - 10])
