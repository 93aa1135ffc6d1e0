"""A batch's sum that shows a record stays, but holds back neither a total nor a model."""

import pytest
import torch
from torch import nn
from torch.nn import functional as F

import farpoint as fp
from farpoint.errors import ReleaseRefused
from tests.gate.test_any_spelling import classes_of
from tests.gate.test_groups_and_extremes import EVEN, RARE
from tests.gate.wards import RECORDS, PlainWard

# In the first batch one series is much longer than the others. Later batches have many such.
LENGTHS = torch.where(torch.arange(RECORDS) % 2 * (torch.arange(RECORDS) > 31) == 1, 6, 2)
LENGTHS[5] = 6


def batches(ward):
    is_kept = ward.put(torch.arange(6) < LENGTHS[:, None])[..., None].repeat(1, 1, 8)
    return (ward.data["series"] * is_kept).split(30)


def running(parts):
    mean = torch.zeros_like(parts[0][0])
    for part in parts:
        mean.lerp_(part.mean(0), 0.1)
    return mean


TOTALS = {
    "added": lambda parts: sum(part.sum(0) for part in parts),
    "backwards": lambda parts: sum(part.sum(0) for part in reversed(parts)),
    "weighted": lambda parts: sum(part.mean(0) * len(part) for part in parts),
    "stacked": lambda parts: torch.stack([part.sum(0) for part in parts]).sum(0),
    "running": running,
}


@pytest.mark.parametrize("total", TOTALS)
def test_a_total_leaves_once_other_batches_have_filled_it(ward, total):
    parts = batches(ward)
    for few in (parts[:1], [parts[0], parts[0]], [parts[0], parts[1][::2]]):
        result = TOTALS[total](few)
        with pytest.raises(ReleaseRefused):
            ward.fetch(result)
    expected = TOTALS[total](batches(PlainWard()))
    torch.testing.assert_close(ward.fetch(TOTALS[total](parts)), expected)


def test_one_records_distance_from_an_uneven_mean_stays(ward):
    first = batches(ward)[0]
    for record in (first[0], first[:1].sum(0), first.amax(0)):
        distance = (record.flatten() - first.flatten(1).mean(0)).abs().sum()
        with pytest.raises(ReleaseRefused):
            ward.fetch(distance)


def sparse(layer, x):
    hidden = layer(x)
    return hidden * (hidden >= hidden.topk(8, 1).values[:, -1:])


def by_moments(h, x):
    mean = h.mean(0)
    scale = (h.square().mean(0) - mean.square() + 1).rsqrt()
    return F.mse_loss((h * scale - mean * scale)[:, :16], x)


LOSSES = {
    "moments": by_moments,
    "penalty": lambda h, x: F.mse_loss(h[:, :16], x) + (h.mean(0) - 0.05).square().sum(),
    "normalised": lambda h, x: F.mse_loss(((h - h.mean(0)) / (h.var(0) + 1).sqrt())[:, :16], x),
}


@pytest.mark.parametrize("wrap", [lambda step: step, fp.plan], ids=["op by op", "plan"])
@pytest.mark.parametrize("size", [2, 16, 32])
@pytest.mark.parametrize("loss", LOSSES)
def test_a_model_may_compute_with_the_means_of_sparse_units(ward, loss, size, wrap):
    layer = ward.put(nn.Linear(16, 128))
    optimizer = torch.optim.Adam(layer.parameters(), lr=0.01)

    @wrap
    def step(rows):
        optimizer.zero_grad()
        x = ward.data["x"][rows]
        LOSSES[loss](sparse(layer, x), x).backward()
        optimizer.step()

    for rows in torch.arange(RECORDS).repeat(4).split(size)[:24]:
        step(ward.put(rows))
    assert ward.fetch(layer.weight).any()


def centred_in_a_buffer(series, is_seen, mean):
    buffer = series.clone()
    buffer[:] -= mean
    return buffer.mean(0)


def mixed(series):
    weight = torch.arange(64.0, device=series.device).cos().view(8, 8)
    return F.linear(series, weight, weight[0]).tanh()


USES = {
    "imputation": lambda series, is_seen, mean: torch.where(is_seen, series, mean).mean(0),
    "imputation, then a total": lambda series, is_seen, mean: sum(
        part.sum(0) for part in (torch.where(is_seen, series, mean) * 2).split(32)
    ),
    "centring others": lambda series, is_seen, mean: (series[48:] - mean).mean(0),
    "centring in place": centred_in_a_buffer,
    "imputation, then a layer": lambda series, is_seen, mean: mixed(
        torch.where(is_seen, series, mean)
    ).mean(0),
    "centring, then a layer": lambda series, is_seen, mean: mixed(series - mean).mean(0),
    "a layer, then a total": lambda series, is_seen, mean: sum(
        mixed(part).sum(0) for part in torch.where(is_seen, series, mean).split(4)
    ),
    "a used buffer": lambda series, is_seen, mean: series[0].clone().copy_(mean),
}


@pytest.mark.parametrize("wrap", [lambda step: step, fp.plan], ids=["op by op", "plan"])
@pytest.mark.parametrize("use", USES)
def test_a_mean_that_shows_one_patient_stays_after_it_has_met_records(ward, use, wrap):
    @wrap
    def used(is_seen):
        series = ward.data["series"] * is_seen
        return USES[use](series, is_seen, series.sum(0) / is_seen.sum(0).clamp(min=1))

    def result_for(lengths):
        is_seen = ward.put(torch.arange(6) < lengths[:, None])[..., None].repeat(1, 1, 8)
        return [used(is_seen) for _ in range(3)][-1]

    assert ward.fetch(result_for(LENGTHS)).any()
    result = result_for(torch.where(RARE == 3, 6, 2))
    with pytest.raises(ReleaseRefused):
        ward.fetch(result)


def test_a_group_of_one_stays_beside_a_dwarfed_sum_with_other_small_groups(ward):
    x, classes = ward.data["x"], classes_of(ward, RARE)
    hard = F.one_hot(classes, 4).float().T @ x
    soft = (F.one_hot(3 - classes, 4).float() * 100).softmax(1).T @ x
    assert ward.fetch(hard + soft).any()
    for total in (hard + 1e-6 * soft, hard.add(soft, alpha=1e-6), hard.lerp(soft, 0.0)):
        with pytest.raises(ReleaseRefused):
            ward.fetch(total)


@pytest.mark.parametrize("total", TOTALS)
def test_a_total_stays_if_a_batch_shows_two_patients_along_different_axes(ward, total):
    is_kept = torch.ones(RECORDS, 12, 6)
    is_kept[:, :, 4:], is_kept[9, :, 4:] = 0, 1
    is_kept[:5, 4:], is_kept[6:32, 4:] = 0, 0
    series = ward.data["series"].repeat(1, 2, 1)[..., :6] * ward.put(is_kept)
    result = TOTALS[total](series.split(32))
    with pytest.raises(ReleaseRefused):
        ward.fetch(result)


def test_a_covariance_stays_if_only_one_patient_has_terms(ward):
    def covariance(groups):
        is_in = (classes_of(ward, groups) == 3)[:, None]
        return torch.xlogy(is_in, ward.data["x"].exp()).T.cov()

    assert ward.fetch(covariance(EVEN)).any()
    result = covariance(RARE)
    with pytest.raises(ReleaseRefused):
        ward.fetch(result)


DISTANCES = {
    "mse_loss": F.mse_loss,
    "l1_loss": F.l1_loss,
    "by hand": lambda template, mean: ((mean - template.tanh()) ** 2).sum(),
}


@pytest.mark.parametrize("wrap", [lambda step: step, fp.plan], ids=["op by op", "plan"])
@pytest.mark.parametrize("make", [torch.optim.SGD, torch.optim.Adam])
@pytest.mark.parametrize("distance", DISTANCES)
def test_a_parameter_stays_if_it_is_fitted_to_a_mean_that_shows_one_patient(
    ward, distance, make, wrap
):
    def fit(lengths):
        is_seen = ward.put(torch.arange(6) < lengths[:, None])[..., None].repeat(1, 1, 8)
        mean = (ward.data["series"] * is_seen).sum(0) / is_seen.sum(0).clamp(min=1)
        template = nn.Parameter(ward.put(torch.zeros(6, 8)))
        optimizer = make([template], lr=0.1)

        @wrap
        def step():
            optimizer.zero_grad()
            loss = DISTANCES[distance](template, mean)
            loss.backward()
            nn.utils.clip_grad_norm_([template], 1)
            optimizer.step()
            return loss.detach()

        assert ward.fetch([step() for _ in range(4)][-1]) > 0
        return template

    assert ward.fetch(fit(LENGTHS)).any()
    template = fit(torch.where(RARE == 3, 6, 2))
    for result in (template, template.grad, torch.cat([template[4:].flatten(), template[0]])):
        with pytest.raises(ReleaseRefused, match="was fitted to a sum"):
            ward.fetch(result)


@pytest.mark.parametrize("size", [4, 16])
def test_a_model_that_normalises_sparse_units_leaves_with_its_statistics(ward, size):
    first, last = ward.put(nn.Linear(16, 128)), ward.put(nn.Linear(128, 16))
    gain = nn.Parameter(ward.put(torch.ones(128)))
    weights = [*first.parameters(), *last.parameters(), gain]
    optimizer, errors = torch.optim.Adam(weights, lr=0.01), 0
    for x in ward.data["x"].split(size):
        optimizer.zero_grad()
        h = sparse(first, x)
        scale = gain * (h.var(0) + 1).rsqrt()
        squares = (last(h * scale - h.mean(0) * scale) - x).square()
        (squares.mean() + gain.square().sum()).backward()
        optimizer.step()
        errors += squares.detach().sum(0)
    assert all(ward.fetch(each).any() for each in (*weights, errors))


def test_the_mean_of_each_unit_over_all_imputed_steps_leaves(ward):
    is_seen = ward.put(torch.arange(6) < torch.where(RARE == 3, 6, 2)[:, None])[..., None]
    series = ward.data["series"] * is_seen.repeat(1, 1, 8)
    imputed = torch.where(is_seen, series, series.sum(0) / is_seen.sum(0).clamp(min=1))
    assert ward.fetch(mixed(imputed).mean((0, 1))).any()


def overwritten(x, rows):
    copy = x.clone()
    copy[rows] = x[9]
    return copy


FILLINGS = {
    "index": lambda x, count: overwritten(x, torch.arange(count, device=x.device)),
    "slice": lambda x, count: overwritten(x, slice(count)),
    "where": lambda x, count: torch.where(
        (torch.arange(RECORDS, device=x.device) < count)[:, None].repeat(1, 16), x[9], x
    ),
}


@pytest.mark.parametrize("wrap", [lambda step: step, fp.plan], ids=["op by op", "plan"])
@pytest.mark.parametrize("how", FILLINGS)
def test_a_mean_stays_if_one_patient_has_filled_in_for_the_others(ward, how, wrap):
    mean = wrap(lambda count: FILLINGS[how](ward.data["x"], count)[:32].mean(0))
    assert ward.fetch([mean(8) for _ in range(3)][-1]).any()
    result = [mean(32) for _ in range(3)][-1]
    with pytest.raises(ReleaseRefused):
        ward.fetch(result)


@pytest.mark.parametrize(
    ("start", "is_index"), [(torch.zeros_like, False), (torch.clone, False), (torch.clone, True)]
)
def test_a_mean_leaves_if_its_records_were_written_one_by_one(ward, start, is_index):
    """Some columns are the same for everyone, as a scanner's settings are."""
    table = torch.cat([ward.data["x"], ward.put(torch.arange(8.0)).expand(RECORDS, 8)], 1)[:24]
    rebuilt = start(table)
    for row in range(24):
        rebuilt[ward.put(torch.tensor([row])) if is_index else row] = table[row] * 2
    assert ward.fetch(rebuilt.mean(0)).any()


@pytest.mark.parametrize("size", [16, 32])
def test_a_penalty_may_weigh_each_batchs_means_of_sparse_units_by_a_parameter(ward, size):
    encoder, decoder = ward.put(nn.Linear(16, 128)), ward.put(nn.Linear(128, 16))
    optimizer = torch.optim.Adam([*encoder.parameters(), *decoder.parameters()])
    for x in ward.data["x"].split(size):
        optimizer.zero_grad()
        h = sparse(encoder, x)
        (F.mse_loss(decoder(h), x) + (h.mean(0) * decoder.weight.norm(dim=0)).sum()).backward()
        optimizer.step()
    assert ward.fetch(decoder.weight).any()
