"""A withdrawal returns only once it has reached every save, finished or not, and is logged."""

import contextlib
import errno
import os
import sqlite3

import pytest
import torch

from farpoint.errors import ObjectLost, OperationFailed, SetupError
from farpoint.site.catalogue import Embedded
from farpoint.site.catalogue.mirror import Mirror
from farpoint.site.policy import audit_chain
from farpoint.site.policy.gate import Gate
from farpoint.site.policy.recovery import recover_records
from farpoint.site.store import Writer, _arrivals
from farpoint.site.store._copies import Copies, key_of
from farpoint.wire.tensors import layout_of
from tests.steward.helpers import config_in, steward_in
from tests.store.helpers import files, files_holding, flip_byte

VALUES = torch.randn(24, 1 << 15, generator=torch.Generator().manual_seed(0))


@pytest.fixture
def steward(tmp_path):
    found = steward_in(tmp_path)
    found.add_dataset("chest", {"x": VALUES})
    found.grant("chest", "ada", "aggregates")
    return found


def save(steward, name, rows):
    """As ada's session would."""
    gate = Gate("north", "ada", "s", steward.grants, steward.budgets, steward.audit, steward.store)
    stored, labels = gate.open("chest")
    view = stored.fields["x"][rows]
    field = view, labels["x"], view.storage_offset() * view.itemsize, layout_of(view)
    gate.save(name, {"x": field}, False, lambda: True)


@pytest.mark.parametrize("record", [0, 20])
def test_a_save_under_way_is_cancelled_only_if_it_holds_the_record(
    steward, tmp_path, monkeypatch, record
):
    finish, found = Writer.finish, []

    def withdraw_first(writer):
        assert len(files_holding(tmp_path, VALUES[0])) == 4
        steward.withdraw("chest", [record])
        found.append(files_holding(tmp_path, VALUES[record]))
        finish(writer)

    monkeypatch.setattr(Writer, "finish", withdraw_first)
    if record < 12:
        with pytest.raises(ObjectLost, match="withdrawn"):
            save(steward, "copy", slice(12))
    else:
        save(steward, "copy", slice(12))
        assert torch.equal(steward.store.open("copy").fields["x"], VALUES[:12])
    assert found == [[]] and not files_holding(tmp_path, VALUES[record])


def test_a_save_that_cannot_be_checked_fails_the_withdrawal_until_it_is_deleted(steward, tmp_path):
    for name in ("damaged", "sound"):
        save(steward, name, slice(4))
    for path in tmp_path.glob(f"disk-*/*/datasets/{key_of('damaged')}/*.manifest"):
        flip_byte(path)
    for _ in range(2):
        with pytest.raises(ObjectLost, match="'damaged' cannot be read"):
            steward.withdraw("chest", [1])
    assert len(files_holding(tmp_path, VALUES[1])) == 2
    steward.delete_dataset("damaged")
    steward.withdraw("chest", [1])
    assert not files_holding(tmp_path, VALUES[1])
    assert [each.event for each in steward.audit.entries()].count("withdraw") == 1


def test_a_start_finishes_and_logs_a_withdrawal_that_met_a_full_disk(
    steward, tmp_path, monkeypatch
):
    def full(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    save(steward, "copy", slice(4))
    with monkeypatch.context() as patch:
        patch.setattr("farpoint.site.store._folder.Incoming.write", full)
        with pytest.raises(OperationFailed, match="No space"):
            steward.withdraw("chest", [1])
        listed = [(each.name, each.fields["x"].shape[0]) for each in steward.store.list()]
        assert listed == [("chest", 23), ("copy", 4)]
    recover_records(config_in(tmp_path), steward.catalogue, steward.audit, steward.store)
    assert not files_holding(tmp_path, VALUES[1])
    events = [each.event for each in steward.audit.entries()]
    assert (events.count("withdraw"), events.count("erase")) == (1, 1)


def erase_chest(steward, how):
    if how == "delete":
        steward.delete_dataset("chest")
    else:
        steward.add_dataset("chest", {"x": -VALUES}, overwrite=True)


@pytest.mark.parametrize("how", ["delete", "overwrite"])
def test_a_killed_erasure_is_not_taken_for_finished_while_a_store_is_full(
    steward, tmp_path, monkeypatch, how
):
    def kill(*_):
        raise KeyboardInterrupt

    def full(mirror, size_bytes, reserve=Mirror.reserve):
        if mirror.folder.name == "disk-a":
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        reserve(mirror, size_bytes)

    save(steward, "copy", slice(4))
    steward.revoke("chest", "ada")
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(Copies, "_confirm", kill)
        erase_chest(steward, how)
    with monkeypatch.context() as patch:
        patch.setattr(Mirror, "reserve", full)
        if how == "delete":
            steward.delete_dataset("chest")
        else:
            steward.acts.finish()
    if how == "overwrite":
        steward.acts.finish()
    assert not files_holding(tmp_path, VALUES[1])


def test_a_repeated_deletion_reaches_the_saves_though_the_first_could_not_be_noted(
    steward, tmp_path, monkeypatch
):
    def fail(*_, **__):
        raise OperationFailed("the site cannot write its catalogue")

    save(steward, "copy", slice(4))
    with monkeypatch.context() as patch, pytest.raises(OperationFailed):
        patch.setattr(Embedded, "update", fail)
        steward.delete_dataset("chest")
    with contextlib.suppress(SetupError):
        steward.delete_dataset("chest")
    assert not files_holding(tmp_path, VALUES[1]) and not steward.grants.list()


@pytest.mark.parametrize("is_full_at_first", [False, True])
def test_a_running_site_erases_a_save_again_that_a_backup_brings_back(
    steward, tmp_path, monkeypatch, is_full_at_first
):
    def full(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def look():
        for _ in range(3):
            arrivals.look()

    for name in ("_LOOK_S_MIN", "_REST_PER_WORK", "_RETRY_S"):
        monkeypatch.setattr(_arrivals, name, 0)
    save(steward, "copy", slice(4))
    disks = config_in(tmp_path).stores
    backup = {path: path.read_bytes() for path in files(*disks)}
    steward.withdraw("chest", [1])
    if is_full_at_first:
        steward.store.list()
    for path in files(*disks):
        path.unlink()
    for path, content in backup.items():
        path.write_bytes(content)
    arrivals = _arrivals.Arrivals(steward.store, steward.acts.purge)
    if is_full_at_first:
        with monkeypatch.context() as patch:
            patch.setattr("farpoint.site.store._folder.Incoming.write", full)
            look()
    look()
    assert not files_holding(tmp_path, VALUES[1])


def test_the_label_of_a_whole_field_stays_small_after_a_withdrawal(tmp_path):
    steward = steward_in(tmp_path)
    steward.add_dataset("chest", {"x": torch.arange(50_000.0)})
    steward.grant("chest", "ada", "aggregates")
    steward.withdraw("chest", [7])
    save(steward, "copy", slice(None))
    assert len(steward.store.describe("copy").provenance) < 1000
    assert [each.name for each in steward.withdraw("chest", [49_999])] == ["copy"]


def test_a_save_is_confirmed_and_listed_though_the_log_fails_just_after_it(
    steward, tmp_path, monkeypatch
):
    def full(*_):
        raise sqlite3.OperationalError("database or disk is full")

    def saves():
        return [each for each in steward.audit.entries() if each.event == "save"]

    finish = Writer.finish
    with monkeypatch.context() as patch:
        patch.setattr(
            Writer, "finish", lambda it: (finish(it), patch.setattr(audit_chain, "_insert", full))
        )
        save(steward, "copy", slice(4))
    assert [(each.number, each.datasets) for each in saves()] == [(0, ("copy", "chest"))]
    steward.audit.recover()
    assert [each.number > 0 for each in saves()] == [True]
    assert steward.audit.verify().problem is None
