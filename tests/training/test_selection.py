"""Training on some of the records, and on datasets that must mean the same."""

import numpy as np
import pytest
import torch

import farpoint as fp
from tests.training.one_machine import RECORDS, scans_of


def is_kept(data):
    return data["scans"][:, 2] > 0


SELECTIONS = {
    "range": ({"rows": range(5, 45)}, lambda data: slice(5, 45)),
    "unordered array": ({"rows": np.arange(44, 4, -1)}, lambda data: slice(5, 45)),
    "booleans by site": ({"rows": {site: is_kept(scans_of(site)) for site in RECORDS}}, is_kept),
    "condition": ({"where": is_kept}, is_kept),
    "both": (
        {"where": is_kept, "rows": list(range(48))},
        lambda data: is_kept(data) & (torch.arange(len(data["scans"])) < 48),
    ),
}


@pytest.mark.parametrize("kind", SELECTIONS)
def test_a_selection_trains_as_a_dataset_of_those_records_does(cluster, make_trainer, kind):
    selection, rows_of = SELECTIONS[kind]
    name = f"trainer-{kind}".replace(" ", "-")
    for site in RECORDS:
        data = scans_of(site)
        cluster.add_dataset(site, name, {k: v[rows_of(data)] for k, v in data.items()})
        cluster.grant(site, name, release="aggregates")
    selected, copied = make_trainer(**selection), make_trainer(dataset=name)
    for trainer in (selected, copied):
        trainer.fit(9)
    assert selected.losses == copied.losses
    assert selected.evaluate() == copied.evaluate() == selected.evaluate(**selection)


@pytest.mark.parametrize(
    ("selection", "error", "message"),
    [
        ({"rows": range(60)}, ValueError, "site-01 had 50 records"),
        ({"rows": range(-1, 30)}, ValueError, "runs from -1"),
        ({"rows": [*range(30), 3]}, ValueError, "twice"),
        ({"rows": [True] * 96}, ValueError, "96 booleans"),
        ({"rows": [0.5] * 20}, TypeError, "row numbers"),
        ({"rows": ["a"] * 20}, TypeError, "row numbers"),
        ({"rows": 20}, TypeError, "row numbers"),
        ({"rows": {"site-00": range(20)}}, TypeError, "each of"),
        ({"rows": range(9)}, fp.ReleaseRefused, "has 9 records"),
        ({"rows": []}, fp.ReleaseRefused, "has 0 records"),
        ({"where": lambda data: data["labels"]}, TypeError, "a boolean for each record"),
    ],
)
def test_bad_selections_name_the_cause(make_trainer, selection, error, message):
    with pytest.raises(error, match=message):
        make_trainer(**selection)


def two_sites(cluster, name, field, meanings):
    for site, meaning in zip(("site-00", "site-01"), meanings, strict=True):
        fields, meaning = scans_of(site), dict(meaning)
        fields[field] = fields[field].to(meaning.pop("dtype", fields[field].dtype))
        cluster.add_dataset(
            site, name, fields, descriptions={field: fp.FieldDescription(**meaning)}
        )
        cluster.grant(site, name, release="aggregates")
    return dict.fromkeys(("site-00", "site-01"), name)


@pytest.mark.parametrize(
    ("aspect", "field", "meanings"),
    [
        ("classes", "labels", ({"classes": ("well", "ill")}, {"classes": ("ill", "well")})),
        ("units", "scans", ({"units": "HU"}, {"units": "Bq/ml"})),
        ("axes", "scans", ({"axes": "R"}, {"axes": "L"})),
        ("type", "labels", ({}, {"dtype": torch.uint8})),
    ],
)
def test_sites_whose_numbers_differ_in_meaning_are_refused(
    cluster, make_trainer, aspect, field, meanings
):
    dataset = two_sites(cluster, f"trainer-other-{aspect}", field, meanings)
    with pytest.raises(fp.SetupError, match=f"'{field}' differs in {aspect}: .*site-00.*site-01"):
        make_trainer(dataset=dataset)
    make_trainer(dataset=dataset, may_differ=[field]).fit(1)


def test_unstated_meanings_and_further_classes_agree(cluster, make_trainer):
    meanings = ({"classes": ("well", "ill"), "units": "1"}, {"classes": ("well", "ill", "rare")})
    trainer = make_trainer(dataset=two_sites(cluster, "trainer-alike", "labels", meanings))
    trainer.fit(1)
    swapped = two_sites(cluster, "trainer-swapped", "labels", [{"classes": ("ill", "well")}] * 2)
    with pytest.raises(fp.SetupError, match="differs in classes"):
        trainer.evaluate(dataset=swapped)
