"""What does not fit is refused with its cause, by the client and by the site, and costs nothing."""

import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

import farpoint as fp
from farpoint.client import record_function
from farpoint.client.transport import issue
from farpoint.wire import instructions as ins

FIELDS = {"x": torch.arange(80.0).view(20, 4), "y": torch.arange(20)}
TERMS = {"clip": 1, "noise": 1}


@pytest.fixture
def data(clinic):
    data = clinic.open(FIELDS)
    yield data
    assert data.budget().spent == 0
    assert data.sum(scan, range(20), **TERMS).cpu().shape == (4,)


def scan(record):
    return record["x"]


@pytest.mark.parametrize(
    ("rows", "terms", "cause"),
    [
        ([1, 2, 1], TERMS, "only once"),
        ([19, -1], TERMS, "only once"),
        ([20], TERMS, "between 0 and 19"),
        ([-21], TERMS, "between 0 and 19"),
        (np.array([2**64 - 1], dtype=np.uint64), TERMS, "between 0 and 19"),
        (range(2**40), TERMS, "rows at most"),
        ([0.5], TERMS, "integers"),
        (torch.ones(20, dtype=torch.bool), TERMS, "integers"),
        ([[0]], TERMS, "one-dimensional"),
        ([0], {"noise": 1}, "needs a clip"),
        *(([0], TERMS | {"clip": bad}, "clip must") for bad in (0, -1, 1e-300, math.inf, math.nan)),
        *(([0], TERMS | {"noise": bad}, "noise must") for bad in (-1, 1e300, math.inf, math.nan)),
    ],
)
def test_bad_rows_and_terms(data, rows, terms, cause):
    with pytest.raises((ValueError, TypeError), match=cause):
        data.sum(scan, rows, **terms)


def test_functions_that_do_not_fit(clinic, data):
    total, other = torch.zeros(4, device=clinic.device), clinic.session.sites["site-01"].device
    norm = nn.BatchNorm1d(1).to(clinic.device)
    # The error names where the process first made such a call, so no other test has this shape.
    totals = torch.zeros(37, 4, device=clinic.device)
    for function, cause in [
        (lambda record: record["x"] * record["y"].item(), "read a value"),
        (lambda record: record["x"] if record["y"] > 3 else -record["x"], "read a value"),
        (lambda record: record["x"][record["y"]], r"label\[None\]"),
        (lambda record: record["x"][record["x"] > 0].sum(), "shape depends"),
        (lambda record: record["x"].to(other), "between sites"),
        (lambda record: torch.ones(1, device=other), "may not use tensors at site-01"),
        (lambda record: totals.add_(record["x"]), "may not write.*test_refusals.py"),
        (lambda record: total[:2].copy_(record["x"][:2]), "may not write"),
        (lambda record: norm(record["x"][None, None]), "BatchNorm"),
        (lambda record: clinic.site.manual_seed(0), "seed"),
        (lambda record: data.sum(scan, [0], **TERMS), "make requests"),
        (lambda record: 1.0, "must return real tensors"),
        (lambda record: torch.ones(1), "must return real tensors"),
        (lambda record: record["x"] * 1j, "must return real tensors"),
    ]:
        with pytest.raises(fp.PlanError, match=cause):
            data.sum(function, range(20), **TERMS)
    assert not any(each.cpu().any() for each in (total, totals, norm.running_mean))


def test_a_list_operation_that_writes_to_a_captured_tensor(clinic, data):
    kept = torch.zeros(4, device=clinic.device)

    def adding(record):
        torch._foreach_add_([record["x"].clone(), kept[:]], [record["x"]] * 2)
        return kept * 1

    with pytest.raises(fp.PlanError, match="may not write"):
        data.sum(adding, range(20), **TERMS)


def test_a_tensor_that_an_earlier_function_kept(clinic, data):
    cache = []

    def caching(record):
        cache[:] = cache or [torch.ones(4, device=clinic.device)]
        return record["x"] * cache[0]

    clinic.open(FIELDS).sum(caching, range(20), **TERMS)
    with pytest.raises(fp.PlanError, match="call it once outside"):
        data.sum(caching, range(20), **TERMS)


@pytest.mark.parametrize(
    "looping",
    [
        lambda record: torch.special.hermite_polynomial_h(record["x"], record["x"] * 1e9),
        lambda record: torch.special.zeta(2.0, record["x"]),
        lambda record: torch.polygamma(2, record["x"]),
    ],
)
def test_a_kernel_whose_time_has_no_bound(data, looping):
    with pytest.raises(fp.PlanError, match="time depends on values"):
        data.sum(looping, range(20), **TERMS).cpu()


def test_a_failure_that_every_record_would_have_is_reported(clinic, data):
    table, far = torch.ones(3, device=clinic.device), torch.tensor([7], device=clinic.device)
    with pytest.raises(fp.OperationFailed, match="out of"):
        data.sum(lambda record: record["x"] * table[far], range(20), **TERMS).cpu()


def test_a_function_that_passes_the_quota(data):
    with pytest.raises(fp.QuotaExceeded):
        data.sum(lambda record: record["x"].repeat(1 << 26).sum(), range(20), **TERMS).cpu()


def test_a_captured_tensor_must_be_open(clinic, data):
    trusted = clinic.add(FIELDS, release="aggregates")
    mean = clinic.site.dataset(trusted)["x"].mean(0)
    with pytest.raises(fp.ReleaseRefused, match="comes from protected data"):
        data.sum(lambda record: record["x"] - mean, range(20), **TERMS).cpu()


def test_the_site_itself_refuses_a_write_to_a_captured_tensor(clinic, data, monkeypatch):
    total = torch.zeros(4, device=clinic.device)
    with monkeypatch.context() as patch:
        patch.setattr(record_function, "_check", lambda *_: None)
        with pytest.raises(fp.PlanError, match="captured"):
            data.sum(lambda record: total.add_(record["x"]), range(20), **TERMS).cpu()
    assert not total.cpu().any()


def rows_of(*numbers):
    return np.array(numbers, dtype="<i8").tobytes()


def with_call(request, **changes):
    return {"calls": [replace(request.calls[0], **changes), *request.calls[1:]]}


@pytest.mark.parametrize(
    "change",
    [
        lambda _: {"rows": rows_of(3, 3)},
        lambda _: {"rows": rows_of(19, -1)},
        lambda _: {"rows": rows_of(20)},
        lambda _: {"rows": b"odd"},
        lambda _: {"clip": None},
        lambda _: {"clip": math.nan},
        lambda _: {"noise": -1.0},
        lambda _: {"noise": 0.0},
        lambda _: {"fields": ["z"]},
        lambda _: {"fields": ["y"]},
        lambda _: {"output": 0},
        lambda _: {"output": 99},
        lambda _: {"calls": []},
        lambda request: {"dataset": request.captured[0]},
        lambda request: {"captured": [request.dataset]},
        lambda request: with_call(request, offsets=[16, 0]),
        lambda request: with_call(request, offsets=[-16, 0]),
        lambda request: with_call(request, offsets=[ins.Input(0), 0]),
        lambda request: with_call(request, operands=[0, 77]),
        lambda request: with_call(request, results=[1]),
    ],
)
def test_the_site_checks_a_malformed_request(clinic, data, monkeypatch, change):
    weight, request = torch.ones(4, device=clinic.device), issue.request

    def altered(place, make, *rest):
        return request(place, lambda number: replace(made := make(number), **change(made)), *rest)

    with monkeypatch.context() as patch:
        patch.setattr(issue, "request", altered)
        result = data.sum(lambda record: record["x"] * weight, range(20), **TERMS)
    with pytest.raises((fp.OperationFailed, fp.PlanError, fp.ReleaseRefused)):
        result.cpu()
