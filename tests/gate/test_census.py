"""The count of a field's classes follows them, and never takes a common class for a rare one."""

import pytest
import torch
from torch import nn
from torch.nn import functional as F

import farpoint as fp
from farpoint.errors import ReleaseRefused
from tests.gate.test_any_spelling import TABLES, classes_of, fitted
from tests.gate.test_groups_and_extremes import EVEN, RARE
from tests.gate.wards import MIN_RECORDS, RECORDS

AGES = torch.arange(RECORDS) * 7 % 72


def gradient(ward, index, targets, places=4):
    table = nn.Parameter(ward.put(torch.zeros(places, 16)))
    F.mse_loss(F.embedding(index, table), targets).backward()
    return table.grad


def assert_only_common_classes_leave(result_for):
    assert result_for(EVEN).cpu().any()
    result = result_for(RARE)
    with pytest.raises(ReleaseRefused):
        result.cpu()


@pytest.mark.parametrize("wrap", [lambda step: step, fp.plan], ids=["op by op", "plan"])
@pytest.mark.parametrize("size", [1, 12])
@pytest.mark.parametrize("lookup", ["embedding", "one_hot"])
def test_each_column_of_a_table_has_its_own_count(ward, lookup, size, wrap):
    def table_for(groups):
        codes = torch.stack([classes_of(ward, AGES), classes_of(ward, groups)], 1)
        return fitted(ward, lambda t, batch: TABLES[lookup](t, batch[:, 1]), codes, 4, size, wrap)

    assert_only_common_classes_leave(table_for)


BANDS = {
    "division": lambda ages: ages // 18,
    "comparison": lambda ages: (ages > 35).long(),
    "buckets": lambda ages: torch.bucketize(ages, torch.tensor([18, 36], device=ages.device)),
    "mapping": lambda ages: (torch.arange(72, device=ages.device) // 18)[ages],
}


@pytest.mark.parametrize("band", BANDS)
@pytest.mark.parametrize("lookup", ["embedding", "one_hot"])
def test_bands_of_rare_ages_are_not_rare(ward, lookup, band):
    def by_band(table, ages):
        return TABLES[lookup](table, BANDS[band](ages))

    assert ward.fetch(fitted(ward, by_band, classes_of(ward, AGES), 4, 12)).any()


def test_a_rare_length_may_pick_a_series_last_step_in_small_batches(ward):
    lengths, layer = classes_of(ward, RARE), ward.put(nn.Linear(8, 32))
    optimizer = torch.optim.SGD(layer.parameters(), lr=0.1)
    for series, last in zip(ward.data["series"].split(4), lengths.split(4), strict=True):
        optimizer.zero_grad()
        hidden = (layer(series).cumsum(1) * F.one_hot(last, 6)[..., None]).sum(1)
        (hidden * 10).softmax(1)[:, 0].mean().backward()
        optimizer.step()
    assert ward.fetch(layer.weight).any()


RECODINGS = {
    "where": lambda codes: torch.where(codes < 0, 3, codes),
    "masked_fill": lambda codes: codes.masked_fill(codes < 0, 3),
    "assignment": lambda codes: codes.clone().index_put_((codes < 0,), codes.new_tensor(3)),
}


@pytest.mark.parametrize("size", [12, RECORDS])
@pytest.mark.parametrize("recoding", RECODINGS)
def test_a_class_that_a_mask_makes_is_counted(ward, recoding, size):
    def table_for(groups):
        codes = classes_of(ward, groups.masked_fill(groups == 3, -1))
        return fitted(ward, TABLES["embedding"], RECODINGS[recoding](codes), 4, size)

    assert_only_common_classes_leave(table_for)


def test_two_views_of_a_batch_keep_its_count(ward):
    targets = ward.data["x"][:32].repeat(2, 1)
    assert_only_common_classes_leave(
        lambda groups: gradient(ward, classes_of(ward, groups)[:32].repeat(2), targets)
    )


def test_a_row_for_each_patient_stays_if_a_weighted_sampler_picks_it(ward):
    rows = torch.multinomial(ward.data["times"], 32)
    result = gradient(ward, rows, ward.data["x"][rows], RECORDS)
    with pytest.raises(ReleaseRefused):
        result.cpu()


def imported(cluster, site_name, name, groups):
    x = torch.randn(RECORDS, 16, generator=torch.Generator().manual_seed(0))
    cluster.add_dataset(site_name, name, {"x": x, "g": groups})
    cluster.grant(site_name, name, release="aggregates", min_records=MIN_RECORDS)
    return name


@pytest.mark.parametrize("how", ["saved", "shared"])
def test_a_copy_of_a_part_of_a_field_keeps_its_count(cluster, site_name, session, ward, how):
    def gradient_for(groups):
        name = imported(cluster, site_name, f"{how}-{int(groups.sum())}", groups)
        data = ward.site.dataset(name)
        if how == "saved":
            ward.site.save(f"part-{name}", {"g": data["g"][:64]})
            part = ward.site.dataset(f"part-{name}")["g"]
        else:
            part = session.adopt(fp.share(data["g"][:64]))
        return gradient(ward, part, data["x"][:64])

    assert_only_common_classes_leave(gradient_for)


@pytest.mark.parametrize(("bits", "width"), [(None, 16), (8, 16), (8, 128), (4, 128), (1, 128)])
def test_the_trainer_keeps_a_rare_row_that_it_packs_with_other_gradients(
    cluster, site_name, session, bits, width
):
    def loss(model, batch):
        features = model[1](batch["x"][:, :8])[:, :16]
        return F.mse_loss(model[0](batch["g"]) + features, batch["x"])

    def trained(name, groups):
        torch.manual_seed(0)
        trainer = fp.Trainer(
            session,
            nn.ModuleList([nn.Embedding(4, 16), nn.Linear(8, width)]),
            imported(cluster, site_name, f"{name}-{bits}-{width}", groups),
            loss=loss,
            optimizer=lambda model: torch.optim.SGD(model.parameters(), lr=0.1),
            batch_size=32,
            sites=[site_name],
            average_bits=bits,
        )
        trainer.fit(30, progress=False)
        return trainer.model()

    assert trained("packed-even", EVEN)[0].weight.any()
    with pytest.raises(ReleaseRefused):
        trained("packed-rare", RARE)


def test_a_rare_row_stays_if_two_sites_average_in_eight_bits(cluster, session):
    def loss(model, batch):
        x = batch["x"]
        return F.mse_loss(model[0](batch["g"]), x) + model[1](x).square().mean()

    def trained(name, groups):
        torch.manual_seed(0)
        sites = cluster.site_names[:2]
        for site, own in zip(sites, (groups, EVEN), strict=True):
            imported(cluster, site, name, own)
        trainer = fp.Trainer(
            session,
            nn.ModuleList([nn.Embedding(4, 16), nn.Linear(16, 64)]),
            name,
            loss=loss,
            optimizer=lambda model: torch.optim.SGD(model.parameters(), lr=0.1),
            batch_size=24,
            sites=sites,
            average_bits=8,
        )
        trainer.fit(8, progress=False)
        return trainer.model()

    assert trained("coded-even", EVEN)[0].weight.any()
    with pytest.raises(ReleaseRefused):
        trained("coded-rare", RARE)


REBUILT = {
    "stack": lambda codes: torch.stack(codes.unbind(1), 1),
    "cat": lambda codes: torch.cat(codes.chunk(2)),
    "abs": torch.abs,
}


@pytest.mark.parametrize("how", REBUILT)
def test_a_batch_that_is_rebuilt_keeps_the_count_of_each_column(ward, how):
    def gradient_for(groups):
        codes = torch.stack([classes_of(ward, AGES), classes_of(ward, groups)], 1)
        return gradient(ward, REBUILT[how](codes[:32].clone())[:, 1], ward.data["x"][:32])

    assert_only_common_classes_leave(gradient_for)


def test_a_loss_stays_if_scatter_has_marked_all_targets_but_one_as_ignored(ward):
    targets = ward.data["y"][:32].scatter(0, ward.put(torch.arange(1, 32)), -100)
    loss = F.cross_entropy(ward.data["x"][:32], targets)
    with pytest.raises(ReleaseRefused):
        ward.fetch(loss)


def in_a_buffer(kept):
    buffer = kept.new_full((32, *kept.shape[1:]), -100)
    buffer[: len(kept)] = kept
    return buffer


def by_arithmetic(y, count):
    is_ignored = (torch.arange(32, device=y.device) >= count).view(-1, *[1] * (y.dim() - 1))
    return y * ~is_ignored - 100 * is_ignored


IGNORING = {
    "cat": lambda y, count: torch.cat([y[:count], torch.full_like(y[count:], -100)]),
    "pad": lambda y, count: F.pad(y[:count], (0, 0) * (y.dim() - 1) + (0, 32 - count), value=-100),
    "buffer": lambda y, count: in_a_buffer(y[:count]),
    "arithmetic": by_arithmetic,
}


@pytest.mark.parametrize("wrap", [lambda step: step, fp.plan], ids=["op by op", "plan"])
@pytest.mark.parametrize("how", IGNORING)
@pytest.mark.parametrize("task", ["classes", "segmentation"])
def test_a_loss_counts_only_the_records_whose_targets_are_not_ignored(ward, task, how, wrap):
    scores, y = ward.data["x"][:32], ward.data["y"][:32]
    if task == "segmentation":
        scores, y = ward.data["series"][:32], ward.data["tokens"][:32, :1].repeat(1, 8) % 6
    weight = nn.Parameter(torch.ones_like(scores[0]))

    @wrap
    def step(count):
        loss = F.cross_entropy(scores * weight, IGNORING[how](y, count))
        return loss.detach(), *torch.autograd.grad(loss, weight)

    for result in [step(20) for _ in range(3)][-1]:
        assert ward.fetch(result).any()
    for count in (1, 2, 9):
        for result in [step(count) for _ in range(3)][-1]:
            with pytest.raises(ReleaseRefused):
                ward.fetch(result)
