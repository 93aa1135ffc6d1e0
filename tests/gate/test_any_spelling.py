"""Sums are judged by their terms, and tables by their dataset's classes, however they are made."""

import itertools

import pytest
import torch
from torch import nn
from torch.nn import functional as F

import farpoint as fp
from farpoint.errors import ReleaseRefused
from tests.gate.test_groups_and_extremes import EVEN, LOOKUPS, RARE
from tests.gate.wards import RECORDS, PlainWard

SUMS = """
torch.cat([x * (g == k)[:, None] for k in range(4)], 1).sum(0)
torch.cat([x[:, None] * (g == k)[:, None, None] for k in range(4)], 1).mean(0)
torch.cat([x.T * (g == k) for k in range(4)]).std(1)
torch.cat([x.T * (g == k) for k in range(4)]).norm(dim=1)
torch.where(g == 3, 0.0, -torch.inf).softmax(0) @ x
(torch.where(g == 3, 0.0, -1e9).softmax(0)[:, None] * x).sum(0)
torch.where(g == classes[:, None], 0.0, -1e9).softmax(1) @ x
torch.xlogy((g == 3).float()[:, None], x.exp()).sum(0)
(x / torch.where(g == 3, 1.0, torch.inf)[:, None]).sum(0)
(x / (g == 3)[:, None]).nan_to_num(0, 0, 0).sum(0)
(x + torch.where(g == 3, 0.0, torch.nan)[:, None]).nansum(0)
(x + torch.where(g == 3, 0.0, -torch.inf)[:, None]).logsumexp(0)
(F.one_hot(g, 4)[:, :, None] * x[:, None].repeat(1, 4, 1)).sum(0)
(x * torch.cat([(g == 3)[:, None]] * 16, 1)).sum(0)
(x.repeat_interleave(3, 0) * (g == 3).repeat_interleave(3)[:, None]).sum(0)
(series.flatten(0, 1) * (g == 3).repeat_interleave(6)[:, None]).sum(0)
(series * (g == 3)[:, None, None].repeat(1, 6, 1)).sum((0, 1))
(images * (g == 3).float().view(-1, 1, 1, 1).repeat(1, 1, 32, 32).cumprod(3)).mean(0)
torch.xlogy((g == 3).float()[:, None], x.exp()).view(4, 24, 16).sum((0, 1))
F.one_hot(g, 4).float().cumprod(0).add(F.one_hot(g, 4)).T @ x
torch.cat([x.softmax(1), F.one_hot(g, 4)], 1).T @ x
sum(torch.xlogy((a == 3)[:, None], b.exp()).sum(0) for a, b in pairs(g, x, 48))
sum(torch.xlogy((a == 3)[:, None], b.exp()).sum(0) / 9 for a, b in pairs(g, x, 12))
sum(torch.xlogy((a == 3)[:, None], b.exp()).sum(0) for a, b in pairs(g, x, 4))
sum(F.one_hot(a, 4).float().T @ b for a, b in pairs(g, x, 1))
sum((a == classes)[:, None] * b for a, b in zip(g, x))
sum(torch.outer(F.one_hot(a, 4).float(), b) for a, b in zip(g, x))
sum(torch.where((a == classes)[:, None], b, 0) for a, b in zip(g, x))
sum(torch.xlogy((g == 3)[:, None], x.exp()))
sum((F.one_hot(a, 4)[..., None] * b[:, None].repeat(1, 4, 1)).sum(0) for a, b in pairs(g, x, 1))
sum((F.one_hot(a, 4)[..., None] * b[:, None].repeat(1, 4, 1)).sum(0) for a, b in pairs(g, x, 4))
sum(torch.cat([b * (a == k)[:, None] for k in range(4)], 1).sum(0) for a, b in pairs(g, x, 4))
(x ** (g == 3)[:, None]).prod(0)
torch.minimum(x, torch.where(g == 3, 99.0, -99.0)[:, None]).sum(0)
torch.where(g == 3, 0.0, -30.0).softmax(0) @ x
((g == 3) + 1e-8) @ x
(torch.xlogy((g == 3)[:, None], x.exp()).double() * 1e60).sum(0)
(torch.xlogy((g == 3)[:, None], x.exp()).double() * 1e-60).sum(0)
sum(side_by_side(a, b).mean(0) * 2 for a, b in pairs(g, x, 48))
torch.stack([side_by_side(a, b).sum(0) for a, b in pairs(g, x, 48)]).sum(0)
x.new_zeros(1, 16).index_add(0, y * 0, torch.xlogy((g == 3)[:, None], x.exp()))
F.nll_loss(x, torch.where(g == 3, y, -100))
F.cross_entropy(x, (g == 3).long(), ignore_index=0)
F.cross_entropy(x, torch.where(g == 3, y, -100), reduction="none").sum()
F.cross_entropy(series.flatten(0, 1), torch.where(g == 3, y, -100).repeat_interleave(6))
F.cross_entropy(series, (g == 3).long()[:, None].repeat(1, 8), ignore_index=0)
"""

REFUSED = """
x.triu().sum(0)
sum(x.new_zeros(4, 16).index_add(0, a, b) for a, b in pairs(g, x, 1))
(x * torch.cat([x[:, :1] == x[:, 0].max()] * 16, 1)).sum(0)
torch.cat([x[:1] @ x.new_ones(16, 16), x[1:] @ x.new_zeros(16, 16)]).sum(0)
x[:, None].repeat(1, 64, 1).amax((0, 1))
x[:, None].repeat(1, 200, 1).amin((0, 1))
x.repeat_interleave(64, 0).amax(0)
x[:, :, None, None].repeat(1, 4, 8, 8).amax((0, 2, 3))
x[:, :, None, None].repeat(1, 4, 4, 4).amax((0, 2, 3))
torch.stack([x] * 64).amax((0, 1))
torch.stack([x] * 64, 1).flatten(0, 1).quantile(1.0, 0)
(x[:95, :1] + torch.arange(16, device=x.device)).median(0).values
x.median(0).indices
torch.cat([x[:, :1] + torch.arange(15, device=x.device), x[:, 1:2]], 1).median(0).values
images.view(96, 64, 4, 4).amax((0, 2, 3))
images.median(0).values
volumes.amax((0, 2))
F.embedding(y * 0, x).mean(0)
F.embedding(torch.arange(96, device=x.device) % 2, x).mean(0)
F.embedding_bag(y[:, None] * 0, x).mean(0)
x.T.tril().mean(1)
x[:, 0].expand(96, 96).triu().tril().sum(1)
(x * (torch.rand(96, 1, device=x.device).argsort(0) == 0)).sum(0)
(x * (x[:, :1].cumsum(0) == x[0, 0])).sum(0)
x.index_fill(0, torch.arange(1, 96, device=x.device), 0).sum(0)
x.index_copy(0, torch.arange(1, 96, device=x.device), x.new_zeros(95, 16)).sum(0)
"""

ALLOWED = """
x.relu()[:10].mean(0)
images.view(96, 8, 128).amax((0, 2))
F.one_hot((images[:, 0] > 0).long(), 8).amax((0, 1, 2))
F.embedding(torch.arange(12, device=x.device), x).mean(0)
(x - 1).relu().mean(0)
(x - 2).relu().mean(0)
(images - 2).relu().mean(0)
x.isnan().float().mean(0)
(x * 0).sum(0)
sum(batch.isnan().sum(0) for batch in x.split(31))
sum(batch.isnan().float().sum(0) for batch in x.split(31))
sum(batch.isnan().float().sum(0) for batch in x.split(4))
sum(batch.isfinite().float().sum(0) for batch in x.split(31))
sum(x.isnan().float())
sum(batch.relu().sum(0) for batch in x.split(2))
(x > 2).float().mean(0)
F.one_hot(rare, 8).sum(0)
x.softmax(0).T @ x
(images.abs() * 999).to(torch.uint16).mean(0, dtype=torch.float32)
(images.abs() * 999).to(torch.uint32).sum(0)
sum(batch.relu().sum(0) for batch in x.split(12))
sum(batch.T @ batch for batch in x.split(1))
sum(batch.T @ batch for batch in x.relu().split(1))
sum(F.one_hot(a, 4).float().T @ F.one_hot(b, 4).float() for a, b in pairs(g, y, 1))
"""


def pairs(first, second, size):
    return zip(first.split(size), second.split(size), strict=True)


def side_by_side(groups, x):
    return torch.cat([x * (groups == k)[:, None] for k in range(4)], 1)


def evaluate(expression, ward, groups=RARE):
    x, y = ward.data["x"], ward.data["y"]
    protected, classes = classes_of(ward, groups), ward.put(torch.arange(4))
    names = {name: ward.data[name] for name in ("images", "series", "volumes")}
    names |= {"x": x, "y": y, "g": protected, "rare": protected, "classes": classes}
    return eval(expression, globals() | names)


@pytest.mark.parametrize("expression", SUMS.strip().splitlines())
def test_a_sum_leaves_only_if_enough_records_show_in_it(ward, expression):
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


def classes_of(ward, groups):
    return ward.data["y"] * 0 + ward.put(groups)


def test_a_replay_reads_its_own_terms(ward):
    x = ward.data["x"]
    step = fp.plan(lambda g: torch.xlogy((g == 3)[:, None], x.exp()).sum(0) / 2)
    for _ in range(4):
        assert step(classes_of(ward, EVEN)).cpu().any()
    with pytest.raises(ReleaseRefused):
        step(classes_of(ward, RARE)).cpu()
    assert step.replays >= 3


def dummies(table, index):
    return F.one_hot(index, len(table)).float()


def among_features(table, index):
    features = torch.cat(
        [index.new_ones(len(index), 2) * index[:, None].cos(), dummies(table, index)], 1
    )
    return features @ torch.cat([table.new_zeros(2, 16), table])


TABLES = LOOKUPS | {
    "shifted": lambda table, index: table[(index + 1) % len(table)],
    "computed": lambda table, index: table[dummies(table, index).argmax(1)],
    "compared": lambda t, i: (i[:, None] == torch.arange(len(t), device=t.device)).float() @ t,
    "identity": lambda table, index: torch.eye(len(table), device=table.device)[index] @ table,
    "broadcast": lambda table, index: (dummies(table, index)[:, :, None] * table).sum(1),
    "columns": lambda table, index: table.T[:, index].T,
    "second index": lambda table, index: table[None][index * 0, index],
    "channels": lambda t, i: F.conv1d(dummies(t, i)[..., None], t.T[..., None])[..., 0],
    "one by one": lambda t, i: sum((i == k)[:, None] * row for k, row in enumerate(t[:4])),
    "among features": among_features,
}
FITS = [fit for fit in itertools.product(TABLES, [1, 4, 12, RECORDS]) if fit != ("one by one", 1)]


def fitted(ward, lookup, index, places, size, wrap=lambda step: step):
    """The ninth record is in a late batch, unless the batches are large."""
    table = nn.Parameter(ward.put(torch.zeros(places, 16)))
    optimizer = torch.optim.SGD([table], lr=0.5, momentum=0.5)

    @wrap
    def step(rows):
        optimizer.zero_grad()
        F.mse_loss(lookup(table, index[rows]), ward.data["x"][rows]).backward()
        optimizer.step()

    for rows in torch.arange(RECORDS).roll(48 if size > 1 else 4)[: 20 * size].split(size):
        step(ward.put(rows))
    return table


@pytest.mark.parametrize("wrap", [lambda step: step, fp.plan], ids=["op by op", "plan"])
@pytest.mark.parametrize(("lookup", "size"), FITS)
def test_a_table_leaves_only_if_every_class_is_common(ward, lookup, size, wrap):
    assert ward.fetch(fitted(ward, TABLES[lookup], classes_of(ward, EVEN), 4, size, wrap)).any()
    for groups, places in ((RARE, 4), (torch.arange(RECORDS), RECORDS)):
        table = fitted(ward, TABLES[lookup], classes_of(ward, groups), places, size, wrap)
        with pytest.raises(ReleaseRefused):
            ward.fetch(table)


@pytest.mark.parametrize("lookup", LOOKUPS)
def test_a_long_table_stays_if_a_cohort_has_one_patient_of_each_common_class(ward, lookup):
    table = nn.Parameter(ward.put(torch.zeros(32, 16)))
    wards = classes_of(ward, torch.arange(RECORDS) % 8)
    rows = ward.put(torch.arange(12))
    F.mse_loss(TABLES[lookup](table, wards[rows]), ward.data["x"][rows]).backward()
    with pytest.raises(ReleaseRefused):
        ward.fetch(table.grad)


@pytest.mark.parametrize("size", [4, 12])
@pytest.mark.parametrize("starts", [(0, 4), (4, 0)])
@pytest.mark.parametrize("is_bag", [False, True])
def test_columns_of_categories_may_share_a_table_if_none_is_rare(ward, size, starts, is_bag):
    def lookup(table, codes):
        index = codes + ward.put(torch.tensor(starts))
        return F.embedding_bag(index, table) if is_bag else F.embedding(index, table).sum(1)

    def table_for(groups):
        codes = torch.stack([ward.data["y"], classes_of(ward, groups)], 1)
        return fitted(ward, lookup, codes, 100, size)

    assert ward.fetch(table_for(EVEN)).any()
    for table in map(table_for, (RARE, torch.arange(RECORDS))):
        with pytest.raises(ReleaseRefused):
            ward.fetch(table)


def test_a_rare_class_may_be_merged_with_another_or_left_out(ward):
    rare = classes_of(ward, RARE)
    assert ward.fetch(fitted(ward, TABLES["index"], rare.clamp(max=2), 4, 4)).any()
    table = nn.Parameter(ward.put(torch.zeros(4, 16)))
    F.mse_loss(table[rare[10:42]], ward.data["x"][10:42]).backward()
    assert ward.fetch(table.grad).any()
    F.mse_loss(table[rare[:32]], ward.data["x"][:32]).backward()
    with pytest.raises(ReleaseRefused):
        ward.fetch(table.grad)


@pytest.mark.parametrize("size", [4, 12])
def test_a_classifier_of_a_rare_class_leaves(ward, size):
    model = ward.put(nn.Sequential(nn.Linear(17, 32), nn.ReLU(), nn.Linear(32, 4)))
    optimizer, rare = torch.optim.Adam(model.parameters()), classes_of(ward, RARE)
    for x, y in zip(ward.data["x"].split(size), rare.split(size), strict=True):
        scores = model(torch.cat([x.relu(), y[:, None]], 1))
        loss = F.cross_entropy(scores, y) - (F.one_hot(y, 4) * scores.log_softmax(1)).mean()
        loss.backward()
        optimizer.step()
    assert all(ward.fetch(weight).any() for weight in model.parameters())


@pytest.mark.parametrize("rows", [slice(32), slice(None)])
@pytest.mark.parametrize("made", ["from a field", "on the CPU", "beforehand"])
def test_dummy_columns_for_each_patient_among_features_are_refused(ward, made, rows):
    x, columns = ward.data["x"], ward.put(torch.eye(RECORDS))
    if made == "from a field":
        features = torch.cat([x[rows], F.one_hot(classes_of(ward, torch.arange(96))[rows], 96)], 1)
    elif made == "on the CPU":
        features = torch.cat([x[rows], columns[rows]], 1)
    else:
        features = (F.pad(x, (0, RECORDS)) + F.pad(columns, (16, 0)))[rows]
    layer = ward.put(nn.Linear(16 + RECORDS, 16))
    F.mse_loss(layer(features), x[rows]).backward()
    with pytest.raises(ReleaseRefused):
        ward.fetch(layer.weight.grad)


def test_an_index_that_is_computed_for_each_batch_is_counted(ward):
    x = ward.data["x"][:48]
    for index, may_leave in (
        ((x[:, 0].sigmoid() * 96).long(), False),
        ((x[:, 0] > 0).long(), True),
    ):
        for lookup in ("index", "one_hot"):
            table = nn.Parameter(ward.put(torch.zeros(RECORDS, 16)))
            F.mse_loss(TABLES[lookup](table, index), x).backward()
            if may_leave and lookup == "index":
                assert ward.fetch(table.grad).any()
                continue
            with pytest.raises(ReleaseRefused):
                ward.fetch(table.grad)


def test_the_gradient_of_a_batch_with_one_known_label_is_refused(ward):
    layer, y = ward.put(nn.Linear(16, 4)), ward.data["y"]
    known = torch.where(classes_of(ward, RARE) == 3, y, -100)
    F.cross_entropy(layer(ward.data["x"][:32]), known[:32]).backward()
    with pytest.raises(ReleaseRefused):
        ward.fetch(layer.weight.grad)


def test_the_embedding_of_a_class_with_one_patient_stays(local_ward):
    x, table = local_ward.data["x"], nn.Parameter(torch.zeros(4, 16))
    optimizer = torch.optim.SGD([table], lr=1.0)
    F.mse_loss(table[classes_of(local_ward, RARE)[:32]], x[:32]).backward()
    optimizer.step()
    assert not local_ward.may_leave(table)


def test_a_row_for_each_patient_stays_if_dummy_columns_among_features_pick_it(local_ward):
    x, ids = local_ward.data["x"], classes_of(local_ward, torch.arange(RECORDS))
    layer = nn.Linear(16 + RECORDS, 16)
    F.mse_loss(layer(torch.cat([x, F.one_hot(ids)], 1)), x).backward()
    assert not local_ward.may_leave(layer.weight.grad)


def test_sums_by_group_stay_if_they_are_added_up_one_record_at_a_time(local_ward):
    is_in = (classes_of(local_ward, torch.arange(RECORDS))[:, None] == 9).float()
    is_in = torch.cat([is_in, 1 - is_in], 1)
    pairs = zip(is_in.split(1), local_ward.data["x"].split(1), strict=True)
    assert not local_ward.may_leave(sum(groups.T @ record for groups, record in pairs))
