"""Under an aggregates grant the site-run sum needs no noise, and is an aggregate."""

import math

import pytest
import torch

import farpoint as fp
from tests.private.conftest import SITE
from tests.private.one_machine import sum_on_one_machine

FIELDS = {"x": torch.arange(40 * 6.0).view(40, 6).sin(), "y": torch.arange(40)}


@pytest.fixture
def data(clinic):
    return clinic.open(FIELDS, release="aggregates", min_records=10)


def test_it_is_the_plain_sum_of_what_labels_would_refuse(data):
    def median_and_rank(record):
        return record["x"].median(), torch.linalg.svdvals(record["x"].view(2, 3))

    found = data.sum(median_and_rank, range(5, 25), noise=0)
    expected = sum_on_one_machine(median_and_rank, FIELDS, range(5, 25))
    assert all(torch.equal(a.cpu(), b) for a, b in zip(found, expected, strict=True))
    assert data.budget() is None


def test_too_few_rows_are_refused_at_the_call(data):
    with pytest.raises(fp.ReleaseRefused, match="9 rows, and your grant asks for 10"):
        data.sum(lambda record: record["x"], range(9), noise=0)


def test_it_may_read_aggregates_but_no_record(clinic, data):
    x = clinic.site.dataset(data.name)["x"]
    mean, one = x.mean(0), x[0].clone()
    found = data.sum(lambda record: (record["x"] - mean) ** 2, range(40), noise=0)
    torch.testing.assert_close(found.cpu() / 39, FIELDS["x"].var(0))
    with pytest.raises(fp.ReleaseRefused, match="no aggregate"):
        data.sum(lambda record: one + 0, range(40), noise=0).cpu()


def test_it_leaves_only_while_the_grant_allows(clinic, data):
    found = data.sum(lambda record: record["x"], range(20), noise=0)
    clinic.session.synchronize()
    clinic.cluster.grant(SITE, data.name, release="aggregates", min_records=21)
    clinic.site.datasets()
    with pytest.raises(fp.ReleaseRefused, match="aggregate of 20 records"):
        found.cpu()


def test_with_no_clip_a_failure_is_an_error_and_nan_spreads(clinic, data):
    table = torch.ones(30, device=clinic.device)
    with pytest.raises(fp.OperationFailed, match="withheld"):
        data.sum(lambda record: table[record["y"][None]], range(40), noise=0).cpu()
    assert math.isnan(data.sum(lambda record: record["x"][0].log(), range(40), noise=0).item())
    assert data.sum(lambda r: table[r["y"][None]], range(40), clip=2, noise=0).item() == 30


def test_a_private_grant_refuses_it(clinic):
    data = clinic.open(FIELDS)
    with pytest.raises(fp.ReleaseRefused, match="needs noise"):
        data.sum(lambda record: record["x"], range(40), clip=1, noise=0)
    assert any(entry.event == "refusal" for entry in clinic.audited(data.name))
