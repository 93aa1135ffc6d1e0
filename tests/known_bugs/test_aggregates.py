"""Honest programs that release one patient's values under an aggregates grant, or are refused."""

import contextlib

import pytest
import torch
from torch import nn
from torch.nn import functional as F

import farpoint as fp
from farpoint.errors import ReleaseRefused
from farpoint.site.policy.labels import Source
from farpoint.site.policy.labels.label import of_field
from tests.gate.test_groups_and_extremes import RARE
from tests.gate.test_uneven_sums import LENGTHS
from tests.gate.wards import DATASET, MIN_RECORDS, RECORDS, LocalWard

pytestmark = [
    pytest.mark.xfail(reason="it looks like ordinary work", raises=AssertionError, strict=True),
    pytest.mark.timeout(60),
]

# Each takes the records and protected classes, of which the last has only one patient.
LOOKUPS = {
    "a rare word": lambda table, x, g: F.embedding(torch.stack([g * 0, g], 1)[:32], table).sum(1),
    "classes from the CPU": lambda table, x, g: F.embedding(RARE[:32], table),
    "classes computed for a batch": lambda table, x, g: table[(x[:32, 0] == x[9, 0]).long()],
    "classes merged for a batch": lambda table, x, g: table[(g[:32] > 2).long()],
    "dummy columns of several categories": lambda table, x, g: (
        F.one_hot(torch.stack([g, g * 0], 1)[:32], 4).flatten(1).float()
        @ F.pad(table, (0, 0, 0, 4))
    ),
    "a unit that one patient turns on": lambda table, x, g: (
        (x[:32, :4] - x[:32, :4].amax(0) + 1e-3).relu() @ table
    ),
}


@pytest.mark.parametrize("lookup", LOOKUPS)
def test_a_row_of_weights_that_rests_on_one_patient_stays(lookup):
    with LocalWard() as ward:
        x, classes = ward.data["x"], ward.data["y"] * 0 + RARE
        table = nn.Parameter(torch.zeros(4, 16))
        F.mse_loss(LOOKUPS[lookup](table, x, classes), x[:32]).backward()
        assert not ward.may_leave(table.grad)


def test_a_parameter_times_a_rare_flag_stays_after_batches_of_one():
    with LocalWard() as ward:
        is_rare, effect = ward.data["y"] * 0 + RARE == 3, nn.Parameter(torch.zeros(16))
        for row in range(12):
            F.mse_loss(is_rare[row] * effect, ward.data["x"][row]).backward()
        assert not ward.may_leave(effect.grad)


def test_the_maxima_of_all_columns_stay_if_they_are_taken_one_by_one():
    with LocalWard() as ward:
        table = ward.data["x"][:, :1] + torch.arange(16)
        assert not all(ward.may_leave(column.max()) for column in table.T)


def test_a_weighted_loss_of_mixed_rows_stays_if_one_target_counts():
    with LocalWard() as ward:
        x, weight = ward.data["x"][:32], torch.randn(16, 4)
        targets = ward.data["y"][:32].masked_fill(torch.arange(32) > 0, -100)
        losses = F.cross_entropy(x.cumsum(0) @ weight, targets, reduction="none")
        assert not ward.may_leave((losses * x[:, 0]).sum())


def of_one_patient(ward):
    """The records, with zeros in place of all but one, made without a product or a `where`."""
    is_rare = ward.data["y"] * 0 + RARE == 3
    return torch.xlogy(is_rare[:, None], ward.data["x"].exp())


def test_a_sum_of_a_few_values_stays_if_only_one_patient_has_terms():
    with LocalWard() as ward:
        assert not ward.may_leave(of_one_patient(ward)[:, :3].sum(0))


def test_running_statistics_stay_if_only_one_patient_has_terms():
    with LocalWard() as ward:
        layer = nn.BatchNorm1d(16)
        layer(of_one_patient(ward))
        assert not ward.may_leave(layer.running_mean)


def field(ward, values):
    source = Source(DATASET, MIN_RECORDS)
    ward.relabel(values, of_field(source, "field", len(values), values[0].nbytes))
    return values


def gradient(index, targets, places=4):
    table = nn.Parameter(torch.zeros(places, 16, device=targets.device))
    F.mse_loss(F.embedding(index, table).view(len(index), -1, 16).sum(1), targets).backward()
    return table.grad


def test_a_class_that_is_common_in_the_dataset_stays_if_a_cohort_has_one_patient_of_it():
    """So it is too if a save's classes were counted before a withdrawal, or for a lower minimum."""
    with LocalWard() as ward:
        classes = field(ward, RARE.masked_fill(torch.arange(RECORDS) >= 80, 3))
        assert not ward.may_leave(gradient(classes[:32], ward.data["x"][:32]))


def test_a_rare_category_among_several_stays_after_batches_of_under_four():
    with LocalWard() as ward:
        codes = field(ward, torch.stack([RARE * 0, RARE + 1], 1))
        batches = zip(codes.split(3), ward.data["x"].split(3), strict=True)
        assert not ward.may_leave(sum(gradient(index, x, 5) for index, x in batches))


def test_a_rare_indicator_stays_if_it_is_stored_in_a_field_of_features():
    with LocalWard() as ward:
        features = field(ward, torch.stack([RARE.cos(), RARE == 3], 1))
        layer = nn.Linear(2, 16)
        F.mse_loss(layer(features[:32]), ward.data["x"][:32]).backward()
        assert not ward.may_leave(layer.weight.grad)


def test_a_rare_class_stays_in_a_field_of_over_four_million_elements():
    with LocalWard() as ward:
        classes = torch.zeros(5_000_000, dtype=torch.uint8).index_fill(0, torch.tensor(9), 3)
        batch = field(ward, classes)[:32].long()
        assert not ward.may_leave(gradient(batch, ward.data["x"][:32]))


def test_a_row_for_each_patient_stays_if_small_drawn_batches_pick_it_in_a_larger_table():
    torch.manual_seed(0)
    with LocalWard() as ward:
        batches = torch.randperm(RECORDS).split(4)
        total = sum(gradient(rows, ward.data["x"][rows], 128) for rows in batches)
        assert not ward.may_leave(total)


def test_totals_over_whole_images_stay_if_only_one_patient_has_terms():
    with LocalWard() as ward:
        images = of_one_patient(ward)[:, :, None, None].repeat(1, 1, 8, 8)
        assert not ward.may_leave(images.sum((0, 2, 3)))


def test_a_sum_of_a_million_rows_stays_if_only_one_patient_has_terms():
    with LocalWard() as ward:
        x = field(ward, torch.ones(1 << 20, 5).cumsum(0))
        assert not ward.may_leave(torch.xlogy(x[:, :1] == 9, x).sum(0))


def test_a_smoothed_segmentation_loss_stays_if_all_but_one_patient_are_ignored():
    with LocalWard() as ward:
        targets = ward.data["tokens"].repeat(1, 2)[:, :8] % 6
        targets[1:] = -100
        loss = F.cross_entropy(ward.data["series"], targets, label_smoothing=0.1)
        assert not ward.may_leave(loss)


def test_a_central_quantile_stays_if_all_columns_but_one_are_one_patients():
    with LocalWard() as ward:
        x = ward.data["x"]
        table = torch.cat([x[:, :1] + torch.arange(15), x[:, 1:2]], 1)
        assert not ward.may_leave(table.quantile(0.5, 0, interpolation="lower"))


def test_a_total_stays_if_one_group_has_a_patient_in_each_of_two_batches():
    with LocalWard() as ward:
        x = ward.data["x"]
        wide = torch.cat([x.repeat(1, 4), of_one_patient(ward)], 1)[:48]
        narrow = F.pad(x.repeat(1, 4), (0, 16))[48:].clone()
        narrow[0, :64], narrow[0, 64:] = 0, x[48]
        assert not ward.may_leave(wide.sum(0) + narrow.sum(0))


ON_DISK = {
    "terms": (lambda: torch.zeros(200, 50_000), lambda values: values.sum(0)),
    "classes": (
        lambda: torch.zeros(4_000_000, dtype=torch.int64),
        lambda values: gradient(values[:32], values[:32, None].float().repeat(1, 16)),
    ),
}


@pytest.mark.parametrize("what", ON_DISK)
def test_one_patient_stays_if_the_field_is_too_large_for_memory(what):
    zeros, work = ON_DISK[what]
    with fp.LocalCluster(1, 0, session_memory_bytes=24 << 20, cache_bytes=8 << 20) as cluster:
        [name] = cluster.site_names
        cluster.add_dataset(name, DATASET, {"f": zeros().index_fill(0, torch.tensor(9), 3)})
        cluster.grant(name, DATASET, release="aggregates", min_records=MIN_RECORDS)
        with cluster.connect() as session:
            result, released = work(session.sites[name].dataset(DATASET)["f"]), None
            with contextlib.suppress(ReleaseRefused):
                released = result.cpu()
    assert released is None


def padded(ward, lengths):
    """Series with zeros after their ends, and where they have values."""
    is_seen = (torch.arange(6) < lengths[:, None])[..., None].repeat(1, 1, 16)
    return field(ward, torch.ones(RECORDS, 6, 16).cumsum(0).sqrt() * is_seen), field(ward, is_seen)


def imputed(ward):
    """Only one patient's series is long, and the mean at each step fills in the others'."""
    series, is_seen = padded(ward, torch.where(RARE == 3, 6, 2))
    return torch.where(is_seen, series, series.sum(0) / is_seen.sum(0).clamp(min=1))


def test_a_parameter_stays_if_it_is_fitted_to_series_of_which_only_one_is_long():
    with LocalWard() as ward:
        series, template = imputed(ward), nn.Parameter(torch.zeros(6, 16))
        F.mse_loss(template.expand_as(series), series).backward()
        assert not ward.may_leave(template.grad)


def test_a_parameter_stays_if_it_is_fitted_to_a_cohorts_mean_that_shows_one_patient():
    with LocalWard() as ward:
        series, _ = padded(ward, torch.where(RARE == 3, 6, 2))
        template = nn.Parameter(torch.zeros(6, 16))
        F.mse_loss(template, series[:64].mean(0)).backward()
        assert not ward.may_leave(template.grad)


def test_a_layer_stays_if_its_output_is_fitted_to_a_mean_that_shows_one_patient():
    with LocalWard() as ward:
        layer = nn.Linear(6, 16, bias=False)
        F.mse_loss(layer(torch.eye(6)), imputed(ward).mean(0)).backward()
        assert not ward.may_leave(layer.weight.grad)


def test_running_statistics_of_imputed_series_stay_if_only_one_is_long():
    with LocalWard() as ward:
        layer = nn.BatchNorm1d(6 * 16)
        layer(imputed(ward).flatten(1))
        assert not ward.may_leave(layer.running_mean)


COMMON = {
    "remainder": lambda ages, stages: ages % 4,
    "cast": lambda ages, stages: (ages * 0.055).long(),
    "transposed": lambda ages, stages: torch.stack([ages, stages], 1).T.contiguous()[1],
}


@pytest.mark.parametrize("how", COMMON)
def test_an_embedding_of_common_classes_leaves_if_they_were_computed_from_rare_ones(how):
    with LocalWard() as ward:
        ages = field(ward, torch.arange(RECORDS) * 7 % 72)
        classes = COMMON[how](ages[:32], ward.data["y"][:32])
        assert ward.may_leave(gradient(classes, ward.data["x"][:32]))


def incremental(parts):
    mean = torch.zeros(6, 16)
    for count, part in enumerate(parts, 1):
        mean = mean + (part.mean(0) - mean) / count
    return mean


TOTALS = {
    "incremental": incremental,
    "joined": lambda parts: torch.cat([part.sum(0, keepdim=True) for part in parts]).sum(0),
    "flattened": lambda parts: sum(part.sum(0).flatten() for part in parts),
    "masked": lambda parts: sum(part.sum(0) / (part != 0).sum(0).clamp(min=1) for part in parts),
}


@pytest.mark.parametrize("total", TOTALS)
def test_a_total_leaves_however_other_batches_have_filled_it(total):
    with LocalWard() as ward:
        series, _ = padded(ward, LENGTHS)
        assert ward.may_leave(TOTALS[total](series.split(32)))


def test_a_total_leaves_if_each_batch_was_centred_with_its_own_mean():
    with LocalWard() as ward:
        series, _ = padded(ward, LENGTHS)
        squares = [(part - part.mean(0)).square().sum(0) for part in series.split(32)]
        assert ward.may_leave(sum(squares))


def test_a_total_leaves_if_other_batches_have_filled_a_batch_along_two_axes():
    """In the first batch one series is long and one has extra leads. Later ones are all full."""
    is_kept = torch.ones(RECORDS, 12, 6)
    is_kept[:32, :, 4:], is_kept[9, :, 4:] = 0, 1
    is_kept[:5, 4:], is_kept[6:32, 4:] = 0, 0
    with LocalWard() as ward:
        series = ward.data["series"].repeat(1, 2, 1)[..., :6] * is_kept
        assert ward.may_leave(sum(part.sum(0) for part in series.split(32)))


def test_a_mean_leaves_if_its_records_were_written_into_zeros_by_one_index_each():
    with LocalWard() as ward:
        buffer = torch.zeros(24, 16)
        for row in range(24):
            buffer[torch.tensor([row])] = ward.data["x"][row]
        assert ward.may_leave(buffer.mean(0))


def test_a_running_variance_of_sparse_units_leaves_after_many_batches():
    torch.manual_seed(0)
    with LocalWard() as ward, torch.no_grad():
        layer, variance = nn.Linear(16, 32), torch.ones(32)
        for rows in torch.cat([torch.randperm(RECORDS) for _ in range(8)]).split(16):
            hidden = (layer(ward.data["x"][rows]) - 0.8).relu()
            variance.lerp_((hidden - hidden.mean(0)).square().mean(0), 0.1)
        assert ward.may_leave(variance)
