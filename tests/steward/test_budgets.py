"""No order of charges, crashes and stewards' acts spends more than a budget."""

import contextlib
import itertools
import os

import pytest
import torch

import farpoint as fp
from farpoint.accounting import cost_of, noise_for
from farpoint.errors import AccessDenied, OperationFailed, ReleaseRefused
from tests.catalogue.helpers import fail_in
from tests.steward.helpers import FOLDERS, back_up, command, json_of, restore, steward_in
from tests.store.helpers import exit_code, start_process

FIELDS = {"x": torch.ones(3)}
BUDGET = cost_of(8)


@pytest.fixture
def steward(tmp_path):
    steward = steward_in(tmp_path)
    steward.add_dataset("chest", FIELDS)
    steward.grant("chest", "ada")
    return steward


def spend_all(steward, researcher="ada", cost=BUDGET / 7):
    for passes in range(1000):
        try:
            steward.budgets.charge("chest", researcher, cost)
        except ReleaseRefused:
            return passes
    raise AssertionError("the budget never ran out")


@pytest.mark.parametrize("passes", [1, 3, 7, 49])
def test_a_whole_budget_can_be_spent_and_no_more(steward, passes):
    assert spend_all(steward, cost=BUDGET / passes) == passes
    assert steward.budgets.balance("chest", "ada") == pytest.approx((BUDGET, 0))
    with pytest.raises(ReleaseRefused, match=r"ε = 8\. You have spent 8,"):
        steward.budgets.charge("chest", "ada", 1e-9)


def test_a_refused_pass_spends_nothing(steward):
    assert spend_all(steward, cost=BUDGET * 1.001) == 0
    assert steward.budgets.balance("chest", "ada") == (0, BUDGET)


@pytest.mark.parametrize("cost", [0, -1, float("nan"), float("inf")])
def test_a_cost_that_is_no_cost_is_refused(steward, cost):
    with pytest.raises(OperationFailed):
        steward.budgets.charge("chest", "ada", cost)


def test_a_charge_needs_a_grant_in_force(steward):
    steward.block("ada")
    for researcher in ("ada", "bob"):
        with pytest.raises(AccessDenied):
            steward.budgets.charge("chest", researcher, 0.1)


def test_regranting_reimporting_and_deleting_reset_nothing(steward):
    spend_all(steward)
    for act in (
        lambda: None,
        lambda: steward.revoke("chest", "ada"),
        lambda: steward.add_dataset("chest", FIELDS, overwrite=True),
        lambda: (steward.delete_dataset("chest"), steward.add_dataset("chest", FIELDS)),
        lambda: steward.grant("chest", "ada", "aggregates"),
    ):
        act()
        steward.grant("chest", "ada")
        assert spend_all(steward) == 0
    steward.grant("chest", "ada", epsilon=9)
    assert steward.budgets.balance("chest", "ada").remaining == pytest.approx(cost_of(9) - BUDGET)


def test_researchers_share_ten_budgets_until_the_steward_raises_the_cap(steward):
    names = [f"r{number}" for number in range(12)]
    for name in names:
        steward.grant("chest", name)
    assert [spend_all(steward, name, BUDGET) for name in names] == [1] * 10 + [0, 0]
    assert steward.budgets.balance("chest", "r10").remaining == pytest.approx(0)
    with pytest.raises(ReleaseRefused, match="raise the dataset's cap"):
        steward.budgets.charge("chest", "r10", 0.01)
    steward.set_cap("chest", 11)
    assert [spend_all(steward, name, BUDGET) for name in names[10:]] == [1, 0]


def test_a_budget_above_the_cap_raises_it_just_enough_and_on_the_record(steward):
    steward.grant("chest", "bob", epsilon=100)
    assert spend_all(steward, "bob", cost_of(100)) == 1
    assert steward.budgets.dataset_balance("chest").remaining < BUDGET
    assert [entry.event for entry in steward.audit.entries()][-1] == "cap"


def test_processes_that_race_and_die_never_overspend(steward, tmp_path):
    passes = tmp_path / "passes"

    def spend(fatal_sync):
        budgets, syncs, fsync = steward_in(tmp_path).budgets, itertools.count(), os.fsync
        os.fsync = lambda file: os._exit(0) if next(syncs) == fatal_sync else fsync(file)
        with contextlib.suppress(ReleaseRefused), passes.open("ab", buffering=0) as done:
            while True:
                budgets.charge("chest", "ada", BUDGET / 100)
                done.write(b".")

    processes = [start_process(spend, fatal) for fatal in [*range(12), -1, -1]]
    assert {exit_code(process) for process in processes} == {0}
    assert 100 - 12 <= passes.stat().st_size <= 100
    assert steward.budgets.balance("chest", "ada").spent == pytest.approx(BUDGET)


@pytest.mark.parametrize("current", range(3))
def test_old_and_empty_folders_give_nothing_back(steward, tmp_path, current):
    folders = [tmp_path / name for name in FOLDERS]
    back_up(folders, "old")
    spend_all(steward)
    back_up(folders, "current")
    for others in itertools.product(["old", "empty"], repeat=2):
        restore(folders, [*others[:current], "current", *others[current:]])
        assert spend_all(steward_in(tmp_path)) == 0


def test_nothing_is_spent_that_a_mirror_would_not_know_of(steward, tmp_path, monkeypatch):
    fail_in(monkeypatch, "fsync", [tmp_path / "disk-b"])
    with pytest.raises(OperationFailed, match="catalogue"):
        steward.budgets.charge("chest", "ada", 1)
    assert steward.budgets.balance("chest", "ada").spent == 0


def test_a_running_site_shows_the_budget_and_an_old_disk_gives_none_back():
    def passes(most):
        with cluster.connect("ada") as session:
            data = session.sites["site-00"].private("chest")
            for count in range(most):
                try:
                    data.sum(lambda record: record["x"], range(3), clip=1, noise=noise).cpu()
                except ReleaseRefused:
                    return count
        return most

    noise = noise_for(2, passes=5)
    with fp.LocalCluster(1, rtt_ms=0) as cluster:
        config = cluster.config("site-00")
        folders = [config.state, config.stores[0]]
        cluster.add_dataset("site-00", "chest", FIELDS)
        assert command(cluster, "grant", "chest", "ada", "--epsilon", "2").returncode == 0
        back_up(folders, "old")
        assert passes(3) == 3
        cluster.kill("site-00")
        restore(folders, ["old", "empty"])
        cluster.restart("site-00")
        assert passes(5) == 2
        listed = json_of(cluster, "grants")
        assert listed["grants"][0]["epsilon_spent"] == pytest.approx(2)
        assert listed["caps"][0]["budgets_spent"] == pytest.approx(cost_of(2) / BUDGET)
        assert "of 20 default budgets" in command(cluster, "cap", "chest", "20").stdout
