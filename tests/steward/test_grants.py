import pytest
import torch

from farpoint.errors import OperationFailed, SetupError
from farpoint.site.policy import grants as grants_module
from farpoint.site.policy.grants import Grant, Grants
from tests.steward.helpers import steward_in

FIELDS = {"x": torch.ones(3)}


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
    writer, reader = Grants(tmp_path), Grants(tmp_path)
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
    grants = Grants(tmp_path)
    grants.put(Grant("d", "ada", expires=clock.now + 0.5))
    assert grants.find("d", "ada")
    clock.now += 0.5
    assert grants.find("d", "ada") is None


def test_the_switch_stops_within_a_second_and_resumes_at_once(tmp_path, clock):
    writer, reader = Grants(tmp_path), Grants(tmp_path)
    assert not reader.releases_stopped()
    writer.stop_releases(True)
    clock.now += 1
    assert reader.releases_stopped() and Grants(tmp_path).releases_stopped()
    writer.stop_releases(False)
    assert not reader.releases_stopped()


def test_names_stay_text(tmp_path):
    grants = Grants(tmp_path)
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
        {"min_records": 0},
        {"min_records": 2.5},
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
