import math
import time

import pytest
import torch

from farpoint.errors import OperationFailed, SetupError
from farpoint.site.catalogue import Embedded
from farpoint.site.policy import grants as grants_module
from farpoint.site.policy.grants import Grant, Grants
from tests.catalogue.helpers import fail_in
from tests.steward.helpers import steward_in

FIELDS = {"x": torch.ones(3)}


def grants_in(folder):
    return Grants(Embedded([folder]))


class Clock:
    now = 1000.0

    def time(self):
        return self.now

    monotonic = time


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(grants_module, "time", fake := Clock())
    return fake


@pytest.fixture
def steward(tmp_path):
    steward = steward_in(tmp_path)
    steward.add_dataset("chest", FIELDS)
    return steward


def test_a_grant_counts_at_once_and_a_revocation_within_a_second(tmp_path, clock):
    writer, reader = grants_in(tmp_path), grants_in(tmp_path)
    assert reader.find("d", "ada") is None
    writer.put(Grant("d", "ada"))
    assert reader.find("d", "ada") == Grant("d", "ada")
    assert reader.find("d", "bob") is reader.find("e", "ada") is None
    writer.put(Grant("d", "ada", "aggregates", 20))
    assert reader.find("d", "ada", fresh=True).min_records == 20
    writer.revoke("d", "ada")
    clock.now += 1
    assert reader.find("d", "ada") is None


def test_a_cached_grant_expires_on_time(tmp_path, clock):
    grants = grants_in(tmp_path)
    grants.put(Grant("d", "ada", expires=clock.now + 0.5))
    assert grants.find("d", "ada")
    clock.now += 0.5
    assert grants.find("d", "ada") is None


def test_the_switch_stops_within_a_second_and_resumes_at_once(tmp_path, clock):
    writer, reader = grants_in(tmp_path), grants_in(tmp_path)
    assert not reader.releases_stopped()
    writer.stop_releases(True)
    clock.now += 1
    assert reader.releases_stopped() and grants_in(tmp_path).releases_stopped()
    writer.stop_releases(False)
    assert not reader.releases_stopped()


def test_names_stay_text(tmp_path):
    grants = grants_in(tmp_path)
    grants.put(Grant("d", "ada"))
    assert grants.find("' OR 1 --", "ada") is grants.find("%", "ada") is None


def test_overwriting_keeps_grants_and_a_new_dataset_of_the_name_has_none(steward):
    steward.grant("chest", "ada", "aggregates")
    steward.add_dataset("chest", FIELDS, overwrite=True)
    assert steward.grants.find("chest", "ada")
    steward.delete_dataset("chest")
    steward.add_dataset("chest", FIELDS)
    assert steward.grants.list() == []
    events = [entry.event for entry in steward.audit.entries()]
    assert events == ["import", "grant", "import", "revoke", "delete", "import"]


def test_a_grant_left_from_a_deleted_dataset_does_not_pass_to_its_namesake(steward):
    steward.grants.put(Grant("head", "bob"))
    steward.add_dataset("head", FIELDS)
    assert steward.grants.find("head", "bob") is None


def test_a_researcher_s_save_can_be_deleted_but_not_granted(steward):
    steward.store.save("net", FIELDS, owner="ada")
    with pytest.raises(SetupError, match="ada's own save"):
        steward.grant("net", "bob")
    steward.delete_dataset("net")
    assert [each.name for each in steward.store.list()] == ["chest"]


@pytest.mark.parametrize(
    "wrong",
    [
        {"dataset": "chets"},
        {"researcher": "Ada Lovelace"},
        {"release": "all"},
        {"min_records": 0, "release": "aggregates"},
        {"min_records": 1, "release": "aggregates"},
        {"min_records": 2.5, "release": "aggregates"},
        {"min_records": 20},
        {"epsilon": -1},
        {"epsilon": float("nan")},
        {"epsilon": float("inf")},
        {"epsilon": 2, "release": "aggregates"},
        {"expires": 1.0},
        {"expires": float("nan")},
        {"expires": 1.8e12},
    ],
    ids=lambda wrong: next(iter(wrong)),
)
def test_a_wrong_grant_is_refused(steward, wrong):
    with pytest.raises(SetupError):
        steward.grant(**{"dataset": "chest", "researcher": "ada"} | wrong)
    assert steward.grants.list() == []


def test_without_a_log_access_can_narrow_but_not_widen(steward, tmp_path):
    steward.grant("chest", "ada")
    (tmp_path / "state" / "audit.sqlite").unlink()
    for act in (
        lambda: steward.grant("chest", "bob"),
        lambda: steward.revoke("chest", "ada"),
        lambda: steward.stop_releases(True),
        lambda: steward.stop_releases(False),
    ):
        with pytest.raises(OperationFailed, match="audit"):
            act()
    assert steward.grants.list() == []
    assert steward.grants.releases_stopped()


def test_with_a_mirror_that_cannot_be_written_access_can_narrow_but_not_widen(
    steward, tmp_path, monkeypatch
):
    steward.grant("chest", "ada")
    steward.grant("chest", "bob")
    fail_in(monkeypatch, "pwrite", [tmp_path / "state", tmp_path / "disk-a"])
    steward.revoke("chest", "ada")
    steward.block("bob")
    steward.stop_releases(True)
    for act in (
        lambda: steward.grant("chest", "ada"),
        lambda: steward.unblock("bob"),
        lambda: steward.stop_releases(False),
    ):
        with pytest.raises(OperationFailed, match="catalogue"):
            act()
    grants = steward_in(tmp_path).grants
    assert grants.find("chest", "ada") is grants.find("chest", "bob") is None
    assert grants.releases_stopped()


def test_the_default_grant_is_private(steward):
    grant = steward.grant("chest", "ada")
    assert (grant.release, grant.epsilon, grant.delta) == ("private", 8, 1e-5)
    assert steward.grants.find("chest", "ada") == grant


def test_changing_a_grant_keeps_its_other_limits(steward):
    def terms(**changes):
        grant = steward.grant("chest", "ada", **changes)
        return grant.release, grant.min_records, grant.expires, grant.epsilon

    soon, later = time.time() + 100, time.time() + 200
    assert terms(release="aggregates", min_records=25, expires=soon) == ("aggregates", 25, soon, 8)
    assert terms(expires=later) == ("aggregates", 25, later, 8)
    assert terms(release="aggregates", expires=soon) == ("aggregates", 25, soon, 8)
    assert terms(min_records=30) == ("aggregates", 30, soon, 8)
    assert terms(epsilon=2) == ("private", 30, soon, 2)
    assert terms(expires=math.inf) == ("private", 30, None, 2)
    assert terms(release="aggregates") == ("aggregates", 30, None, 2)
    assert terms() == ("private", 30, None, 2)
    steward.revoke("chest", "ada")
    assert terms() == ("private", 10, None, 8)


def test_granting_again_after_the_expiry_gives_a_grant_in_force(steward):
    steward.grants.put(Grant("chest", "ada", "aggregates", 25, expires=1.0))
    steward.grant("chest", "ada", "aggregates")
    assert steward.grants.find("chest", "ada").min_records == 25
