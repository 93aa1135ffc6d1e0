"""What sums cost, and that nothing gets more out of a budget than it holds."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from hypothesis import given, settings
from hypothesis import strategies as st

import farpoint as fp
from farpoint import accounting
from farpoint.wire.passes import SUM_COST_MIN, Pass
from tests.private.conftest import SITE
from tests.private.one_machine import kept_keys

FIELDS = {"x": torch.arange(80.0).view(20, 4)}


def scan(record):
    return record["x"]


def sums_until_refused(site, name, noise, most=50):
    data = site.private(name)
    for count in range(most):
        try:
            data.sum(scan, range(20), clip=1, noise=noise).cpu()
        except fp.ReleaseRefused:
            return count
    return most


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.sets(st.integers(0, 7)), st.sampled_from([0.5, 1.0, 4.0]))))
def test_no_record_ever_loses_more_than_was_charged(sums):
    current, charged, lost = Pass(8), 0.0, np.zeros(8)
    for chosen, noise in sums:
        rows = np.array(sorted(chosen), dtype=np.int64)
        charged += current.cost(rows, noise)
        current.add(rows, noise)
        lost[rows] += 1 / noise**2
        assert lost.max() <= charged


def test_a_pass_is_paid_for_once_and_a_repeated_row_starts_another(clinic):
    name = clinic.add(FIELDS)
    for rows, noise, spent in [
        ([0, 1], 4, 1 / 16),
        ([2, 3], 4, 1 / 16),
        ([4], 8, 1 / 16),
        ([], 1, 1 / 16),
        ([5], 2, 1 / 4),
        ([6, 0], 4, 1 / 4 + 1 / 16),
        ([1, 2], 4, 1 / 4 + 1 / 16),
    ]:
        clinic.site.private(name).sum(scan, rows, clip=1, noise=noise)
        assert clinic.site.datasets()[name].budget.spent == spent
    budget = clinic.site.private(name).budget()
    assert (budget.epsilon, budget.delta) == (8, 1e-5)
    assert budget.remaining == pytest.approx(accounting.cost_of(8) - spent)


def test_a_replayed_sum_is_charged_and_noised_anew_each_time(clinic):
    data, weights = clinic.open(FIELDS), torch.ones(64, device=clinic.device)
    step = fp.plan(lambda w: data.sum(lambda r: r["x"].sum() * w, [0], clip=1, noise=4) * 2)
    assert len({tuple(step(weights).tolist()) for _ in range(8)}) == 8
    assert data.budget().spent == pytest.approx(8 / 16)


def test_no_noise_makes_a_sum_free(clinic):
    data = clinic.open(FIELDS)
    for rows in ([0], [1], [2], [0]):
        data.sum(scan, rows, clip=1, noise=1e9)
    assert data.budget().spent == pytest.approx(4 * SUM_COST_MIN)


def test_a_run_spends_exactly_its_budget_and_is_then_refused_at_the_call(clinic):
    data, noise = clinic.open(FIELDS), accounting.noise_for(8, passes=3)
    for _ in range(3):
        for rows in torch.randperm(20).split(5):
            total = data.sum(scan, rows, clip=1, noise=noise)
    with pytest.raises(fp.ReleaseRefused, match="budget"):
        data.sum(scan, [0], clip=1, noise=noise)
    assert total.cpu().shape == (4,)
    assert data.budget().spent_epsilon == pytest.approx(8)
    clinic.cluster.grant(SITE, data.name, epsilon=9)
    assert data.sum(scan, [0], clip=1, noise=noise * 9).cpu().shape == (4,)


def test_a_refused_sum_does_not_open_a_pass(clinic):
    data = clinic.open(FIELDS)
    for rows in ([0], [1]):
        with pytest.raises(fp.ReleaseRefused, match="budget"):
            data.sum(scan, rows, clip=1, noise=0.1)


def test_the_stop_switch_and_a_revocation_end_a_pass_that_is_paid_for(clinic):
    data = clinic.open(FIELDS)
    data.sum(scan, [0], clip=1, noise=1).cpu()
    clinic.steward.grants.stop_releases(True)
    try:
        with pytest.raises(fp.ReleaseRefused, match="stopped"):
            data.sum(scan, [1], clip=1, noise=1).cpu()
    finally:
        clinic.steward.grants.stop_releases(False)
    clinic.cluster.revoke(SITE, data.name)
    with pytest.raises(fp.AccessDenied):
        data.sum(scan, [2], clip=1, noise=1).cpu()


def test_sessions_crashes_regrants_and_reimports_share_one_budget(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0, keep_noise_keys=True)
    cluster.add_dataset(SITE, "d", FIELDS)
    cluster.grant(SITE, "d")
    noise = accounting.noise_for(8, passes=20)

    def spend(most):
        with cluster.connect() as session:
            return sums_until_refused(session.sites[SITE], "d", noise, most)

    assert spend(3) == 3
    cluster.restart(SITE)
    assert spend(2) == 2
    cluster.revoke(SITE, "d")
    cluster.grant(SITE, "d")
    cluster._steward(SITE).add_dataset("d", FIELDS, overwrite=True)
    with ThreadPoolExecutor(4) as pool:
        assert sum(pool.map(spend, [50] * 4)) == 15
    assert len(set(kept_keys(cluster, SITE))) == 20


def test_a_sum_is_paid_for_before_it_runs(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.add_dataset(SITE, "d", {"x": torch.zeros(50_000, 4)})
    cluster.grant(SITE, "d")
    budgets = cluster._steward(SITE).budgets
    with contextlib.suppress(fp.ObjectLost), cluster.connect() as session:
        data = session.sites[SITE].private("d")
        total = data.sum(lambda r: r["x"].repeat(1 << 16).sum(), range(50_000), clip=1, noise=1)
        pending = fp.fetch(total)
        while not budgets.balance("d", "researcher").spent:
            assert not pending.done()
        cluster.restart(SITE)
        assert isinstance(pending.exception(), fp.FarpointError)
    with cluster.connect() as session:
        assert session.sites[SITE].private("d").budget().spent == 1


def test_an_append_leaves_the_rows_alone_and_a_withdrawal_ends_them(clinic):
    data = clinic.open(FIELDS)
    revision = clinic.site.datasets()[data.name].revision
    clinic.steward.append(data.name, FIELDS)
    data.sum(scan, range(20), clip=1, noise=2).cpu()
    assert len(clinic.site.private(data.name)) == 40
    assert len(clinic.site.private(data.name, revision)) == 20
    clinic.steward.withdraw(data.name, [0])
    with pytest.raises(fp.ObjectLost, match="withdrawn"):
        data.sum(scan, [0], clip=1, noise=2).cpu()
    # Rows have shifted, so the old pass cannot go on.
    clinic.site.private(data.name).sum(scan, [20], clip=1, noise=2).cpu()
    assert data.budget().spent == 2 / 4


@pytest.mark.parametrize("lowered", ["budget", "cap"])
def test_a_limit_that_falls_below_what_is_spent_stops_a_pass_that_is_paid_for(clinic, lowered):
    def limit(is_ample):
        if lowered == "budget":
            clinic.steward.grant(data.name, "researcher", epsilon=7 * is_ample)
        else:
            clinic.steward.set_cap(data.name, 1 * is_ample)

    def total(rows):
        return data.sum(scan, rows, clip=1, noise=1).cpu()

    data = clinic.open(FIELDS)
    total(range(5))
    limit(True)
    total(range(5, 10))
    limit(False)
    with pytest.raises(fp.ReleaseRefused, match="lowered"):
        total(range(10, 15))
    assert data.budget().spent == pytest.approx(1)
