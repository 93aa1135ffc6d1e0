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
x.max()
x.median()
(0.3 * x[:20] + 0.7 * x[:20].roll(1, 0)).square().mean(0)
(x @ x.t()).amax(1).mean()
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
x.view(-1, 4)[:36].sum(0)
x.view(48, 2, 16).sum(1)
x.view(2, 48, 16).sum(0)
x.view(torch.uint8)[:1].sum(0)
x.view(torch.uint8).view(-1, 1)[:64].sum(0)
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
x.gather(0, put(torch.zeros(32, 16).long())).mean(0)
torch.cat([x[:5], x[:5]]).mean(0)
torch.cat([x[:1]] * 100 + [x[1:10]]).mean(0)
torch.cat([x[:1], x.new_zeros(31, 16)]).sum(0)
torch.cat([x[0], x.mean(0)])
torch.cat([x[i] for i in range(16)])
torch.stack([x[i, i] for i in range(16)])
eye(96) @ x
first.t() @ x
(first * x).sum(0)
(x * (torch.arange(96, device=x.device) == 0)[:, None]).sum(0)
(x * written(x.new_zeros(96, 1), (0, 1.0))).sum(0)
(x * x.new_ones(96, 1).cumsum(0).eq(1)).sum(0)
(x * F.pad(x.new_ones(1, 1), (0, 0, 0, 95))).sum(0)
torch.randn(96, 96, device=x.device) @ x
torch.where(first > 0, x, 0).sum(0)
x.masked_fill(first == 0, 0).sum(0)
F.conv1d(x.t()[:, None], first.view(1, 1, 96))
F.conv1d(x[None], first.view(1, 96, 1))
F.conv1d(first.view(1, 96, 1).expand(1, 96, 16), x[None])
F.max_pool1d(x.t()[None], 96)
running_mean(x[:2])
running_mean(x * first)
x.new_zeros(96, 16).scatter_add(0, put(torch.arange(96))[:, None].expand(96, 16), x)
x.new_zeros(1, 16).scatter(0, y[:, None].expand(96, 16) * 0, x)
x.new_zeros(2, 16).index_add(0, first[:, 0].long(), x)[1]
x.new_zeros(4, 16).index_put((y,), x)
written(x.clone(), (first[:, 0] == 0, 0.0)).sum(0)
written(x.new_zeros(96, 16), (0, x[0])).sum(0)
written(put(torch.zeros(32)), (slice(16), x[0]))[:16]
written(x.mean(0), (0, x[0, 0]))
written(x.new_zeros(2, 16), (0, x[0]), (1, 1.0))
through_foreach_alias(x)
torch.ops.aten.any.dims(x > 0, [])
(x * first[put(torch.ones(96).bool())]).sum(0)
x.new_ones(96, 16).index_add(0, x[:, 0].argsort(), x)
x.new_zeros(96, 16).index_add(0, x[:, 0].argsort() + 0, x)
x.new_zeros(96).scatter_add(0, x[:, 0].argsort() + 0, x[:, 1])
torch.bincount(x[:, 0].argsort(), x[:, 1])
F.dropout(x.new_ones(96, 96)) @ x
x.amax(0)
(x * eye(96)[:, :1].repeat(1, 96).diagonal()[:, None]).sum(0)
x.new_ones(96, 16).index_put((x.new_ones(96).bool(),), x, accumulate=True)
x.new_zeros(2, 96, 16).index_put((y * 0, x.new_ones(96).bool()), x, accumulate=True).sum(0)
x + x[:5].sum(0).expand(96, 16) + x[5:10].sum(0).expand(96, 16)
x.min(0).values
x.sort(0).values[0]
x.topk(1, 0).values
x.cumsum(0)[0]
x.unique()
x.sum(0) + x[0]
x[0] + x[1:10].mean()
x[:5].sum(0) + x[:5].sum(0)
x[:5].sum(0) + x[put(torch.arange(5))].sum(0)
(x @ x.t())[0].sum()
(x[:, None, 0] + x[None, :, 0])[:, 0].sum()
(x[:, None, 0] + x[None, :, 0])[0].sum()
(x[:, None, 0] + x[None, :, 0]).sum(0)
(x @ x.t()).flip(1)[:, 0].sum()
torch.linalg.svd(x).S
"""


def written(target, *writes):
    for where, value in writes:
        target[where] = value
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
