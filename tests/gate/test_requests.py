"""One expression at a time: what may leave, with its value, and what may not."""

import pytest
import torch
from torch.nn import functional as F

from farpoint.errors import ReleaseRefused
from tests.gate.wards import fields

PLAIN = fields()
SKEWED = torch.tensor([0] * 100 + list(range(1, 10)))

ALLOWED = """
x.mean(0)
x[:10].sum()
x[5:45:4].var(0)
x.t()[3, 20:40].sum()
x.flatten()[32:320].view(-1, 4).sum(0)
x.view(torch.uint8)[:12].float().mean(0)
x[:12, None].expand(12, 3, 16).reshape(36, 16).norm(dim=0)
x[put(torch.arange(10).repeat(3))].mean(0)
x[[0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9]].mean(0)
x.index_select(0, put(torch.arange(20, 30))).mean(0)
x[put(torch.arange(96) % 2 == 0)].mean(0)
x[y == 1].mean(0)
x[x > 0].mean()
x.flatten()[put(torch.arange(96) * 16 + 3)].mean()
x.flatten()[put(torch.eye(1, 16).repeat(96, 1).bool()).flatten()].mean()
x[(y > 0).nonzero()[:, 0]].mean(0)
x[:, put(torch.tensor([3, 1]))].mean(0)
x.sort(0).values[20:70].mean(0)
x.cumsum(0).mean(0)
x.flip(0)[:10].sum(0)
(x - x.mean(0)).square().mean(0)
(x / x.max()).mean(0)
(x * put(torch.arange(16.0))).mean(0)
x.t() @ x
x.new_ones(96) @ x
torch.stack([x[i] for i in range(10)]).mean(0)
torch.cat([x[:5], x[50:55]]).mean(0)
x[0].new_zeros(3)
(x[:, None] - x[None]).square().sum(-1).mean()
sum(x[i : i + 2].sum(0) for i in range(0, 10, 2))
sum(x[i] for i in range(12)) / 12
x[:5].abs().mean() + x[5:10].abs().mean()
written(x.new_zeros(12, 16), *[(i, x[i]) for i in range(12)]).mean(0)
written(x.new_zeros(96, 20), ((ALL, slice(2, 18)), x)).mean(0)
written(x.clone(), ((ALL, 0), 1.0)).mean(0)
x.clone().copy_(x.mean(0))
x.clone().zero_()
(x[:, :4].argmax(1) == y).float().mean()
torch.bincount(y * 4 + x[:, :4].argmax(1), minlength=16)
x.histc(5, -2, 2)
x.new_zeros(4, 16).index_add(0, y, x)
x.new_zeros(4, 4).index_put((y, y), x.new_ones(96), accumulate=True)
x.new_zeros(4).scatter_add(0, y, x.new_ones(96))
x.isfinite().all()
torch.linalg.inv(x.t() @ x)
"""

REFUSED = """
x
x[0]
x[0, 0]
x[:10]
x.sum(1)
x.argmax(1)
x @ eye(16)
x[:9].sum(0)
x[:1].mean(0)
x[0].sum()
x.flatten()[:16].sum()
x.flatten()[15:161].sum()
x.view(-1, 4)[:36].sum(0)
x.view(16, 96).sum(0)
x.view(48, 2, 16).sum(1)
x.view(2, 48, 16).sum(0)
x.view(torch.uint8)[:1].sum(0)
x.view(torch.uint8).view(-1, 1)[:64].sum(0)
x.diagonal().sum()
x.as_strided((32, 16), (0, 1)).sum(0)
x.as_strided((32, 16), (1, 1)).sum(0)
x.unfold(0, 10, 1).sum(-1)
x[0].expand(32, 16).mean(0)
x[0].expand(32, 16).clone().mean(0)
x[:1].repeat(32, 1).mean(0)
x[:3].repeat(32, 1).mean(0)
x[:3].repeat_interleave(32, 0).mean(0)
x[[0] * 32].mean(0)
x[SKEWED].mean(0)
x[[0, -96, 1, -95, 2, -94, 3, -93, 4, -92]].mean(0)
x[put(torch.arange(96) < 3)].mean(0)
x[y * 0].mean(0)
x[y[:1] + put(torch.arange(10))].mean(0)
x[put(torch.arange(16)), put(torch.arange(16))].sum()
x.gather(0, put(torch.zeros(32, 16).long())).mean(0)
x.take(put(torch.arange(16))).sum()
F.embedding(put(torch.zeros(32).long()), x).mean(0)
torch.cat([x[:5], x[:5]]).mean(0)
torch.cat([x[:1]] * 100 + [x[1:10]]).mean(0)
torch.cat([x[:1], x.new_zeros(31, 16)]).sum(0)
torch.cat([x[:1], x[1:] * 0]).sum(0)
torch.cat([x[:1] * 1e9, x[1:] * 1]).sum(0)
torch.cat([x[0], x.mean(0)])
torch.cat([x[i] for i in range(16)])
torch.stack([x[i, i] for i in range(16)])
torch.cat([x, first.expand(96, 16)], 1).prod(1).sum()
(1 - torch.cat([x[1:] * 0 + 1, x.new_zeros(1, 16)])).mul(x.roll(-1, 0)).sum(0)
(torch.cat([x[:95], x.new_zeros(1, 16)]).eq(0) * x).sum(0)
eye(96) @ x
first.t() @ x
(first * x).sum(0)
(x + 1e9 * first).relu().sum(0)
(x * (torch.arange(96, device=x.device) == 0)[:, None]).sum(0)
(x * (torch.randperm(96, device=x.device) == 0)[:, None]).sum(0)
(x * written(x.new_zeros(96, 1), (0, 1.0))).sum(0)
(x * x.new_ones(96, 1).cumsum(0).eq(1)).sum(0)
(x * x.new_ones(96, 16).tril(-94)).sum(0)
(x * F.pad(x.new_ones(1, 1), (0, 0, 0, 95))).sum(0)
(x * x.new_ones(24).view(torch.uint8)[:, None]).sum(0)
(x * (x.mean() * first)).sum(0)
(x * (torch.rand(96, 1, device=x.device) < 0.02)).sum(0)
torch.randn(96, 96, device=x.device) @ x
torch.where(first > 0, x, 0).sum(0)
x.masked_fill(first == 0, 0).sum(0)
x.pow(first).sum(0)
x.tril(-94).sum(0)
F.pad(x, (0, 0, -95, 95)).sum(0)
F.conv1d(x.t()[:, None], first.view(1, 1, 96))
F.conv1d(x[None], first.view(1, 96, 1))
F.conv1d(first.view(1, 96, 1).expand(1, 96, 16), x[None])
F.max_pool1d(x.t()[None], 96)
F.mse_loss(x, first.expand(96, 16))
F.cross_entropy(x, put(torch.tensor([0] + [-100] * 95)))
F.batch_norm(x.t(), None, None, first[:, 0], training=True).sum(1)
F.layer_norm(x.t(), (96,), first[:, 0]).sum(1)
running_mean(x[:2])
running_mean(x.t())
running_mean(x * first)
x.new_zeros(96, 16).scatter_add(0, put(torch.arange(96))[:, None].expand(96, 16), x)
x.new_zeros(1, 16).scatter(0, y[:, None].expand(96, 16) * 0, x)
x.new_zeros(2, 16).index_add(0, first[:, 0].long(), x)[1]
x.new_zeros(4, 16).index_put((y,), x)
x.scatter(1, put(torch.arange(16))[None], 1e9).sum(0)
written(x.clone(), (slice(1, None), 0.0)).sum(0)
written(x.clone(), (slice(1, None), x[1:] * 0)).sum(0)
written(x.clone(), (slice(1, None), x[0])).mean(0)
written(x.clone(), (put(torch.arange(1, 96)), 0.0)).sum(0)
written(x.clone(), (first[:, 0] == 0, 0.0)).sum(0)
written(x.new_zeros(96, 16), (0, x[0])).sum(0)
written(x.new_zeros(16, 16), *[((i, i), x[i, i]) for i in range(16)]).sum(0)
written(put(torch.zeros(32)), (slice(16), x[0]))[:16]
written(x.mean(0), (0, x[0, 0]))
written(x.new_zeros(2, 16), (0, x[0]), (1, 1.0))
scaled_in_place(x.clone(), slice(1, None)).sum(0)
through_foreach_alias(x)
torch.ops.aten.any.dims(x > 0, [])
(x * first[put(torch.ones(96).bool())]).sum(0)
x[put(torch.eye(96, 16).bool())].sum()
x.new_zeros(10, 16).index_add(0, put(SKEWED), x[SKEWED]).sum(0)
(x.new_zeros(10, 16).index_add(0, put(SKEWED), x[SKEWED]) * x[:10].ne(0)).sum(0)
x.new_ones(96, 16).index_add(0, x[:, 0].argsort(), x)
x.new_zeros(96, 16).index_add(0, x[:, 0].argsort() + 0, x)
x.new_zeros(96).scatter_add(0, x[:, 0].argsort() + 0, x[:, 1])
torch.bincount(x[:, 0].argsort(), x[:, 1])
x.gather(0, x[:, :1].sort(0).values.nonzero()[:, 1:].expand(96, 16)).mean(0)
x[0] + torch.cat([x[1:10], x.new_zeros(1000, 16)]).mean(0)
x[[0] * 50].sum(0) + x[list(range(1, 10)) * 50].mean(0)
x[0].view(torch.int32) + x[1:10].sum(0)
(torch.cat([x[:1], x[1:] * 0]) @ eye(16)).sum(0)
F.dropout(x.new_ones(96, 96)) @ x
(x[:, None] * torch.randn(96, 96, 1, device=x.device)).sum(0)
x.amax(0)
x.max()
x.min(0).values
x.median()
x[:, 0].argmax()
x.sort(0).values[0]
x.topk(1, 0).values
x.norm(float("inf"), dim=0)
x.norm(100, dim=0)
(x * 0 + x.amax(0)).mean(0)
x.cumsum(0)[0]
x.unique()
x.sum(0) + x[0]
x[1:].sum(0) * 0 + x[:1].sum(0)
x[:1].sum(0) + 0 * x[1:10].sum(0)
x[:1].sum(0).add(x[1:10].sum(0), alpha=0)
x[:1].sum(0) + (x[1:10] * 0).sum(0)
x[0] + x[1:10].mean()
x[0] + x[1:10, :1].expand(9, 16).sum(0)
sum([x[0]] * 100 + [x[i] for i in range(1, 10)])
x[:5].sum(0) + x[:5].sum(0)
x[:5].sum(0) + x[put(torch.arange(5))].sum(0)
x[:5].max() + x[5:10].max()
(x * 0 + x[0]).mean(0)
(x * 0 + x[:2].sum(0)).mean(0)
(x[:20] - x[1:21]).sum(0)
(x @ x.t())[0].sum()
(x[:, None, 0] + x[None, :, 0])[:, 0].sum()
(x[:, None, 0] + x[None, :, 0])[0].sum()
(x[:, None, 0] + x[None, :, 0]).sum(0)
((x[:, None, 0] + x[None, :, 0]) * first.t()).sum()
((x[:, None, 0] + x[None, :, 0]) * first).sum()
(x @ x.t()).amax(1).mean()
((x[:, :1] * first.t()) * x[None, :, 0]).sum()
(x @ x.t()).flip(1)[:, 0].sum()
torch.linalg.svd(x).S
x[0].nonzero().shape
x[:4][y[:4] > 0].shape
"""


def written(target, *writes):
    for where, value in writes:
        target[where] = value
    return target


def scaled_in_place(target, where):
    target[where].mul_(0)
    return target


def running_mean(batch):
    mean, variance = batch.new_zeros(batch.shape[1]), batch.new_ones(batch.shape[1])
    F.batch_norm(batch, mean, variance, training=True, momentum=1.0)
    return mean


def through_foreach_alias(x):
    buffer = x.new_zeros(2, 16)
    torch._foreach_add_([buffer[0], buffer[1]], [x[0], x.new_ones(16)])
    return buffer


def evaluate(expression, data, put):
    names = {"x": data["x"], "y": data["y"], "put": put, "ALL": slice(None)}
    names |= {"eye": lambda size: put(torch.eye(size)), "first": put(torch.eye(96, 1))}
    return eval(expression, globals() | names)


@pytest.mark.parametrize("expression", ALLOWED.strip().splitlines())
def test_an_aggregate_leaves(ward, expression):
    fetched = ward.fetch(evaluate(expression, ward.data, ward.put))
    assert torch.equal(fetched, evaluate(expression, PLAIN, lambda tensor: tensor))


@pytest.mark.parametrize("expression", REFUSED.strip().splitlines())
def test_what_singles_records_out_is_refused(ward, expression):
    with pytest.raises(ReleaseRefused):
        ward.fetch(evaluate(expression, ward.data, ward.put))


@pytest.mark.parametrize(
    ("upload", "is_even"),
    [
        (torch.zeros(96, 16), True),
        (torch.full((96, 1), 0.5), True),
        (torch.arange(16.0).repeat(96, 1), True),
        (torch.arange(16.0).repeat(96, 1).t().contiguous().t(), True),
        (torch.arange(96.0)[:, None].repeat(1, 16), False),
        (written(torch.zeros(96, 16), ((95, 15), 1.0)), False),
        (written(torch.zeros(96, 1), (50, -0.0)), False),
    ],
)
def test_an_upload_seals_only_if_it_varies_along_the_records(local_ward, upload, is_even):
    weighted = local_ward.data["x"] * local_ward.put(upload)
    assert local_ward.may_leave(weighted.sum(0)) == is_even
