"""Metrics are those of the whole dataset, or an error, whether or not it fits the memory."""

import pytest
import torch
import torch.nn.functional as F
from torch import nn
from torchmetrics.functional import classification

import farpoint as fp

RECORDS, FEATURES = 1000, 10_000
"""40 MB, against a session's 20."""
SITE = "site-00"


def scans(features):
    values = torch.randn(RECORDS, features, generator=torch.Generator().manual_seed(0))
    values = values[values[:, 0].argsort()]
    ages = torch.arange(RECORDS) * 7 % 100
    return {"scans": values, "labels": (torch.arange(RECORDS) >= 970).long(), "ages": ages}


DATA = {"small": scans(8), "large": scans(FEATURES)}


def scores(model, batch):
    return {"scores": model(batch["scans"].tanh())[:, 1] + batch["scans"][:, 0], **targets(batch)}


def targets(batch):
    return {"labels": batch["labels"].float()}


def area(values):
    sick, score = values["labels"], values["scores"]
    wins = (score[:, None] > score[None]) * sick[:, None] * (1 - sick)[None]
    return wins.sum() / (sick.sum() * (1 - sick).sum()).clamp(min=1)


def auroc(model, batch):
    return area(scores(model, batch))


def cross_entropy(model, batch):
    return F.cross_entropy(model(batch["scans"].tanh()), batch["labels"])


def class_weighted(model, batch):
    weight = torch.tensor([1.0, 9.0], device=batch["labels"].device)
    return F.cross_entropy(model(batch["scans"].tanh()), batch["labels"], weight=weight)


def counts(model, batch):
    found = F.one_hot(model(batch["scans"].tanh()).argmax(1), 2).float()
    return F.one_hot(batch["labels"], 2).float().T @ found


def root_mean_square(model, batch):
    return model(batch["scans"].tanh()).square().mean().sqrt()


def top_precision(model, batch):
    found = model(batch["scans"].tanh())[:, 1]
    return (found.topk(min(100, len(found))).values > 0).float().mean()


NO_MEANS = [auroc, class_weighted, counts, root_mean_square, top_precision]


@pytest.fixture(scope="module")
def tight():
    with fp.LocalCluster(sites=1, rtt_ms=0, session_memory_bytes=20_000_000) as cluster:
        for name, fields in DATA.items():
            cluster.add_dataset(SITE, name, fields)
            cluster.grant(SITE, name, release="aggregates")
        yield cluster


@pytest.fixture
def trainer_on(tight):
    def make(name, **settings):
        torch.manual_seed(0)
        model = nn.Linear(DATA[name]["scans"].shape[1], 2)
        settings |= {"optimizer": lambda model: torch.optim.SGD(model.parameters(), 0.01)}
        return fp.Trainer(session, model, name, loss=cross_entropy, **settings)

    with tight.connect() as session:
        yield make


def truth(metric, trainer, name, rows=slice(None)):
    return metric(trainer.model(), {field: values[rows] for field, values in DATA[name].items()})


@pytest.mark.parametrize("metric", NO_MEANS)
def test_any_metric_is_that_of_the_whole_dataset(trainer_on, metric):
    trainer = trainer_on("small", batch_size=10)
    assert trainer.evaluate(metric) == {SITE: truth(metric, trainer, "small").tolist()}


@pytest.mark.parametrize("settings", [{}, {"micro_batch_size": 3}], ids=str)
def test_a_mean_is_pooled_where_the_dataset_does_not_fit(trainer_on, settings):
    trainer = trainer_on("large", **settings)
    expected = truth(cross_entropy, trainer, "large").item()
    assert trainer.evaluate()[SITE] == pytest.approx(expected, rel=1e-5)
    trainer.fit(2)


@pytest.mark.parametrize("metric", NO_MEANS)
def test_anything_else_is_then_an_error_that_names_the_cure(trainer_on, metric):
    trainer = trainer_on("large")
    with pytest.raises(fp.QuotaExceeded, match=r"does not fit the session's memory.*summary="):
        trainer.evaluate(metric)
    trainer.fit(2)


@pytest.mark.parametrize("settings", [{}, {"micro_batch_size": 3}], ids=str)
def test_a_summary_is_right_at_any_size(trainer_on, settings):
    trainer = trainer_on("large", **settings)
    expected = truth(auroc, trainer, "large").item()
    assert trainer.evaluate(scores, summary=area)[SITE] == pytest.approx(expected, rel=1e-6)
    assert expected > 0.9


@pytest.mark.parametrize("name", DATA)
def test_a_metric_may_write_to_its_batch(trainer_on, name):
    def doubled(model, batch):
        batch["scans"].mul_(2)
        return cross_entropy(model, batch)

    trainer = trainer_on(name)
    expected = doubled(trainer.model(), {field: x.clone() for field, x in DATA[name].items()})
    assert trainer.evaluate(doubled)[SITE] == pytest.approx(expected.item(), rel=1e-5)
    trainer.fit(1)


def test_values_that_depend_on_their_batch_are_of_all_the_records_or_an_error(trainer_on):
    def ranks(model, batch):
        found = model(batch["scans"].tanh())[:, 1]
        return (found[None] >= found[:, None]).float().sum(1)

    trainer = trainer_on("small")
    expected = truth(ranks, trainer, "small").mean().item()
    assert trainer.evaluate(ranks, summary=torch.mean)[SITE] == pytest.approx(expected)
    with pytest.raises(fp.QuotaExceeded, match="may depend on the rest of its batch"):
        trainer_on("large").evaluate(ranks, summary=torch.mean)


def seeded_subset(model, batch):
    chosen = torch.rand(len(batch["labels"]), generator=torch.Generator().manual_seed(0)) < 0.5
    return scores(model, batch)["scores"].abs() * chosen.to(batch["labels"].device)


def by_position(model, batch):
    table = torch.arange(2.0 * RECORDS, device=batch["labels"].device).view(-1, 2)
    return scores(model, batch)["scores"].abs() * table.gather(1, batch["labels"][:, None])[:, 0]


def by_count(model, batch):
    found = scores(model, batch)["scores"].abs()
    return found / found.new([len(found)])


@pytest.mark.parametrize("metric", [seeded_subset, by_position, by_count])
def test_a_summary_that_changes_with_the_size_of_its_batches_is_an_error(trainer_on, metric):
    with pytest.raises(fp.QuotaExceeded, match="may depend on the rest of its batch"):
        trainer_on("large").evaluate(metric, summary=torch.mean)


def test_a_summary_needs_a_value_for_each_record(trainer_on):
    with pytest.raises(ValueError, match="a value for each record"):
        trainer_on("small").evaluate(cross_entropy, summary=torch.mean)


def test_a_split_needs_no_copy(trainer_on):
    train, test = torch.randperm(RECORDS, generator=torch.Generator().manual_seed(1)).split(800)
    trainer = trainer_on("large", rows=train)
    trainer.fit(30)
    for got, rows in ((trainer.evaluate(), train), (trainer.evaluate(rows=test), test)):
        expected = truth(cross_entropy, trainer, "large", rows).item()
        assert got[SITE] == pytest.approx(expected, rel=1e-5)


def test_nor_does_a_cohort(trainer_on):
    def is_old(data):
        return data["ages"] >= 30

    trainer = trainer_on("large", where=is_old)
    trainer.fit(30)
    expected = truth(cross_entropy, trainer, "large", is_old(DATA["large"])).item()
    assert trainer.evaluate()[SITE] == pytest.approx(expected, rel=1e-5)


def test_the_area_under_the_curve_of_torchmetrics(trainer_on):
    def metrics(model, batch):
        found = (model(batch["scans"])[:, 1] + batch["scans"][:, 0]).sigmoid()
        return {
            "exact": classification.binary_auroc(found, batch["labels"]),
            "binned": classification.binary_auroc(found, batch["labels"], thresholds=200),
            "precision": classification.binary_average_precision(found, batch["labels"]),
        }

    trainer = trainer_on("small")
    expected = {name: value.item() for name, value in truth(metrics, trainer, "small").items()}
    assert trainer.evaluate(metrics) == {SITE: expected}
