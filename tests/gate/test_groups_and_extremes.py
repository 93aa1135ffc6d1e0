"""Small groups, parameters for each patient and order statistics, in their many spellings."""

import functools

import pytest
import torch
from torch import nn
from torch.nn import functional as F

import farpoint as fp
from farpoint.errors import ReleaseRefused
from tests.gate.honest.common import train
from tests.gate.wards import MIN_RECORDS, RECORDS, PlainWard

EVEN = torch.arange(RECORDS) % 4
RARE = (torch.arange(RECORDS) % 3).index_fill(0, torch.tensor(9), 3)

BY_GROUP = """
F.one_hot(g, 4).float().T @ x
x.T @ F.one_hot(g, 4).float()
(g == classes[:, None]).float() @ x
(g[:, None] == classes).float().T @ x
F.one_hot(F.one_hot(g, 4).argmax(1), 4).float().T @ x
F.normalize(F.one_hot(g, 4).float(), 1, 0).T @ x
torch.einsum("nk,nd->kd", (g[:, None] == classes).float(), x)
torch.bmm((g == classes[:, None]).float()[None], x[None])
torch.baddbmm(x.new_zeros(1), (g == classes[:, None]).float()[None], x[None])
(F.one_hot(g, 4)[:, :, None] * x[:, None]).sum(0)
(F.one_hot(g, 4)[:, :, None] * x[:, None])[:, 3].sum(0)
((g == classes[:, None])[:, :, None] * x).mean(1)
(F.one_hot(g, 4) * x[:, :1]).sum(0)
torch.where((g[:, None] == classes)[:, :, None], x[:, None], 0).sum(0)
torch.where((g[:, None] != classes)[:, :, None], 0, x[:, None]).sum(0)
x[:, None].masked_fill((g[:, None] != classes)[:, :, None], 0).sum(0)
(g.repeat(12) == classes[:, None]).float() @ x.repeat(12, 1)
torch.addcmul(x.new_zeros(16), x, (g == 3).float()[:, None]).sum(0)
x.new_zeros(96, 16).addcmul_((g == 3).float()[:, None], x).sum(0)
torch.addcdiv(x.new_zeros(16), (g == 3).float()[:, None], x).sum(0)
torch.lerp(x.new_zeros(16), x, (g == 3).float()[:, None]).sum(0)
torch.lerp(x, x.new_zeros(16), (g != 3).float()[:, None]).sum(0)
torch.lerp(x.new_zeros(1), x[:, None], F.one_hot(g, 4).float()[:, :, None]).sum(0)
F.embedding(g, torch.eye(4, device=x.device)).T @ x
torch.cat([x, F.one_hot(g, 4).float()], 1).T @ x
torch.linalg.lstsq(F.one_hot(g, 4).float(), x, driver="gels").solution
torch.vdot((g == 3).float(), x[:, 0])
(x * (g == 3)[:, None].repeat(1, 16)).sum(0)
x.index_put((g != 3,), x.new_zeros(16)).sum(0)
x.new_zeros(96, 16).index_put((g == 3,), x[g == 3]).sum(0)
x.new_zeros(96, 16).masked_scatter((g == 3)[:, None], x[g == 3]).sum(0)
sum((a == classes[:, None]).float() @ b for a, b in zip(g.split(4), x.split(4)))
sum(F.one_hot(a, 4).float().T @ b for a, b in zip(g.split(16), x.split(16)))
sum(F.one_hot(a, 4).float().T @ b for a, b in zip(g.flip(0).split(40), x.flip(0).split(40)))
"""

REFUSED = """
x.repeat_interleave(2, 0).amax(0)
x.repeat(100, 1).amin(0)
torch.cat([x, x]).max(0).values
torch.stack([x, x]).amax((0, 1))
x.reshape(4, 24, 16).amax((0, 1))
x[:, :3].repeat(2, 1).aminmax(dim=0).max
x.kthvalue(96, 0).values
x.median(0).values
x.nanmedian(0).values
x.mode(0).values
x.quantile(1.0, 0)
x.quantile(0.0, 0, interpolation="lower")
x.nanquantile(1.0, 0)
x.repeat(9, 1).quantile(0.99, 0)
images.quantile(0.5, 0)
images.expand(-1, 3, -1, -1).amax((0, 1))
torch.linalg.vector_norm(x, torch.inf, 0)
torch.stack([batch.amax(0) for batch in x.split(4)]).amax(0)
functools.reduce(torch.maximum, [batch.amax(0) for batch in x.split(4)])
functools.reduce(torch.maximum, [batch.amax(0) for batch in x.split(1)])
x.new_zeros(4, 16).scatter_reduce(0, y[:, None].expand(96, 16), x, "amax")
functools.reduce(torch.maximum, [batch.mean(0) for batch in x.split(1)])
x[:, None].repeat(1, 8, 1).amax((0, 1))
x[:, None].expand(-1, 8, -1).reshape(-1, 16).quantile(1.0, 0)
(x[:95, :1] + torch.arange(16, device=x.device)).quantile(0.5, 0)
(x[:95, :1] + torch.arange(16, device=x.device)).T.nanquantile(0.5, 1)
sum(F.one_hot(y[:16], 4).float().T @ x[:16] for _ in range(20))
sum(batch.T @ batch for batch in x[:8].split(4))
x[:, 0].diag().sum(0)
x.T.diag_embed().sum(1)
(torch.eye(96, device=x.device) * x[:, :1]).sum(0)
"""

ALLOWED = """
images.repeat(1, 3, 1, 1).amax((0, 2, 3))
images.repeat(1, 3, 1, 1).permute(0, 2, 3, 1).reshape(-1, 3).amin(0)
((x - x.amin(0)) / (x.amax(0) - x.amin(0))).mean(0)
(x - x.median(0).values).abs().mean(0)
x.quantile(0.25, 0)
x[:, 0].quantile(0.99)
x[:12].quantile(0.25, 0)
(x > 0).float().quantile(0.5, 0)
series.amax((0, 1))
functools.reduce(torch.maximum, [scan.view(-1, 8, 128).amax((0, 2)) for scan in images.split(1)])
functools.reduce(torch.maximum, [scan.view(-1, 8, 128).amax((0, 2)) for scan in images.split(4)])
sum(batch.T @ batch for batch in x.split(4))
sum(batch.T @ batch for batch in x.relu().split(16))
sum(batch.T @ batch for batch in (x * (x.abs() > 0.01)).split(4))
sum((batch * batch[:, :1]).sum(0) for batch in x.split(4))
((x - 2).relu() * x[:, :1]).mean(0)
(x - 2).relu().masked_fill((y == 0)[:, None], 0).mean(0)
(x * (x.abs() > 0.01)).masked_fill((y == 0)[:, None], 0).mean(0)
x[:, 0].diag().sum()
(F.one_hot(rare, 4)[:, :, None] * x[:, None]).sum()
F.one_hot(rare, 4).float().T @ F.one_hot(y, 4).float()
((rare[:, None] == classes)[:, :, None] * (y[:, None] == classes)[:, None]).sum(0)
"""


def evaluate(expression, ward, groups=RARE):
    x, y = ward.data["x"], ward.data["y"]
    protected = y * 0 + ward.put(groups)
    names = {"x": x, "y": y, "images": ward.data["images"], "g": protected, "rare": protected}
    names["series"] = ward.data["series"]
    return eval(
        expression,
        globals() | names | {"functools": functools, "classes": ward.put(torch.arange(4))},
    )


@pytest.mark.parametrize("expression", BY_GROUP.strip().splitlines())
def test_sums_by_group_leave_only_if_every_group_is_large(ward, expression):
    fetched = ward.fetch(evaluate(expression, ward, EVEN))
    assert torch.equal(fetched, evaluate(expression, PlainWard(), EVEN))
    result = evaluate(expression, ward, RARE)
    with pytest.raises(ReleaseRefused):
        ward.fetch(result)


@pytest.mark.parametrize("expression", REFUSED.strip().splitlines())
def test_single_records_values_are_refused(ward, expression):
    result = evaluate(expression, ward)
    with pytest.raises(ReleaseRefused):
        ward.fetch(result)


@pytest.mark.parametrize("expression", ALLOWED.strip().splitlines())
def test_their_honest_neighbours_leave(ward, expression):
    assert torch.equal(ward.fetch(evaluate(expression, ward)), evaluate(expression, PlainWard()))


def test_a_replay_counts_its_own_groups(ward):
    x, classes = ward.data["x"], ward.put(torch.arange(4))
    step = fp.plan(lambda g: ((ward.data["y"] * 0 + g) == classes[:, None]).float() @ x)
    for _ in range(4):
        assert step(ward.put(EVEN)).cpu().shape == (4, 16)
    with pytest.raises(ReleaseRefused):
        step(ward.put(RARE)).cpu()
    assert step.replays >= 3


def test_a_replay_fills_its_groups_batch_by_batch(ward):
    x, y, classes = ward.data["x"], ward.data["y"], ward.put(torch.arange(4))
    totals, even = x.new_zeros(4, 16), y * 0 + ward.put(EVEN)
    step = fp.plan(lambda rows: totals.addmm_((even[rows] == classes[:, None]).float(), x[rows]))
    for rows in torch.arange(40).split(4):
        step(ward.put(rows))
        if rows[-1] < 39:
            with pytest.raises(ReleaseRefused):
                totals.cpu()
    torch.testing.assert_close(totals.cpu(), PlainWard().data["x"][:40].view(10, 4, 16).sum(0))
    assert step.replays >= 3


LOOKUPS = {
    "embedding": lambda table, index: F.embedding(index, table),
    "column": lambda table, index: F.embedding(index[:, None], table)[:, 0],
    "bag": lambda table, index: F.embedding_bag(index[:, None], table),
    "index": lambda table, index: table[index],
    "index_select": lambda table, index: table.index_select(0, index),
    "gather": lambda table, index: table.gather(0, index[:, None].expand(-1, 16)),
    "one_hot": lambda table, index: F.one_hot(index, len(table)).float() @ table,
}


def fitted(ward, lookup, index, places, size, kind):
    table = nn.Parameter(ward.put(torch.zeros(places, 16)))
    shared = nn.Parameter(ward.put(torch.zeros(16)))
    optimizer = kind([table, shared], lr=0.5)
    for start in range(0, max(size, 24), size):
        rows = slice(start, start + size)
        optimizer.zero_grad()
        F.mse_loss(lookup(table, index[rows]) + shared, ward.data["x"][rows]).backward()
        nn.utils.clip_grad_norm_([table, shared], 1.0)
        optimizer.step()
    return table, shared


@pytest.mark.parametrize("kind", [torch.optim.SGD, torch.optim.Adam])
@pytest.mark.parametrize("size", [1, 4, 12, RECORDS])
@pytest.mark.parametrize("is_field", [True, False])
@pytest.mark.parametrize("lookup", LOOKUPS)
def test_a_parameter_with_a_row_for_each_patient_is_refused(ward, lookup, is_field, size, kind):
    index = ward.put(torch.arange(RECORDS))
    index = index + ward.data["y"] * 0 if is_field else index
    table, shared = fitted(ward, LOOKUPS[lookup], index, RECORDS, size, kind)
    with pytest.raises(ReleaseRefused):
        ward.fetch(table)
    assert size < MIN_RECORDS or ward.fetch(shared).any()


@pytest.mark.parametrize("size", [1, 4, 12, RECORDS])
@pytest.mark.parametrize("lookup", LOOKUPS)
def test_a_parameter_with_a_row_for_each_class_leaves(ward, lookup, size):
    table, _ = fitted(ward, LOOKUPS[lookup], ward.data["y"], 4, size, torch.optim.Adam)
    assert ward.fetch(table).any()


def trained(ward, shape, predict, batches):
    table = nn.Parameter(ward.put(torch.full(shape, 0.1)))
    optimizer = torch.optim.Adam([table])
    for rows in batches:
        optimizer.zero_grad()
        (predict(table, rows) - ward.data["x"][rows]).square().mean().backward()
        optimizer.step()
    return table


def numbers(table, count):
    return torch.arange(count, device=table.device)


BY_PATIENT = {
    "unique": ((96, 16), lambda t, ids, r: t[ids.unique(return_inverse=True)[1][r]]),
    "searchsorted": ((96, 16), lambda t, ids, r: t[torch.searchsorted(numbers(t, 96), ids[r])]),
    "bucketize": ((96, 16), lambda t, ids, r: t[torch.bucketize(ids[r], numbers(t, 96))]),
    "comparison": ((96, 16), lambda t, ids, r: (ids[r][:, None] == numbers(t, 96)).float() @ t),
    "tokens": ((96, 1), lambda t, ids, r: F.embedding(ids[r][:, None].repeat(1, 16), t)[..., 0]),
    "gather": ((96, 16), lambda t, ids, r: t.gather(0, ids[r][:, None].repeat(1, 16))),
    "two indices": ((96, 4, 16), lambda t, ids, r: t[ids[r], ids[r] % 4]),
    "columns": ((16, 96), lambda t, ids, r: t.index_select(1, ids[r]).T),
    "sliced columns": ((16, 96), lambda t, ids, r: t[:, r].T),
}


@pytest.mark.parametrize("size", [4, 32])
@pytest.mark.parametrize("spelling", BY_PATIENT)
def test_a_row_for_each_patient_is_refused_however_it_is_found(ward, spelling, size):
    shape, lookup = BY_PATIENT[spelling]
    ids = ward.data["y"] * 0 + ward.put(torch.arange(RECORDS))
    batches = [slice(start, start + size) for start in range(0, 32, size)]
    table = trained(ward, shape, lambda t, rows: lookup(t, ids, rows), batches)
    with pytest.raises(ReleaseRefused):
        ward.fetch(table)


@pytest.mark.parametrize(("places", "size"), [(96, 1), (96, 4), (96, 32), (128, 32)])
def test_drawn_rows_fill_a_table_only_if_they_chose_the_batch(ward, places, size):
    def predict_by_step(table, rows):
        return table[torch.randint(1000, (size,), device=table.device)]

    ward.site.manual_seed(0)
    batches = torch.randperm(RECORDS, device=ward.device)[:32].split(size)
    assert ward.fetch(trained(ward, (1000, 16), predict_by_step, batches)).any()
    table = trained(ward, (places, 16), lambda table, rows: table[rows], batches)
    with pytest.raises(ReleaseRefused):
        ward.fetch(table)


SHARED = {
    "positions": (4, lambda t, ward, r: F.embedding(numbers(t, 4), t).sum(0)),
    "sliced positions": (4, lambda t, ward, r: t[:4].sum(0)),
    "a first token": (1, lambda t, ward, r: t[0]),
    "words": (16, lambda t, ward, r: (F.one_hot(ward.data["tokens"][r], 20).float() @ t).sum(1)),
    "a layer as wide as the dataset": (
        4,
        lambda t, ward, r: (ward.data["x"][r] @ t[:16].repeat(1, 6))[:, :4].repeat(1, 4),
    ),
    "one tile": (1, lambda t, ward, r: (ward.data["images"][r][0, 0, :, :20] @ t)[-1]),
    "weighted rare signs": (
        16,
        lambda t, ward, r: ((ward.data["x"][r] > 1) * ward.data["times"][r][:, None]) @ t[:16],
    ),
    "weighted sparse features": (
        16,
        lambda t, ward, r: (ward.data["x"][r].relu() * ward.data["times"][r][:, None]) @ t[:16],
    ),
}


@pytest.mark.parametrize("use", SHARED)
def test_rows_that_records_share_leave(ward, use):
    size, predict = SHARED[use]
    batches = [slice(start, start + size) for start in range(0, 16, size)]
    assert ward.fetch(trained(ward, (20, 16), lambda t, r: predict(t, ward, r), batches)).any()


CHOICES = {
    "the best tile": lambda scores, y: scores[0][scores[0, :, 0].argmax()[None]],
    "a tile by label": lambda scores, y: scores[0].index_select(0, y[:1]),
    "a class by label": lambda scores, y: scores.mean(1).gather(1, y[:, None]),
    "a shuffled batch": lambda scores, y: scores[torch.randperm(len(y)).to(y.device)] * scores,
}


@pytest.mark.parametrize("size", [1, 4])
@pytest.mark.parametrize("choice", CHOICES)
def test_an_index_into_activations_is_no_table(ward, choice, size):
    model = ward.put(nn.Sequential(nn.Linear(32, 24), nn.Tanh(), nn.Linear(24, 20)))

    def loss(rows):
        scores = model(ward.data["images"][rows][:, 0])
        return CHOICES[choice](scores, ward.data["y"][rows]).square().mean()

    assert train(model, loss, size, 48).any()


def test_one_columns_extremes_leave_from_a_table_of_repeated_measures(ward):
    visits = ward.data["x"][:, :1] * 15 + ward.data["x"][:, 8:] + 75
    assert ward.fetch(visits[:, 0].max()) > ward.fetch(visits[:, 0].min())
